//! With the default model and 512 MB, no work delays a short prompt by more than 0.5 s, and the
//! interrupted work finishes.

use std::time::Duration;

use kvmesh_engine::stand_in::StandInConfig;
use kvmesh_engine::{EngineProfile, Prompt};
use kvmesh_node::{CompletionRequest, Policy, WaitCause};
use kvmesh_sim::{DiskFaults, run_simulation};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tokio::time::{sleep, timeout};

use crate::harness::*;

const MAX_DELAY_S: f64 = 0.5;

fn create_settings() -> Settings {
    Settings {
        engine: StandInConfig::default().with_profile(EngineProfile {
            state_bytes_per_token: 5427,
            prefill_tokens_per_s: 55.0,
            prefill_step_tokens: 32,
            prefill_batch_tokens: Some(128),
            decode_s_per_token: 0.12,
            import_s_per_token: 0.0004,
            max_snapshot_tokens: 413,
            max_unsaved_bytes: 6 << 20,
            reuses_whole_slices: true,
            ..EngineProfile::default()
        }),
        policy: Policy::NO_REPLICATION,
        cache_budget_bytes: 1 << 30,
        ..Settings::default()
    }
}

fn create_long_request(
    name: &str,
    prompt_tokens: usize,
    answer_tokens: usize,
) -> CompletionRequest {
    CompletionRequest {
        // Unlike a system message, this reaches flash only after the answer.
        prompt: Prompt::Raw(create_text(name, prompt_tokens)),
        max_tokens: Some(answer_tokens),
        ..create_request("", 0)
    }
}

/// Returns the answer of `work`, and the largest delay of the commands that box `index` gets
/// meanwhile: from `start_s` on, each `gap_s` after the end of the last.
async fn interrupt_work<T>(
    mesh: &TestMesh,
    index: usize,
    (start_s, gap_s): (u64, f64),
    work: impl Future<Output = T>,
) -> (T, f64) {
    let send_command = async |number: usize| {
        let request = create_long_request(&format!("command{number}x"), 12, 1);
        mesh.ask(index, request).await.ttft_s
    };
    let (idle_ttft_s, mut delays_s) = (send_command(0).await, Vec::new());
    let send_commands = async {
        sleep_seconds(start_s).await;
        for number in 1..2000 {
            delays_s.push(send_command(number).await - idle_ttft_s);
            sleep(Duration::from_secs_f64(gap_s)).await;
        }
    };
    let result = tokio::select! {
        biased;
        result = work => result,
        () = send_commands => panic!("the interrupted work did not finish"),
    };
    assert!(delays_s.len() >= 3, "delays_s is {delays_s:?}");
    (result, delays_s.into_iter().fold(0.0, f64::max))
}

/// P620.
#[test]
fn command_interrupts_a_prefill_while_an_answer_fills_the_snapshot_memory() {
    run_simulation(async {
        let mesh = TestMesh::start(1, create_settings()).await;
        let task = CompletionRequest {
            is_streamed: false,
            ..create_long_request("title", 400, 500)
        };
        let send_chat = async {
            sleep_seconds(20).await;
            mesh.ask(0, create_long_request("chat", 3000, 1)).await
        };
        let work = async { futures::join!(mesh.ask(0, task), send_chat) };
        let ((_, chat), delay_s) = interrupt_work(&mesh, 0, (30, 10.0), work).await;
        assert!(delay_s < MAX_DELAY_S, "delay_s is {delay_s}");
        // Computing takes 55 s, and each interruption discards at most a batch of 2.3 s.
        assert!(chat.ttft_s < 75.0, "{chat:?}");
    });
}

/// P92 and H465. The cache has no flash, and the gaps are shorter than a batch or an import.
#[test]
fn long_prompt_and_its_answer_finish_between_frequent_commands() {
    for gap_s in [0.1, 0.3, 1.0] {
        run_simulation(async move {
            let settings = Settings {
                cache_budget_bytes: 0,
                ..create_settings()
            };
            let mesh = TestMesh::start(1, settings).await;
            let work = mesh.ask(0, create_long_request("chat", 3400, 500));
            let (_, delay_s) = interrupt_work(&mesh, 0, (10, gap_s), work).await;
            assert!(
                delay_s < MAX_DELAY_S,
                "delay_s is {delay_s} with gaps of {gap_s} s"
            );
        });
    }
}

