//! Bounds the time for which a node withholds a saved block of its own prompts, while the mesh is
//! connected and the boxes that must sign are idle. The catalog check's 30 s follow that time.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use kvmesh_core::attestation::{ASKED_VERIFIER_COUNT, rank_verifiers};
use kvmesh_core::identity::NodeId;
use kvmesh_core::key::{BLOCK_TOKENS, BlockId, BlockKey, KeyHash, derive_shared_chain};
use kvmesh_core::trace::Event;
use kvmesh_net::mesh::Mesh;
use kvmesh_node::Node;

use super::changes::Subject;
use super::serving::{PROBE_PERIOD_S, lay_out_prompt};
use super::{Action, Case, FaultyCluster, Findings};
use crate::checker::{Intervals, Timeline, subtract_periods};
use crate::evidence::{Evidence, PromptOutcome};
use crate::workload::EventKind;

/// In addition to one computation of the template, for which a holder waits for a signer that fails.
const MAX_SIGNATURE_DELAY_S: f64 = 30.0;
/// After a fault or an operator's change, records take this long to reach the verifiers, and a
/// lookup that has spent its contacts waits as long for the next.
const RECONNECTION_PERIOD_S: f64 = 30.0;
/// Longer delays of packets look like congestion, to which requests for signatures yield.
const MAX_UNCONGESTED_DELAY_S: f64 = 0.1;
/// Only the latest are checked, because a soak has too many.
const MAX_EVENT_COUNT: usize = 2000;

/// A shared block of a prompt, under the texts that are published at the end of the case.
pub struct UsedBlock {
    line: usize,
    holder: usize,
    key: BlockKey,
    /// Of the template that must be signed.
    token_count: usize,
    /// The holder, the verifiers that it asks first, and the origins.
    signers: BTreeSet<usize>,
}

/// Omits the blocks that no two honest members may sign, and those of superseded templates.
pub fn list_used_blocks(case: &Case, cluster: &FaultyCluster) -> Vec<UsedBlock> {
    let dishonest_nodes = case.list_dishonest_nodes();
    let honest_nodes: BTreeMap<_, _> = (0..cluster.inner.count_nodes())
        .filter(|node| Some(*node) != cluster.get_revoked_node())
        .filter(|node| !dishonest_nodes.contains_key(node))
        .filter_map(|node| Some((cluster.inner.get_mesh(node).ok()?.local_id(), node)))
        .collect();
    let mut blocks = Vec::new();
    for event in (case.workload.split_history().1.iter().rev()).take(MAX_EVENT_COUNT) {
        if let EventKind::Prompt(prompt) = &event.kind
            && let Ok(node) = cluster.inner.get_node(prompt.node)
            && let Some(mesh) = node.mesh()
            && let Some(layout) = lay_out_prompt(&node, prompt)
        {
            // A published text can contain all blocks of a marked one, which is then not recorded.
            let marked_text = (prompt.system_text.get(..prompt.instruction_bytes))
                .filter(|_| prompt.is_marked)
                .filter(|_| layout.boundaries().marked.is_multiple_of(BLOCK_TOKENS));
            let is_superseded = has_edited_base(cluster, mesh, |text| {
                prompt.system_text.starts_with(text)
                    || marked_text.is_some_and(|marked_text| text.starts_with(marked_text))
            });
            let create_block = |id: BlockId| {
                let boundaries = layout.boundaries();
                let (anchor, token_count, origins) = if id.token_range().end <= boundaries.published
                {
                    let (last_id, origins) = find_published_text(&node, mesh, &id)?;
                    (
                        last_id.key.to_key_hash(),
                        last_id.token_range().end,
                        origins,
                    )
                } else {
                    let anchor = layout.get_anchor().filter(|_| !is_superseded)?;
                    (anchor, boundaries.marked, vec![mesh.local_id()])
                };
                Some(UsedBlock {
                    line: event.line,
                    holder: prompt.node,
                    key: id.key,
                    token_count,
                    signers: list_signers(mesh, &honest_nodes, anchor, &origins)?,
                })
            };
            blocks.extend(
                layout
                    .list_shared_blocks()
                    .into_iter()
                    .filter_map(create_block),
            );
        }
    }
    blocks
}

/// A marked text that extends a published one follows its edits, and so leaves its old blocks.
fn has_edited_base(cluster: &FaultyCluster, mesh: &Mesh, is_base: impl Fn(&str) -> bool) -> bool {
    let templates = mesh.get_published_templates();
    cluster.change_log.changes.borrow().iter().any(|change| {
        let is_current = |text| {
            templates.iter().any(|template| {
                change.subject == Subject::Template(template.name.clone())
                    && (template.text.as_ref() == Some(text)
                        || (template.staged_text.as_ref() == Some(text)
                            && change.texts[0].as_ref() != Some(text)))
            })
        };
        (change.texts.iter().flatten()).any(|text| is_base(text) && !is_current(text))
    })
}

/// The last block and the origins of the shortest published or staged text with block `id`.
fn find_published_text(node: &Node, mesh: &Mesh, id: &BlockId) -> Option<(BlockId, Vec<NodeId>)> {
    let mut texts = Vec::new();
    for template in mesh.get_published_templates() {
        for text in template.text.iter().chain(&template.staged_text) {
            let tokens = node.tokenizer().encode_template(text).ok()?;
            let chain = derive_shared_chain(&node.model_info().fingerprint, &tokens);
            if chain.contains(id) {
                texts.push((*chain.last()?, template.trusted_boxes.clone()));
            }
        }
    }
    (texts.into_iter()).min_by_key(|(last_id, _)| last_id.token_range().end)
}

