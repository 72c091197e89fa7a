//! Pulls the operator's edits that only revoked or expelled boxes have confirmed.
//!
//! Such a box gets no session, and only IDs that it has listed itself.
//! See journal/bugs/L26-confirmed-by-revoked-boxes.md.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::digest::Digest;
use kvmesh_core::identity::NodeId;
use kvmesh_log::currency::WithAges;
use kvmesh_log::quorum::MIN_COPY_COUNT;
use kvmesh_log::zones::SiteInventory;
use kvmesh_log::{BlobRef, Change, Entry, EntryId, Key, Value};
use kvmesh_platform::Platform;
use parking_lot::Mutex;
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use serde::de::DeserializeOwned;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use super::Gateway;
use super::messages::{CONNECT_TIMEOUT, MAX_REQUEST_BYTES, Message, call_on_stream};
use crate::operator::{ChangeError, EncodedChange};

const MAX_PEER_COUNT: usize = 64;
/// A box waits up to this long per member, so a zone of any size starts a pull about every 5 s.
const MAX_DELAY_PER_MEMBER: Duration = Duration::from_secs(10);
/// Lengthens that wait, so that the inventories of a long log take about 1 % of 2 Mbps.
const MAX_DELAY_PER_ENTRY: Duration = Duration::from_millis(12);

#[derive(Clone, Copy)]
struct FormerMember {
    address: SocketAddr,
    /// Any box there gets this box's credential, as in a join. It need not list this box.
    is_at_join_address: bool,
    /// Whether it is pulled from without a delay, because the join address's rechecks are paced.
    is_due: bool,
    /// Of its last inventory that was pulled completely.
    pulled_digest: Digest,
}

/// The former members that this box has found running, each until a pull from it fails.
#[derive(Default)]
pub struct FormerMembers {
    peers: Mutex<BTreeMap<NodeId, FormerMember>>,
    arrival: Notify,
}

impl FormerMembers {
    pub fn insert_peer(&self, id: NodeId, address: SocketAddr, is_at_join_address: bool) {
        let mut peers = self.peers.lock();
        if peers.len() < MAX_PEER_COUNT || peers.contains_key(&id) || is_at_join_address {
            let known = peers.get(&id).filter(|known| known.address == address);
            let peer = FormerMember {
                address,
                is_at_join_address: is_at_join_address
                    || known.is_some_and(|known| known.is_at_join_address),
                is_due: is_at_join_address || known.is_some_and(|known| known.is_due),
                pulled_digest: known.map(|known| known.pulled_digest).unwrap_or_default(),
            };
            peers.insert(id, peer);
            self.arrival.notify_one();
        }
    }

    /// Returns a peer that is due, or a random one after `deadline`.
    async fn wait_for_turn(
        &self,
        deadline: Instant,
        rng: &mut StdRng,
    ) -> Option<(NodeId, FormerMember)> {
        loop {
            if let Some((id, peer)) = self.peers.lock().iter_mut().find(|(_, peer)| peer.is_due) {
                peer.is_due = false;
                return Some((*id, *peer));
            }
            if timeout_at(deadline, self.arrival.notified()).await.is_err() {
                return self.peers.lock().clone().into_iter().choose(rng);
            }
        }
    }
}

/// Entries about membership would give the former members their seats back, or exclude the members.
fn is_edit(entry: &Entry) -> bool {
    let key = entry.body().key;
    key.is_site_wide() && !matches!(key, Key::Zone(_) | Key::DeferredRevocation(..))
}

impl Gateway {
    pub(crate) async fn pull_from_former_members(
        self,
        former_members: Arc<FormerMembers>,
        count_revoked_boxes: impl Fn() -> usize,
        platform: Platform,
    ) {
        let peers = &former_members.peers;
        loop {
            // Fewer confirm no edit without a member or an expelled box, unless they were a whole set.
            if count_revoked_boxes() < MIN_COPY_COUNT {
                let ids = Vec::from_iter(peers.lock().keys().copied());
                for id in ids {
                    if self.mesh.is_revoked(&id) && !self.is_in_revoked_set(&id) {
                        peers.lock().remove(&id);
                    }
                }
            }
            if peers.lock().is_empty() {
                former_members.arrival.notified().await;
                continue;
            }
            let mut rng = platform.fork_rng();
            let entry_count = self.create_inventory().ids.len() as u32;
            let max_delay = (MAX_DELAY_PER_MEMBER + MAX_DELAY_PER_ENTRY * entry_count)
                * self.mesh.get_members().len().max(1) as u32;
            let deadline = Instant::now() + max_delay.mul_f64(rng.random());
            let Some((id, peer)) = former_members.wait_for_turn(deadline, &mut rng).await else {
                continue;
            };
            // A closure may have admitted it again.
            let is_member = || self.mesh.get_member(&id).is_some();
            let result = match is_member() {
                true => Err(ChangeError::create_refusal("it is a member")),
                false => self.pull_edits(id, peer).await,
            };
            if !is_member() {
                self.mesh.transport().disconnect_peer(&id);
            }
            match (result, &mut *peers.lock()) {
                (Ok(digest), peers) => {
                    (peers.entry(id)).and_modify(|peer| peer.pulled_digest = digest);
                }
                (Err(error), peers) => {
                    tracing::debug!(?id, %error, "cannot pull from a former member");
                    peers.remove(&id);
                }
            }
        }
    }

