//! Decides which chunks of the missing blobs a box requests, from which holder and when.
//!
//! A peer's summary shows whether it is a holder. Chunks of equal encodings add up, whichever
//! holder sends them, so a download loses nothing when it passes to the next one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use bytes::Bytes;
use kvmesh_core::identity::NodeId;

use super::blob_encoding::{EncodedBlob, MAX_CHUNK_COUNT};
use super::machine::SetDigest;
use super::messages::{
    BaseChoice, BlobId, BlobNotice, Chunk, MAX_CHUNK_BYTES, MAX_WINDOW_SIZE, Summary,
    compute_blob_id,
};
use crate::BlobRef;

const MAX_NOTICE_COUNT: usize = 24;
const MAX_HOLDER_COUNT: usize = 8;
const MAX_INFORMED_PEER_COUNT: usize = 64;
/// Each query has its own blob and its own holder. One more may go to a distant holder.
const MAX_NEARBY_QUERY_COUNT: usize = 3;
/// An expedited query starts while fewer chunks are awaited: those of five long blobs.
const MAX_AWAITED_CHUNK_COUNT: usize = 5 * MAX_WINDOW_SIZE;
/// A holder drops further requests while these wait for its flash.
pub const MAX_QUERY_COUNT_PER_PEER: usize = 4;
const MAX_PARTIAL_COUNT: usize = 24;
/// So that one holder cannot evict the chunks of the others.
const MAX_PARTIAL_COUNT_PER_PEER: usize = MAX_QUERY_COUNT_PER_PEER + 2;
/// Distant downloads share the same few radios.
const DISTANT_WINDOW_SIZE: usize = 2;
/// Fewer chunks per request would add requests to the channel.
const CONGESTED_WINDOW_SIZE: usize = 4;
/// A window shrinks so that its chunks, each as slow as the first, take at most this long.
const MAX_WINDOW_DURATION: Duration = Duration::from_secs(1);
/// A longer round trip means that several downloads share a slow link. Each then pauses for this
/// multiple of the excess, which keeps the queue short for revocations and commands.
const QUEUEING_PAUSE_FACTOR: u32 = 4;
const MAX_QUEUEING_PAUSE: Duration = Duration::from_secs(30);
/// A download passes to its next holder this often, so that a slow or dishonest one cannot keep it.
const HOLDER_TURN_DURATION: Duration = Duration::from_secs(8);
/// A blob usually reaches a neighbor within this time of its entry. Until then, a box asks no peer
/// that may lack it, and under load no distant one.
const NEARBY_ONLY_DURATION: Duration = Duration::from_secs(4);
/// Per summary that does not show whether its sender is a holder.
const MAX_GUESS_COUNT: usize = 4;
const MAX_GUESS_INTERVAL: Duration = Duration::from_secs(3600);
const INITIAL_ROUND_TRIP_TIME: Duration = Duration::from_millis(300);
const MIN_RESPONSE_TIMEOUT: Duration = Duration::from_millis(400);
const MIN_CHUNK_TIMEOUT: Duration = Duration::from_millis(250);
const MAX_RESPONSE_TIMEOUT: Duration = Duration::from_secs(10);
/// A holder that sends no chunk for this long is dropped, until its next summary.
const HOLDER_TIMEOUT: Duration = Duration::from_secs(40);
/// The pause after a failed query is the time without a chunk, divided by this.
const BACKOFF_DIVISOR: u32 = 8;

#[derive(Clone, Copy, Debug)]
pub struct MissingBlob {
    pub blob: BlobRef,
    /// Lower ranks are downloaded first.
    pub rank: u8,
    pub base: BaseChoice,
}

/// Send this request, call [`BlobDownloads::record_transmission`], and pass on whatever arrives.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChunkQuery {
    pub peer: NodeId,
    pub blob: BlobRef,
    pub base: BaseChoice,
    pub indices: Vec<u8>,
    /// Whether a request or a command waits for the blob.
    pub is_expedited: bool,
}

struct Download {
    id: BlobId,
    rank: u8,
    base: BaseChoice,
    start_time: Instant,
    /// `None` until this box learns of an offer. Its own start is none.
    offer_time: Option<Instant>,
    /// When a peer that may lack the blob is next asked for it.
    guess_time: Instant,
    is_expedited: bool,
    holders: Vec<Holder>,
    /// Whether each holder's chunks are kept apart, because those of several were invalid together.
    is_exclusive: bool,
    /// Whether all chunks have arrived, and are being decoded.
    is_complete: bool,
}

