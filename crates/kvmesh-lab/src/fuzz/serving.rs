//! Requests saved blocks near the end of a case, and checks that a holder serves exactly those that
//! it reported as servable. The promise checker compares those reports with its summaries.

use std::collections::BTreeSet;
use std::ops::Range;

use kvmesh_core::key::{BlockId, BlockKey};
use kvmesh_core::layout::Layout;
use kvmesh_core::trace::Event;
use kvmesh_node::Node;

use super::{Case, FaultyCluster, Findings};
use crate::cluster::ChatRequest;
use crate::evidence::{Evidence, Timed};
use crate::workload::{EventKind, PromptEvent};

/// The probes start this long before the end of a case.
pub const PROBE_PERIOD_S: f64 = 15.0;

#[derive(Debug)]
pub struct Probe {
    period: Range<f64>,
    holder: usize,
    key: BlockKey,
    is_served: bool,
}

/// Asks the node of each prompt, the latest first, and one other node for the first and the last
/// of its shared blocks that they have. Passes each conclusive result to `record_probe`.
pub async fn probe_holders(case: &Case, cluster: &FaultyCluster<'_>, record_probe: impl Fn(Probe)) {
    let dishonest_nodes = case.list_dishonest_nodes();
    let nodes: Vec<_> = (0..cluster.inner.count_nodes())
        .filter(|index| {
            Some(*index) != cluster.get_revoked_node() && !dishonest_nodes.contains_key(index)
        })
        .filter_map(|index| Some((index, cluster.inner.get_node(index).ok()?)))
        .collect();
    let mut probed_blocks = BTreeSet::new();
    for event in case.workload.split_history().1.iter().rev() {
        let EventKind::Prompt(prompt) = &event.kind else {
            continue;
        };
        let holders = [prompt.node, event.line % cluster.inner.count_nodes()];
        for (holder, holder_node) in nodes.iter().filter(|(index, _)| holders.contains(index)) {
            let mut requesters = nodes.iter().cycle().skip(event.line).take(nodes.len());
            let requester = requesters.find(|(index, node)| {
                index != holder
                    && cluster
                        .inner
                        .settings()
                        .get_zone_nodes(*holder)
                        .contains(index)
                    && node.model_info().fingerprint == holder_node.model_info().fingerprint
            });
            let (Some((requester, requester_node)), Some(mesh)) = (requester, holder_node.mesh())
            else {
                continue;
            };
            let Some(layout) = lay_out_prompt(requester_node, prompt) else {
                continue;
            };
            let mut ids = layout.list_shared_blocks();
            let is_saved = |id: &BlockId| {
                let store = holder_node.store();
                (store.get(&id.key))
                    .is_some_and(|block| !store.list_staged_blocks().contains(&block))
            };
            ids.retain(is_saved);
            for &id in ids.first().into_iter().chain(ids.last()) {
                // The holder may have evicted it during the previous probe.
                if !is_saved(&id) || !probed_blocks.insert((*holder, id.key)) {
                    continue;
                }
                let (node, holder_id, layout) =
                    (requester_node.clone(), mesh.local_id(), layout.clone());
                let start_s = cluster.get_time_s();
                let probe = async move { Ok(node.probe_block(holder_id, &layout, id).await) };
                if let Ok(Some(is_served)) = cluster.inner.run_on_node(*requester, probe).await {
                    record_probe(Probe {
                        period: start_s..cluster.get_time_s(),
                        holder: *holder,
                        key: id.key,
                        is_served,
                    });
                }
            }
        }
    }
}

pub fn lay_out_prompt(node: &Node, prompt: &PromptEvent) -> Option<Layout> {
    let request = ChatRequest {
        template_name: None,
        system_text: prompt.system_text.clone(),
        shared_prefix_bytes: usize::from(prompt.is_marked) * prompt.instruction_bytes,
        client: None,
        turns: vec![prompt.user_text.clone()],
        max_tokens: 1,
    };
    (node.lay_out_prompt(&request.to_prompt(), request.shared_prefix_bytes)).ok()
}

pub fn check_probes(evidence: &Evidence, probes: &[Probe], findings: &Findings) {
    for probe in probes {
        let trace = &evidence.traces[probe.holder];
        let is_consistent = (trace.iter().map(|event| event.time_s))
            .filter(|time_s| probe.period.contains(time_s))
            .chain([probe.period.start, probe.period.end])
            .any(|time_s| is_reported_servable(trace, probe.key, time_s) == probe.is_served);
        findings.check("advertised_block_served", is_consistent, || {
            format!("the holder reported the opposite of {probe:?}")
        });
    }
}

fn is_reported_servable(trace: &[Timed<Event>], block_key: BlockKey, time_s: f64) -> bool {
    let mut events = trace.iter().rev().filter(|event| event.time_s <= time_s);
    let is_servable = events.find_map(|event| match event.value {
        Event::BlockServable { key } if key == block_key => Some(true),
        Event::BlockWithheld { key } | Event::BlockRemoved { key } if key == block_key => {
            Some(false)
        }
        _ => None,
    });
    is_servable.unwrap_or(false)
}

#[test]
fn refusing_a_servable_block_and_withholding_a_served_one_are_reported() {
    let key = BlockKey([1; 32]);
    for (value, is_served, expected_failure_count) in [
        (Event::BlockServable { key }, true, 0),
        (Event::BlockServable { key }, false, 1),
        (Event::BlockWithheld { key }, true, 1),
        (Event::BlockWithheld { key }, false, 0),
    ] {
        let evidence = Evidence {
            traces: vec![vec![Timed { time_s: 1.0, value }]],
            ..Evidence::default()
        };
        let probe = Probe {
            period: 2.0..3.0,
            holder: 0,
            key,
            is_served,
        };
        let findings = Findings::default();
        check_probes(&evidence, &[probe], &findings);
        assert_eq!(findings.failures.borrow().len(), expected_failure_count);
    }
}

#[test]
fn only_a_suspension_during_the_probe_excuses_a_refusal() {
    let key = BlockKey([1; 32]);
    for (period, expected_failure_count) in [(1.5..4.0, 0), (3.5..4.0, 1)] {
        let trace = [
            (1.0, Event::BlockServable { key }),
            (2.0, Event::BlockRemoved { key }),
            (3.0, Event::BlockServable { key }),
        ];
        let evidence = Evidence {
            traces: vec![trace.map(|(time_s, value)| Timed { time_s, value }).into()],
            ..Evidence::default()
        };
        let probe = Probe {
            period,
            holder: 0,
            key,
            is_served: false,
        };
        let findings = Findings::default();
        check_probes(&evidence, &[probe], &findings);
        assert_eq!(findings.failures.borrow().len(), expected_failure_count);
    }
}