fn list_signers(
    mesh: &Mesh,
    honest_nodes: &BTreeMap<NodeId, usize>,
    anchor: KeyHash,
    origin_ids: &[NodeId],
) -> Option<BTreeSet<usize>> {
    let fingerprint = mesh.get_member(&mesh.local_id())?.fingerprint;
    let member_ids: BTreeSet<_> = (mesh.get_members().iter())
        .filter(|member| member.fingerprint == fingerprint && mesh.is_confirmed_member(&member.id))
        .map(|member| member.id)
        .collect();
    let get_signer = |id: &NodeId| honest_nodes.get(member_ids.get(id)?).copied();
    let verifiers: Vec<_> = (rank_verifiers(anchor, member_ids.iter().copied()).iter())
        .filter_map(get_signer)
        .take(ASKED_VERIFIER_COUNT)
        .collect();
    let origins: Vec<_> = origin_ids.iter().filter_map(get_signer).collect();
    let mut signers: BTreeSet<_> = origins.iter().chain(&verifiers).copied().collect();
    (!origins.is_empty() && !verifiers.is_empty() && signers.len() >= 2).then_some(())?;
    signers.insert(get_signer(&mesh.local_id())?);
    Some(signers)
}

pub fn check_signature_delays(
    case: &Case,
    evidence: &Evidence,
    blocks: &[UsedBlock],
    prefill_tokens_per_s: f64,
    findings: &Findings,
) {
    let has_delayed_packets = case.injections.iter().any(|injection| {
        matches!(injection.action, Action::DeliveryFaults { max_delay_s, .. } if max_delay_s > MAX_UNCONGESTED_DELAY_S)
    });
    if has_delayed_packets {
        return;
    }
    let scenario = &case.workload.scenario;
    let timeline = Timeline::new(scenario, evidence);
    let period = find_last_change_s(case, evidence) + RECONNECTION_PERIOD_S
        ..scenario.duration_s - PROBE_PERIOD_S;
    for block in blocks {
        let prompt = (evidence.prompts.iter())
            .find(|prompt| prompt.line == block.line)
            .filter(|prompt| matches!(prompt.outcome, PromptOutcome::Answered { .. }));
        let reset_s =
            *(timeline.get_reset_times_s(block.holder).last()).unwrap_or(&f64::NEG_INFINITY);
        let Some(prompt) = prompt.filter(|prompt| reset_s < prompt.sent_s) else {
            continue;
        };
        // A text leaves its box only once it is saved.
        let disk_faults = (evidence.removal_cause_periods.iter())
            .filter(|(node, _)| *node == block.holder)
            .map(|(_, period)| period.clone());
        if (disk_faults.clone())
            .any(|fault| fault.start <= prompt.finished_s && prompt.sent_s <= fault.end)
        {
            continue;
        }
        let excluded = disk_faults.chain([
            f64::NEG_INFINITY..period.start.max(prompt.finished_s),
            period.end..f64::INFINITY,
        ]);
        let limit_s = MAX_SIGNATURE_DELAY_S + block.token_count as f64 / prefill_tokens_per_s;
        for withheld in subtract_periods(list_withheld_periods(evidence, block, reset_s), excluded)
        {
            let idle_periods =
                (block.signers.iter()).fold(vec![withheld.clone()], |idle, &node| {
                    let idle = subtract_periods(idle, iter_busy_periods(evidence, node));
                    timeline.subtract_outages([block.holder, node], idle)
                });
            let delay_s = idle_periods.iter().map(|idle| idle.end - idle.start).sum();
            findings.check_delay("signature_delay", delay_s, limit_s.round(), || {
                format!(
                    "node {} withheld block {:?} during {withheld:.1?} s, with the signers {:?}",
                    block.holder, block.key, block.signers
                )
            });
        }
    }
}

/// The time of the last fault or operator's change.
fn find_last_change_s(case: &Case, evidence: &Evidence) -> f64 {
    let changes = case.injections.iter().filter(|injection| {
        matches!(
            injection.action,
            Action::Edit { .. } | Action::Revoke { .. } | Action::CloseInvitation { .. }
        )
    });
    (changes.map(|injection| injection.at_s))
        .chain(evidence.publications.iter().map(|item| item.time_s))
        .chain(evidence.faults.iter().map(|item| item.time_s))
        .fold(f64::NEG_INFINITY, f64::max)
}

fn list_withheld_periods(evidence: &Evidence, block: &UsedBlock, reset_s: f64) -> Vec<Range<f64>> {
    let mut periods = Intervals::default();
    let (mut is_saved, mut is_withheld) = (false, false);
    for event in (evidence.traces[block.holder].iter()).filter(|event| event.time_s > reset_s) {
        match event.value {
            Event::BlockSaved { id } if id.key == block.key => is_saved = true,
            Event::BlockRemoved { key } if key == block.key => is_saved = false,
            Event::BlockWithheld { key } if key == block.key => is_withheld = true,
            Event::BlockServable { key } if key == block.key => is_withheld = false,
            _ => continue,
        }
        periods.set_active(event.time_s, is_saved && is_withheld);
    }
    periods.to_vec()
}

fn iter_busy_periods(evidence: &Evidence, node: usize) -> impl Iterator<Item = Range<f64>> {
    let prompts = (evidence.prompts.iter()).filter(move |prompt| prompt.node == node);
    let jobs = (evidence.traces[node].iter()).filter_map(|event| match event.value {
        Event::BackgroundCompute { duration_s } => Some(event.time_s - duration_s..event.time_s),
        _ => None,
    });
    jobs.chain(prompts.map(|prompt| prompt.sent_s..prompt.finished_s))
}
