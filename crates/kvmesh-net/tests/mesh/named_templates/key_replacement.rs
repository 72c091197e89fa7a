//! Names across a replacement of the operator's key.

use std::time::Duration;

use kvmesh_core::codec::{decode, encode};
use kvmesh_core::digest::Fingerprint;
use kvmesh_core::identity::{KeyPair, NodeId, Signature};
use kvmesh_log::Value;
use kvmesh_log::legacy::names::hash_naming;
use kvmesh_log::names::sign_removal_list;
use kvmesh_log::sync::{FormerNamingRequest, Request};
use kvmesh_net::log::names::{FormerKeys, StoredNames};
use kvmesh_net::mesh::{Invitation, MeshConfig, Operator};
use kvmesh_net::transport::Service;
use kvmesh_platform::{HeaderOrder, StateFile};
use kvmesh_sim::get_node_address;

use super::*;

const BOX_COUNT: usize = 6;
const AUTHOR: usize = BOX_COUNT - 1;

struct Building {
    cluster: Cluster,
    credentials: Vec<Credentials>,
    new_invitation: Invitation,
    enrolment_count: usize,
}

impl Building {
    async fn start() -> Self {
        let cluster = Cluster::start(LinkConfig::flat(BOX_COUNT), BOX_COUNT).await;
        cluster.publish_template(0, "first").await.unwrap();
        sleep_seconds(60).await;
        Self {
            credentials: Vec::from_iter(
                (0..BOX_COUNT).map(|index| create_credentials(&cluster, index)),
            ),
            new_invitation: Operator::new(KeyPair::from_seed([9; 32])).create_invitation([3; 32]),
            enrolment_count: 0,
            cluster,
        }
    }

    fn get_author(&self) -> &Mesh {
        &self.cluster.meshes[AUTHOR]
    }

    /// Does what `kvmesh join --replace` and the next start do.
    async fn enrol_box(&mut self, index: usize, invitation: &Invitation) {
        self.cluster.network.kill_node(index);
        self.enrolment_count += 1;
        let key_pair = create_key_pair(100 + self.enrolment_count);
        let (disk, former) = (
            self.cluster.network.get_disk(index),
            &self.credentials[index],
        );
        let names = StoredNames::load(&disk, former).await.unwrap();
        let new_id = key_pair.public_key();
        names.save_former_key(&disk, former, new_id).await.unwrap();
        if former.operator() != invitation.operator() {
            names.save_former_names(&disk).await.unwrap();
        }
        self.credentials[index] = Credentials::enrol(invitation, key_pair, "flat");
        let config = MeshConfig {
            credentials: self.credentials[index].clone(),
            join_addresses: vec![get_node_address(0)],
            fingerprint: Fingerprint::default(),
        };
        let platform = self.cluster.network.start_node(index);
        let mesh = Mesh::start(&platform, config).await.unwrap();
        platform.spawn(mesh.clone().publish_context_size(4096));
        self.cluster.meshes[index] = mesh;
    }

    async fn move_boxes(&mut self, indices: impl IntoIterator<Item = usize>) {
        sleep_seconds(60).await;
        let invitation = self.new_invitation.clone();
        for index in indices {
            self.enrol_box(index, &invitation).await;
        }
    }

    async fn assert_names(&self, expected_names: &[&str]) {
        sleep_seconds(600).await;
        for mesh in &self.cluster.meshes[..AUTHOR] {
            let names = mesh.names().list_names();
            let mut names = Vec::from_iter(names.iter().map(|listed| &*listed.name));
            names.dedup();
            assert_eq!(names, expected_names);
        }
    }

    fn restore_author(&self, files: &[(String, Bytes)]) {
        self.cluster.network.kill_node(AUTHOR);
        let disk = self.cluster.network.get_disk(AUTHOR);
        disk.delete_files("");
        for (path, content) in files {
            disk.set_file(path, content.clone());
        }
    }
}

#[test]
fn name_returns_although_a_box_has_moved_between_a_checkpoint_and_its_naming() {
    run_simulation(async {
        let mut building = Building::start().await;
        for index in 0..15 {
            let name = name_text(building.get_author(), "draft", &index.to_string()).await;
            withdraw_name(building.get_author(), &name).await.unwrap();
        }
        building.move_boxes([0]).await;
        let name = name_text(building.get_author(), "recipes", "soup").await;
        building.move_boxes(1..BOX_COUNT).await;
        building.assert_names(&[&name]).await;
    });
}

#[test]
fn name_returns_although_a_box_has_only_its_earlier_withdrawal() {
    run_simulation(async {
        let mut building = Building::start().await;
        let name = name_text(building.get_author(), "recipes", "soup").await;
        withdraw_name(building.get_author(), &name).await.unwrap();
        sleep_seconds(60).await;
        building.cluster.network.kill_node(1);
        name_text(building.get_author(), "recipes", "soup").await;
        building.move_boxes(0..BOX_COUNT).await;
        building.assert_names(&[&name]).await;
    });
}

