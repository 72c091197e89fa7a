//! Sends and receives the chunks of blobs.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kvmesh_core::budget::BudgetLimit;
use kvmesh_core::codec::{decode, encode};
use kvmesh_core::identity::NodeId;
use kvmesh_log::sync::{
    BaseChoice, BlobSketch, Chunk, ChunkQuery, ChunkRequest, ChunkResponse, EncodedBlob,
    MAX_CHUNK_BYTES, MAX_WINDOW_SIZE, Request,
};
use kvmesh_log::{BlobRef, Entry, Key, Register, roster};
use kvmesh_platform::rate_limiter::RateLimiter;
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::handle::Log;
use super::replica::get_time;
use super::task_state::EncodingCache;
use crate::transport::{Priority, Responder, Service};

/// A late chunk is as useful as a timely one.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(24);
const MAX_CACHED_ENCODING_COUNT: usize = 16;
const MAX_REMEMBERED_BASE_COUNT: usize = 256;
/// The search for a similar blob reads at most this many, and remembers their sketches.
const MAX_SKETCH_READ_COUNT: usize = 32;
/// Of the 16 hashes in a sketch. Unrelated texts share fewer.
const MIN_COMMON_HASH_COUNT: usize = 3;

/// Per peer, in bytes of compressed blobs. The burst covers a joining box.
const ENCODING_LIMIT: BudgetLimit = BudgetLimit {
    burst: 32e6,
    refill_per_s: 20e3,
};

impl Default for EncodingCache {
    fn default() -> Self {
        Self {
            limiter: RateLimiter::new(ENCODING_LIMIT),
            encodings: VecDeque::new(),
            sketches: BTreeMap::new(),
        }
    }
}

impl EncodingCache {
    fn insert(&mut self, base: BaseChoice, encoding: EncodedBlob) {
        self.encodings.push_front((base, encoding));
        self.encodings.truncate(MAX_CACHED_ENCODING_COUNT);
    }
}

impl Log {
    pub(super) async fn request_chunks(self, query: ChunkQuery, is_nearby: bool) {
        let (transport, peer) = (self.transport(), query.peer);
        let priority = match (query.is_expedited, is_nearby) {
            (true, _) => Priority::Immediate,
            (false, true) => Priority::Deadline,
            (false, false) => Priority::DistantExpedited,
        };
        let permit = transport.acquire_permit(Some(&peer), priority).await;
        if !self.lock_replica().downloads.is_unsent(&query) {
            return;
        }
        let window_bytes = query.indices.len() * MAX_CHUNK_BYTES;
        transport.charge_permit(permit, window_bytes.min(query.blob.size_bytes as usize));
        let may_send = query.is_expedited || transport.pace_first_contact(peer).await;
        let loss_timeout = transport.get_loss_timeout(&peer);
        let is_current =
            self.lock_replica()
                .downloads
                .record_transmission(&query, loss_timeout, get_time());
        self.inner.driver_wakeup.notify_one();
        if !is_current || !may_send {
            return;
        }
        let request = Request::GetChunks(ChunkRequest {
            blob: query.blob,
            base: query.base,
            revocation_digest: self.directory().get_revocation_digest(),
            indices: query.indices,
        });
        let start_time = Instant::now();
        let response = transport
            .call(peer, Service::Log, &encode(&request), 1, RESPONSE_TIMEOUT)
            .await;
        let Some(response) = response.ok().and_then(|bytes| decode(&bytes).ok()) else {
            return;
        };
        let mut replica = self.lock_replica();
        let downloads = &mut replica.downloads;
        downloads.record_round_trip(&peer, start_time.elapsed());
        match response {
            ChunkResponse::Missing => downloads.handle_missing(peer, &query.blob),
            ChunkResponse::Withheld => downloads.handle_withheld(&query.blob, get_time()),
            ChunkResponse::Chunk(chunk) => {
                drop(replica);
                self.receive_chunk(peer, chunk);
            }
        }
        self.inner.driver_wakeup.notify_one();
    }

