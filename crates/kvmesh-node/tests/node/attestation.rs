//! Failing verifiers and colluding signers.

use kvmesh_node::{CompletionEvent, CompletionRequest, Policy};
use kvmesh_sim::run_simulation;

use crate::harness::*;

const NODE_COUNT: usize = 10;

/// Returns the indexes of the qualified verifiers of `text` in rank order, and of the other boxes.
fn split_by_rank(text: &str) -> (Vec<usize>, Vec<usize>) {
    let verifiers = rank_verifier_indexes(NODE_COUNT, text);
    let others = (0..NODE_COUNT).filter(|index| !verifiers.contains(index));
    (verifiers.clone(), others.collect())
}

fn create_settings() -> Settings {
    Settings {
        policy: Policy::NO_REPLICATION,
        ..Settings::default()
    }
}

#[test]
fn state_can_be_fetched_seconds_after_its_first_use() {
    run_simulation(async {
        let text = create_text("word", 1200);
        let (_, others) = split_by_rank(&text);
        let mesh = TestMesh::start(NODE_COUNT, create_settings()).await;
        mesh.ask(others[0], create_marked_request(&text)).await;
        sleep_seconds(3).await;
        let answer = mesh.ask(others[1], create_marked_request(&text)).await;
        assert!(answer.sources.fetched_tokens > 600, "{answer:?}");
    });
}

#[test]
fn published_state_can_be_fetched_one_computation_after_its_publication() {
    run_simulation(async {
        let text = create_text("word", 1200);
        let (_, others) = split_by_rank(&text);
        let mesh = TestMesh::start(NODE_COUNT, create_settings()).await;
        mesh.publish_template("house", &text).await;
        sleep_seconds(35).await;
        let _completion = mesh.nodes[others[1]].submit(create_request(&text, 0));
        sleep_seconds(1).await;
        assert!(mesh.nodes[others[1]].get_status().fetched_bytes > 0);
    });
}

/// Publishes more templates than a box pins, and than the origin computes in half an hour.
async fn publish_library(mesh: &TestMesh) -> Vec<String> {
    let texts: Vec<_> = (0..80)
        .map(|index| create_text(&format!("p{index}x"), 1200))
        .collect();
    for (index, text) in texts.iter().enumerate() {
        mesh.publish_template(&format!("name-{index}"), text).await;
    }
    texts
}

#[test]
fn used_template_of_a_large_publication_is_attested_out_of_turn() {
    run_simulation(async {
        let mesh = TestMesh::start(NODE_COUNT, create_settings()).await;
        let text = publish_library(&mesh).await.pop().unwrap();
        let (_, others) = split_by_rank(&text);
        sleep_seconds(300).await;
        mesh.ask(others[1], create_request(&text, 0)).await;
        sleep_seconds(120).await;
        let answer = mesh.ask(others[2], create_request(&text, 0)).await;
        assert!(answer.sources.fetched_tokens > 600, "{answer:?}");
    });
}

#[test]
fn copy_of_a_marked_text_is_served_after_its_publication() {
    run_simulation(async {
        let text = create_text("word", 1200);
        let (_, mut others) = split_by_rank(&text);
        others.retain(|index| *index != 0);
        let mesh = TestMesh::start(NODE_COUNT, create_settings()).await;
        mesh.ask(others[0], create_marked_request(&text)).await;
        sleep_seconds(60).await;
        mesh.publish_template("house", &text).await;
        sleep_seconds(60).await;
        // The origin has the only other saved copy.
        mesh.network.kill_node(0);
        let answer = mesh.ask(others[1], create_request(&text, 0)).await;
        assert!(answer.sources.fetched_tokens > 600, "{answer:?}");
    });
}

