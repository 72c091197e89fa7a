//! A saved block enters the neighbors' catalogs in time, whatever its first verifiers do.

use bytes::Bytes;
use kvmesh_engine::EngineProfile;
use kvmesh_engine::stand_in::StandInConfig;
use kvmesh_net::mesh::{MemberTopic, Urgency};
use kvmesh_node::{CompletionRequest, Policy};
use kvmesh_sim::{LinkFault, run_simulation};

use crate::harness::*;

const NODE_COUNT: usize = 10;
const CATALOG_DEADLINE_S: u64 = 30;

fn create_settings() -> Settings {
    Settings {
        policy: Policy::NO_REPLICATION,
        ..Settings::default()
    }
}

/// A box that is no verifier of `text`, other than the join address.
fn find_user(text: &str) -> usize {
    let verifiers = rank_verifier_indexes(NODE_COUNT, text);
    (1..NODE_COUNT)
        .find(|index| !verifiers.contains(index))
        .unwrap()
}

fn is_listed(mesh: &TestMesh, holder: usize, receiver: usize, text: &str) -> bool {
    let key_hash = *create_advertisement(text, false).key_hashes.last().unwrap();
    let holders = mesh.nodes[receiver]
        .summaries()
        .unwrap()
        .find_holders(key_hash);
    holders.contains(&mesh.get_id(holder))
}

fn create_long_private_request() -> CompletionRequest {
    create_request(&create_text("private", 6000), 0)
}

#[test]
fn busy_or_silent_verifiers_do_not_delay_catalogs() {
    for (token_count, failed_count, is_busy) in [
        (300, 2, true),
        (1200, 1, true),
        (1200, 2, true),
        (3000, 2, true),
        (300, 2, false),
        (1200, 2, false),
    ] {
        run_simulation(async move {
            let text = create_text("word", token_count);
            let (verifiers, user) = (rank_verifier_indexes(NODE_COUNT, &text), find_user(&text));
            let mesh = TestMesh::start(NODE_COUNT, create_settings()).await;
            let mut completions = Vec::new();
            for &index in &verifiers[..failed_count] {
                match is_busy {
                    true => {
                        completions.push(mesh.nodes[index].submit(create_long_private_request()))
                    }
                    false => mesh.network.kill_node(index),
                }
            }
            mesh.ask(user, create_marked_request(&text)).await;
            sleep_seconds(CATALOG_DEADLINE_S - 1).await;
            assert!(
                is_listed(&mesh, user, verifiers[5], &text),
                "{token_count} tokens, {failed_count} verifiers, is_busy {is_busy}"
            );
        });
    }
}

#[test]
fn idle_verifier_is_the_only_one_that_computes() {
    run_simulation(async {
        let text = create_text("word", 3000);
        let (verifiers, user) = (rank_verifier_indexes(NODE_COUNT, &text), find_user(&text));
        let mesh = TestMesh::start(NODE_COUNT, create_settings()).await;
        mesh.ask(user, create_marked_request(&text)).await;
        sleep_seconds(300).await;
        let computing_indexes = (0..NODE_COUNT)
            .filter(|index| mesh.nodes[*index].get_status().background_compute_s > 0.0);
        assert_eq!(Vec::from_iter(computing_indexes), verifiers[..1]);
    });
}

/// Only the user and `signer` have a context that fits `text`.
async fn assert_signed_by(signer: usize, user: usize, text: &str, timeout_s: u64) {
    let settings = Settings {
        short_context_indexes: (0..7).filter(|i| ![signer, user].contains(i)).collect(),
        ..create_settings()
    };
    let mesh = TestMesh::start(7, settings).await;
    mesh.ask(user, create_marked_request(text)).await;
    sleep_seconds(timeout_s).await;
    assert!(is_listed(&mesh, user, signer, text));
}

#[test]
fn verifiers_with_a_short_context_are_skipped() {
    let text = create_text("word", 600);
    let verifiers = rank_verifier_indexes(7, &text);
    let other = (0..7).find(|index| !verifiers.contains(index)).unwrap();
    // Each three contacts take another lookup.
    run_simulation(assert_signed_by(
        verifiers[2],
        other,
        &text,
        CATALOG_DEADLINE_S,
    ));
    run_simulation(assert_signed_by(
        verifiers[5],
        other,
        &text,
        2 * CATALOG_DEADLINE_S,
    ));
    run_simulation(assert_signed_by(
        other,
        verifiers[3],
        &text,
        2 * CATALOG_DEADLINE_S,
    ));
}

