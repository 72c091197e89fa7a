//! A member that signs wrong state, and one that guesses private text.

use kvmesh_core::codec::{decode, encode};
use kvmesh_core::key::KeyHash;
use kvmesh_core::template::{Advertisement, TemplateText};
use kvmesh_core::trace::Event;
use kvmesh_net::mesh::{MemberTopic, Urgency};
use kvmesh_node::{CompletionRequest, Evidence, Policy};
use kvmesh_sim::run_simulation;

use crate::harness::*;

#[test]
fn wrong_state_of_a_published_template_is_never_used() {
    run_simulation(async {
        let policy = Policy {
            precomputes_published: false,
            ..Policy::DEFAULT
        };
        let mesh = TestMesh::start(
            3,
            Settings {
                policy,
                dishonest_index: Some(2),
                ..Settings::default()
            },
        )
        .await;
        let text = create_text("word", 1200);
        mesh.publish_template("house", &text).await;
        mesh.ask_unchecked(2, create_request(&text, 0)).await;
        sleep_seconds(60).await;
        // Leaves the dishonest box as the only holder.
        mesh.network.kill_node(0);
        assert_eq!(
            mesh.ask(1, create_request(&text, 0))
                .await
                .sources
                .fetched_tokens,
            0
        );
        assert!(mesh.nodes[2].get_status().uploaded_bytes > 0);
    });
}

#[test]
fn wrong_state_of_a_marked_template_is_confined_and_caught() {
    run_simulation(async {
        let mesh = TestMesh::start(
            3,
            Settings {
                dishonest_index: Some(2),
                ..Settings::default()
            },
        )
        .await;
        let (text, other_text) = (create_text("word", 1200), create_text("other", 1200));
        for text in [&text, &other_text] {
            mesh.ask_unchecked(2, create_marked_request(text)).await;
        }
        sleep_seconds(30).await;
        // The stated limit of trust: a marked prompt uses a member's state before the audit.
        assert!(
            !mesh
                .ask_unchecked(1, create_marked_request(&text))
                .await
                .is_identical
        );
        mesh.ask(1, create_request(&text, 0)).await;
        sleep_seconds(120).await;

        mesh.ask(1, create_marked_request(&text)).await;
        assert_eq!(
            mesh.ask(1, create_marked_request(&other_text))
                .await
                .sources
                .fetched_tokens,
            0
        );
        let records = mesh.nodes[0]
            .mesh()
            .unwrap()
            .get_records(MemberTopic::Evidence);
        let evidence: Evidence = decode(&records[0].body).unwrap();
        assert_eq!(
            evidence.header.producer,
            mesh.nodes[2].mesh().unwrap().local_id()
        );
    });
}

#[test]
fn correct_guess_of_a_private_prompt_observes_nothing() {
    run_simulation(async {
        let mesh = TestMesh::start(3, Settings::default()).await;
        let text = create_text("secret", 900);
        mesh.ask(0, create_marked_request(&text)).await;
        sleep_seconds(120).await;
        mesh.network.take_counters();
        mesh.network.take_events();

        assert_eq!(
            mesh.ask(1, create_request(&text, 0))
                .await
                .sources
                .fetched_tokens,
            0
        );
        sleep_seconds(120).await;
        assert_eq!(mesh.network.take_counters().count_packets(), 0);
        assert!(
            !mesh
                .network
                .take_events()
                .iter()
                .any(|traced| matches!(traced.event, Event::LookupReceived { .. }))
        );
        assert_eq!(mesh.nodes[1].get_status().shared_block_count, 0);
    });
}

/// Starts 3 nodes, of which node 2 is dishonest and holds the marked template of the returned request.
async fn start_with_dishonest_holder(settings: Settings) -> (TestMesh, CompletionRequest) {
    let settings = Settings {
        dishonest_index: Some(2),
        ..settings
    };
    let mesh = TestMesh::start(3, settings).await;
    let request = create_marked_request(&create_text("word", 1200));
    mesh.ask(2, request.clone()).await;
    sleep_seconds(30).await;
    (mesh, request)
}

/// Has node 0 advertise `suffix` as trending, although no box used it.
fn advertise_as_trending(mesh: &TestMesh, suffix: String) {
    let text = TemplateText {
        base_name: None,
        suffix,
    };
    let advertisement = Advertisement {
        template_id: text.derive_id(&mesh.nodes[0].model_info().fingerprint),
        use_count: 1.0,
        published_token_count: 0,
        token_count: 1,
        key_hashes: vec![KeyHash([0; 8])],
        trending_text: Some(text),
    };
    let (topic, body) = (MemberTopic::TemplateAdvertisement, encode(&advertisement));
    (mesh.nodes[0].mesh().unwrap())
        .publish_record(topic, 0, body.into(), Urgency::Immediate)
        .unwrap();
}

