//! Requests, verifies and inserts the entries of one pull. See journal/catch-up-window.md.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use kvmesh_core::identity::NodeId;
use kvmesh_log::sync::{IdRange, Listing, Request, RequestWindow, Summary};
use kvmesh_log::{BlobRef, Entry, EntryError, EntryId, Insertion, Key, MAX_ENTRY_BYTES, roster};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::sync::{MutexGuard, Semaphore};
use tokio::time::{Instant, timeout};

use super::calls::CallPolicy;
use super::handle::Log;
use super::replica::Rejection;
use crate::pull::PullSource;

/// How long a pull waits for the blob of an imported entry, while a holder responds.
const IMPORT_TIMEOUT: Duration = Duration::from_secs(600);
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The pages whose unverified blobs a pull holds in memory.
const MAX_IMPORTING_PAGE_COUNT: usize = 2;
/// An insertion's work grows with the log, however few entries it adds. So does the interval
/// between two, by this much per entry, which keeps their share of the CPU constant.
const BATCH_INTERVAL_PER_ENTRY: Duration = Duration::from_micros(50);
const MAX_BATCH_BYTES: usize = 512 << 10;

/// The log of one peer. Call [`Self::insert_batch`] after each download, even a failed one.
pub(super) struct EntrySource<'a> {
    log: &'a Log,
    peer: NodeId,
    policy: CallPolicy,
    /// Limits the listings to the closures, and is called for each page that arrives.
    pub on_roster_page: Option<&'a (dyn Fn() + Sync)>,
    import_permits: Semaphore,
    state: Mutex<PullState<'a>>,
}

#[derive(Default)]
struct PullState<'a> {
    /// The peer's latest. Without one, it is taken to have the blobs of its entries.
    summary: Option<Summary>,
    window: RequestWindow,
    in_flight_count: usize,
    /// Until then the pull has no window, because the peer may only lack entries.
    has_found_entry: bool,
    /// Of the lock that selects the one pull with a window.
    download_guard: Option<MutexGuard<'a, ()>>,
    /// Verified, and not yet inserted.
    entries: Vec<Arc<Entry>>,
    blobs: Vec<Bytes>,
    batch_bytes: usize,
    next_insertion_time: Option<Instant>,
}

