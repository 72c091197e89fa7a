//! Finds and downloads the confirmed records that this box missed.
//!
//! The box queries a sample of members. If most are current, the mesh was up and they have every
//! template. Otherwise any three boxes may be the only holders, so all members must be queried. The
//! box delegates that to two coordinators with lower IDs, which do the same, so only the two lowest
//! reachable IDs query all. In a large mesh, most coordinators are neighbors. If three members are
//! silent, they get a minute to respond, because they or their part of the network may start later.
//! See journal/template-freshness.md.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kvmesh_control::backoff::Backoff;
use kvmesh_control::freshness::{CheckResult, CheckTimes, Freshness, MIN_PAUSE, POLL_INTERVAL};
use kvmesh_control::protocol::{
    Delegation, Request, TemplateQuery, TemplateResponse, decode_message, encode_message,
};
use kvmesh_core::identity::NodeId;
use kvmesh_records::REPLICA_COUNT;
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::calls::RetryPolicy;
use super::handle::{MIN_CONGESTING_MEMBER_COUNT, Mesh};
use super::template_download::TemplateDownloader;
use crate::transport::{Priority, RetryStep, Service};

/// Half are neighbors, which are cheap, and half random members, which rarely share their outage.
const SAMPLE_SIZE: usize = 8;
/// With two, no single box can withhold a template.
const COORDINATOR_COUNT: usize = 2;
/// The unreachable lower IDs that are queried again while coordinators are lacking. Congested relays
/// look like dead coordinators, and a query of all members would keep the relays congested.
const MAX_RETRIED_COUNT: usize = 5;
/// The concurrent queries after the sample. Each one that leaves the window widens it by one.
const MIN_WINDOW_SIZE: usize = 3;
const MAX_WINDOW_SIZE: usize = 32;
/// An unanswered query leaves the window after this time, on an idle channel.
const WINDOW_TIMEOUT: Duration = Duration::from_millis(200);
/// In a large mesh, while no query gets a response.
const QUERIES_PER_PROBE: usize = 8;
const PROBE_TIMEOUT: Duration = Duration::from_secs(8);
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(50);
const ATTEMPT_COUNT: u32 = 3;
/// For all attempts of a query, on an idle channel.
const QUERY_TIMEOUT: Duration = Duration::from_secs(1);
/// Between two queries of a coordinator that will report the end of its check, unless it fails.
const COORDINATOR_POLL_INTERVAL: Duration = Duration::from_secs(4);
/// A starting peer withholds its templates until it has a synced peer, and may never get one.
const WITHHOLDING_TIMEOUT: Duration = Duration::from_secs(5);
/// Until then, a check that has enough reports still waits for its downloads.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(10);
/// In a large mesh, current boxes have a publication this long after its confirmation.
const PROPAGATION_TIME: Duration = Duration::from_secs(4);
/// A check that hears no member ends after this time, and starts again after the next response.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
/// Between two repeated queries of silent members.
const LATE_PEER_QUERY_INTERVAL: Duration = Duration::from_millis(250);
/// After a power cut, a download can take half a minute.
const CHECK_TIMEOUT: Duration = Duration::from_secs(60);
/// At 30 kbit/s, the queries of 600 silent members take up to seven minutes.
const LARGE_MESH_CHECK_TIMEOUT: Duration = Duration::from_secs(600);

/// What a peer said about itself, once this box holds its templates.
#[derive(Clone, Copy, Default)]
struct PeerReport {
    is_current: bool,
    verified_time: Option<Instant>,
    is_checking: bool,
    member_count: usize,
}

struct PeerProgress {
    /// When the query leaves the window. Those of a peer that has reported are not in it.
    window_deadline: Instant,
    /// Whether the peer answered its last query, even if only to withhold its templates.
    is_responsive: bool,
    /// Whether it answered any query.
    has_responded: bool,
    /// Whether the last query ended without the templates of the peer.
    has_failed: bool,
    /// The start of the last query that has ended.
    query_time: Instant,
    /// The start of the last query that has ended, unless it was the first.
    retry_time: Option<Instant>,
    /// `None` while a query is running.
    repeat_time: Option<Instant>,
    /// `None` until the first query has ended.
    report: Option<PeerReport>,
}

