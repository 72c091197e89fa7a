//! Finds and downloads the published templates that this box missed.
//!
//! The box queries a sample of members. If most are current, the mesh was up and they have every
//! template. Otherwise any three boxes may be the only holders, so all members must be queried. The
//! reachable boxes with the lowest IDs, the coordinators, do that for all others.
//! See journal/template-freshness.md.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kvmesh_core::identity::NodeId;
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use tokio::time::{Instant, sleep, timeout};

use super::freshness::{CheckResult, CheckTimes, POLL_INTERVAL, REQUEST_TIMEOUT};
use super::protocol::{
    ListResponse, Request, RetryPolicy, TemplateQuery, TemplateResponse, decode_message,
    encode_message,
};
use super::record::RecordId;
use super::{MIN_CONGESTING_MEMBER_COUNT, Mesh};
use crate::transport::Service;

/// Half are neighbors, which are cheap, and half random members, which rarely share their outage.
const SAMPLE_SIZE: usize = 8;
/// With two, no single box can withhold a template.
const COORDINATOR_COUNT: usize = 2;
/// In a large mesh, only this many of the lowest IDs can be coordinators. Congested relays look like
/// dead coordinators, and the queries of all their replacements would keep the relays congested.
const MAX_CANDIDATE_COUNT: usize = 5;
/// The concurrent queries after the sample. Each one that leaves the window widens it by one.
const MIN_WINDOW_SIZE: usize = 3;
const MAX_WINDOW_SIZE: usize = 32;
/// An unanswered query leaves the window after this time, on an idle channel.
const WINDOW_TIMEOUT: Duration = Duration::from_millis(200);
const ATTEMPT_COUNT: u32 = 3;
/// For all attempts of a query, on an idle channel.
const QUERY_TIMEOUT: Duration = Duration::from_secs(1);
const MIN_REPEAT_INTERVAL: Duration = Duration::from_millis(250);
/// A starting peer withholds its templates until it has a witness, and may never get one.
const WITHHOLDING_TIMEOUT: Duration = Duration::from_secs(5);
/// How long one slow holder keeps the box from downloading the same template from another.
const DOWNLOAD_LOCK_TIMEOUT: Duration = Duration::from_secs(5);
/// Per record. Every stale peer lists the same outdated version, which this box does not store.
const MAX_DOWNLOAD_COUNT: usize = 2;
const ISOLATION_TIMEOUT: Duration = Duration::from_secs(2);
/// After a power cut, a download can take half a minute.
const CHECK_TIMEOUT: Duration = Duration::from_secs(60);

/// What a peer said about itself, once this box holds its templates.
#[derive(Clone, Copy, Default)]
struct PeerReport {
    is_current: bool,
    is_verified: bool,
    member_count: usize,
}

struct PeerProgress {
    /// When the first query leaves the window.
    window_deadline: Instant,
    /// Whether the peer answered its last query, even if only to withhold its templates.
    is_responsive: bool,
    /// `None` while a query is running.
    repeat_time: Option<Instant>,
    /// `None` until the first query has ended.
    report: Option<PeerReport>,
}

struct TemplateCheck<'a> {
    mesh: &'a Mesh,
    times: CheckTimes,
    peers: Mutex<BTreeMap<NodeId, PeerProgress>>,
    download_lock: tokio::sync::Mutex<()>,
    download_counts: Mutex<BTreeMap<RecordId, usize>>,
}

