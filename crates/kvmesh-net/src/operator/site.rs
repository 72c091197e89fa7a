//! Confirms a change in every zone of a site, and links new zones. See journal/site-confirmation.md.
//!
//! The first zone's quorum orders changes and links. A change is stored there before the directory
//! is read, and a new zone's listing before the log is read. So the change waits for that zone, or
//! the link copies the change.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use futures::future::{BoxFuture, FutureExt};
use futures::stream::{self, StreamExt};
use kvmesh_log::zones::{Zone, is_zone_linked, iter_directory_entries, list_zones};
use kvmesh_log::{BlobRef, Change, Key, Register, ZoneId};

use super::Operator;
use super::gateways::find_working_route;
use super::protocol::{ChangeError, ChangeTarget, Request, Response, Route};
use super::receipts::{RemoteZone, verify_confirmation};
use super::requests::{Snapshot, fetch_blob, fetch_snapshot, read_quorum, restore_change};
use super::zones::list_other_zones;
use crate::log::QUORUM_TIMEOUT;

/// The zones that a command works on at once. Each takes one stream of a gateway's connection.
pub const MAX_CONCURRENT_ZONE_COUNT: usize = 16;
/// Of one request that copies the log. It leaves room for the largest blob.
const BATCH_BYTES: usize = 128 << 10;

/// A command's access to one zone.
pub trait ZoneSession: Sized + Send + Sync {
    fn get_operator(&self) -> &Operator;

    /// Returns the command's own box, or a gateway of the zone.
    fn get_target(&self) -> &impl ChangeTarget;

    /// Returns `None` for the command's own box.
    fn get_route(&self) -> Option<Route>;

    /// Reaches `zone` through the command's own box.
    fn open_zone(&self, zone: ZoneId) -> impl Future<Output = Result<Self, ChangeError>> + Send;

    /// Returns `None` for the zone of the command's own box.
    fn get_remote_zone(&self) -> Option<RemoteZone>;

    /// Confirms `change` in this zone alone, and updates its quorum set. A remote zone also needs
    /// [`verify_confirmation`].
    fn confirm_in_zone(
        &self,
        change: &Change,
    ) -> impl Future<Output = Result<(), ChangeError>> + Send;

    /// Runs `tasks` concurrently, and returns their results in order.
    fn join_tasks<'a, T: Send + 'a>(tasks: Vec<BoxFuture<'a, T>>) -> BoxFuture<'a, Vec<T>> {
        let results = stream::iter(tasks).buffered(MAX_CONCURRENT_ZONE_COUNT);
        results.collect().boxed()
    }
}

/// A [`ZoneSession`] without prompts or a replica.
pub struct DirectSession<'a, T> {
    operator: &'a Operator,
    /// The command's own box.
    target: &'a T,
    route: Option<Route>,
    remote_zone: Option<RemoteZone>,
}

impl<'a, T> DirectSession<'a, T> {
    pub fn new(operator: &'a Operator, target: &'a T) -> Self {
        Self {
            operator,
            target,
            route: None,
            remote_zone: None,
        }
    }
}

impl<T: ChangeTarget> ChangeTarget for DirectSession<'_, T> {
    async fn send_request(&self, request: Request) -> Result<Response, ChangeError> {
        let request = match self.route {
            Some(route) => route.wrap_request(&request),
            None => request,
        };
        self.target.send_request(request).await
    }
}

