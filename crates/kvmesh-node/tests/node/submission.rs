//! What happens to a request before it reaches the engine's queue.

use std::time::Duration;

use futures::future::join_all;
use kvmesh_engine::stand_in::StandInConfig;
use kvmesh_engine::{EngineProfile, Prompt};
use kvmesh_node::{CompletionEvent, CompletionRequest, Node, SelectError, SubmitError};
use kvmesh_sim::run_simulation;
use tokio::time::{Instant, sleep};

use crate::harness::*;

const TOKENIZER_DELAY: Duration = Duration::from_secs(1);

async fn start_with_slow_tokenizer() -> TestMesh {
    let settings = Settings {
        blocking_delay: Some(TOKENIZER_DELAY),
        queue_capacity: 16,
        ..Settings::default()
    };
    TestMesh::start(3, settings).await
}

/// Returns the time of the submission.
async fn answer_request(
    node: &Node,
    name: Option<&str>,
    request: CompletionRequest,
) -> Result<Instant, SelectError> {
    let (_, mut completion) = node.submit_to_model(name, request).await?;
    let submission_time = Instant::now();
    while let Some(event) = completion.next_event().await {
        assert!(!matches!(event, CompletionEvent::Failed(_)), "{event:?}");
    }
    Ok(submission_time)
}

#[test]
fn prompts_are_tokenized_on_other_threads_and_a_small_one_waits_for_no_large_one() {
    run_simulation(async {
        let mesh = start_with_slow_tokenizer().await;
        let (large_text, start_time) = ("a".repeat(40_000), Instant::now());
        let texts = [&large_text, &large_text, &create_text("rule", 100)];
        let requests =
            texts.map(|text| answer_request(&mesh.nodes[1], None, create_request(text, 0)));
        let delays = (join_all(requests).await.into_iter()).map(|time| time.unwrap() - start_time);
        assert!(delays.eq([1, 2, 1].map(|count| count * TOKENIZER_DELAY)));
        // The idle box tokenizes the next turns and the prefixes.
        sleep_seconds(60).await;
    });
}

#[test]
fn text_that_is_withdrawn_while_its_prompt_is_tokenized_stays_withdrawn() {
    for is_withdrawn in [false, true] {
        run_simulation(async {
            let mesh = start_with_slow_tokenizer().await;
            let (node, text) = (&mesh.nodes[1], create_text("rule", 600));
            let withdraw_text = async {
                sleep(TOKENIZER_DELAY / 2).await;
                is_withdrawn.then(|| node.withdraw_text(&text));
            };
            let answer = answer_request(node, None, create_marked_request(&text));
            tokio::join!(answer, withdraw_text).0.unwrap();
            assert_eq!(node.list_marked_texts(&[]).is_empty(), is_withdrawn);
        });
    }
}

#[test]
fn requests_that_wait_for_the_quorum_have_a_limit_of_their_own() {
    run_simulation(async {
        let mut mesh = TestMesh::start(3, Settings::default()).await;
        mesh.publish_template("house", "Quiet hours start at ten.")
            .await;
        sleep_seconds(60).await;
        (0..3).for_each(|index| mesh.network.kill_node(index));
        mesh.start_node_again(1).await;
        let send_request = async |(index, name)| {
            sleep_seconds(2 * index as u64).await;
            answer_request(&mesh.nodes[1], name, create_request("Be brief.", 0)).await
        };
        let names = [Some("house"), Some("house"), Some("house"), None];
        let results = join_all(names.into_iter().enumerate().map(send_request)).await;
        assert!(
            matches!(
                results[..],
                [
                    Ok(_),
                    Ok(_),
                    Err(SelectError::Submit(SubmitError::QueueFull { .. })),
                    Ok(_)
                ]
            ),
            "{results:?}"
        );
    });
}

#[test]
fn text_without_a_whole_slice_is_reported_as_saved() {
    run_simulation(async {
        let profile = EngineProfile {
            reuses_whole_slices: true,
            ..EngineProfile::default()
        };
        let settings = Settings {
            engine: StandInConfig::default().with_profile(profile),
            ..Settings::default()
        };
        let mesh = TestMesh::start(3, settings).await;
        let list_statuses = async || {
            sleep_seconds(60).await;
            let statuses = mesh.nodes[1].get_status().published_templates.into_iter();
            Vec::from_iter(statuses.map(|status| {
                assert_eq!(status.saved_token_count, status.token_count);
                (
                    status.version,
                    status.is_staged,
                    status.has_staged_edit,
                    status.token_count > 0,
                )
            }))
        };
        mesh.publish_template("house", &create_text("rule", 100))
            .await;
        mesh.stage_template("house", "Be brief.").await;
        assert_eq!(
            list_statuses().await,
            [(2, false, true, true), (2, true, false, false)]
        );
        mesh.publish_template("house", "Be brief.").await;
        assert_eq!(list_statuses().await, [(3, false, false, false)]);
    });
}

