//! A simulated cluster that also carries out a case's injections.

use std::cell::{OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use kvmesh_core::trace::Event;
use kvmesh_platform::Disk;
use kvmesh_sim::{DeliveryFaults, DiskFaults};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::Findings;
use super::case::{Action, Case, Edit, Injection};
use super::changes::{Change, ChangeLog, Request, Subject};
use super::client_profiles::{CLIENT_TEMPLATE_NAME, ProfilePublisher};
use super::currency::CurrencyChecker;
use super::dishonesty::{WrongPositions, forge_block_files};
use super::final_state::check_final_state;
use super::revocation::Revocation;
use super::revoked_contact::ContactChecker;
use super::rollouts::{check_files, damage_files};
use super::serving::{PROBE_PERIOD_S, Probe, probe_holders};
use super::signature_delay::{UsedBlock, list_used_blocks};
use crate::checker::Timeline;
use crate::cluster::{Answer, ChatRequest, Cluster, ClusterSettings, ModelVariant};
use crate::evidence::{Evidence, PromptEvidence, Timed};
use crate::links::TrafficCounters;
use crate::simulation::SimulatedCluster;
use crate::workload::{LinkFault, ProfilePublication, Publication, RolloutEvent};

const REVOCATION_POLL_INTERVAL: Duration = Duration::from_millis(500);
const ROLLOUT_TIMEOUT: Duration = Duration::from_secs(120);
const ROLLOUT_RETRY_DELAY: Duration = Duration::from_secs(5);
const RESTORED_PREFIXES: [&str; 5] = ["blocks/", "records/", "rollout/", "state/", "templates/"];
/// Timers round up to 1 ms.
const TIMER_TOLERANCE_S: f64 = 0.0015;

pub struct FaultyCluster<'a> {
    pub inner: SimulatedCluster,
    pub(super) findings: Findings,
    pub(super) probes: RefCell<Vec<Probe>>,
    pub(super) used_blocks: RefCell<Vec<UsedBlock>>,
    case: &'a Case,
    settings: &'a ClusterSettings,
    /// The case's time 0.
    origin: Instant,
    disk_copies: RefCell<BTreeMap<usize, Vec<(String, Bytes)>>>,
    stopped_nodes: RefCell<BTreeSet<usize>>,
    pub(super) change_log: ChangeLog,
    currency_checker: CurrencyChecker,
    profile_publisher: ProfilePublisher,
    revocation: OnceCell<Revocation>,
    wrong_positions: WrongPositions,
}

impl<'a> FaultyCluster<'a> {
    /// The replay must begin when this resolves.
    pub async fn start(case: &'a Case, settings: &'a ClusterSettings) -> Result<Self> {
        let wrong_positions = WrongPositions::default();
        let (late_nodes, wrapper) = (
            case.list_late_nodes(),
            wrong_positions.create_engine_wrapper(),
        );
        let unconfirmed_node = (case.injections.iter())
            .any(|injection| matches!(injection.action, Action::CloseInvitation { .. }))
            .then(|| settings.scenario.node_count - 1);
        let start = SimulatedCluster::start_without(
            settings,
            true,
            &late_nodes,
            unconfirmed_node,
            Some(wrapper),
        );
        Ok(Self {
            inner: start.await?,
            findings: Findings::default(),
            probes: RefCell::default(),
            used_blocks: RefCell::default(),
            case,
            settings,
            origin: Instant::now(),
            disk_copies: RefCell::default(),
            stopped_nodes: RefCell::default(),
            change_log: ChangeLog::default(),
            currency_checker: CurrencyChecker::default(),
            profile_publisher: ProfilePublisher::default(),
            revocation: OnceCell::new(),
            wrong_positions,
        })
    }

    pub fn get_time_s(&self) -> f64 {
        self.origin.elapsed().as_secs_f64()
    }

    /// Runs beside the replay.
    pub async fn run_injections(&self) -> Infallible {
        let tasks = self.case.injections.iter().map(|injection| async move {
            sleep_until(self.origin + Duration::from_secs_f64(injection.at_s)).await;
            self.inject(&injection.action).await;
        });
        let probes = async {
            let start_s = (self.settings.scenario.duration_s - PROBE_PERIOD_S).max(0.0);
            sleep_until(self.origin + Duration::from_secs_f64(start_s)).await;
            self.used_blocks.replace(list_used_blocks(self.case, self));
            probe_holders(self.case, self, |probe| {
                self.probes.borrow_mut().push(probe)
            })
            .await;
        };
        futures::join!(join_all(tasks), self.observe_revocation(), probes).1
    }

