//! Checks that no prompt is much slower than computing locally, with an allowance for slow flash.

use kvmesh_core::key::BLOCK_TOKENS;
use kvmesh_core::trace::Event;

use super::case::Injection;
use super::{Action, Case, Findings};
use crate::checker::{MAX_FETCH_DELAY_S, PromptDelay};
use crate::evidence::Evidence;

/// A prompt without a fetch would also wait for slow flash: to read each block, and to remove each
/// damaged one.
///
/// A prompt must restart if a signer of its state is revoked or caught. Only the discarded runs are
/// excused. `knows_revocation` takes a node and a time.
pub fn check_prompt_delays(
    case: &Case,
    evidence: &Evidence,
    delays: &[PromptDelay],
    findings: &Findings,
    knows_revocation: impl Fn(usize, f64) -> bool,
) {
    for delay in delays {
        let excused_s = if is_restart_justified(
            &case.injections,
            delay,
            knows_revocation(delay.node, delay.sent_s),
        ) {
            delay.discarded_time_s
        } else {
            0.0
        };
        let mut latency_ms = 0;
        for injection in &case.injections {
            match injection.action {
                Action::DiskFaults {
                    node,
                    latency_ms: new_ms,
                    ..
                } if node == delay.node => {
                    if injection.at_s <= delay.period.start {
                        latency_ms = new_ms;
                    } else if injection.at_s <= delay.period.end {
                        latency_ms = latency_ms.max(new_ms);
                    }
                }
                _ => {}
            }
        }
        let removal_count = (evidence.traces[delay.node].iter())
            .filter(|event| delay.period.contains(&event.time_s))
            .filter(|event| matches!(event.value, Event::BlockRemoved { .. }))
            .count();
        let operation_count = delay.prompt_tokens.div_ceil(BLOCK_TOKENS) + removal_count;
        let check_name = if delay.has_abandoned_fetch {
            "fetch_delay"
        } else {
            "prompt_delay"
        };
        let flash_s = operation_count as f64 * latency_ms as f64 / 1e3;
        findings.check_delay(
            check_name,
            delay.delay_s - flash_s - excused_s,
            MAX_FETCH_DELAY_S,
            || {
                format!(
                    "node {}, line {}, from {:.1} s, without {flash_s:.1} s of flash operations",
                    delay.node, delay.line, delay.period.start
                )
            },
        );
    }
}

/// A dishonest node finds honest signers wrong. An honest one must have lost a signer that is
/// dishonest, or whose revocation it lacked when the prompt arrived.
fn is_restart_justified(
    injections: &[Injection],
    delay: &PromptDelay,
    knew_revocation: bool,
) -> bool {
    (injections
        .iter()
        .filter(|injection| injection.at_s <= delay.period.end))
    .any(|injection| match injection.action {
        Action::FalsifyState { node, .. } | Action::ForgeBlocks { node } => {
            node == delay.node || delay.lost_signer_nodes.contains(&node)
        }
        Action::Revoke { revoked_node, .. } => {
            !knew_revocation && delay.lost_signer_nodes.contains(&revoked_node)
        }
        _ => false,
    })
}

#[test]
fn restart_is_excused_only_for_a_signer_that_an_injection_affected() {
    let injections = [
        Injection {
            at_s: 10.0,
            action: Action::ForgeBlocks { node: 1 },
        },
        Injection {
            at_s: 10.0,
            action: Action::Revoke {
                node: 0,
                revoked_node: 2,
            },
        },
        Injection {
            at_s: 90.0,
            action: Action::ForgeBlocks { node: 3 },
        },
    ];
    for (node, lost_signer_nodes, knew_revocation, expected) in [
        (0, vec![1], true, true),
        (0, vec![2], false, true),
        (1, vec![4], true, true),
        (0, vec![2], true, false),
        (0, vec![3, 4], false, false),
        (0, vec![], false, false),
    ] {
        let delay = PromptDelay {
            node,
            lost_signer_nodes,
            period: 5.0..50.0,
            ..PromptDelay::default()
        };
        assert_eq!(
            is_restart_justified(&injections, &delay, knew_revocation),
            expected,
            "{delay:?}"
        );
    }
}
