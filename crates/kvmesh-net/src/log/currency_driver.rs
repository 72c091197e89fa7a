//! Runs the reads that a box's [`CurrencyTracker`](kvmesh_log::currency::CurrencyTracker) asks for.

use std::future::pending;
use std::net::SocketAddr;
use std::time::Duration;

use futures::future::{OptionFuture, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use kvmesh_core::identity::NodeId;
use kvmesh_core::trace::Event;
use kvmesh_log::currency::{
    Currency, Read, ZoneRole, compute_substitute_count, is_read_conclusive, needs_join_address,
};
use kvmesh_log::zones::{Zone, is_zone_linked};
use kvmesh_log::{Key, ZoneId};
use tokio::time::{sleep, sleep_until, timeout};

use super::{Log, QUORUM_TIMEOUT, ReadOutcome};
use crate::transport::MIN_PROTOCOL_VERSION;

/// After this time without a quorum or a join address, other boxes may stand in for them.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
const FALLBACK_PEER_COUNT: usize = 3;
/// The nearest neighbors are within radio range, so 802.11s discovers no path to them.
const FALLBACK_CANDIDATE_COUNT: usize = 8;
/// A peer that became current more recently may have started together with this box.
const MIN_CURRENT_DURATION: Duration = Duration::from_secs(60);
const FALLBACK_RETRY_DELAY: Duration = Duration::from_secs(4);
/// Most reads have ended by then.
const FALLBACK_DELAY: Duration = Duration::from_millis(300);
/// After a long pause, the transport discards the packets that arrive within 10 ms.
const RESUMPTION_DELAY: Duration = Duration::from_millis(25);
/// For the third member of a set of three. It covers one lost request.
const THIRD_MEMBER_TIMEOUT: Duration = Duration::from_millis(1300);
const IDENTIFY_TIMEOUT: Duration = Duration::from_secs(6);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

pub(crate) struct CurrencyDriver {
    pub log: Log,
    pub join_addresses: Vec<SocketAddr>,
}

impl CurrencyDriver {
    pub async fn run(self) {
        let monitor = &self.log.inner.currency;
        let quorum_members = self.log.get_active_sets().collect_members();
        if quorum_members.contains(&self.log.local_id()) {
            (self.log.inner.platform).spawn(self.log.transport().clone().announce_path());
        }
        if self.log.zone() != ZoneId::FIRST {
            (self.log.inner.platform).spawn(Self::watch_zone_removal(self.log.clone()));
        }
        (self.log.inner.platform).spawn(Self::watch_first_set(self.log.clone()));
        (self.log.inner.platform).spawn(self.log.clone().poll_members());
        let mut running_read = None;
        let mut task = OptionFuture::default();
        loop {
            let update = monitor.wait_for_update();
            let member_count = self.log.directory().list_members().len();
            let has_yet_to_join = self.log.directory().has_yet_to_join();
            let role = self.get_role();
            let (read, deadline) = monitor.access_tracker(|tracker, now| {
                tracker.set_membership(member_count, has_yet_to_join);
                tracker.freshness.set_role(role, now);
                (tracker.poll_read(now), tracker.poll_timeout())
            });
            if read != running_read {
                running_read = read;
                task = read.map(|read| self.run_read(read).boxed().fuse()).into();
            }
            let timer = OptionFuture::from(deadline.map(|time| sleep_until(time.into())));
            tokio::select! {
                biased;
                () = update => {}
                Some(()) = timer => {}
                Some(()) = &mut task => {}
            }
        }
    }

    fn get_role(&self) -> ZoneRole {
        let (log, id) = (&self.log, self.log.local_id());
        let is_first_zone = log.zone() == ZoneId::FIRST;
        let first_zone = log.read(|register| Zone::from_register(register, ZoneId::FIRST));
        let members = log.directory().list_members();
        ZoneRole {
            is_first_zone,
            // The ages of all other zones count from those of the first one's gateways.
            is_renewing: log.get_active_sets().collect_members().contains(&id)
                || first_zone.is_some_and(|zone| zone.has_gateway(&id)),
            jitter: id.0[0],
            is_zone_upgraded: (members.iter())
                .all(|member| member.protocol_version > MIN_PROTOCOL_VERSION),
        }
    }

    /// Ends with the first set, because no entry removes all sets.
    async fn watch_first_set(log: Log) {
        let mut changes = log.subscribe();
        while !log.get_active_sets().is_named() {
            _ = changes.changed().await;
        }
        log.report_sets();
    }

    /// A removed zone gets no further change, like a box that is cut off.
    async fn watch_zone_removal(log: Log) {
        let (monitor, mut changes) = (&log.inner.currency, log.subscribe());
        while changes.changed().await.is_ok() {
            if monitor.is_current() && !log.read(|register| is_zone_linked(register, log.zone())) {
                monitor.update_tracker(|tracker, now| {
                    tracker.record_outage(now);
                    tracker.record_reconnection(now);
                });
            }
        }
    }

    async fn run_read(&self, read: Read) {
        let monitor = &self.log.inner.currency;
        if monitor.get_currency() == Currency::Resumed {
            sleep(RESUMPTION_DELAY).await;
        }
        let run_fallback = async {
            sleep(FALLBACK_DELAY).await;
            self.merge_with_current_peers().await;
            // If the network has just come up, the quorum responds to its next attempts.
            sleep(SILENCE_TIMEOUT - FALLBACK_DELAY).await;
            monitor.update_tracker(|tracker, now| tracker.record_fallback(read, now));
            pending().await
        };
        let outcome = tokio::select! {
            biased;
            outcome = self.read_with_join_addresses(read.is_urgent) => outcome,
            outcome = run_fallback, if read.is_urgent => outcome,
        };
        let outcome = self
            .wait_until_zone_is_linked(read)
            .await
            .unwrap_or(outcome);
        let complete_read = self.wait_for_third_member(outcome.clone(), read.is_urgent);
        let outcome = (timeout(THIRD_MEMBER_TIMEOUT, complete_read).await).unwrap_or(outcome);
        let is_conclusive = self.is_conclusive(&outcome);
        let mut peers = outcome.peers.into_keys();
        let peer = peers.find(|id| *id != self.log.local_id());
        self.log.directory().record_quorum_read(peer);
        let has_become_current = monitor.update_tracker(|tracker, now| {
            let was_current = tracker.currency() == Currency::Current;
            match is_conclusive {
                true => tracker.handle_read_result(read, &outcome.sets, now),
                false => tracker.handle_inconclusive_read(read, now),
            }
            !was_current && tracker.currency() == Currency::Current
        });
        self.log.report_sets();
        if has_become_current {
            (self.log.inner.platform.observer).record_event(Event::BecameCurrent);
        }
    }

    /// Boxes of 0.8.0 do not tell whether their logs are verified.
    fn is_conclusive(&self, outcome: &ReadOutcome) -> bool {
        is_read_conclusive(&outcome.sets, &outcome.peers) || !self.get_role().is_zone_upgraded
    }

    /// Repeats an inconclusive read whenever its missing members have responded or timed out.
    async fn wait_for_third_member(
        &self,
        mut outcome: ReadOutcome,
        is_urgent: bool,
    ) -> ReadOutcome {
        while !self.is_conclusive(&outcome) {
            let mut members = outcome.sets.collect_members();
            members.retain(|id| !outcome.peers.contains_key(id));
            let merges = join_all(members.into_iter().map(|id| self.log.merge_with(id)));
            tokio::join!(merges, sleep(POLL_INTERVAL));
            outcome = self.read_quorum(is_urgent).await;
        }
        outcome
    }

    /// Commands do not wait for a zone that is not linked, so its quorum may lack a confirmed change.
    /// Returns the outcome of another read, if that was the case.
    async fn wait_until_zone_is_linked(&self, read: Read) -> Option<ReadOutcome> {
        let (log, zone) = (&self.log, self.log.zone());
        let mut changes = log.subscribe();
        (!log.read(|register| is_zone_linked(register, zone))).then_some(())?;
        while !log.read(|register| is_zone_linked(register, zone)) {
            // The zone's entry arrives after the templates.
            if log.read(|register| !register.list_heads(&Key::Zone(zone)).is_empty()) {
                (log.inner.currency)
                    .update_tracker(|tracker, now| tracker.record_fallback(read, now));
            }
            _ = changes.changed().await;
        }
        Some(self.read_quorum(read.is_urgent).await)
    }

    /// Without a usable set, a read first needs the log of the box at a join address, or else those
    /// of other boxes that know no better set.
    async fn read_with_join_addresses(&self, is_urgent: bool) -> ReadOutcome {
        if !self.knows_usable_set() {
            let wait_for_usable_set = async {
                while !self.knows_usable_set() {
                    sleep(POLL_INTERVAL).await;
                }
            };
            let merge_with_other_boxes = async {
                loop {
                    sleep(SILENCE_TIMEOUT).await;
                    let member_count = self.log.directory().list_members().len();
                    let box_count = self.read_quorum(is_urgent).await.peers.len();
                    if box_count
                        >= compute_substitute_count(
                            member_count,
                            self.log.directory().is_last_box(),
                        )
                    {
                        return;
                    }
                }
            };
            tokio::select! {
                biased;
                () = wait_for_usable_set => {}
                () = self.merge_with_join_addresses() => {}
                () = merge_with_other_boxes => {}
            }
        }
        self.read_quorum(is_urgent).await
    }

    fn knows_usable_set(&self) -> bool {
        let member_count = self.log.directory().list_members().len();
        !needs_join_address(&self.log.get_active_sets(), member_count)
    }

    async fn read_quorum(&self, is_urgent: bool) -> ReadOutcome {
        loop {
            if let Ok(outcome) = self.log.read_quorum(QUORUM_TIMEOUT, is_urgent).await {
                return outcome;
            }
        }
    }

    /// Resolves after a merge with another box at a join address, or once all are this box's own.
    async fn merge_with_join_addresses(&self) {
        let merges = self
            .join_addresses
            .iter()
            .map(|address| self.merge_through(*address));
        FuturesUnordered::from_iter(merges)
            .any(|peer| std::future::ready(peer != self.log.local_id()))
            .await;
    }

    /// Returns the box at `address`, once this box has merged with it.
    async fn merge_through(&self, address: SocketAddr) -> NodeId {
        let transport = self.log.transport();
        loop {
            if let Some(peer) = transport.identify_peer(address, IDENTIFY_TIMEOUT).await {
                // A dual-stack `peer` would report this box's IPv6 address, which others may not reach.
                if address.is_ipv6() && self.join_addresses.iter().any(SocketAddr::is_ipv4) {
                    transport.discard_suggested_address(&peer);
                }
                if self.log.merge_with(peer).await.is_some() {
                    return peer;
                }
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Resolves after merges with three peers that have been current for a minute.
    async fn merge_with_current_peers(&self) {
        let merge_until_current = async |peer| loop {
            let state = self.log.merge_with(peer).await;
            // After a power cut, polling all neighbors would double the packets of the reads.
            let delay = state.map_or(FALLBACK_RETRY_DELAY, |state| {
                MIN_CURRENT_DURATION.saturating_sub(state.current_duration.unwrap_or_default())
            });
            if delay.is_zero() {
                return;
            }
            sleep(delay.max(FALLBACK_RETRY_DELAY)).await;
        };
        let candidates = self.log.list_likely_peers(FALLBACK_CANDIDATE_COUNT, &[]);
        let merges = FuturesUnordered::from_iter(candidates.into_iter().map(merge_until_current));
        if merges.take(FALLBACK_PEER_COUNT).count().await < FALLBACK_PEER_COUNT {
            pending().await
        }
    }
}
