//! The check at load time: does this model, on this CPU, resume with identical results?
//!
//! Its digest is part of the fingerprint, so a box that computes differently shares no state.

use std::ops::Range;
use std::time::Instant;

use kvmesh_core::Token;
use kvmesh_core::block::{MAX_SLICE_BYTES, SLICE_TOKENS};
use kvmesh_engine::{EngineError, StateReuse};
use tokio_util::sync::CancellationToken;

use crate::sequence::ALIGNED_BATCH_TOKENS;
use crate::session::LlamaSession;
use crate::state_layout::{Slice, relocate_slice};

/// The tokens whose prefill and import are timed.
const HEAD_TOKENS: usize = 64;
const TAIL_TOKENS: usize = 5;
pub const EXACT_PROBE_TOKENS: usize = HEAD_TOKENS + TAIL_TOKENS;
/// llama.cpp selects other attention kernels from 512 positions on. The probe gets there cheaply,
/// by importing copies of a slice.
const FALLBACK_TAIL_START: usize = 576;
pub const FALLBACK_PROBE_TOKENS: usize = FALLBACK_TAIL_START + TAIL_TOKENS;
const IMPORT_MISMATCH: &str = "imported state changes the model's results on this CPU";

pub struct ProbeReport {
    pub state_reuse: StateReuse,
    /// Covers the state and the logits of a fixed token sequence.
    pub digest: blake3::Hash,
    pub prefill_tokens_per_s: f64,
    pub import_s_per_token: f64,
}

/// Leaves `session` empty.
pub fn probe_exact_session(session: &mut LlamaSession) -> Result<ProbeReport, EngineError> {
    let mut report = prefill_head(session, HEAD_TOKENS, StateReuse::WholeSlices)?;
    report.extend_digest(&kvmesh_backend::NUMERICS_VERSION.to_le_bytes());
    if let Some(reason) = describe_oversized_state(session) {
        report.state_reuse = StateReuse::Unsupported { reason };
    } else {
        let slices = session.export_slices()?;
        prefill_range(session, HEAD_TOKENS..EXACT_PROBE_TOKENS)?;
        let expected = hash_logits(session)?;
        report.import_head(session, &slices)?;
        prefill_range(session, HEAD_TOKENS..EXACT_PROBE_TOKENS - 1)?;
        prefill_range(session, EXACT_PROBE_TOKENS - 1..EXACT_PROBE_TOKENS)?;
        if hash_logits(session)? != expected {
            return Err(EngineError::Internal(IMPORT_MISMATCH.into()));
        }
        report.extend_digest(expected.as_bytes());
    }
    session.truncate(0)?;
    Ok(report)
}

/// Leaves `session` empty.
pub fn probe_fallback_session(session: &mut LlamaSession) -> Result<ProbeReport, EngineError> {
    let position_limit = session.weights().get_position_limit();
    let state_reuse = StateReuse::Aligned {
        tokens: ALIGNED_BATCH_TOKENS,
        reason: "the model's results depend on batch boundaries, so each answer is computed again \
                 for the next turn"
            .into(),
    };
    let mut report = prefill_head(session, HEAD_TOKENS.min(position_limit), state_reuse)?;
    let reason = if let Some(feature) = session.weights().find_unsplittable_feature() {
        Some(format!(
            "the model has {feature}, whose state cannot be split by position"
        ))
    } else if session.sequence().count_cache_bytes_per_token() == 0 {
        Some("the model's state has an unknown layout".into())
    } else if position_limit < FALLBACK_PROBE_TOKENS {
        Some(format!(
            "the model has only {position_limit} positions, too few to check it"
        ))
    } else if let Some(reason) = describe_oversized_state(session) {
        Some(reason)
    } else {
        let slices = session.export_slices()?;
        let expected = hash_distant_tail(session)?;
        report.import_head(session, &slices)?;
        report.extend_digest(expected.as_bytes());
        session.truncate(HEAD_TOKENS - ALIGNED_BATCH_TOKENS)?;
        prefill_range(session, HEAD_TOKENS - ALIGNED_BATCH_TOKENS..HEAD_TOKENS)?;
        (hash_distant_tail(session)? != expected).then(|| IMPORT_MISMATCH.into())
    };
    if let Some(reason) = reason {
        report.state_reuse = StateReuse::Unsupported { reason };
    }
    session.truncate(0)?;
    Ok(report)
}

