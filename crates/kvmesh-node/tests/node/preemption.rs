//! Short prompts interrupt long ones, and no answer changes.

use futures::future::join_all;
use kvmesh_core::key::Scope;
use kvmesh_engine::{OutputFormat, Sampling};
use kvmesh_node::{CompletionEvent, CompletionRequest, Policy};
use kvmesh_sim::run_simulation;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use std::time::Duration;

use crate::harness::*;

fn create_long_request(text: &str, answer_tokens: usize) -> CompletionRequest {
    CompletionRequest {
        max_tokens: Some(answer_tokens),
        ..create_request(text, 0)
    }
}

async fn ask_after(
    mesh: &TestMesh,
    index: usize,
    delay_s: f64,
    request: CompletionRequest,
) -> Answer {
    tokio::time::sleep(Duration::from_secs_f64(delay_s)).await;
    mesh.ask(index, request).await
}

#[test]
fn command_interrupts_a_long_prefill_and_a_long_answer() {
    run_simulation(async {
        let mesh = TestMesh::start(1, Settings::with_realistic_engine()).await;
        let (long, first, second) = futures::join!(
            mesh.ask(0, create_long_request(&create_text("long", 1280), 300)),
            ask_after(&mesh, 0, 10.0, create_request("lights", 0)),
            ask_after(&mesh, 0, 45.0, create_request("heating", 0)),
        );
        assert!(
            first.ttft_s < 0.6 && second.ttft_s < 0.6,
            "{first:?} {second:?}"
        );
        // The prefill takes 30 s, and none of it is repeated.
        assert!(long.ttft_s < 30.5 + first.duration_s, "{}", long.ttft_s);
        assert_eq!(long.sources.count_prompt_tokens(), 1288);
    });
}

#[test]
fn interrupted_prefill_that_exceeds_a_snapshot_is_not_repeated() {
    run_simulation(async {
        let mesh = TestMesh::start(1, Settings::with_realistic_engine()).await;
        let (long, first, second) = futures::join!(
            mesh.ask(0, create_request(&create_text("long", 7680), 0)),
            ask_after(&mesh, 0, 130.0, create_request("lights", 0)),
            ask_after(&mesh, 0, 170.0, create_request("heating", 0)),
        );
        assert!(
            first.ttft_s < 0.6 && second.ttft_s < 0.6,
            "{first:?} {second:?}"
        );
        // The prefill takes 180 s, and importing the omitted tokens twice takes 5 s.
        assert!(
            long.ttft_s < 186.0 + first.duration_s + second.duration_s,
            "{}",
            long.ttft_s
        );
    });
}

#[test]
fn interrupted_short_answer_does_not_wait_for_a_long_one() {
    run_simulation(async {
        let mesh = TestMesh::start(1, Settings::with_realistic_engine()).await;
        let (short, long) = futures::join!(
            mesh.ask(0, create_long_request("lights", 30)),
            ask_after(&mesh, 0, 0.5, create_long_request("chat", 500)),
        );
        assert!(long.ttft_s < 1.0 && short.duration_s < 8.0, "{short:?}");
    });
}

#[test]
fn long_answer_that_is_not_streamed_yields_to_a_long_streamed_prompt() {
    run_simulation(async {
        let mesh = TestMesh::start(1, Settings::with_realistic_engine()).await;
        let task = CompletionRequest {
            is_streamed: false,
            ..create_long_request("title", 500)
        };
        let chat = create_long_request(&create_text("chat", 600), 400);
        let (_, chat) = futures::join!(mesh.ask(0, task), ask_after(&mesh, 0, 8.0, chat));
        // 14.3 s of prefill and 40 s of generation.
        assert!(chat.ttft_s < 15.0 && chat.duration_s < 55.0, "{chat:?}");
    });
}

#[test]
fn long_answers_that_are_not_streamed_run_one_at_a_time() {
    run_simulation(async {
        let mesh = TestMesh::start(1, Settings::with_realistic_engine()).await;
        let ask = |name| {
            let request = create_long_request(&create_text(name, 300), 500);
            mesh.ask(
                0,
                CompletionRequest {
                    is_streamed: false,
                    ..request
                },
            )
        };
        let (first, second, _) = futures::join!(
            ask("title"),
            ask("tags"),
            ask_after(&mesh, 0, 50.0, create_request("lights", 0))
        );
        assert!(first.duration_s < second.ttft_s, "{first:?} {second:?}");
    });
}

