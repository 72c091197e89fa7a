//! Confirms a command's change in the other zones of the site.

use futures::executor::block_on;
use kvmesh_log::templates::EditBase;
use kvmesh_log::zones::{Zone, list_zones};
use kvmesh_log::{Change, ZoneId};
use kvmesh_net::operator::{
    ChangeError, ContextGroup, ZoneFailure, check_zone_failures, fetch_context_sizes,
    list_other_zones,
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
        let mut failures = self.confirm_in_other_zones(change)?;
        failures.retain(|failure| failure.zone.is_linked);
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
        let mut failures = match self.confirm_in_other_zones(change) {
            Ok(failures) => failures,
            Err(error) if is_required => {
                let cause = format!("cannot confirm it in the other zones: {error:#}");
                return Err(ChangeError::Unconfirmed(cause).into());
            }
            Err(error) => {
                eprintln!("warning: the gateways were not updated: {error:#}");
                return Ok(());
            }
        };
        let result = check_zone_failures(if is_required { &failures } else { &[] });
        failures.retain(|failure| result.is_ok() || !failure.zone.is_linked);
        warn_of_failures(&failures);
        Ok(result?)
    }

    fn confirm_in_other_zones(&self, mut change: Change) -> anyhow::Result<Vec<ZoneFailure>> {
        let register = fetch_snapshot(&self.client)?.register;
        if list_zones(&register).is_empty() {
            return Ok(Vec::new());
        }
        if let Some(update) = block_on(self.operator.plan_gateway_update(&self.client))? {
            self.confirm_change(update.clone(), None)?;
            change.entries.extend(update.entries);
        }
        if change.entries.is_empty() {
            return Ok(Vec::new());
        }
        let mut zones = list_other_zones(&register, self.zone);
        let (mut updates, mut failures) = (Change::default(), Vec::new());
        for ((id, zone), result) in
            std::iter::zip(zones.clone(), self.submit_to_zones(&zones, &change))
        {
            match result {
                Ok(update) => updates.entries.extend(update.unwrap_or_default().entries),
                Err(error) => {
                    zones.retain(|(other, _)| *other != id);
                    let cause = format!("{error:#}");
                    failures.push(ZoneFailure { zone, cause });
                }
            }
        }
        if !updates.entries.is_empty() {
            // A zone that misses these gets them from the gateways.
            self.confirm_change(updates.clone(), None)?;
            self.submit_to_zones(&zones, &updates);
        }
        Ok(failures)
    }

    /// Each result has the update of that zone's gateways, if it needs one.
    fn submit_to_zones(
        &self,
        zones: &[(ZoneId, Zone)],
        change: &Change,
    ) -> Vec<anyhow::Result<Option<Change>>> {
        let options = &self.options;
        run_with_progress(ZONES_MESSAGE, || {
            map_zones(zones, |(id, _)| {
                // A gateway with an old card must not confirm alone, so it gets all checks.
                let mut session = Self::open_in_zone(options, false, Some(*id), &[])?;
                session.is_silent = true;
                session.confirm_change(change.clone(), None)?;
                Ok(block_on(
                    session.operator.plan_gateway_update(&session.client),
                )?)
            })
        })
    }
}

fn warn_of_failures(failures: &[ZoneFailure]) {
    for failure in failures {
        eprintln!("warning: a zone gets this change only once a gateway reaches it: {failure}");
    }
}