impl ProbeReport {
    fn extend_digest(&mut self, bytes: &[u8]) {
        self.digest = blake3::keyed_hash(self.digest.as_bytes(), bytes);
    }

    /// Replaces the state of `session` by `slices`, and records their content and time.
    fn import_head(
        &mut self,
        session: &mut LlamaSession,
        slices: &[Slice],
    ) -> Result<(), EngineError> {
        (slices.iter()).for_each(|slice| self.extend_digest(&slice.bytes));
        session.truncate(0)?;
        let (tokens, started_at) = (create_tokens(session, 0..HEAD_TOKENS), Instant::now());
        session.import(&tokens, slices)?;
        self.import_s_per_token = started_at.elapsed().as_secs_f64() / HEAD_TOKENS as f64;
        Ok(())
    }
}

fn prefill_head(
    session: &mut LlamaSession,
    token_count: usize,
    state_reuse: StateReuse,
) -> Result<ProbeReport, EngineError> {
    let started_at = Instant::now();
    prefill_range(session, 0..token_count)?;
    Ok(ProbeReport {
        state_reuse,
        prefill_tokens_per_s: token_count as f64 / started_at.elapsed().as_secs_f64(),
        digest: hash_logits(session)?,
        import_s_per_token: 0.0,
    })
}

fn describe_oversized_state(session: &LlamaSession) -> Option<String> {
    let max_bytes = MAX_SLICE_BYTES / SLICE_TOKENS;
    let token_bytes = session.sequence().count_cache_bytes_per_token();
    (token_bytes >= max_bytes).then(|| {
        format!(
            "a token has {token_bytes} bytes of state, but a block holds less than {max_bytes} per token"
        )
    })
}

/// Covers the logits of the head, which `session` holds, and the logits and state of the tail.
fn hash_distant_tail(session: &mut LlamaSession) -> Result<blake3::Hash, EngineError> {
    let mut hasher = blake3::Hasher::new();
    hasher.update(hash_logits(session)?.as_bytes());
    let slice = session.export(HEAD_TOKENS - SLICE_TOKENS..HEAD_TOKENS)?;
    let gap = HEAD_TOKENS..FALLBACK_TAIL_START;
    let copies: Vec<_> = (gap.clone().step_by(SLICE_TOKENS))
        .map(|start| relocate_slice(&slice, start..start + SLICE_TOKENS))
        .collect();
    session.import(&create_tokens(session, gap), &copies)?;
    prefill_range(session, FALLBACK_TAIL_START..FALLBACK_PROBE_TOKENS)?;
    hasher.update(hash_logits(session)?.as_bytes());
    hasher.update(&session.export(FALLBACK_TAIL_START..FALLBACK_PROBE_TOKENS)?);
    Ok(hasher.finalize())
}

fn create_tokens(session: &LlamaSession, positions: Range<usize>) -> Vec<Token> {
    let vocabulary_size = session.weights().vocabulary_size();
    positions
        .map(|position| ((position * 7919 + 300) % vocabulary_size) as Token)
        .collect()
}

fn prefill_range(session: &mut LlamaSession, positions: Range<usize>) -> Result<(), EngineError> {
    session.prefill(
        &create_tokens(session, positions),
        &CancellationToken::new(),
    )
}

pub fn hash_logits(session: &mut LlamaSession) -> Result<blake3::Hash, EngineError> {
    let bytes: Vec<u8> = session
        .get_logits()?
        .iter()
        .flat_map(|logit| logit.to_le_bytes())
        .collect();
    Ok(blake3::hash(&bytes))
}