#[test]
fn waiting_prompts_run_in_order_of_their_remaining_work() {
    run_simulation(async {
        let mesh = TestMesh::start(1, Settings::with_realistic_engine()).await;
        let ask = |delay_s, name, token_count| {
            ask_after(
                &mesh,
                0,
                delay_s,
                create_request(&create_text(name, token_count), 0),
            )
        };
        let (running, longer, shorter) =
            futures::join!(ask(0.0, "a", 900), ask(1.0, "b", 900), ask(2.0, "c", 300));
        assert!(running.ttft_s < 22.0, "{running:?}");
        assert!(
            shorter.ttft_s + 20.0 < longer.ttft_s,
            "{shorter:?} {longer:?}"
        );
    });
}

#[test]
fn long_prompt_finishes_under_a_continuous_load_of_short_ones() {
    run_simulation(async {
        let mesh = TestMesh::start(1, Settings::with_realistic_engine()).await;
        let send_commands = async |text| {
            for _ in 0..400 {
                mesh.ask(0, create_long_request(text, 20)).await;
            }
        };
        tokio::select! {
            biased;
            _ = join_all(["a", "b", "c"].map(send_commands)) => panic!("the long prompt starved"),
            answer = mesh.ask(0, create_long_request(&create_text("long", 900), 200)) => {
                assert!(answer.duration_s < 600.0, "{answer:?}");
            }
        }
    });
}

#[test]
fn client_that_stops_reading_delays_no_one() {
    run_simulation(async {
        let mesh = TestMesh::start(1, Settings::default()).await;
        let mut unread = mesh.nodes[0]
            .submit(create_long_request("chat", 400))
            .unwrap();
        assert!(
            ask_after(&mesh, 0, 5.0, create_request("lights", 0))
                .await
                .ttft_s
                < 0.6
        );
        let long = ask_after(&mesh, 0, 40.0, create_request(&create_text("long", 512), 0)).await;
        assert!(long.ttft_s < 12.5, "{long:?}");
        let mut token_count = 0;
        while let Some(event) = unread.next_event().await {
            token_count += usize::from(matches!(event, CompletionEvent::Token(_)));
        }
        assert_eq!(token_count, 400);
    });
}

/// Small caches lose the prefix that a snapshot omits, and 5,000 tokens exceed one snapshot.
#[test]
fn random_interruptions_change_no_answer() {
    let mut interruption_count = 0;
    for seed in 0..40 {
        interruption_count += run_simulation(async move {
            let mut rng = StdRng::seed_from_u64(seed);
            let settings = Settings {
                cache_budget_bytes: *[0, 4_000_000, 100_000_000].choose(&mut rng).unwrap(),
                queue_capacity: 16,
                policy: Policy::NO_REPLICATION,
                ..[Settings::default, Settings::with_realistic_engine][seed as usize % 2]()
            };
            let mesh = TestMesh::start(3, settings).await;
            let template = create_text_with_verifier(2, 900);
            mesh.ask(0, create_marked_request(&template)).await;
            sleep_seconds(120).await;
            let mut start_times_s = Vec::new();
            let mut create_task = |index| {
                let base = if rng.random_bool(0.3) { &*template } else { "" };
                let token_count = *[1, 9, 30, 100, 247, 700, 5000].choose(&mut rng).unwrap();
                let text = base.to_owned()
                    + &create_text(["a", "b"].choose(&mut rng).unwrap(), token_count);
                let request = CompletionRequest {
                    sampling: Sampling {
                        temperature: rng.random_range(0..2) as f32,
                        seed: index,
                        format: if index == 0 {
                            OutputFormat::Json
                        } else {
                            OutputFormat::Text
                        },
                        ..Sampling::default()
                    },
                    shared_prefix_bytes: base.len(),
                    is_streamed: index % 4 != 3,
                    ..create_long_request(&text, *[1, 20, 300].choose(&mut rng).unwrap())
                };
                let (mesh, delay_s) = (&mesh, rng.random_range(0.0..200.0));
                start_times_s.push(delay_s);
                async move {
                    let answer = ask_after(mesh, 1, delay_s, request).await;
                    assert_eq!(
                        answer.sources.count_prompt_tokens(),
                        text.split_whitespace().count() + 8
                    );
                    answer
                }
            };
            let tasks: Vec<_> = (0..16).map(&mut create_task).collect();
            let periods: Vec<_> = (join_all(tasks).await.iter().zip(start_times_s))
                .map(|(answer, start_s)| start_s + answer.ttft_s..start_s + answer.duration_s)
                .collect();
            let is_interrupted = |period: &&std::ops::Range<f64>| {
                periods
                    .iter()
                    .any(|other| other.start > period.start && other.start < period.end)
            };
            periods.iter().filter(is_interrupted).count()
        });
    }
    assert!(interruption_count > 100, "{interruption_count}");
}

