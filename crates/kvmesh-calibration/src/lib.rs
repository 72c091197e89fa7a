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

/// The estimated KL divergences to try, until the measured one meets the target. Half the divergence
/// costs about a fifth more bytes.
const DIVERGENCES: [f64; 4] = [0.0025, 0.0015, 0.0009, 0.0005];
/// The KL divergence that coding should add to the control's at most.
const TARGET_ADDED_DIVERGENCE: f64 = 0.0035;
/// A model is refused if even the finest calibration adds more.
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
    /// The mean KL divergence of the predictions from those with uncoded state, in nats. It omits
    /// each text's worst position, where any change may flip the prediction.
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
        select_calibration(|divergence| {
            let finish_layer = self.start_stage("Fitting the codec", layers.len());
            let content = fit_calibration(&layers, divergence, &self.model_digest, finish_layer);
            let codec = Codec::parse(&content).expect("a fitted calibration is valid");
            Ok((content, quality::check_codec(self, &codec, &texts.checks)?))
        })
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

/// `fit_and_check` receives an estimated divergence.
fn select_calibration(
    mut fit_and_check: impl FnMut(f64) -> Result<(Bytes, Report)>,
) -> Result<(Bytes, Report)> {
    let compute_loss = |report: &Report| report.divergence - report.control_divergence;
    let (mut content, mut report) = fit_and_check(DIVERGENCES[0])?;
    if report.bytes_per_token >= report.uncoded_bytes_per_token {
        return Err(CalibrationError::TooLarge(report));
    }
    for &divergence in &DIVERGENCES[1..] {
        if compute_loss(&report) <= TARGET_ADDED_DIVERGENCE {
            break;
        }
        let finer = fit_and_check(divergence)?;
        if finer.1.bytes_per_token >= report.uncoded_bytes_per_token {
            break;
        }
        (content, report) = finer;
    }
    match compute_loss(&report) <= MAX_ADDED_DIVERGENCE {
        true => Ok((content, report)),
        false => Err(CalibrationError::Harmful(report)),
    }
}

#[test]
fn steps_become_finer_until_the_loss_is_small_or_the_model_is_refused() {
    let select_size = |loss_factor: f64, uncoded_bytes_per_token| {
        let result = select_calibration(|divergence| {
            let report = Report {
                bytes_per_token: (4.5 / divergence).round() as usize,
                uncoded_bytes_per_token,
                divergence: 0.02 + loss_factor * divergence,
                control_divergence: 0.02,
                top_token_agreement: 1.0,
                control_top_token_agreement: 1.0,
            };
            Ok((Bytes::new(), report))
        });
        result.map(|(_, report)| report.bytes_per_token)
    };
    assert_eq!(select_size(1.0, 10_000).unwrap(), 1800);
    assert_eq!(select_size(2.0, 10_000).unwrap(), 3000);
    assert_eq!(select_size(15.0, 10_000).unwrap(), 9000);
    assert_eq!(select_size(6.0, 4000).unwrap(), 3000);
    for (loss_factor, uncoded_bytes) in [(25.0, 10_000), (8.0, 4000), (f64::NAN, 10_000)] {
        let result = select_size(loss_factor, uncoded_bytes);
        assert!(matches!(result, Err(CalibrationError::Harmful(_))));
    }
    assert!(matches!(
        select_size(1.0, 1800),
        Err(CalibrationError::TooLarge(_))
    ));
}
