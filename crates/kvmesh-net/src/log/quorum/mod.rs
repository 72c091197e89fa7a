//! Reads and writes on a quorum, and a box's part in replacing the set. See journal/quorum.md.

mod driver;

use std::collections::BTreeMap;
use std::time::Duration;

use kvmesh_core::identity::NodeId;
use kvmesh_log::EntryId;
use kvmesh_log::quorum::{ActiveSets, Goal, NoQuorum};
use kvmesh_log::sync::PeerState;
use parking_lot::Mutex;
use tokio::time::sleep;

use super::Log;
pub(crate) use driver::QuorumOptions;

/// How long a command waits for a quorum.
pub const QUORUM_TIMEOUT: Duration = Duration::from_secs(60);
/// Without a usable set, a read asks at most this many boxes outside it.
const MAX_READ_PEER_COUNT: usize = 12;
/// The command that names a box usually makes it a voter within this time.
const CATCH_UP_DELAY: Duration = Duration::from_secs(5);
const MAX_CATCH_UP_DELAY: Duration = Duration::from_secs(300);

#[derive(Clone, Debug)]
pub struct ReadOutcome {
    /// Unless they are usable, this box has also merged with up to two other boxes.
    pub sets: ActiveSets,
    /// The boxes that responded, this one included.
    pub peers: BTreeMap<NodeId, PeerState>,
}

impl Log {
    pub fn get_active_sets(&self) -> ActiveSets {
        self.read(|register| ActiveSets::from_register(register, self.zone()))
    }

    /// Makes a box whose last read found no set read again, if it knows one now.
    pub(crate) fn report_sets(&self) {
        let sets = self.get_active_sets();
        (self.inner.currency).update_tracker(|tracker, now| tracker.update_sets(&sets, now));
    }

    /// Resolves once this box has every entry that was confirmed before the call, if the result names
    /// a set. An urgent read asks all members at once. Another asks the nearest first, and yields to
    /// the pacing of first contacts. The future may be dropped.
    pub async fn read_quorum(
        &self,
        timeout: Duration,
        is_urgent: bool,
    ) -> Result<ReadOutcome, NoQuorum> {
        let options = QuorumOptions {
            is_urgent,
            max_other_box_count: MAX_READ_PEER_COUNT,
            ..QuorumOptions::new(Goal::Read, timeout)
        };
        // On a lossy path, another caller's merge may succeed where this read's has failed. It must
        // have begun after the sets were known, because a new member gets the log only then.
        let round = Mutex::new((self.get_active_sets(), self.count_started_merges()));
        let get_first_number = &|| {
            let (sets, mut round) = (self.get_active_sets(), round.lock());
            if round.0 != sets {
                *round = (sets, self.count_started_merges());
            }
            round.1
        };
        let merge_with = |peer| async move {
            match is_urgent {
                true => self.merge_since(peer, get_first_number()).await,
                false => self.merge_in_background(peer).await,
            }
        };
        let quorum = self.reach_quorum(options, merge_with).await?;
        let sets = quorum.tracker.active_sets().clone();
        if sets.is_usable() && !self.is_voter() {
            let log = self.clone();
            // A write to flash must not be cancelled.
            self.inner.platform.spawn(async move {
                if let Err(error) = log.mark_voter().await {
                    tracing::warn!(%error, "cannot record that the log has caught up");
                }
            });
        }
        Ok(ReadOutcome {
            sets,
            peers: quorum.responses,
        })
    }

    /// Resolves once a resident's appended entries `ids` and their blobs are on the flash of a write
    /// quorum and of three boxes. After an error, they keep spreading.
    pub async fn confirm(&self, ids: &[EntryId]) -> Result<(), NoQuorum> {
        let options = QuorumOptions::new(Goal::Write, QUORUM_TIMEOUT);
        let quorum = self.reach_quorum(options, |peer| self.store_and_merge(peer, ids));
        quorum.await?.tracker.check_named_set()
    }

    /// Because the merge follows the store, either it discovers a proposed set, or the handover to
    /// that set finds the entries `ids`.
    pub(crate) async fn store_and_merge(&self, peer: NodeId, ids: &[EntryId]) -> Option<PeerState> {
        self.store_on(peer, ids).await?;
        self.merge_with(peer).await
    }

    /// Makes this box a voter soon after it learns that a set lists it.
    pub(super) async fn catch_up_as_member(self) {
        let mut changes = self.subscribe();
        let mut delay = CATCH_UP_DELAY;
        loop {
            let active = self.get_active_sets();
            if self.is_voter()
                || !active.is_usable()
                || !active.collect_members().contains(&self.local_id())
            {
                delay = CATCH_UP_DELAY;
                _ = changes.changed().await;
                continue;
            }
            sleep(delay).await;
            if !self.is_voter() {
                _ = self.read_quorum(CATCH_UP_DELAY, false).await;
            }
            delay = MAX_CATCH_UP_DELAY.min(2 * delay);
        }
    }
}