/// The suspension moves the fetched state out of the engine before any block of it is cached.
#[test]
fn blocks_of_a_resumed_prompt_name_the_signers_of_its_fetched_state() {
    run_simulation(async {
        let mesh = TestMesh::start(
            3,
            Settings {
                policy: Policy::NO_REPLICATION,
                ..Settings::default()
            },
        )
        .await;
        let template = create_text_with_verifier(2, 900);
        mesh.ask(0, create_marked_request(&template)).await;
        sleep_seconds(120).await;
        let text = template.clone() + &create_text("private", 1500);
        let (long, short) = futures::join!(
            mesh.ask(1, create_request(&text, template.len())),
            ask_after(&mesh, 1, 25.0, create_request("lights", 0)),
        );
        assert!(
            long.sources.fetched_tokens > 0 && long.ttft_s > 30.0 && short.ttft_s < 1.0,
            "{long:?} {short:?}"
        );
        sleep_seconds(5).await;
        let store = mesh.nodes[1].store();
        let mut blocks = store.list_blocks();
        blocks.retain(|block| block.id.token_range().start > 900);
        assert!(!blocks.is_empty());
        for block in blocks {
            assert_eq!(
                store
                    .read(&block.id.key)
                    .await
                    .unwrap()
                    .provenance()
                    .signers
                    .len(),
                2
            );
        }
    });
}

/// The first prompt fills the write queue, so each later one ends with blocks that wait for flash.
#[test]
fn suspended_prompt_does_not_wait_for_the_saves_of_its_preemptors() {
    let measure_ttft_s = |latency_s| {
        run_simulation(async move {
            let mesh = TestMesh::start(1, Settings::default()).await;
            mesh.network.get_disk(0).set_faults(kvmesh_sim::DiskFaults {
                latency: std::time::Duration::from_secs(latency_s),
                ..Default::default()
            });
            let send_prompt = |name: &str, token_count| {
                mesh.ask(0, create_request(&create_text(name, token_count), 0))
            };
            send_prompt("first", 7000).await;
            let send_short_prompts = async {
                for index in 0..4 {
                    sleep_seconds(8).await;
                    assert!(send_prompt(&format!("short{index}x"), 40).await.ttft_s < 3.0);
                }
            };
            futures::join!(send_prompt("long", 3000), send_short_prompts)
                .0
                .ttft_s
        })
    };
    let delay_s = measure_ttft_s(60) - measure_ttft_s(0);
    assert!(delay_s < 0.5, "delay_s is {delay_s}");
}

/// Each resumption imports the tokens that the snapshot omits, which takes longer than a pause.
#[test]
fn prefill_progresses_although_each_interruption_discards_its_run() {
    run_simulation(async {
        let mesh = TestMesh::start(1, Settings::with_realistic_engine()).await;
        let send_commands = async {
            sleep_seconds(160).await;
            for _ in 0..60 {
                ask_after(&mesh, 0, 1.0, create_request("lights", 0)).await;
            }
        };
        tokio::select! {
            biased;
            () = send_commands => panic!("the long prompt made no progress"),
            _ = mesh.ask(0, create_request(&create_text("long", 7680), 0)) => {}
        }
    });
}

#[test]
fn long_prompt_does_not_wait_for_newer_unread_answers() {
    run_simulation(async {
        let mesh = TestMesh::start(1, Settings::with_realistic_engine()).await;
        let create_task = |text: &str, answer_tokens| CompletionRequest {
            is_streamed: false,
            ..create_long_request(text, answer_tokens)
        };
        let send_tasks = async |text| {
            for _ in 0..40 {
                mesh.ask(0, create_task(text, 200)).await;
            }
        };
        tokio::select! {
            biased;
            _ = join_all(["a", "b", "c", "d", "e"].map(send_tasks)) => panic!("the long prompt starved"),
            answer = ask_after(&mesh, 0, 30.0, create_task(&create_text("long", 400), 8)) => {
                // The limit under any continuous load of short prompts, which interrupt it.
                assert!(answer.ttft_s < 600.0, "{answer:?}");
            }
        }
    });
}

