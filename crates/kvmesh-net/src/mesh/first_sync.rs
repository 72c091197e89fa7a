//! Makes a request wait for the template check after a start, a pause or an outage, and answers
//! peers' checks.

use std::time::Duration;

use kvmesh_control::freshness::{CONVERGENCE_PERIOD, CheckTimes, POLL_INTERVAL};
use kvmesh_control::protocol::{
    Delegation, Request, TemplateQuery, TemplateResponse, encode_message,
};
use kvmesh_core::identity::NodeId;
use tokio::time::{Instant, sleep};

use super::handle::{MIN_CONGESTING_MEMBER_COUNT, Mesh};
use super::state::State;
use crate::transport::Service;

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
/// Every prompt must be answered, even if no check succeeds.
pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
/// Of a request for an unknown template in a large mesh.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(15);
/// Within this time of hearing a member, an isolated box has asked it.
const RECONNECTION_PERIOD: Duration = Duration::from_secs(3);
/// After a member that it hears has not responded, an isolated box expects none to for this long.
const UNRESPONSIVE_PERIOD: Duration = Duration::from_secs(30);

impl Mesh {
    /// Resolves once this box holds the confirmed records that it missed while it was down, paused
    /// or cut off, as far as reachable boxes hold them, or once it has reached no member for a
    /// minute. Takes at most a minute, and then returns false if this box knows that it lacks some,
    /// or its check has yet to ask members that may hold them.
    pub async fn wait_for_first_sync(&self) -> bool {
        let uncovered_time = {
            let freshness = &mut self.lock_state().freshness;
            // After SIGCONT, a request can run before the heartbeat's timer.
            if freshness.heartbeat_time.is_some() {
                freshness.record_heartbeat();
            }
            freshness.get_uncovered_time()
        };
        // A later pause hides only changes that are concurrent with the request.
        let Some(required_time) = uncovered_time else {
            return true;
        };
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        while self.poll_template_check(required_time) {
            if Instant::now() >= deadline {
                let freshness = &self.lock_state().freshness;
                return freshness.newer_peers.is_empty()
                    && (freshness.has_isolation_timed_out()
                        || freshness.has_provisional_result(required_time));
            }
            sleep(POLL_INTERVAL).await;
        }
        true
    }

