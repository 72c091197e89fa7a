//! A member that signs wrong state, and one that guesses private text.

use kvmesh_core::codec::decode;
use kvmesh_core::trace::Event;
use kvmesh_net::mesh::MemberTopic;
use kvmesh_node::{Evidence, Policy};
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
