//! The building view of a site with several zones. A gateway polls each, and this box merges them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use futures::stream::{self, StreamExt};
use kvmesh_core::codec::{decode, encode};
use kvmesh_core::digest::Digest;
use kvmesh_core::identity::NodeId;
use kvmesh_log::ZoneId;
use kvmesh_log::zones::Zone;
use kvmesh_net::mesh::Mesh;
use kvmesh_net::operator::{
    ChangeTarget, MAX_CONCURRENT_ZONE_COUNT, Request, Response, Route, find_route, list_other_zones,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::building::{
    BoxFilter, BoxStatus, BuildingStatus, MAX_GROUP_LABEL_COUNT, ProblemGroup, SLOWEST_BOX_COUNT,
    sort_boxes, sort_templates,
};
use super::grant::{Grant, GrantLedger, PollGrant};
use super::waits::{WaitReport, WaitSummary};
use super::{Poller, ProblemKind, Reporter};

/// A zone without a route is not tried again for this long, because each attempt delays the view.
const RETRY_INTERVAL: Duration = Duration::from_secs(15);
/// The operator's links whose tokens this box keeps.
const MAX_GRANT_COUNT: usize = 16;

/// The operator's token for each gateway, which is valid on that box alone.
pub type GatewayTokens = BTreeMap<NodeId, String>;
/// The JSON of a [`BuildingStatus`], and its `wait_reports`.
type EncodedStatus = (String, Vec<WaitReport>);

#[derive(Serialize, Deserialize)]
pub struct ZoneStatus {
    pub name: String,
    /// `None` if the zone does not respond.
    pub box_count: Option<usize>,
}

#[derive(Clone)]
pub struct SiteViewer {
    mesh: Mesh,
    reporter: Reporter,
    poller: Poller,
    state: Arc<Mutex<ViewerState>>,
}

#[derive(Default)]
struct ViewerState {
    /// A zone keeps its gateway, which has the results of the polls so far.
    routes: BTreeMap<ZoneId, Route>,
    failures: BTreeMap<ZoneId, (Instant, String)>,
    /// By the serial number of the grant for this box, oldest first.
    tokens: Vec<(i64, GatewayTokens)>,
}

impl SiteViewer {
    pub fn new(mesh: Mesh, reporter: Reporter) -> Self {
        Self {
            poller: Poller::new(mesh.clone()),
            mesh,
            reporter,
            state: Arc::default(),
        }
    }

    pub fn add_tokens(&self, grant: &PollGrant, tokens: GatewayTokens) {
        let state = &mut *self.state.lock();
        state.tokens.push((grant.serial_number, tokens));
        (state.tokens).drain(..state.tokens.len().saturating_sub(MAX_GRANT_COUNT));
        // A new visit must not show an earlier outage.
        state.failures.clear();
    }

    /// Without the operator's `grant`, the view covers only this box's zone.
    pub async fn collect_status(
        &self,
        grant: Option<PollGrant>,
        filter: &BoxFilter,
    ) -> BuildingStatus {
        let log = self.mesh.log();
        let other_zones = log.read(|register| list_other_zones(register, log.zone()));
        let Some(grant) = grant.filter(|_| !other_zones.is_empty()) else {
            return self.collect_zone_status(grant, filter);
        };
        let local_name = self.mesh.gateway().get_zone_name().unwrap_or_default();
        let mut status =
            self.collect_zone_status(Some(grant), &filter.restrict_to_zone(&local_name));
        status.add_zone_name(&local_name);
        let fetches = Vec::from_iter(other_zones.into_iter().map(|(id, zone)| async move {
            let filter = filter.restrict_to_zone(&zone.name);
            (zone, self.fetch_zone_status(id, &grant, &filter).await)
        }));
        let mut results = stream::iter(fetches).buffered(MAX_CONCURRENT_ZONE_COUNT);
        while let Some((zone, result)) = results.next().await {
            match result {
                Ok(mut zone_status) => {
                    zone_status.add_zone_name(&zone.name);
                    status.merge_zone(zone_status);
                }
                Err(cause) => status.record_silent_zone(zone, &cause),
            }
        }
        status.finish_merge(filter);
        status
    }

    fn collect_zone_status(&self, grant: Option<PollGrant>, filter: &BoxFilter) -> BuildingStatus {
        BuildingStatus::collect(&self.mesh, &self.reporter, &self.poller, grant, filter)
    }

    async fn fetch_zone_status(
        &self,
        zone: ZoneId,
        grant: &PollGrant,
        filter: &BoxFilter,
    ) -> Result<BuildingStatus, String> {
        let known_route = {
            let state = self.state.lock();
            if let Some((time, cause)) = state.failures.get(&zone)
                && time.elapsed() < RETRY_INTERVAL
            {
                return Err(cause.clone());
            }
            state.routes.get(&zone).copied()
        };
        if let Some(route) = known_route
            && let Ok(status) = self.request_status(route, grant, filter).await
        {
            return Ok(status);
        }
        self.state.lock().routes.remove(&zone);
        let fetch_status = async {
            let route = find_route(&self.mesh, zone, &[]).await?;
            let status = self.request_status(route, grant, filter).await?;
            self.state.lock().routes.insert(zone, route);
            anyhow::Ok(status)
        };
        fetch_status.await.map_err(|error| {
            let cause = format!("{error:#}");
            (self.state.lock().failures).insert(zone, (Instant::now(), cause.clone()));
            cause
        })
    }

    async fn request_status(
        &self,
        route: Route,
        grant: &PollGrant,
        filter: &BoxFilter,
    ) -> anyhow::Result<BuildingStatus> {
        let token = (self.state.lock().tokens.iter())
            .find(|(number, _)| *number == grant.serial_number)
            .and_then(|(_, tokens)| tokens.get(&route.gateway_id).cloned());
        let request = Request::ViewStatus(encode(&(token, filter)).into());
        let response = self.mesh.send_request(route.wrap_request(&request)).await?;
        let Response::Blob(Some(bytes)) = response else {
            bail!("its gateway sent a response of the wrong type");
        };
        let (json, mut wait_reports): EncodedStatus = decode(&bytes)?;
        wait_reports.retain(WaitReport::is_well_formed);
        let status = serde_json::from_str(&json).context("its gateway runs another version")?;
        Ok(BuildingStatus {
            wait_reports,
            ..status
        })
    }

    /// Answers the viewers in other zones. Usage needs the operator's token for this box.
    pub async fn answer_requests(self, ledger: Arc<GrantLedger>) {
        let mut requests = self.mesh.gateway().receive_status_requests();
        let (operator, local_id) = (self.mesh.operator_key(), self.mesh.local_id());
        while let Some((query, responder)) = requests.recv().await {
            let Ok((token, filter)) = decode::<(Option<String>, BoxFilter)>(&query) else {
                continue;
            };
            let mut poll_grant = None;
            if let Some(grant) =
                token.and_then(|token| Grant::verify_token(&token, &operator, &local_id))
                && let Ok(true) = ledger.admit_token(&grant, Digest::default()).await
            {
                poll_grant = Some(grant.poll_grant);
            }
            let status = self.collect_zone_status(poll_grant, &filter);
            if let Ok(json) = serde_json::to_string(&status) {
                _ = responder.send(encode(&(json, status.wait_reports)).into());
            }
        }
    }
}

/// Warns while the zone's other gateways still hide the loss of one.
pub(super) fn describe_lost_gateways(mesh: &Mesh, boxes: &[BoxStatus]) -> Option<String> {
    let log = mesh.log();
    let mut zone = log.read(|register| Zone::from_register(register, log.zone()))?;
    let is_running = |status: &BoxStatus| {
        (status.problems.iter()).all(|problem| problem.code != ProblemKind::Unreachable)
    };
    zone.gateways.retain(|gateway| {
        !boxes
            .iter()
            .any(|status| Some(status.id) == gateway.id && is_running(status))
    });
    (zone.is_linked && !zone.gateways.is_empty()).then(|| {
        format!(
            "The gateways at {:?} are off, revoked or not listed. Without any gateway, the zone gets no changes. \
             Start or replace them, or name others with `kvmesh zone update {}`.",
            zone.list_addresses(),
            zone.name
        )
    })
}

impl BuildingStatus {
    /// Labels are unique only within a zone.
    fn add_zone_name(&mut self, name: &str) {
        let labels = (self.boxes.iter_mut().map(|status| &mut status.label))
            .chain(
                self.slowest_boxes
                    .iter_mut()
                    .map(|slow_box| &mut slow_box.label),
            )
            .chain(
                self.problem_groups
                    .iter_mut()
                    .flat_map(|group| &mut group.labels),
            )
            .chain(
                (self
                    .rollouts
                    .iter_mut()
                    .flat_map(|rollout| &mut rollout.phases))
                .flat_map(|group| &mut group.labels),
            );
        for label in labels {
            *label = format!("{name}/{label}");
        }
        for warning in &mut self.warnings {
            let warning_with_option = warning
                .replace(
                    "kvmesh quorum update",
                    &format!("kvmesh quorum update --zone {name}"),
                )
                .replace(
                    "kvmesh quorum recover",
                    &format!("kvmesh quorum recover --zone {name}"),
                );
            *warning = format!("Zone {name}: {warning_with_option}");
        }
        self.zones = vec![ZoneStatus {
            name: name.to_owned(),
            box_count: Some(self.totals.box_count),
        }];
    }

    /// Keeps the templates of this box. A zone that has another version counts as lacking the text.
    fn merge_zone(&mut self, mut other: Self) {
        for rollout in &mut self.rollouts {
            rollout.merge_zone(&mut other.rollouts, other.totals.box_count);
        }
        let add_count = |count: &mut usize, other: usize| *count = count.saturating_add(other);
        let (totals, added) = (&mut self.totals, other.totals);
        for (count, other) in [
            (&mut self.pending_count, other.pending_count),
            (&mut self.matching_count, other.matching_count),
            (&mut totals.box_count, added.box_count),
            (&mut totals.problem_box_count, added.problem_box_count),
            (
                &mut totals.non_sharing_box_count,
                added.non_sharing_box_count,
            ),
            (&mut totals.usage_box_count, added.usage_box_count),
            (
                &mut totals.missing_usage_box_count,
                added.missing_usage_box_count,
            ),
        ] {
            add_count(count, other);
        }
        totals.prompt_count = totals.prompt_count.saturating_add(added.prompt_count);
        totals.sent_bytes = totals.sent_bytes.saturating_add(added.sent_bytes);
        totals.saved_time_s += added.saved_time_s;
        for group in other.problem_groups {
            self.merge_problem_group(group);
        }
        for template in &mut self.templates {
            let key = (&template.name, template.version, template.is_staged);
            let mut candidates = other.templates.iter();
            if let Some(added) =
                candidates.find(|added| (&added.name, added.version, added.is_staged) == key)
            {
                add_count(&mut template.received_count, added.received_count);
                add_count(&mut template.cached_count, added.cached_count);
                add_count(&mut template.unknown_count, added.unknown_count);
                add_count(
                    &mut template.unknown_cached_count,
                    added.unknown_cached_count,
                );
            }
        }
        for (release, count) in other.releases {
            add_count(self.releases.entry(release).or_default(), count);
        }
        self.warnings.extend(other.warnings);
        self.slowest_boxes.extend(other.slowest_boxes);
        self.boxes.extend(other.boxes);
        self.wait_reports.extend(other.wait_reports);
        self.zones.extend(other.zones);
    }

    fn merge_problem_group(&mut self, group: ProblemGroup) {
        match (self.problem_groups.iter_mut()).find(|known| known.code == group.code) {
            Some(known) => {
                known.box_count = known.box_count.saturating_add(group.box_count);
                known.labels.extend(group.labels);
                known.labels.truncate(MAX_GROUP_LABEL_COUNT);
            }
            None => self.problem_groups.push(group),
        }
    }

    /// Its gateways count as unreachable, because they are the only boxes that this zone knows of.
    fn record_silent_zone(&mut self, zone: Zone, cause: &str) {
        let (addresses, name) = (zone.list_addresses(), zone.name);
        for rollout in &mut self.rollouts {
            rollout.record_silent_zone();
        }
        let labels = addresses.iter().map(|address| format!("{name}/{address}"));
        self.merge_problem_group(ProblemGroup::new(ProblemKind::Unreachable, labels));
        self.warnings.insert(0, format!(
            "The zone {name} is missing from this view, and gets no changes: {cause}. Check its gateways and their cable."
        ));
        self.zones.push(ZoneStatus {
            name,
            box_count: None,
        });
    }

    fn finish_merge(&mut self, filter: &BoxFilter) {
        self.totals.waits = WaitSummary::pool_reports(&self.wait_reports);
        self.totals.wait_box_count = self.wait_reports.len();
        self.problem_groups.sort_by_key(|group| group.code);
        (self.slowest_boxes).sort_by(|left, right| right.waits.p99_s.total_cmp(&left.waits.p99_s));
        self.slowest_boxes.truncate(SLOWEST_BOX_COUNT);
        self.zones.sort_by(|left, right| left.name.cmp(&right.name));
        sort_templates(&mut self.templates);
        sort_boxes(&mut self.boxes);
        self.apply_limits(filter);
    }
}
