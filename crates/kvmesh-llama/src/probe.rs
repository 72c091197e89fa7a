//! The check at load time: where can this model, on this CPU, resume with identical results?
//!
//! The weights' types decide whether batches are fixed. The probe is only a sample, so it can
//! restrict reuse, but never proves that the batch is irrelevant.
//!
//! The thread count is not varied. If it changed the results, it would change the probe's digest
//! and thus the fingerprint.

use std::ops::Range;
use std::time::Instant;

use kvmesh_core::Token;
use kvmesh_core::block::{MAX_SLICE_BYTES, SLICE_TOKENS};
use kvmesh_engine::{EngineError, StateReuse};
use tokio_util::sync::CancellationToken;

use crate::session::{ALIGNED_BATCH_TOKENS, LlamaSession, MAX_BATCH_TOKENS};
use crate::state_layout::relocate_slice;

const HEAD_TOKENS: usize = MAX_BATCH_TOKENS;
/// llama.cpp selects other attention kernels from 512 positions on. The probe gets there cheaply,
/// by importing copies of a slice.
const TAIL_START: usize = 576;
const TAIL_TOKENS: usize = 16;
pub const REQUIRED_CONTEXT_TOKENS: usize = TAIL_START + TAIL_TOKENS;

/// The lengths of the `prefill` calls of one run.
struct Schedule {
    head: &'static [usize],
    tail: &'static [usize],
    /// Replaces the state by its exported copy after each call.
    reimports_state: bool,
}

const REFERENCE: Schedule = Schedule {
    head: &[HEAD_TOKENS],
    tail: &[TAIL_TOKENS],
    reimports_state: false,
};
/// Single tokens, as in generation, and every remainder of the kernels' tile sizes.
const RAGGED: Schedule = Schedule {
    head: &[1, 3, 10, 19, 31, 64],
    tail: &[2, 13, 1],
    reimports_state: true,
};
const ALIGNED: Schedule = Schedule {
    head: &[ALIGNED_BATCH_TOKENS; HEAD_TOKENS / ALIGNED_BATCH_TOKENS],
    tail: &[TAIL_TOKENS],
    reimports_state: true,
};

pub struct ProbeReport {
    pub state_reuse: StateReuse,
    /// Covers the state and the logits of a fixed token sequence.
    pub digest: blake3::Hash,
    pub prefill_tokens_per_s: f64,
    pub import_s_per_token: f64,
}

/// Configures `session` for the result, and leaves it empty.
pub fn probe_session(session: &mut LlamaSession) -> Result<ProbeReport, EngineError> {
    let position_limit = session.weights().get_position_limit();
    let (started_at, head_tokens) = (Instant::now(), HEAD_TOKENS.min(position_limit));
    prefill_range(session, 0..head_tokens)?;
    let prefill_tokens_per_s = head_tokens as f64 / started_at.elapsed().as_secs_f64();

    let (state_reuse, digest) = if let Some(feature) = session.weights().find_unsplittable_feature()
    {
        let reason = format!("the model has {feature}, whose state cannot be split by position");
        (StateReuse::Unsupported { reason }, hash_logits(session)?)
    } else if !session.derive_layout() {
        let reason = "the model's state has an unknown layout".into();
        (StateReuse::Unsupported { reason }, hash_logits(session)?)
    } else if position_limit <= REQUIRED_CONTEXT_TOKENS {
        let reason = format!("the model has only {position_limit} positions, too few to check it");
        (StateReuse::Unsupported { reason }, hash_logits(session)?)
    } else if session.count_cache_bytes_per_token() >= MAX_SLICE_BYTES / SLICE_TOKENS {
        let reason = format!(
            "a token has {} bytes of state, but a block holds less than {} per token",
            session.count_cache_bytes_per_token(),
            MAX_SLICE_BYTES / SLICE_TOKENS
        );
        (StateReuse::Unsupported { reason }, hash_logits(session)?)
    } else {
        compare_schedules(session)?
    };
    let import_s_per_token = match state_reuse {
        StateReuse::Unsupported { .. } => 0.0,
        _ => measure_import(session)?,
    };
    session.truncate(0)?;
    Ok(ProbeReport {
        state_reuse,
        digest,
        prefill_tokens_per_s,
        import_s_per_token,
    })
}

