//! Prunes the redundant pushes of an import, as Plumtree does.
//!
//! In a series of new templates, a box pushes each only over the links that carried one of the last
//! texts. The periodic comparisons reach a box that this misses. An edit always takes every link.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use kvmesh_core::identity::NodeId;

use crate::sync::Link;
use crate::{Entry, Key};

/// In a smaller zone, airtime limits an import, and the pushes take little of it.
const MIN_MEMBER_COUNT: usize = 200;
/// This many publications within [`SERIES_WINDOW`] make the next one part of a series.
const SERIES_LENGTH: usize = 2;
const SERIES_WINDOW: Duration = Duration::from_secs(300);
/// A text crosses a link within this time of its arrival at either end.
const DELIVERY_DURATION: Duration = Duration::from_secs(5);
/// A pruned link carries one in this many entries, which reattaches the boxes behind a failed one.
const PROBE_PERIOD: u8 = 32;

/// No box can answer with an outdated text for lack of such an entry, and a request for its name
/// makes a box read the quorum.
pub fn is_new_template(entry: &Entry) -> bool {
    let body = entry.body();
    matches!(body.key, Key::Template(_) | Key::StagedTemplate(_))
        && body.version == 1
        && entry.blob().is_some()
}

/// The times of the last new templates, newest first.
#[derive(Default)]
pub(super) struct SeriesDetector(VecDeque<Instant>);

impl SeriesDetector {
    /// Returns whether it is part of a series.
    pub fn record_publication(&mut self, member_count: usize, time: Instant) -> bool {
        let is_series = self.is_series(member_count, time);
        self.0.push_front(time);
        self.0.truncate(SERIES_LENGTH);
        is_series
    }

    /// The deliveries of simultaneous publications have yet to show a tree.
    fn is_series(&self, member_count: usize, now: Instant) -> bool {
        let age = self.get_start_time().map(|time| now - time);
        member_count >= MIN_MEMBER_COUNT
            && age.is_some_and(|age| (2 * DELIVERY_DURATION..SERIES_WINDOW).contains(&age))
    }

    fn get_start_time(&self) -> Option<Instant> {
        self.0.get(SERIES_LENGTH - 1).copied()
    }
}

#[derive(Default)]
pub struct DeliveryTree {
    arrivals: SeriesDetector,
    /// When a chunk was last requested from each peer, or by it.
    delivery_times: BTreeMap<NodeId, Instant>,
}

impl DeliveryTree {
    pub fn record_delivery(&mut self, peer: NodeId, now: Instant) {
        (self.delivery_times).retain(|_, time| now - *time < SERIES_WINDOW);
        self.delivery_times.insert(peer, now);
    }

    /// Call when entries for which [`is_new_template`] holds were added. Returns whether they are part of a series.
    pub fn record_arrival(&mut self, member_count: usize, now: Instant) -> bool {
        self.arrivals.record_publication(member_count, now)
    }

    /// Removes the `links` over which the `entries` of a peer need not be pushed.
    pub fn prune_links(
        &self,
        links: &mut Vec<Link>,
        entries: &[Arc<Entry>],
        member_count: usize,
        now: Instant,
    ) {
        if entries.iter().all(|entry| is_new_template(entry))
            && let Some(entry) = entries.first()
            && self.arrivals.is_series(member_count, now)
        {
            let start_time = self.arrivals.get_start_time();
            links.retain(|link| {
                self.delivery_times.get(&link.peer).copied() >= start_time
                    || (entry.id().0[0] ^ link.peer.0[0]).is_multiple_of(PROBE_PERIOD)
            });
        }
    }
}
