//! Predicts how an answer continues, so that one batch can compute several of its tokens. A draft
//! affects only the time: each token is still sampled from its own logits. See `journal/drafts.md`.

mod json;

use std::sync::Arc;

use kvmesh_core::Token;
use kvmesh_engine::{OutputFormat, Sampling, ToolCall, ToolSchema};
use memchr::memmem;
use serde_json::Value;

pub use self::json::JsonPredictor;
use crate::ffi::Weights;

/// Bounds the memory of the logits, and the time until an answer can be interrupted.
const MAX_DRAFT_TOKENS: usize = 24;
const MAX_DRAFT_BYTES: usize = 4 * MAX_DRAFT_TOKENS;
/// A further token in a batch costs about this share of a batch of one, with 8-bit AVX2 kernels.
const MIN_PROBABILITY: f32 = 0.3;
/// Text continues a quotation only after it has repeated this many bytes.
const MIN_QUOTED_BYTES: usize = 16;

pub struct Drafter {
    weights: Arc<Weights>,
    tools: Vec<ToolSchema>,
    format_schema: Option<Value>,
    prefix_bytes: usize,
    /// Of the first `token_count` tokens of the prompt and the answer.
    text: Vec<u8>,
    token_count: usize,
    answer_start: usize,
}

impl Drafter {
    pub fn new(weights: Arc<Weights>, sampling: &Sampling) -> Self {
        Self {
            weights,
            tools: sampling.tools.clone(),
            format_schema: match &sampling.format {
                OutputFormat::Text | OutputFormat::ToolCalls => None,
                OutputFormat::Json => Some(Value::Null),
                OutputFormat::JsonSchema(schema) => Some(schema.clone()),
            },
            prefix_bytes: sampling.answer_prefix.len(),
            text: Vec::new(),
            token_count: 0,
            answer_start: 0,
        }
    }

    /// `tokens` extend those of the last call. At the first call, only the last one is generated.
    pub fn predict_tokens(&mut self, tokens: &[Token]) -> Vec<Token> {
        let is_first_call = self.token_count == 0;
        for &token in tokens.iter().skip(self.token_count) {
            if is_first_call {
                self.answer_start = self.text.len().saturating_sub(self.prefix_bytes);
            }
            self.text.extend(self.weights.get_token_bytes(token, true));
        }
        self.token_count = tokens.len();
        let mut draft = self.encode_text(&self.predict_text()).unwrap_or_default();
        draft.truncate(MAX_DRAFT_TOKENS);
        draft
    }

    fn predict_text(&self) -> Vec<u8> {
        let (prompt, answer) = self.text.split_at(self.answer_start);
        let find_tag = |tag: &str| memmem::rfind(answer, tag.as_bytes());
        let (opening, closing) = (
            find_tag(ToolCall::OPENING_TAG),
            find_tag(ToolCall::CLOSING_TAG),
        );
        let prediction = match (opening, &self.format_schema) {
            (Some(start), _) if opening > closing && !self.tools.is_empty() => {
                let call = &answer[start + ToolCall::OPENING_TAG.len()..];
                return JsonPredictor::new(prompt, call).predict_call(&self.tools);
            }
            (None, Some(schema)) => JsonPredictor::new(prompt, answer).predict_value(schema),
            _ => Vec::new(),
        };
        match prediction.is_empty() {
            true => continue_quotation(&self.text).into(),
            false => prediction,
        }
    }

    /// Returns `None` if `text` starts inside a character, or the vocabulary lacks one.
    fn encode_text(&self, text: &[u8]) -> Option<Vec<Token>> {
        let text = text.utf8_chunks().next()?.valid();
        match (
            text.split_once(ToolCall::CLOSING_TAG),
            self.weights.closing_tag_token(),
        ) {
            (Some((head, _)), Some(tag)) => {
                Some([self.weights.tokenize_text(head)?, vec![tag]].concat())
            }
            _ => self.weights.tokenize_text(text),
        }
    }
}

/// Returns what followed the longest earlier occurrence of the end of `text`, in whole words. The
/// longer a quotation has been, the longer it is likely to continue.
fn continue_quotation(text: &[u8]) -> &[u8] {
    let Some(suffix) = text.last_chunk::<MIN_QUOTED_BYTES>() else {
        return &[];
    };
    let measure_quotation = |start| {
        let end = start + MIN_QUOTED_BYTES;
        let pairs = text[..end].iter().rev().zip(text.iter().rev());
        let equal_pairs = pairs.take_while(|(left, right)| left == right);
        (equal_pairs.take(MAX_DRAFT_BYTES).count(), end)
    };
    let starts = memmem::find_iter(&text[..text.len() - 1], suffix);
    let Some((length, end)) = starts.map(measure_quotation).max() else {
        return &[];
    };
    let continuation = &text[end..text.len().min(end + length * 3 / 4)];
    let word_end = continuation.iter().rposition(u8::is_ascii_whitespace);
    &continuation[..word_end.unwrap_or(0)]
}

#[test]
fn quotation_continues_from_its_longest_occurrence() {
    let prompt =
        "The laundry room closes at ten on all days. The drying room closes at nine today.";
    for (answer, expected) in [
        (" A room", ""),
        (" The laundry room closes", " at ten on all"),
        (" The drying room closes", " at nine today."),
    ] {
        let text = format!("{prompt}{answer}");
        assert_eq!(continue_quotation(text.as_bytes()), expected.as_bytes());
    }
}
