//! Confirms a command's change in the other zones of the site.

use std::net::SocketAddr;
use std::sync::atomic::Ordering;

use futures::executor::block_on;
use futures::future::{BoxFuture, FutureExt, ready};
use kvmesh_log::templates::EditBase;
use kvmesh_log::zones::Zone;
use kvmesh_log::{Change, Key, Register, ZoneId};
use kvmesh_net::operator::{
    ChangeError, ChangeTarget, ContextGroup, Operator, RemoteZone, Route, SiteReport, ZoneFailure,
    ZoneSession, confirm_in_site, fetch_context_sizes, list_other_zones, move_gateways, read_site,
    verify_confirmation,
};

use super::OperatorSession;
use crate::operator::requests::fetch_snapshot;
use crate::operator::site::{connect_to_zone, map_zones};
use crate::terminal::run_with_progress;

const ZONES_MESSAGE: &str = "Waiting until the other zones have saved the change";

impl OperatorSession {
    /// For an addition to the directory.
    pub fn submit_addition(&self, change: Change) -> anyhow::Result<()> {
        self.submit_optional_change(change, None)
    }

    /// Like [`Self::submit_change`], for a change on which no promise depends. So a zone that does
    /// not confirm it causes only a warning.
    pub fn submit_optional_change(
        &self,
        change: Change,
        base: Option<EditBase>,
    ) -> anyhow::Result<()> {
        self.confirm_change(change.clone(), base)?;
        let mut failures = self.confirm_in_other_zones(change)?.failures;
        // A zone that has never responded is expected to be silent.
        failures.retain(|ZoneFailure { zone, .. }| {
            zone.is_linked || zone.iter_gateway_ids().next().is_some()
        });
        warn_of_failures(&failures);
        Ok(())
    }

    /// Warns of the zones that do not respond. Each label starts with its zone's name.
    pub fn fetch_other_zone_contexts(&self) -> anyhow::Result<Vec<ContextGroup>> {
        let snapshot = fetch_snapshot(&self.client)?;
        let zones = list_other_zones(&snapshot.register, self.zone);
        let results = map_zones(&zones, |(id, _)| {
            let options = &self.options.viewer_options.client_options;
            let client = connect_to_zone(options, &snapshot, *id, &[])?;
            anyhow::Ok(block_on(fetch_context_sizes(&client))?)
        });
        let mut groups = Vec::new();
        for ((_, Zone { name, .. }), result) in std::iter::zip(&zones, results) {
            let result = result.inspect_err(|error| {
                eprintln!(
                    "warning: cannot check that the text fits the contexts in {name:?}: {error:#}"
                );
            });
            groups.extend(result.into_iter().flatten().map(|mut group| {
                (group.labels.iter_mut()).for_each(|label| *label = format!("{name}/{label}"));
                group
            }));
        }
        Ok(groups)
    }

    /// Call after this zone has confirmed `change`, which may be empty. Also updates the gateways.
    pub fn update_site(&self, change: Change) -> anyhow::Result<()> {
        let is_required = !change.entries.is_empty();
        let report = match self.confirm_in_other_zones(change.clone()) {
            Ok(report) => report,
            Err(error) if is_required => {
                let cause = format!("cannot confirm it in the other zones: {error:#}");
                return Err(ChangeError::Unconfirmed(cause).into());
            }
            Err(error) => {
                eprintln!("warning: the gateways were not updated: {error:#}");
                return Ok(());
            }
        };
        if is_required {
            report.check_confirmation(&change)?;
        }
        warn_of_failures(&report.failures);
        Ok(())
    }

    fn confirm_in_other_zones(&self, change: Change) -> Result<SiteReport, ChangeError> {
        let report = run_blocking(confirm_in_site(self, change))?;
        for ZoneFailure { zone, cause } in &report.link_failures {
            eprintln!(
                "warning: the boxes of the zone {0:?} do not report their templates as current: {cause}. \
                 Run `kvmesh quorum update --zone {0}` once all zones respond",
                zone.name
            );
        }
        Ok(report)
    }

    /// Call after this zone has reported `change` as confirmed. See [`verify_confirmation`].
    pub(super) fn verify_remote_confirmation(&self, change: &Change) -> Result<(), ChangeError> {
        if self.remote_zone.is_some() {
            run_blocking(verify_confirmation(self, change, &Register::default()))?;
        }
        Ok(())
    }

    /// See [`move_gateways`].
    pub fn move_gateways(&self, id: ZoneId, addresses: &[SocketAddr]) -> anyhow::Result<Zone> {
        match run_blocking(move_gateways(self, id, addresses)) {
            Err(ChangeError::Refused(cause)) => Err(self.options.create_refusal(cause).into()),
            result => Ok(result?),
        }
    }

    /// Gives the box the confirmed changes that its zone may lack, because that is new or removed.
    pub(super) fn read_site(&mut self) -> anyhow::Result<()> {
        let had_submitted = self.options.has_submitted.load(Ordering::Relaxed);
        let result = run_blocking(read_site(self));
        // Listing the zone's gateways is not the change that the command was asked for.
        (self.options.has_submitted).store(had_submitted, Ordering::Relaxed);
        match result {
            Ok(false) => return Ok(()),
            Ok(true) => {}
            Err(error) if self.options.without_quorum => eprintln!("warning: {error}"),
            Err(error) => Err(self.options.create_refusal(error.to_string()))?,
        }
        self.adopt_snapshot(fetch_snapshot(&self.client)?)
    }
}

/// Its requests block, so its futures are ready at their first poll.
impl ZoneSession for OperatorSession {
    fn get_operator(&self) -> &Operator {
        &self.operator
    }

    fn get_target(&self) -> &impl ChangeTarget {
        &self.client
    }

    fn get_route(&self) -> Option<Route> {
        self.client.route
    }

    async fn open_zone(&self, zone: ZoneId) -> Result<Self, ChangeError> {
        // A gateway with an old card must not confirm alone, so it gets all checks.
        let result = Self::open_in_zone(&self.options, false, Some(zone), &[]);
        Ok(Self {
            is_silent: true,
            ..result.map_err(convert_error)?
        })
    }

    fn get_remote_zone(&self) -> Option<RemoteZone> {
        let mut remote_zone = self.remote_zone.clone()?;
        let sets = self.register.list_entries(&Key::Quorum(self.zone));
        remote_zone.known_entries.extend(sets.iter().cloned());
        Some(remote_zone)
    }

    async fn confirm_in_zone(&self, change: &Change) -> Result<(), ChangeError> {
        (self.submit_to_box(change.clone(), None)).map_err(convert_error)
    }

    fn join_tasks<'a, T: Send + 'a>(tasks: Vec<BoxFuture<'a, T>>) -> BoxFuture<'a, Vec<T>> {
        let results = run_with_progress(ZONES_MESSAGE, || map_zones(tasks, run_blocking));
        ready(results).boxed()
    }
}

/// Unlike [`block_on`], it permits that function inside `future`.
fn run_blocking<T>(future: impl Future<Output = T>) -> T {
    (future.now_or_never()).expect("the requests of a session block")
}

fn convert_error(error: anyhow::Error) -> ChangeError {
    match error.downcast_ref() {
        Some(error @ ChangeError::Unconfirmed(_)) => error.clone(),
        _ => ChangeError::Failed(format!("{error:#}")),
    }
}

fn warn_of_failures(failures: &[ZoneFailure]) {
    for failure in failures {
        eprintln!("warning: a zone gets this change only once a gateway reaches it: {failure}");
    }
}
