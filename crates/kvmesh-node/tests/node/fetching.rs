//! The fetch path, without replication.

use std::collections::BTreeSet;

use kvmesh_core::block::SLICE_TOKENS;
use kvmesh_core::trace::Event;
use kvmesh_node::Policy;
use kvmesh_sim::{LinkFault, run_simulation};

use crate::harness::*;

async fn start_with_holder(node_count: usize, settings: Settings, text: &str) -> (TestMesh, f64) {
    let mesh = TestMesh::start(node_count, settings).await;
    let computed_ttft_s = mesh.ask(0, create_marked_request(text)).await.ttft_s;
    sleep_seconds(30).await;
    (mesh, computed_ttft_s)
}

fn create_settings(policy: Policy) -> Settings {
    Settings {
        policy,
        ..Settings::default()
    }
}

#[test]
fn overlapped_fetch_computes_the_front_and_beats_the_textbook() {
    let measure = |policy| {
        run_simulation(async {
            let text = create_text_with_verifier(2, 1200);
            start_with_holder(3, create_settings(policy), &text)
                .await
                .0
                .ask(1, create_marked_request(&text))
                .await
        })
    };
    let (textbook, overlapped) = (measure(Policy::TEXTBOOK), measure(Policy::NO_REPLICATION));
    assert_eq!(textbook.sources.fetched_tokens, 1024);
    assert!(
        overlapped.sources.fetched_tokens > 600 && overlapped.sources.computed_tokens > 100,
        "{overlapped:?}"
    );
    assert!(
        overlapped.ttft_s < 0.8 * textbook.ttft_s,
        "{overlapped:?} {textbook:?}"
    );
}

#[test]
fn holder_that_dies_during_a_transfer_costs_no_time() {
    for kill_after_ms in [0, 20, 300, 2000] {
        run_simulation(async {
            let text = create_text_with_verifier(2, 1200);
            let (mesh, computed_ttft_s) =
                start_with_holder(3, create_settings(Policy::NO_REPLICATION), &text).await;
            let kill_holder = async {
                tokio::time::sleep(std::time::Duration::from_millis(kill_after_ms)).await;
                mesh.network.kill_node(0);
            };
            let (answer, ()) =
                futures::join!(mesh.ask(1, create_marked_request(&text)), kill_holder);
            assert!(answer.ttft_s <= computed_ttft_s + 0.1, "{answer:?}");
            assert!(
                mesh.network
                    .take_events()
                    .iter()
                    .any(|traced| matches!(traced.event, Event::FetchAbandoned { .. }))
            );
        });
    }
}

#[test]
fn neighbor_on_a_saturated_path_is_excluded_and_costs_no_time() {
    for (mbps, is_excluded) in [(0.25, true), (0.3, true), (0.6, false)] {
        run_simulation(async {
            let text = create_text_with_verifier(2, 1200);
            let (mesh, computed_ttft_s) =
                start_with_holder(3, create_settings(Policy::NO_REPLICATION), &text).await;
            mesh.network.apply_fault(&LinkFault::Degrade {
                nodes: vec![0],
                mbps,
                loss: 0.0,
                corruption: 0.0,
            });
            let answer = mesh.ask(1, create_marked_request(&text)).await;
            let fetched_tokens = mesh.nodes[1].get_status().fetched_bytes as usize / 4096;
            println!("at {mbps} Mbps, fetched_tokens is {fetched_tokens}: {answer:?}");
            assert!(fetched_tokens > 0);
            assert_eq!(fetched_tokens <= 2 * SLICE_TOKENS, is_excluded);
            assert!(
                answer.ttft_s <= computed_ttft_s,
                "computed_ttft_s is {computed_ttft_s}"
            );
        });
    }
}

