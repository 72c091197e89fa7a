//! The local cache and the request queue.

use std::time::Duration;

use kvmesh_core::key::BlockKey;
use kvmesh_node::{CompletionEvent, CompletionRequest, Policy, SubmitError};
use kvmesh_sim::{DiskFaults, run_simulation};

use crate::harness::*;

#[test]
fn private_preamble_survives_a_power_cut() {
    run_simulation(async {
        let mut mesh = TestMesh::start(1, Settings::default()).await;
        let request = create_request(&create_text("private", 700), 0);
        assert_eq!(mesh.ask(0, request.clone()).await.sources.local_tokens, 0);
        sleep_seconds(5).await;
        mesh.restart_node(0).await;
        assert!(mesh.ask(0, request).await.sources.local_tokens >= 700);
    });
}

/// Answers a prompt with 33 MB of state, which exceeds what may wait for flash.
async fn answer_long_prompt(disk_latency: Duration) -> TestMesh {
    let settings = Settings {
        is_compact: false,
        cache_budget_bytes: 1_000_000_000,
        ..Settings::default()
    };
    let mesh = TestMesh::start(1, settings).await;
    mesh.network.get_disk(0).set_faults(DiskFaults {
        latency: disk_latency,
        ..DiskFaults::default()
    });
    mesh.ask(0, create_request(&create_text("long", 8000), 0))
        .await;
    mesh
}

#[test]
fn deferred_blocks_reach_slow_flash() {
    run_simulation(async {
        let mut mesh = answer_long_prompt(Duration::from_millis(200)).await;
        sleep_seconds(60).await;
        mesh.restart_node(0).await;
        let answer = mesh
            .ask(0, create_request(&create_text("long", 8000), 0))
            .await;
        assert!(answer.sources.local_tokens >= 8000, "{answer:?}");
    });
}

#[test]
fn deferred_blocks_do_not_delay_a_prompt_while_flash_hangs() {
    run_simulation(async {
        let mesh = answer_long_prompt(Duration::from_secs(3600)).await;
        let answer = mesh.ask(0, create_request("short", 0)).await;
        assert!(answer.ttft_s < 0.6, "{answer:?}");
    });
}

#[test]
fn one_off_prompts_do_not_evict_repeated_ones() {
    run_simulation(async {
        let mut mesh = TestMesh::start(
            1,
            Settings {
                cache_budget_bytes: 12_000_000,
                ..Settings::default()
            },
        )
        .await;
        let repeated_request = create_marked_request(&create_text("repeated", 900));
        for _ in 0..3 {
            mesh.ask(0, repeated_request.clone()).await;
        }
        for index in 0..20 {
            let text = create_text(&format!("once{index}x"), 1000);
            mesh.ask(
                0,
                create_request(&text, if index % 2 == 0 { text.len() } else { 0 }),
            )
            .await;
        }
        sleep_seconds(5).await;
        assert!(mesh.nodes[0].store().get_used_bytes() <= 12_000_000);
        mesh.restart_node(0).await;
        assert!(mesh.ask(0, repeated_request).await.sources.local_tokens >= 900);
    });
}

/// Neighbors hold the template too, so its blocks save less time than those of a long private text.
#[test]
fn one_off_prompts_do_not_evict_an_advertised_template_that_the_household_repeats() {
    for is_marked in [false, true] {
        run_simulation(async move {
            let settings = Settings {
                cache_budget_bytes: 12_000_000,
                ..Settings::default()
            };
            let mesh = TestMesh::start(4, settings).await;
            let repeated_request = create_marked_request(&create_text("repeated", 2000));
            for index in [0, 1, 2, 3, 0, 0] {
                mesh.ask(index, repeated_request.clone()).await;
                sleep_seconds(300).await;
            }
            let store = mesh.nodes[0].store();
            let mut blocks = store.list_blocks();
            blocks.retain(|block| block.id.scope == kvmesh_core::key::Scope::Shared);
            assert_eq!(blocks.len(), 8);
            for index in 0..10 {
                let text = create_text(&format!("once{index}x"), 2500);
                let shared_prefix_bytes = if is_marked { text.len() } else { 0 };
                mesh.ask(0, create_request(&text, shared_prefix_bytes))
                    .await;
                sleep_seconds(600).await;
                let evicted_count = (blocks.iter())
                    .filter(|block| store.get(&block.id.key).is_none())
                    .count();
                assert_eq!(evicted_count, 0, "prompt {index}, is_marked {is_marked}");
            }
        });
    }
}

