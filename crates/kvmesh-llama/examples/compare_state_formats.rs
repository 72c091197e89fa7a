//! Compares a state format's output with that of `f16`, for `python3 -m bench measure state-quality`.
//! Reads one JSON case from standard input, and prints one JSON result.

use std::error::Error;
use std::path::PathBuf;

use kvmesh_engine::{Prompt, Tokenizer};
use kvmesh_llama::{LlamaConfig, Scorer, StateFormat};
use serde::Deserialize;
use serde_json::json;

#[derive(Deserialize)]
struct Case {
    model_path: PathBuf,
    state_format: StateFormat,
    sections: Vec<Section>,
}

#[derive(Deserialize)]
struct Section {
    /// Appended to the prefix.
    text: String,
    /// Each question continues the prefix, and is followed by its expected answer.
    questions: Vec<(String, String)>,
}

fn main() -> Result<(), Box<dyn Error>> {
    let case: Case = serde_json::from_reader(std::io::stdin())?;
    let load_scorer = |state_format| {
        Scorer::load(&LlamaConfig {
            model_path: case.model_path.clone(),
            context_tokens: Some(8192),
            thread_count: 1,
            state_format,
            ..LlamaConfig::default()
        })
    };
    let (mut reference, tokenizer) = load_scorer(StateFormat::F16)?;
    let (mut subject, _) = load_scorer(case.state_format)?;
    let encode_text = |text: &str| tokenizer.encode_prompt(&Prompt::Raw(text.into()));

    let (mut prefix_tokens, mut state_bytes) = (0, 0);
    let (mut divergences, mut agreements, mut recalls) = (Vec::new(), Vec::new(), Vec::new());
    for section in &case.sections {
        let tokens = encode_text(&section.text)?.tokens;
        prefix_tokens += tokens.len();
        reference.extend_prefix(&tokens)?;
        state_bytes = subject.extend_prefix(&tokens)?;
        for (question, answer) in &section.questions {
            let (question, answer) = (encode_text(question)?.tokens, encode_text(answer)?.tokens);
            let expected_rows = reference.score_answer(&question, &answer)?;
            let actual_rows = subject.score_answer(&question, &answer)?;
            for (expected, actual) in expected_rows.iter().zip(&actual_rows) {
                divergences.push(compute_divergence(expected, actual));
                agreements.push(find_top_token(expected) == find_top_token(actual));
            }
            recalls.push([expected_rows, actual_rows].map(|rows| {
                (rows.iter().zip(&answer)).all(|(row, token)| find_top_token(row) == Some(*token))
            }));
        }
    }
    let result = json!({
        "prefix_tokens": prefix_tokens,
        "state_bytes": state_bytes,
        "divergences": divergences,
        "agreements": agreements,
        "recalls": recalls,
    });
    println!("{result}");
    Ok(())
}

fn find_top_token(logits: &[f32]) -> Option<u32> {
    let top = (logits.iter().zip(0..)).max_by(|left, right| left.0.total_cmp(right.0));
    top.map(|(_, token)| token)
}

/// The Kullback-Leibler divergence in nats.
fn compute_divergence(expected_logits: &[f32], actual_logits: &[f32]) -> f64 {
    (normalize_logits(expected_logits).zip(normalize_logits(actual_logits)))
        .map(|(expected, actual)| expected.exp() * (expected - actual))
        .sum()
}

/// Returns log-probabilities.
fn normalize_logits(logits: &[f32]) -> impl Iterator<Item = f64> {
    let logits = logits.iter().copied().map(f64::from);
    let log_sum = logits.clone().map(f64::exp).sum::<f64>().ln();
    logits.map(move |logit| logit - log_sum)
}
