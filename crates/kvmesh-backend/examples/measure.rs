//! Measures the backend without the server. `KVMESH_INSTRUCTION_SET` selects the kernels.

#[path = "../tests/backend/llama.rs"]
mod llama;

use std::error::Error;
use std::path::PathBuf;
use std::time::Instant;

use clap::Parser;
use kvmesh_backend::{Evaluator, InstructionSet, State};

use self::llama::{LlamaModel, load_model};

const QUESTION_TOKENS: usize = 20;
const DECODE_TOKENS: usize = 32;
const DRAFT_TOKENS: [usize; 4] = [2, 4, 8, 16];
const QUALITY_STRIDE: usize = 8;

#[derive(Parser)]
struct Arguments {
    model: PathBuf,
    /// A text with more than `--tokens` tokens.
    text: PathBuf,
    #[arg(long, default_value_t = 1200)]
    tokens: usize,
    #[arg(long, default_value_t = 1)]
    threads: usize,
    #[arg(long, default_value_t = 128)]
    batch: usize,
    #[arg(long, default_value_t = 3)]
    repetitions: usize,
    /// Measure the KL divergence from llama.cpp with these weights, instead of the speed.
    #[arg(long)]
    reference: Option<PathBuf>,
}

fn main() -> Result<(), Box<dyn Error>> {
    let (arguments, instruction_set) = (Arguments::parse(), InstructionSet::select()?);
    let text = std::fs::read_to_string(&arguments.text)?;
    let tokens = LlamaModel::load(&arguments.model, false).tokenize_text(&text);
    let start = Instant::now();
    let model = load_model(&arguments.model)?;
    print!("{}, load {:.2?}", instruction_set.name(), start.elapsed());
    let mut evaluator = Evaluator::new(model.clone(), instruction_set, arguments.threads);
    match &arguments.reference {
        None => measure_speed(&arguments, &mut evaluator, State::new(&model), &tokens),
        Some(path) => {
            let reference = LlamaModel::load(path, true);
            measure_quality(
                &arguments,
                &mut evaluator,
                State::new(&model),
                &tokens,
                &reference,
            )
        }
    }
}

/// Prints the median and the range of each figure.
fn measure_speed(
    arguments: &Arguments,
    evaluator: &mut Evaluator,
    mut state: State,
    tokens: &[u32],
) -> Result<(), Box<dyn Error>> {
    let (prompt, rest) = tokens.split_at(arguments.tokens);
    let mut time_batches = |state: &mut State, tokens: &[u32], batch_tokens, output_count| {
        let (start, batch_count) = (Instant::now(), tokens.len().div_ceil(batch_tokens));
        for (index, batch) in tokens.chunks(batch_tokens).enumerate() {
            let has_outputs = index + 1 == batch_count || output_count == batch_tokens;
            evaluator.evaluate(
                state,
                batch,
                output_count * usize::from(has_outputs),
                None,
                &|| false,
            )?;
        }
        Ok::<_, Box<dyn Error>>(start.elapsed().as_secs_f64())
    };
    let mut figures = vec![Vec::new(); 3 + DRAFT_TOKENS.len()];
    for _ in 0..arguments.repetitions {
        state.truncate(0);
        figures[0]
            .push(prompt.len() as f64 / time_batches(&mut state, prompt, arguments.batch, 1)?);
        for _ in 0..3 {
            figures[1].push(
                1e3 * time_batches(
                    &mut state.clone(),
                    &rest[..QUESTION_TOKENS],
                    arguments.batch,
                    1,
                )?,
            );
        }
        figures[2].push(
            DECODE_TOKENS as f64 / time_batches(&mut state.clone(), &rest[..DECODE_TOKENS], 1, 1)?,
        );
        for (figures, token_count) in figures[3..].iter_mut().zip(DRAFT_TOKENS) {
            let seconds = time_batches(
                &mut state.clone(),
                &rest[..4 * token_count],
                token_count,
                token_count,
            )?;
            figures.push(1e3 * seconds / 4.0);
        }
    }
    let names = ["prefill tokens/s", "question ms", "decode tokens/s"].map(String::from);
    let names = names
        .into_iter()
        .chain(DRAFT_TOKENS.map(|count| format!("{count} logits ms")));
    for (name, mut values) in names.zip(figures) {
        values.sort_by(f64::total_cmp);
        let [median, min, max] = [values.len() / 2, 0, values.len() - 1].map(|index| values[index]);
        print!(", {name} {median:.1} ({min:.1}-{max:.1})");
    }
    println!();
    Ok(())
}

/// Compares every 8th position of `--repetitions` consecutive parts of the text.
fn measure_quality(
    arguments: &Arguments,
    evaluator: &mut Evaluator,
    mut state: State,
    tokens: &[u32],
    reference: &LlamaModel,
) -> Result<(), Box<dyn Error>> {
    let (mut divergences, mut llama_divergences) = (Vec::new(), Vec::new());
    let llama_model = LlamaModel::load(&arguments.model, true);
    for tokens in tokens
        .chunks_exact(arguments.tokens)
        .take(arguments.repetitions)
    {
        let [expected, llama_logits] = [reference, &llama_model]
            .map(|model| model.compute_logits(tokens, QUALITY_STRIDE, arguments.threads));
        state.truncate(0);
        for (index, batch) in tokens.chunks_exact(QUALITY_STRIDE).enumerate() {
            let actual = evaluator.evaluate(&mut state, batch, 1, None, &|| false)?;
            let row = index * actual.len()..(index + 1) * actual.len();
            divergences.push(compute_divergence(&expected[row.clone()], actual));
            llama_divergences.push(compute_divergence(
                &expected[row.clone()],
                &llama_logits[row],
            ));
        }
    }
    for (name, values) in [("backend", divergences), ("llama.cpp", llama_divergences)] {
        let count = values.len() as f64;
        let mean = values.iter().sum::<f64>() / count;
        let standard_error = values
            .iter()
            .map(|value| (value - mean).powi(2))
            .sum::<f64>()
            .sqrt()
            / count;
        print!(", {name} KL {mean:.5} +- {standard_error:.5}");
    }
    println!();
    Ok(())
}

fn compute_divergence(expected: &[f32], actual: &[f32]) -> f64 {
    let [expected, actual] = [expected, actual].map(|logits| {
        let max = logits.iter().copied().fold(f32::MIN, f32::max);
        let shifted = logits.iter().map(move |logit| f64::from(logit - max));
        let log_sum = shifted.clone().map(f64::exp).sum::<f64>().ln();
        shifted.map(move |logit| logit - log_sum)
    });
    expected.zip(actual).map(|(p, q)| p.exp() * (p - q)).sum()
}
