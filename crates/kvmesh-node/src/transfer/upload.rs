//! Serves saved and staged shared blocks to members, a few at a time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use derive_new::new;
use kvmesh_core::attestation::Certificate;
use kvmesh_core::block::{SLICE_TOKENS, get_slice_range};
use kvmesh_core::budget::BudgetLimit;
use kvmesh_core::codec::{decode, encode};
use kvmesh_core::identity::NodeId;
use kvmesh_core::key::MAX_TEMPLATE_BLOCKS;
use kvmesh_core::key::{BlockKey, Scope};
use kvmesh_core::trace::Event;
use kvmesh_net::transport::{Stream, TransportError};
use kvmesh_platform::Deferral;
use kvmesh_platform::rate_limiter::RateLimiter;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::timeout;

use super::messages::{Request, Response, STALL_TIMEOUT, SliceRange};
use crate::cache::BlockCache;
use crate::environment::Environment;
use crate::templates::TemplateRegistry;
use crate::trust::Trust;
use crate::trust::certification::Certifier;

/// The windows of three uploads fit a link's queue, so that summary deltas still get through.
const MAX_UPLOAD_COUNT: usize = 3;
/// Streams that are open for any reason, including refusals.
const MAX_STREAM_COUNT: usize = 64;
const MAX_MEMBER_STREAM_COUNT: usize = 8;
/// Leaves an upload for the others. A requester's cancelled stream may overlap its next one.
const MAX_MEMBER_UPLOAD_COUNT: usize = MAX_UPLOAD_COUNT - 1;
const MAX_REQUEST_BYTES: usize = 64 + 36 * MAX_TEMPLATE_BLOCKS;
/// A requester that takes longer than this for one slice loses its upload.
const SLICE_TIMEOUT: Duration = Duration::from_secs(10);
/// Tokens for one member: a few whole contexts at once, then a block a minute.
const MEMBER_LIMIT: BudgetLimit = BudgetLimit {
    burst: 65_536.0,
    refill_per_s: 4.0,
};
/// A block is read and verified whole, even for an empty range.
const BLOCK_READ_COST_TOKENS: f64 = 16.0;

#[derive(new)]
pub struct Uploader {
    env: Arc<Environment>,
    templates: Arc<TemplateRegistry>,
    trust: Arc<Trust>,
    cache: Arc<BlockCache>,
    certifier: Arc<Certifier>,
}

struct UploadServer {
    uploader: Arc<Uploader>,
    upload_slots: Semaphore,
    member_budgets: Mutex<RateLimiter<NodeId>>,
}

impl Uploader {
    pub async fn run_upload_server(self: Arc<Self>, mut streams: mpsc::Receiver<Stream>) {
        let server = Arc::new(UploadServer {
            uploader: self,
            upload_slots: Semaphore::new(MAX_UPLOAD_COUNT),
            member_budgets: Mutex::new(RateLimiter::new(MEMBER_LIMIT)),
        });
        let stream_slots = Arc::new(Semaphore::new(MAX_STREAM_COUNT));
        let mut members = BTreeMap::<NodeId, Arc<Semaphore>>::new();
        while let Some(mut stream) = streams.recv().await {
            // Each of a member's streams holds a reference to the semaphore of its uploads.
            members.retain(|_, upload_slots| Arc::strong_count(upload_slots) > 1);
            let member_slots = (members.entry(stream.peer()))
                .or_insert_with(|| Arc::new(Semaphore::new(MAX_MEMBER_UPLOAD_COUNT)));
            if Arc::strong_count(member_slots) > MAX_MEMBER_STREAM_COUNT {
                continue;
            }
            let member_slots = member_slots.clone();
            let Ok(stream_slot) = stream_slots.clone().try_acquire_owned() else {
                continue;
            };
            let task_server = server.clone();
            server.uploader.env.platform.spawn(async move {
                if task_server
                    .serve_stream(&mut stream, &member_slots)
                    .await
                    .is_some()
                {
                    let _ = timeout(SLICE_TIMEOUT, stream.finish()).await;
                }
                drop(stream_slot);
            });
        }
    }
}

