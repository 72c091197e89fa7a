//! Block files of format version 1 do not record which boxes their state rests on.

use std::collections::BTreeSet;

use kvmesh_core::attestation::Provenance;
use kvmesh_core::block::{BlockHeader, VerifiedBlock};
use kvmesh_core::codec::encode;
use kvmesh_core::identity::KeyPair;
use kvmesh_log::templates::TemplateEdit;
use kvmesh_node::{CompletionRequest, Policy, TEMPLATE_DIRECTORY};
use kvmesh_platform::{Disk, commit_file};
use kvmesh_sim::run_simulation;
use kvmesh_store::format::{FileName, encode_block_file};

use crate::harness::*;

#[derive(Clone, Copy, Debug)]
enum LegacyFormat {
    Version1,
    /// What 0.5.0 saved after it had imported a block of version 1.
    Version2,
}

/// Rewrites the blocks of node `index` under its own signature, and restarts it without its certificates.
async fn downgrade_files(mesh: &mut TestMesh, index: usize, format: LegacyFormat, is_wrong: bool) {
    let (store, disk) = (mesh.nodes[index].store(), mesh.network.get_disk(index));
    let key_pair = KeyPair::from_seed([index as u8; 32]);
    let corrupt_slice = match is_wrong {
        true => Settings::default().corrupt_slice,
        false => std::convert::identity,
    };
    for stored in store.list_blocks() {
        let block = store.read(&stored.id.key).await.unwrap();
        let slices: Vec<_> = (block.slices().iter())
            .map(|slice| corrupt_slice(slice.bytes().clone()))
            .collect();
        let fingerprint = block.header().fingerprint;
        let block = VerifiedBlock::sign(fingerprint, stored.id, slices.clone(), &key_pair);
        let parts = match format {
            LegacyFormat::Version1 => {
                let header = encode::<BlockHeader>(block.header());
                let length = (header.len() as u16).to_le_bytes();
                let content = [b"KVMB\x01\x00", &length[..], &header, &slices.concat()];
                vec![content.concat().into()]
            }
            LegacyFormat::Version2 => encode_block_file(&block.with_provenance(Provenance {
                has_unrecorded_source: true,
                ..Provenance::default()
            })),
        };
        let path = FileName::new(&fingerprint, stored.id).to_path();
        commit_file(&disk, &path, parts).await.unwrap();
    }
    mesh.network.kill_node(index);
    for file in disk.list(TEMPLATE_DIRECTORY).await.unwrap() {
        let path = format!("{TEMPLATE_DIRECTORY}/{}", file.name);
        disk.remove(&path).await.unwrap();
    }
    mesh.start_node_again(index).await;
}

async fn edit_house_template(mesh: &TestMesh, index: usize, edit: TemplateEdit) {
    create_operator()
        .edit_template(mesh.get_mesh(index), "house", edit)
        .await
        .unwrap();
}

async fn start_with_revoked_publisher(text: &str, request: &CompletionRequest) -> TestMesh {
    let mesh = TestMesh::start(4, Settings::default()).await;
    mesh.publish_template("house", text).await;
    sleep_seconds(60).await;
    mesh.ask(1, request.clone()).await;
    mesh.revoke_node(0, 2).await;
    mesh
}

#[test]
fn wrong_state_of_a_published_text_does_not_survive_the_upgrade() {
    let publish = |text: &str| TemplateEdit::Publish(text.into());
    let text = create_text("house", 700);
    let extended_text = text.clone() + &create_text("own", 400);
    let edit_sequences = [
        vec![],
        vec![publish(&text)],
        vec![publish("another text")],
        vec![TemplateEdit::Remove],
        vec![TemplateEdit::Remove, publish(&text)],
        // The removal leaves the history.
        (std::iter::once(TemplateEdit::Remove))
            .chain((0..10).map(|number| publish(&format!("edit {number}"))))
            .collect(),
    ];
    let requests = [
        create_request(&text, 0),
        create_request(&extended_text, 0),
        create_marked_request(&extended_text),
        // Its first token's state can be that of the preceding prompt.
        create_request(&create_text("diary", 400), 0),
    ];
    for edits in &edit_sequences {
        for request in &requests {
            run_simulation(async {
                let mut mesh = start_with_revoked_publisher(&text, request).await;
                for edit in edits {
                    edit_house_template(&mesh, 1, edit.clone()).await;
                }
                sleep_seconds(60).await;
                downgrade_files(&mut mesh, 1, LegacyFormat::Version1, true).await;
                mesh.ask(1, request.clone()).await;
                // The recomputed blocks replace the rejected files.
                sleep_seconds(60).await;
                mesh.restart_node(1).await;
                let answer = mesh.ask(1, request.clone()).await;
                assert!(answer.sources.computed_tokens < 16, "{answer:?}");
            });
        }
    }
}

