//! Downloads the entries that only a peer has.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use kvmesh_core::identity::NodeId;
use kvmesh_log::sync::{
    IdRange, ListResponse, MAX_CHUNK_BYTES, MAX_REQUESTED_ENTRY_COUNT, PeerState, Request, Summary,
    decode_entry_pages,
};
use kvmesh_log::{BlobRef, Entry, EntryError, EntryId, Insertion, MAX_ENTRY_BYTES};
use kvmesh_platform::LockMap;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::calls::CallPolicy;
use super::handle::Log;
use super::replica::Rejection;

/// Beyond one per new entry. Two levels of ranges take 1,057, so only a dishonest peer needs more.
const MAX_LISTING_COUNT: usize = 2048;
/// An entry that a peer drops after listing it was replaced by one that the listing may omit.
const MAX_PASS_COUNT: usize = 3;
/// How long a pull waits for the blobs of a few imported entries, while a holder responds.
const IMPORT_TIMEOUT: Duration = Duration::from_secs(600);
const POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
struct FetchOutcome {
    /// Whether the peer no longer has one of the entries.
    has_absent_entry: bool,
    added_count: usize,
}

/// Lets concurrent merges with one peer share their requests.
#[derive(Default)]
pub(super) struct SharedMerges {
    locks: LockMap<NodeId>,
    /// The number of the last finished merge with each peer, and its result.
    results: Mutex<BTreeMap<NodeId, (u64, Option<PeerState>)>>,
    started_count: AtomicU64,
}

/// Ends the download of a candidate blob, also if its pull is cancelled.
struct Candidate<'a> {
    log: &'a Log,
    blob: &'a BlobRef,
}

impl Drop for Candidate<'_> {
    fn drop(&mut self) {
        self.log.lock_replica().remove_candidate(self.blob);
    }
}

impl Log {
    /// Returns `Some` once this box has every entry that `peer` had after the call began, except
    /// those that it does not admit. That takes one round trip if the two are equal. Returns `None`
    /// after about 6 s of silence. The future may be dropped.
    pub async fn merge_with(&self, peer: NodeId) -> Option<PeerState> {
        self.merge_since(peer, self.count_started_merges()).await
    }

    pub(super) fn count_started_merges(&self) -> u64 {
        self.inner.merges.started_count.load(Ordering::Relaxed)
    }

    /// Like [`Self::merge_with`], but a voter's merge also counts if it began before this call, and
    /// after [`Self::count_started_merges`] returned `first_number`.
    pub(super) async fn merge_since(&self, peer: NodeId, first_number: u64) -> Option<PeerState> {
        if peer == self.local_id() {
            return Some(self.get_peer_state());
        }
        let merges = &self.inner.merges;
        let earlier_count = self.count_started_merges();
        let _guard = merges.locks.lock_key(peer).await;
        if let Some(&(number, result)) = merges.results.lock().get(&peer)
            && (number >= earlier_count
                || (number >= first_number && result.is_some_and(|state| state.is_voter)))
        {
            return result;
        }
        let number = merges.started_count.fetch_add(1, Ordering::Relaxed);
        let result = self
            .pull_entries(peer, CallPolicy::READ, CallPolicy::CONTINUED_READ)
            .await;
        merges.results.lock().insert(peer, (number, result));
        result
    }

    /// Like [`Self::merge_with`], but yields to congestion and to the pacing of first contacts.
    pub async fn merge_in_background(&self, peer: NodeId) -> Option<PeerState> {
        if peer == self.local_id() {
            return Some(self.get_peer_state());
        }
        self.pull_entries(peer, CallPolicy::BACKGROUND_READ, CallPolicy::NEARBY)
            .await
    }

    /// Merges with `peer`, and waits while it is delivering blobs.
    pub(crate) async fn download_all_from(&self, peer: NodeId) -> Option<()> {
        let policy = CallPolicy::CONTINUED_READ;
        self.pull_entries(peer, policy, policy).await?;
        while self.lock_replica().downloads.is_downloading_from(&peer) {
            sleep(POLL_INTERVAL).await;
        }
        Some(())
    }