impl PullSource for EntrySource<'_> {
    type Id = EntryId;
    const MAX_ITEM_BYTES: usize = MAX_ENTRY_BYTES;
    const MAX_RANGE_COUNT: usize = 1;

    fn get_window_size(&self) -> usize {
        let merges = &self.log.inner.merges;
        let has_found_entry = self.state.lock().has_found_entry;
        let has_window = match self.policy {
            _ if !has_found_entry => false,
            _ if self.on_roster_page.is_some() || self.log.transport().is_congested() => false,
            CallPolicy::NEARBY => {
                merges.download_lock.try_lock().is_ok()
                    && self.try_hold_lock(&merges.background_download_lock)
            }
            policy => policy.is_urgent() && self.try_hold_lock(&merges.download_lock),
        };
        match has_window {
            true => self.state.lock().window.get_size(),
            false => 1,
        }
    }

    fn compare_listing(&self, listing: &Listing, range: IdRange) -> (Vec<EntryId>, Vec<IdRange>) {
        let (ids, mut ranges) = self.log.read(|register| match self.on_roster_page {
            Some(_) => listing.compare(&roster::list_ids(register), range),
            None => listing.compare(register, range),
        });
        self.state.lock().has_found_entry |= !ids.is_empty();
        if ranges.len() > 1 {
            // Concurrent pulls then rarely request the same entries.
            ranges.shuffle(&mut self.log.inner.platform.fork_rng());
        }
        (ids, ranges)
    }

    fn retain_missing(&self, ids: &mut Vec<EntryId>) {
        self.log
            .read(|register| ids.retain(|id| !register.contains(id)));
    }

    async fn request_listings(&self, ranges: &[IdRange]) -> Option<Vec<Listing>> {
        if self.on_roster_page.is_some() {
            let request = Request::ListRoster(ranges[0]);
            return Some(vec![
                self.log.call_peer(self.peer, &request, self.policy).await?,
            ]);
        }
        let request = self.log.request_listing(self.peer, ranges[0], self.policy);
        let response = self.time_request(request).await?.response;
        self.state.lock().summary = Some(response.summary);
        Some(Vec::from_iter(response.listing))
    }

    async fn request_page(&self, ids: &[EntryId], prefix: &[u8]) -> Option<Bytes> {
        let request = Request::GetEntries {
            ids: ids.to_vec(),
            offset: prefix.len() as u32,
        };
        let call = self.log.call_peer(self.peer, &request, self.policy);
        let page = self.time_request(call).await?;
        self.on_roster_page.inspect(|report| report());
        Some(page)
    }

    async fn accept_items(&self, items: &[(EntryId, Bytes)]) -> Option<usize> {
        let (entries, blobs) = self.verify_entries(items).await?;
        let is_due = {
            let mut state = self.state.lock();
            let parts = items.iter().map(|(_, encoded)| encoded);
            state.batch_bytes += parts.map(Bytes::len).sum::<usize>();
            state.entries.extend(entries);
            state.blobs.extend(blobs);
            // Another pull would download those blobs again.
            !state.blobs.is_empty()
                || state.batch_bytes >= MAX_BATCH_BYTES
                || state.next_insertion_time <= Some(Instant::now())
        };
        Some(if is_due { self.insert_batch() } else { 0 })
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

impl<'a> EntrySource<'a> {
    pub fn new(log: &'a Log, peer: NodeId, policy: CallPolicy) -> Self {
        Self {
            log,
            peer,
            policy,
            on_roster_page: None,
            import_permits: Semaphore::new(MAX_IMPORTING_PAGE_COUNT),
            state: Mutex::default(),
        }
    }

    /// `summary` is that of the root listing.
    pub fn begin_merge(&self, summary: Summary, download_guard: Option<MutexGuard<'a, ()>>) {
        let mut state = self.state.lock();
        state.summary = Some(summary);
        state.download_guard = download_guard;
    }

    /// The other pulls keep one request in flight, so a slow or dishonest holder stalls none.
    fn try_hold_lock(&self, lock: &'a tokio::sync::Mutex<()>) -> bool {
        let guard = &mut self.state.lock().download_guard;
        if guard.is_none() {
            *guard = lock.try_lock().ok();
        }
        guard.is_some()
    }

    async fn time_request<T>(&self, request: impl Future<Output = Option<T>>) -> Option<T> {
        let in_flight_count = {
            let mut state = self.state.lock();
            state.in_flight_count += 1;
            state.in_flight_count
        };
        let start_time = Instant::now();
        let response = request.await;
        let mut state = self.state.lock();
        state.in_flight_count -= 1;
        (state.window).record_response(in_flight_count, start_time.elapsed());
        response
    }

    /// Inserts the entries that have arrived since the last call. Returns the number of new ones.
    pub fn insert_batch(&self) -> usize {
        let (mut entries, blobs, summary) = {
            let mut state = self.state.lock();
            state.batch_bytes = 0;
            let entries = std::mem::take(&mut state.entries);
            (
                entries,
                std::mem::take(&mut state.blobs),
                state.summary.clone(),
            )
        };
        if entries.is_empty() {
            return 0;
        }
        let log = self.log;
        kvmesh_log::sort_for_insertion(&mut entries);
        let results = log.insert_entries(Some(self.peer), &entries, &blobs);
        let mut replica = log.lock_replica();
        let mut added_count = 0;
        for (entry, result) in std::iter::zip(&entries, results) {
            match result {
                Ok(Insertion::Added { .. }) => added_count += 1,
                Ok(_) => {}
                Err(_) => replica.record_rejection(entry.id(), Rejection::Refused),
            }
        }
        let ids: Vec<_> = entries.iter().map(|entry| entry.id()).collect();
        let summary = summary.unwrap_or(Summary {
            is_truncated: true,
            ..Summary::default()
        });
        replica.add_holder(self.peer, &summary, &ids);
        let interval = BATCH_INTERVAL_PER_ENTRY * replica.register.len() as u32;
        drop(replica);
        self.state.lock().next_insertion_time = Some(Instant::now() + interval);
        log.inner.driver_wakeup.notify_one();
        added_count
    }

    /// Returns the entries, and the blobs of the imported ones. Returns `None` if one is invalid or
    /// the peer does not deliver what proves it.
    async fn verify_entries(
        &self,
        received: &[(EntryId, Bytes)],
    ) -> Option<(Vec<Arc<Entry>>, Vec<Bytes>)> {
        let operator = self.log.operator_key();
        let mut entries = Vec::new();
        let mut imports = Vec::new();
        for (id, encoded) in received {
            match Entry::verify(&operator, encoded) {
                Ok(entry) if entry.id() == *id => entries.push(entry),
                Err(EntryError::BlobRequired(blob)) => imports.push((*id, encoded, blob)),
                _ => return None,
            }
        }
        let authors = received.iter().filter_map(|(_, encoded)| {
            let entry = Entry::load(&operator, encoded).ok()?;
            entry.body().key.get_author()
        });
        for author in authors.collect::<BTreeSet<_>>() {
            self.fetch_author(author).await?;
        }
        if imports.is_empty() {
            return Some((entries, Vec::new()));
        }
        let _permit = self.import_permits.acquire().await.ok()?;
        imports.retain(|(id, _, _)| !self.log.read(|register| register.contains(id)));
        let downloads = imports.iter().map(async |(_, encoded, blob)| {
            let entry = Entry::load(&operator, encoded).map_err(drop)?;
            let is_closure = matches!(entry.body().key, Key::Roster(_));
            self.download_candidate(blob, is_closure).await.ok_or(())
        });
        let blobs = try_join_all(Vec::from_iter(downloads)).await.ok()?;
        for ((id, encoded, _), blob) in std::iter::zip(imports, &blobs) {
            let entry = Entry::verify_with_blob(&operator, encoded, blob).ok()?;
            entries.push((entry.id() == id).then_some(entry)?);
        }
        Some((entries, blobs))
    }

    /// A name can arrive long before the member list, which is much larger.
    async fn fetch_author(&self, author: NodeId) -> Option<()> {
        let directory = self.log.directory();
        if directory.get_membership_record(&author).is_none() && !directory.is_revoked(&author) {
            let request = Request::GetMember(author);
            let call = self.log.call_peer(self.peer, &request, self.policy);
            let record: Option<Bytes> = self.time_request(call).await?;
            directory.receive_records(self.peer, &record.unwrap_or_default());
        }
        Some(())
    }

    /// Returns the content of `blob`, which no entry of this box may require yet.
    async fn download_candidate(&self, blob: &BlobRef, is_closure: bool) -> Option<Bytes> {
        let log = self.log;
        if let Ok(Some(bytes)) = log.read_blob_for_sync(blob).await {
            return Some(bytes);
        }
        let mut changes = log.subscribe();
        log.lock_replica()
            .add_candidate(self.peer, *blob, is_closure);
        let _candidate = Candidate { log, blob };
        if self.policy.is_urgent() || is_closure {
            log.lock_replica().downloads.expedite_blob(blob);
        }
        log.inner.driver_wakeup.notify_one();
        let deadline = Instant::now() + IMPORT_TIMEOUT;
        loop {
            if let Some(bytes) = log.lock_replica().get_candidate(blob) {
                return Some(bytes);
            }
            let is_holder = log.lock_replica().downloads.is_holder(&self.peer, blob);
            (is_holder && Instant::now() < deadline).then_some(())?;
            _ = timeout(POLL_INTERVAL, changes.changed()).await;
        }
    }
}