impl Download {
    fn get_offer_or_start_time(&self) -> Instant {
        self.start_time
            .max(self.offer_time.unwrap_or(self.start_time))
    }

    /// Those whose turn it is. A nearby holder gets two turns before a distant one gets its first.
    fn iter_best_holders(
        &self,
        is_nearby: impl Fn(&NodeId) -> bool,
    ) -> impl Iterator<Item = &Holder> {
        let compute_cost =
            move |holder: &Holder| 2 * holder.turn_count + 3 * u32::from(!is_nearby(&holder.peer));
        let min_cost = self.holders.iter().map(&compute_cost).min();
        let holders = self.holders.iter();
        holders.filter(move |holder| Some(compute_cost(holder)) == min_cost)
    }
}

struct Holder {
    peer: NodeId,
    turn_count: u32,
    turn_start_time: Option<Instant>,
    /// Of its last chunk.
    encoding_id: Option<[u8; 4]>,
    was_asked: bool,
}

#[derive(Default)]
struct Source {
    /// Only expedited ones follow the first.
    queries: Vec<Query>,
    round_trip_time: Option<Duration>,
    /// The first query since the last chunk.
    silence_start_time: Option<Instant>,
    retry_time: Option<Instant>,
    /// Since the last timeout.
    has_sent_chunk: bool,
}

impl Source {
    fn find_query(&mut self, blob: &BlobRef) -> Option<&mut Query> {
        self.queries.iter_mut().find(|query| query.blob == *blob)
    }

    fn compute_response_timeout(&self) -> Duration {
        let timeout = 3 * self.round_trip_time.unwrap_or(INITIAL_ROUND_TRIP_TIME);
        timeout.clamp(MIN_RESPONSE_TIMEOUT, MAX_RESPONSE_TIMEOUT)
    }
}

struct Query {
    blob: BlobRef,
    awaited_indices: Vec<u8>,
    has_chunk: bool,
    send_time: Instant,
    /// `None` while the request waits for its permit.
    deadline: Option<Instant>,
}

impl Query {
    /// Before the first chunk, `awaited_indices` may exceed the blob's length.
    fn estimate_chunk_count(&self) -> usize {
        let max_count = self.blob.size_bytes as usize / MAX_CHUNK_BYTES + 1;
        self.awaited_indices.len().min(max_count)
    }
}

struct Partial {
    blob: BlobRef,
    encoding_id: [u8; 4],
    first_sender: NodeId,
    chunks: Vec<Option<Bytes>>,
}

#[derive(Default)]
pub struct BlobDownloads {
    downloads: BTreeMap<BlobRef, Download>,
    sources: BTreeMap<NodeId, Source>,
    /// The one with the latest chunk is last.
    partials: Vec<Partial>,
    /// The peers that know that this box lacks blobs, and so will not ask it for them.
    informed_peers: BTreeSet<NodeId>,
}

impl BlobDownloads {
    pub fn is_missing(&self, blob: &BlobRef) -> bool {
        self.downloads.contains_key(blob)
    }

    pub fn list_missing(&self) -> Vec<BlobRef> {
        self.downloads.keys().copied().collect()
    }

    /// Counts the missing blobs that have a holder.
    pub fn count_active(&self) -> usize {
        let downloads = self.downloads.values();
        downloads
            .filter(|download| !download.holders.is_empty())
            .count()
    }

    pub fn is_downloading_from(&self, peer: &NodeId) -> bool {
        self.downloads.keys().any(|blob| self.is_holder(peer, blob))
    }

    /// Whether the next request is for `blob`, and goes to `peer`.
    pub fn is_only_download(&self, peer: &NodeId, blob: &BlobRef) -> bool {
        let holders = self
            .downloads
            .values()
            .flat_map(|download| &download.holders);
        self.is_holder(peer, blob) && holders.count() == 1
    }

    pub fn is_holder(&self, peer: &NodeId, blob: &BlobRef) -> bool {
        let download = self.downloads.get(blob);
        download.is_some_and(|download| download.holders.iter().any(|holder| holder.peer == *peer))
    }

    /// The last time at which a box had the missing `blob`, or at which it began to be missing.
    pub fn get_offer_time(&self, blob: &BlobRef) -> Option<Instant> {
        self.downloads
            .get(blob)
            .map(Download::get_offer_or_start_time)
    }

