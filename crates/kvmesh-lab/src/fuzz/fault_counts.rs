//! Counts the faults of a case by kind, which shows what a set of seeds covers.

use std::collections::BTreeMap;

use super::case::{Action, Case};
use crate::workload::{EventKind, Fault, FaultAction, LinkFault};

/// Above the latency that most disks of a case have.
const SLOW_FLASH_LATENCY_MS: u64 = 10;

pub type FaultCounts = BTreeMap<&'static str, usize>;

pub fn count_faults(case: &Case) -> FaultCounts {
    let mut kinds = Vec::new();
    let mut partitioned_nodes = None;
    for event in &case.workload.events {
        let EventKind::Fault(fault) = &event.kind else {
            continue;
        };
        kinds.extend(classify_fault(fault, case.workload.scenario.node_count));
        if fault.action == FaultAction::Link(LinkFault::Partition)
            && partitioned_nodes.replace(&fault.nodes) == Some(&fault.nodes)
        {
            kinds.push("repeated_partition");
        }
    }
    let actions = case.injections.iter().map(|injection| &injection.action);
    kinds.extend(actions.flat_map(classify_injection));
    kinds.extend(classify_dishonest_roles(case));
    let mut counts = FaultCounts::new();
    for kind in kinds {
        *counts.entry(kind).or_default() += 1;
    }
    counts
}

fn classify_dishonest_roles(case: &Case) -> Vec<&'static str> {
    let start_times_s = case.list_dishonest_nodes();
    let is_dishonest = |node, at_s| {
        start_times_s
            .get(&node)
            .is_some_and(|start_s| *start_s <= at_s)
    };
    let publications = case.workload.events.iter().filter(|event| {
        matches!(&event.kind, EventKind::Publish(publication)
            if is_dishonest(publication.node, event.at_s))
    });
    let revocations = case.injections.iter().filter(|injection| {
        matches!(injection.action, Action::Revoke { revoked_node, .. }
            if is_dishonest(revoked_node, injection.at_s))
    });
    (publications.map(|_| "dishonest_publisher"))
        .chain(revocations.map(|_| "revoked_dishonest_node"))
        .collect()
}

/// `None` for the end of a fault.
fn classify_fault(fault: &Fault, node_count: usize) -> Option<&'static str> {
    Some(match fault.action {
        FaultAction::Kill => "kill",
        FaultAction::PowerOff if fault.nodes.len() == node_count => "power_cut",
        FaultAction::PowerOff => "power_off",
        FaultAction::Pause => "pause",
        FaultAction::Wipe => "wiped_blocks",
        FaultAction::Corrupt => "corrupt_blocks",
        FaultAction::ChangeModel => "other_model",
        FaultAction::ChangeTokenizer => "other_tokenizer",
        FaultAction::Link(LinkFault::Partition) => "partition",
        // The recovery period begins by setting all links.
        FaultAction::Link(LinkFault::Degrade { .. }) if fault.nodes.len() == node_count => {
            return None;
        }
        FaultAction::Link(LinkFault::Degrade { corruption, .. }) if corruption > 0.0 => {
            "corrupt_frames"
        }
        FaultAction::Link(LinkFault::Degrade { .. }) => "degraded_links",
        FaultAction::Start | FaultAction::Resume | FaultAction::Link(LinkFault::Heal) => {
            return None;
        }
    })
}

fn classify_injection(action: &Action) -> Vec<&'static str> {
    let conditions = match *action {
        Action::DiskFaults {
            latency_ms,
            read_error_share,
            write_error_share,
            capacity_bytes,
            ..
        } => vec![
            ("slow_flash", latency_ms >= SLOW_FLASH_LATENCY_MS),
            ("failing_reads", read_error_share > 0.0),
            (
                "failing_writes",
                write_error_share > 0.0 && write_error_share < 1.0,
            ),
            ("read_only_flash", write_error_share >= 1.0),
            ("full_flash", capacity_bytes.is_some()),
        ],
        Action::DeliveryFaults {
            duplicate_share,
            reorder_share,
            ..
        } => vec![
            ("duplication", duplicate_share > 0.0),
            ("reordering", reorder_share > 0.0),
        ],
        Action::RestoreDisk { is_empty, .. } => {
            vec![("empty_disk", is_empty), ("old_disk", !is_empty)]
        }
        Action::LateJoin { .. } => vec![("late_join", true)],
        Action::OneWay { .. } => vec![("one_way_partition", true)],
        Action::Revoke { .. } => vec![("revocation", true)],
        Action::FalsifyState { .. } => vec![("dishonest_engine", true)],
        Action::ForgeBlocks { .. } => vec![("forged_blocks", true)],
        Action::DamageFiles { .. } => vec![("damaged_files", true)],
        _ => Vec::new(),
    };
    (conditions.into_iter())
        .filter_map(|(kind, is_present)| is_present.then_some(kind))
        .collect()
}