#[test]
fn prompt_whose_answer_is_withheld_yields_the_engine_until_its_wait_ends() {
    run_simulation(async {
        let mut mesh = TestMesh::start(3, Settings::default()).await;
        mesh.publish_template("house", "Quiet hours start at ten.")
            .await;
        sleep_seconds(60).await;
        (0..3).for_each(|index| mesh.network.kill_node(index));
        mesh.start_node_again(1).await;
        let (node, start_time) = (&mesh.nodes[1], Instant::now());
        let measure_end_s = async |delay_s, name, topic, prefill_time_s: f64| {
            sleep_seconds(delay_s).await;
            let token_count = prefill_time_s * node.model_info().prefill_tokens_per_s;
            let request = create_request(&create_text(topic, token_count as usize), 0);
            answer_request(node, name, request).await.unwrap();
            start_time.elapsed().as_secs()
        };
        let (withheld_end_s, second_end_s, _) = tokio::join!(
            measure_end_s(0, Some("house"), "first", 50.0),
            measure_end_s(2, None, "second", 20.0),
            measure_end_s(30, None, "third", 100.0),
        );
        // In the order of arrival, the second would end after 70 s.
        assert!(second_end_s < 28, "{second_end_s}");
        // The wait ends after 60 s, and the third prompt would end after 130 s.
        assert!(withheld_end_s < 115, "{withheld_end_s}");
    });
}

#[test]
fn request_for_the_default_model_name_gets_a_missed_template() {
    run_simulation(async {
        let mut mesh = TestMesh::start(5, Settings::default()).await;
        let name = mesh.nodes[4].model_info().name.clone();
        mesh.network.kill_node(4);
        mesh.publish_template(&name, &create_text("rule", 2400))
            .await;
        mesh.start_node_again(4).await;
        let submission = mesh.nodes[4].submit_to_model(Some(&name), create_request("Hello", 0));
        let (model, _) = submission.await.unwrap();
        assert_eq!(model.template_version, Some(1));
        assert_eq!(model.is_template_current, Some(true));
    });
}

#[test]
fn withheld_answer_is_computed_again_after_the_revocation_of_a_signer() {
    for (is_revoked, expected_prompt_count) in [(false, 1), (true, 2)] {
        run_simulation(async {
            let mut mesh = TestMesh::start(5, Settings::default()).await;
            mesh.network.kill_node(1);
            mesh.publish_template("house", &create_text("word", 2400))
                .await;
            sleep_seconds(240).await;
            mesh.start_node_again(1).await;
            sleep_seconds(12).await;
            mesh.nodes[1].flush().await;
            mesh.restart_node(1).await;
            let node = &mesh.nodes[1];
            let selection =
                node.select_model_for_request(Some("house"), create_request("Hello", 0));
            let selection = selection.await.unwrap();
            sleep_seconds(120).await;
            assert_eq!(node.get_status().prompt_count, 1);
            if is_revoked {
                mesh.revoke_node(0, 1).await;
            }
            let (_, mut completion) = node.submit_selection(selection).await.unwrap();
            while completion.next_event().await.is_some() {}
            assert_eq!(node.get_status().prompt_count, expected_prompt_count);
        });
    }
}

#[test]
fn template_that_is_replaced_while_its_prompt_is_tokenized_still_precedes_the_tools() {
    run_simulation(async {
        let mesh = start_with_slow_tokenizer().await;
        let generate_answer = async || {
            let mut request = create_request("Private notes.", 0);
            if let Prompt::Chat { tools, .. } = &mut request.prompt {
                tools.push(create_text("tool", 20).into());
            }
            let submission = mesh.nodes[0].submit_to_model(Some("house"), request);
            let (model, mut completion) = submission.await.unwrap();
            let mut answer = Vec::new();
            while let Some(event) = completion.next_event().await {
                if let CompletionEvent::Token(text) = event {
                    answer.extend(text);
                }
            }
            assert!(!answer.is_empty());
            (model.template_version, answer)
        };
        mesh.publish_template("house", &create_text("old", 100))
            .await;
        sleep_seconds(60).await;
        let expected = generate_answer().await;
        sleep_seconds(60).await;
        let replace_text = async {
            sleep(TOKENIZER_DELAY / 10).await;
            mesh.publish_template("house", &create_text("new", 100))
                .await;
        };
        assert_eq!(tokio::join!(generate_answer(), replace_text).0, expected);
    });
}

#[test]
fn template_with_the_default_model_name_waits_once_after_an_outage() {
    run_simulation(async {
        let mesh = TestMesh::start(5, Settings::default()).await;
        let name = mesh.nodes[4].model_info().name.clone();
        mesh.publish_template(&name, "Rules").await;
        sleep_seconds(120).await;
        (mesh.network).set_packet_filter(|packet| packet.source != 4 && packet.destination != 4);
        sleep_seconds(120).await;
        let start_time = Instant::now();
        let submission = mesh.nodes[4].submit_to_model(Some(&name), create_request("Hello", 0));
        let (model, _) = submission.await.unwrap();
        assert_eq!(model.template_version, Some(1));
        assert_eq!(model.is_template_current, Some(false));
        let wait_time = start_time.elapsed();
        assert!(wait_time <= Duration::from_secs(2), "{wait_time:?}");
    });
}