/// The two prompts exceed the context, so the suspended one yields its memory.
#[test]
fn suspended_answer_that_loses_its_memory_is_imported_again() {
    run_simulation(async {
        let mesh = TestMesh::start(1, create_settings()).await;
        let task = CompletionRequest {
            is_streamed: false,
            ..create_long_request("title", 1400, 500)
        };
        let send_chat = async {
            sleep_seconds(70).await;
            mesh.ask(0, create_long_request("chat", 8000, 1)).await
        };
        let (task, chat) = futures::join!(mesh.ask(0, task), send_chat);
        // Alone, the task takes 76 s.
        assert!(chat.ttft_s < 148.0, "{chat:?}");
        assert!(task.duration_s < 79.0 + chat.duration_s, "{task:?}");
    });
}

/// P92 on llama.cpp's backend, whose generated state no prefill reproduces.
#[test]
fn generated_state_that_exceeds_a_snapshot_is_imported_instead_of_replayed() {
    // The tier holds 546 or 45 tokens.
    for max_unsaved_bytes in [12 << 20, 1 << 20] {
        run_simulation(async move {
            let mut settings = create_settings();
            settings.engine.profile = EngineProfile {
                state_bytes_per_token: 23_040,
                max_snapshot_tokens: 272,
                max_unsaved_bytes,
                reuses_generated_state: false,
                ..settings.engine.profile
            };
            let mesh = TestMesh::start(1, settings).await;
            let work = mesh.ask(0, create_long_request("chat", 20, 500));
            let (answer, delay_s) = interrupt_work(&mesh, 0, (35, 1.0), work).await;
            assert!(delay_s < MAX_DELAY_S, "delay_s is {delay_s}");
            // It takes 51 s alone.
            assert!(answer.duration_s < 70.0, "{answer:?}");
        });
    }
}

/// Flash takes nothing, and the tier holds one block.
#[test]
fn generated_state_that_no_cache_keeps_is_replayed() {
    run_simulation(async {
        let mut settings = create_settings();
        settings.cache_budget_bytes = 0;
        settings.engine.profile = EngineProfile {
            max_snapshot_tokens: 64,
            max_unsaved_bytes: 1 << 20,
            reuses_generated_state: false,
            ..settings.engine.profile
        };
        let mesh = TestMesh::start(1, settings).await;
        let work = mesh.ask(0, create_long_request("chat", 300, 500));
        let (answer, _) = interrupt_work(&mesh, 0, (40, 5.0), work).await;
        assert!(answer.duration_s > 70.0, "{answer:?}");
    });
}

/// P622.
#[test]
fn commands_interrupt_an_answer_that_restarts_after_a_revocation() {
    run_simulation(async {
        let text = create_text("word", 1200);
        let verifiers = rank_verifier_indexes(10, &text);
        let others = Vec::from_iter((0..10).filter(|index| !verifiers.contains(index)));
        let mesh = TestMesh::start(10, create_settings()).await;
        let request = CompletionRequest {
            max_tokens: Some(500),
            ..create_marked_request(&text)
        };
        let computed_answer = mesh.ask(others[0], request.clone()).await;
        let revoke_signer = async {
            sleep_seconds(45).await;
            mesh.revoke_node(verifiers[0], others[1]).await;
        };
        let work = async { futures::join!(mesh.ask(others[1], request), revoke_signer).0 };
        let (answer, delay_s) = interrupt_work(&mesh, others[1], (46, 1.0), work).await;
        assert!(delay_s < MAX_DELAY_S, "delay_s is {delay_s}");
        // Only a restart takes this long.
        assert!(
            answer.duration_s > computed_answer.duration_s + 40.0,
            "{answer:?}"
        );
    });
}

/// P621.
#[test]
fn fetch_that_finds_nothing_keeps_the_batches_full() {
    let [ttft_s, local_ttft_s] = [Policy::NO_REPLICATION, Policy::LOCAL_ONLY].map(|policy| {
        run_simulation(async move {
            let mesh = TestMesh::start(
                3,
                Settings {
                    policy,
                    ..create_settings()
                },
            )
            .await;
            mesh.ask(0, create_marked_request(&create_text("new", 3000)))
                .await
                .ttft_s
        })
    });
    assert!(
        ttft_s < local_ttft_s + MAX_DELAY_S,
        "{ttft_s} s against {local_ttft_s} s"
    );
}

/// P623.
#[test]
fn repeated_prompt_computes_at_most_one_slice() {
    for (prompt_tokens, answer_tokens) in [(100, 24), (470, 24), (470, 400)] {
        run_simulation(async move {
            let mesh = TestMesh::start(1, create_settings()).await;
            let request = create_long_request("chat", prompt_tokens, answer_tokens);
            mesh.ask(0, request.clone()).await;
            mesh.ask(0, create_request("lights", 0)).await;
            sleep_seconds(200).await;
            let answer = mesh.ask(0, request).await;
            assert!(answer.sources.computed_tokens <= 16, "{:?}", answer.sources);
        });
    }
}