/// More texts than a box pins, so their blocks compete with the household's by value.
#[test]
fn household_with_many_recurring_prompts_leaves_half_the_flash_to_published_templates() {
    run_simulation(async {
        let settings = Settings {
            cache_budget_bytes: 40_000_000,
            ..Settings::default()
        };
        let mesh = TestMesh::start(3, settings).await;
        for index in 0..10 {
            let text = create_text(&format!("text{index}x"), 256);
            mesh.publish_template(&format!("name-{index}"), &text).await;
            sleep_seconds(60).await;
            mesh.ask(0, create_request(&text, 0)).await;
        }
        sleep_seconds(3600).await;
        let shared_bytes = mesh.nodes[0].get_status().shared_bytes;
        assert!((10_000_000..20_000_000).contains(&shared_bytes));
        for room_index in 0..20 {
            let text = create_text(&format!("room{room_index}x"), 1024);
            for _ in 0..3 {
                mesh.ask(0, create_request(&text, 0)).await;
                sleep_seconds(30).await;
            }
        }
        assert!(mesh.nodes[0].store().get_used_bytes() > 35_000_000);
        assert_eq!(mesh.nodes[0].get_status().shared_bytes, shared_bytes);
    });
}

#[test]
fn full_queue_refuses_and_disconnect_frees_the_engine() {
    run_simulation(async {
        let mesh = TestMesh::start(1, Settings::default()).await;
        let submit = || mesh.nodes[0].submit(create_request(&create_text("long", 4000), 0));
        let mut completions = vec![submit().unwrap()];
        sleep_seconds(1).await;
        completions.extend([submit().unwrap(), submit().unwrap()]);
        assert!(matches!(submit(), Err(SubmitError::QueueFull { .. })));
        drop(completions);
        assert!(mesh.ask(0, create_request("short", 0)).await.ttft_s < 1.0);
    });
}

#[test]
fn short_prompts_are_admitted_and_answered_while_long_ones_fill_the_queue() {
    run_simulation(async {
        let mesh = TestMesh::start(1, Settings::default()).await;
        let submit = |text: &str| mesh.nodes[0].submit(create_request(text, 0));
        let submit_long = |word| submit(&create_text(word, 4000));
        let _running = submit_long("first").unwrap();
        sleep_seconds(1).await;
        let _waiting = ["second", "third"].map(|word| submit_long(word).unwrap());
        assert!(submit_long("fourth").is_err());
        assert!(mesh.ask(0, create_request("short", 0)).await.ttft_s < 5.0);
        let _short = ["a", "b"].map(|text| submit(text).unwrap());
        assert!(matches!(submit("c"), Err(SubmitError::QueueFull { .. })));
    });
}

#[test]
fn published_text_beyond_the_flash_leaves_room_and_stops_computing() {
    run_simulation(async {
        let mesh = TestMesh::start(
            3,
            Settings {
                cache_budget_bytes: 10_000_000,
                ..Settings::default()
            },
        )
        .await;
        let texts: Vec<_> = (0..6)
            .map(|index| create_text(&format!("text{index}x"), 800))
            .collect();
        for (index, text) in texts.iter().enumerate() {
            mesh.publish_template(&format!("name-{index}"), text).await;
        }
        sleep_seconds(4000).await;
        let status = mesh.nodes[1].get_status();
        assert!(
            (3_000_000..=10_000_000).contains(&status.shared_bytes),
            "{status:?}"
        );
        sleep_seconds(8000).await;
        assert_eq!(
            mesh.nodes[1].get_status().background_compute_s,
            status.background_compute_s
        );
        for text in &texts {
            mesh.ask(1, create_request(text, 0)).await;
        }
    });
}

#[test]
fn prompt_is_computed_when_flash_reads_hang() {
    run_simulation(async {
        let mut mesh = TestMesh::start(1, Settings::default()).await;
        let request = create_request(&create_text("private", 700), 0);
        let computed_ttft_s = mesh.ask(0, request.clone()).await.ttft_s;
        sleep_seconds(5).await;
        mesh.restart_node(0).await;
        mesh.network.get_disk(0).set_faults(DiskFaults {
            latency: Duration::from_secs(3600),
            ..DiskFaults::default()
        });
        let answer = mesh.ask(0, request).await;
        assert_eq!(answer.sources.local_tokens, 0);
        assert!(answer.ttft_s < computed_ttft_s + 5.5, "{answer:?}");
    });
}

/// Returns a box with a budget of 24 MB, and the keys of a system message that it has used 10 times.
async fn start_with_popular_blocks(policy: Policy) -> (TestMesh, Vec<BlockKey>) {
    let settings = Settings {
        // Rebuilding would hide an eviction.
        policy: Policy {
            rebuilds_prefixes: false,
            ..policy
        },
        cache_budget_bytes: 24_000_000,
        ..Settings::default()
    };
    let mesh = TestMesh::start(1, settings).await;
    for _ in 0..10 {
        mesh.ask(0, create_request(&create_text("popular", 1200), 0))
            .await;
    }
    sleep_seconds(5).await;
    let ids = mesh.nodes[0]
        .store()
        .list_blocks()
        .into_iter()
        .map(|block| block.id);
    let keys: Vec<_> = ids.filter(|id| id.is_full()).map(|id| id.key).collect();
    assert_eq!(keys.len(), 4);
    (mesh, keys)
}