impl Mesh {
    pub(super) async fn check_templates(&self, times: CheckTimes) -> CheckResult {
        let check = TemplateCheck {
            mesh: self,
            times,
            peers: Mutex::default(),
            download_counts: Mutex::default(),
            download_lock: tokio::sync::Mutex::default(),
        };
        let mut queries = FuturesUnordered::new();
        loop {
            if let Some(result) = check.evaluate_reports() {
                return result;
            }
            queries.extend((check.select_peers().into_iter()).map(|peer| check.start_query(peer)));
            tokio::select! {
                biased;
                Some(()) = queries.next() => {}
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

    fn is_large_mesh(&self) -> bool {
        self.mesh.get_members().len() >= MIN_CONGESTING_MEMBER_COUNT
    }

    /// Returns `None` while the check must continue.
    fn evaluate_reports(&self) -> Option<CheckResult> {
        let CheckTimes {
            start_time,
            required_time,
        } = self.times;
        let is_isolated = !self.mesh.has_heard_member_since(required_time);
        let (members, peers) = (self.list_other_members(), self.peers.lock());
        let state = self.mesh.lock_state();
        let iter_reports = || peers.values().filter_map(|peer| peer.report);
        let lists_all_members = state.has_synced
            || (!state.clearance.has_yet_to_join(&state.records)
                && iter_reports().all(|report| report.member_count <= members.len() + 1));
        let has_report = |id| peers.get(id).is_some_and(|peer| peer.report.is_some());
        let has_queried_all = lists_all_members && members.iter().all(has_report);
        let current_count = iter_reports().filter(|report| report.is_current).count();
        let verified_count = iter_reports().filter(|report| report.is_verified).count();

        if start_time.elapsed() >= CHECK_TIMEOUT || state.freshness.was_paused_since(start_time) {
            Some(CheckResult::TimedOut)
        } else if is_isolated {
            (has_queried_all || start_time.elapsed() >= ISOLATION_TIMEOUT)
                .then_some(CheckResult::Isolated)
        } else if state.freshness.download_count > 0 && start_time.elapsed() < REQUEST_TIMEOUT {
            None
        } else if has_queried_all || 2 * current_count > peers.len().max(SAMPLE_SIZE / 2) {
            Some(CheckResult::Verified(start_time))
        } else {
            (verified_count >= COORDINATOR_COUNT).then_some(CheckResult::Verified(required_time))
        }
    }

    fn select_sample(&self, members: &[NodeId]) -> Vec<NodeId> {
        let mut state = self.mesh.lock_state();
        let mut sample = state.link_table.get_nearby_peers();
        sample.retain(|id| members.contains(id));
        sample.truncate(SAMPLE_SIZE / 2);
        let others = members.iter().copied().filter(|id| !sample.contains(id));
        sample.extend(others.sample(&mut state.rng, SAMPLE_SIZE - sample.len()));
        sample
    }

    /// Returns the peers to query now: the sample, then members in ID order until the coordinators
    /// are found, and then those repeatedly.
    fn select_peers(&self) -> Vec<NodeId> {
        let (mut members, peers, now) =
            (self.list_other_members(), self.peers.lock(), Instant::now());
        if peers.is_empty() {
            return self.select_sample(&members);
        }
        let pending_count = (peers.values())
            .filter(|peer| peer.report.is_none() && now < peer.window_deadline)
            .count();
        if pending_count > 0 && peers.len() <= SAMPLE_SIZE {
            return Vec::new();
        }
        let is_excluded = self.is_large_mesh()
            && members.partition_point(|id| *id < self.mesh.local_id()) >= MAX_CANDIDATE_COUNT
            && self.mesh.has_heard_member_since(self.times.required_time);
        if is_excluded {
            members.truncate(MAX_CANDIDATE_COUNT);
        }
        let (mut coordinators, mut unqueried_peers) = (Vec::new(), Vec::new());
        for id in members {
            match peers.get(&id) {
                _ if coordinators.len() == COORDINATOR_COUNT => break,
                Some(peer) if peer.is_responsive && id < self.mesh.local_id() => {
                    coordinators.push(id);
                }
                Some(_) => {}
                None => unqueried_peers.push(id),
            }
        }
        let growth = (peers.len() - pending_count).saturating_sub(SAMPLE_SIZE);
        let window_size = MAX_WINDOW_SIZE.min(MIN_WINDOW_SIZE + growth);
        if (coordinators.len() < COORDINATOR_COUNT && !is_excluded)
            || !unqueried_peers.is_empty()
            || pending_count > 0
        {
            unqueried_peers.truncate(window_size.saturating_sub(pending_count));
            return unqueried_peers;
        }
        coordinators.retain(|id| {
            peers[id].repeat_time.is_some_and(|time| time <= now)
                && peers[id].report.is_some_and(|report| !report.is_verified)
        });
        coordinators
    }

    fn compute_repeat_interval(&self) -> Duration {
        MIN_REPEAT_INTERVAL.max(self.times.start_time.elapsed() / 4)
    }

    /// A repeated query of `peer` delegates the check to it.
    fn start_query(&self, peer: NodeId) -> impl Future<Output = ()> {
        let window_timeout = WINDOW_TIMEOUT.max(self.mesh.transport().get_loss_timeout(&peer));
        let mut peers = self.peers.lock();
        let progress = peers.entry(peer).or_insert(PeerProgress {
            window_deadline: Instant::now() + window_timeout,
            is_responsive: false,
            repeat_time: None,
            report: None,
        });
        let is_delegation = progress.repeat_time.take().is_some();
        async move {
            let report = self.fetch_templates(peer, is_delegation).await;
            self.mesh.lock_state().freshness.has_coordinator |= is_delegation && report.is_some();
            let delay = self.compute_repeat_interval() * u32::from(is_delegation);
            self.peers.lock().entry(peer).and_modify(|progress| {
                progress.report = Some(report.unwrap_or_default());
                progress.repeat_time = Some(Instant::now() + delay);
            });
        }
    }

    /// Downloads the templates of `peer` that this box lacks, for as long as `peer` responds.
    async fn fetch_templates(&self, peer: NodeId, is_delegation: bool) -> Option<PeerReport> {
        let (mesh, start_time) = (self.mesh, Instant::now());
        let mut download = None;
        loop {
            let Some(response) = self.send_query(peer, is_delegation).await else {
                // A box before 0.5.0 completes the handshake, but answers only a full sync.
                mesh.transport().has_session(&peer).then_some(())?;
                (mesh
                    .sync_with_peer(peer, RetryPolicy::PROBE.with_urgency(true))
                    .await)?;
                // In a large mesh, no candidate may be upgraded yet, so the sample must suffice.
                return Some(PeerReport {
                    is_current: self.is_large_mesh(),
                    ..PeerReport::default()
                });
            };
            if let Some(page) = response.page {
                download.get_or_insert_with(|| DownloadGuard::new(mesh));
                if self.download_pages(peer, page).await.is_some() {
                    return Some(PeerReport {
                        is_current: response.is_current,
                        is_verified: response.is_verified,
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

    async fn download_pages(&self, peer: NodeId, mut page: ListResponse) -> Option<()> {
        loop {
            for announcement in page.announcements {
                let is_missing = || {
                    self.download_counts.lock().get(&announcement.id) < Some(&MAX_DOWNLOAD_COUNT)
                        && self.mesh.lock_state().needs_record(&announcement.id)
                };
                if is_missing() {
                    let _guard = timeout(DOWNLOAD_LOCK_TIMEOUT, self.download_lock.lock()).await;
                    if is_missing() {
                        self.mesh.download_urgently(peer, announcement).await?;
                        *self
                            .download_counts
                            .lock()
                            .entry(announcement.id)
                            .or_default() += 1;
                    }
                }
            }
            let cursor @ Some(_) = page.next_cursor else {
                return Some(());
            };
            let (request, policy) = (Request::ListTemplates { cursor }, RetryPolicy::NORMAL);
            page = self
                .mesh
                .call_peer(peer, &request, policy.with_urgency(true))
                .await?;
        }
    }

    async fn send_query(&self, peer: NodeId, is_delegation: bool) -> Option<TemplateResponse> {
        let payload = encode_message(&Request::QueryTemplates(TemplateQuery {
            digest: self.mesh.lock_state().compute_template_digest(),
            max_age_ms: self.times.required_time.elapsed().as_millis() as u64,
            is_delegation,
        }));
        let transport = self.mesh.transport();
        let timeout = QUERY_TIMEOUT.max(ATTEMPT_COUNT * transport.get_loss_timeout(&peer));
        let call = transport.call(peer, Service::Records, &payload, ATTEMPT_COUNT, timeout);
        let response = call.await.ok().and_then(|payload| decode_message(&payload));
        (self.peers.lock().entry(peer)).and_modify(|peer| peer.is_responsive = response.is_some());
        response
    }
}

/// Counts one download in `Freshness::download_count`, until it is dropped.
struct DownloadGuard<'a>(&'a Mesh);

impl<'a> DownloadGuard<'a> {
    fn new(mesh: &'a Mesh) -> Self {
        mesh.lock_state().freshness.download_count += 1;
        Self(mesh)
    }
}

impl Drop for DownloadGuard<'_> {
    fn drop(&mut self) {
        self.0.lock_state().freshness.download_count -= 1;
    }
}