/// Returns the TTFT of box 1, after `inject_fault`, for a text that boxes 0 and 3 hold.
fn measure_ttft_with_two_holders(inject_fault: impl Fn(&TestMesh)) -> f64 {
    run_simulation(async {
        let mut texts = (0..).map(|number| create_text(&format!("t{number}x"), 1200));
        let text = texts
            .find(|text| rank_verifier_indexes(4, text)[0] == 3)
            .unwrap();
        let (mesh, _) = start_with_holder(4, create_settings(Policy::NO_REPLICATION), &text).await;
        mesh.ask(3, create_marked_request(&text)).await;
        // A holder of an advertised template waits one computation before it collects signatures.
        sleep_seconds(120).await;
        inject_fault(&mesh);
        mesh.ask(1, create_marked_request(&text)).await.ttft_s
    })
}

#[test]
fn dead_or_degraded_holder_costs_under_half_a_second_if_there_is_another() {
    let healthy_ttft_s = measure_ttft_with_two_holders(|_| {});
    for node in [0, 3] {
        let dead_ttft_s = measure_ttft_with_two_holders(|mesh| mesh.network.kill_node(node));
        let degraded_ttft_s = measure_ttft_with_two_holders(|mesh| {
            mesh.network.apply_fault(&LinkFault::Degrade {
                nodes: vec![node],
                mbps: 0.5,
                loss: 0.2,
                corruption: 0.0,
            });
        });
        println!("TTFTs are {healthy_ttft_s}, {dead_ttft_s} and {degraded_ttft_s} s");
        assert!(dead_ttft_s < healthy_ttft_s + 0.5 && degraded_ttft_s < healthy_ttft_s + 0.5);
    }
}

#[test]
fn damaged_blocks_are_fetched_before_the_engine_reaches_them() {
    run_simulation(async {
        let text = create_text_with_verifier(2, 1200);
        let (mut mesh, _) =
            start_with_holder(3, create_settings(Policy::NO_REPLICATION), &text).await;
        let uncached_ttft_s = mesh.ask(1, create_marked_request(&text)).await.ttft_s;
        // An audit whose end is not saved would resume after the restart, and fill the engine.
        sleep_seconds(60).await;
        // Empties the engine and the memory tier.
        mesh.restart_node(1).await;
        sleep_seconds(60).await;
        let disk = mesh.network.get_disk(1);
        for path in disk.list_paths("blocks") {
            disk.set_file(&path, "damaged".into());
        }
        let answer = mesh.ask(1, create_marked_request(&text)).await;
        assert!(answer.sources.local_tokens < SLICE_TOKENS, "{answer:?}");
        assert!(
            answer.ttft_s < 1.1 * uncached_ttft_s,
            "uncached_ttft_s is {uncached_ttft_s}: {answer:?}"
        );
    });
}

#[test]
fn rendezvous_box_names_a_holder_that_is_no_neighbor() {
    run_simulation(async {
        let text = create_text_with_verifier(2, 1200);
        let settings = Settings {
            neighbor_count: 4,
            ..create_settings(Policy::NO_REPLICATION)
        };
        let (mesh, _) = start_with_holder(30, settings, &text).await;
        let holder = mesh.nodes[0].mesh().unwrap().local_id();
        let is_distant = |index: &usize| {
            mesh.nodes[*index]
                .neighbors()
                .unwrap()
                .get_neighbors()
                .iter()
                .all(|neighbor| neighbor.id != holder)
        };
        let answer = mesh
            .ask(
                (1..30).find(is_distant).unwrap(),
                create_marked_request(&text),
            )
            .await;
        assert!(answer.sources.fetched_tokens > 500, "{answer:?}");
    });
}

