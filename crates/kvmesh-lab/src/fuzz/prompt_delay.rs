//! Checks that no prompt is much slower than computing locally, with an allowance for slow flash.

use kvmesh_core::key::BLOCK_TOKENS;
use kvmesh_core::trace::Event;

use super::{Action, Case, Findings};
use crate::checker::{MAX_FETCH_DELAY_S, PromptDelay};
use crate::evidence::Evidence;

/// A prompt without a fetch would also wait for slow flash: to read each block, and to remove each
/// damaged one.
///
/// A prompt must restart if a signer of its state is revoked or caught. Only the discarded runs are
/// excused, and only after an injection that can cause this.
pub fn check_prompt_delays(
    case: &Case,
    evidence: &Evidence,
    delays: &[PromptDelay],
    findings: &Findings,
) {
    let trust_loss_time_s = case.find_trust_loss_time_s();
    for delay in delays {
        let excused_s = if trust_loss_time_s.is_some_and(|time_s| time_s <= delay.period.end) {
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