async fn ask_one_off_prompts(mesh: &TestMesh, prompt_count: usize, token_count: usize) {
    for index in 0..prompt_count {
        let text = create_text(&format!("once{index}x"), token_count);
        mesh.ask(0, create_request(&text, 0)).await;
    }
    sleep_seconds(5).await;
}

fn has_all_blocks(mesh: &TestMesh, keys: &[BlockKey]) -> bool {
    keys.iter()
        .all(|key| mesh.nodes[0].store().get(key).is_some())
}

#[test]
fn popular_blocks_stay_without_sharing() {
    run_simulation(async {
        let (mesh, keys) = start_with_popular_blocks(Policy::LOCAL_PRECOMPUTE).await;
        ask_one_off_prompts(&mesh, 3, 3000).await;
        assert!(has_all_blocks(&mesh, &keys));
    });
}

#[test]
fn popular_blocks_stay_after_a_crash() {
    run_simulation(async {
        let (mut mesh, keys) = start_with_popular_blocks(Policy::DEFAULT).await;
        mesh.restart_node(0).await;
        ask_one_off_prompts(&mesh, 40, 300).await;
        assert!(has_all_blocks(&mesh, &keys));
    });
}

#[test]
fn popular_blocks_stay_under_a_lowered_budget() {
    for policy in [Policy::DEFAULT, Policy::LOCAL_PRECOMPUTE] {
        run_simulation(async move {
            let (mut mesh, keys) = start_with_popular_blocks(policy).await;
            ask_one_off_prompts(&mesh, 15, 300).await;
            mesh.nodes[0].flush().await;
            mesh.settings.cache_budget_bytes = 8_000_000;
            mesh.restart_node(0).await;
            sleep_seconds(5).await;
            assert!(mesh.nodes[0].store().get_used_bytes() <= 8_000_000);
            assert!(has_all_blocks(&mesh, &keys));
        });
    }
}

#[test]
fn popular_blocks_stay_if_one_off_answers_are_interrupted() {
    run_simulation(async {
        let (mesh, keys) = start_with_popular_blocks(Policy::DEFAULT).await;
        for index in 0..3 {
            let request = CompletionRequest {
                max_tokens: Some(600),
                is_streamed: false,
                ..create_request(&create_text(&format!("once{index}x"), 5500), 0)
            };
            let mut completion = mesh.nodes[0].submit(request).unwrap();
            while !matches!(
                completion.next_event().await.unwrap(),
                CompletionEvent::Token(_)
            ) {}
            mesh.ask(0, create_request("short", 0)).await;
            while completion.next_event().await.is_some() {}
            sleep_seconds(5).await;
        }
        let mut events = mesh
            .network
            .take_events()
            .into_iter()
            .map(|traced| traced.event);
        assert!(
            events.any(|event| matches!(event, kvmesh_core::trace::Event::PromptSuspended { .. }))
        );
        assert!(has_all_blocks(&mesh, &keys));
    });
}

#[test]
fn work_for_other_boxes_keeps_an_unsaved_conversation() {
    run_simulation(async {
        let settings = Settings {
            policy: Policy::NO_REPLICATION,
            ..Settings::default()
        };
        let mut mesh = TestMesh::start(3, settings).await;
        mesh.settings.cache_budget_bytes = 0;
        mesh.restart_node(1).await;
        sleep_seconds(60).await;
        let request = create_request(&create_text("document", 3000), 0);
        mesh.ask(1, request.clone()).await;
        mesh.ask(
            0,
            create_marked_request(&create_text_with_verifier(1, 6500)),
        )
        .await;
        sleep_seconds(300).await;
        assert!(mesh.nodes[1].get_status().background_compute_s > 100.0);
        assert!(mesh.ask(1, request).await.sources.local_tokens >= 3000);
    });
}

#[test]
fn work_for_other_boxes_keeps_a_conversation_that_fills_the_memory_tier() {
    run_simulation(async {
        let settings = Settings {
            policy: Policy::NO_REPLICATION,
            ..Settings::default()
        };
        let mut mesh = TestMesh::start(3, settings).await;
        mesh.settings.cache_budget_bytes = 0;
        mesh.restart_node(1).await;
        sleep_seconds(60).await;
        let request = create_request(&create_text("document", 7800), 0);
        mesh.ask(1, request.clone()).await;
        let text = create_text_with_verifier(1, 3000);
        mesh.ask(0, create_marked_request(&text)).await;
        sleep_seconds(300).await;
        assert!(mesh.nodes[1].get_status().background_compute_s > 50.0);
        let answer = mesh.ask(1, request).await;
        assert!(answer.sources.local_tokens >= 7800, "{answer:?}");
    });
}

