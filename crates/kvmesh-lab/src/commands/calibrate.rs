//! `calibrate`: measures a real model with the box's default settings, and writes its profile.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use kvmesh::config::{Config, StateFormat};
use kvmesh_core::Token;
use kvmesh_core::block::{VerifiedBlock, count_slices, get_slice_range};
use kvmesh_core::identity::KeyPair;
use kvmesh_core::key::{BLOCK_TOKENS, BlockId, BlockKey, Scope};
use kvmesh_engine::stand_in::CALIBRATED_PREFILL_TOKENS_PER_S;
use kvmesh_engine::{EngineProfile, Model, StateReuse};
use tokio_util::sync::CancellationToken;

use crate::files::{read_text_file, write_file};

/// An English house text of about 1,000 tokens.
pub const CALIBRATION_TEXT: &str = include_str!("calibration_text.txt");
/// The sequential read rate of an SD card.
const FLASH_READ_BYTES_PER_S: f64 = 20e6;

#[derive(Args)]
pub struct CalibrateOptions {
    /// A GGUF model
    #[arg(long, value_name = "FILE")]
    model: PathBuf,
    /// Receives the profile as JSON
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// A value of the setting model.state_format, such as f16 [default: as on a new box]
    #[arg(long, value_name = "FORMAT", value_parser = parse_state_format)]
    state_format: Option<StateFormat>,
    /// The engine's threads; use 1 on a busy machine [default: as on a box]
    #[arg(long, value_name = "COUNT")]
    thread_count: Option<usize>,
    /// How often each operation is timed. Its shortest time counts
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
    let mut config = Config::default();
    config.model.path = Some(options.model);
    config.model.thread_count = options.thread_count;
    let state_format = options.state_format.unwrap_or_default();
    config.model.state_format = Some(state_format);
    let mut subject = Measurement::new(&config)?;
    config.model.state_format = Some(StateFormat::F16);
    let mut reference = Measurement::new(&config)?;

    let mut tokens = subject.model.tokenizer.encode_template(CALIBRATION_TEXT)?;
    tokens.truncate(subject.model.info.context_tokens);
    let block_count = tokens.len() / BLOCK_TOKENS;
    ensure!(block_count > 0, "the model's context holds no whole block");
    for _ in 0..options.round_count {
        // Alternating after each block exposes both engines to the same load.
        for index in 0..block_count {
            subject.measure_block(&tokens, index).await?;
            reference.measure_block(&tokens, index).await?;
        }
    }

    let (cost, info) = (subject.sum_costs(), &subject.model.info);
    let reference_s = match state_format {
        // The ratio of two measurements of one engine would be noise.
        StateFormat::F16 => cost.prefill_s,
        _ => reference.sum_costs().prefill_s,
    };
    let scale_time = |time_s: f64| time_s / reference_s / CALIBRATED_PREFILL_TOKENS_PER_S;
    let token_count = block_count * BLOCK_TOKENS;
    let profile = EngineProfile {
        state_bytes_per_token: cost.state_bytes.div_ceil(token_count),
        prefill_tokens_per_s: round_decimal(scale_time(cost.prefill_s).recip(), 2),
        prefill_step_tokens: info.prefill_step_tokens,
        import_s_per_token: round_decimal(scale_time(cost.import_s), 6),
        export_s_per_token: round_decimal(scale_time(cost.export_s), 6),
        snapshot_s_per_token: Some(round_decimal(scale_time(cost.snapshot_s), 6)),
        flash_read_bytes_per_s: Some(FLASH_READ_BYTES_PER_S),
        reuses_generated_state: info.state_reuse == StateReuse::AnyPosition,
    };
    profile.validate()?;
    write_file(
        &options.output,
        serde_json::to_string_pretty(&profile)? + "\n",
    )?;
    println!(
        "{}: {} bytes per token. Relative to an f16 prefill ({:.0} tokens/s here), prefill takes \
         {:.1} %, import {:.2} % and export {:.2} %.",
        info.name,
        profile.state_bytes_per_token,
        token_count as f64 / reference_s,
        100.0 * cost.prefill_s / reference_s,
        100.0 * cost.import_s / reference_s,
        100.0 * cost.export_s / reference_s,
    );
    Ok(ExitCode::SUCCESS)
}