    /// Call before refusing a request from `request_time` for an unknown template. In a large mesh,
    /// names and publications can be confirmed seconds before they arrive.
    pub async fn wait_for_recent_publication(
        &self,
        request_time: Instant,
        is_present: impl Fn() -> bool,
    ) {
        self.wait_for_first_merge(&is_present).await;
        let (publication_time, is_eager) = {
            let freshness = &self.lock_state().freshness;
            (freshness.publication_time, freshness.is_eager)
        };
        if self.get_members().len() < MIN_CONGESTING_MEMBER_COUNT || is_present() {
            return;
        }
        // Outside a series, a client that repeats a wrong name must not load the quorum.
        let may_catch_up = !is_eager
            && (publication_time.is_some_and(|time| time.elapsed() <= CONVERGENCE_PERIOD)
                || (self.lock_state().freshness.delegation_limiter)
                    .try_spend(self.local_id(), 1.0));
        let deadline = (request_time + REQUEST_TIMEOUT).min(Instant::now() + LOOKUP_TIMEOUT);
        let wait_until_present = async {
            while !is_present() && Instant::now() < deadline {
                sleep(HEARTBEAT_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            () = wait_until_present => {}
            Ok(()) = self.catch_up(), if may_catch_up => {}
        }
    }

    /// Starts a check if one is needed. Returns whether a request must wait for one that covers
    /// `required_time`.
    fn poll_template_check(&self, required_time: Instant) -> bool {
        let state = &mut *self.lock_state();
        let freshness = &state.freshness;
        if freshness.checked_time >= Some(required_time) || freshness.get_uncovered_time().is_none()
        {
            return false;
        }
        if !freshness.is_eager {
            self.start_member_search(state);
        }
        let freshness = &state.freshness;
        if freshness.has_isolation_timed_out() {
            let senders = (state.link_table.peers).list_recent_senders(RECONNECTION_PERIOD);
            return freshness.is_searching_members
                || (!senders.is_empty()
                    && (freshness.unresponsive_sender_time)
                        .is_none_or(|time| time.elapsed() > UNRESPONSIVE_PERIOD));
        }
        if !freshness.is_eager {
            self.start_required_check(state);
        }
        true
    }

    /// An isolated box first waits for a response to its periodic comparison.
    fn start_required_check(&self, state: &mut State) {
        if let Some(time) = state.freshness.get_uncovered_time()
            && !state.freshness.is_isolated
        {
            self.start_template_check(state, time);
        }
    }

    /// Makes this box check after every start, pause and outage, and never because of a request,
    /// whose time the packets would reveal. If all boxes did, a power cut would cost thrice the packets.
    pub fn check_templates_eagerly(&self) {
        self.lock_state().freshness.is_eager = true;
        let mesh = self.clone();
        self.inner.platform.spawn(async move {
            loop {
                mesh.start_required_check(&mut mesh.lock_state());
                mesh.start_member_search(&mut mesh.lock_state());
                sleep(HEARTBEAT_INTERVAL).await;
            }
        });
    }

    /// Whether this box has reached none of the other members for so long that it inserts texts
    /// that may be outdated.
    pub fn is_isolated(&self) -> bool {
        let state = self.lock_state();
        state.freshness.has_isolation_timed_out() && state.records.members().len() > 1
    }

    /// Replaces the minute after which an isolated box inserts its texts, for tests of a single box.
    pub fn set_isolation_timeout(&self, timeout: Duration) {
        self.lock_state().freshness.isolation_timeout = timeout;
    }

    pub(super) fn has_heard_member_since(&self, time: Instant) -> bool {
        !self.transport().peers().list_senders_since(time).is_empty()
    }

    /// Does nothing if a check is running.
    fn start_template_check(&self, state: &mut State, required_time: Instant) {
        if state.freshness.running_check.is_some() {
            return;
        }
        let own_time = state.freshness.required_time;
        let check = CheckTimes {
            start_time: Instant::now(),
            required_time: own_time.map_or(required_time, |time| time.max(required_time)),
        };
        state.freshness.running_check = Some(check);
        state.freshness.is_check_required = state.freshness.get_uncovered_time().is_some();
        if !state.has_synced {
            // Later publications arrive over the links.
            state.select_links_now();
        }
        let mesh = self.clone();
        self.inner.platform.spawn(async move {
            let result = mesh.check_templates(check).await;
            let delegating_peers = {
                let freshness = &mut mesh.lock_state().freshness;
                freshness.finish_check(check, result);
                std::mem::take(&mut freshness.delegating_peers)
            };
            let payload = encode_message(&Request::TemplateCheckEnded);
            for peer in delegating_peers {
                mesh.transport().send(peer, Service::Records, &payload);
            }
        });
    }

    fn send_provisional_result(&self, peer: NodeId) {
        let has_result = {
            let freshness = &self.lock_state().freshness;
            (freshness.running_check)
                .is_some_and(|check| freshness.provisional_time == Some(check.start_time))
        };
        if has_result {
            let payload = encode_message(&Request::ProvisionalCheckResult);
            self.transport().send(peer, Service::Records, &payload);
        }
    }

    pub(super) fn answer_template_query(
        &self,
        peer: NodeId,
        query: TemplateQuery,
    ) -> TemplateResponse {
        let observed_address = self.transport().get_peer_address(&peer);
        if query.delegation != Delegation::None {
            self.send_provisional_result(peer);
        }
        let state = &mut *self.lock_state();
        let running_time = state.reconciler.gate.start_time.elapsed();
        let required_time =
            Instant::now() - Duration::from_millis(query.max_age_ms).min(running_time);
        let is_verified = state.freshness.verified_time >= Some(required_time);
        if query.delegation == Delegation::Start
            && !is_verified
            && state.freshness.running_check.is_none()
            && state.freshness.delegation_limiter.try_spend(peer, 1.0)
        {
            self.start_template_check(state, required_time);
        }
        let is_checking = state.freshness.running_check.is_some();
        if query.delegation != Delegation::None && is_checking {
            state.freshness.delegating_peers.insert(peer);
        }
        let mut is_equal = query.digest == state.records.compute_confirmed_digest();
        if !is_equal && query.digest == state.compute_extended_digest() {
            // A difference makes `peer` sync, from which it learns its new address.
            let listed_ip = (state.records.members().get(&peer)).map(|member| member.address.ip());
            is_equal = listed_ip == observed_address.map(|address| address.ip());
            state.freshness.equal_query_time = Instant::now();
        }
        let may_serve = state.may_serve_records(&peer);
        let list_page = || match (is_equal, may_serve) {
            (true, _) => Default::default(),
            // A check sends the complement of its digest.
            _ if !query.digest == state.records.compute_confirmed_digest() => {
                state.list_own_record()
            }
            (false, true) => state.list_changes(),
            (false, false) => state.list_withheld_templates(None),
        };
        TemplateResponse {
            is_current: state.freshness.is_current(),
            verified_age_ms: (state.freshness.verified_time)
                .map(|time| time.elapsed().as_millis() as u64),
            is_checking,
            member_count: state.records.members().len() as u32,
            page: (may_serve || state.reconciler.gate.is_overdue(Instant::now())).then(list_page),
        }
    }

    /// Makes [`Mesh::wait_for_first_sync`] notice every pause, however soon after it a request
    /// runs. The caller spawns it, because its timer would dominate the cost of a long simulation.
    pub async fn detect_short_pauses(self) {
        loop {
            self.lock_state().freshness.record_heartbeat();
            sleep(HEARTBEAT_INTERVAL).await;
        }
    }
}