impl<T: ChangeTarget> ZoneSession for DirectSession<'_, T> {
    fn get_operator(&self) -> &Operator {
        self.operator
    }

    fn get_target(&self) -> &impl ChangeTarget {
        self
    }

    fn get_route(&self) -> Option<Route> {
        self.route
    }

    async fn open_zone(&self, zone: ZoneId) -> Result<Self, ChangeError> {
        let remote_zone = RemoteZone::new(&fetch_snapshot(self.target).await?, zone);
        let route = match remote_zone.is_none() {
            true => None,
            false => Some(find_working_route(self.target, zone, &[]).await?),
        };
        Ok(Self {
            route,
            remote_zone,
            ..*self
        })
    }

    fn get_remote_zone(&self) -> Option<RemoteZone> {
        self.remote_zone.clone()
    }

    async fn confirm_in_zone(&self, change: &Change) -> Result<(), ChangeError> {
        let result = self.operator.submit_change(self, change, None).await;
        result.map(drop)
    }
}

#[derive(Debug)]
pub struct ZoneFailure {
    pub zone: Zone,
    pub cause: String,
}

impl fmt::Display for ZoneFailure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: {}", self.zone.name, self.cause)
    }
}

#[derive(Debug, Default)]
pub struct SiteReport {
    /// The zones that have not confirmed the change.
    pub failures: Vec<ZoneFailure>,
    /// The zones that have confirmed it, but whose boxes stay not current.
    pub link_failures: Vec<ZoneFailure>,
}

impl SiteReport {
    /// Fails unless every zone has confirmed `change`. A change of the directory alone needs only
    /// the linked zones, so that the addresses of a zone can be corrected before it has a box.
    pub fn check_confirmation(&self, change: &Change) -> Result<(), ChangeError> {
        let mut keys = change.entries.iter().map(|entry| entry.body().key);
        let is_directory_change = keys.all(|key| matches!(key, Key::Zone(_)));
        let lines: String = (self.failures.iter())
            .filter(|failure| failure.zone.is_linked || !is_directory_change)
            .map(|failure| format!("\n  {failure}"))
            .collect();
        match lines.is_empty() {
            true => Ok(()),
            false => Err(ChangeError::Unconfirmed(format!(
                "these zones have not confirmed it, and get it once a gateway reaches them; repeat the command then:{lines}"
            ))),
        }
    }
}

/// Call after a quorum read in the zone of `session`, and before signing a site-wide change.
/// Resolves once its box has every confirmed change of the site, which a zone that is not linked
/// gets from the first. Returns whether that was necessary.
pub async fn read_site(session: &impl ZoneSession) -> Result<bool, ChangeError> {
    let target = session.get_target();
    let snapshot = fetch_snapshot(target).await?;
    if is_zone_linked(&snapshot.register, snapshot.zone) {
        return Ok(false);
    }
    let read_first_zone = async {
        // Only a listed gateway relays requests.
        if let Some(update) = session.get_operator().plan_gateway_update(target).await? {
            session.confirm_in_zone(&update).await?;
        }
        let first_session = session.open_zone(ZoneId::FIRST).await?;
        let source = first_session.get_target();
        read_quorum(source, QUORUM_TIMEOUT, &[]).await?;
        let source_snapshot =
            verify_confirmation(&first_session, &Change::default(), &Register::default()).await?;
        copy_site_log(source, &source_snapshot, target, CopyMode::Restore).await
    };
    read_first_zone.await.map(|_| true).map_err(|error| {
        ChangeError::NoQuorum(format!(
            "the zone of the box is new or removed, so it may lack confirmed changes, and it cannot read the zone {:?}: {error}. \
             Pass the --url of a box in another zone",
            ZoneId::FIRST_NAME
        ))
    })
}