    pub fn insert_blob(&mut self, missing: MissingBlob, now: Instant) {
        self.downloads.entry(missing.blob).or_insert(Download {
            id: compute_blob_id(&missing.blob),
            guess_time: now + NEARBY_ONLY_DURATION,
            rank: missing.rank,
            base: missing.base,
            start_time: now,
            offer_time: None,
            is_expedited: false,
            holders: Vec::new(),
            is_exclusive: false,
            is_complete: false,
        });
    }

    /// Ends the download of `blob`. Returns the peers that should learn that it has arrived.
    pub fn remove_blob(&mut self, blob: &BlobRef) -> Vec<NodeId> {
        let Some(download) = self.downloads.remove(blob) else {
            return Vec::new();
        };
        self.partials.retain(|partial| partial.blob != *blob);
        for source in self.sources.values_mut() {
            source.queries.retain(|query| query.blob != *blob);
        }
        let may_lack_blob =
            |peer: &NodeId| download.holders.iter().all(|holder| holder.peer != *peer);
        let peers = self.informed_peers.extract_if(.., may_lack_blob).collect();
        if self.downloads.is_empty() {
            *self = Self::default();
        }
        peers
    }

    pub fn expedite_blob(&mut self, blob: &BlobRef) {
        if (self.downloads.get(blob)).is_some_and(|download| !download.is_expedited) {
            // An unsent query may wait for the permit of its lower priority for seconds.
            for source in self.sources.values_mut() {
                (source.queries).retain(|query| query.blob != *blob || query.deadline.is_some());
            }
        }
        if let Some(download) = self.downloads.get_mut(blob) {
            download.is_expedited = true;
        }
    }

    /// Notes that `peer` may have `blob`.
    pub fn add_holder(&mut self, peer: NodeId, blob: &BlobRef) {
        let Some(download) = self.downloads.get_mut(blob) else {
            return;
        };
        let holders = &mut download.holders;
        if holders.iter().any(|holder| holder.peer == peer) {
            return;
        }
        holders.sort_by_key(|holder| holder.turn_count);
        holders.truncate(MAX_HOLDER_COUNT - 1);
        holders.push(Holder {
            peer,
            // A holder that was dropped and returns does not overtake the others.
            turn_count: holders.first().map_or(0, |holder| holder.turn_count),
            turn_start_time: None,
            encoding_id: None,
            was_asked: false,
        });
    }

    /// Returns the summary for `peer`, of a box whose entries have `digest`.
    pub fn create_summary(&mut self, peer: NodeId, digest: SetDigest, now: Instant) -> Summary {
        if !self.downloads.is_empty() && self.informed_peers.len() < MAX_INFORMED_PEER_COUNT {
            self.informed_peers.insert(peer);
        }
        let mut downloads: Vec<_> = self.downloads.values().collect();
        downloads.sort_by_key(|download| (download.rank, now - download.get_offer_or_start_time()));
        let create_notice = |download: &Download| BlobNotice {
            blob_id: download.id,
            // The second above the rounding covers the transit.
            offer_age_s: download.offer_time.map_or(u16::MAX, |time| {
                ((now - time).as_secs() + 2).min(u16::MAX.into()) as u16
            }),
        };
        let notices = downloads.into_iter().map(create_notice);
        Summary {
            digest,
            missing_blobs: notices.take(MAX_NOTICE_COUNT).collect(),
            is_truncated: self.downloads.len() > MAX_NOTICE_COUNT,
        }
    }

    /// `has_entry` tells whether `peer` evidently has the entry of a blob.
    pub fn handle_summary(
        &mut self,
        peer: NodeId,
        summary: &Summary,
        has_entry: impl Fn(&BlobRef) -> bool,
        now: Instant,
    ) {
        let mut held_blobs = Vec::new();
        let mut guesses = Vec::new();
        for (blob, download) in &mut self.downloads {
            let mut notices = summary.missing_blobs.iter();
            if let Some(notice) = notices.find(|notice| notice.blob_id == download.id) {
                download.holders.retain(|holder| holder.peer != peer);
                let offer_time = now.checked_sub(Duration::from_secs(notice.offer_age_s.into()));
                download.offer_time = download.offer_time.max(offer_time);
            } else if has_entry(blob) {
                if !summary.is_truncated {
                    download.offer_time = Some(now);
                }
                held_blobs.push(*blob);
            } else if download.holders.is_empty()
                && (download.is_expedited || download.guess_time <= now)
            {
                guesses.push((blob, download));
            }
        }
        guesses.sort_by_key(|(_, download)| (!download.is_expedited, download.guess_time));
        for (blob, download) in guesses.into_iter().take(MAX_GUESS_COUNT) {
            // The intervals double, so that a blob that no box has costs little.
            download.guess_time =
                now + MAX_GUESS_INTERVAL.min(now - download.get_offer_or_start_time());
            held_blobs.push(*blob);
        }
        for blob in &held_blobs {
            self.add_holder(peer, blob);
        }
    }

