//! `calibrate`: measures a real model with a 512 MB box's default settings, and writes its profile.
//!
//! The reference box is the CPU on which llama.cpp prefills the default model's f16 state at 43
//! tokens/s. Both engines use AVX2 or NEON here, because such a box has no wider instructions.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use kvmesh_core::Token;
use kvmesh_core::block::{VerifiedBlock, count_slices, get_slice_range};
use kvmesh_core::identity::KeyPair;
use kvmesh_core::key::{BLOCK_TOKENS, BlockId, BlockKey, Scope};
use kvmesh_engine::stand_in::CALIBRATED_PREFILL_TOKENS_PER_S;
use kvmesh_engine::{EngineProfile, Model, Sampling, StateReuse};
use kvmesh_llama::{
    Kernels, LlamaConfig, MIN_DEFAULT_CONTEXT_TOKENS, StateFormat, load_model, select_buffer_limits,
};
use tokio_util::sync::CancellationToken;

use crate::files::{read_text_file, write_file};

use crate::real_model::CALIBRATION_TEXT;

/// The sequential read rate of an SD card.
const FLASH_READ_BYTES_PER_S: f64 = 20e6;
const DECODED_TOKEN_COUNT: usize = 16;
const REFERENCE_FILE_NAME: &str = "SmolLM2-135M-Instruct-Q8_0.gguf";

#[derive(Args)]
pub struct CalibrateOptions {
    /// A GGUF model
    #[arg(long, value_name = "FILE")]
    model: PathBuf,
    /// The file of scripts/get-model.sh, which defines a box's speed [default: beside the model]
    #[arg(long, value_name = "FILE")]
    reference_model: Option<PathBuf>,
    /// Receives the profile as JSON
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// A value of the setting model.state_format, such as f16 [default: as on a new box]
    #[arg(long, value_name = "FORMAT", value_parser = parse_state_format)]
    state_format: Option<StateFormat>,
    /// The engine's threads; use 1 on a busy machine [default: as on a box]
    #[arg(long, value_name = "COUNT")]
    thread_count: Option<usize>,
    /// How often each operation is timed. The median of the rounds counts
    #[arg(long, value_name = "COUNT", default_value_t = 5, value_parser = clap::value_parser!(u8).range(1..))]
    round_count: u8,
}

fn parse_state_format(name: &str) -> serde_json::Result<StateFormat> {
    serde_json::from_value(name.into())
}

pub fn load_profile(path: &Path) -> Result<EngineProfile> {
    let parse_profile = |text: &str| {
        let profile: EngineProfile = serde_json::from_str(text)?;
        profile.validate()?;
        anyhow::Ok(profile)
    };
    parse_profile(&read_text_file(path)?)
        .with_context(|| format!("invalid engine profile {}", path.display()))
}

pub async fn calibrate_engine(options: CalibrateOptions) -> Result<ExitCode> {
    let reference_path = (options.reference_model)
        .unwrap_or_else(|| options.model.with_file_name(REFERENCE_FILE_NAME));
    let config = LlamaConfig {
        model_path: options.model,
        context_tokens: Some(MIN_DEFAULT_CONTEXT_TOKENS),
        thread_count: (options.thread_count).unwrap_or(LlamaConfig::default().thread_count),
        state_format: options.state_format.unwrap_or_default(),
        kernels: Kernels::Baseline,
    };
    let mut subject = load_model(&config)?;
    let weight_bytes = (kvmesh_llama::list_model_files(&config.model_path).iter())
        .map(|path| Ok(path.metadata()?.len()))
        .sum::<Result<u64>>()?;
    if let StateReuse::Unsupported { reason } = &subject.info.state_reuse {
        bail!("the model's state cannot be reused: {reason}");
    }
    let mut reference = load_model(&LlamaConfig {
        model_path: reference_path,
        state_format: StateFormat::F16,
        kernels: Kernels::Llama,
        ..config
    })
    .context("cannot load --reference-model; scripts/get-model.sh creates it")?;

    let tokens = subject.tokenizer.encode_template(CALIBRATION_TEXT)?;
    let reference_tokens = reference.tokenizer.encode_template(CALIBRATION_TEXT)?;
    let token_count = (tokens.len().min(reference_tokens.len())).min(subject.info.context_tokens);
    let block_count = token_count / BLOCK_TOKENS;
    ensure!(block_count > 0, "the model's context holds no whole block");
    let mut rounds = Vec::new();
    for _ in 0..options.round_count {
        let (mut cost, mut reference_s) = (Cost::default(), 0.0);
        reference.engine.truncate(0).await?;
        // Alternating after each block exposes both engines to the same load.
        for (index, block) in (0..block_count).zip(reference_tokens.chunks(BLOCK_TOKENS)) {
            measure_block(&mut subject, &tokens, index, &mut cost).await?;
            let interrupt = CancellationToken::new();
            reference_s += time_call(reference.engine.prefill(block, &interrupt))
                .await?
                .1;
        }
        let prompt = &tokens[..block_count * BLOCK_TOKENS];
        cost.decode_s = measure_decoding(&mut subject, prompt).await? * prompt.len() as f64;
        rounds.push((cost, reference_s));
    }

    // A ratio of minimums would favor short operations, which more often escape all other load.
    let compute_share = |get_time_s: fn(&Cost) -> f64| {
        compute_median(
            rounds
                .iter()
                .map(|(cost, reference_s)| get_time_s(cost) / reference_s),
        )
    };
    let prefill_share = compute_share(|cost| cost.prefill_s);
    let import_share = compute_share(|cost| cost.import_s);
    let export_share = compute_share(|cost| cost.export_s);
    let snapshot_share = compute_share(|cost| cost.snapshot_s);
    let scale_share = |share: f64| round_decimal(share / CALIBRATED_PREFILL_TOKENS_PER_S, 6);
    let (info, token_count) = (&subject.info, block_count * BLOCK_TOKENS);
    let state_bytes = (info.context_tokens * info.uncoded_state_bytes_per_token) as u64;
    let limits = select_buffer_limits(weight_bytes + state_bytes, info.context_tokens, 512 << 20);
    let profile = EngineProfile {
        state_bytes_per_token: rounds[0].0.state_bytes.div_ceil(token_count),
        prefill_tokens_per_s: round_decimal(CALIBRATED_PREFILL_TOKENS_PER_S / prefill_share, 2),
        prefill_step_tokens: info.prefill_step_tokens,
        prefill_batch_tokens: Some(info.prefill_batch_tokens),
        decode_s_per_token: scale_share(compute_share(|cost| cost.decode_s)),
        import_s_per_token: scale_share(import_share),
        export_s_per_token: scale_share(export_share),
        snapshot_s_per_token: Some(scale_share(snapshot_share)),
        max_snapshot_tokens: limits.snapshot_bytes / info.uncoded_state_bytes_per_token,
        max_fetched_bytes: limits.fetched_bytes,
        max_unsaved_bytes: limits.unsaved_bytes,
        flash_read_bytes_per_s: Some(FLASH_READ_BYTES_PER_S),
        reuses_generated_state: info.state_reuse.includes_answers(),
        reuses_whole_slices: info.state_reuse == StateReuse::WholeSlices,
    };
    profile.validate()?;
    write_file(
        &options.output,
        serde_json::to_string_pretty(&profile)? + "\n",
    )?;
    println!(
        "{}: {} bytes per token. Relative to the reference's prefill ({:.0} tokens/s here), prefill takes \
         {:.1} %, import {:.2} % and export {:.2} %.",
        info.name,
        profile.state_bytes_per_token,
        token_count as f64 / compute_median(rounds.iter().map(|(_, reference_s)| *reference_s)),
        100.0 * prefill_share,
        100.0 * import_share,
        100.0 * export_share,
    );
    Ok(ExitCode::SUCCESS)
}