#[test]
fn dead_verifiers_cost_only_time_and_signatures_survive_a_power_cut() {
    for dead_count in 0..=3 {
        run_simulation(async {
            let text = create_text("word", 1200);
            let (verifiers, others) = split_by_rank(&text);
            let mut mesh = TestMesh::start(NODE_COUNT, create_settings()).await;
            (verifiers[..dead_count].iter()).for_each(|index| mesh.network.kill_node(*index));
            mesh.ask(others[0], create_marked_request(&text)).await;
            sleep_seconds(90).await;
            if dead_count == 3 {
                mesh.restart_node(verifiers[2]).await;
                sleep_seconds(2000).await;
            }
            (verifiers.iter()).for_each(|index| mesh.network.kill_node(*index));
            mesh.restart_node(others[0]).await;
            sleep_seconds(60).await;
            let answer = mesh.ask(others[1], create_marked_request(&text)).await;
            assert!(
                answer.sources.fetched_tokens > 600,
                "{dead_count} dead: {answer:?}"
            );
        });
    }
}

/// The origin and the first verifier sign the same wrong state. Returns their indexes and a victim's.
async fn start_with_collusion(text: &str, settings: Settings) -> (TestMesh, [usize; 2], usize) {
    let (verifiers, others) = split_by_rank(text);
    let colluders = [others[0], verifiers[0]];
    let settings = Settings {
        dishonest_indexes: colluders.into(),
        ..settings
    };
    let mesh = TestMesh::start(NODE_COUNT, settings).await;
    mesh.ask_unchecked(colluders[0], create_marked_request(text))
        .await;
    sleep_seconds(30).await;
    (mesh, colluders, others[1])
}

fn create_request_with_private_text(text: &str) -> CompletionRequest {
    create_request(&format!("{text}{}", create_text("device", 600)), text.len())
}

#[test]
fn revoking_one_of_two_signers_discards_their_state_and_its_descendants() {
    for (revoked_index, restarts) in [(0, false), (1, true)] {
        run_simulation(async {
            let text = create_text("word", 1200);
            let (mut mesh, colluders, victim) =
                start_with_collusion(&text, create_settings()).await;
            let request = create_request_with_private_text(&text);
            let answer = mesh.ask_unchecked(victim, request.clone()).await;
            assert!(!answer.is_identical, "the collusion had no effect");
            sleep_seconds(5).await;
            mesh.revoke_node(colluders[revoked_index], victim).await;
            if restarts {
                mesh.restart_node(victim).await;
            }
            for _ in 0..2 {
                mesh.ask(victim, request.clone()).await;
                mesh.ask(victim, create_request("other", 0)).await;
            }
        });
    }
}

#[test]
fn boxes_of_an_open_invitation_change_no_answer_and_count_after_its_closure() {
    run_simulation(async {
        let forged_text = create_text("word", 1200);
        let (verifiers, others) = split_by_rank(&forged_text);
        let forgers = [others[0], verifiers[0]];
        let settings = Settings {
            dishonest_indexes: forgers.into(),
            ..create_settings()
        };
        let mesh = TestMesh::start_with_open_invitation(NODE_COUNT, settings).await;
        let honest_text = (0..)
            .map(|number| create_text(&format!("w{number}x"), 1200))
            .find(|text| {
                let verifiers = split_by_rank(text).0;
                ![forgers[0], forgers[1], others[1], others[2]].contains(&verifiers[0])
            })
            .unwrap();
        mesh.ask_unchecked(forgers[0], create_marked_request(&forged_text))
            .await;
        mesh.ask(others[1], create_marked_request(&honest_text))
            .await;
        sleep_seconds(60).await;
        let answer = mesh
            .ask(others[1], create_marked_request(&forged_text))
            .await;
        assert_eq!(answer.sources.fetched_tokens, 0);

        mesh.close_invitation((0..NODE_COUNT).filter(|index| *index != forgers[1]))
            .await;
        sleep_seconds(10).await;
        let answer = mesh
            .ask(others[2], create_marked_request(&honest_text))
            .await;
        assert!(answer.sources.fetched_tokens > 600, "{answer:?}");
        mesh.ask(others[2], create_marked_request(&forged_text))
            .await;
    });
}