    /// Returns the next request.
    pub fn poll_query(
        &mut self,
        is_nearby: impl Fn(&NodeId) -> bool,
        is_congested: bool,
        now: Instant,
    ) -> Option<ChunkQuery> {
        self.expire_queries(now);
        for (peer, source) in self.sources.iter_mut().filter(|(peer, _)| !is_nearby(peer)) {
            // The permit for a distant request can take long, and a nearby holder may have appeared.
            source.queries.retain(|query| {
                let mut holders = self.downloads[&query.blob].iter_best_holders(&is_nearby);
                query.deadline.is_some() || holders.any(|holder| holder.peer == *peer)
            });
        }
        let queries = self.sources.iter();
        let queries = queries
            .flat_map(|(peer, source)| source.queries.iter().map(move |query| (peer, query)));
        let chunk_counts = queries
            .clone()
            .map(|(_, query)| query.estimate_chunk_count());
        let awaited_chunk_count: usize = chunk_counts.sum();
        let busy_blobs: Vec<_> = queries.clone().map(|(_, query)| query.blob).collect();
        let nearby_query_count = queries.filter(|(peer, _)| is_nearby(peer)).count();
        let has_distant_query = busy_blobs.len() > nearby_query_count;
        let is_under_load = is_congested || self.count_active() > 1;
        let is_available = |peer: &NodeId, is_expedited: bool| {
            self.sources.get(peer).is_none_or(|source| {
                let max_count = match is_expedited && !is_congested && source.has_sent_chunk {
                    true => MAX_QUERY_COUNT_PER_PEER,
                    false => 1,
                };
                source.queries.len() < max_count && source.retry_time.is_none()
            })
        };
        let candidates = self.downloads.iter().filter_map(|(blob, download)| {
            if download.is_complete || busy_blobs.contains(blob) {
                return None;
            }
            let has_capacity = |peer: &NodeId| match (is_nearby(peer), download.is_expedited) {
                (_, true) => awaited_chunk_count < MAX_AWAITED_CHUNK_COUNT,
                (true, false) => nearby_query_count < MAX_NEARBY_QUERY_COUNT,
                (false, false) => {
                    let is_new = now - download.start_time < NEARBY_ONLY_DURATION;
                    !(has_distant_query || is_under_load && is_new)
                }
            };
            let holder = download.iter_best_holders(&is_nearby).find(|holder| {
                is_available(&holder.peer, download.is_expedited) && has_capacity(&holder.peer)
            })?;
            let order = (!download.is_expedited, download.rank, download.start_time);
            Some((order, *blob, holder.peer))
        });
        let (_, blob, peer) = candidates.min()?;

        let source = self.sources.entry(peer).or_default();
        let max_window_size = match (is_congested, is_nearby(&peer)) {
            (true, true) => CONGESTED_WINDOW_SIZE,
            (true, false) => 1,
            (false, true) => MAX_WINDOW_SIZE,
            (false, false) => DISTANT_WINDOW_SIZE,
        };
        let window_size = source.round_trip_time.map_or(max_window_size, |time| {
            (MAX_WINDOW_DURATION.div_duration_f64(time) as usize).clamp(1, max_window_size)
        });
        let download = self.downloads.get_mut(&blob)?;
        let holder = download
            .holders
            .iter_mut()
            .find(|holder| holder.peer == peer)?;
        holder.was_asked = true;
        holder.turn_start_time.get_or_insert(now);
        let partial = self.partials.iter().rfind(|partial| {
            partial.blob == blob
                && holder
                    .encoding_id
                    .is_none_or(|id| id == partial.encoding_id)
                && (!download.is_exclusive || partial.first_sender == peer)
        });
        let is_missing = |index: &u8| {
            partial.is_none_or(|partial| partial.chunks.get(usize::from(*index)) == Some(&None))
        };
        let indices = (0..MAX_CHUNK_COUNT as u8).filter(is_missing);
        let indices: Vec<_> = indices.take(window_size).collect();
        source.queries.push(Query {
            blob,
            awaited_indices: indices.clone(),
            has_chunk: false,
            send_time: now,
            deadline: None,
        });
        Some(ChunkQuery {
            peer,
            blob,
            base: download.base,
            indices,
            is_expedited: download.is_expedited,
        })
    }

