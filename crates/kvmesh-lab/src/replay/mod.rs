//! Replays a workload on any [`Cluster`] and collects the [`Evidence`].

mod control_traffic;
mod disk;
mod faults;
mod prompts;
mod publications;
mod reference;
mod rollouts;
#[cfg(test)]
mod tests;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::{LocalBoxFuture, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

use crate::cluster::{Cluster, ClusterSettings, ModelVariant};
use crate::evidence::{Evidence, Timed};
use crate::real_model::RealModel;
use crate::workload::{EventKind, Workload, WorkloadEvent};

/// Passes at calibrated speed between the history and time 0.
const SETTLING_DURATION: Duration = Duration::from_secs(60);
const MIN_TRAFFIC_SAMPLE_INTERVAL_S: f64 = 5.0;
/// A longer run is sampled less often.
const MAX_TRAFFIC_SAMPLE_COUNT: f64 = 20_000.0;

type Task<'a> = LocalBoxFuture<'a, Result<()>>;

/// The state that the workload has given a node.
#[derive(Default)]
struct NodeState {
    is_stopped: bool,
    is_powered_off: bool,
    is_paused: bool,
    variant: ModelVariant,
    /// Cancelled while the node is stopped or paused, and replaced afterwards.
    outage: CancellationToken,
    /// Orders the node's faults, and makes a prompt wait for a start in progress.
    fault_lock: Arc<Mutex<()>>,
}

/// The history and the measured period may run on different clusters with different clocks.
pub struct Replay<'a> {
    workload: &'a Workload,
    settings: ClusterSettings,
    nodes: RefCell<Vec<NodeState>>,
    /// The earlier turns of each conversation. A prompt holds the lock until it has finished.
    conversations: RefCell<BTreeMap<String, Arc<Mutex<Vec<String>>>>>,
    /// By template name. A publication holds the lock until it is confirmed.
    publication_locks: RefCell<BTreeMap<String, Arc<Mutex<()>>>>,
    airtime_window: RefCell<control_traffic::AirtimeWindow>,
    evidence: RefCell<Evidence>,
}

impl<'a> Replay<'a> {
    pub fn new(workload: &'a Workload, settings: &ClusterSettings) -> Self {
        let node_indexes = 0..workload.scenario.node_count;
        let evidence = Evidence {
            node_ids: node_indexes
                .clone()
                .map(|node| settings.derive_node_key(node).public_key())
                .collect(),
            traces: vec![Vec::new(); node_indexes.len()],
            ..Evidence::default()
        };
        Self {
            workload,
            settings: settings.clone(),
            nodes: RefCell::new(node_indexes.map(|_| NodeState::default()).collect()),
            conversations: RefCell::default(),
            publication_locks: RefCell::default(),
            airtime_window: RefCell::default(),
            evidence: RefCell::new(evidence),
        }
    }

    /// Declares that the nodes run `model` instead of the stand-in.
    pub(crate) fn set_real_model(&self, model: RealModel) {
        self.evidence.borrow_mut().real_model = Some(model);
    }

    /// Replays the history. Afterwards, times in the evidence count from now.
    pub async fn replay_history(&self, cluster: &dyn Cluster) -> Result<()> {
        let (history, _) = self.workload.split_history();
        let span_s = history.first().map_or(0.0, |event| -event.at_s);
        let phase = Phase::new(
            self,
            cluster,
            Instant::now() + Duration::from_secs_f64(span_s),
        );
        phase.record_formation();
        let (result, message_types) = phase
            .record_control_traffic(phase.replay_events(history, 0.0))
            .await;
        result?;
        phase.collect_traces()?;
        let mut evidence = self.evidence.borrow_mut();
        evidence.history_traffic = cluster.get_traffic();
        evidence.history_message_types = message_types;
        evidence.shift_times(-phase.get_time_s());
        Ok(())
    }

    /// Kills the nodes that ran the history, so that another cluster can continue on their disks.
    pub async fn suspend_cluster(&self, cluster: &dyn Cluster) -> Result<()> {
        let phase = Phase::new(self, cluster, Instant::now());
        phase.record_power_cut();
        phase.stop_all_nodes().await?;
        self.evidence.borrow_mut().shift_times(-phase.get_time_s());
        Ok(())
    }

    /// Puts a cluster of stopped nodes into the state in which the history left the suspended one.
    pub async fn resume_cluster(&self, cluster: &dyn Cluster) -> Result<()> {
        Phase::new(self, cluster, Instant::now())
            .restore_faults()
            .await
    }