    pub(super) fn receive_chunk(&self, peer: NodeId, chunk: Chunk) {
        let encoding = self
            .lock_replica()
            .downloads
            .handle_chunk(peer, chunk, get_time());
        if let Some(encoding) = encoding {
            let task = self.clone().decode_blob(peer, encoding);
            self.inner.platform.spawn(task);
        }
        self.inner.driver_wakeup.notify_one();
    }

    async fn decode_blob(self, peer: NodeId, encoding: EncodedBlob) {
        let blob = encoding.blob();
        let base = match encoding.get_base() {
            Some(base) => self.read_for_peer(&base).await,
            None => Some(Bytes::new()),
        };
        let Some(bytes) = base.as_ref().and_then(|base| encoding.decode(base)) else {
            self.lock_replica()
                .downloads
                .reject_encoding(peer, &blob, base.is_none());
            return self.inner.driver_wakeup.notify_one();
        };
        {
            let bases = &mut self.lock_replica().similar_bases;
            bases.push_front((blob, encoding.get_base()));
            bases.truncate(MAX_REMEMBERED_BASE_COUNT);
        }
        (self.publications().tree.lock()).record_delivery(peer, get_time());
        self.insert_entries(Some(peer), &[], &[bytes]);
    }

    /// The first chunk is the response, so that its round trip does not include the others.
    pub(super) async fn send_chunks(
        self,
        peer: NodeId,
        request: ChunkRequest,
        responder: Responder,
    ) {
        if !self.has_blob(&request.blob) {
            return responder.respond(&encode(&ChunkResponse::Missing));
        }
        // The gate waits for imported closures, so they pass it. A base would reveal part of a text.
        let is_closure = request.base == BaseChoice::None
            && self.read(|register| {
                roster::iter_entries(register).any(|entry| entry.blob() == Some(request.blob))
            });
        if !is_closure
            && !self
                .directory()
                .admit_blob_request(&peer, request.revocation_digest)
        {
            return responder.respond(&encode(&ChunkResponse::Withheld));
        }
        if !is_closure && self.is_withheld(&request.blob) {
            responder.respond(&encode(&ChunkResponse::Withheld));
            // Without a request, the first read may be minutes away.
            return self.inner.currency.check_currency(false).await;
        }
        let Some(encoding) = self.encode_blob(peer, request.blob, request.base).await else {
            return responder.respond(&encode(&ChunkResponse::Missing));
        };
        (self.publications().tree.lock()).record_delivery(peer, get_time());
        let indices = request.indices.iter().take(MAX_WINDOW_SIZE);
        let mut chunks = indices.filter_map(|index| encoding.get_chunk(*index));
        if let Some(chunk) = chunks.next().or_else(|| encoding.get_chunk(0)) {
            responder.respond(&encode(&ChunkResponse::Chunk(chunk)));
        }
        for chunk in chunks {
            let payload = encode(&Request::Chunk(chunk));
            self.transport().send(peer, Service::Log, &payload);
        }
    }

    async fn encode_blob(
        &self,
        peer: NodeId,
        blob: BlobRef,
        choice: BaseChoice,
    ) -> Option<EncodedBlob> {
        let mut cache = self.inner.encodings.lock().await;
        let mut encodings = cache.encodings.iter();
        if let Some((_, encoding)) =
            encodings.find(|(other, encoding)| (*other, encoding.blob()) == (choice, blob))
        {
            return Some(encoding.clone());
        }
        cache
            .limiter
            .try_spend(peer, blob.size_bytes.into())
            .then_some(())?;
        let bytes = self.read_for_peer(&blob).await?;
        let base = match choice {
            BaseChoice::None => None,
            BaseChoice::Blob(base) => Some(base),
            BaseChoice::Similar => self.select_similar_blob(blob, &bytes, &mut cache).await,
        };
        let encoding = self.encode_with_base(bytes, base).await?;
        cache.insert(choice, encoding.clone());
        Some(encoding)
    }

