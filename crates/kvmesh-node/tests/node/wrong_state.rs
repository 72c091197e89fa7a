//! One member whose state is wrong changes no other box's answer.

use kvmesh_core::codec::decode;
use kvmesh_net::mesh::MemberTopic;
use kvmesh_node::{Evidence, Policy};
use kvmesh_sim::run_simulation;

use crate::harness::*;

async fn start_with_dishonest_box(node_count: usize, index: usize, policy: Policy) -> TestMesh {
    let settings = Settings {
        policy,
        dishonest_indexes: vec![index],
        ..Settings::default()
    };
    TestMesh::start(node_count, settings).await
}

/// With each box dishonest in turn, it is the origin, each rank of verifier, and a later holder.
#[test]
fn no_single_box_changes_the_answer_to_a_marked_prompt() {
    for dishonest_index in 0..8 {
        run_simulation(async {
            let mesh = start_with_dishonest_box(8, dishonest_index, Policy::NO_REPLICATION).await;
            let request = create_marked_request(&create_text("word", 1200));
            let mut fetch_count = 0;
            for index in 0..8 {
                let answer = mesh.ask_unchecked(index, request.clone()).await;
                assert!(
                    answer.is_identical || index == dishonest_index,
                    "node {index}: {answer:?}"
                );
                fetch_count += usize::from(answer.sources.fetched_tokens > 600);
                sleep_seconds(120).await;
            }
            assert!(fetch_count >= 3, "dishonest_index is {dishonest_index}");
        });
    }
}

#[test]
fn origin_with_wrong_state_is_reported_and_none_of_its_templates_is_used() {
    run_simulation(async {
        let mesh = start_with_dishonest_box(4, 2, Policy::DEFAULT).await;
        let texts = [create_text("first", 1200), create_text("second", 1200)];
        for text in &texts {
            mesh.ask_unchecked(2, create_marked_request(text)).await;
        }
        sleep_seconds(10).await;
        for index in [0, 1, 3] {
            for text in texts.iter().chain(&texts) {
                mesh.ask(index, create_marked_request(text)).await;
            }
        }
        sleep_seconds(120).await;
        let records = mesh.get_mesh(0).get_records(MemberTopic::Evidence);
        let honest_records = records
            .iter()
            .filter(|record| record.signer != mesh.get_id(2));
        let accused_ids: Vec<_> = honest_records
            .map(|record| decode::<Evidence>(&record.body).unwrap().header.producer)
            .collect();
        assert!(!accused_ids.is_empty() && accused_ids.iter().all(|id| *id == mesh.get_id(2)));
    });
}

#[test]
fn wrong_state_of_a_holder_of_a_published_template_is_never_used() {
    run_simulation(async {
        let mesh = start_with_dishonest_box(6, 2, Policy::NO_REPLICATION).await;
        let text = create_text("word", 1200);
        mesh.publish_template("house", &text).await;
        sleep_seconds(120).await;
        // It gets a valid certificate with its fetch, and saves other state.
        let fetching_answer = mesh.ask_unchecked(2, create_request(&text, 0)).await;
        assert!(fetching_answer.sources.fetched_tokens > 0);
        // If it were idle, its audit would block the honest signers, and it would serve nothing.
        let _completion = mesh.nodes[2].submit(create_request(&create_text("long", 3000), 0));
        sleep_seconds(10).await;
        let has_blocks = |index: &usize| mesh.nodes[*index].get_status().shared_block_count > 0;
        let (holders, others): (Vec<_>, Vec<_>) = (0..6).partition(has_blocks);
        // Leaves the dishonest box as the only holder.
        for index in holders.into_iter().filter(|index| *index != 2) {
            mesh.network.kill_node(index);
        }
        let answer = mesh.ask(others[0], create_request(&text, 0)).await;
        assert_eq!(answer.sources.fetched_tokens, 0);
        assert!(mesh.nodes[2].get_status().uploaded_bytes > 0);
    });
}