#[test]
fn first_answer_after_the_upgrade_is_right_although_the_forger_is_a_member() {
    let text = create_text("house", 700);
    let requests = [
        create_request(&text, 0),
        create_request(&(text.clone() + &create_text("own", 400)), 0),
        create_request(&create_text("diary", 400), 0),
    ];
    for format in [LegacyFormat::Version1, LegacyFormat::Version2] {
        for (request, idle_s) in requests
            .iter()
            .flat_map(|request| [(request, 0), (request, 120)])
        {
            run_simulation(async {
                let mut mesh = TestMesh::start(3, Settings::default()).await;
                mesh.publish_template("house", &text).await;
                mesh.ask(1, request.clone()).await;
                sleep_seconds(120).await;
                downgrade_files(&mut mesh, 1, format, true).await;
                sleep_seconds(idle_s).await;
                mesh.ask(1, request.clone()).await;
                sleep_seconds(120).await;
                mesh.restart_node(1).await;
                let answer = mesh.ask(1, request.clone()).await;
                assert!(
                    answer.sources.computed_tokens < 16,
                    "{format:?}: {answer:?}"
                );
            });
        }
    }
}

#[test]
fn blocks_with_known_tokens_are_recomputed_when_idle_and_the_others_stay_on_flash() {
    run_simulation(async {
        let mut mesh = TestMesh::start(3, Settings::default()).await;
        let text = create_text("house", 700);
        mesh.publish_template("house", &text).await;
        let recurring_request = create_request(&(text + &create_text("own", 400)), 0);
        let single_request = create_request(&create_text("diary", 400), 0);
        for request in [&recurring_request, &recurring_request, &single_request] {
            mesh.ask(1, request.clone()).await;
        }
        sleep_seconds(120).await;
        let list_ids = |mesh: &TestMesh| -> BTreeSet<_> {
            (mesh.nodes[1].store().list_blocks().iter())
                .map(|block| block.id)
                .collect()
        };
        let ids = list_ids(&mesh);
        downgrade_files(&mut mesh, 1, LegacyFormat::Version1, false).await;
        sleep_seconds(40).await;
        assert!(list_ids(&mesh).is_superset(&ids));
        let sources = mesh.ask(1, recurring_request).await.sources;
        assert!(sources.local_tokens >= 1100, "{sources:?}");
        let sources = mesh.ask(1, single_request).await.sources;
        assert!(sources.computed_tokens >= 400, "{sources:?}");
        let status = mesh.nodes[1].get_status();
        assert!(status.audited_block_count >= 7, "{status:?}");
        assert_eq!(status.failed_audit_count, 0);
    });
}

#[test]
fn marked_template_of_format_version_1_gains_its_signatures() {
    run_simulation(async {
        let text = create_text("word", 1200);
        let verifiers = rank_verifier_indexes(10, &text);
        let others: Vec<_> = (0..10).filter(|index| !verifiers.contains(index)).collect();
        let settings = Settings {
            policy: Policy::NO_REPLICATION,
            ..Settings::default()
        };
        let mut mesh = TestMesh::start(10, settings).await;
        mesh.ask(others[0], create_marked_request(&text)).await;
        sleep_seconds(60).await;
        downgrade_files(&mut mesh, others[0], LegacyFormat::Version1, false).await;
        mesh.ask(others[0], create_marked_request(&text)).await;
        sleep_seconds(120).await;
        mesh.network.kill_node(verifiers[0]);
        let answer = mesh.ask(others[1], create_marked_request(&text)).await;
        assert!(answer.sources.fetched_tokens > 600, "{answer:?}");
        assert!(mesh.nodes[others[0]].get_status().uploaded_bytes > 0);
    });
}