    /// Replays the measured period and kills all nodes. `history_end` is the time on this cluster's
    /// clock at which the history ended.
    pub async fn replay_measured(&self, cluster: &dyn Cluster, history_end: Instant) -> Result<()> {
        let (history, events) = self.workload.split_history();
        cluster.end_history();
        if !history.is_empty() {
            let phase = Phase::new(self, cluster, history_end);
            phase.record_control_traffic(sleep(SETTLING_DURATION)).await;
        }
        let phase = Phase::new(self, cluster, Instant::now());
        self.evidence
            .borrow_mut()
            .shift_times(phase.convert_time(history_end));
        cluster.begin_measurement();
        let sample_interval_s = (self.workload.scenario.duration_s / MAX_TRAFFIC_SAMPLE_COUNT)
            .max(MIN_TRAFFIC_SAMPLE_INTERVAL_S);
        let sample_periodically = async {
            loop {
                phase.sample_traffic();
                sleep(Duration::from_secs_f64(sample_interval_s)).await;
            }
        };
        let replay_events = phase.replay_events(events, self.workload.scenario.duration_s);
        tokio::select! {
            biased;
            () = sample_periodically => {}
            (result, message_types) = phase.record_control_traffic(replay_events) => {
                result?;
                self.evidence.borrow_mut().measured_message_types = message_types;
            }
        }
        self.evidence.borrow_mut().end_s = phase.sample_traffic();
        cluster.end_measurement();
        phase.stop_all_nodes().await
    }

    /// Compares every answer with one computed without any cache.
    pub async fn finish(self) -> Result<Evidence> {
        let mut evidence = self.evidence.into_inner();
        evidence.prompts.sort_by_key(|prompt| prompt.line);
        reference::compare_answers(&mut evidence).await?;
        Ok(evidence)
    }
}

/// A replay on one cluster, with the instant at which the workload's `at_s` is 0.
#[derive(Clone, Copy)]
struct Phase<'a> {
    replay: &'a Replay<'a>,
    cluster: &'a dyn Cluster,
    origin: Instant,
}

impl<'a> Phase<'a> {
    fn new(replay: &'a Replay<'a>, cluster: &'a dyn Cluster, origin: Instant) -> Self {
        Self {
            replay,
            cluster,
            origin,
        }
    }

    fn convert_time(self, time: Instant) -> f64 {
        (time - self.origin).as_secs_f64() - (self.origin - time).as_secs_f64()
    }

    fn get_time_s(self) -> f64 {
        self.convert_time(Instant::now())
    }

    fn get_instant(self, time_s: f64) -> Instant {
        self.origin + Duration::from_secs_f64(time_s.max(0.0))
            - Duration::from_secs_f64(-time_s.min(0.0))
    }

    fn add_timestamp<T>(self, value: T) -> Timed<T> {
        Timed {
            time_s: self.get_time_s(),
            value,
        }
    }

    /// Starts each event when it is due, and returns once all have finished and `end_s` has passed.
    async fn replay_events(self, events: &'a [WorkloadEvent], end_s: f64) -> Result<()> {
        let mut tasks = FuturesUnordered::new();
        for event in events {
            let due_time = self.get_instant(event.at_s);
            loop {
                tokio::select! {
                    biased;
                    Some(result) = tasks.next() => result?,
                    () = sleep_until(due_time) => break,
                }
            }
            let task = match &event.kind {
                EventKind::Publish(publication) => self.start_publication(publication),
                EventKind::PublishClient(publication) => {
                    self.start_profile_publication(publication)
                }
                EventKind::Rollout(rollout) => self.start_rollout(event.line, rollout),
                EventKind::Prompt(prompt) => self.start_prompt(event, prompt),
                EventKind::Fault(fault) => self.start_fault(event.line, fault),
            };
            tasks.push(
                task.map(|result| result.with_context(|| format!("workload line {}", event.line))),
            );
        }
        while let Some(result) = tasks.next().await {
            result?;
        }
        sleep_until(self.get_instant(end_s)).await;
        Ok(())
    }

    fn record_formation(self) {
        let Some(formation) = self.cluster.get_formation() else {
            return;
        };
        let mut evidence = self.replay.evidence.borrow_mut();
        evidence.joins = (formation.joins.iter())
            .map(|join| self.convert_time(join.start)..self.convert_time(join.end))
            .collect();
        let start_s = evidence.joins[0].start;
        let end_s = (evidence.joins.iter()).fold(start_s, |end_s, join| end_s.max(join.end));
        evidence.mean_airtime_samples = [(start_s, 0.0), (end_s, formation.mean_airtime_s)]
            .map(|(time_s, value)| Timed { time_s, value })
            .into();
    }

    /// Returns the sample's time.
    fn sample_traffic(self) -> f64 {
        let sample = self.add_timestamp(self.cluster.get_traffic());
        let time_s = sample.time_s;
        self.replay
            .evidence
            .borrow_mut()
            .traffic_samples
            .push(sample);
        time_s
    }

    fn collect_traces(self) -> Result<()> {
        let mut evidence = self.replay.evidence.borrow_mut();
        for (node, trace) in evidence.traces.iter_mut().enumerate() {
            let events = self.cluster.take_trace_events(node)?.into_iter();
            trace.extend(events.map(|(time, value)| Timed {
                time_s: self.convert_time(time),
                value,
            }));
        }
        Ok(())
    }

    async fn stop_all_nodes(self) -> Result<()> {
        let node_indexes = 0..self.replay.workload.scenario.node_count;
        try_join_all(
            node_indexes
                .clone()
                .map(|node| self.cluster.stop_node(node, false)),
        )
        .await?;
        try_join_all(node_indexes.map(|node| self.record_disk_listing(node))).await?;
        self.collect_traces()
    }
}