    /// Returns false if `query` has become obsolete while it waited for its permit.
    pub fn is_unsent(&self, query: &ChunkQuery) -> bool {
        let source = self.sources.get(&query.peer);
        let mut others = source.into_iter().flat_map(|source| &source.queries);
        others.any(|other| other.blob == query.blob && other.deadline.is_none())
    }

    /// Starts the timeout of `query`, of at least `loss_timeout`. Returns false if it is obsolete.
    pub fn record_transmission(
        &mut self,
        query: &ChunkQuery,
        loss_timeout: Duration,
        now: Instant,
    ) -> bool {
        if !self.is_unsent(query) {
            return false;
        }
        let source = self.sources.entry(query.peer).or_default();
        let timeout = source.compute_response_timeout();
        if let Some(query) = source.find_query(&query.blob) {
            query.send_time = now;
            query.deadline = Some(now + timeout.max(loss_timeout));
        }
        source.silence_start_time.get_or_insert(now);
        true
    }

    /// The estimate follows a rise at once, and a fall slowly.
    pub fn record_round_trip(&mut self, peer: &NodeId, sample: Duration) {
        if let Some(source) = self.sources.get_mut(peer) {
            let previous = source.round_trip_time.unwrap_or(sample);
            source.round_trip_time = Some(sample.max((3 * previous + sample) / 4));
        }
    }

    pub fn handle_missing(&mut self, peer: NodeId, blob: &BlobRef) {
        if let Some(download) = self.downloads.get_mut(blob) {
            download.holders.retain(|holder| holder.peer != peer);
        }
        if let Some(source) = self.sources.get_mut(&peer) {
            source.queries.retain(|query| query.blob != *blob);
            source.silence_start_time = None;
        }
    }

    /// The query is repeated like a lost one, but no response can still be in a queue.
    pub fn handle_withheld(&mut self, blob: &BlobRef, now: Instant) {
        for source in self.sources.values_mut() {
            let timeout = source.compute_response_timeout();
            if let Some(query) = source.find_query(blob) {
                query.deadline = (query.deadline).min(Some(query.send_time + timeout));
            }
        }
        if let Some(download) = self.downloads.get_mut(blob) {
            download.offer_time = Some(now);
        }
    }

    /// If `chunk` completes a blob, returns its encoding. Then call [`Self::remove_blob`] or
    /// [`Self::reject_encoding`].
    pub fn handle_chunk(
        &mut self,
        peer: NodeId,
        chunk: Chunk,
        now: Instant,
    ) -> Option<EncodedBlob> {
        let (&blob, download) = self
            .downloads
            .iter_mut()
            .find(|(_, download)| download.id == chunk.blob_id)?;
        let holder = download
            .holders
            .iter_mut()
            .find(|holder| holder.peer == peer && holder.was_asked)?;
        let chunk_count = usize::from(chunk.chunk_count);
        if download.is_complete
            || chunk.index >= chunk.chunk_count
            || chunk_count > MAX_CHUNK_COUNT.min(blob.size_bytes as usize / MAX_CHUNK_BYTES + 2)
            || chunk.data.len() > MAX_CHUNK_BYTES
        {
            return None;
        }
        download.offer_time = Some(now);
        holder.encoding_id = Some(chunk.encoding_id);
        if holder
            .turn_start_time
            .take_if(|time| now - *time >= HOLDER_TURN_DURATION)
            .is_some()
        {
            holder.turn_count += 1;
        }
        let is_exclusive = download.is_exclusive;
        self.record_arrival(peer, blob, &chunk, now);

        let index = self.partials.iter().position(|partial| {
            (partial.blob, partial.encoding_id) == (blob, chunk.encoding_id)
                && partial.chunks.len() == chunk_count
                && (!is_exclusive || partial.first_sender == peer)
        });
        let mut partial = match index {
            Some(index) => self.partials.remove(index),
            None => Partial {
                blob,
                encoding_id: chunk.encoding_id,
                first_sender: peer,
                chunks: vec![None; chunk_count],
            },
        };
        partial.chunks[usize::from(chunk.index)].get_or_insert(chunk.data);
        let parts: Option<Vec<_>> = partial.chunks.iter().map(Option::as_deref).collect();
        if let Some(parts) = parts {
            self.downloads.get_mut(&blob)?.is_complete = true;
            return Some(EncodedBlob::from_bytes(blob, parts.concat().into()));
        }
        self.insert_partial(partial);
        None
    }