/// Returns the seconds per token. `session` holds at least the head.
fn measure_import(session: &mut LlamaSession) -> Result<f64, EngineError> {
    session.truncate(HEAD_TOKENS)?;
    let slices = session.export_slices()?;
    session.truncate(0)?;
    let started_at = Instant::now();
    session.import(&slices)?;
    Ok(started_at.elapsed().as_secs_f64() / HEAD_TOKENS as f64)
}

/// `session` holds the head of the reference run.
fn compare_schedules(
    session: &mut LlamaSession,
) -> Result<(StateReuse, blake3::Hash), EngineError> {
    let digest = run_tail(session, &REFERENCE)?;
    let is_batch_invariant = session.weights().is_batch_invariant(session.pads_batches());
    if is_batch_invariant && run_schedule(session, &RAGGED)? == digest {
        let state_reuse = if session.pads_batches() {
            let reason = "with this state format, the next turn of a conversation computes the last answer's tokens again";
            StateReuse::Aligned {
                tokens: 1,
                reason: reason.into(),
            }
        } else {
            StateReuse::AnyPosition
        };
        return Ok((state_reuse, digest));
    }
    session.use_aligned_batches();
    let digest = run_schedule(session, &REFERENCE)?;
    let state_reuse = if run_schedule(session, &ALIGNED)? == digest {
        let reason = "the model's results can depend on batch boundaries on this CPU; Q8_0 weights usually avoid that";
        StateReuse::Aligned {
            tokens: ALIGNED_BATCH_TOKENS,
            reason: reason.into(),
        }
    } else {
        StateReuse::Unsupported {
            reason: "imported state changes the model's results on this CPU".into(),
        }
    };
    Ok((state_reuse, digest))
}

fn run_schedule(
    session: &mut LlamaSession,
    schedule: &Schedule,
) -> Result<blake3::Hash, EngineError> {
    session.truncate(0)?;
    run_prefills(session, schedule.head, schedule.reimports_state)?;
    run_tail(session, schedule)
}

fn run_tail(session: &mut LlamaSession, schedule: &Schedule) -> Result<blake3::Hash, EngineError> {
    let mut hasher = blake3::Hasher::new();
    hasher.update(hash_logits(session)?.as_bytes());
    hasher.update(&session.export(0..HEAD_TOKENS)?);
    hasher.update(&session.serialize_decoded_cache());
    let slice = session.export(HEAD_TOKENS - SLICE_TOKENS..HEAD_TOKENS)?;
    let starts = (HEAD_TOKENS..TAIL_START).step_by(SLICE_TOKENS);
    let copies: Vec<_> = starts
        .map(|start| relocate_slice(&slice, start..start + SLICE_TOKENS))
        .collect();
    session.import(&copies)?;
    run_prefills(session, schedule.tail, false)?;
    hasher.update(hash_logits(session)?.as_bytes());
    hasher.update(&session.export(TAIL_START..REQUIRED_CONTEXT_TOKENS)?);
    Ok(hasher.finalize())
}

fn run_prefills(
    session: &mut LlamaSession,
    lengths: &[usize],
    reimports_state: bool,
) -> Result<(), EngineError> {
    for length in lengths {
        let start = session.token_count();
        if reimports_state && start > 0 {
            let slices = session.export_slices()?;
            session.truncate(0)?;
            session.import(&slices)?;
        }
        prefill_range(session, start..start + length)?;
    }
    Ok(())
}

fn prefill_range(session: &mut LlamaSession, positions: Range<usize>) -> Result<(), EngineError> {
    let vocabulary_size = session.weights().vocabulary_size();
    let tokens: Vec<_> = positions
        .map(|position| ((position * 7919 + 300) % vocabulary_size) as Token)
        .collect();
    session.prefill(&tokens, &CancellationToken::new())
}

pub fn hash_logits(session: &mut LlamaSession) -> Result<blake3::Hash, EngineError> {
    let bytes: Vec<u8> = session
        .get_logits()?
        .iter()
        .flat_map(|logit| logit.to_le_bytes())
        .collect();
    Ok(blake3::hash(&bytes))
}
