//! The quorum of the name commands that depend on this box's earlier ones.
//!
//! Two ordinary quorums can be disjoint, or share only this box, whose disk may be a backup. Any
//! two majorities of the other members with the lowest IDs share a peer.
//! See journal/bugs/L40-names-on-old-backups.md.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kvmesh_core::identity::NodeId;
use kvmesh_records::MeshError;
use tokio::time::{Instant, sleep};

use crate::mesh::handle::Mesh;

/// An ordinary quorum has just asked about the same peers.
const CANDIDATE_COUNT: usize = 5;
/// Leaves time for the ordinary quorums within the 120 s that a command waits.
const TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_millis(500);

impl Mesh {
    /// Resolves once this box has every record that an earlier disk of it saved on the fixed quorum.
    pub(super) async fn sync_with_fixed_quorum(&self) -> Result<(), MeshError> {
        let policy = self.select_quorum_policy(false);
        (self.reach_fixed_quorum(|peer| self.sync_with_peer(peer, policy))).await
    }

    /// Repeats `operation` until it has succeeded on more than half of the candidates.
    pub(super) async fn reach_fixed_quorum<F: Future<Output = Option<()>>>(
        &self,
        operation: impl Fn(NodeId) -> F,
    ) -> Result<(), MeshError> {
        let _exemption = self.transport().create_breaker_exemption();
        let operation = &operation;
        let repeat_until_success = |peer| async move {
            while operation(peer).await.is_none() {
                sleep(RETRY_DELAY).await;
            }
            peer
        };
        let deadline = Instant::now() + TIMEOUT;
        let (mut started_ids, mut succeeded_ids) = (BTreeSet::new(), BTreeSet::new());
        let mut operations = FuturesUnordered::new();
        loop {
            // A sync can add members.
            let members = self.get_members();
            let candidates = (members.iter())
                .filter(|member| member.id != self.local_id())
                .take(CANDIDATE_COUNT);
            let (succeeded, missing): (Vec<_>, Vec<_>) =
                candidates.partition(|member| succeeded_ids.contains(&member.id));
            if missing.is_empty() || succeeded.len() > missing.len() {
                return Ok(());
            }
            if Instant::now() >= deadline {
                return Err(MeshError::NoFixedQuorum {
                    missing_count: (missing.len() - succeeded.len()) / 2 + 1,
                    boxes: (missing.iter())
                        .map(|member| (member.label.clone(), member.id))
                        .collect(),
                });
            }
            for member in missing {
                if started_ids.insert(member.id) {
                    operations.push(repeat_until_success(member.id));
                }
            }
            tokio::select! {
                biased;
                Some(peer) = operations.next() => { succeeded_ids.insert(peer); }
                () = sleep(RETRY_DELAY) => {}
            }
        }
    }
}
