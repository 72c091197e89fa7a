//! A simulated mesh of boxes that run nothing but [`Mesh`].

use std::cell::Cell;
use std::time::Duration;

use kvmesh_core::digest::Fingerprint;
use kvmesh_core::identity::{KeyPair, NodeId};
use kvmesh_log::templates::{TemplateEntries, TemplateHistory};
use kvmesh_log::{BlobRef, NameHash, TextBlob};
use kvmesh_net::mesh::{
    ChangeError, Credentials, Invitation, Mesh, MeshConfig, MeshView, Operator,
};
use kvmesh_platform::Platform;
use kvmesh_sim::{LinkConfig, SimNetwork, get_node_address, run_simulation};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::{Instant, sleep};

pub struct Cluster {
    pub network: SimNetwork,
    pub operator: Operator,
    pub invitation: Invitation,
    pub meshes: Vec<Mesh>,
    /// With the time at which it was read.
    periodic_packet_count: Cell<(u64, Duration)>,
}

pub fn create_key_pair(index: usize) -> KeyPair {
    let mut seed = [1; 32];
    seed[..8].copy_from_slice(&(index as u64).to_le_bytes());
    KeyPair::from_seed(seed)
}

pub async fn sleep_seconds(duration_s: u64) {
    sleep(Duration::from_secs(duration_s)).await;
}

/// Runs `test` in one simulation per seed, so that it cannot pass by the timing of a single one.
pub fn run_with_seeds(test: impl AsyncFn(u64)) {
    for seed in 1..=3 {
        println!("seed is {seed}");
        run_simulation(test(seed));
    }
}

impl Cluster {
    /// Starts `box_count` boxes at once, and waits until each lists all.
    pub async fn start(config: LinkConfig, box_count: usize) -> Self {
        let operator = Operator::new(KeyPair::from_seed([2; 32]));
        let invitation = operator.create_invitation([3; 32]);
        let mut cluster = Self {
            network: SimNetwork::new(config),
            operator,
            invitation,
            meshes: Vec::new(),
            periodic_packet_count: Cell::default(),
        };
        for index in 0..box_count {
            cluster.start_box(index).await;
        }
        cluster
            .wait_until(0..box_count, 600, |mesh| {
                mesh.get_members().len() == box_count
            })
            .await;
        cluster
    }

    /// Starts or restarts the box `index`.
    pub async fn start_box(&mut self, index: usize) {
        let mesh = self.start_with_invitation(index, &self.invitation).await;
        match self.meshes.get_mut(index) {
            Some(previous) => *previous = mesh,
            None => self.meshes.push(mesh),
        }
    }

    pub async fn start_with_invitation(&self, index: usize, invitation: &Invitation) -> Mesh {
        let platform = self.network.start_node(index);
        self.start_on_platform(&platform, index, invitation).await
    }

    pub async fn start_on_platform(
        &self,
        platform: &Platform,
        index: usize,
        invitation: &Invitation,
    ) -> Mesh {
        let config = MeshConfig {
            credentials: Credentials::enrol(
                invitation,
                create_key_pair(index),
                format!("flat {index}"),
            ),
            join_addresses: vec![get_node_address(0)],
            fingerprint: Fingerprint::default(),
        };
        Mesh::start(platform, config).await.unwrap()
    }

    /// Returns the periodic packets since the last call, at most those of a healthy mesh. No box may
    /// have restarted meanwhile.
    pub fn take_periodic_packet_count(&self) -> u64 {
        let count = self.meshes.iter().map(Mesh::count_periodic_packets).sum();
        let time = self.network.get_elapsed_time();
        let (initial_count, start_time) = self.periodic_packet_count.replace((count, time));
        let max_count = self.meshes.len() as u64 * ((time - start_time).as_secs() / 8 + 2);
        max_count.min(count.saturating_sub(initial_count))
    }

    /// Returns the packets since the last call, without the periodic requests and their responses.
    pub fn take_packet_count(&self) -> u64 {
        let packet_count = self.network.take_counters().count_packets();
        packet_count.saturating_sub(self.take_periodic_packet_count())
    }

    pub fn get_id(&self, index: usize) -> NodeId {
        self.meshes[index].local_id()
    }

    /// Gives each box the others of its group of `group_size` consecutive boxes, so that the
    /// nearby links alone form a disconnected graph.
    pub fn set_nearby_groups(&self, group_size: usize) {
        for (index, mesh) in self.meshes.iter().enumerate() {
            let start = index / group_size * group_size;
            let mut peers: Vec<_> = (start..self.meshes.len().min(start + group_size))
                .filter(|peer| *peer != index)
                .collect();
            peers.sort_by_key(|peer| peer.abs_diff(index));
            mesh.set_nearby_peers(peers.into_iter().map(|peer| self.get_id(peer)).collect());
        }
    }