    /// The first request follows `first_policy`, and the others `policy`.
    pub(super) async fn pull_entries(
        &self,
        peer: NodeId,
        first_policy: CallPolicy,
        policy: CallPolicy,
    ) -> Option<PeerState> {
        for pass_index in 0..MAX_PASS_COUNT {
            let root_policy = if pass_index == 0 {
                first_policy
            } else {
                policy
            };
            let root = self
                .request_listing(peer, IdRange::default(), root_policy)
                .await?;
            let (state, summary) = (root.state, root.summary.clone());
            let is_covered = self.lock_replica().machine.has_had_digest(&summary.digest);
            if is_covered || self.download_listing(peer, root, policy).await? {
                let mut replica = self.lock_replica();
                replica.handle_summary(peer, &summary, &[]);
                replica.machine.record_listing(peer, summary.digest);
                self.inner.driver_wakeup.notify_one();
                return Some(state);
            }
        }
        None
    }

    async fn request_listing(
        &self,
        peer: NodeId,
        range: IdRange,
        policy: CallPolicy,
    ) -> Option<ListResponse> {
        let summary = self.create_summary(peer);
        self.call_peer(peer, &Request::List { summary, range }, policy)
            .await
    }

    /// Downloads the entries of `root` and its subranges. Returns whether `peer` still had all.
    async fn download_listing(
        &self,
        peer: NodeId,
        root: ListResponse,
        policy: CallPolicy,
    ) -> Option<bool> {
        let (mut range, mut response) = (IdRange::default(), root);
        let mut pending_ranges = Vec::new();
        let mut remaining_count = MAX_LISTING_COUNT;
        let mut is_complete = true;
        while let Some(listing) = &response.listing {
            let (ids, ranges) = self.read(|register| listing.compare(register, range));
            pending_ranges.extend(ranges);
            let summary = Some(&response.summary);
            let outcome = self.fetch_entries(peer, &ids, summary, policy).await?;
            is_complete &= !outcome.has_absent_entry;
            remaining_count = (remaining_count + outcome.added_count).checked_sub(1)?;
            let Some(next_range) = pending_ranges.pop() else {
                break;
            };
            range = next_range;
            response = self.request_listing(peer, range, policy).await?;
        }
        Some(is_complete)
    }

    /// Downloads the entries `ids`, which a push of `peer` has offered.
    pub(super) async fn fetch_offered_entries(&self, peer: NodeId, ids: &[EntryId]) -> Option<()> {
        self.fetch_entries(peer, ids, None, self.select_policy(&peer))
            .await?;
        Some(())
    }

    /// Downloads and inserts those of the entries `ids` that this box lacks. Without the `summary`
    /// of `peer`, it is taken to have their blobs.
    async fn fetch_entries(
        &self,
        peer: NodeId,
        ids: &[EntryId],
        summary: Option<&Summary>,
        policy: CallPolicy,
    ) -> Option<FetchOutcome> {
        let mut outcome = FetchOutcome::default();
        let mut remaining_ids = ids.to_vec();
        // The start of the first remaining entry.
        let mut buffer = Vec::new();
        loop {
            if buffer.is_empty() {
                self.read(|register| remaining_ids.retain(|id| !register.contains(id)));
            }
            if remaining_ids.is_empty() {
                return Some(outcome);
            }
            let request_length = remaining_ids.len().min(MAX_REQUESTED_ENTRY_COUNT);
            let request = Request::GetEntries {
                ids: remaining_ids[..request_length].to_vec(),
                offset: buffer.len() as u32,
            };
            let page: Bytes = self.call_peer(peer, &request, policy).await?;
            buffer.extend_from_slice(&page);
            let (items, rest) = decode_entry_pages(&buffer, request_length);
            let is_progress = !items.is_empty() || page.len() == MAX_CHUNK_BYTES;
            if !is_progress || rest.len() > MAX_ENTRY_BYTES + 3 {
                return None;
            }
            buffer = rest.to_vec();
            let mut received = Vec::new();
            for (id, item) in std::iter::zip(remaining_ids.drain(..items.len()), items) {
                match item {
                    Some(encoded) => received.push((id, encoded)),
                    None => outcome.has_absent_entry = true,
                }
            }
            self.accept_entries(peer, &received, summary, policy, &mut outcome)
                .await?;
        }
    }