impl UploadServer {
    /// Returns `None` if the stream failed or was cancelled.
    async fn serve_stream(&self, stream: &mut Stream, member_slots: &Semaphore) -> Option<()> {
        let (uploader, requester) = (&self.uploader, stream.peer());
        let frame = timeout(
            SLICE_TIMEOUT,
            stream.read_frame(MAX_REQUEST_BYTES, STALL_TIMEOUT),
        )
        .await
        .ok()?
        .ok()??;
        let Request {
            needs_certificate,
            lookup_id,
            max_upload_count,
            ranges,
        } = decode(&frame).ok()?;
        uploader.env.record_event(Event::LookupReceived {
            requester,
            lookup_id,
            keys: ranges.iter().map(|range| range.key).collect(),
        });
        let upload_count = MAX_UPLOAD_COUNT - self.upload_slots.available_permits();
        let is_over_budget = self.member_budgets.lock().is_exhausted(&requester);
        let is_admitted = upload_count <= usize::from(max_upload_count) && !is_over_budget;
        let slots = self
            .upload_slots
            .try_acquire()
            .ok()
            .zip(member_slots.try_acquire().ok());
        let Some(_slots) = slots.filter(|_| is_admitted) else {
            uploader.env.lock_status().refused_upload_count += 1;
            let other_holder = self.find_other_holder(&ranges.first()?.key, requester);
            return write_frame(stream, encode(&Response::Busy { other_holder }).into()).await;
        };
        let _deferral = Deferral::new(&uploader.env.block_transfer_count);
        let mut sent_certificate: Option<Certificate> = None;
        for range in ranges {
            // A block without a certificate is withdrawn, or not signed yet.
            let id = uploader.cache.find_held_block(&range.key).filter(|id| {
                id.scope == Scope::Shared
                    && !(uploader.env.policy.attests
                        && uploader
                            .templates
                            .library()
                            .list_certificates(id)
                            .is_empty())
            });
            let certificate = (id.filter(|_| needs_certificate))
                .and_then(|id| uploader.trust.find_certificate(&id));
            let is_served = id.is_some() && certificate.is_some() == needs_certificate;
            if let Some(id) = uploader
                .cache
                .find_held_block(&range.key)
                .filter(|_| !is_served)
            {
                uploader.certifier.repair_block(&id);
            }
            if let Some(certificate) =
                certificate.filter(|new| sent_certificate.as_ref() != Some(new))
            {
                sent_certificate = Some(certificate.clone());
                write_frame(stream, encode(&Response::Certificate(certificate)).into()).await?;
            }
            if !is_served || !self.send_range(stream, range).await? {
                return write_frame(stream, encode(&Response::Missing).into()).await;
            }
        }
        Some(())
    }

    /// Returns whether this box has the block.
    async fn send_range(&self, stream: &mut Stream, range: SliceRange) -> Option<bool> {
        let uploader = &self.uploader;
        (self.member_budgets.lock()).spend(stream.peer(), BLOCK_READ_COST_TOKENS);
        let Some(block) = uploader.cache.read_held_block(&range.key).await else {
            return Some(false);
        };
        write_frame(
            stream,
            encode(&Response::Header(Box::new((**block.header()).clone()))).into(),
        )
        .await?;
        let padding = Bytes::from(vec![
            0;
            SLICE_TOKENS
                * uploader.env.model_info.padding_bytes_per_token
        ]);
        for slice_index in (usize::from(range.start)..usize::from(range.end)).rev() {
            let bytes = block.slices().get(slice_index)?.bytes().clone();
            let token_count = get_slice_range(block.id(), slice_index).len();
            let padding_bytes = token_count * uploader.env.model_info.padding_bytes_per_token;
            uploader.env.lock_status().uploaded_bytes += (bytes.len() + padding_bytes) as u64;
            self.member_budgets
                .lock()
                .spend(stream.peer(), token_count as f64);
            write_frame(stream, bytes).await?;
            if padding_bytes > 0 {
                write_frame(stream, padding.slice(..padding_bytes)).await?;
            }
        }
        Some(true)
    }

    fn find_other_holder(&self, key: &BlockKey, requester: NodeId) -> Option<NodeId> {
        let holders = self.uploader.env.find_holders(key.to_key_hash());
        let mut neighbors = self
            .uploader
            .env
            .list_neighbor_rates()
            .into_iter()
            .map(|(neighbor, _)| neighbor);
        neighbors.find(|neighbor| *neighbor != requester && holders.contains(neighbor))
    }
}

async fn write_frame(stream: &mut Stream, frame: Bytes) -> Option<()> {
    let result: Result<(), TransportError> = timeout(SLICE_TIMEOUT, stream.write_frame(frame))
        .await
        .ok()?;
    result.ok()
}