#[test]
fn rendezvous_box_stops_naming_a_holder_that_evicted_the_template() {
    run_simulation(async {
        let text = create_text("word", 1200);
        let settings = Settings {
            cache_budget_bytes: 6_000_000,
            ..create_settings(Policy::NO_REPLICATION)
        };
        let (mesh, _) = start_with_holder(8, settings, &text).await;
        // The second use has the template advertised.
        mesh.ask(1, create_marked_request(&text)).await;
        sleep_seconds(120).await;
        for _ in 0..8 {
            for index in 0..2 {
                mesh.ask(index, create_request(&create_text("private", 1400), 0))
                    .await;
                sleep_seconds(5).await;
            }
        }
        sleep_seconds(60).await;
        assert!(
            mesh.nodes[..2]
                .iter()
                .all(|node| node.get_status().shared_block_count == 0)
        );
        mesh.network.take_events();
        mesh.ask(2, create_marked_request(&text)).await;
        let events = mesh.network.take_events();
        let contacted_nodes: BTreeSet<_> = (events.iter())
            .filter(|traced| matches!(traced.event, Event::LookupReceived { .. }))
            .map(|traced| traced.node)
            .collect();
        assert!(contacted_nodes.len() <= 1, "{contacted_nodes:?}");
    });
}

#[test]
fn queued_prompt_fetches_while_an_earlier_one_is_computed() {
    run_simulation(async {
        let text = create_text_with_verifier(2, 1200);
        let (mesh, _) = start_with_holder(3, create_settings(Policy::NO_REPLICATION), &text).await;
        let private_request = create_request(&create_text("private", 1200), 0);
        let (first, second) = futures::join!(mesh.ask(1, private_request), async {
            sleep_seconds(1).await;
            mesh.ask(1, create_marked_request(&text)).await
        });
        assert!(second.sources.fetched_tokens >= 1200, "{second:?}");
        assert!(second.ttft_s < first.ttft_s + 1.0, "{first:?} {second:?}");
    });
}

#[test]
fn queued_prompt_does_not_fetch_the_template_of_the_running_one() {
    run_simulation(async {
        let text = create_text_with_verifier(2, 1200);
        let (mesh, _) = start_with_holder(3, create_settings(Policy::NO_REPLICATION), &text).await;
        let ask_node = || mesh.ask(1, create_marked_request(&text));
        let (first, second) = futures::join!(ask_node(), ask_node());
        assert!(first.sources.fetched_tokens > 600, "{first:?}");
        assert!(second.sources.local_tokens >= 1200, "{second:?}");
        let fetched_tokens = mesh.nodes[1].get_status().fetched_bytes as usize / 4096;
        assert!(fetched_tokens <= first.sources.fetched_tokens + 32);
    });
}

#[test]
fn queued_prompt_holds_a_bounded_amount_of_state_and_stops_when_cancelled() {
    run_simulation(async {
        let text = create_text_with_verifier(2, 6000);
        let settings = Settings {
            is_compact: false,
            ..create_settings(Policy::NO_REPLICATION)
        };
        let (mesh, _) = start_with_holder(3, settings, &text).await;
        let submit_request = |request| mesh.nodes[1].submit(request).unwrap();
        let get_fetched_bytes = || mesh.nodes[1].get_status().fetched_bytes;
        let _running = submit_request(create_request(&create_text("private", 8000), 0));
        let cancelled = submit_request(create_marked_request(&text));
        sleep_seconds(3).await;
        drop(cancelled);
        let cancelled_bytes = get_fetched_bytes();
        sleep_seconds(10).await;
        assert!(cancelled_bytes > 0 && get_fetched_bytes() == cancelled_bytes);

        let _queued = submit_request(create_marked_request(&text));
        sleep_seconds(150).await;
        assert_eq!((get_fetched_bytes() - cancelled_bytes) >> 20, 16);
    });
}

/// Different texts that box 2 verifies.
pub fn iter_texts(token_count: usize) -> impl Iterator<Item = String> {
    (0..)
        .map(move |number| create_text(&format!("t{number}x"), token_count))
        .filter(|text| rank_verifier_indexes(3, text)[0] == 2)
}