#[test]
fn streamed_prompt_does_not_wait_for_the_preparation_of_a_next_turn() {
    run_simulation(async {
        let mesh = TestMesh::start(1, Settings::with_realistic_engine()).await;
        mesh.ask(0, create_long_request("chat", 500)).await;
        let answer = ask_after(&mesh, 0, 0.2, create_request(&create_text("other", 300), 0)).await;
        // Its own prefill takes 7.2 s.
        assert!(answer.ttft_s < 8.0, "{answer:?}");
    });
}

/// The first prompt reserves the disk for its reads while a background job yields.
#[test]
fn overtaken_prompt_does_not_defer_the_disk_while_it_waits() {
    run_simulation(async {
        let mesh = TestMesh::start(1, Settings::with_realistic_engine()).await;
        mesh.ask(0, create_request(&create_text("saved", 300), 0))
            .await;
        mesh.publish_template("house", &create_text("house", 4000))
            .await;
        sleep_seconds(30).await;
        let store = mesh.nodes[0].store();
        let read_block = async {
            sleep_seconds(10).await;
            let started_at = tokio::time::Instant::now();
            store.read(&store.list_blocks()[0].id.key).await.unwrap();
            started_at.elapsed()
        };
        let (_, _, read_time) = futures::join!(
            mesh.ask(0, create_request(&create_text("longer", 3000), 0)),
            mesh.ask(0, create_request(&create_text("shorter", 2500), 0)),
            read_block,
        );
        assert!(read_time < Duration::from_secs(1), "{read_time:?}");
    });
}

#[test]
fn command_interrupts_an_answer_that_exceeds_the_free_snapshot_memory() {
    for mut settings in [Settings::default(), Settings::with_realistic_engine()] {
        (
            settings.engine.profile.max_snapshot_tokens,
            settings.queue_capacity,
        ) = (256, 16);
        run_simulation(async move {
            let mesh = TestMesh::start(1, settings).await;
            let (_, second, first_command, second_command) = futures::join!(
                mesh.ask(0, create_long_request("first", 500)),
                ask_after(&mesh, 0, 30.0, create_long_request("second", 500)),
                ask_after(&mesh, 0, 40.0, create_request("lights", 0)),
                // The second answer is still restoring its tokens.
                ask_after(&mesh, 0, 42.0, create_request("heating", 0)),
            );
            for answer in [second, first_command, second_command] {
                assert!(answer.ttft_s < 0.6, "ttft_s is {}", answer.ttft_s);
            }
        });
    }
}

#[test]
fn commands_interrupt_an_unread_answer_that_exceeds_a_snapshot() {
    let mut settings = Settings::with_realistic_engine();
    settings.engine.profile.reuses_generated_state = true;
    settings.engine.profile.reuses_whole_slices = true;
    settings.engine.profile.max_snapshot_tokens = 256;
    run_simulation(async {
        let mesh = TestMesh::start(1, settings).await;
        let task = CompletionRequest {
            is_streamed: false,
            ..create_long_request("title", 500)
        };
        let send_commands = async {
            sleep_seconds(40).await;
            let mut max_ttft_s = 0.0;
            for _ in 0..20 {
                let command = ask_after(&mesh, 0, 3.0, create_request("lights", 0)).await;
                max_ttft_s = command.ttft_s.max(max_ttft_s);
            }
            max_ttft_s
        };
        let (answer, max_ttft_s) = futures::join!(mesh.ask(0, task), send_commands);
        assert!(max_ttft_s < 1.0, "a command waited for {max_ttft_s} s");
        // The answer alone takes 50 s, and the commands take about 20 s.
        assert!(answer.duration_s < 100.0, "{}", answer.duration_s);
    });
}

/// Like a model with 0.6 billion parameters: the memory tier holds one block.
fn create_large_state_settings() -> Settings {
    let mut settings = Settings::with_realistic_engine();
    settings.engine.profile.state_bytes_per_token = 112 << 10;
    settings.engine.profile.max_snapshot_tokens = 548;
    settings.cache_budget_bytes = 500_000_000;
    settings
}