#[test]
fn suspended_prefill_starts_again_if_a_signer_is_lost() {
    for revoked_count in [1, 2] {
        run_simulation(async {
            let text = create_text("word", 1200);
            let (verifiers, others) = split_by_rank(&text);
            let (signers, index) = ([others[0], verifiers[0]], others[1]);
            let settings = Settings {
                dishonest_indexes: signers.into(),
                ..create_settings()
            };
            let mesh = TestMesh::start(NODE_COUNT, settings).await;
            mesh.ask_unchecked(signers[0], create_marked_request(&text))
                .await;
            sleep_seconds(30).await;
            let long_text = text.clone() + &create_text("device", 1200);
            let interrupt_prefill = async {
                sleep_seconds(15).await;
                let short_request = create_request(&create_text("short", 200), 0);
                let revoke_signers = async {
                    sleep_seconds(1).await;
                    for signer in &signers[..revoked_count] {
                        mesh.revoke_node(*signer, index).await;
                    }
                };
                futures::join!(mesh.ask(index, short_request), revoke_signers).0
            };
            let long_request = create_request(&long_text, text.len());
            let (answer, short_answer) =
                futures::join!(mesh.ask(index, long_request), interrupt_prefill);
            assert!(short_answer.ttft_s < 6.0, "{short_answer:?}");
            assert_eq!(answer.sources.fetched_tokens, 0, "{answer:?}");
        });
    }
}

#[test]
fn unrelated_prompt_does_not_inherit_the_fetched_state_of_its_first_token() {
    run_simulation(async {
        let text = create_text("word", 600);
        let (mesh, _, victim) = start_with_collusion(&text, create_settings()).await;
        // The marked prompt is fetched from position 0 while it is queued.
        let _completion = mesh.nodes[victim].submit(create_request(&create_text("long", 1200), 0));
        sleep_seconds(1).await;
        let answer = mesh
            .ask_unchecked(victim, create_marked_request(&text))
            .await;
        assert!(answer.sources.fetched_tokens >= 600, "{answer:?}");
        mesh.ask(victim, create_request("private text", 0)).await;
    });
}

#[test]
fn audits_of_a_sample_catch_colluding_signers_for_good() {
    // Wrong state can make the model end its answer before the first token.
    for max_tokens in [8, 0] {
        check_sampled_audits(max_tokens);
    }
}

fn check_sampled_audits(max_tokens: usize) {
    run_simulation(async {
        let text = create_text("word", 1200);
        let (mut mesh, _, victim) = start_with_collusion(&text, create_settings()).await;
        let request = create_request_with_private_text(&text);
        for fetch_count in 0.. {
            assert!(fetch_count < 60);
            let _completion = mesh.nodes[victim].submit(CompletionRequest {
                max_tokens: Some(max_tokens),
                ..request.clone()
            });
            sleep_seconds(300).await;
            if mesh.nodes[victim].get_status().failed_audit_count > 0 {
                break;
            }
            mesh.ask(victim, create_request("other", 0)).await;
            let store = mesh.nodes[victim].store();
            for block in store.list_blocks() {
                store.remove(&block.id.key).await;
            }
        }
        mesh.restart_node(victim).await;
        mesh.ask(victim, request).await;
    });
}

#[test]
fn attested_state_that_the_engine_refuses_is_recomputed() {
    run_simulation(async {
        let settings = Settings {
            corrupt_slice: |slice| slice.slice(1..),
            ..create_settings()
        };
        let text = create_text("word", 1200);
        let (mesh, _, victim) = start_with_collusion(&text, settings).await;
        let sources = mesh.ask(victim, create_marked_request(&text)).await.sources;
        assert_eq!(
            (sources.count_cached_tokens(), sources.computed_tokens),
            (0, 1208)
        );
        sleep_seconds(120).await;
        assert!(mesh.nodes[victim].get_status().failed_audit_count > 0);
    });
}

#[test]
fn state_of_a_failed_answer_is_erased_and_audited() {
    run_simulation(async {
        let text = create_text("word", 1200);
        let settings = Settings {
            overflowing_index: Some(split_by_rank(&text).1[1]),
            ..create_settings()
        };
        let (mesh, _, victim) = start_with_collusion(&text, settings).await;
        let _completion = mesh.nodes[victim]
            .submit(create_marked_request(&text))
            .unwrap();
        mesh.ask(victim, create_request("private text", 0)).await;
        sleep_seconds(120).await;
        let status = mesh.nodes[victim].get_status();
        assert!(status.token_sources.fetched_tokens > 0 && status.failed_audit_count > 0);
    });
}