/// Call after the zone of `session` has confirmed the site-wide `change`, which may be empty.
/// Confirms it in the other zones, updates their gateways, and links the new ones that respond.
pub async fn confirm_in_site<S: ZoneSession>(
    session: &S,
    mut change: Change,
) -> Result<SiteReport, ChangeError> {
    let snapshot = fetch_snapshot(session.get_target()).await?;
    let mut site = SiteConfirmation {
        local_session: session,
        local_zone: snapshot.zone,
        other_sessions: BTreeMap::new(),
        directory: iter_directory_entries(&snapshot.register)
            .cloned()
            .collect(),
        report: SiteReport::default(),
    };
    if site.directory.is_empty() && site.local_zone == ZoneId::FIRST {
        return Ok(site.report);
    }
    let operator = session.get_operator();
    if let Some(update) = operator.plan_gateway_update(session.get_target()).await? {
        session.confirm_in_zone(&update).await?;
        site.directory.extend(update.entries.iter().cloned());
        change.entries.extend(update.entries);
    }
    if change.entries.is_empty() && site.list_linkable_zones().is_empty() {
        return Ok(site.report);
    }
    let mut updates = site.confirm_in_other_zones(change).await?;
    site.directory.extend(updates.entries.iter().cloned());
    updates.entries.extend(site.link_zones().await.entries);
    site.spread_update(&updates).await?;
    Ok(site.report)
}

struct SiteConfirmation<'a, S> {
    local_session: &'a S,
    local_zone: ZoneId,
    /// Of the zones that have confirmed the change.
    other_sessions: BTreeMap<ZoneId, S>,
    /// The union of those zones' directories.
    directory: Register,
    report: SiteReport,
}

impl<S: ZoneSession> SiteConfirmation<'_, S> {
    fn get_session(&self, zone: ZoneId) -> Option<&S> {
        (self.other_sessions.get(&zone)).or((zone == self.local_zone).then_some(self.local_session))
    }

    /// Repeats until no zone lists a further one. Returns the updates of their gateways, which are
    /// not submitted yet.
    async fn confirm_in_other_zones(&mut self, mut change: Change) -> Result<Change, ChangeError> {
        let (mut attempted_ids, mut updates) = (BTreeSet::new(), Change::default());
        if change.entries.is_empty() {
            change = self.collect_directory();
        }
        loop {
            let mut zones = list_required_zones(&self.directory, self.local_zone);
            let is_first_round = attempted_ids.is_empty();
            zones.retain(|(id, _)| attempted_ids.insert(*id));
            if zones.is_empty() {
                return Ok(updates);
            }
            if !is_first_round {
                // The command's own zone finds the routes.
                self.spread_update(&self.collect_directory()).await?;
            }
            let (local_session, change, directory) = (self.local_session, &change, &self.directory);
            let confirm = |id: ZoneId| async move {
                let (session, register) =
                    confirm_through_any_route(local_session, id, change, directory).await?;
                let (operator, target) = (session.get_operator(), session.get_target());
                let update = operator.plan_gateway_update(target).await?;
                let directory = Vec::from_iter(iter_directory_entries(&register).cloned());
                Ok::<_, ChangeError>((session, directory, update))
            };
            let tasks = zones.iter().map(|(id, _)| confirm(*id).boxed()).collect();
            let results = S::join_tasks(tasks).await;
            for ((id, zone), result) in std::iter::zip(zones, results) {
                match result {
                    Ok((session, directory, update)) => {
                        self.other_sessions.insert(id, session);
                        self.directory.extend(directory);
                        updates.entries.extend(update.unwrap_or_default().entries);
                    }
                    Err(error) => self.report.failures.push(ZoneFailure {
                        zone,
                        cause: error.to_string(),
                    }),
                }
            }
        }
    }

    /// Returns the entries in effect.
    fn collect_directory(&self) -> Change {
        let keys = self.directory.iter_keys(..);
        let heads = keys.flat_map(|key| self.directory.list_heads(key));
        Change {
            entries: heads.cloned().collect(),
            ..Change::default()
        }
    }

    /// Another zone that misses `update` gets it from the gateways.
    async fn spread_update(&self, update: &Change) -> Result<(), ChangeError> {
        if !update.entries.is_empty() {
            self.local_session.confirm_in_zone(update).await?;
            let sessions = self.other_sessions.values();
            let tasks = sessions.map(|session| session.confirm_in_zone(update).boxed());
            let tasks = tasks.collect();
            S::join_tasks(tasks).await;
        }
        Ok(())
    }

    fn list_linkable_zones(&self) -> Vec<(ZoneId, Zone)> {
        let mut zones = list_zones(&self.directory);
        zones.retain(|(id, zone)| {
            !zone.is_linked
                && zone.iter_gateway_ids().next().is_some()
                && self.get_session(*id).is_some()
        });
        zones
    }

    /// Returns the links, which are not submitted yet.
    async fn link_zones(&mut self) -> Change {
        let (zones, mut links) = (self.list_linkable_zones(), Change::default());
        if zones.is_empty() {
            return links;
        }
        let results = match self.read_first_zone().await {
            Ok((source, snapshot)) => {
                let link = |id: ZoneId| self.link_zone(id, source, &snapshot).boxed();
                let tasks = zones.iter().map(|(id, _)| link(*id)).collect();
                S::join_tasks(tasks).await
            }
            Err(error) => vec![Err(error); zones.len()],
        };
        for ((_, zone), result) in std::iter::zip(zones, results) {
            match result {
                Ok(link) => links.entries.extend(link.entries),
                Err(error) => self.report.link_failures.push(ZoneFailure {
                    zone,
                    cause: error.to_string(),
                }),
            }
        }
        links
    }

    /// Confirms the directory there first, so every change that the snapshot lacks waits for its zones.
    async fn read_first_zone(&self) -> Result<(&S, Snapshot), ChangeError> {
        let session = self.get_session(ZoneId::FIRST).ok_or_else(|| {
            ChangeError::Failed(format!("the zone {:?} is unreachable", ZoneId::FIRST_NAME))
        })?;
        let listings = self.collect_directory();
        session.confirm_in_zone(&listings).await?;
        read_quorum(session.get_target(), QUORUM_TIMEOUT, &[]).await?;
        let snapshot = verify_confirmation(session, &listings, &self.directory).await?;
        Ok((session, snapshot))
    }

    /// Confirms the first zone's `snapshot` in the zone `id`. The link succeeds that snapshot's
    /// directory, so any later removal cancels it.
    async fn link_zone(
        &self,
        id: ZoneId,
        source: &S,
        snapshot: &Snapshot,
    ) -> Result<Change, ChangeError> {
        let zone = Zone::from_register(&snapshot.register, id);
        let (Some(mut zone), Some(session)) = (zone, self.get_session(id)) else {
            return Err(ChangeError::create_failure("it was removed meanwhile"));
        };
        let (source, target) = (source.get_target(), session.get_target());
        let log = copy_site_log(source, snapshot, target, CopyMode::Confirm).await?;
        verify_confirmation(session, &log, &self.directory).await?;
        zone.is_linked = true;
        (session.get_operator()).sign_zone_change(&snapshot.register, id, Some(zone))
    }
}