/// `values` must not be empty.
fn compute_median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values: Vec<_> = values.collect();
    values.sort_by(f64::total_cmp);
    values[(values.len() - 1) / 2].midpoint(values[values.len() / 2])
}

fn round_decimal(value: f64, digit_count: i32) -> f64 {
    let factor = 10_f64.powi(digit_count);
    (value * factor).round() / factor
}

#[derive(Default)]
struct Cost {
    state_bytes: usize,
    prefill_s: f64,
    decode_s: f64,
    export_s: f64,
    import_s: f64,
    /// The longer of copying out and appending.
    snapshot_s: f64,
}

/// Prefills, exports, imports and copies block `index`, and adds that to `cost`. The engine holds
/// the earlier blocks.
async fn measure_block(
    model: &mut Model,
    tokens: &[Token],
    index: usize,
    cost: &mut Cost,
) -> Result<()> {
    let id = BlockId {
        key: BlockKey([0; 32]),
        parent: BlockKey([0; 32]),
        index: index.try_into()?,
        token_count: BLOCK_TOKENS as u16,
        scope: Scope::Private,
    };
    let Range { start, end } = id.token_range();
    let slice_ranges = (0..count_slices(&id)).map(|index| get_slice_range(&id, index));
    let (engine, tokens) = (&mut model.engine, &tokens[start..end]);

    engine.truncate(start).await?;
    let ((), prefill_s) = time_call(engine.prefill(tokens, &CancellationToken::new())).await?;
    let (slices, export_s) = time_call(engine.export(slice_ranges.collect())).await?;
    let key_pair = KeyPair::from_seed([0; 32]);
    let block = VerifiedBlock::sign(model.info.fingerprint, id, slices, &key_pair);
    engine.truncate(start).await?;
    let ((), import_s) = time_call(engine.import(tokens, block.slices())).await?;
    let (copy, copy_s) = time_call(engine.copy_state(start..end)).await?;
    engine.truncate(start).await?;
    let ((), append_s) = time_call(engine.append_copy(copy)).await?;

    cost.state_bytes += block.header().count_payload_bytes();
    cost.prefill_s += prefill_s;
    cost.export_s += export_s;
    cost.import_s += import_s;
    cost.snapshot_s += copy_s.max(append_s);
    Ok(())
}

/// Returns the seconds per generated token after `prompt`, which the engine holds.
async fn measure_decoding(model: &mut Model, prompt: &[Token]) -> Result<f64> {
    let (engine, start) = (&mut model.engine, prompt.len() - BLOCK_TOKENS);
    // Random tokens quote nothing, so that the engine drafts none.
    let sampling = Sampling {
        temperature: 2.0,
        ..Sampling::default()
    };
    engine.truncate(start).await?;
    engine.set_sampling(&sampling).await?;
    (engine.prefill(&prompt[start..], &CancellationToken::new())).await?;
    // The first token needs no forward pass.
    let (mut token, mut step_count) = (engine.generate_token().await?, 0);
    let start_time = Instant::now();
    while token.is_some() && step_count < DECODED_TOKEN_COUNT {
        (token, step_count) = (engine.generate_token().await?, step_count + 1);
    }
    ensure!(step_count > 0, "the model generates no token");
    Ok(start_time.elapsed().as_secs_f64() / step_count as f64)
}

/// Returns the output of `call` and its duration in seconds.
async fn time_call<T, E>(call: impl Future<Output = Result<T, E>>) -> Result<(T, f64), E> {
    let start_time = Instant::now();
    Ok((call.await?, start_time.elapsed().as_secs_f64()))
}
