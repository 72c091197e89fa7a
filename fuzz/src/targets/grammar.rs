//! A client's schema and a model's output through the grammar and the drafts' predictor.

use kvmesh_core::Token;
use kvmesh_engine::{EngineError, OutputFormat};
use kvmesh_schema::{Grammar, TokenSampler};
use serde_json::Value;

/// The lower tokens are bytes.
const END_TOKEN: Token = 256;
const MAX_ANSWER_TOKENS: usize = 1000;

/// Prefers the bytes of `output` in their order, even after a choice.
struct ReplayedModel<'a> {
    output: std::slice::Iter<'a, u8>,
    choice_count: usize,
}

impl TokenSampler for ReplayedModel<'_> {
    fn count_tokens(&self) -> usize {
        END_TOKEN as usize + 1
    }

    fn get_token_bytes(&self, token: Token) -> Option<Vec<u8>> {
        u8::try_from(token).ok().map(|byte| vec![byte])
    }

    fn get_prompt_bytes(&self) -> Vec<u8> {
        self.output.as_slice().into()
    }

    fn sample_token(&mut self, candidates: Option<&[Token]>) -> Result<Token, EngineError> {
        let Some(tokens) = candidates else {
            return Ok(self.output.next().map_or(END_TOKEN, |&byte| byte.into()));
        };
        self.choice_count += 1;
        Ok(tokens[self.choice_count % tokens.len()])
    }
}

/// Only the quotes around a number may be omitted.
fn check_value(actual: &Value, expected: &Value) {
    match (actual, expected) {
        (Value::Number(_), Value::String(text)) => {
            assert_eq!(*actual, text.parse::<Value>().unwrap());
        }
        (Value::Array(items), Value::Array(expected_items)) => {
            assert_eq!(items.len(), expected_items.len());
            for (item, expected_item) in items.iter().zip(expected_items) {
                check_value(item, expected_item);
            }
        }
        (Value::Object(fields), Value::Object(expected_fields)) => {
            assert!(fields.keys().eq(expected_fields.keys()));
            for (key, field) in fields {
                check_value(field, &expected_fields[key]);
            }
        }
        _ => assert_eq!(actual, expected),
    }
}

/// `input` is a line with a schema, and the output. A finished answer must be JSON, and without a
/// choice it must have the output's value.
pub fn check_grammar(input: &[u8]) {
    let mut parts = input.splitn(2, |byte| *byte == b'\n');
    let Ok(schema) = serde_json::from_slice(parts.next().unwrap_or_default()) else {
        return;
    };
    let output = parts.next().unwrap_or_default();
    for length in 0..=output.len().min(256) {
        let draft =
            kvmesh_llama::JsonPredictor::new(input, &output[..length]).predict_value(&schema);
        assert!(draft.len() < 128, "a draft of {} bytes", draft.len());
    }
    let mut model = ReplayedModel {
        output: output.iter(),
        choice_count: 0,
    };
    let mut grammar = Grammar::new(&OutputFormat::JsonSchema(schema), &[], "").unwrap();
    let mut answer = Vec::new();
    for _ in 0..MAX_ANSWER_TOKENS {
        match grammar.select_token(&mut model) {
            Ok(Some((_, text))) => answer.extend(text),
            Ok(None) => {
                serde_json::from_slice::<serde::de::IgnoredAny>(&answer).unwrap();
                if let (Ok(expected), 0) =
                    (serde_json::from_slice::<Value>(output), model.choice_count)
                {
                    check_value(&serde_json::from_slice(&answer).unwrap(), &expected);
                }
                return;
            }
            Err(_) => return,
        }
    }
}
