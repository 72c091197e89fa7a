//! Names across a replacement of the operator's key.

use kvmesh_core::digest::Fingerprint;
use kvmesh_core::identity::KeyPair;
use kvmesh_log::names::sign_removal_list;
use kvmesh_net::log::names::StoredNames;
use kvmesh_net::mesh::{Invitation, MeshConfig, Operator};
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