    fn record_arrival(&mut self, peer: NodeId, blob: BlobRef, chunk: &Chunk, now: Instant) {
        let source = self.sources.entry(peer).or_default();
        let round_trip_time = source.round_trip_time.unwrap_or(INITIAL_ROUND_TRIP_TIME);
        let deadline = now + (2 * round_trip_time).clamp(MIN_CHUNK_TIMEOUT, MAX_RESPONSE_TIMEOUT);
        let pause = QUEUEING_PAUSE_FACTOR * round_trip_time.saturating_sub(MAX_WINDOW_DURATION);
        source.silence_start_time = None;
        source.has_sent_chunk = true;
        source.retry_time = (!pause.is_zero()).then_some(now + pause.min(MAX_QUEUEING_PAUSE));
        if let Some(query) = source.find_query(&blob) {
            let count = query.awaited_indices.len();
            query
                .awaited_indices
                .retain(|index| *index != chunk.index && *index < chunk.chunk_count);
            if query.awaited_indices.len() < count && query.deadline.is_some() {
                query.has_chunk = true;
                query.deadline = Some(deadline);
            }
            (source.queries).retain(|query| !query.awaited_indices.is_empty());
        }
        // On a slow link, the chunks of the other queries are queued behind this one.
        let queries = self
            .sources
            .values_mut()
            .flat_map(|source| &mut source.queries);
        for query in queries.filter(|query| query.blob != blob) {
            let extended_deadline = deadline.min(query.send_time + MAX_RESPONSE_TIMEOUT);
            query.deadline = query.deadline.map(|time| time.max(extended_deadline));
        }
    }

    fn insert_partial(&mut self, partial: Partial) {
        let has_same_sender = |other: &Partial| other.first_sender == partial.first_sender;
        let sender_count = self
            .partials
            .iter()
            .filter(|other| has_same_sender(other))
            .count();
        let evicted_index = if sender_count >= MAX_PARTIAL_COUNT_PER_PEER {
            self.partials.iter().position(has_same_sender)
        } else {
            (self.partials.len() >= MAX_PARTIAL_COUNT).then_some(0)
        };
        if let Some(index) = evicted_index {
            self.partials.remove(index);
        }
        self.partials.push(partial);
    }

    /// Restarts the download of `blob`, whose last chunk came from `peer`. If `lacks_base`, its
    /// encoding may be valid.
    pub fn reject_encoding(&mut self, peer: NodeId, blob: &BlobRef, lacks_base: bool) {
        let Some(download) = self.downloads.get_mut(blob) else {
            return;
        };
        download.is_complete = false;
        if lacks_base && download.base != BaseChoice::None {
            download.base = BaseChoice::None;
        } else if std::mem::replace(&mut download.is_exclusive, true) {
            download.holders.retain(|holder| holder.peer != peer);
        }
    }

    fn expire_queries(&mut self, now: Instant) {
        let downloads = &mut self.downloads;
        self.sources.retain(|peer, source| {
            source.retry_time.take_if(|time| *time <= now);
            let is_expired = |query: &mut Query| query.deadline.is_some_and(|time| time <= now);
            let expired_queries = source.queries.extract_if(.., is_expired);
            let lost_queries: Vec<_> = expired_queries.filter(|query| !query.has_chunk).collect();
            if lost_queries.is_empty() {
                return true;
            }
            source.has_sent_chunk = false;
            let silence = now - *source.silence_start_time.get_or_insert(now);
            if silence >= HOLDER_TIMEOUT {
                for download in downloads.values_mut() {
                    download.holders.retain(|holder| holder.peer != *peer);
                }
                return false;
            }
            source.retry_time = Some(now + silence / BACKOFF_DIVISOR);
            for query in lost_queries {
                let holders = downloads.get_mut(&query.blob).into_iter();
                let holders = holders.flat_map(|download| &mut download.holders);
                for holder in holders.filter(|holder| holder.peer == *peer) {
                    holder.turn_count += 1;
                    holder.turn_start_time = None;
                }
            }
            true
        });
    }

    pub fn poll_timeout(&self, now: Instant) -> Option<Instant> {
        let source_times = self.sources.values().flat_map(|source| {
            let deadlines = source.queries.iter().filter_map(|query| query.deadline);
            deadlines.chain(source.retry_time)
        });
        let distant_times = self
            .downloads
            .values()
            .map(|download| download.start_time + NEARBY_ONLY_DURATION)
            .filter(|time| *time > now);
        source_times.chain(distant_times).min()
    }
}
