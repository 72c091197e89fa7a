//! What an idle box prepares for its own household.

use std::time::Duration;

use futures::future::join_all;
use kvmesh_core::key::CacheSalt;
use kvmesh_engine::{Message, Prompt, Role};
use kvmesh_node::{CompletionRequest, Policy};
use kvmesh_sim::{ReadFault, run_simulation};

use crate::harness::*;

/// The question, and the markers around it.
const QUESTION_TOKENS: usize = 6;

fn create_next_turn(mut request: CompletionRequest, answer: &Answer) -> CompletionRequest {
    let Prompt::Chat { messages, .. } = &mut request.prompt else {
        unreachable!()
    };
    messages.extend([
        Message::new(Role::Assistant, &answer.text),
        Message::new(Role::User, "one more question"),
    ]);
    request
}

#[test]
fn recurring_prefixes_are_rebuilt_on_an_edited_text_most_used_first() {
    run_simulation(async {
        let mut mesh = TestMesh::start(3, Settings::with_realistic_engine()).await;
        let [house, edited, frequent, rare, one_off] =
            ["house", "edited", "frequent", "rare", "once"].map(|name| create_text(name, 600));
        mesh.publish_template("house", &house).await;
        sleep_seconds(60).await;
        for text in [&rare, &frequent, &frequent, &frequent, &rare, &one_off] {
            mesh.ask(1, create_request(&(house.clone() + text), 0))
                .await;
        }
        sleep_seconds(700).await;
        mesh.restart_node(1).await;
        sleep_seconds(60).await;

        // Each text takes 14 s.
        mesh.publish_template("house", &edited).await;
        for (delay_s, text, is_rebuilt) in [
            (36, &frequent, true),
            (20, &rare, true),
            (60, &one_off, false),
        ] {
            sleep_seconds(delay_s).await;
            let answer = mesh
                .ask(1, create_request(&(edited.clone() + text), 0))
                .await;
            assert_eq!(
                answer.sources.computed_tokens <= QUESTION_TOKENS,
                is_rebuilt,
                "{answer:?}"
            );
        }
    });
}

#[test]
fn prefix_before_volatile_text_is_rebuilt_on_a_staged_text() {
    run_simulation(async {
        let mesh = TestMesh::start(3, Settings::with_realistic_engine()).await;
        let [house, staged, devices] =
            ["house", "staged", "device"].map(|name| create_text(name, 600));
        let ask = |base: &str, time| {
            mesh.ask(
                1,
                create_request(&format!("{base}{devices}It is {time}"), 0),
            )
        };
        mesh.publish_template("house", &house).await;
        sleep_seconds(60).await;
        ask(&house, "08:00").await;
        ask(&house, "08:01").await;
        mesh.stage_template("house", &staged).await;
        sleep_seconds(60).await;
        assert!(ask(&house, "08:02").await.ttft_s < 0.4);
        mesh.publish_template("house", &staged).await;
        sleep_seconds(5).await;
        let answer = ask(&staged, "08:03").await;
        assert!(answer.ttft_s < 0.4, "{answer:?}");
    });
}

#[test]
fn last_answer_is_prefilled_although_other_requests_followed_it() {
    run_simulation(async {
        let mesh = TestMesh::start(1, Settings::with_realistic_engine()).await;
        let request = CompletionRequest {
            max_tokens: Some(400),
            ..create_request(&create_text("chat", 300), 0)
        };
        let first = mesh.ask(0, request.clone()).await;
        mesh.ask(0, create_request(&create_text("title", 300), 0))
            .await;
        sleep_seconds(15).await;
        let second = mesh.ask(0, create_next_turn(request, &first)).await;
        assert!(
            second.ttft_s < 0.3,
            "{:?} in {} s",
            second.sources,
            second.ttft_s
        );
    });
}