struct TemplateCheck<'a> {
    mesh: &'a Mesh,
    times: CheckTimes,
    peers: Mutex<BTreeMap<NodeId, PeerProgress>>,
    downloader: TemplateDownloader,
    downloading_peers: Mutex<BTreeSet<NodeId>>,
    /// When a peer last responded after its query had failed.
    recovery_time: Mutex<Option<Instant>>,
    /// When any peer first responded.
    response_time: Mutex<Option<Instant>>,
    last_response_time: Mutex<Instant>,
    late_peer_query_time: Mutex<Instant>,
}

impl Mesh {
    pub(super) async fn check_templates(&self, times: CheckTimes) -> CheckResult {
        loop {
            if let Some(result) = self.attempt_template_check(times).await {
                return result;
            }
            sleep_until(times.required_time + PROPAGATION_TIME).await;
        }
    }

    /// Resolves once this box's earlier packets have left its queue. Silent members give no sign of
    /// congestion, and queries that overflowed a slow link would make running ones look dead too.
    /// Returns the round-trip time of the answered attempt.
    async fn probe_running_peer(&self, last_round_trip_time: Option<Duration>) -> Option<Duration> {
        let (peer, digest) = {
            let state = &mut *self.lock_state();
            let senders = state
                .link_table
                .peers
                .list_recent_senders(2 * PROBE_TIMEOUT);
            let get_receive_time = |id: &NodeId| state.link_table.peers.get_status(id).receive_time;
            let peer = senders.into_iter().max_by_key(get_receive_time);
            (peer, state.records.compute_revocation_digest())
        };
        let payload = encode_message(&Request::ListRevocations {
            digest,
            cursor: None,
        });
        // A lost probe stalls the check, and an early retry would lengthen the queue.
        let interval =
            last_round_trip_time.map_or(QUERY_TIMEOUT, |time| MIN_PROBE_INTERVAL + 2 * time);
        let (transport, peer) = (self.transport(), peer?);
        let call = async {
            let permit = transport.acquire_permit(None, Priority::Revocation).await;
            let choose_step = |_| RetryStep::RetryAfter(interval);
            (transport.call_with_retries(peer, Service::Records, &payload, permit, choose_step))
                .await
        };
        Some(timeout(PROBE_TIMEOUT, call).await.ok()??.round_trip_time)
    }

    /// Returns `None` if a peer is current, but may have yet to receive what this box missed.
    async fn attempt_template_check(&self, times: CheckTimes) -> Option<CheckResult> {
        let check = TemplateCheck {
            mesh: self,
            times,
            peers: Mutex::default(),
            downloader: TemplateDownloader::new(RetryPolicy::NORMAL),
            downloading_peers: Mutex::default(),
            recovery_time: Mutex::default(),
            response_time: Mutex::default(),
            last_response_time: Instant::now().into(),
            late_peer_query_time: Instant::now().into(),
        };
        let mut queries = FuturesUnordered::new();
        let mut first_peers = self.lock_state().freshness.newer_peers.clone();
        first_peers.retain(|peer| self.is_peer_running(peer));
        first_peers.extend(check.list_neighbors().into_iter().take(SAMPLE_SIZE / 2));
        queries.extend(first_peers.into_iter().map(|peer| check.start_query(peer)));
        let is_early = check.is_large_mesh() && times.required_time.elapsed() < PROPAGATION_TIME;
        let mut is_sample_complete = false;
        let (mut probes, mut unanswered_count) = (FuturesUnordered::new(), 0);
        let mut probe_round_trip_time = None;
        loop {
            // Later, the report is not premature, and a new attempt would discard many queries.
            if is_early && times.start_time.elapsed() < DOWNLOAD_TIMEOUT && check.has_current_peer()
            {
                return None;
            }
            if let result @ Some(_) = check.evaluate_reports() {
                return result;
            }
            if !is_sample_complete && let Some(peers) = check.complete_sample() {
                is_sample_complete = true;
                queries.extend(peers.into_iter().map(|peer| check.start_query(peer)));
            }
            let mut peers = check.select_peers();
            if check.is_large_mesh() && check.last_response_time.lock().elapsed() > QUERY_TIMEOUT {
                peers.truncate(QUERIES_PER_PROBE - unanswered_count);
                unanswered_count += peers.len();
            }
            queries.extend(peers.into_iter().map(|peer| check.start_query(peer)));
            if unanswered_count == QUERIES_PER_PROBE && probes.is_empty() {
                probes.push(self.probe_running_peer(probe_round_trip_time));
            }
            tokio::select! {
                biased;
                Some(()) = queries.next() => {}
                Some(time) = probes.next() => (probe_round_trip_time, unanswered_count) = (time, 0),
                () = sleep(POLL_INTERVAL) => {}
            }
        }
    }
}