    /// Returns the virtual time until `condition` held on all of `indices`.
    pub async fn wait_until(
        &self,
        indices: impl IntoIterator<Item = usize>,
        timeout_s: u64,
        condition: impl Fn(&Mesh) -> bool,
    ) -> Duration {
        let start_time = Instant::now();
        for index in indices {
            while !condition(&self.meshes[index]) {
                assert!(
                    start_time.elapsed().as_secs() < timeout_s,
                    "condition is false on box {index} after {timeout_s} s"
                );
                sleep(Duration::from_millis(50)).await;
            }
        }
        start_time.elapsed()
    }

    /// Until this or an operator's change, no box is current.
    pub async fn name_quorum_set(&self) {
        self.operator.update_quorum(&self.meshes[0]).await.unwrap();
    }

    pub async fn publish_template(&self, index: usize, text: &str) -> Result<(), ChangeError> {
        self.operator
            .publish_template(&self.meshes[index], "house", text)
            .await
    }

    /// Revokes the box `revoked_index` through the box `index`.
    pub async fn revoke_box(&self, index: usize, revoked_index: usize) {
        let change = self.operator.sign_revocation(self.get_id(revoked_index));
        let encoded = change.unwrap().encoded;
        self.meshes[index].submit_change(&encoded).await.unwrap();
    }

    /// Like [`Self::revoke_box`], while too many quorum members are off for a confirmation.
    pub async fn revoke_box_without_quorum(&self, index: usize, revoked_index: usize) {
        let change = self.operator.sign_revocation(self.get_id(revoked_index));
        let result = self.meshes[index]
            .submit_change(&change.unwrap().encoded)
            .await;
        assert!(
            matches!(result, Err(ChangeError::Unconfirmed(_))),
            "{result:?}"
        );
    }

    /// Does not wait for the confirmation, which may need longer than the spread.
    pub fn start_revocation(&self, index: usize, revoked_index: usize) {
        let change = self.operator.sign_revocation(self.get_id(revoked_index));
        let mesh = self.meshes[index].clone();
        tokio::spawn(async move { mesh.submit_change(&change.unwrap().encoded).await });
    }

    pub async fn close_invitation(&self) {
        let view = self.operator.read_members(&self.meshes[0]).await.unwrap();
        let change = self
            .operator
            .sign_invitation_closure(&view, self.invitation.id())
            .unwrap();
        self.meshes[0].confirm_change(&change, None).await.unwrap();
    }
}

/// Compression leaves more than four fifths of it.
pub fn create_random_text(size_bytes: usize) -> String {
    let mut rng = StdRng::seed_from_u64(size_bytes as u64);
    (0..size_bytes)
        .map(|_| rng.random_range('!'..='~'))
        .collect()
}

pub fn has_template_text(mesh: &Mesh, expected_text: &str) -> bool {
    mesh.get_published_templates()
        .iter()
        .any(|template| template.text.as_deref() == Some(expected_text))
}

/// Returns the version of the template `name`, even if it is removed, or 0 if there is none.
pub fn get_template_version(mesh: &Mesh, name: &str) -> u64 {
    mesh.log()
        .read(|register| TemplateEntries::new(register, NameHash::compute(name)).version)
}

/// Returns the versions and texts of the template `name` that a rollback on `mesh` could restore,
/// newest first.
pub fn list_earlier_texts(mesh: &Mesh, name: &str) -> Vec<(u64, BlobRef)> {
    let mut texts: Vec<_> = mesh.log().read(|register| {
        let texts = TemplateHistory::new(register, NameHash::compute(name)).list_earlier_texts();
        texts
            .into_iter()
            .map(|(version, entry)| (version, entry.blob().unwrap()))
            .collect()
    });
    texts.retain(|(_, blob)| mesh.log().has_blob(blob));
    texts
}

pub fn has_previous_text(mesh: &Mesh, name: &str, expected_text: &str) -> bool {
    let expected = TextBlob {
        name: name.into(),
        text: expected_text.into(),
    };
    list_earlier_texts(mesh, name)
        .first()
        .is_some_and(|(_, blob)| *blob == expected.compute_ref())
}

pub fn has_revocation(mesh: &Mesh) -> bool {
    let encoded = mesh.export_view();
    let view = MeshView::decode(mesh.operator_key(), &encoded).unwrap();
    !view.get_revoked_boxes().is_empty()
}