    /// Whether `id` was in a quorum set whose members are all revoked.
    fn is_in_revoked_set(&self, id: &NodeId) -> bool {
        let log = self.mesh.log();
        let key = Key::Quorum(log.zone());
        let entries = log.read(|register| register.list_entries(&key).to_vec());
        entries.iter().any(|entry| {
            matches!(&entry.body().value, Value::Members { members, .. }
                if members.contains(id) && members.iter().all(|id| self.mesh.is_revoked(id)))
        })
    }

    /// Returns the digest of the inventory of `peer` once this box has all edits in it.
    async fn pull_edits(&self, id: NodeId, peer: FormerMember) -> Result<Digest, ChangeError> {
        let message = Message::Compare(peer.pulled_digest);
        let WithAges { response, .. } = self.call_former_member(id, peer, &message).await?;
        let Some::<SiteInventory>(mut inventory) = response else {
            return Ok(peer.pulled_digest);
        };
        let (digest, log) = (inventory.compute_digest(), self.mesh.log());
        let mut missing_ids: BTreeSet<EntryId> = log.read(|register| {
            let is_missing = |entry_id: &EntryId| !register.contains(entry_id);
            inventory.ids.extract_if(.., is_missing).collect()
        });
        inventory.missing_blobs.clear();
        while !missing_ids.is_empty() {
            let message = Message::Fetch(inventory.clone());
            let change: Option<EncodedChange> = self.call_former_member(id, peer, &message).await?;
            let change = change.map(|change| change.verify(&log.operator_key()));
            let change = change.transpose().map_err(ChangeError::create_refusal)?;
            let mut change = change.unwrap_or_default();
            (change.entries).retain(|entry| missing_ids.remove(&entry.id()));
            if change.entries.is_empty() {
                return Err(ChangeError::create_failure("it omits listed entries"));
            }
            (inventory.ids).extend(change.entries.iter().map(|entry| entry.id()));
            self.store_edits(change).await?;
        }
        Ok(digest)
    }

    /// Omits each entry that could take effect without its text, which no member could supply.
    async fn store_edits(&self, mut change: Change) -> Result<(), ChangeError> {
        let log = self.mesh.log();
        let blobs = BTreeSet::from_iter(change.blobs.iter().map(|blob| BlobRef::compute(blob)));
        let has_text = |entry: &Entry| {
            (entry.blob()).is_none_or(|blob| blobs.contains(&blob) || log.has_blob(&blob))
        };
        change.entries.retain(|entry| is_edit(entry));
        let (mut entries, other_entries): (Vec<_>, Vec<_>) =
            (change.entries.into_iter()).partition(|entry| has_text(entry));
        // A batch has the newest entries first, and the history keeps only the last texts.
        for entry in other_entries {
            let key = entry.body().key;
            let supersedes_entry =
                |other: &Arc<Entry>| other.body().key == key && other.supersedes(&entry);
            if entries.iter().any(supersedes_entry)
                || log.read(|register| register.list_entries(&key).iter().any(supersedes_entry))
            {
                entries.push(entry);
            }
        }
        if !entries.is_empty() {
            tracing::warn!(
                entry_count = entries.len(),
                "adopting changes of the operator that only revoked or expelled boxes had"
            );
        }
        (log.append(&entries, &change.blobs).await).map_err(ChangeError::create_failure)
    }

    async fn call_former_member<T: DeserializeOwned>(
        &self,
        id: NodeId,
        peer: FormerMember,
        message: &Message,
    ) -> Result<T, ChangeError> {
        let transport = self.mesh.transport();
        let open = transport.open_stream_to_former_member(
            id,
            peer.address,
            peer.is_at_join_address,
            CONNECT_TIMEOUT,
        );
        call_on_stream(open, message, MAX_REQUEST_BYTES).await?
    }
}