#[test]
fn state_that_the_engine_refuses_is_recomputed_and_reported() {
    run_simulation(async {
        let settings = Settings {
            corrupt_slice: |slice| slice.slice(1..),
            ..Settings::default()
        };
        let (mesh, request) = start_with_dishonest_holder(settings).await;
        let sources = mesh.ask(1, request).await.sources;
        assert_eq!(
            (sources.count_cached_tokens(), sources.computed_tokens),
            (0, 1208)
        );
        sleep_seconds(120).await;
        assert!(mesh.nodes[1].get_status().failed_audit_count > 0);
    });
}

/// Wrong state can make the model end its answer before the first token.
#[test]
fn state_of_an_empty_answer_is_audited() {
    run_simulation(async {
        let (mesh, request) = start_with_dishonest_holder(Settings::default()).await;
        let _completion = mesh.nodes[1]
            .submit(CompletionRequest {
                max_tokens: Some(0),
                ..request
            })
            .unwrap();
        sleep_seconds(120).await;
        assert!(mesh.nodes[1].get_status().failed_audit_count > 0);
    });
}

#[test]
fn state_of_a_failed_answer_is_audited() {
    run_simulation(async {
        let settings = Settings {
            failing_index: Some(1),
            ..Settings::default()
        };
        let (mesh, request) = start_with_dishonest_holder(settings).await;
        let _completion = mesh.nodes[1].submit(request).unwrap();
        sleep_seconds(120).await;
        assert!(mesh.nodes[1].get_status().failed_audit_count > 0);
    });
}

#[test]
fn overflow_from_unaudited_state_does_not_reach_an_unmarked_prompt() {
    run_simulation(async {
        let settings = Settings {
            overflowing_index: Some(1),
            ..Settings::default()
        };
        let (mesh, request) = start_with_dishonest_holder(settings).await;
        let _completion = mesh.nodes[1].submit(request).unwrap();
        mesh.ask(1, create_request("private text", 0)).await;
        assert!(mesh.nodes[1].get_status().token_sources.fetched_tokens > 0);
    });
}

#[test]
fn false_trending_templates_leave_budget_for_audits() {
    run_simulation(async {
        let (mesh, request) = start_with_dishonest_holder(Settings::default()).await;
        for index in 0..12 {
            advertise_as_trending(&mesh, format!("{index} {}", "a ".repeat(8000)));
            sleep_seconds(200).await;
        }
        assert!(mesh.nodes[1].get_status().background_compute_s > 1200.0);
        mesh.ask_unchecked(1, request).await;
        sleep_seconds(120).await;
        assert!(mesh.nodes[1].get_status().failed_audit_count > 0);
    });
}

/// Other boxes see when a background job ends, from the summary delta of its blocks.
#[test]
fn background_job_takes_no_less_time_after_a_matching_private_prompt() {
    run_simulation(async {
        let mesh = TestMesh::start(3, Settings::default()).await;
        let text = create_text("secret", 900);
        mesh.ask(1, create_request(&text, 0)).await;
        advertise_as_trending(&mesh, text);
        sleep_seconds(120).await;
        let [matching_s, other_s] =
            [1, 2].map(|index| mesh.nodes[index].get_status().background_compute_s);
        assert!(
            other_s > 20.0 && (matching_s - other_s).abs() < 0.1,
            "{matching_s} s and {other_s} s"
        );
    });
}

/// Other boxes see when a prompt ends: from the report of a use, or from the job that follows.
#[test]
fn private_prompt_takes_no_less_time_after_a_matching_background_job() {
    run_simulation(async {
        let mesh = TestMesh::start(3, Settings::default()).await;
        let guess = create_text("secret", 900);
        advertise_as_trending(&mesh, guess.clone());
        sleep_seconds(120).await;
        let matching = mesh.ask(1, create_request(&guess, 0)).await;
        let other = mesh
            .ask(2, create_request(&create_text("other", 900), 0))
            .await;
        assert!(
            other.ttft_s > 20.0 && (matching.ttft_s - other.ttft_s).abs() < 0.1,
            "{matching:?} and {other:?}"
        );
    });
}

#[test]
fn digest_list_is_small_and_follows_one_computation() {
    run_simulation(async {
        let mesh = TestMesh::start(3, Settings::default()).await;
        mesh.publish_template("house", &create_text("word", 1200))
            .await;
        let start_time = tokio::time::Instant::now();
        let get_lists = || {
            mesh.nodes[1]
                .mesh()
                .unwrap()
                .get_records(MemberTopic::DigestList)
        };
        while get_lists().is_empty() {
            assert!(start_time.elapsed().as_secs() < 35);
            sleep_seconds(1).await;
        }
        let size_bytes = get_lists()[0].body.len();
        println!("{size_bytes} B after {:?}", start_time.elapsed());
        assert_eq!(size_bytes, 1 + 5 * 64);
    });
}
