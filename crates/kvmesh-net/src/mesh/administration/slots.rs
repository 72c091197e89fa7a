//! Makes the publications of this box's commands wait for their slots in every zone.

use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, join_all};
use kvmesh_core::codec::encode;
use kvmesh_core::identity::NodeId;
use kvmesh_log::ZoneId;
use kvmesh_log::publications::{SignedTicket, TicketQueue};
use kvmesh_log::sync::MAX_CHUNK_BYTES;
use kvmesh_log::zones::Zone;
use kvmesh_records::MAX_TEMPLATE_BYTES;
use tokio::time::{Instant, timeout};

use crate::mesh::handle::Mesh;
use crate::operator::{ChangeError, Request, Response, SlotWait, list_other_zones};
use crate::transport::MIN_PROTOCOL_VERSION;

/// Of the reservations while others are publishing.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(6);
/// The same after a quiet period, so that a silent scheduler or zone hardly delays a single edit.
const QUIET_RESERVATION_TIMEOUT: Duration = Duration::from_secs(1);
/// The earlier slots are unused if no entry of the operator has arrived for this long, nor
/// within the cost of the largest text in this zone.
const UNUSED_SLOT_TIMEOUT: Duration = Duration::from_secs(300);
/// The first entry of an earlier slot arrives within this time of the reservation.
const FIRST_ENTRY_TIMEOUT: Duration = Duration::from_secs(20);

impl Mesh {
    /// Returns `None` once the publication of `signed_ticket` may be submitted.
    pub(super) async fn poll_slot(
        &self,
        signed_ticket: SignedTicket,
    ) -> Result<Option<SlotWait>, ChangeError> {
        let ticket = (signed_ticket.verify(&self.operator_key()))
            .ok_or_else(|| ChangeError::create_refusal("the operator has not signed the ticket"))?;
        let state = self.log().publications();
        let get_time = || Instant::now().into_std();
        let (earlier_count, mut reservation) = state.queue.lock().insert_ticket(ticket, get_time());
        if earlier_count == 0 && reservation.is_none() {
            (state.queue.lock()).set_poll_time(ticket, get_time() + RESERVATION_TIMEOUT);
            let delay = self.reserve_in_site(signed_ticket).await;
            reservation = Some((get_time(), delay));
            (state.queue.lock()).set_reservation(ticket, get_time(), delay);
        }
        let mut delay = Duration::ZERO;
        if let Some((time, reserved_delay)) = reservation {
            // So neither interrupted commands nor a dishonest scheduler can block a publication.
            let max_delay = (self.get_remaining_activity())
                .max(FIRST_ENTRY_TIMEOUT.saturating_sub(get_time() - time));
            delay = max_delay.min(reserved_delay.saturating_sub(get_time() - time));
        }
        let mut queue = state.queue.lock();
        if earlier_count == 0 && delay.is_zero() {
            queue.remove_ticket(ticket);
            return Ok(None);
        }
        let poll_interval = TicketQueue::compute_poll_interval(earlier_count, delay);
        queue.set_poll_time(ticket, get_time() + poll_interval);
        Ok(Some(SlotWait {
            earlier_count,
            delay,
            poll_interval,
        }))
    }

    /// Returns the time until [`UNUSED_SLOT_TIMEOUT`] expires.
    fn get_remaining_activity(&self) -> Duration {
        let change_time = *self.log().publications().change_time.lock();
        change_time.map_or(Duration::ZERO, |time| {
            let max_chunk_count = MAX_TEMPLATE_BYTES.div_ceil(MAX_CHUNK_BYTES) as u8;
            let max_cost = (self.log().measure_capacity()).compute_cost(max_chunk_count, false);
            (UNUSED_SLOT_TIMEOUT.max(max_cost)).saturating_sub(time.elapsed())
        })
    }

    /// Returns the longest wait of any zone that responds.
    async fn reserve_in_site(&self, ticket: SignedTicket) -> Duration {
        let (log, gateway, request_time) = (self.log(), &self.gateway(), Instant::now());
        let site_timeout = match self.get_remaining_activity().is_zero() {
            true => QUIET_RESERVATION_TIMEOUT,
            false => RESERVATION_TIMEOUT,
        };
        let request = Request::ReserveSlot {
            ticket,
            timeout: site_timeout / 2,
        };
        let request = &Bytes::from(encode(&request));
        let reserve_remotely = |zone: ZoneId| async move {
            // A box of 0.8.0 can neither relay the request nor answer it.
            let mut excluded_ids = self.list_old_gateways();
            loop {
                let route = gateway.find_route(zone, &excluded_ids).await.ok()?;
                match gateway.forward_request(route, request.clone()).await {
                    Ok(Response::Delay(delay)) => return delay.checked_add(request_time.elapsed()),
                    _ if excluded_ids.contains(&route.gateway_id) => return None,
                    _ => excluded_ids.push(route.gateway_id),
                }
            }
        };
        let zones = log.read(|register| list_other_zones(register, log.zone()));
        let linked_zones = zones.iter().filter(|(_, zone)| zone.is_linked);
        let remote_delays =
            join_all(linked_zones.map(|(id, _)| timeout(site_timeout, reserve_remotely(*id))));
        let local_delay = async {
            let delay = log.reserve_in_zone(ticket, site_timeout / 2).await;
            delay.saturating_add(request_time.elapsed())
        };
        let (local_delay, remote_delays) = join(local_delay, remote_delays).await;
        let remote_delays = remote_delays.into_iter().flatten().flatten();
        (remote_delays.fold(local_delay, Duration::max)).saturating_sub(request_time.elapsed())
    }

    fn list_old_gateways(&self) -> Vec<NodeId> {
        let log = self.log();
        let zone = log.read(|register| Zone::from_register(register, log.zone()));
        let is_old = |id: &NodeId| {
            (self.get_member(id))
                .is_some_and(|member| member.protocol_version <= MIN_PROTOCOL_VERSION)
        };
        zone.unwrap_or_default()
            .iter_gateway_ids()
            .filter(is_old)
            .collect()
    }

    /// Answers the command of another zone.
    pub(super) async fn reserve_for_zone(
        &self,
        ticket: SignedTicket,
        timeout: Duration,
    ) -> Duration {
        (self
            .log()
            .reserve_in_zone(ticket, timeout.min(RESERVATION_TIMEOUT)))
        .await
    }
}