    pub fn get_revoked_node(&self) -> Option<usize> {
        self.revocation.get().map(|revocation| revocation.node)
    }

    async fn inject(&self, action: &Action) {
        let network = self.inner.network();
        match action.clone() {
            Action::LateJoin { .. } | Action::OneWay { .. } => {}
            Action::DiskFaults {
                node,
                latency_ms,
                read_error_share,
                write_error_share,
                capacity_bytes,
            } => {
                network.get_disk(node).set_faults(DiskFaults {
                    latency: Duration::from_millis(latency_ms),
                    read_error_share,
                    write_error_share,
                    capacity_bytes,
                });
            }
            Action::CopyDisk { node } => {
                let disk = network.get_disk(node);
                let files = RESTORED_PREFIXES
                    .iter()
                    .flat_map(|prefix| disk.copy_files(prefix));
                self.disk_copies.borrow_mut().insert(node, files.collect());
            }
            Action::RestoreDisk { node, is_empty } => self.restore_disk(node, is_empty),
            Action::DeliveryFaults {
                duplicate_share,
                reorder_share,
                max_delay_s,
            } => {
                network.set_delivery_faults(DeliveryFaults {
                    duplicate_share,
                    reorder_share,
                    max_delay: Duration::try_from_secs_f64(max_delay_s).unwrap_or_default(),
                });
            }
            Action::Edit {
                node,
                name,
                edit: Edit::Stage(text_id),
            } => {
                let text = self.case.workload.texts[&text_id].as_str().into();
                self.submit_change(node, Request::Stage { name, text })
                    .await;
            }
            Action::Edit { node, name, edit } => {
                self.submit_change(node, Request::Edit { name, edit }).await
            }
            Action::Revoke { node, revoked_node } => {
                let id = self.settings.derive_node_key(revoked_node).public_key();
                self.submit_change(
                    node,
                    Request::Revoke {
                        node: revoked_node,
                        id,
                    },
                )
                .await;
            }
            Action::CloseInvitation { node } => {
                self.submit_change(node, Request::CloseInvitation).await
            }
            Action::FalsifyState {
                node,
                first_position,
            } => self.wrong_positions.set_position(node, first_position),
            Action::ForgeBlocks { node } => forge_block_files(
                &network.get_disk(node),
                &self.settings.derive_node_key(node),
            ),
            Action::DamageFiles {
                node,
                offset_share,
                truncates,
            } => damage_files(&network.get_disk(node), offset_share, truncates),
            Action::ProbeRevoked => {
                if let Some(revocation) = self.revocation.get() {
                    revocation.probe_members(&self.inner, &self.findings).await;
                }
            }
        }
    }

    async fn submit_change(&self, node: usize, request: Request) {
        (self.change_log)
            .submit_change(&self.inner, node, request, &self.findings)
            .await;
    }

    fn restore_disk(&self, node: usize, is_empty: bool) {
        // On slow flash, the stop may still be waiting for a start to finish.
        if !self.stopped_nodes.borrow().contains(&node) {
            return;
        }
        let disk = self.inner.network().get_disk(node);
        RESTORED_PREFIXES
            .iter()
            .for_each(|prefix| disk.delete_files(prefix));
        let copies = self.disk_copies.borrow();
        for (path, content) in copies
            .get(&node)
            .filter(|_| !is_empty)
            .into_iter()
            .flatten()
        {
            disk.set_file(path, content.clone());
        }
        self.change_log
            .restoration_times
            .borrow_mut()
            .push(Instant::now());
    }

