//! Lets the boxes with sharing off share one member's quorum reads, at times that depend on no request.
//! See journal/bugs/P941-sharing-off-unknown-name-503.md.

use kvmesh_core::identity::NodeId;
use kvmesh_log::currency::{Freshness, MEMBER_POLL_INTERVAL, WithAges};
use kvmesh_log::sync::{Request, Summary};
use tokio::time::{Instant, sleep, timeout};

use super::calls::CallPolicy;
use super::handle::Log;

/// Once in this many polls, a box also tries an earlier member, so that few members keep reading.
const PROBE_PERIOD: usize = 10;

impl Log {
    /// Polls the first member that responds.
    pub(super) async fn poll_members(self) {
        let monitor = &self.inner.currency;
        let mut member_index = 0;
        for poll_count in 0_usize.. {
            loop {
                let update = monitor.wait_for_update();
                if monitor.access_tracker(|tracker, _| tracker.needs_polls()) {
                    break;
                }
                update.await;
            }
            let mut members = Vec::from_iter(self.get_active_sets().collect_members());
            members.retain(|id| !self.directory().is_revoked(id));
            member_index %= members.len().max(1);
            let probe_index = (poll_count / PROBE_PERIOD)
                .checked_rem(member_index)
                .filter(|_| poll_count.is_multiple_of(PROBE_PERIOD));
            let poll = async |index: Option<usize>| {
                self.poll_member(*members.get(index?)?).await.and(index)
            };
            let probe = timeout(MEMBER_POLL_INTERVAL, poll(probe_index));
            let (present_index, earlier_index, ()) =
                tokio::join!(poll(Some(member_index)), probe, sleep(MEMBER_POLL_INTERVAL));
            member_index =
                (earlier_index.ok().flatten().or(present_index)).unwrap_or(member_index + 1);
        }
    }

    async fn poll_member(&self, peer: NodeId) -> Option<()> {
        if peer == self.local_id() {
            self.inner.currency.update_freshness(Freshness::record_poll);
            return Some(());
        }
        let request_time = Instant::now();
        let WithAges::<Summary> { response, ages } =
            (self.call_peer(peer, &Request::Renew, CallPolicy::BACKGROUND_READ)).await?;
        self.handle_summary(peer, &response);
        self.handle_ages(&peer, &response, ages, request_time);
        Some(())
    }
}