#[test]
fn interrupted_prefill_that_exceeds_all_memory_is_not_repeated() {
    run_simulation(async {
        let mesh = TestMesh::start(1, create_large_state_settings()).await;
        let create_prompt =
            |name: &str, token_count| create_request(&create_text(name, token_count), 0);
        // They fill the cache, and lose their value.
        for name in ["a", "b", "c", "d", "e", "f", "g", "h"]
            .into_iter()
            .chain(["popular"; 500])
        {
            mesh.ask(0, create_prompt(name, 600)).await;
            sleep_seconds(60).await;
        }
        let (long, first, second) = futures::join!(
            mesh.ask(0, create_prompt("long", 2560)),
            ask_after(&mesh, 0, 40.0, create_request("lights", 0)),
            ask_after(&mesh, 0, 55.0, create_request("heating", 0)),
        );
        // The prefill takes 60 s, and importing the omitted tokens twice takes 4 s.
        let max_ttft_s = 66.0 + first.duration_s + second.duration_s;
        assert!(long.ttft_s < max_ttft_s, "ttft_s is {}", long.ttft_s);
        let popular = mesh.ask(0, create_prompt("popular", 600)).await;
        assert!(popular.sources.local_tokens >= 600, "{popular:?}");
    });
}

/// Box 0 loses the first 1,024 tokens of each long text. A requester then imports nothing for 256 s,
/// so all that box 0 uploads in that time is in the requester's buffers.
async fn remove_leading_blocks(mesh: &TestMesh) {
    let store = mesh.nodes[0].store();
    for block in store.list_blocks() {
        if block.id.index < 4 && block.id.is_full() && block.id.scope == Scope::Shared {
            store.remove(&block.id.key).await;
        }
    }
    sleep_seconds(120).await;
}

async fn measure_uploaded_bytes(mesh: &TestMesh, delay_s: u64) -> u64 {
    sleep_seconds(delay_s).await;
    mesh.nodes[0].get_status().uploaded_bytes
}

#[test]
fn fetched_state_of_all_prompts_has_one_memory_limit() {
    run_simulation(async {
        let mut settings = Settings::with_realistic_engine();
        // The default model with f16, on a CPU that is much slower than the links.
        settings.engine.profile.state_bytes_per_token = 23_040;
        settings.engine.prefill_tokens_per_s = Some(4.0);
        (settings.policy, settings.cache_budget_bytes) = (
            Policy {
                attests: false,
                ..Policy::NO_REPLICATION
            },
            1 << 30,
        );
        let mesh = TestMesh::start(3, settings).await;
        let texts = ["first", "second", "third"].map(|name| create_text(name, 3000));
        for text in &texts {
            mesh.ask(0, create_marked_request(text)).await;
            sleep_seconds(60).await;
        }
        remove_leading_blocks(&mesh).await;
        let answers = join_all(
            texts
                .iter()
                .map(|text| mesh.ask(1, create_marked_request(text))),
        );
        let (answers, uploaded_bytes) = futures::join!(answers, measure_uploaded_bytes(&mesh, 250));
        let uploaded_mib = uploaded_bytes >> 20;
        assert!(
            (31..=33).contains(&uploaded_mib),
            "uploaded_mib is {uploaded_mib}"
        );
        for answer in answers {
            let fetched_mib = (answer.sources.fetched_tokens * 23_040) >> 20;
            assert!(fetched_mib >= 15, "fetched_mib is {fetched_mib}");
        }
    });
}

#[test]
fn full_buffer_of_a_suspended_prompt_blocks_no_other_fetch() {
    run_simulation(async {
        let mut settings = Settings {
            policy: Policy {
                attests: false,
                ..Policy::NO_REPLICATION
            },
            cache_budget_bytes: 1 << 30,
            ..Settings::with_realistic_engine()
        };
        settings.engine.profile.state_bytes_per_token = 23_040;
        settings.engine.prefill_tokens_per_s = Some(4.0);
        let mesh = TestMesh::start(3, settings).await;
        let [long, short] = [("long", 3000), ("short", 240)]
            .map(|(name, token_count)| create_marked_request(&create_text(name, token_count)));
        for request in [&long, &short] {
            mesh.ask(0, request.clone()).await;
            sleep_seconds(60).await;
        }
        remove_leading_blocks(&mesh).await;
        let (long, short, uploaded_bytes) = futures::join!(
            mesh.ask(1, long),
            ask_after(&mesh, 1, 200.0, short),
            measure_uploaded_bytes(&mesh, 199)
        );
        assert!(short.ttft_s < 30.0, "{short:?}");
        // The limit of 32 MiB holds 1,456 tokens.
        let buffered_count = uploaded_bytes / 23_040;
        assert!(
            (1400..1500).contains(&buffered_count),
            "buffered_count is {buffered_count}"
        );
        assert!(long.sources.fetched_tokens >= 1400, "{long:?}");
    });
}