#[test]
fn copies_of_published_templates_keep_the_daily_write_budget() {
    run_simulation(async {
        let mut settings = Settings {
            cache_budget_bytes: 200_000_000,
            ..Settings::default()
        };
        settings.engine.profile.state_bytes_per_token = 23_040;
        let mesh = TestMesh::start(2, settings).await;
        let get_written_mb =
            |index: usize| mesh.nodes[index].get_status().flash_written_bytes / 1_000_000;
        // Each text has 69 MB of state, and takes 70 s to compute.
        for index in 0..20 {
            mesh.publish_template("house", &create_text(&format!("v{index}x"), 3000))
                .await;
            sleep_seconds(300).await;
        }
        let get_compute_times_s =
            || [0, 1].map(|index| mesh.nodes[index].get_status().background_compute_s);
        let compute_times_s = get_compute_times_s();
        sleep_seconds(3600).await;
        // No box repeats a computation that it cannot save.
        assert_eq!(get_compute_times_s(), compute_times_s);
        for index in 0..2 {
            let written_mb = get_written_mb(index);
            assert!(
                (840..940).contains(&written_mb),
                "written_mb is {written_mb}"
            );
        }
        sleep_seconds(25 * 3600).await;
        assert!(get_written_mb(1) > 940);
    });
}

#[test]
fn spending_is_saved_soon_after_background_work() {
    run_simulation(async {
        let mesh = TestMesh::start(1, Settings::default()).await;
        let disk = mesh.network.get_disk(0);
        assert_eq!(disk.get_file("state/node"), None);
        mesh.publish_template("house", &create_text("w", 5500))
            .await;
        sleep_seconds(300).await;
        let content = mesh.nodes[0].store().read_private_file("state/node").await;
        // The version, checksum, uptime and empty usage table precede the compute budget's debt.
        let debt_s = f64::from_le_bytes(content.unwrap().unwrap()[43..51].try_into().unwrap());
        assert!(debt_s > 120.0, "debt_s is {debt_s}");
    });
}

#[test]
fn lowered_budget_keeps_the_most_used_of_the_popular_blocks() {
    run_simulation(async {
        let (mut mesh, keys) = start_with_popular_blocks(Policy::DEFAULT).await;
        for _ in 0..2 {
            ask_one_off_prompts(&mesh, 10, 300).await;
        }
        mesh.nodes[0].flush().await;
        mesh.settings.cache_budget_bytes = 8_000_000;
        mesh.restart_node(0).await;
        sleep_seconds(5).await;
        assert!(has_all_blocks(&mesh, &keys));
    });
}

#[test]
fn spending_survives_a_read_error_at_the_start() {
    run_simulation(async {
        let mut mesh = TestMesh::start(1, Settings::default()).await;
        let disk = mesh.network.get_disk(0);
        mesh.publish_template("house", &create_text("w", 5500))
            .await;
        sleep_seconds(300).await;
        mesh.nodes[0].flush().await;
        disk.set_read_fault("state/node", Some(kvmesh_sim::ReadFault::Error));
        mesh.restart_node(0).await;
        disk.set_read_fault("state/node", None);
        sleep_seconds(5).await;
        mesh.nodes[0].flush().await;
        let content = mesh.nodes[0].store().read_private_file("state/node").await;
        let debt_s = f64::from_le_bytes(content.unwrap().unwrap()[43..51].try_into().unwrap());
        assert!((120.0..140.0).contains(&debt_s), "debt_s is {debt_s}");
    });
}

#[test]
fn staged_copies_keep_an_unsaved_conversation() {
    run_simulation(async {
        let mesh = TestMesh::start(
            4,
            Settings {
                cache_budget_bytes: 1_000_000_000,
                ..Settings::default()
            },
        )
        .await;
        mesh.network.get_disk(1).set_faults(kvmesh_sim::DiskFaults {
            write_error_share: 1.0,
            ..Default::default()
        });
        let request = create_request(&create_text("document", 3000), 0);
        mesh.ask(1, request.clone()).await;
        mesh.publish_template("house", &create_text("word", 6500))
            .await;
        sleep_seconds(300).await;
        assert!(mesh.nodes[1].get_status().background_compute_s > 100.0);
        assert!(mesh.ask(1, request).await.sources.local_tokens >= 3000);
    });
}
