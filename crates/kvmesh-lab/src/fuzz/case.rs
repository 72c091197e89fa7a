//! A case: a workload, followed by the injections that the workload format cannot express.
//!
//! It names every fault, so a saved case does not depend on the generator.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::workload::{Workload, parse_workload};

/// Begins the line of an injection.
const INJECTION_PREFIX: &str = "{\"inject\":";
/// Cases of 0.3.0 and earlier set a wall clock that no node read. These lines are skipped.
const OBSOLETE_INJECTION_PREFIX: &str = "{\"inject\":\"set_clock\",";

pub struct Case {
    pub workload: Workload,
    /// In order of `at_s`.
    pub injections: Vec<Injection>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Injection {
    #[serde(flatten)]
    pub action: Action,
    pub at_s: f64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "inject", rename_all = "snake_case")]
pub enum Action {
    /// The node is enrolled but has never run. It joins at its first `start` fault.
    LateJoin { node: usize },
    /// Replaces the previous faults of the node's disk.
    DiskFaults {
        node: usize,
        latency_ms: u64,
        read_error_share: f64,
        write_error_share: f64,
        capacity_bytes: Option<u64>,
    },
    /// Copies the node's disk, for `RestoreDisk`.
    CopyDisk { node: usize },
    /// Replaces all but the identity of a stopped node with the last copy, or with nothing.
    RestoreDisk { node: usize, is_empty: bool },
    DeliveryFaults {
        duplicate_share: f64,
        reorder_share: f64,
        max_delay_s: f64,
    },
    /// Makes the `partition` fault of the same time drop only what its nodes send, or receive.
    OneWay { is_outbound: bool },
    /// The operator changes the template `name` through `node`.
    Edit {
        node: usize,
        name: String,
        edit: Edit,
    },
    /// The operator revokes `revoked_node` through `node`.
    Revoke { node: usize, revoked_node: usize },
    /// The operator closes, through `node`, the invitation that enrolled the last node.
    CloseInvitation { node: usize },
    /// The revoked node asks members for blocks.
    ProbeRevoked,
    /// From now on, the node's engine exports wrong state from the token `first_position` on.
    FalsifyState { node: usize, first_position: usize },
    /// The node replaces the state in its shared block files, and signs them with its own key.
    ForgeBlocks { node: usize },
    /// Flips a byte in each file of a rollout, or truncates it, at `offset_share` of its length.
    DamageFiles {
        node: usize,
        offset_share: f64,
        truncates: bool,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Edit {
    /// With the ID of a text of the workload.
    Stage(String),
    Activate,
    Rollback,
    Remove,
}

impl Action {
    fn list_nodes(&self) -> Vec<usize> {
        match *self {
            Self::LateJoin { node }
            | Self::DiskFaults { node, .. }
            | Self::CopyDisk { node }
            | Self::RestoreDisk { node, .. }
            | Self::Edit { node, .. }
            | Self::FalsifyState { node, .. }
            | Self::ForgeBlocks { node }
            | Self::DamageFiles { node, .. }
            | Self::CloseInvitation { node } => vec![node],
            Self::Revoke { node, revoked_node } => vec![node, revoked_node],
            Self::DeliveryFaults { .. } | Self::OneWay { .. } | Self::ProbeRevoked => Vec::new(),
        }
    }
}

impl Case {
    /// Every error names the 1-based line.
    pub fn parse(content: &str) -> Result<Self> {
        let (workload_text, injection_text) =
            content.split_at(content.find(INJECTION_PREFIX).unwrap_or(content.len()));
        let mut case = Self {
            workload: parse_workload(workload_text.as_bytes())?,
            injections: Vec::new(),
        };
        for (text, line) in injection_text
            .lines()
            .zip(workload_text.lines().count() + 1..)
            .filter(|(text, _)| !text.starts_with(OBSOLETE_INJECTION_PREFIX))
        {
            case.add_injection(text)
                .with_context(|| format!("line {line}"))?;
        }
        Ok(case)
    }

    fn add_injection(&mut self, text: &str) -> Result<()> {
        let injection: Injection = serde_json::from_str(text)?;
        let (at_s, scenario) = (injection.at_s, &self.workload.scenario);
        let previous_s = self.injections.last().map_or(0.0, |previous| previous.at_s);
        ensure!(
            (previous_s..=scenario.duration_s).contains(&at_s),
            "at_s is {at_s}, expected {previous_s} to {}",
            scenario.duration_s
        );
        for node in injection.action.list_nodes() {
            let node_count = scenario.node_count;
            ensure!(
                node < node_count,
                "node is {node}, expected less than {node_count}"
            );
        }
        if let Action::Edit {
            edit: Edit::Stage(id),
            ..
        } = &injection.action
        {
            ensure!(
                self.workload.texts.contains_key(id),
                "unknown text id `{id}`"
            );
        }
        self.injections.push(injection);
        Ok(())
    }

    /// Returns, by node index, the time of each dishonest node's first dishonest action.
    pub fn list_dishonest_nodes(&self) -> BTreeMap<usize, f64> {
        let mut start_times_s = BTreeMap::new();
        for injection in &self.injections {
            if let Action::FalsifyState { node, .. } | Action::ForgeBlocks { node } =
                injection.action
            {
                start_times_s.entry(node).or_insert(injection.at_s);
            }
        }
        start_times_s
    }

    /// When a signer can first be revoked or caught.
    pub fn find_trust_loss_time_s(&self) -> Option<f64> {
        let injection = self.injections.iter().find(|injection| {
            matches!(
                injection.action,
                Action::Revoke { .. } | Action::FalsifyState { .. } | Action::ForgeBlocks { .. }
            )
        });
        injection.map(|injection| injection.at_s)
    }

    /// See [`crate::evidence::Evidence::removal_cause_periods`].
    pub fn list_removal_cause_periods(
        &self,
        includes_write_errors: bool,
    ) -> Vec<(usize, std::ops::Range<f64>)> {
        /// A disk operation that began under a fault can end this much later.
        const MAX_OPERATION_DURATION_S: f64 = 5.0;
        let (mut periods, mut fault_start_times_s) = (Vec::new(), BTreeMap::new());
        for injection in &self.injections {
            if let Action::DiskFaults {
                node,
                read_error_share,
                write_error_share,
                capacity_bytes,
                ..
            } = injection.action
            {
                let has_write_errors = write_error_share > 0.0 || capacity_bytes.is_some();
                if read_error_share > 0.0 || (includes_write_errors && has_write_errors) {
                    fault_start_times_s
                        .entry(node)
                        .or_insert(injection.at_s - MAX_OPERATION_DURATION_S);
                } else if let Some(start_s) = fault_start_times_s.remove(&node) {
                    periods.push((node, start_s..injection.at_s + MAX_OPERATION_DURATION_S));
                }
            }
        }
        periods.extend(
            fault_start_times_s
                .into_iter()
                .map(|(node, start_s)| (node, start_s..f64::INFINITY)),
        );
        periods
    }

    pub fn list_late_nodes(&self) -> Vec<usize> {
        let select_node = |injection: &Injection| match injection.action {
            Action::LateJoin { node } => Some(node),
            _ => None,
        };
        self.injections.iter().filter_map(select_node).collect()
    }
}

/// Collects the lines of a case. Events may be added out of order.
#[derive(Default)]
pub struct CaseWriter {
    texts: Vec<serde_json::Value>,
    events: Vec<(f64, serde_json::Value)>,
    injections: Vec<Injection>,
}

fn round_to_ms(time_s: f64) -> f64 {
    (time_s * 1e3).round() / 1e3
}

impl CaseWriter {
    pub fn add_text(&mut self, mut record: serde_json::Value) {
        record["type"] = "text".into();
        self.texts.push(record);
    }

    /// Keeps the line numbers of the events before `at_s`, which seed their texts and corruptions.
    pub fn add_text_at(&mut self, at_s: f64, mut record: serde_json::Value) {
        record["type"] = "text".into();
        self.events.push((at_s, record));
    }

    pub fn add_event(&mut self, at_s: f64, kind: &str, mut record: serde_json::Value) {
        record["type"] = kind.into();
        record["at_s"] = round_to_ms(at_s).into();
        self.events.push((at_s, record));
    }

    pub fn add_injection(&mut self, at_s: f64, action: Action) {
        self.injections.push(Injection {
            action,
            at_s: round_to_ms(at_s),
        });
    }

    pub fn finish(mut self, mut scenario: serde_json::Value) -> String {
        scenario["type"] = "scenario".into();
        self.events
            .sort_by(|left, right| left.0.total_cmp(&right.0));
        self.injections
            .sort_by(|left, right| left.at_s.total_cmp(&right.at_s));
        let events = self.events.into_iter().map(|(_, record)| record);
        let records = [scenario].into_iter().chain(self.texts).chain(events);
        let injections = (self.injections.iter())
            .map(|injection| serde_json::to_string(injection).expect("keys are strings"));
        (records.map(|record| record.to_string()).chain(injections))
            .map(|line| line + "\n")
            .collect()
    }
}