#[test]
fn resumed_prefill_does_not_wait_for_the_save_of_its_preemptor() {
    const LATENCY_S: f64 = 0.4;
    let [ttft_with_save_s, ttft_without_save_s] = [false, true].map(|is_command_cached| {
        run_simulation(async move {
            let settings = Settings {
                policy: Policy {
                    preempts: true,
                    ..Policy::LOCAL_ONLY
                },
                ..Settings::default()
            };
            let mut mesh = TestMesh::start(1, settings).await;
            let text = create_text("cached", 1000);
            let command = create_request("lights", 0);
            mesh.ask(0, create_marked_request(&text)).await;
            if is_command_cached {
                mesh.ask(0, command.clone()).await;
            }
            sleep_seconds(5).await;
            mesh.restart_node(0).await;
            sleep_seconds(100).await;
            mesh.network.get_disk(0).set_faults(kvmesh_sim::DiskFaults {
                latency: Duration::from_secs_f64(LATENCY_S),
                ..Default::default()
            });
            let request = create_request(&(text.clone() + &create_text("new", 300)), text.len());
            let (long, short) =
                futures::join!(mesh.ask(0, request), ask_after(&mesh, 0, 0.3, command));
            long.ttft_s - short.duration_s
        })
    });
    assert!(
        ttft_with_save_s < ttft_without_save_s + LATENCY_S / 4.0,
        "{ttft_with_save_s} s against {ttft_without_save_s} s"
    );
}

#[test]
fn suspended_prefill_that_fills_the_memory_tier_loses_no_block_to_its_preemptor() {
    run_simulation(async {
        let mut settings = Settings {
            policy: Policy {
                preempts: true,
                ..Policy::LOCAL_ONLY
            },
            ..Settings::default()
        };
        // The tier holds 2,048 tokens.
        settings.engine.profile.max_unsaved_bytes = 8 << 20;
        settings.engine.profile.max_snapshot_tokens = 272;
        let mesh = TestMesh::start(1, settings).await;
        let long = create_marked_request(&create_text("long", 2300));
        let short = create_request("short", 0);
        let (long, short) = futures::join!(mesh.ask(0, long), ask_after(&mesh, 0, 52.0, short));
        assert!(short.ttft_s < 1.5, "{short:?}");
        // Computing takes 54 s, and the other answer about 1 s. A lost block would add over 3 s.
        assert!(long.ttft_s < 56.5, "{long:?}");
    });
}

#[test]
fn suspended_prefill_loses_no_block_to_the_earlier_contents_of_the_memory_tier() {
    run_simulation(async {
        let mut settings = Settings {
            policy: Policy {
                preempts: true,
                ..Policy::LOCAL_ONLY
            },
            // Flash admits no full block, so the conversation stays in the tier.
            cache_budget_bytes: 100_000,
            ..Settings::default()
        };
        // The tier holds 2,048 tokens.
        settings.engine.profile.max_unsaved_bytes = 8 << 20;
        settings.engine.profile.max_snapshot_tokens = 272;
        let mesh = TestMesh::start(1, settings).await;
        let conversation = create_request(&create_text("conversation", 1800), 0);
        mesh.ask(0, conversation).await;
        let long = create_marked_request(&create_text("long", 1500));
        let short = create_request("short", 0);
        let (long, short) = futures::join!(mesh.ask(0, long), ask_after(&mesh, 0, 28.0, short));
        assert!(short.ttft_s < 1.5, "{short:?}");
        // Computing takes 35.5 s, and the other answer about 1 s. A lost block would add 6 s.
        assert!(long.ttft_s < 38.0, "{long:?}");
    });
}