#[test]
fn next_turn_is_prepared_before_the_long_requests_that_follow_a_streamed_answer() {
    for is_streamed in [true, false] {
        run_simulation(async move {
            let mesh = TestMesh::start(1, Settings::with_realistic_engine()).await;
            let request = CompletionRequest {
                max_tokens: Some(400),
                is_streamed,
                ..create_request(&create_text("chat", 1200), 0)
            };
            let first = mesh.ask(0, request.clone()).await;
            let tasks = ["title", "tags", "follow-up"].map(|name| {
                let task = CompletionRequest {
                    is_streamed: false,
                    ..create_request(&create_text(name, 600), 0)
                };
                mesh.ask(0, task)
            });
            let (_, second) = futures::join!(join_all(tasks), async {
                sleep_seconds(15).await;
                mesh.ask(0, create_next_turn(request, &first)).await
            });
            // The answer takes 9 s to prefill, and the conversation 1.6 s to import.
            assert_eq!(second.ttft_s < 0.6, is_streamed, "{second:?}");
        });
    }
}

#[test]
fn recurring_prefix_is_not_decoded_again_after_another_prompt() {
    // A box with 512 MB and SmolLM2-135M has 2,730 snapshot tokens.
    for (keeps_decoded_blocks, max_snapshot_tokens, is_fast) in [
        (true, 2730, true),
        (true, 1024, false),
        (false, 2730, false),
    ] {
        run_simulation(async move {
            let mut settings = Settings {
                policy: Policy {
                    keeps_decoded_blocks,
                    ..Policy::DEFAULT
                },
                ..Settings::with_realistic_engine()
            };
            settings.engine.profile.max_snapshot_tokens = max_snapshot_tokens;
            let mesh = TestMesh::start(1, settings).await;
            // Its import takes 1.2 s.
            let request = create_request(&create_text("device", 1200), 0);
            mesh.ask(0, request.clone()).await;
            mesh.ask(0, request.clone()).await;
            sleep_seconds(1).await;
            mesh.ask(0, create_request(&create_text("other", 600), 0))
                .await;
            let answer = mesh.ask(0, request).await;
            assert_eq!(answer.ttft_s < 0.5, is_fast, "{answer:?}");
        });
    }
}

#[test]
fn unused_context_keeps_the_last_prefix_decoded_until_a_long_prompt_needs_it() {
    for (other_token_count, is_fast) in [(100, true), (7500, false)] {
        run_simulation(async move {
            let mut settings = Settings::with_realistic_engine();
            settings.engine.profile.max_snapshot_tokens = 400;
            settings.engine.profile.reuses_whole_slices = true;
            settings.engine.profile.reuses_generated_state = true;
            let mesh = TestMesh::start(1, settings).await;
            let frequent_request = create_request(&create_text("frequent", 1200), 0);
            for _ in 0..5 {
                mesh.ask(0, frequent_request.clone()).await;
            }
            // Its import takes 1.2 s. The idle box replaces it with the frequent prefix.
            let request = create_request(&create_text("recent", 1200), 0);
            for index in 0..3 {
                let answer = mesh.ask(0, request.clone()).await;
                assert_eq!(answer.ttft_s < 0.7, index > 0, "{answer:?}");
                sleep_seconds(5).await;
            }
            let other_request = create_request(&create_text("other", other_token_count), 0);
            mesh.ask(0, other_request).await;
            let answer = mesh.ask(0, request).await;
            assert_eq!(answer.ttft_s < 0.7, is_fast, "{answer:?}");
        });
    }
}

#[test]
fn decoded_blocks_are_not_used_after_the_revocation_of_a_signer() {
    run_simulation(async {
        let settings = Settings {
            policy: Policy::NO_REPLICATION,
            ..Settings::with_realistic_engine()
        };
        let mesh = TestMesh::start(3, settings).await;
        let template = create_text_with_verifier(2, 900);
        mesh.ask(0, create_marked_request(&template)).await;
        sleep_seconds(120).await;
        let request = create_request(
            &(template.clone() + &create_text("device", 400)),
            template.len(),
        );
        assert!(mesh.ask(1, request.clone()).await.sources.fetched_tokens > 300);
        assert!(mesh.ask(1, request.clone()).await.ttft_s < 0.3);
        mesh.revoke_node(0, 1).await;
        let answer = mesh.ask(1, request).await;
        assert!(answer.sources.computed_tokens > 400, "{answer:?}");
    });
}

