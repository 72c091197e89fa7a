//! A member that guesses private text.

use kvmesh_core::trace::Event;
use kvmesh_sim::run_simulation;

use crate::harness::*;

#[test]
fn correct_guess_of_a_private_prompt_observes_nothing() {
    run_simulation(async {
        let mesh = TestMesh::start(3, Settings::default()).await;
        let text = create_text_with_verifier(2, 900);
        mesh.ask(0, create_marked_request(&text)).await;
        sleep_seconds(120).await;
        let shared_block_count = mesh.nodes[1].get_status().shared_block_count;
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
        assert_eq!(
            mesh.nodes[1].get_status().shared_block_count,
            shared_block_count
        );
    });
}

/// Has node 0 advertise `text` as trending, although no box used it.
fn advertise_as_trending(mesh: &TestMesh, text: String) {
    publish_advertisement(mesh.get_mesh(0), 0, &create_advertisement(&text, true));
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