#[test]
fn kept_name_of_a_box_that_has_enrolled_again_returns() {
    run_simulation(async {
        let mut building = Building::start().await;
        let name = name_text(building.get_author(), "recipes", "soup").await;
        revoke_keeping_names(&building.cluster, 0, AUTHOR).await;
        let invitation = building.cluster.invitation.clone();
        building.enrol_box(AUTHOR, &invitation).await;
        building.move_boxes(0..BOX_COUNT).await;
        building.assert_names(&[&name]).await;
    });
}

#[test]
fn name_that_a_revocation_has_removed_does_not_return() {
    run_simulation(async {
        let mut building = Building::start().await;
        name_text(building.get_author(), "recipes", "soup").await;
        let other_name = name_text(&building.cluster.meshes[1], "recipes", "cake").await;
        sleep_seconds(60).await;
        let (operator, mesh) = (&building.cluster.operator, &building.cluster.meshes[0]);
        building.cluster.network.kill_node(AUTHOR);
        let author = building.cluster.get_id(AUTHOR);
        let register = operator.read_snapshot(mesh).await.unwrap().register;
        let mut change = Change::from(operator.sign_revocation(author).unwrap());
        let list = sign_removal_list(operator.key_pair(), &register, author, 0);
        change.entries.push(list.unwrap());
        operator.submit_change(mesh, &change, None).await.unwrap();
        building.move_boxes(0..BOX_COUNT).await;
        building.assert_names(&[&other_name]).await;
    });
}

#[test]
fn name_returns_although_a_box_has_only_its_authors_earlier_empty_list() {
    run_simulation(async {
        let mut building = Building::start().await;
        let (cluster, author) = (&building.cluster, building.cluster.get_id(AUTHOR));
        let (operator, mesh) = (&cluster.operator, &cluster.meshes[0]);
        // The lists of an expulsion, and of the closure that admits the box again.
        for value in [Value::Entries(Vec::new()), Value::AllEntries] {
            if value == Value::AllEntries {
                cluster.network.kill_node(1);
            }
            let register = operator.read_snapshot(mesh).await.unwrap().register;
            let list = sign_kept_names(operator.key_pair(), &register, author, value, 0, [0; 16]);
            mesh.log().append(&[list.unwrap()], &[]).await.unwrap();
            sleep_seconds(60).await;
        }
        let name = name_text(building.get_author(), "recipes", "soup").await;
        building.move_boxes(0..BOX_COUNT).await;
        building.assert_names(&[&name]).await;
    });
}

#[test]
fn copy_is_deleted_once_its_name_has_returned() {
    run_simulation(async {
        let mut building = Building::start().await;
        let name = name_text(&building.cluster.meshes[1], "recipes", "lentil soup").await;
        name_text(building.get_author(), "recipes", "carrot cake").await;
        building.move_boxes(0..AUTHOR).await;
        building.assert_names(&[&name]).await;
        let author = &building.cluster.meshes[1];
        withdraw_name(author, &name).await.unwrap();
        building.assert_names(&[]).await;
        let files = building.cluster.network.get_disk(0).copy_files("");
        let has_text = |text: &[u8]| {
            (files.iter()).any(|(_, content)| content.windows(text.len()).any(|part| part == text))
        };
        assert!(!has_text(b"lentil soup"));
        assert!(has_text(b"carrot cake"));
    });
}

#[test]
fn name_of_a_box_that_misses_the_closure_is_exported_until_it_returns() {
    run_simulation(async {
        let mut building = Building::start().await;
        let returned_name = name_text(&building.cluster.meshes[1], "recipes", "soup").await;
        let name = name_text(building.get_author(), "recipes", "cake").await;
        building.cluster.network.kill_node(AUTHOR);
        building.move_boxes(0..AUTHOR).await;
        building.assert_names(&[&returned_name]).await;
        let disk = building.cluster.network.get_disk(2);
        assert!(disk.list_paths("former-names/").is_empty());

        let operator = Operator::new(KeyPair::from_seed([9; 32]));
        let mesh = &building.cluster.meshes[0];
        let view = operator.read_members(mesh).await.unwrap();
        let closure = operator.sign_invitation_closure(&view, building.new_invitation.id());
        mesh.confirm_change(&closure.unwrap(), None).await.unwrap();
        sleep_seconds(5).await;
        let expected_file = (format!("former-names/{name}.txt"), "cake".into());
        assert_eq!(disk.copy_files("former-names/"), [expected_file]);

        (building.enrol_box(AUTHOR, &operator.create_invitation([4; 32]))).await;
        sleep_seconds(600).await;
        assert!(is_listed(&building.cluster.meshes[2], &name));
        assert!(disk.list_paths("former-names/").is_empty());
    });
}