#[test]
fn engine_returns_to_the_most_used_prefix_after_a_prompt_and_after_a_background_job() {
    run_simulation(async {
        let mesh = TestMesh::start(3, Settings::with_realistic_engine()).await;
        // Its import takes 2 s.
        let request = create_request(&create_text("device", 2000), 0);
        mesh.ask(1, request.clone()).await;
        mesh.ask(1, request.clone()).await;
        mesh.ask(1, create_request(&create_text("other", 600), 0))
            .await;
        sleep_seconds(10).await;
        assert!(mesh.ask(1, request.clone()).await.ttft_s < 0.3);
        mesh.publish_template("house", &create_text("house", 600))
            .await;
        sleep_seconds(60).await;
        assert!(mesh.nodes[1].get_status().background_compute_s > 10.0);
        assert!(mesh.ask(1, request).await.ttft_s < 0.3);
    });
}

#[test]
fn another_room_recomputes_no_tools_and_the_answer_does_not_depend_on_the_cache() {
    run_simulation(async {
        let mesh = TestMesh::start(3, Settings::with_realistic_engine()).await;
        let house = create_text("house", 600) + "\n";
        mesh.publish_template("house", &house).await;
        sleep_seconds(60).await;
        let ask = |index, base: &str, room| {
            let mut request = create_request(
                &format!("{base}{}\nRoom: {room}", create_text("device", 300)),
                0,
            );
            let Prompt::Chat { tools, .. } = &mut request.prompt else {
                unreachable!()
            };
            tools.push(create_text("tool", 900).into());
            // The reference puts the tools last.
            mesh.ask_unchecked(index, request)
        };
        for (base, shared_tokens) in [(&*house, 600), ("", 0)] {
            assert!(ask(1, base, "kitchen").await.sources.local_tokens >= shared_tokens);
            let warm = ask(1, base, "hall").await;
            assert!(warm.sources.computed_tokens < 10, "{warm:?}");
            assert_eq!(warm.text, ask(2, base, "hall").await.text);
        }
        let staged = create_text("staged", 600) + "\n";
        mesh.stage_template("house", &staged).await;
        sleep_seconds(90).await;
        mesh.publish_template("house", &staged).await;
        sleep_seconds(5).await;
        // The stable part ends 12 tokens into a block, which is too short to be cached.
        let answer = ask(1, &staged, "hall").await;
        assert_eq!(answer.sources.computed_tokens, 12 + 2 + QUESTION_TOKENS);
        let edited_copy = staged.replace("staged599", "edited");
        assert!(ask(0, &edited_copy, "hall").await.sources.local_tokens >= 512);
    });
}

#[test]
fn preparing_next_turns_stays_within_the_households_budget() {
    run_simulation(async {
        let mesh = TestMesh::start(1, Settings::with_realistic_engine()).await;
        let mut prepared_count = 0;
        for number in 0..60 {
            let request = CompletionRequest {
                max_tokens: Some(500),
                ..create_request(&format!("chat{number}"), 0)
            };
            let first = mesh.ask(0, request.clone()).await;
            sleep_seconds(20).await;
            let request = CompletionRequest {
                max_tokens: Some(1),
                ..create_next_turn(request, &first)
            };
            let second = mesh.ask(0, request).await;

            prepared_count += usize::from(second.sources.computed_tokens < 256);
        }
        // Each preparation takes 12 of the 210 s.
        assert!(
            (16..=21).contains(&prepared_count),
            "prepared_count is {prepared_count}"
        );
    });
}

/// Returns whether box 0 prepared the turn after an answer of 500 tokens, which takes 12 s.
async fn is_next_turn_prepared(mesh: &TestMesh, number: usize) -> bool {
    let mut request = create_request("", 0);
    request.prompt = Prompt::Chat {
        messages: vec![Message::new(Role::User, format!("chat{number}"))],
        tools: Vec::new(),
    };
    request.max_tokens = Some(500);
    let first = mesh.ask(0, request.clone()).await;
    sleep_seconds(20).await;
    request.max_tokens = Some(1);
    let second = mesh.ask(0, create_next_turn(request, &first)).await;
    second.sources.computed_tokens < 256
}