    /// Returns `None` if an entry is invalid, or `peer` does not deliver what proves it.
    async fn accept_entries(
        &self,
        peer: NodeId,
        received: &[(EntryId, Bytes)],
        summary: Option<&Summary>,
        policy: CallPolicy,
        outcome: &mut FetchOutcome,
    ) -> Option<()> {
        let mut entries = Vec::new();
        let mut imports = Vec::new();
        for (id, encoded) in received {
            match Entry::verify(&self.operator_key(), encoded) {
                Ok(entry) if entry.id() == *id => entries.push(entry),
                Err(EntryError::BlobRequired(blob)) => imports.push((*id, encoded, blob)),
                _ => return None,
            }
        }
        let authors = received.iter().filter_map(|(_, encoded)| {
            let entry = Entry::load(&self.operator_key(), encoded).ok()?;
            entry.body().key.get_author()
        });
        for author in authors.collect::<BTreeSet<_>>() {
            self.fetch_author(peer, author, policy).await?;
        }
        let blobs: Vec<_> = imports.iter().map(|(_, _, blob)| *blob).collect();
        let blobs = self.download_candidates(peer, &blobs, policy).await?;
        for ((id, encoded, _), blob) in std::iter::zip(imports, &blobs) {
            let entry = Entry::verify_with_blob(&self.operator_key(), encoded, blob).ok()?;
            entries.push((entry.id() == id).then_some(entry)?);
        }
        let results = self.insert_entries(Some(peer), &entries, &blobs);
        for (entry, result) in std::iter::zip(&entries, results) {
            match result {
                Ok(Insertion::Added { .. }) => outcome.added_count += 1,
                Ok(_) => {}
                Err(_) => self
                    .lock_replica()
                    .record_rejection(entry.id(), Rejection::Refused),
            }
        }
        let ids: Vec<_> = entries.iter().map(|entry| entry.id()).collect();
        let unknown_summary = Summary {
            is_truncated: true,
            ..Summary::default()
        };
        self.lock_replica()
            .add_holder(peer, summary.unwrap_or(&unknown_summary), &ids);
        self.inner.driver_wakeup.notify_one();
        Some(())
    }

    /// A name can arrive long before the member list, which is much larger.
    async fn fetch_author(&self, peer: NodeId, author: NodeId, policy: CallPolicy) -> Option<()> {
        let directory = self.directory();
        if directory.get_membership_record(&author).is_none() && !directory.is_revoked(&author) {
            let request = Request::GetMember(author);
            let record: Option<Bytes> = self.call_peer(peer, &request, policy).await?;
            directory.receive_records(peer, &record.unwrap_or_default());
        }
        Some(())
    }

    /// Returns the content of `blobs`, which no entry of this box may require yet.
    async fn download_candidates(
        &self,
        peer: NodeId,
        blobs: &[BlobRef],
        policy: CallPolicy,
    ) -> Option<Vec<Bytes>> {
        let mut contents = Vec::new();
        for blob in blobs {
            if let Ok(Some(bytes)) = self.read_blob(blob).await {
                contents.push(bytes);
                continue;
            }
            let mut changes = self.subscribe();
            self.lock_replica().add_candidate(peer, *blob);
            let _candidate = Candidate { log: self, blob };
            if policy.is_urgent() {
                self.lock_replica().downloads.expedite_blob(blob);
            }
            self.inner.driver_wakeup.notify_one();
            let deadline = Instant::now() + IMPORT_TIMEOUT;
            let bytes = loop {
                if let Some(bytes) = self.lock_replica().get_candidate(blob) {
                    break bytes;
                }
                let is_holder = self.lock_replica().downloads.is_holder(&peer, blob);
                (is_holder && Instant::now() < deadline).then_some(())?;
                _ = timeout(POLL_INTERVAL, changes.changed()).await;
            };
            contents.push(bytes);
        }
        Some(contents)
    }
}