/// Restricts the links of box 1, which is the requester in these tests.
fn set_requester_rate(mesh: &TestMesh, mbps: f64) {
    mesh.network.apply_fault(&LinkFault::Degrade {
        nodes: vec![1],
        mbps,
        loss: 0.0,
        corruption: 0.0,
    });
}

#[test]
fn link_estimate_falls_and_rises_with_the_delivered_rate() {
    run_simulation(async {
        let mesh = TestMesh::start(3, create_settings(Policy::NO_REPLICATION)).await;
        let mut texts = iter_texts(600);
        for mbps in [2.0, 8.0] {
            set_requester_rate(&mesh, mbps);
            for text in texts.by_ref().take(3) {
                mesh.ask(0, create_marked_request(&text)).await;
                sleep_seconds(30).await;
                mesh.ask(1, create_marked_request(&text)).await;
            }
            let neighbors = mesh.nodes[1].neighbors().unwrap().get_neighbors();
            let estimated_mbps = neighbors[0].path.bytes_per_s * 8e-6;
            assert!(
                (estimated_mbps / mbps - 1.0).abs() < 0.25,
                "estimated_mbps is {estimated_mbps} at {mbps} Mbps"
            );
        }
    });
}

#[test]
fn fast_engine_keeps_fetching_from_a_healthy_neighbor() {
    run_simulation(async {
        let text = create_text_with_verifier(2, 1800);
        let mut settings = create_settings(Policy::NO_REPLICATION);
        settings.engine.prefill_tokens_per_s = Some(200.0);
        settings.engine.profile.state_bytes_per_token = 23_040;
        settings.cache_budget_bytes = 1_000_000_000;
        let (mesh, computed_ttft_s) = start_with_holder(3, settings, &text).await;
        let answer = mesh.ask(1, create_marked_request(&text)).await;
        // The link delivers 39 tokens/s, which is 16 % of the total.
        assert!(
            answer.ttft_s < 0.87 * computed_ttft_s,
            "computed_ttft_s is {computed_ttft_s}: {answer:?}"
        );
    });
}

#[test]
fn slow_import_overlaps_with_the_transfer() {
    let measure_fetch = |import_s_per_token| {
        run_simulation(async {
            let mut settings = create_settings(Policy::NO_REPLICATION);
            settings.engine.profile.import_s_per_token = import_s_per_token;
            let mesh = TestMesh::start(3, settings).await;
            let texts = iter_texts(2400);
            let mut answers = Vec::new();
            // The first fetch relies on the model's import time, and the second on the measured one.
            for text in texts.take(2) {
                mesh.ask(0, create_marked_request(&text)).await;
                sleep_seconds(90).await;
                answers.push(mesh.ask(1, create_marked_request(&text)).await);
            }
            answers
        })
    };
    for (instant, slow) in measure_fetch(0.0).iter().zip(measure_fetch(0.001)) {
        let import_s = 0.001 * slow.sources.fetched_tokens as f64;
        println!("{instant:?} {slow:?}");
        assert!(slow.is_identical && import_s > 1.5);
        assert!(slow.ttft_s < instant.ttft_s + import_s / 2.0);
    }
}

#[test]
fn template_beyond_the_buffer_is_fetched_nearly_as_fast_as_one_that_fits() {
    let [small, large] = [2 << 20, 32 << 20].map(|max_fetched_bytes| {
        run_simulation(async move {
            let mut settings = create_settings(Policy::NO_REPLICATION);
            settings.engine.profile.max_fetched_bytes = max_fetched_bytes;
            let text = create_text_with_verifier(2, 3000);
            let (mesh, _) = start_with_holder(3, settings, &text).await;
            mesh.ask(1, create_marked_request(&text)).await
        })
    });
    // The small buffer holds 512 tokens.
    assert!(small.sources.fetched_tokens > 1500, "{small:?}");
    assert!(small.ttft_s < 1.2 * large.ttft_s, "{small:?} {large:?}");
}