fn round_decimal(value: f64, digit_count: i32) -> f64 {
    let factor = 10_f64.powi(digit_count);
    (value * factor).round() / factor
}

#[derive(Clone, Copy, Default)]
struct Cost {
    state_bytes: usize,
    prefill_s: f64,
    export_s: f64,
    import_s: f64,
    /// The longer of copying out and appending.
    snapshot_s: f64,
}

struct Measurement {
    model: Model,
    /// The shortest times, by block index.
    costs: Vec<Cost>,
}

impl Measurement {
    fn new(config: &Config) -> Result<Self> {
        let model = kvmesh::load_model(config)?;
        if let StateReuse::Unsupported { reason } = &model.info.state_reuse {
            bail!("the model's state cannot be reused: {reason}");
        }
        let costs = Vec::new();
        Ok(Self { model, costs })
    }

    /// Prefills, exports, imports and copies block `index`. The engine holds the earlier blocks.
    async fn measure_block(&mut self, tokens: &[Token], index: usize) -> Result<()> {
        let id = BlockId {
            key: BlockKey([0; 32]),
            parent: BlockKey([0; 32]),
            index: index.try_into()?,
            token_count: BLOCK_TOKENS as u16,
            scope: Scope::Private,
        };
        let Range { start, end } = id.token_range();
        let slice_ranges = (0..count_slices(&id)).map(|index| get_slice_range(&id, index));
        let (engine, tokens) = (&mut self.model.engine, &tokens[start..end]);

        engine.truncate(start).await?;
        let ((), prefill_s) = time_call(engine.prefill(tokens, &CancellationToken::new())).await?;
        let (slices, export_s) = time_call(engine.export(slice_ranges.collect())).await?;
        let key_pair = KeyPair::from_seed([0; 32]);
        let block = VerifiedBlock::sign(self.model.info.fingerprint, id, slices, &key_pair);
        engine.truncate(start).await?;
        let ((), import_s) = time_call(engine.import(tokens, block.slices())).await?;
        let (copy, copy_s) = time_call(engine.copy_state(start..end)).await?;
        engine.truncate(start).await?;
        let ((), append_s) = time_call(engine.append_copy(copy)).await?;
        let snapshot_s = copy_s.max(append_s);

        match self.costs.get_mut(index) {
            Some(cost) => {
                cost.prefill_s = cost.prefill_s.min(prefill_s);
                cost.export_s = cost.export_s.min(export_s);
                cost.import_s = cost.import_s.min(import_s);
                cost.snapshot_s = cost.snapshot_s.min(snapshot_s);
            }
            None => self.costs.push(Cost {
                state_bytes: block.header().count_payload_bytes(),
                prefill_s,
                export_s,
                import_s,
                snapshot_s,
            }),
        }
        Ok(())
    }

    fn sum_costs(&self) -> Cost {
        self.costs.iter().fold(Cost::default(), |sum, cost| Cost {
            state_bytes: sum.state_bytes + cost.state_bytes,
            prefill_s: sum.prefill_s + cost.prefill_s,
            export_s: sum.export_s + cost.export_s,
            import_s: sum.import_s + cost.import_s,
            snapshot_s: sum.snapshot_s + cost.snapshot_s,
        })
    }
}

/// Returns the output of `call` and its duration in seconds.
async fn time_call<T, E>(call: impl Future<Output = Result<T, E>>) -> Result<(T, f64), E> {
    let start_time = Instant::now();
    Ok((call.await?, start_time.elapsed().as_secs_f64()))
}