    /// Counts the chunks in which the unpublished text `bytes` would travel. Without `base`, it
    /// searches a similar text.
    pub(super) async fn count_chunks(&self, bytes: Bytes, mut base: Option<BlobRef>) -> usize {
        if base.is_none() {
            let candidates = self.read(|register| list_base_candidates(register, u64::MAX));
            let mut cache = self.inner.encodings.lock().await;
            base = self.find_similar_blob(&bytes, candidates, &mut cache).await;
        }
        let encoding = self.encode_with_base(bytes, base).await;
        encoding.map_or(0, |encoding| encoding.count_chunks())
    }

    async fn encode_with_base(&self, bytes: Bytes, base: Option<BlobRef>) -> Option<EncodedBlob> {
        let base_bytes = match base {
            Some(base) => self.read_for_peer(&base).await,
            None => None,
        };
        let (sender, receiver) = oneshot::channel();
        self.inner
            .platform
            .spawner
            .spawn_blocking(Box::new(move || {
                _ = sender.send(EncodedBlob::encode(&bytes, &base_bytes.unwrap_or_default()));
            }));
        receiver.await.ok()
    }

    async fn read_for_peer(&self, blob: &BlobRef) -> Option<Bytes> {
        self.read_blob_for_sync(blob).await.ok()?
    }

    /// The origin of `blob` searches the published texts. Other boxes pass on its choice.
    async fn select_similar_blob(
        &self,
        blob: BlobRef,
        bytes: &[u8],
        cache: &mut EncodingCache,
    ) -> Option<BlobRef> {
        let mut candidates = {
            let replica = self.lock_replica();
            let mut bases = replica.similar_bases.iter();
            if let Some((_, base)) = bases.find(|(other, _)| *other == blob) {
                return *base;
            }
            let register = &replica.register;
            let entry = register.iter().find(|entry| entry.blob() == Some(blob))?;
            // The requester probably lacks later texts too.
            list_base_candidates(register, entry.body().issued_unix_ms)
        };
        candidates.retain(|other| *other != blob);
        self.find_similar_blob(bytes, candidates, cache).await
    }

    async fn find_similar_blob(
        &self,
        bytes: &[u8],
        candidates: Vec<BlobRef>,
        cache: &mut EncodingCache,
    ) -> Option<BlobRef> {
        if bytes.len() <= MAX_CHUNK_BYTES {
            return None;
        }
        cache.sketches.retain(|other, _| candidates.contains(other));
        let unread_blobs: Vec<_> = candidates
            .into_iter()
            .filter(|other| !cache.sketches.contains_key(other))
            .take(MAX_SKETCH_READ_COUNT)
            .collect();
        for other in unread_blobs {
            if let Some(other_bytes) = self.read_for_peer(&other).await {
                cache
                    .sketches
                    .insert(other, BlobSketch::compute(&other_bytes));
            }
        }
        let sketch = BlobSketch::compute(bytes);
        let scores = cache.sketches.iter();
        let scores =
            scores.map(|(other, other_sketch)| (sketch.count_common_hashes(other_sketch), *other));
        let (_, base) = scores
            .filter(|(count, _)| *count >= MIN_COMMON_HASH_COUNT)
            .max()?;
        Some(base)
    }
}

/// Returns the long published texts that were issued until `max_issued_unix_ms`.
fn list_base_candidates(register: &Register, max_issued_unix_ms: u64) -> Vec<BlobRef> {
    let is_earlier = |entry: &&Arc<Entry>| entry.body().issued_unix_ms <= max_issued_unix_ms;
    register
        .iter_keys(..)
        .filter(|key| matches!(key, Key::Template(_)))
        .filter_map(|key| register.get_effective(key).filter(is_earlier)?.blob())
        .filter(|blob| blob.size_bytes as usize > MAX_CHUNK_BYTES)
        .collect()
}
