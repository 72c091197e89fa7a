//! Requests a template beside each prompt, and checks what a node that claims to be current has.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use kvmesh_log::currency::START_TIMEOUT;
use tokio::time::Instant;

use super::Findings;
use super::changes::{ChangeLog, Subject};
use crate::simulation::SimulatedCluster;

/// A text that has just arrived may be read from flash after the timeout.
const MAX_WAIT: Duration = START_TIMEOUT.saturating_add(Duration::from_millis(1100));

struct RequestResult {
    node: usize,
    start_time: Instant,
    end_time: Instant,
    is_current: bool,
    /// Of the changes that were confirmed before the node's start.
    missing_signing_times: Vec<Instant>,
}

#[derive(Default)]
pub struct CurrencyChecker {
    start_times: RefCell<BTreeMap<usize, Instant>>,
    /// When a node was paused or resumed.
    pause_events: RefCell<Vec<(usize, Instant)>>,
    requests: RefCell<Vec<LocalBoxFuture<'static, Option<RequestResult>>>>,
}

impl CurrencyChecker {
    pub fn record_start(&self, node: usize) {
        self.start_times.borrow_mut().insert(node, Instant::now());
    }

    pub fn record_pause_event(&self, node: usize) {
        self.pause_events.borrow_mut().push((node, Instant::now()));
    }

    /// Makes `node` wait as a request for the last edited template would. No prompt waits for that.
    pub fn start_request(&self, cluster: &SimulatedCluster, node: usize, change_log: &ChangeLog) {
        let changes = change_log.changes.borrow();
        let name = changes
            .iter()
            .rev()
            .find_map(|change| match &change.subject {
                Subject::Template(name) => Some(name.clone()),
                _ => None,
            });
        let (Some(name), Ok(mesh)) = (name, cluster.get_mesh(node)) else {
            return;
        };
        let node_start_time = self.start_times.borrow().get(&node).copied();
        let mut required_entries = Vec::new();
        for change in changes.iter() {
            if change
                .confirmation_time
                .is_some_and(|time| Some(time) < node_start_time)
            {
                let ids = change
                    .iter_zone_entries(mesh.log().zone())
                    .map(|entry| entry.id());
                required_entries.extend(ids.map(|id| (id, change.signing_time)));
            }
        }
        let request = async move {
            let start_time = Instant::now();
            let is_current = mesh.wait_for_template(&name, true).await == Ok(true);
            mesh.log()
                .read(|register| required_entries.retain(|(id, _)| !register.contains(id)));
            RequestResult {
                node,
                start_time,
                end_time: Instant::now(),
                is_current,
                missing_signing_times: required_entries.iter().map(|(_, time)| *time).collect(),
            }
        };
        let result = cluster.network().run_on_node(node, request);
        self.requests.borrow_mut().push(result.boxed_local());
    }

    pub fn check_requests(&self, change_log: &ChangeLog, findings: &Findings) {
        let requests = self.requests.take().into_iter();
        let results =
            requests.filter_map(|request| tokio::task::unconstrained(request).now_or_never()?);
        for result in results {
            let (node, period) = (result.node, result.start_time..=result.end_time);
            let pause_events = self.pause_events.borrow();
            if !pause_events
                .iter()
                .any(|(other, time)| *other == node && period.contains(time))
            {
                let wait_s = (result.end_time - result.start_time).as_secs_f64();
                let describe_case = || format!("a request for a template on node {node}");
                findings.check_delay(
                    "template_wait",
                    wait_s,
                    MAX_WAIT.as_secs_f64(),
                    describe_case,
                );
            }
            if result.is_current {
                let mut signing_times = result.missing_signing_times.iter();
                let is_valid =
                    signing_times.all(|time| change_log.may_be_hidden(*time, result.end_time));
                findings.check("current_template", is_valid, || {
                    format!("node {node} is current without a change that was confirmed before its start")
                });
            }
        }
    }
}