/// The job's blocks count as this box's own, so no revocation would discard them.
#[test]
fn background_job_starts_without_the_overflow_of_fetched_state() {
    run_simulation(async {
        let text = create_text("word", 1200);
        let settings = Settings {
            // A preload after the job would import the state, and overflow, again.
            policy: Policy {
                preloads_prefix: false,
                ..Policy::NO_REPLICATION
            },
            overflowing_index: Some(split_by_rank(&text).1[1]),
            ..create_settings()
        };
        let (mesh, _, victim) = start_with_collusion(&text, settings).await;
        // Without an answer, the overflow causes no error.
        let _completion = mesh.nodes[victim].submit(CompletionRequest {
            max_tokens: Some(0),
            ..create_marked_request(&text)
        });
        sleep_seconds(60).await;
        assert!(mesh.nodes[victim].get_status().token_sources.fetched_tokens > 0);
        let operator = create_operator();
        let publication = operator.publish_template(mesh.get_mesh(victim), "house", "Be brief. ");
        publication.await.unwrap();
        sleep_seconds(60).await;
        mesh.ask(victim, create_request("private text", 0)).await;
    });
}

#[test]
fn recomputation_keeps_the_saved_blocks_of_a_fetch() {
    run_simulation(async {
        let text = create_text("word", 1200);
        let (verifiers, others) = split_by_rank(&text);
        let mut mesh = TestMesh::start(NODE_COUNT, Settings::default()).await;
        mesh.ask(others[0], create_marked_request(&text)).await;
        sleep_seconds(3).await;
        let answer = mesh.ask(others[1], create_marked_request(&text)).await;
        assert!(answer.sources.fetched_tokens > 600, "{answer:?}");
        sleep_seconds(3).await;
        let advertisement = create_advertisement(&text, true);
        publish_advertisement(mesh.get_mesh(verifiers[0]), 5, &advertisement);
        for _ in 0..600 {
            assert_eq!(mesh.nodes[others[1]].get_status().shared_block_count, 5);
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
        assert!(mesh.nodes[others[1]].get_status().audited_block_count > 0);
        // The replacements rest on no other box.
        mesh.revoke_node(verifiers[0], others[1]).await;
        mesh.restart_node(others[1]).await;
        let answer = mesh.ask(others[1], create_marked_request(&text)).await;
        assert!(answer.sources.local_tokens >= 1200, "{answer:?}");
    });
}

#[test]
fn running_prefill_starts_again_when_a_signer_is_revoked() {
    run_simulation(async {
        let text = create_text("word", 1200);
        let (mesh, colluders, victim) = start_with_collusion(&text, create_settings()).await;
        let request = create_request(&(text.clone() + &create_text("device", 1200)), text.len());
        let revoke_signer = async {
            sleep_seconds(20).await;
            assert!(mesh.nodes[victim].get_status().fetched_bytes > 0);
            mesh.revoke_node(colluders[0], victim).await;
        };
        futures::join!(mesh.ask(victim, request), revoke_signer);
    });
}

fn create_request_with_long_answer(text: &str) -> CompletionRequest {
    CompletionRequest {
        max_tokens: Some(400),
        ..create_marked_request(text)
    }
}

#[test]
fn answer_on_wrong_state_fails_when_a_signer_is_revoked() {
    for is_suspended in [false, true] {
        run_simulation(async {
            let text = create_text("word", 1200);
            let (mesh, colluders, victim) = start_with_collusion(&text, create_settings()).await;
            let request = create_request_with_long_answer(&text);
            let mut completion = mesh.nodes[victim].submit(request.clone()).unwrap();
            while !matches!(
                completion.next_event().await.unwrap(),
                CompletionEvent::Token(_)
            ) {}
            let short_request = create_request(&create_text("short", 200), 0);
            let _completion = is_suspended.then(|| mesh.nodes[victim].submit(short_request));
            sleep_seconds(1).await;
            mesh.revoke_node(colluders[1], victim).await;
            let mut last_event = None;
            while let Some(event) = completion.next_event().await {
                last_event = Some(event);
            }
            assert!(
                matches!(last_event, Some(CompletionEvent::Failed(_))),
                "{last_event:?}"
            );
            mesh.ask(victim, request).await;
        });
    }
}

#[test]
fn answer_on_correct_state_continues_after_its_recomputation() {
    run_simulation(async {
        let text = create_text("word", 1200);
        let (verifiers, others) = split_by_rank(&text);
        let mesh = TestMesh::start(NODE_COUNT, create_settings()).await;
        let mut request = create_request_with_long_answer(&text);
        request.sampling.temperature = 1.0;
        let computed_answer = mesh.ask(others[0], request.clone()).await;
        let revoke_signer = async {
            sleep_seconds(15).await;
            mesh.revoke_node(verifiers[0], others[1]).await;
        };
        let (answer, ()) = futures::join!(mesh.ask(others[1], request), revoke_signer);
        assert!(
            answer.ttft_s < 15.0 && answer.duration_s > computed_answer.duration_s,
            "{answer:?}"
        );
    });
}

/// The victim computes the front of each wrong block, and fetches its back.
#[test]
fn failed_audit_blocks_no_signer_of_the_correct_base_and_publishes_evidence() {
    run_simulation(async {
        let house = create_text("house", 1024);
        let text = house.clone() + &create_text("word", 250);
        let (verifiers, mut others) = split_by_rank(&text);
        others.retain(|index| *index != 0);
        let mut mesh = TestMesh::start(NODE_COUNT, create_settings()).await;
        mesh.publish_template("house", &house).await;
        sleep_seconds(120).await;
        let has_computed =
            |index: &usize| mesh.nodes[*index].get_status().background_compute_s > 0.0;
        let mut idle_indexes: Vec<_> = others
            .into_iter()
            .chain(verifiers)
            .filter(|index| !has_computed(index))
            .collect();
        let victim = idle_indexes.remove(0);
        mesh.settings.dishonest_indexes = idle_indexes.clone();
        for index in &idle_indexes {
            mesh.restart_node(*index).await;
        }
        sleep_seconds(60).await;
        mesh.ask_unchecked(idle_indexes[0], create_marked_request(&text))
            .await;
        sleep_seconds(120).await;
        mesh.ask(victim, create_request(&house, 0)).await;
        let answer = mesh
            .ask_unchecked(victim, create_marked_request(&text))
            .await;
        assert!(
            !answer.is_identical,
            "the collusion had no effect: {answer:?}"
        );
        let operator = create_operator();
        operator
            .publish_template(mesh.get_mesh(victim), "audited", &text)
            .await
            .unwrap();
        sleep_seconds(120).await;
        assert!(mesh.nodes[victim].get_status().failed_audit_count > 0);
        let records = mesh
            .get_mesh(0)
            .get_records(kvmesh_net::mesh::MemberTopic::Evidence);
        assert!(records.iter().any(|record| {
            record.signer == mesh.get_id(victim)
                && kvmesh_core::codec::decode::<kvmesh_node::Evidence>(&record.body).is_ok()
        }));
        let blocklist = mesh
            .network
            .get_disk(victim)
            .get_file("state/blocklist")
            .unwrap();
        assert!(!blocklist.windows(32).any(|bytes| bytes == mesh.get_id(0).0));
    });
}

/// Expected to fail: see journal/bugs/W25-colluding-signers.md.
#[test]
#[should_panic = "wrong answer on node"]
fn colluding_origin_and_verifier_change_no_answer() {
    run_simulation(async {
        let text = create_text("word", 1200);
        let (mesh, _, victim) = start_with_collusion(&text, create_settings()).await;
        mesh.ask(victim, create_marked_request(&text)).await;
    });
}

#[test]
fn colluders_change_no_answer_after_their_victim_was_idle() {
    for is_restarted in [false, true] {
        run_simulation(async {
            let text = create_text("word", 1200);
            let (mut mesh, _, victim) = start_with_collusion(&text, create_settings()).await;
            let request = create_marked_request(&text);
            assert!(
                !mesh
                    .ask_unchecked(victim, request.clone())
                    .await
                    .is_identical
            );
            if is_restarted {
                // The saved blocks outlast the queued audit.
                sleep_seconds(1).await;
                mesh.restart_node(victim).await;
                assert!(
                    !mesh
                        .ask_unchecked(victim, request.clone())
                        .await
                        .is_identical
                );
            }
            sleep_seconds(60).await;
            mesh.ask(victim, request).await;
        });
    }
}

#[test]
fn pending_audit_survives_a_restart() {
    run_simulation(async {
        let text = create_text("word", 1200);
        let (mut mesh, _, victim) = start_with_collusion(&text, create_settings()).await;
        let answer = mesh
            .ask_unchecked(victim, create_marked_request(&text))
            .await;
        assert!(answer.sources.fetched_tokens > 0);
        sleep_seconds(1).await;
        mesh.restart_node(victim).await;
        sleep_seconds(640).await;
        let status = mesh.nodes[victim].get_status();
        assert!(status.audited_block_count > 0, "no block was audited");
    });
}

#[test]
fn recomputation_exposes_colluders_whose_blocks_it_cannot_read() {
    let results = [false, true].map(|is_evicted| {
        run_simulation(async move {
            let text = create_text("word", 1200);
            let (mut mesh, _, victim) = start_with_collusion(&text, create_settings()).await;
            let (disk, request) = (
                mesh.network.get_disk(victim),
                create_request_with_private_text(&text),
            );
            let answer = mesh.ask_unchecked(victim, request.clone()).await;
            assert!(!answer.is_identical, "the collusion had no effect");
            sleep_seconds(1).await;
            let mut paths = disk.list_paths("blocks/");
            paths.retain(|path| !path.contains("-private-"));
            for path in &paths {
                match is_evicted {
                    true => disk.delete_files(path),
                    false => disk.set_read_fault(path, Some(kvmesh_sim::ReadFault::Error)),
                }
            }
            // The restart discards the fetched headers, and no holder is left to send them again.
            (0..NODE_COUNT).for_each(|index| mesh.network.kill_node(index));
            mesh.start_node_again(victim).await;
            mesh.ask(victim, create_marked_request(&text)).await;
            for path in &paths {
                disk.set_read_fault(path, None);
            }
            sleep_seconds(300).await;
            mesh.ask(victim, create_request("other", 0)).await;
            mesh.ask_unchecked(victim, request).await.is_identical
        })
    });
    assert_eq!(results, [true; 2]);
}

#[test]
fn recomputation_exposes_colluders_of_another_template_with_the_same_prefix() {
    run_simulation(async {
        let prefix = create_text("word", 1100);
        let [colluders_text, text] =
            ["first", "second"].map(|name| prefix.clone() + &create_text(name, 100));
        let (mut mesh, _, victim) = start_with_collusion(&colluders_text, create_settings()).await;
        let request = create_request_with_private_text(&text);
        let answer = mesh.ask_unchecked(victim, request.clone()).await;
        assert!(!answer.is_identical, "the collusion had no effect");
        sleep_seconds(1).await;
        (0..NODE_COUNT).for_each(|index| mesh.network.kill_node(index));
        // Only the private blocks remain, which rest on the fetched ones.
        let disk = mesh.network.get_disk(victim);
        (disk.list_paths("blocks/").iter())
            .filter(|path| !path.contains("-private-"))
            .for_each(|path| disk.delete_files(path));
        mesh.start_node_again(victim).await;
        mesh.ask(victim, create_marked_request(&text)).await;
        sleep_seconds(300).await;
        mesh.ask(victim, create_request("other", 0)).await;
        mesh.ask(victim, request).await;
    });
}

#[test]
fn recomputation_exposes_colluders_of_a_text_that_was_withdrawn_before_its_audit() {
    run_simulation(async {
        let text = create_text("word", 1200);
        let (mut mesh, _, victim) = start_with_collusion(&text, create_settings()).await;
        let request = create_request_with_private_text(&text);
        let answer = mesh.ask_unchecked(victim, request.clone()).await;
        assert!(!answer.is_identical, "the collusion had no effect");
        mesh.nodes[victim].withdraw_text(&text);
        sleep_seconds(60).await;
        (0..NODE_COUNT).for_each(|index| mesh.network.kill_node(index));
        mesh.start_node_again(victim).await;
        mesh.ask(victim, create_marked_request(&text)).await;
        sleep_seconds(300).await;
        mesh.ask(victim, create_request("other", 0)).await;
        mesh.ask(victim, request).await;
    });
}

#[test]
fn fetch_of_a_prompt_that_saved_blocks_during_its_prefill_is_audited_after_a_crash() {
    run_simulation(async {
        // A snapshot and the memory tier hold 2,304 tokens, so a longer prompt saves its blocks early.
        let mut settings = create_settings();
        settings.engine.profile.state_bytes_per_token = 16 << 10;
        settings.engine.profile.max_snapshot_tokens = 256;
        settings.cache_budget_bytes = 500_000_000;
        let text = create_text("word", 1200);
        let (mut mesh, _, victim) = start_with_collusion(&text, settings).await;
        let system_message = text.clone() + &create_text("device", 2500);
        let _completion = mesh.nodes[victim].submit(create_request(&system_message, text.len()));
        sleep_seconds(45).await;
        let status = mesh.nodes[victim].get_status();
        assert!(
            status.fetched_bytes > 0 && status.shared_block_count > 0 && status.prompt_count == 0,
            "{status:?}"
        );
        mesh.network.power_off_node(victim);
        let disk = mesh.network.get_disk(victim);
        (disk.list_paths("blocks/").iter())
            .filter(|path| !path.contains("-private-"))
            .for_each(|path| disk.delete_files(path));
        mesh.start_node_again(victim).await;
        sleep_seconds(120).await;
        assert!(mesh.nodes[victim].get_status().failed_audit_count > 0);
    });
}

#[test]
fn colluders_change_no_answer_to_a_text_that_their_victim_has_computed() {
    run_simulation(async {
        let text = create_text("word", 1200);
        let (mut mesh, _, victim) = start_with_collusion(&text, create_settings()).await;
        let request = create_marked_request(&text);
        mesh.network
            .apply_fault(&kvmesh_sim::LinkFault::Partition(vec![victim]));
        mesh.ask(victim, request.clone()).await;
        sleep_seconds(10).await;
        mesh.network.power_off_node(victim);
        mesh.network.get_disk(victim).delete_files("blocks/");
        mesh.network.apply_fault(&kvmesh_sim::LinkFault::Heal);
        mesh.start_node_again(victim).await;
        sleep_seconds(60).await;
        mesh.ask(victim, request).await;
    });
}

#[test]
fn audit_ends_although_prompts_keep_interrupting_it() {
    run_simulation(async {
        let text = create_text("word", 3500);
        let (request, (_, others)) = (create_marked_request(&text), split_by_rank(&text));
        let mesh = TestMesh::start(NODE_COUNT, create_settings()).await;
        mesh.ask(others[0], request.clone()).await;
        for _ in 0..10 {
            sleep_seconds(20).await;
            mesh.ask(others[1], request.clone()).await;
        }
        // The whole template takes 82 s.
        let status = mesh.nodes[others[1]].get_status();
        assert!(
            status.audited_block_count >= 10 && status.background_compute_s < 100.0,
            "{status:?}"
        );
    });
}

#[test]
fn text_is_verified_during_its_first_use_also_on_its_own_verifier() {
    for first_user_rank in [0, 1, 2] {
        run_simulation(async move {
            let mesh = TestMesh::start(8, Settings::default()).await;
            // It takes 14 s to compute, and 2.5 s to fetch.
            let text = create_text("shared", 600);
            let indexes = rank_verifier_indexes(8, &text);
            mesh.ask(indexes[first_user_rank], create_marked_request(&text))
                .await;
            sleep_seconds(5).await;
            let answer = mesh.ask(indexes[5], create_marked_request(&text)).await;
            assert!(answer.ttft_s < 3.5, "rank {first_user_rank}: {answer:?}");
        });
    }
}
