//! Passes the time to the state machines, and starts the exchanges that are due.

use kvmesh_core::identity::NodeId;
use kvmesh_log::EntryId;
use kvmesh_log::sync::{MAX_OFFERED_ID_COUNT, Transmit};
use tokio::time::{Instant, timeout_at};

use super::calls::is_nearby;
use super::handle::Log;
use super::replica::get_time;

impl Log {
    pub(super) async fn run_driver(self) {
        loop {
            let nearby_peers = self.directory().list_nearby_peers();
            let is_nearby = |peer: &NodeId| is_nearby(&nearby_peers, peer);
            let is_congested = self.transport().is_congested();
            let now = get_time();
            let (transmits, queries, deadline) = {
                let replica = &mut *self.lock_replica();
                let poll_transmit = || replica.machine.poll_transmit(MAX_OFFERED_ID_COUNT, now);
                let transmits: Vec<_> = std::iter::from_fn(poll_transmit).collect();
                let poll_query = || replica.downloads.poll_query(is_nearby, is_congested, now);
                let queries: Vec<_> = std::iter::from_fn(poll_query).collect();
                let deadlines = [
                    replica.machine.poll_timeout(now),
                    replica.downloads.poll_timeout(now),
                ];
                (transmits, queries, deadlines.into_iter().flatten().min())
            };
            let platform = &self.inner.platform;
            for transmit in transmits {
                platform.spawn(self.clone().run_exchange(transmit));
            }
            for query in queries {
                let is_nearby = is_nearby(&query.peer);
                platform.spawn(self.clone().request_chunks(query, is_nearby));
            }
            let wakeup = self.inner.driver_wakeup.notified();
            match deadline {
                Some(deadline) => _ = timeout_at(Instant::from_std(deadline), wakeup).await,
                None => wakeup.await,
            }
        }
    }

    async fn run_exchange(self, transmit: Transmit<EntryId>) {
        match transmit {
            Transmit::Push { peer, ids } => {
                let is_acknowledged = self.push_entries(peer, &ids).await;
                self.lock_replica()
                    .machine
                    .finish_push(peer, is_acknowledged);
            }
            Transmit::Fetch { peer, ids } => {
                let result = self.fetch_offered_entries(peer, &ids).await;
                let machine = &mut self.lock_replica().machine;
                machine.cancel_fetch(peer, &ids);
                machine.finish_pull(peer, result.is_some(), get_time());
            }
            Transmit::List { peer } => {
                let policy = self.select_policy(&peer);
                let result = self.pull_entries(peer, policy, policy).await;
                let machine = &mut self.lock_replica().machine;
                machine.finish_pull(peer, result.is_some(), get_time());
            }
        }
        self.inner.driver_wakeup.notify_one();
    }
}