/// Bug L31. One member publishes the hash of a withdrawal that has never happened.
#[test]
#[should_panic(expected = "the name has stayed private")]
fn known_issue_name_returns_although_a_member_claims_its_withdrawal() {
    run_simulation(async {
        let mut building = Building::start().await;
        let name = name_text(building.get_author(), "recipes", "soup").await;
        let author = building.cluster.get_id(AUTHOR);
        let tag = (building.get_author().log())
            .read(|register| hash_naming(list_author_namings(register, author)[0]));
        building.move_boxes([0]).await;
        let disk = building.cluster.network.get_disk(0);
        let keys = encode(&FormerKeys::load(&disk).await.unwrap());
        let (signatures, _): (Vec<(NodeId, Signature)>, Vec<u32>) = decode(&keys).unwrap();
        let file = StateFile {
            path: "identity/former-keys",
            header_order: HeaderOrder::ChecksumFirst,
            max_read_count: 1,
        };
        file.save(&disk, &(signatures, vec![tag])).await.unwrap();
        building.move_boxes(0..BOX_COUNT).await;
        sleep_seconds(600).await;
        assert!(is_listed(building.get_author(), &name));
        let is_shared = is_listed(&building.cluster.meshes[1], &name);
        assert!(is_shared, "the name has stayed private");
    });
}

#[test]
fn only_its_author_gets_a_copy() {
    run_simulation(async {
        let mut building = Building::start().await;
        name_text(building.get_author(), "recipes", "soup").await;
        let author = building.cluster.get_id(AUTHOR);
        // Too few boxes move for the name to return.
        building.move_boxes([0, 1, AUTHOR]).await;
        sleep_seconds(120).await;
        let disk = building.cluster.network.get_disk(AUTHOR);
        let keys = encode(&FormerKeys::load(&disk).await.unwrap());
        // Every member can read these signatures in the author's record.
        let (signatures, _): (Vec<_>, Vec<u32>) = decode(&keys).unwrap();
        let request = encode(&Request::GetFormerNaming(FormerNamingRequest {
            author,
            signatures,
            known_tags: Vec::new(),
            offset: 0,
        }));
        let (meshes, timeout) = (&building.cluster.meshes, Duration::from_secs(5));
        let holder = building.credentials[0].key_pair.public_key();
        for index in [1, AUTHOR] {
            let transport = meshes[index].transport();
            let response = (transport.call(holder, Service::Log, &request, 3, timeout)).await;
            let has_text = response.is_ok_and(|page| page.windows(4).any(|part| part == b"soup"));
            assert_eq!(has_text, index == AUTHOR);
        }
    });
}

#[test]
fn name_returns_although_its_text_or_its_segment_is_damaged() {
    for path_prefix in ["records/blob-", "records/log-"] {
        run_simulation(async {
            let mut building = Building::start().await;
            let name = name_text(building.get_author(), "recipes", &"soup ".repeat(2000)).await;
            building.move_boxes(0..AUTHOR).await;
            building.cluster.network.kill_node(AUTHOR);
            let disk = building.cluster.network.get_disk(AUTHOR);
            for (path, content) in disk.copy_files(path_prefix) {
                disk.set_file(&path, vec![0; content.len()].into());
            }
            building.move_boxes([AUTHOR]).await;
            building.assert_names(&[&name]).await;
            withdraw_name(building.get_author(), &name).await.unwrap();
            building.assert_names(&[]).await;
        });
    }
}

#[test]
fn backup_regains_its_later_names_and_no_withdrawn_one() {
    run_simulation(async {
        let mut building = Building::start().await;
        let early_name = name_text(building.get_author(), "early", "tea").await;
        let files = building.cluster.network.get_disk(AUTHOR).copy_files("");
        let name = name_text(building.get_author(), "recipes", "soup").await;
        let late_name = name_text(building.get_author(), "late", "cake").await;
        // Its copies have both names that are then withdrawn.
        building.move_boxes([0]).await;
        for name in [early_name, late_name] {
            withdraw_name(building.get_author(), &name).await.unwrap();
        }
        building.move_boxes(1..AUTHOR).await;
        building.restore_author(&files);
        building.move_boxes([AUTHOR]).await;
        building.assert_names(&[&name]).await;
    });
}

#[test]
fn second_copy_of_a_card_offers_the_names_that_the_first_has_not_withdrawn() {
    run_simulation(async {
        let mut building = Building::start().await;
        let name = name_text(building.get_author(), "recipes", "soup").await;
        let withdrawn_name = name_text(building.get_author(), "draft", "cake").await;
        let files = building.cluster.network.get_disk(AUTHOR).copy_files("");
        let credentials = building.credentials[AUTHOR].clone();
        building.move_boxes(0..BOX_COUNT).await;
        building.assert_names(&[&withdrawn_name, &name]).await;
        withdraw_name(building.get_author(), &withdrawn_name)
            .await
            .unwrap();
        building.restore_author(&files);
        building.credentials[AUTHOR] = credentials;
        building.move_boxes([AUTHOR]).await;
        building.assert_names(&[&name]).await;
        let author = building.cluster.get_id(AUTHOR);
        let names = building.cluster.meshes[0].names().list_names();
        assert!(names.iter().any(|listed| listed.author == author));
    });
}