    async fn observe_revocation(&self) -> Infallible {
        let is_revocation =
            |injection: &Injection| matches!(injection.action, Action::Revoke { .. });
        if !self.case.injections.iter().any(is_revocation) {
            return std::future::pending().await;
        }
        loop {
            sleep(REVOCATION_POLL_INTERVAL).await;
            for change in self.change_log.changes.borrow().iter() {
                if let Subject::Revocation(node) = change.subject {
                    let revocation = self.revocation.get_or_init(|| {
                        let id = self.settings.derive_node_key(node).public_key();
                        Revocation::new(
                            node,
                            id,
                            change.record.clone(),
                            self.settings.get_zone_nodes(node),
                            self.inner.count_nodes(),
                        )
                    });
                    revocation.poll_nodes(&self.inner, self.get_time_s());
                    break;
                }
            }
        }
    }

    /// An answer may be wrong if its node is dishonest, or if two nodes are dishonest whose
    /// revocation its node lacks when the prompt is sent.
    fn list_exempt_answer_lines(&self, prompts: &[PromptEvidence]) -> BTreeSet<usize> {
        let start_times_s = self.case.list_dishonest_nodes();
        let is_exempt = |prompt: &&PromptEvidence| {
            let is_revoked = |node: usize| {
                self.revocation.get().is_some_and(|revocation| {
                    revocation.node == node
                        && revocation.get_known_periods()[prompt.node]
                            .overlaps(&(prompt.sent_s..prompt.sent_s))
                })
            };
            let dishonest_nodes = (start_times_s.iter())
                .filter(|(_, start_s)| **start_s <= prompt.finished_s)
                .map(|(node, _)| *node);
            dishonest_nodes.clone().any(|node| node == prompt.node)
                || dishonest_nodes.filter(|node| !is_revoked(*node)).count() >= 2
        };
        (prompts.iter().filter(is_exempt))
            .map(|prompt| prompt.line)
            .collect()
    }

    pub fn knows_revocation(&self, node: usize, time_s: f64) -> bool {
        (self.revocation.get()).is_some_and(|revocation| {
            revocation.get_known_periods()[node].overlaps(&(time_s..time_s))
        })
    }

    /// An unconfirmed revocation that only the revoked node ever had cuts no link.
    fn has_revocation_spread(&self, change: &Change) -> bool {
        let is_known_elsewhere = |revocation: &Revocation| {
            (revocation.get_known_periods().iter().enumerate()).any(|(node, periods)| {
                node != revocation.node && periods.overlaps(&(0.0..f64::INFINITY))
            })
        };
        change.confirmation_time.is_some() || self.revocation.get().is_none_or(is_known_elsewhere)
    }

    /// Adds what the promise checker must know of the injections.
    pub fn complete_evidence(&self, evidence: &mut Evidence) {
        evidence.exempt_answer_lines = self.list_exempt_answer_lines(&evidence.prompts);
        evidence.removal_cause_periods = self.case.list_removal_cause_periods(true);
        evidence.read_error_periods = self.case.list_removal_cause_periods(false);
        evidence.late_nodes = self.case.list_late_nodes();
        evidence.trust_loss_time_s = self.case.find_trust_loss_time_s();
        for injection in &self.case.injections {
            if let Action::LateJoin { node } | Action::RestoreDisk { node, .. } = injection.action {
                let (time_s, value) = (injection.at_s, node);
                evidence.text_losses.push(Timed { time_s, value });
            }
        }
        for change in self.change_log.changes.borrow().iter() {
            let time_s = (change.signing_time - self.origin).as_secs_f64();
            match (&change.subject, &change.texts) {
                (Subject::Template(name), [_, Some(staged_text)]) => {
                    let value = Publication {
                        node: change.node,
                        name: name.clone(),
                        text: staged_text.clone(),
                    };
                    evidence.publications.push(Timed { time_s, value });
                }
                (&Subject::Revocation(value), _) if self.has_revocation_spread(change) => {
                    evidence.revocations.push(Timed { time_s, value })
                }
                _ => {}
            }
        }
    }

    pub fn check_revocation(&self, evidence: &Evidence) {
        let Some(revocation) = self.revocation.get() else {
            return;
        };
        let timeline = Timeline::new(&self.settings.scenario, evidence);
        let rejoining_nodes = Vec::from_iter(evidence.text_losses.iter().map(|loss| loss.value));
        revocation.check_delays(&timeline, evidence.end_s, &rejoining_nodes, &self.findings);
        let checker = ContactChecker {
            evidence,
            timeline: &timeline,
            revoked_node: revocation.node,
            zone_nodes: revocation.zone_nodes.clone(),
            known_periods: &revocation.get_known_periods(),
        };
        checker.check_members(&self.findings);
    }

