//! Downloads the entries that only a peer has.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use kvmesh_core::identity::NodeId;
use kvmesh_log::sync::{IdRange, ListResponse, Listing, PeerState, Request, Summary};
use kvmesh_log::{
    BlobRef, Entry, EntryError, EntryId, Insertion, MAX_ENTRY_BYTES, Register, roster,
};
use tokio::time::{Instant, sleep, timeout};

use super::calls::CallPolicy;
use super::handle::Log;
use super::replica::Rejection;
use crate::pull::{PullSource, download_listing, fetch_items};

/// An entry that a peer drops after listing it was replaced by one that the listing may omit.
const MAX_PASS_COUNT: usize = 3;
/// How long a pull waits for the blobs of a few imported entries, while a holder responds.
const IMPORT_TIMEOUT: Duration = Duration::from_secs(600);
/// How long a merge waits for another one's download, which may be slow or withheld.
const SHARED_DOWNLOAD_TIMEOUT: Duration = Duration::from_millis(300);
const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The log of one peer.
struct EntrySource<'a> {
    log: &'a Log,
    peer: NodeId,
    policy: CallPolicy,
    /// The peer's latest. Without one, it is taken to have the blobs of its entries.
    summary: Option<Summary>,
    /// Limits the listings to the closures, and is called for each page that arrives.
    on_roster_page: Option<&'a (dyn Fn() + Sync)>,
}

impl PullSource for EntrySource<'_> {
    type Id = EntryId;
    const MAX_ITEM_BYTES: usize = MAX_ENTRY_BYTES;

    fn compare_listing(
        &mut self,
        listing: &Listing,
        range: IdRange,
    ) -> (Vec<EntryId>, Vec<IdRange>) {
        self.log.read(|register| match self.on_roster_page {
            Some(_) => listing.compare(&roster::list_ids(register), range),
            None => listing.compare(register, range),
        })
    }

    fn retain_missing(&mut self, ids: &mut Vec<EntryId>) {
        self.log
            .read(|register| ids.retain(|id| !register.contains(id)));
    }

    async fn request_listings(&mut self, ranges: &[IdRange]) -> Option<Vec<Listing>> {
        if self.on_roster_page.is_some() {
            let request = Request::ListRoster(ranges[0]);
            return Some(vec![
                self.log.call_peer(self.peer, &request, self.policy).await?,
            ]);
        }
        let request = self.log.request_listing(self.peer, ranges[0], self.policy);
        let response = request.await?;
        self.summary = Some(response.summary);
        Some(Vec::from_iter(response.listing))
    }

    async fn request_page(&mut self, ids: &[EntryId], prefix: &[u8]) -> Option<Bytes> {
        let request = Request::GetEntries {
            ids: ids.to_vec(),
            offset: prefix.len() as u32,
        };
        let page = self.log.call_peer(self.peer, &request, self.policy).await?;
        self.on_roster_page.inspect(|report| report());
        Some(page)
    }

    async fn accept_items(&mut self, items: &[(EntryId, Bytes)]) -> Option<usize> {
        let summary = self.summary.as_ref();
        let result = self
            .log
            .accept_entries(self.peer, items, summary, self.policy);
        result.await
    }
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

    /// Like [`Self::merge_with`], with more attempts in less time.
    pub(crate) async fn probe_peer(&self, peer: NodeId) -> Option<PeerState> {
        self.share_merge(peer, self.count_started_merges(), CallPolicy::PROBE)
            .await
    }

    pub(super) fn count_started_merges(&self) -> u64 {
        self.inner.merges.started_count.load(Ordering::Relaxed)
    }

    /// Like [`Self::merge_with`], but a voter's merge also counts if it began before this call, and
    /// after [`Self::count_started_merges`] returned `first_number`.
    pub(super) async fn merge_since(&self, peer: NodeId, first_number: u64) -> Option<PeerState> {
        self.share_merge(peer, first_number, CallPolicy::READ).await
    }

    async fn share_merge(
        &self,
        peer: NodeId,
        first_number: u64,
        first_policy: CallPolicy,
    ) -> Option<PeerState> {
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
            .pull_entries(peer, first_policy, CallPolicy::CONTINUED_READ)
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

    /// Returns `Some` once this box has the closures of `peer`. Unlike a merge, it needs no blob that
    /// the revocation gate withholds. `is_awaited` tells that a command or a join waits for it.
    pub(crate) async fn pull_roster(
        &self,
        peer: NodeId,
        is_awaited: bool,
        on_page: &(dyn Fn() + Sync),
    ) -> Option<()> {
        let mut source = EntrySource {
            log: self,
            peer,
            policy: match is_awaited {
                true => CallPolicy::CONTINUED_READ,
                false => CallPolicy::ROSTER,
            },
            summary: None,
            on_roster_page: Some(on_page),
        };
        let root = source.request_listings(&[IdRange::default()]).await?;
        download_listing(&mut source, root).await?.then_some(())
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
            // A read finds the same entries at most members, and one download suffices.
            let _guard = if policy.is_urgent() && root.listing.is_some() {
                let max_wait = SHARED_DOWNLOAD_TIMEOUT + self.transport().get_loss_timeout(&peer);
                (timeout(max_wait, self.inner.merges.download_lock.lock()).await).ok()
            } else {
                None
            };
            let is_covered = self.lock_replica().machine.has_had_digest(&summary.digest);
            let mut source = EntrySource {
                log: self,
                peer,
                policy,
                summary: Some(root.summary),
                on_roster_page: None,
            };
            let list_count = self.read(Register::count_lists);
            if is_covered || download_listing(&mut source, Vec::from_iter(root.listing)).await? {
                // A kept name that has arrived before its list was refused.
                if pass_index == 0
                    && self.lock_replica().machine.digest() != summary.digest
                    && self.read(Register::count_lists) != list_count
                {
                    continue;
                }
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

    /// Downloads the entries `ids`, which a push of `peer` has offered.
    pub(super) async fn fetch_offered_entries(&self, peer: NodeId, ids: &[EntryId]) -> Option<()> {
        let mut source = EntrySource {
            log: self,
            peer,
            policy: self.select_policy(&peer),
            summary: None,
            on_roster_page: None,
        };
        fetch_items(&mut source, ids.to_vec()).await.map(drop)
    }

    /// Returns the number of new entries, or `None` if one is invalid or `peer` does not deliver
    /// what proves it.
    async fn accept_entries(
        &self,
        peer: NodeId,
        received: &[(EntryId, Bytes)],
        summary: Option<&Summary>,
        policy: CallPolicy,
    ) -> Option<usize> {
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
        kvmesh_log::sort_for_insertion(&mut entries);
        let results = self.insert_entries(Some(peer), &entries, &blobs);
        let mut added_count = 0;
        for (entry, result) in std::iter::zip(&entries, results) {
            match result {
                Ok(Insertion::Added { .. }) => added_count += 1,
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
        Some(added_count)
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
            if let Ok(Some(bytes)) = self.read_blob_for_sync(blob).await {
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