impl TemplateCheck<'_> {
    /// In ID order.
    fn list_other_members(&self) -> Vec<NodeId> {
        let members = self.mesh.get_members();
        let ids = members.iter().map(|member| member.id);
        ids.filter(|id| *id != self.mesh.local_id()).collect()
    }

    /// In ID order.
    fn list_neighbors(&self) -> Vec<NodeId> {
        let state = self.mesh.lock_state();
        let mut neighbors = state.link_table.nearby_peers().to_vec();
        neighbors.retain(|id| state.records.members().contains_key(id));
        neighbors.sort();
        neighbors
    }

    /// Returns the other members, the preferred coordinators first.
    fn list_candidates(&self) -> Vec<NodeId> {
        let (mut neighbors, mut members) = (self.list_neighbors(), self.list_other_members());
        let is_large_mesh = self.is_large_mesh();
        if self.mesh.has_heard_member_since(self.times.required_time) {
            neighbors.retain(|id| is_large_mesh && *id < self.mesh.local_id());
        }
        members.retain(|id| neighbors.binary_search(id).is_err());
        [neighbors, members].concat()
    }

    /// Whether the peer's last check covers what this box missed.
    fn is_verified(&self, report: &PeerReport) -> bool {
        (report.verified_time).is_some_and(|time| time + MIN_PAUSE >= self.times.required_time)
    }

    fn has_current_peer(&self) -> bool {
        (self.peers.lock().values()).any(|peer| peer.report.is_some_and(|report| report.is_current))
    }

    fn is_large_mesh(&self) -> bool {
        self.mesh.get_members().len() >= MIN_CONGESTING_MEMBER_COUNT
    }

    /// Returns the failed peers that may be running, if they could be all the holders of a template.
    /// Congested relays lose most queries, so these are repeated until no more peers respond.
    fn list_uncertain_failures(&self, peers: &BTreeMap<NodeId, PeerProgress>) -> Vec<NodeId> {
        let failures = peers.iter().filter(|(_, peer)| peer.has_failed);
        if !self.is_large_mesh() || failures.clone().count() < REPLICA_COUNT {
            // The network may have come up only after the last attempt of these queries.
            let response_time = *self.response_time.lock();
            return failures
                .filter(|(_, peer)| Some(peer.query_time + QUERY_TIMEOUT / 2) < response_time)
                .map(|(id, _)| *id)
                .collect();
        }
        let recovery_time = *self.recovery_time.lock();
        failures
            .filter_map(|(id, peer)| (peer.retry_time <= recovery_time).then_some(*id))
            .collect()
    }

    /// Whether the failed peers could be all the holders of a template, and may yet become reachable.
    /// Several current peers show that the network is not just starting.
    fn awaits_late_peers(&self, peers: &BTreeMap<NodeId, PeerProgress>) -> bool {
        let silent_peers = peers
            .values()
            .filter(|peer| peer.has_failed || (peer.report.is_none() && !peer.has_responded));
        // In a large mesh, the random members of the sample would congest the relays after a power cut.
        let is_sample_complete = self.is_large_mesh()
            || peers.len() >= SAMPLE_SIZE.min(self.mesh.get_members().len().saturating_sub(1));
        let min_silent_count = if is_sample_complete { REPLICA_COUNT } else { 1 };
        let freshness = &self.mesh.lock_state().freshness;
        let reports = peers.values().filter_map(|peer| peer.report);
        self.times.required_time.elapsed() < freshness.isolation_timeout
            && !freshness.is_current()
            && silent_peers.count() >= min_silent_count
            && reports.filter(|report| report.is_current).count() < REPLICA_COUNT
    }

    /// Returns the failed peer whose last query is the oldest, at a limited rate.
    fn select_late_peer(&self, peers: &BTreeMap<NodeId, PeerProgress>) -> Option<NodeId> {
        let mut query_time = self.late_peer_query_time.lock();
        if query_time.elapsed() < LATE_PEER_QUERY_INTERVAL || !self.awaits_late_peers(peers) {
            return None;
        }
        *query_time = Instant::now();
        let failures =
            (peers.iter()).filter(|(_, peer)| peer.has_failed && peer.repeat_time.is_some());
        Some(*failures.min_by_key(|(_, peer)| peer.query_time)?.0)
    }

    /// Whether the coordinators have asked all members, or several peers need not.
    fn has_provisional_reports(
        &self,
        peers: &BTreeMap<NodeId, PeerProgress>,
        freshness: &Freshness,
    ) -> bool {
        // A running query may be downloading what the peer's check has found.
        let reports =
            (peers.iter()).filter_map(|(id, peer)| Some((id, peer.repeat_time.and(peer.report)?)));
        let coordinators = reports.clone().filter(|(id, report)| {
            self.is_verified(report)
                || (report.is_checking && freshness.provisional_peers.contains(id))
        });
        coordinators.count() >= COORDINATOR_COUNT
            || reports.filter(|(_, report)| report.is_current).count() >= REPLICA_COUNT
    }

    /// Returns `None` while the check must continue.
    fn evaluate_reports(&self) -> Option<CheckResult> {
        let CheckTimes {
            start_time,
            required_time,
        } = self.times;
        let is_isolated = !self.mesh.has_heard_member_since(required_time);
        let (members, peers) = (self.list_other_members(), self.peers.lock());
        let has_uncertain_failure = !self.list_uncertain_failures(&peers).is_empty();
        let awaits_late_peers = self.awaits_late_peers(&peers);
        let is_alone = members.is_empty() && !self.mesh.has_other_join_address();
        let has_reached_peer =
            (peers.values()).any(|peer| peer.report.is_some() && !peer.has_failed);
        let is_large_mesh = self.is_large_mesh();
        let mut state = self.mesh.lock_state();
        let iter_reports = || peers.values().filter_map(|peer| peer.report);
        let lists_all_members = state.has_synced
            || (!state.reconciler.gate.has_yet_to_join(&state.records)
                && iter_reports().all(|report| report.member_count <= members.len() + 1));
        let has_report = |id| peers.get(id).is_some_and(|peer| peer.report.is_some());
        let has_queried_all =
            lists_all_members && members.iter().all(has_report) && !has_uncertain_failure;
        let current_count = iter_reports().filter(|report| report.is_current).count();
        let mut verified_times: Vec<_> = iter_reports()
            .filter(|report| self.is_verified(report))
            .filter_map(|report| report.verified_time)
            .collect();
        verified_times.sort();
        let newer_count = (state.freshness.newer_peers.iter())
            .filter(|id| peers.get(id).is_some_and(|peer| peer.repeat_time.is_none()))
            .count();
        // Other members hold a confirmed change too, so one alone cannot stop a running box.
        let complete_count = (peers.values())
            .filter(|peer| peer.report.is_some() && !peer.has_failed)
            .count();
        let lacks_one_report =
            state.freshness.is_current() && has_reached_peer && complete_count + 1 == members.len();

        if has_queried_all || self.has_provisional_reports(&peers, &state.freshness) {
            state.freshness.provisional_time = Some(start_time);
        }
        let check_timeout = if (is_large_mesh || state.freshness.has_incomplete_check)
            && !state.freshness.has_provisional_result(required_time)
        {
            LARGE_MESH_CHECK_TIMEOUT
        } else {
            CHECK_TIMEOUT
        };

        if start_time.elapsed() >= check_timeout {
            Some(CheckResult::TimedOut)
        } else if !is_alone && (is_isolated || (has_queried_all && !has_reached_peer)) {
            (start_time.elapsed() >= SILENCE_TIMEOUT).then_some(CheckResult::Isolated)
        } else if newer_count >= COORDINATOR_COUNT
            || (!self.downloading_peers.lock().is_empty()
                && start_time.elapsed() < DOWNLOAD_TIMEOUT)
        {
            None
        } else if (has_queried_all && !awaits_late_peers && newer_count == 0)
            || (lacks_one_report && newer_count > 0)
            || 2 * current_count > peers.len().max(SAMPLE_SIZE / 2)
        {
            Some(CheckResult::Verified(start_time))
        } else if awaits_late_peers {
            // A coordinator that is current, or runs 0.6.0, has not waited for them.
            None
        } else {
            (verified_times.into_iter().nth_back(COORDINATOR_COUNT - 1)).map(CheckResult::Verified)
        }
    }

    /// Returns the random members of the sample, once they could make a majority of it current.
    fn complete_sample(&self) -> Option<Vec<NodeId>> {
        let (has_current_peer, peers) = (self.has_current_peer(), self.peers.lock());
        let has_failure = peers.values().any(|peer| peer.has_failed) && !self.is_large_mesh();
        (peers.len() < SAMPLE_SIZE / 2 || has_current_peer || has_failure).then(|| {
            let others =
                (self.list_other_members().into_iter()).filter(|id| !peers.contains_key(id));
            let count = SAMPLE_SIZE - peers.len().min(SAMPLE_SIZE / 2);
            others.sample(&mut self.mesh.lock_state().rng, count)
        })
    }

    /// Returns the peers to query after the sample: candidates until the coordinators are found, and
    /// then those repeatedly.
    fn select_peers(&self) -> Vec<NodeId> {
        let (peers, now) = (self.peers.lock(), Instant::now());
        let pending_count = (peers.values())
            .filter(|peer| {
                (peer.report.is_none() || peer.has_failed)
                    && peer.repeat_time.is_none()
                    && now < peer.window_deadline
            })
            .count();
        if (pending_count > 0 && peers.len() <= SAMPLE_SIZE)
            || self.mesh.transport().has_waiting_first_contact()
        {
            return Vec::new();
        }
        let (mut coordinators, mut failed_peers, mut unqueried_peers) =
            (Vec::new(), Vec::new(), Vec::new());
        let may_delegate = !self.mesh.lock_state().freshness.has_incomplete_check;
        for id in self.list_candidates() {
            match peers.get(&id) {
                _ if coordinators.len() == COORDINATOR_COUNT => break,
                None => unqueried_peers.push(id),
                Some(_) if id > self.mesh.local_id() => {}
                Some(peer) if peer.is_responsive && may_delegate => coordinators.push(id),
                Some(peer) if peer.has_failed && failed_peers.len() < MAX_RETRIED_COUNT => {
                    failed_peers.push(id)
                }
                Some(_) => {}
            }
        }
        let is_due = |id: &NodeId| {
            let has_finished = self.mesh.lock_state().freshness.finished_peers.contains(id);
            peers[id]
                .repeat_time
                .is_some_and(|time| time <= now || has_finished)
                && peers[id]
                    .report
                    .is_some_and(|report| !self.is_verified(&report))
        };
        if coordinators.len() < COORDINATOR_COUNT
            || !unqueried_peers.is_empty()
            || pending_count > 0
        {
            let growth = (peers.len() - pending_count).saturating_sub(SAMPLE_SIZE);
            let window_size = if self.mesh.has_heard_member_since(self.times.required_time) {
                MAX_WINDOW_SIZE.min(MIN_WINDOW_SIZE + growth)
            } else {
                // All neighbors must be queried before `SILENCE_TIMEOUT`.
                MAX_WINDOW_SIZE
            };
            let mut selection: Vec<_> = failed_peers.into_iter().filter(is_due).collect();
            let mut uncertain_peers = self.list_uncertain_failures(&peers);
            uncertain_peers.retain(|id| peers[id].repeat_time.is_some() && !selection.contains(id));
            uncertain_peers.sort_by_key(|id| peers[id].retry_time);
            selection.extend(unqueried_peers.into_iter().chain(uncertain_peers));
            if selection.is_empty() {
                return self.select_late_peer(&peers).into_iter().collect();
            }
            selection.truncate(window_size.saturating_sub(pending_count));
            return selection;
        }
        coordinators.retain(is_due);
        if coordinators.is_empty() {
            coordinators.extend(self.select_late_peer(&peers));
        }
        coordinators
    }

    fn compute_repeat_interval(&self) -> Duration {
        Backoff::TEMPLATE_QUERY.compute_interval_after(self.times.start_time.elapsed())
    }

    /// A repeated query of `peer` delegates the check to it.
    fn start_query(&self, peer: NodeId) -> impl Future<Output = ()> {
        let window_timeout = WINDOW_TIMEOUT.max(self.mesh.transport().get_loss_timeout(&peer));
        let (mut peers, start_time) = (self.peers.lock(), Instant::now());
        let progress = peers.entry(peer).or_insert(PeerProgress {
            window_deadline: start_time,
            is_responsive: false,
            has_responded: false,
            has_failed: false,
            query_time: start_time,
            retry_time: None,
            repeat_time: None,
            report: None,
        });
        progress.window_deadline = start_time + window_timeout;
        progress.repeat_time = None;
        let delegation = match progress.report {
            None => Delegation::None,
            // The result of a check that was running at the last query may suffice.
            Some(report) if report.is_checking || progress.has_failed => Delegation::Subscribe,
            Some(_) => Delegation::Start,
        };
        self.mesh
            .lock_state()
            .freshness
            .finished_peers
            .remove(&peer);
        async move {
            let report = self.fetch_templates(peer, delegation).await;
            self.downloading_peers.lock().remove(&peer);
            let delay = match (delegation, report.map(|report| report.is_checking)) {
                (Delegation::None, Some(_)) | (Delegation::Subscribe, Some(false)) => {
                    Duration::ZERO
                }
                (_, Some(true)) => COORDINATOR_POLL_INTERVAL,
                _ => self.compute_repeat_interval(),
            };
            self.peers.lock().entry(peer).and_modify(|progress| {
                if progress.has_failed && report.is_some() {
                    *self.recovery_time.lock() = Some(Instant::now());
                }
                progress.query_time = start_time;
                progress.retry_time = progress.report.is_some().then_some(start_time);
                progress.has_failed = report.is_none();
                progress.report = Some(report.unwrap_or_default());
                progress.repeat_time = Some(Instant::now() + delay);
            });
        }
    }

    /// Downloads the templates of `peer` that this box lacks, for as long as `peer` responds.
    async fn fetch_templates(&self, peer: NodeId, delegation: Delegation) -> Option<PeerReport> {
        let (mesh, start_time) = (self.mesh, Instant::now());
        let mut has_synced = false;
        loop {
            let Some(response) = self.send_query(peer, delegation).await else {
                if mesh.is_peer_running(&peer)
                    && mesh.lock_state().freshness.newer_peers.contains(&peer)
                {
                    // A malformed response fails at once.
                    sleep(WINDOW_TIMEOUT).await;
                    continue;
                }
                if has_synced {
                    // No candidate may be upgraded yet, so the sample must suffice.
                    return Some(PeerReport {
                        is_current: true,
                        ..PeerReport::default()
                    });
                }
                // A box before 0.5.0 completes the handshake, but answers only a full sync.
                (mesh.transport().has_session(&peer) && !self.peers.lock()[&peer].has_responded)
                    .then_some(())?;
                (mesh
                    .sync_with_peer(peer, RetryPolicy::PROBE.with_urgency(true))
                    .await)?;
                if !self.is_large_mesh() {
                    return Some(PeerReport::default());
                }
                // An upgraded peer whose query was lost must not count as current.
                has_synced = true;
                continue;
            };
            if let Some(page) = response.page {
                mesh.lock_state().record_response(peer);
                // Too late by the response's time in transit, which also delays every push.
                let verified_time = (response.verified_age_ms)
                    .and_then(|age_ms| Instant::now().checked_sub(Duration::from_millis(age_ms)));
                self.downloading_peers.lock().insert(peer);
                if self
                    .downloader
                    .download_pages(mesh, peer, page)
                    .await
                    .is_some()
                {
                    return Some(PeerReport {
                        is_current: response.is_current,
                        verified_time,
                        is_checking: response.is_checking,
                        member_count: response.member_count as usize,
                    });
                }
            } else if start_time.elapsed() >= WITHHOLDING_TIMEOUT {
                (self.peers.lock().entry(peer)).and_modify(|peer| peer.is_responsive = false);
                return None;
            }
            sleep(self.compute_repeat_interval()).await;
        }
    }

    async fn send_query(&self, peer: NodeId, delegation: Delegation) -> Option<TemplateResponse> {
        let payload = encode_message(&Request::QueryTemplates(TemplateQuery {
            digest: !self.mesh.lock_state().records.compute_confirmed_digest(),
            max_age_ms: self.times.required_time.elapsed().as_millis() as u64,
            delegation,
        }));
        let transport = self.mesh.transport();
        let call = transport.call_with_priority(
            peer,
            Service::Records,
            &payload,
            ATTEMPT_COUNT,
            QUERY_TIMEOUT,
            Priority::Immediate,
        );
        let response = call.await.and_then(|payload| decode_message(&payload));
        if response.is_some() {
            self.response_time.lock().get_or_insert_with(Instant::now);
            *self.last_response_time.lock() = Instant::now();
        }
        (self.peers.lock().entry(peer)).and_modify(|peer| {
            peer.is_responsive = response.is_some();
            peer.has_responded |= peer.is_responsive;
        });
        response
    }
}
