//! A box's part in pacing the publications of its zone: it measures them, and reserves their slots.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kvmesh_core::codec::{decode, encode};
use kvmesh_core::digest::Digest;
use kvmesh_core::identity::NodeId;
use kvmesh_log::publications::{
    ChannelEstimate, DeliveryTree, PublicationClass, Schedule, SignedTicket, Ticket, TicketQueue,
    ZoneCapacity, is_new_template,
};
use kvmesh_log::sync::Request;
use kvmesh_log::zones::list_zones;
use kvmesh_log::{BlobRef, Entry, Key};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::handle::Log;
use super::replica::get_time;
use crate::transport::{MIN_PROTOCOL_VERSION, Service};

/// The members that keep a zone's schedule. Any two reservations have one in common, although
/// another is down.
const SCHEDULER_COUNT: usize = 3;
/// Of a request to a scheduler.
const RETRY_INTERVAL: Duration = Duration::from_millis(350);

#[derive(Default)]
pub(crate) struct PublicationState {
    pub queue: Mutex<TicketQueue>,
    /// When this box last received an entry of the operator.
    pub change_time: Mutex<Option<Instant>>,
    pub(super) tree: Mutex<DeliveryTree>,
    schedule: Mutex<Schedule>,
    channel_estimate: Mutex<Option<ChannelEstimate>>,
    ticket_count: AtomicU64,
}

impl Log {
    pub(crate) fn publications(&self) -> &PublicationState {
        &self.inner.publications
    }

    /// Call when `entries` of the operator were added.
    pub(super) fn record_operator_entries(&self, entries: &[&Arc<Entry>], member_count: usize) {
        let state = self.publications();
        *state.change_time.lock() = Some(Instant::now());
        let is_series = entries.iter().any(|entry| is_new_template(entry))
            && (state.tree.lock()).record_arrival(member_count, get_time());
        if is_series {
            self.directory().record_import();
        }
    }

    /// Until the first call, only packets limit the publications.
    pub fn set_channel_estimate(&self, estimate: ChannelEstimate) {
        *self.publications().channel_estimate.lock() = Some(estimate);
    }

    /// Describes a change of `key` with the texts `blobs`. Without any, it is a removal.
    pub(crate) async fn create_ticket(&self, key: Key, blobs: &[Bytes]) -> Ticket {
        let mut keys = vec![key];
        if let Key::Template(name) | Key::StagedTemplate(name) = key {
            keys = vec![key, Key::Template(name), Key::StagedTemplate(name)];
        }
        let history: Vec<_> = self.read(|register| {
            let entries = keys.iter().flat_map(|key| register.list_history(key));
            entries.map(|entry| entry.blob()).collect()
        });
        let base = history.iter().flatten().find(|blob| self.has_blob(blob));
        let mut chunk_count = 0;
        for bytes in blobs {
            if !self.has_blob(&BlobRef::compute(bytes)) {
                chunk_count += self.count_chunks(bytes.clone(), base.copied()).await;
            }
        }
        let number = (self.publications().ticket_count).fetch_add(1, Ordering::Relaxed);
        let digest = Digest::compute(&encode(&(self.local_id(), self.get_digest(), key, number)));
        Ticket {
            id: u64::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes")),
            class: match (blobs.is_empty(), history.is_empty()) {
                (true, _) => PublicationClass::Removal,
                (false, false) => PublicationClass::Edit,
                (false, true) => PublicationClass::Addition,
            },
            chunk_count: chunk_count.try_into().unwrap_or(u8::MAX),
        }
    }

    /// Returns how long the publication of `ticket` must wait for this zone. A scheduler that does
    /// not respond within `response_timeout` is ignored, because this box keeps a schedule too.
    pub(crate) async fn reserve_in_zone(
        &self,
        ticket: SignedTicket,
        response_timeout: Duration,
    ) -> Duration {
        let (request_time, mut delay) = (Instant::now(), self.reserve_slot(ticket));
        let payload = &encode(&Request::ReserveSlot(ticket));
        let attempt_count = response_timeout.div_duration_f64(RETRY_INTERVAL).ceil() as u32;
        let call_scheduler = |peer| async move {
            let transport = self.transport();
            let call = transport.call(peer, Service::Log, payload, attempt_count, response_timeout);
            decode::<Duration>(&call.await.ok()?).ok()
        };
        let _exemption = self.transport().create_breaker_exemption();
        let schedulers = self.list_schedulers().into_iter();
        let calls = FuturesUnordered::from_iter(schedulers.map(call_scheduler));
        let majority = calls.len() / 2 + 1;
        let mut delays = std::pin::pin!(calls.filter_map(std::future::ready).take(majority));
        let receive_delays = async {
            while let Some(other) = delays.next().await {
                delay = delay.max(other);
            }
        };
        _ = timeout(response_timeout, receive_delays).await;
        delay.saturating_sub(request_time.elapsed())
    }

    /// The quorum set comes first, because commands replace its dead members.
    fn list_schedulers(&self) -> Vec<NodeId> {
        let set_members = self.get_active_sets().collect_members();
        let members = self.directory().list_members();
        let mut ids: Vec<_> = (members.iter())
            .filter(|member| member.protocol_version > MIN_PROTOCOL_VERSION)
            .map(|member| member.id)
            .collect();
        ids.sort_by_key(|id| !set_members.contains(id));
        ids.truncate(SCHEDULER_COUNT);
        ids
    }

    /// Returns the wait according to this box's own schedule, or none for a forged `ticket`.
    pub(super) fn reserve_slot(&self, ticket: SignedTicket) -> Duration {
        let Some(ticket) = ticket.verify(&self.operator_key()) else {
            return Duration::ZERO;
        };
        let capacity = self.measure_capacity();
        (self.publications().schedule.lock()).reserve_slot(ticket, &capacity, get_time())
    }

    pub(crate) fn measure_capacity(&self) -> ZoneCapacity {
        let members = self.directory().list_members();
        let old_members =
            (members.iter()).filter(|member| member.protocol_version <= MIN_PROTOCOL_VERSION);
        ZoneCapacity {
            member_count: members.len(),
            zone_count: self.read(list_zones).len().max(1),
            flooding_share: old_members.count() as f64 / members.len().max(1) as f64,
            advertisement_load: self.directory().compute_advertisement_load(),
            channel: *self.publications().channel_estimate.lock(),
        }
    }
}
