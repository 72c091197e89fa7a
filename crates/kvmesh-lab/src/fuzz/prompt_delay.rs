//! Checks that no prompt is much slower than computing locally, with an allowance for slow flash.

use kvmesh_core::key::BLOCK_TOKENS;
use kvmesh_core::trace::Event;

use super::case::Injection;
use super::{Action, Case, Findings};
use crate::checker::{MAX_FETCH_DELAY_S, PromptDelay};
use crate::evidence::Evidence;

/// A prompt without a fetch would also wait for slow flash: to read each cached block, and to remove each
/// damaged one. A suspension during those reads discards the current one.
///
/// A prompt must restart if a signer of its state is revoked or caught. Only the discarded runs are
/// excused.
pub fn check_prompt_delays(
    case: &Case,
    evidence: &Evidence,
    delays: &[PromptDelay],
    findings: &Findings,
    is_restart_justified: impl Fn(&PromptDelay) -> bool,
) {
    for delay in delays {
        let excused_s = if is_restart_justified(delay) {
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
        let read_count = match delay.local_tokens {
            0 => 0,
            token_count => token_count.div_ceil(BLOCK_TOKENS) + delay.early_suspension_count,
        };
        let operation_count = read_count + removal_count;
        let check_name = if delay.has_abandoned_fetch {
            "fetch_delay"
        } else {
            "prompt_delay"
        };
        let flash_s = operation_count as f64 * latency_ms as f64 / 1e3;
        findings.check_delay(
            check_name,
            delay.delay_s - flash_s - excused_s - delay.template_wait_s,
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
pub fn is_restart_justified(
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

#[test]
fn slow_flash_excuses_only_the_reads_of_cached_blocks() {
    let mut case = Case::parse(&super::generate_case(0, None)).unwrap();
    case.injections = vec![Injection {
        at_s: 0.0,
        action: Action::DiskFaults {
            node: 0,
            latency_ms: 500,
            read_error_share: 0.0,
            write_error_share: 0.0,
            capacity_bytes: None,
        },
    }];
    let evidence = Evidence {
        traces: vec![Vec::new()],
        ..Evidence::default()
    };
    for (local_tokens, early_suspension_count, expected_failure_count) in
        [(1024, 0, 0), (0, 0, 1), (512, 0, 1), (512, 1, 0), (0, 4, 1)]
    {
        let delay = PromptDelay {
            local_tokens,
            early_suspension_count,
            delay_s: 2.0,
            ..PromptDelay::default()
        };
        let findings = Findings::default();
        check_prompt_delays(&case, &evidence, &[delay], &findings, |_| false);
        assert_eq!(findings.failures.borrow().len(), expected_failure_count);
    }
}
