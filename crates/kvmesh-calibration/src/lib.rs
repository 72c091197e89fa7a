//! Calibrates the state codec for a model, from forward passes alone. See `journal/sparse-codec.md`.
//!
//! 1. The model writes the text ([`texts`]).
//! 2. Its attention says which errors in a head reach the layer's output ([`metric`]).
//! 3. Noise in each layer says how much that output matters ([`sensitivity`]).
//! 4. The codec is fitted, and checked on other text ([`quality`]).
//!
//! The file depends on neither the CPU nor the number of rayon's threads: every task has its own
//! random numbers, results are combined in a fixed order, and nothing calls the C math library.

mod metric;
pub mod quality;
mod runner;
mod sensitivity;
mod texts;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use kvmesh_backend::{EvaluateError, InstructionSet, LayerHook, Model};
use kvmesh_codec::Codec;
use kvmesh_codec::fitting::{fit_calibration, supports_head_size};
use rayon::prelude::*;
use serde::Serialize;

pub use self::runner::Runner;

/// The estimated KL divergences to try, until the measured loss is acceptable. Half the divergence
/// costs about a fifth more bytes.
const DIVERGENCES: [f64; 3] = [0.0025, 0.001, 0.0004];
/// The KL divergence that coding may add to the control's.
const MAX_ADDED_DIVERGENCE: f64 = 0.01;

#[derive(Debug, thiserror::Error)]
pub enum CalibrationError {
    #[error("the codec does not support this model: {0}")]
    Unsupported(String),
    #[error("the model failed on the calibration text: {0}")]
    Evaluation(#[from] EvaluateError),
    #[error(
        "the codec would harm this model: at {} bytes per token, the KL divergence is {:.4}, but may \
         exceed the control's {:.4} by at most {MAX_ADDED_DIVERGENCE}",
        .0.bytes_per_token, .0.divergence, .0.control_divergence
    )]
    Harmful(Report),
    #[error(
        "the codec would not help this model: a token takes {} bytes with it, and {} without",
        .0.bytes_per_token, .0.uncoded_bytes_per_token
    )]
    TooLarge(Report),
}

pub type Result<T> = std::result::Result<T, CalibrationError>;

/// Measured on text that the fit has not seen.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Report {
    pub bytes_per_token: usize,
    pub uncoded_bytes_per_token: usize,
    /// The mean KL divergence of the predictions from those with uncoded state, in nats.
    pub divergence: f64,
    /// The same for [`quality::ControlHook`].
    pub control_divergence: f64,
    /// The share of positions whose most likely token is unchanged.
    pub top_token_agreement: f64,
    pub control_top_token_agreement: f64,
}

pub struct Progress {
    pub stage: &'static str,
    pub finished_steps: usize,
    pub step_count: usize,
}

pub struct Calibrator<'a> {
    pub model: Arc<Model>,
    pub model_digest: [u8; 32],
    /// The length that the model was trained for.
    pub context_tokens: usize,
    pub instruction_set: InstructionSet,
    /// Returns the tokens of a text at the start of a sequence, or none if it cannot.
    pub tokenize_text: &'a (dyn Fn(&str) -> Vec<u32> + Sync),
    pub report_progress: &'a (dyn Fn(Progress) + Sync),
}

impl Calibrator<'_> {
    /// Returns the calibration file.
    pub fn calibrate_model(&self) -> Result<(Bytes, Report)> {
        self.check_shapes()?;
        let texts = texts::generate_texts(self)?;
        let mut layers = metric::collect_statistics(self, &texts.sequences)?;
        sensitivity::weight_layers(self, &texts.probes, &mut layers)?;
        let mut last_report = None;
        for divergence in DIVERGENCES {
            let finish_layer = self.start_stage("Fitting the codec", layers.len());
            let content = fit_calibration(&layers, divergence, &self.model_digest, finish_layer);
            let codec = Codec::parse(&content).expect("a fitted calibration is valid");
            let report = quality::check_codec(self, &codec, &texts.checks)?;
            if report.bytes_per_token >= report.uncoded_bytes_per_token {
                return Err(last_report.map_or(
                    CalibrationError::TooLarge(report),
                    CalibrationError::Harmful,
                ));
            }
            if report.divergence <= report.control_divergence + MAX_ADDED_DIVERGENCE {
                return Ok((content, report));
            }
            last_report = Some(report);
        }
        Err(CalibrationError::Harmful(
            last_report.expect("a divergence was tried"),
        ))
    }

    fn check_shapes(&self) -> Result<()> {
        let mut shapes =
            (self.model.layers().iter()).map(|layer| (layer.key_head_count, layer.head_size));
        let reason = match shapes.next() {
            None => "it has no attention layer".into(),
            Some(first) if shapes.any(|shape| shape != first) => {
                "its layers' keys differ in size".into()
            }
            Some((_, size)) if !supports_head_size(size) => format!("its head size is {size}"),
            Some(_) if self.context_tokens < texts::MIN_CONTEXT_TOKENS => format!(
                "its context has {} tokens, but needs {}",
                self.context_tokens,
                texts::MIN_CONTEXT_TOKENS
            ),
            Some(_) => return Ok(()),
        };
        Err(CalibrationError::Unsupported(reason))
    }

    fn create_runner(&self) -> Runner {
        Runner::new(&self.model, self.instruction_set)
    }

    /// Returns the logits after each token of the suffix.
    fn score_probe(&self, probe: &texts::Probe, hook: &mut dyn LayerHook) -> Result<Vec<Vec<f32>>> {
        let tokens = [&probe.prefix[..], &probe.suffix].concat();
        Ok((self.create_runner()).append_tokens(&tokens, probe.suffix.len(), hook)?)
    }

    /// Returns the function that reports a finished step.
    fn start_stage(&self, stage: &'static str, step_count: usize) -> impl Fn() + Sync {
        let count = AtomicUsize::new(0);
        let report_step = move || {
            (self.report_progress)(Progress {
                stage,
                finished_steps: count.fetch_add(1, Ordering::Relaxed),
                step_count,
            });
        };
        report_step();
        report_step
    }

    /// Runs one task per index, in parallel.
    fn run_stage<T: Send>(
        &self,
        stage: &'static str,
        task_count: usize,
        run_task: impl Fn(usize) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        let finish_step = self.start_stage(stage, task_count);
        let tasks = (0..task_count).into_par_iter().with_max_len(1);
        tasks
            .map(|index| run_task(index).inspect(|_| finish_step()))
            .collect()
    }
}