/// P268.
#[test]
fn queued_prompt_does_not_wait_for_the_save_of_its_predecessor() {
    const LATENCY_S: f64 = 0.4;
    let [ttft_with_save_s, ttft_without_save_s] = [false, true].map(|is_command_cached| {
        run_simulation(async move {
            let settings = Settings {
                policy: Policy::LOCAL_ONLY,
                ..Settings::default()
            };
            let mut mesh = TestMesh::start(1, settings).await;
            let (text, command) = (create_text("cached", 1000), create_request("lights", 0));
            mesh.ask(0, create_marked_request(&text)).await;
            if is_command_cached {
                mesh.ask(0, command.clone()).await;
            }
            sleep_seconds(5).await;
            mesh.restart_node(0).await;
            sleep_seconds(100).await;
            mesh.network.get_disk(0).set_faults(DiskFaults {
                latency: Duration::from_secs_f64(LATENCY_S),
                ..Default::default()
            });
            let send_prompt = async {
                sleep(Duration::from_millis(300)).await;
                let text_with_suffix = text.clone() + &create_text("new", 300);
                mesh.ask(0, create_request(&text_with_suffix, text.len()))
                    .await
            };
            let (short, long) = futures::join!(mesh.ask(0, command), send_prompt);
            long.ttft_s - short.duration_s
        })
    });
    assert!(
        ttft_with_save_s < ttft_without_save_s + LATENCY_S / 4.0,
        "{ttft_with_save_s} s against {ttft_without_save_s} s"
    );
}

/// The prompts exceed the context together, and the smaller caches lose what that displaces.
#[test]
fn random_interruptions_with_little_memory_change_no_answer() {
    for seed in 0..24 {
        run_simulation(async move {
            let mut rng = StdRng::seed_from_u64(seed);
            let mut settings = create_settings();
            settings.queue_capacity = 32;
            settings.cache_budget_bytes = *[0, 8 << 20, 1 << 30].choose(&mut rng).unwrap();
            settings.engine.profile.reuses_generated_state = seed % 3 > 0;
            let mesh = &TestMesh::start(1, settings).await;
            let create_task = |index: usize| {
                let prompt_tokens = *[5, 16, 30, 250, 700, 5000, 7500].choose(&mut rng).unwrap();
                let answer_tokens = *[1, 20, 500].choose(&mut rng).unwrap();
                let request = CompletionRequest {
                    is_streamed: rng.random(),
                    ..create_long_request(["a", "b", "c"][index % 3], prompt_tokens, answer_tokens)
                };
                let delay = Duration::from_secs_f64(rng.random_range(0.0..300.0));
                async move {
                    sleep(delay).await;
                    let answer = mesh.ask(0, request).await;
                    assert!(answer.is_identical, "seed {seed}: {answer:?}");
                }
            };
            futures::future::join_all((0..30).map(create_task)).await;
        });
    }
}

/// The engine imports what it has fetched at once, after computing the front.
#[test]
fn command_interrupts_the_import_of_fetched_state() {
    run_simulation(async {
        let mut settings = create_settings();
        settings.engine.profile.import_s_per_token = 0.001;
        let mesh = TestMesh::start(3, settings).await;
        let request = create_marked_request(&create_text_with_verifier(2, 2400));
        mesh.ask(0, request.clone()).await;
        sleep_seconds(120).await;
        let completion = mesh.nodes[1].submit(request).unwrap();
        sleep_seconds(2).await;
        let wait_for_import = async {
            while completion.monitor.get_progress().cause != WaitCause::Import {
                sleep(Duration::from_millis(10)).await;
            }
        };
        timeout(Duration::from_secs(40), wait_for_import)
            .await
            .unwrap();
        let command = mesh.ask(1, create_long_request("command", 4, 1)).await;
        // It takes 0.3 s alone.
        assert!(command.ttft_s < 0.3 + MAX_DELAY_S, "{command:?}");
    });
}

#[test]
fn prompt_whose_state_has_arrived_interrupts_an_answer() {
    run_simulation(async {
        let mesh = TestMesh::start(3, create_settings()).await;
        let request = create_marked_request(&create_text_with_verifier(2, 900));
        mesh.ask(0, request.clone()).await;
        sleep_seconds(120).await;
        let send_prompt = async {
            sleep_seconds(2).await;
            mesh.ask(1, request).await
        };
        let (_, answer) = futures::join!(
            mesh.ask(1, create_long_request("chat", 10, 500)),
            send_prompt
        );
        // The other answer takes 50 s.
        assert!(answer.ttft_s < 25.0, "{answer:?}");
    });
}