#[test]
fn named_template_that_is_first_used_during_an_outage_is_signed() {
    run_simulation(async {
        let text = create_text("word", 300) + "end";
        let (user, mesh) = (
            find_user(&text),
            TestMesh::start(NODE_COUNT, create_settings()).await,
        );
        mesh.name_text(0, &text).await;
        sleep_seconds(60).await;
        mesh.network.apply_fault(&LinkFault::Partition(vec![user]));
        mesh.ask(user, create_marked_request(&text)).await;
        sleep_seconds(200).await;
        mesh.network.apply_fault(&LinkFault::Heal);
        sleep_seconds(2 * CATALOG_DEADLINE_S).await;
        assert!(is_listed(&mesh, user, 0, &text));
    });
}

/// The first four boxes are admitted, and the text's six verifiers among all boxes are others.
async fn start_with_second_batch() -> (TestMesh, String) {
    let (node_count, first_batch_size) = (20, 4);
    let is_displaced = |text: &String| {
        (rank_verifier_indexes(node_count, text).iter()).all(|index| *index >= first_batch_size)
    };
    let mut texts = (0..).map(|number| create_text(&format!("w{number}x"), 300) + "end");
    let settings = Settings {
        first_batch_size,
        ..Settings::default()
    };
    let mesh = TestMesh::start_with_open_invitation(node_count, settings).await;
    mesh.close_invitation(0..first_batch_size).await;
    sleep_seconds(240).await;
    (mesh, texts.find(is_displaced).unwrap())
}

/// Checks the boxes with `indexes` that have saved both blocks of `text`, which must be at least three.
async fn assert_copies_listed(mesh: &TestMesh, indexes: std::ops::Range<usize>, text: &str) {
    let has_copy = |index: &usize| mesh.nodes[*index].get_status().shared_block_count == 2;
    let holders = Vec::from_iter(indexes.filter(has_copy));
    assert!(holders.len() >= 3, "{holders:?}");
    sleep_seconds(CATALOG_DEADLINE_S).await;
    for holder in holders {
        assert!(
            is_listed(mesh, holder, (holder + 1) % 4, text),
            "box {holder}"
        );
    }
}

#[test]
fn copies_are_served_while_unadmitted_boxes_advertise_their_text() {
    run_simulation(async {
        let (mesh, text) = start_with_second_batch().await;
        for index in [1, 2] {
            mesh.ask(index, create_marked_request(&text)).await;
        }
        sleep_seconds(400).await;
        assert_copies_listed(&mesh, 0..4, &text).await;
    });
}

#[test]
fn copies_of_a_named_template_are_served_after_new_boxes_displace_its_verifiers() {
    run_simulation(async {
        let (mut mesh, text) = start_with_second_batch().await;
        mesh.name_text(0, &text).await;
        sleep_seconds(60).await;
        // Only the first batch signs and advertises the text.
        (4..mesh.nodes.len()).for_each(|index| mesh.network.kill_node(index));
        for index in [1, 2] {
            mesh.ask(index, create_marked_request(&text)).await;
        }
        sleep_seconds(400).await;
        for index in 4..mesh.nodes.len() {
            mesh.start_node_again(index).await;
        }
        sleep_seconds(700).await;
        let operator = create_operator();
        let ids = (4..mesh.nodes.len()).map(|index| mesh.get_id(index));
        let invitation = operator.create_invitation([4; 32]).id();
        let closure = operator.sign_closure_with_boxes(invitation, ids.collect());
        (mesh
            .get_mesh(0)
            .confirm_change(&closure.unwrap(), None)
            .await)
            .unwrap();
        sleep_seconds(10).await;
        assert_copies_listed(&mesh, 0..mesh.nodes.len(), &text).await;
    });
}