#[test]
fn next_turns_leave_budget_for_a_rebuild() {
    run_simulation(async {
        let mesh = TestMesh::start(1, Settings::with_realistic_engine()).await;
        let [house, edited, devices] =
            ["house", "edited", "device"].map(|name| create_text(name, 1500));
        let ask = |base: &str| mesh.ask(0, create_request(&format!("{base}{devices}"), 0));
        mesh.publish_template("house", &house).await;
        for number in 0..60 {
            is_next_turn_prepared(&mesh, number).await;
        }
        ask(&house).await;
        ask(&house).await;
        mesh.publish_template("house", &edited).await;
        sleep_seconds(120).await;
        let answer = ask(&edited).await;
        assert!(
            answer.sources.computed_tokens <= QUESTION_TOKENS,
            "{answer:?}"
        );
    });
}

#[test]
fn crashes_and_read_errors_do_not_renew_the_households_budget() {
    for fault in [None, Some(ReadFault::Error)] {
        run_simulation(async move {
            let mut mesh = TestMesh::start(1, Settings::with_realistic_engine()).await;
            let (disk, mut prepared_count) = (mesh.network.get_disk(0), 0);
            for number in 0..40 {
                prepared_count += usize::from(is_next_turn_prepared(&mesh, number).await);
                mesh.network.kill_node(0);
                disk.set_read_fault("state/household", fault);
                mesh.start_node_again(0).await;
                sleep_seconds(2).await;
                disk.set_read_fault("state/household", None);
                sleep_seconds(10).await;
            }
            assert!(
                (16..=21).contains(&prepared_count),
                "prepared_count is {prepared_count} with {fault:?}"
            );
        });
    }
}

#[test]
fn private_state_is_reused_only_with_the_same_cache_salt() {
    run_simulation(async {
        let mesh = TestMesh::start(3, Settings::with_realistic_engine()).await;
        let [house, secret] = ["house", "secret"].map(|name| create_text(name, 600));
        mesh.publish_template("house", &house).await;
        sleep_seconds(60).await;
        let create_salted_request = |text: Option<&str>| CompletionRequest {
            cache_salt: text.map(CacheSalt::derive),
            ..create_request(&format!("{house}{secret}"), 0)
        };
        // The engine, flash and the idle time after a recurring prefix could each leak the state.
        for (salt, delay_s, is_cached) in [
            (Some("a"), 0, false),
            (Some("a"), 0, true),
            (Some("b"), 0, false),
            (Some("a"), 700, true),
            (None, 700, false),
            (Some("c"), 0, false),
        ] {
            sleep_seconds(delay_s).await;
            let sources = mesh.ask(1, create_salted_request(salt)).await.sources;
            assert!(
                sources.count_cached_tokens() >= 600,
                "{salt:?}: {sources:?}"
            );
            assert_eq!(
                sources.computed_tokens < 600,
                is_cached,
                "{salt:?}: {sources:?}"
            );
        }
        let mut next_turn_sources = Vec::new();
        for salt in [None, Some("a")] {
            let answer = mesh.ask(1, create_salted_request(salt)).await;
            sleep_seconds(10).await;
            let next_turn = create_next_turn(create_salted_request(salt), &answer);
            next_turn_sources.push(mesh.ask(1, next_turn).await.sources);
        }
        assert_eq!(next_turn_sources[0], next_turn_sources[1]);
    });
}

#[test]
fn changed_end_of_the_system_text_costs_no_block_after_other_work() {
    for has_other_prompt in [false, true] {
        run_simulation(async move {
            let mesh = TestMesh::start(3, Settings::with_realistic_engine()).await;
            let [house, devices] = ["house", "device"].map(|name| create_text(name, 600));
            mesh.publish_template("house", &house).await;
            sleep_seconds(60).await;
            // The box that has fetched the template starts its audit right after the answer.
            for index in 0..3 {
                let create_timed_request =
                    |time| create_request(&format!("{house}{devices}It is {time}"), 0);
                mesh.ask(index, create_timed_request("08:00")).await;
                if has_other_prompt {
                    mesh.ask(index, create_request("Write a title.", 0)).await;
                }
                tokio::time::sleep(Duration::from_millis(50)).await;
                let answer = mesh.ask(index, create_timed_request("08:01")).await;
                assert!(
                    answer.sources.computed_tokens <= QUESTION_TOKENS + 2,
                    "node {index}, has_other_prompt {has_other_prompt}: {answer:?}"
                );
            }
        });
    }
}
