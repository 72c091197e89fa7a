//! Drafts must save batches, and change no token or logit.

use std::sync::Arc;

use kvmesh_engine::{OutputFormat, Sampling, ToolSchema};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use serde_json::json;

use super::generated_calibration::CalibrationSpec;
use super::generated_model::{ModelSpec, Vocabulary};
use super::{load_test_model, prefill_tokens};
use crate::draft::Drafter;
use crate::ffi::Weights;
use crate::probe::hash_logits;
use crate::sampler::Sampler;

fn create_tool_sampling() -> Sampling {
    let create_tool = |name: &str| ToolSchema {
        name: name.into(),
        parameters: json!({
            "type": "object",
            "properties": {
                "mode": {"enum": ["dimmed", "bright", "blinking"]},
                "rooms": {"type": "array", "items": {"enum": ["hall", "attic"]}, "maxItems": 2},
            },
            "required": ["mode"],
            "additionalProperties": false,
        }),
        is_strict: true,
        is_named: false,
    };
    Sampling {
        tools: ["set_lamp", "set_light", "set_lock", "set_fan"]
            .map(create_tool)
            .into(),
        ..Sampling::default()
    }
}

#[test]
fn draft_follows_the_schema_and_the_prompt() {
    let spec = ModelSpec {
        vocabulary: Vocabulary::BytePair("llama3"),
        ..ModelSpec::default()
    };
    let weights = Arc::new(Weights::load(spec.write_file().path()).unwrap());
    let call = "<tool_call>\n{\"name\": \"set_fan\", \"arguments\": {";
    for (answer, expected) in [
        ("Yes".into(), ""),
        ("<tool_call>".into(), "\n{\"name\": \"set_l"),
        (call.into(), "\"mode\": \"b"),
        (format!("{call}\"mode\": \"d"), "immed\", \"rooms\": [\""),
        (
            format!("{call}\"mode\":\"dimmed\",\"rooms\":[\"h"),
            "all\"]}}\n</tool_call>",
        ),
        (
            format!("{call}\"other\": [1, {{}}], \"x\": \"Desk L"),
            "amp\", \"mode\": \"b",
        ),
    ] {
        let mut drafter = Drafter::new(weights.clone(), &create_tool_sampling());
        let mut tokens = weights
            .tokenize_text("Devices: Desk Lamp, Stove.\n")
            .unwrap();
        let mut draft = Vec::new();
        for token in weights.tokenize_text(&answer).unwrap() {
            tokens.push(token);
            draft = drafter.predict_tokens(&tokens);
        }
        let bytes = draft
            .iter()
            .flat_map(|&token| weights.get_token_bytes(token, true));
        let actual = String::from_utf8(bytes.collect()).unwrap();
        assert!(
            actual.starts_with(expected) && actual.is_empty() == expected.is_empty(),
            "{actual:?} after {answer:?}"
        );
    }
}

/// Returns the rest of a call after its first key. Drafts predict only the valid names and values.
fn create_random_call(rng: &mut StdRng) -> String {
    let mut choose_text = |texts: &[&'static str]| *texts.choose(rng).unwrap();
    format!(
        r#" "{}", "arguments": {{"mode": {}, "rooms": [{}]}}}}"#,
        choose_text(&["set_lamp", "set_fan", "set_lantern"]),
        choose_text(&[r#""dimmed""#, r#""bright""#, r#""brighter""#, "null", "5"]),
        choose_text(&[r#""hall""#, r#""attic", "hall""#, r#""hallway""#, ""]),
    )
}

#[test]
fn drafted_answer_has_the_logits_and_state_of_single_tokens() {
    let spec = ModelSpec {
        vocabulary: Vocabulary::BytePair("llama3"),
        ..ModelSpec::default()
    };
    let file = spec.write_file();
    let _calibration = CalibrationSpec::default().write_file(file.path());
    let (_, _, mut session) = load_test_model(file.path());
    let (mut token_count, mut drafted_count) = (0, 0);
    let weights = Arc::new(Weights::load(file.path()).unwrap());
    let prefix = "<tool_call>{\"name\":";
    for seed in 0..20 {
        let sampling = Sampling {
            format: OutputFormat::ToolCalls,
            answer_prefix: prefix.into(),
            ..create_tool_sampling()
        };
        let prompt = "x".repeat(20 + seed as usize) + prefix;
        let prompt = session.weights().tokenize_text(&prompt).unwrap();
        session.truncate(0).unwrap();
        session.set_sampling(&sampling).unwrap();
        prefill_tokens(&mut session, &prompt);
        let mut sampler = Sampler::new(weights.clone(), &sampling).unwrap();
        let script = create_random_call(&mut StdRng::seed_from_u64(seed));
        let (mut steps, mut answer, mut previous_length) = (Vec::new(), Vec::new(), 0);
        for preferred_token in weights.tokenize_text(&script).unwrap() {
            let mut logits = session.get_logits().unwrap().to_vec();
            logits[preferred_token as usize] += 1000.0;
            let generated = sampler.sample_token(&prompt, &logits).unwrap().unwrap();
            steps.push((generated.token, hash_logits(&mut session).unwrap()));
            answer.extend(generated.text);
            let length = session.sequence().token_count();
            drafted_count += usize::from(std::mem::replace(&mut previous_length, length) == length);
            session.append_generated_token(generated.token).unwrap();
        }
        assert_eq!(String::from_utf8(answer).unwrap(), script.trim_start());
        let slices = session.export_slices().unwrap();
        token_count += steps.len();

        session.truncate(prompt.len() - 1).unwrap();
        let mut previous_token = prompt[prompt.len() - 1];
        for (token, expected_logits) in steps {
            prefill_tokens(&mut session, &[previous_token]);
            assert_eq!(
                hash_logits(&mut session).unwrap(),
                expected_logits,
                "seed {seed}"
            );
            previous_token = token;
        }
        prefill_tokens(&mut session, &[previous_token]);
        for slice in slices {
            assert!(
                session.export(slice.range).unwrap() == slice.bytes,
                "seed {seed}"
            );
        }
    }
    assert!(
        3 * drafted_count > token_count,
        "{drafted_count} of {token_count}"
    );
}
