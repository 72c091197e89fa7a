//! Compares a model's output with coded and with uncoded state, for
//! `python3 -m bench measure state-quality`. Reads one JSON case from standard input, and prints
//! one JSON result.

use std::error::Error;
use std::path::PathBuf;

use kvmesh_backend::{EvaluateError, InstructionSet, LayerHook};
use kvmesh_calibration::Runner;
use kvmesh_calibration::quality::{CodecHook, Comparison, ControlHook, NoHook, find_top_token};
use kvmesh_llama::calibration::BareModel;
use serde::Deserialize;
use serde_json::json;

#[derive(Deserialize)]
struct Case {
    model_path: PathBuf,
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
    let model = BareModel::load(&case.model_path)?;
    let (codec, instruction_set) = (model.load_codec()?, InstructionSet::select()?);
    let mut codec_hook = CodecHook::new(&codec);
    let mut hooks: [&mut dyn LayerHook; 3] = [&mut NoHook, &mut codec_hook, &mut ControlHook];
    let mut runners = [(); 3].map(|()| Runner::new(&model.model, instruction_set));
    let (mut comparisons, mut recalls) = ([Comparison::default(); 2], Vec::new());
    for section in &case.sections {
        let tokens = model.tokenize_text(&section.text)?;
        for (runner, hook) in runners.iter_mut().zip(&mut hooks) {
            runner.append_tokens(&tokens, 0, *hook)?;
        }
        for (question, answer) in &section.questions {
            let (question, answer) = (model.tokenize_text(question)?, model.tokenize_text(answer)?);
            let rows: Vec<_> = (runners.iter_mut().zip(&mut hooks))
                .map(|(runner, hook)| score_answer(runner, *hook, &question, &answer))
                .collect::<Result<_, _>>()?;
            for (comparison, actual_rows) in comparisons.iter_mut().zip(&rows[1..]) {
                comparison.add_rows(&rows[0], actual_rows);
            }
            let is_recalled = |rows: &Vec<Vec<f32>>| {
                (rows.iter().zip(&answer))
                    .all(|(row, &token)| find_top_token(row) == token as usize)
            };
            recalls.push(Vec::from_iter(rows.iter().map(is_recalled)));
        }
    }
    let result = json!({
        "prefix_tokens": runners[0].state.len(),
        "bytes_per_token": codec_hook.record_bytes / codec_hook.token_count,
        "coded": comparisons[0],
        "control": comparisons[1],
        "recalls": recalls,
    });
    println!("{result}");
    Ok(())
}

/// Returns the logits that precede each token of `answer`, and leaves the state unchanged.
fn score_answer(
    runner: &mut Runner,
    hook: &mut dyn LayerHook,
    question: &[u32],
    answer: &[u32],
) -> Result<Vec<Vec<f32>>, EvaluateError> {
    let (prefix, tokens) = (runner.state.clone(), [question, answer].concat());
    let rows = runner.append_tokens(&tokens[..tokens.len() - 1], answer.len(), hook);
    runner.state = prefix;
    rows
}
