//! Makes a request wait for the template check after a start or a pause, and answers peers' checks.

use std::time::Duration;

use kvmesh_control::freshness::{CONVERGENCE_PERIOD, CheckTimes, POLL_INTERVAL};
use kvmesh_control::protocol::{
    Delegation, ListResponse, Request, TemplateQuery, TemplateResponse, encode_message,
};
use kvmesh_core::identity::NodeId;
use kvmesh_records::Topic;
use tokio::time::{Instant, sleep};

use super::handle::Mesh;
use super::state::State;
use crate::transport::Service;

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);

impl Mesh {
    /// Resolves once this box holds the published templates that it missed while it was down or
    /// paused, as far as reachable boxes hold them. Takes at most 2 s if no member is heard.
    pub async fn wait_for_first_sync(&self) {
        while self.poll_template_check() {
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Starts a check if one is needed. Returns whether a request must wait for it.
    fn poll_template_check(&self) -> bool {
        let (required_time, is_isolated) = {
            let freshness = &mut self.lock_state().freshness;
            // After SIGCONT, a request can run before the heartbeat's timer.
            if freshness.heartbeat_time.is_some() {
                freshness.record_heartbeat();
            }
            match freshness.required_time {
                Some(time) if !freshness.is_current() || time.elapsed() < CONVERGENCE_PERIOD => {
                    (time, freshness.is_isolated)
                }
                _ => return false,
            }
        };
        if is_isolated && !self.has_heard_member_since(required_time) {
            return false;
        }
        self.start_template_check(&mut self.lock_state(), required_time);
        true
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

    pub(super) fn answer_template_query(
        &self,
        peer: NodeId,
        query: TemplateQuery,
    ) -> TemplateResponse {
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
        let is_different = query.digest != state.records.compute_template_digest();
        let templates = (state.records.iter_topic(Topic::Template)).filter(|_| is_different);
        TemplateResponse {
            is_current: state.freshness.is_current(),
            verified_age_ms: (state.freshness.verified_time)
                .map(|time| time.elapsed().as_millis() as u64),
            is_checking,
            member_count: state.records.members().len() as u32,
            page: (state.may_serve_records(&peer)).then(|| ListResponse::create_page(templates)),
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