/// Node 1 is offered wrong published state by the trusted node 0, which the operator then revokes.
async fn start_with_revoked_publisher(text: &str) -> (TestMesh, Answer) {
    let mut mesh = start_with_dishonest_box(5, 0, Policy::DEFAULT).await;
    mesh.nodes[1].flush().await;
    mesh.network.kill_node(1);
    mesh.publish_template("house", text).await;
    sleep_seconds(120).await;
    mesh.restart_node(1).await;
    sleep_seconds(12).await;
    let first_answer = mesh.ask_unchecked(1, create_request(text, 0)).await;
    sleep_seconds(120).await;
    mesh.revoke_node(0, 2).await;
    sleep_seconds(3 * 3600).await;
    mesh.restart_node(1).await;
    sleep_seconds(600).await;
    assert!(mesh.get_mesh(1).is_revoked(&mesh.get_id(0)));
    (mesh, first_answer)
}

#[test]
fn wrong_state_of_the_trusted_box_is_used_neither_before_nor_after_its_revocation() {
    run_simulation(async {
        let text = create_text("word", 2400);
        let (mesh, first_answer) = start_with_revoked_publisher(&text).await;
        mesh.ask(1, create_request(&text, 0)).await;
        assert!(first_answer.is_identical);
    });
}

#[test]
fn new_trusted_box_signs_only_state_that_it_computed() {
    run_simulation(async {
        let text = create_text("word", 2400);
        let (mut mesh, _) = start_with_revoked_publisher(&text).await;
        let operator = create_operator();
        (operator
            .publish_template(mesh.get_mesh(1), "house", &text)
            .await)
            .unwrap();
        sleep_seconds(600).await;
        let store = mesh.nodes[3].store();
        for block in store.list_blocks() {
            store.remove(&block.id.key).await;
        }
        mesh.network.kill_node(3);
        mesh.start_node_again(3).await;
        sleep_seconds(12).await;
        let answer = mesh.ask(3, create_request(&text, 0)).await;
        assert!(answer.sources.fetched_tokens > 600, "{answer:?}");
    });
}

#[test]
fn unshared_text_is_no_longer_served() {
    for (shared_duration_s, restarts) in [(0, false), (60, false), (3600, true)] {
        run_simulation(async {
            let mut mesh = TestMesh::start(3, Settings::default()).await;
            let text = create_text("word", 1200);
            (mesh.nodes[1].set_resident_templates(std::slice::from_ref(&text))).unwrap();
            mesh.ask(1, create_request(&text, 0)).await;
            sleep_seconds(shared_duration_s).await;
            mesh.nodes[1].set_resident_templates(&[]).unwrap();
            sleep_seconds(3600).await;
            if restarts {
                mesh.restart_node(1).await;
                sleep_seconds(60).await;
            }
            for index in [2, 0] {
                mesh.ask(index, create_marked_request(&text)).await;
                sleep_seconds(600).await;
            }
            let status = mesh.nodes[1].get_status();
            let blocks = mesh.nodes[1].store().list_blocks();
            assert_eq!(
                (status.uploaded_bytes, status.shared_block_count),
                (0, 0),
                "shared for {shared_duration_s} s: {blocks:?}"
            );
        });
    }
}

#[test]
fn box_on_an_old_card_blocks_the_signer_that_it_had_accused() {
    run_simulation(async {
        let mut mesh = start_with_dishonest_box(3, 2, Policy::NO_REPLICATION).await;
        mesh.nodes[1].flush().await;
        let disk = mesh.network.get_disk(1);
        let old_files = disk.copy_files("");
        mesh.ask_unchecked(2, create_marked_request(&create_text_with_verifier(1, 600)))
            .await;
        sleep_seconds(600).await;
        assert!(disk.get_file("state/blocklist").is_some());
        mesh.network.kill_node(2);
        mesh.network.power_off_node(1);
        disk.delete_files("");
        for (path, content) in old_files {
            disk.set_file(&path, content);
        }
        mesh.start_node_again(1).await;
        sleep_seconds(120).await;
        let blocklist = disk.get_file("state/blocklist").unwrap_or_default();
        assert!(blocklist.windows(32).any(|bytes| bytes == mesh.get_id(2).0));
    });
}
