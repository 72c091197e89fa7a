//! Pings unreachable neighbors in turn.
//!
//! A box that restarts contacts its neighbors itself, so pings exist for partitions and pauses.
//! Those usually end for many neighbors at once, so one recovery causes a ping to all the others.

use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::identity::NodeId;
use rand::RngExt;
use tokio::time::{Instant, sleep, timeout_at};

use super::Shared;
use super::messages::Message;

/// A neighbor that has just timed out may only be lossy.
const SHORT_OUTAGE_PING_INTERVAL: Duration = Duration::from_secs(1);
const SHORT_OUTAGE: Duration = Duration::from_secs(4);
/// Leaves 15 pings within 30 s, because a lossy path must deliver both a ping and its pong.
const PING_INTERVAL: Duration = Duration::from_secs(2);
/// Each neighbor gets two pings within the 30 s in which a catalog must be current.
const PING_CYCLE: Duration = Duration::from_secs(14);
/// Once every unreachable neighbor has been so for `LONG_OUTAGE`, each gets one ping in that time.
const LONG_OUTAGE_PING_CYCLE: Duration = Duration::from_secs(22);
const LONG_OUTAGE: Duration = Duration::from_secs(600);
/// After this time a neighbor's slot goes to another peer.
const MAX_OUTAGE: Duration = Duration::from_secs(6 * 3600);
/// A recovery pings all unreachable neighbors this often, because a ping may be lost.
const SWEEP_COUNT: usize = 4;
const SWEEP_INTERVAL: Duration = Duration::from_secs(2);

pub async fn retry_unreachable_neighbors(shared: Arc<Shared>) {
    let mut rng = shared.platform.fork_rng();
    let mut last_pinged = NodeId::default();
    loop {
        let Some(latest_timeout) = shared.state.lock().unreachable.values().max().copied() else {
            shared.state.lock().has_recovery = false;
            shared.recovery_wakeup.notified().await;
            continue;
        };
        let count = shared.state.lock().unreachable.len().max(1) as u32;
        let interval = match latest_timeout.elapsed() {
            outage if outage < SHORT_OUTAGE => SHORT_OUTAGE_PING_INTERVAL.min(PING_CYCLE / count),
            outage if outage < LONG_OUTAGE => PING_INTERVAL.min(PING_CYCLE / count),
            _ => LONG_OUTAGE_PING_CYCLE / count,
        };
        let deadline = Instant::now() + interval.mul_f64(rng.random_range(0.9..1.1));
        if wait_for_recovery(&shared, deadline).await {
            for _ in 0..SWEEP_COUNT {
                shared.state.lock().has_recovery = false;
                for id in list_unreachable(&shared) {
                    shared.send(id, &Message::Ping);
                }
                sleep(SWEEP_INTERVAL).await;
            }
            continue;
        }
        let unreachable = list_unreachable(&shared);
        if let Some(&id) = unreachable
            .iter()
            .find(|id| **id > last_pinged)
            .or(unreachable.first())
        {
            last_pinged = id;
            shared.send(id, &Message::Ping);
            let since = shared.state.lock().unreachable.get(&id).copied();
            if since.is_some_and(|since| since.elapsed() > MAX_OUTAGE) {
                shared.forget_peer(&id);
            }
        }
    }
}

/// Returns whether a neighbor recovered before `deadline`.
async fn wait_for_recovery(shared: &Shared, deadline: Instant) -> bool {
    while !shared.state.lock().has_recovery {
        if timeout_at(deadline, shared.recovery_wakeup.notified())
            .await
            .is_err()
        {
            return false;
        }
    }
    true
}

fn list_unreachable(shared: &Shared) -> Vec<NodeId> {
    shared.state.lock().unreachable.keys().copied().collect()
}