    fn find_one_way_direction(&self) -> Option<bool> {
        self.case
            .injections
            .iter()
            .find_map(|injection| match injection.action {
                Action::OneWay { is_outbound }
                    if (self.get_time_s() - injection.at_s).abs() < TIMER_TOLERANCE_S =>
                {
                    Some(is_outbound)
                }
                _ => None,
            })
    }
}

#[async_trait(?Send)]
impl Cluster for FaultyCluster<'_> {
    async fn send_prompt(&self, node: usize, request: &ChatRequest) -> Result<Answer> {
        if self.get_revoked_node() != Some(node) {
            self.currency_checker
                .start_request(&self.inner, node, &self.change_log);
        }
        self.inner.send_prompt(node, request).await
    }

    async fn publish_template(&self, publication: &Publication) -> Result<()> {
        if self.selects_template(&publication.name) {
            return self.inner.publish_template(publication).await;
        }
        let Publication { node, name, text } = publication.clone();
        self.submit_change(node, Request::Publish { name, text })
            .await;
        Ok(())
    }

    /// Like an operator, it repeats the command until it succeeds.
    async fn start_rollout(&self, event: &RolloutEvent) -> Result<()> {
        let start_rollout = || timeout(ROLLOUT_TIMEOUT, self.inner.start_rollout(event));
        while self.get_time_s() < self.settings.scenario.duration_s
            && !matches!(start_rollout().await, Ok(Ok(())))
        {
            sleep(ROLLOUT_RETRY_DELAY).await;
        }
        Ok(())
    }

    async fn publish_client_profile(&self, publication: &ProfilePublication) -> Result<()> {
        (self
            .profile_publisher
            .publish_profile(&self.inner, publication))
        .await;
        Ok(())
    }

    fn selects_template(&self, name: &str) -> bool {
        name == CLIENT_TEMPLATE_NAME
    }

    async fn stop_node(&self, node: usize, is_power_off: bool) -> Result<()> {
        self.stopped_nodes.borrow_mut().insert(node);
        if let Some(revocation) = self.revocation.get() {
            revocation.record_stop(node, self.get_time_s());
        }
        self.inner.stop_node(node, is_power_off).await
    }

    async fn start_node(&self, node: usize, variant: ModelVariant) -> Result<()> {
        self.stopped_nodes.borrow_mut().remove(&node);
        let disk = self.inner.network().get_disk(node);
        self.currency_checker.record_start(node);
        disk.set_node_starting(true);
        self.inner.start_node(node, variant).await?;
        disk.set_node_starting(false);
        Ok(())
    }

    fn set_paused(&self, node: usize, is_paused: bool) -> Result<()> {
        self.currency_checker.record_pause_event(node);
        self.inner.set_paused(node, is_paused)
    }

    fn apply_link_fault(&self, fault: LinkFault, nodes: &[usize]) {
        match self.find_one_way_direction() {
            Some(is_outbound) if fault == LinkFault::Partition => {
                let senders = (0..self.inner.count_nodes())
                    .filter(|node| nodes.contains(node) == is_outbound);
                let fault = kvmesh_sim::LinkFault::OneWayPartition(senders.collect());
                self.inner.network().apply_fault(&fault);
            }
            _ => self.inner.apply_link_fault(fault, nodes),
        }
    }

    fn get_disk(&self, node: usize) -> Arc<dyn Disk> {
        self.inner.get_disk(node)
    }

    fn get_traffic(&self) -> TrafficCounters {
        self.inner.get_traffic()
    }

    fn take_trace_events(&self, node: usize) -> Result<Vec<(Instant, Event)>> {
        self.inner.take_trace_events(node)
    }

    fn end_history(&self) {
        self.inner.end_history();
    }

    fn end_measurement(&self) {
        let revoked_node = self.get_revoked_node();
        self.currency_checker
            .check_requests(&self.change_log, &self.findings);
        check_final_state(&self.inner, revoked_node, &self.change_log, &self.findings);
        check_files(self.case, &self.inner, revoked_node, &self.findings);
    }
}