/// Returns the session through which `zone` has confirmed `change`, and its entries. A gateway or a
/// relay can fail meanwhile, so that is repeated as long as the best route is a new one.
async fn confirm_through_any_route<S: ZoneSession>(
    local_session: &S,
    zone: ZoneId,
    change: &Change,
    directory: &Register,
) -> Result<(S, Register), ChangeError> {
    let mut session = local_session.open_zone(zone).await?;
    let mut failed_routes = Vec::new();
    loop {
        let confirm = async {
            session.confirm_in_zone(change).await?;
            verify_confirmation(&session, change, directory).await
        };
        let error = match confirm.await {
            Ok(snapshot) => return Ok((session, snapshot.register)),
            Err(error) => error,
        };
        failed_routes.extend(session.get_route());
        // Only a transport error can be the relay's, and each attempt can take a minute.
        let is_new = |route: Route| {
            failed_routes.iter().all(|failed| {
                failed.gateway_id != route.gateway_id
                    || (failed.relay_id != route.relay_id
                        && matches!(error, ChangeError::Failed(_)))
            })
        };
        session = match local_session.open_zone(zone).await {
            Ok(next) if next.get_route().is_some_and(is_new) => next,
            _ => return Err(error),
        };
    }
}

/// Like [`list_other_zones`]. The first zone exists even if `directory` has yet to arrive.
fn list_required_zones(directory: &Register, local_zone: ZoneId) -> Vec<(ZoneId, Zone)> {
    let mut zones = list_other_zones(directory, local_zone);
    if local_zone != ZoneId::FIRST && zones.iter().all(|(id, _)| *id != ZoneId::FIRST) {
        zones.push((ZoneId::FIRST, Zone::create_first()));
    }
    zones
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum CopyMode {
    /// The target box stores what it lacks.
    Restore,
    /// Its zone confirms every entry.
    Confirm,
}

/// Copies the site-wide entries of `snapshot`, with the texts that `source` has and `target` lacks.
/// Returns the copied entries.
async fn copy_site_log(
    source: &impl ChangeTarget,
    snapshot: &Snapshot,
    target: &impl ChangeTarget,
    mode: CopyMode,
) -> Result<Change, ChangeError> {
    let target_snapshot = fetch_snapshot(target).await?;
    let mut target_blobs = target_snapshot.register.list_required_blobs();
    target_blobs.retain(|blob| !target_snapshot.missing_blobs.contains(blob));
    let lacks_blob = |blob: &BlobRef| !target_blobs.contains(blob);
    let mut items = snapshot.register.list_missing_entries(
        |id| mode == CopyMode::Restore && target_snapshot.register.contains(id),
        lacks_blob,
    );
    items.retain(|(entry, _)| entry.body().key.is_site_wide());
    // The directory tells a new zone that it has the site's log.
    items.sort_by_key(|(entry, _)| matches!(entry.body().key, Key::Zone(_)));
    let (mut items, mut copy) = (items.into_iter(), Change::default());
    loop {
        let (mut batch, mut size_bytes) = (Change::default(), 0);
        while size_bytes < BATCH_BYTES
            && let Some((entry, blob)) = items.next()
        {
            if let Some(blob) = blob.filter(|blob| entry.is_imported() || lacks_blob(blob)) {
                let is_effective =
                    snapshot.register.get_effective(&entry.body().key) == Some(&entry);
                match fetch_blob(source, &blob).await? {
                    Some(bytes) => {
                        size_bytes += bytes.len();
                        batch.blobs.push(bytes);
                    }
                    // Omitting it could leave a replaced text in effect. A confirmation fails instead.
                    None if is_effective => {}
                    None => continue,
                }
            }
            size_bytes += entry.encoded().len();
            batch.entries.push(entry);
        }
        match mode {
            _ if batch.entries.is_empty() => return Ok(copy),
            CopyMode::Restore => restore_change(target, &batch).await?,
            CopyMode::Confirm => {
                let request = Request::Submit {
                    change: (&batch).into(),
                    base: None,
                };
                target.send_request(request).await?;
            }
        }
        copy.entries.extend(batch.entries);
    }
}

impl Operator {
    /// Like [`Self::read_snapshot`], before a site-wide change.
    pub async fn read_site_snapshot(
        &self,
        target: &impl ChangeTarget,
    ) -> Result<Snapshot, ChangeError> {
        read_quorum(target, QUORUM_TIMEOUT, &[]).await?;
        read_site(&DirectSession::new(self, target)).await?;
        fetch_snapshot(target).await
    }

    /// Confirms `change` in the zone of `target`, and its site-wide part in every other.
    pub async fn submit_site_change(
        &self,
        target: &impl ChangeTarget,
        change: &Change,
    ) -> Result<(), ChangeError> {
        self.submit_change(target, change, None).await?;
        let change = change.select_site_wide_part();
        let report = confirm_in_site(&DirectSession::new(self, target), change.clone()).await?;
        report.check_confirmation(&change)
    }
}