#[test]
fn holder_that_reaches_no_signer_gets_the_signatures_from_a_neighbor() {
    run_simulation(async {
        let text = create_text("word", 600);
        let (verifiers, user) = (rank_verifier_indexes(NODE_COUNT, &text), find_user(&text));
        let mesh = TestMesh::start(NODE_COUNT, create_settings()).await;
        let is_other = |index: &usize| *index != user && !verifiers.contains(index);
        let neighbor = (1..NODE_COUNT).find(is_other).unwrap();
        // The user gets the text, but not the advertisement that follows 14 s later.
        mesh.publish_template("house", &text).await;
        sleep_seconds(5).await;
        mesh.network.apply_fault(&LinkFault::Partition(vec![user]));
        for index in [user, neighbor] {
            mesh.ask(index, create_request(&text, 0)).await;
        }
        sleep_seconds(20).await;
        // The user would otherwise get it with the records that it has missed.
        let topic = MemberTopic::TemplateAdvertisement;
        for record in mesh.get_mesh(neighbor).get_records(topic) {
            let index = (0..NODE_COUNT).find(|index| mesh.get_id(*index) == record.signer);
            let advertiser = mesh.get_mesh(index.unwrap());
            (advertiser.publish_record(topic, record.slot, Bytes::new(), Urgency::Immediate))
                .unwrap();
        }
        sleep_seconds(10).await;
        (verifiers.iter().chain(&[0])).for_each(|index| mesh.network.kill_node(*index));
        mesh.network.apply_fault(&LinkFault::Heal);
        sleep_seconds(2 * CATALOG_DEADLINE_S).await;
        assert!(is_listed(&mesh, user, neighbor, &text));
    });
}

#[test]
fn edit_of_the_last_word_recomputes_the_extensions_without_their_rendezvous_boxes() {
    run_simulation(async {
        let settings = Settings {
            engine: StandInConfig::default().with_profile(EngineProfile {
                reuses_generated_state: true,
                reuses_whole_slices: true,
                ..EngineProfile::default()
            }),
            ..Settings::default()
        };
        let mesh = TestMesh::start(8, settings).await;
        let [old_text, new_text] = ["old ", "new "].map(|word| create_text("house", 280) + word);
        let suffix = create_text("suffix", 400);
        mesh.publish_template("house", &old_text).await;
        sleep_seconds(60).await;
        for index in 0..2 {
            mesh.ask(index, create_marked_request(&format!("{old_text}{suffix}")))
                .await;
        }
        sleep_seconds(300).await;
        let records = mesh
            .get_mesh(0)
            .get_records(MemberTopic::TemplateAdvertisement);
        let (advertisers, others): (Vec<_>, Vec<_>) = (0..8).partition(|index| {
            records
                .iter()
                .any(|record| record.signer == mesh.get_id(*index))
        });
        advertisers
            .iter()
            .for_each(|index| mesh.network.kill_node(*index));
        let operator = create_operator();
        (operator
            .publish_template(mesh.get_mesh(others[0]), "house", &new_text)
            .await)
            .unwrap();
        sleep_seconds(120).await;
        let request = create_marked_request(&format!("{new_text}{suffix}"));
        let answer = mesh.ask(*others.last().unwrap(), request).await;
        assert!(answer.sources.count_cached_tokens() > 600, "{answer:?}");
    });
}

#[test]
fn withdrawal_ends_the_advertisement_of_a_fourth_verifier() {
    run_simulation(async {
        let text = create_text("word", 300);
        let (verifiers, user) = (rank_verifier_indexes(NODE_COUNT, &text), find_user(&text));
        let mesh = TestMesh::start(NODE_COUNT, create_settings()).await;
        let list_advertisers = || {
            let records = (mesh.get_mesh(user)).get_records(MemberTopic::TemplateAdvertisement);
            let records = records.iter().filter(|record| !record.body.is_empty());
            Vec::from_iter(records.map(|record| record.signer))
        };
        let _completions = Vec::from_iter(
            (verifiers[..3].iter())
                .map(|index| mesh.nodes[*index].submit(create_long_private_request())),
        );
        mesh.ask(user, create_marked_request(&text)).await;
        sleep_seconds(2 * CATALOG_DEADLINE_S).await;
        assert_eq!(list_advertisers(), [mesh.get_id(verifiers[3])]);
        mesh.nodes[user].withdraw_text(&text);
        sleep_seconds(10).await;
        assert_eq!(list_advertisers(), []);
    });
}

#[test]
fn named_text_is_signed_after_a_crash_that_follows_its_first_use() {
    run_simulation(async {
        let text = create_text("word", 300);
        let user = find_user(&text);
        let mut mesh = TestMesh::start(NODE_COUNT, create_settings()).await;
        mesh.name_text(0, &text).await;
        sleep_seconds(60).await;
        // No verifier advertises the text, as after a power cut of the building.
        let others = Vec::from_iter((0..NODE_COUNT).filter(|index| *index != user));
        (others.iter()).for_each(|index| mesh.network.kill_node(*index));
        mesh.ask(user, create_marked_request(&text)).await;
        sleep_seconds(1).await;
        mesh.restart_node(user).await;
        for index in others {
            mesh.start_node_again(index).await;
        }
        sleep_seconds(4 * CATALOG_DEADLINE_S).await;
        assert!(is_listed(&mesh, user, 0, &text));
    });
}
