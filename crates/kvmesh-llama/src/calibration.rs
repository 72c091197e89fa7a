//! Finds or computes the codec's calibration for a model file.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use kvmesh_backend::{InstructionSet, Model};
use kvmesh_calibration::{CalibrationError, Calibrator};
pub use kvmesh_calibration::{Progress, Report};
use kvmesh_codec::{Codec, read_model_digest};
use kvmesh_core::Token;
use kvmesh_engine::{Prompt, PromptError, Tokenizer};

use crate::tokenizer::LlamaTokenizer;
use crate::{Kernels, LoadError, describe_weights, load_weights, reject_model};

/// For the files of `scripts/get-model.sh`, so that their boxes need no setup. Only the one in use
/// is read into memory.
static BUILT_IN_CALIBRATIONS: &[BuiltInCalibration] = &[
    BuiltInCalibration {
        content: include_bytes!("../calibrations/SmolLM2-135M-Instruct-Q8_0.gguf.calibration"),
        variant_digests: &[],
    },
    BuiltInCalibration {
        content: include_bytes!("../calibrations/granite-4.0-350m-Q8_0.gguf.calibration"),
        // Q5_0.
        variant_digests: &["c36c01f0f9d26c51e51976e9aee6bfda31d973a4ffc74fda1ecddc0b0b98c822"],
    },
];
/// Only limits what the tokenizer accepts.
const MAX_TEXT_TOKENS: usize = 1 << 20;

struct BuiltInCalibration {
    /// The output of `kvmesh model calibrate`.
    content: &'static [u8],
    /// The BLAKE3 digests of the same model's files with other weight types.
    variant_digests: &'static [&'static str],
}

#[derive(Debug, thiserror::Error)]
pub enum CalibrateError {
    #[error(transparent)]
    Load(#[from] LoadError),
    #[error("cannot start the threads: {0}")]
    Threads(#[from] rayon::ThreadPoolBuildError),
    #[error("nothing was written, and boxes run this model with uncoded state: {0}")]
    Refused(#[from] CalibrationError),
}

pub fn get_calibration_path(model_path: &Path) -> PathBuf {
    model_path.with_added_extension("calibration")
}

/// Returns `None` only if no calibration file is beside the model.
pub(crate) fn read_calibration(model_path: &Path) -> Result<Option<Bytes>, LoadError> {
    let path = get_calibration_path(model_path);
    match std::fs::read(&path) {
        Ok(content) => Ok(Some(content.into())),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => Err(LoadError::Read { path, error }),
    }
}

/// Returns the codec and the digest of its calibration. That is `file_content` if it is usable, and
/// otherwise a built-in one.
pub(crate) fn load_codec(
    model_path: &Path,
    model_digest: &blake3::Hash,
    file_content: Option<Bytes>,
) -> Result<(Codec, blake3::Hash), String> {
    let path = get_calibration_path(model_path);
    let is_for_model =
        |content: &Bytes| read_model_digest(content).is_ok_and(|digest| *model_digest == digest);
    let mut problem = "does not exist".to_owned();
    if let Some(content) = file_content {
        problem = match Codec::parse(&content) {
            Ok(codec) if is_for_model(&content) => {
                if codec.is_outdated() {
                    tracing::info!(
                        "`kvmesh model calibrate` would make restoring state about three times as fast"
                    );
                }
                return Ok((codec, blake3::hash(&content)));
            }
            Ok(_) => "belongs to another model file".into(),
            Err(error) => format!("is invalid: {error}"),
        };
        tracing::warn!("ignoring {}, which {problem}", path.display());
    }
    let content = BUILT_IN_CALIBRATIONS.iter().find_map(|built_in| {
        let content = Bytes::from_static(built_in.content);
        let is_variant = (built_in.variant_digests).contains(&model_digest.to_hex().as_str());
        (is_variant || is_for_model(&content)).then_some(content)
    });
    let content = content.ok_or_else(|| format!("{} {problem}", path.display()))?;
    let codec = Codec::parse(&content)
        .map_err(|error| format!("the built-in calibration is invalid: {error}"))?;
    Ok((codec, blake3::hash(&content)))
}

/// A model on kvmesh's backend without a session, for work that changes or observes its state.
pub struct BareModel {
    pub model: Arc<Model>,
    path: PathBuf,
    file_digest: blake3::Hash,
    tokenizer: LlamaTokenizer,
    trained_context_tokens: usize,
}

impl BareModel {
    pub fn load(path: &Path) -> Result<Self, CalibrateError> {
        let (weights, file_digest) = describe_weights(path, Kernels::Selected)?;
        let weights = load_weights(weights, path, &file_digest)?;
        let model = (weights.backend_model()).map_err(|reason| {
            CalibrationError::Unsupported(format!("kvmesh's backend rejects it: {reason}"))
        })?;
        Ok(Self {
            model: model.clone(),
            path: path.into(),
            file_digest,
            trained_context_tokens: weights.get_trained_context_tokens(),
            tokenizer: LlamaTokenizer::new(weights, MAX_TEXT_TOKENS).map_err(reject_model(path))?,
        })
    }

    /// Returns the codec that a box would use.
    pub fn load_codec(&self) -> Result<Codec, String> {
        let content = read_calibration(&self.path).map_err(|error| error.to_string())?;
        Ok(load_codec(&self.path, &self.file_digest, content)?.0)
    }

    /// `text` may contain special tokens.
    pub fn tokenize_text(&self, text: &str) -> Result<Vec<Token>, PromptError> {
        Ok(self
            .tokenizer
            .encode_prompt(&Prompt::Raw(text.into()))?
            .tokens)
    }
}

/// Returns the content of the model's calibration file. The default `thread_count` is all cores.
pub fn calibrate_model(
    model_path: &Path,
    thread_count: Option<usize>,
    report_progress: &(dyn Fn(Progress) + Sync),
) -> Result<(Bytes, Report), CalibrateError> {
    let instruction_set = InstructionSet::select().map_err(LoadError::from)?;
    let model = BareModel::load(model_path)?;
    let calibrator = Calibrator {
        model: model.model.clone(),
        model_digest: model.file_digest.into(),
        context_tokens: model.trained_context_tokens,
        instruction_set,
        tokenize_text: &|text| model.tokenize_text(text).unwrap_or_default(),
        report_progress,
    };
    let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count.unwrap_or(0));
    Ok(pool.build()?.install(|| calibrator.calibrate_model())?)
}

#[test]
fn only_a_missing_calibration_file_counts_as_absent() {
    let directory = tempfile::tempdir().unwrap();
    let model_path = directory.path().join("model.gguf");
    assert_eq!(read_calibration(&model_path).unwrap(), None);
    std::fs::create_dir(model_path.with_added_extension("calibration")).unwrap();
    assert!(read_calibration(&model_path).is_err());
}

#[test]
fn unusable_file_gives_way_to_the_built_in_calibration() {
    let [content, other_content] =
        [0, 1].map(|index| Bytes::from_static(BUILT_IN_CALIBRATIONS[index].content));
    let model_digest = read_model_digest(&content).unwrap().into();
    for file_content in [
        Bytes::new(),
        content.slice(..content.len() - 100),
        other_content,
    ] {
        let (_, digest) =
            load_codec(Path::new("model.gguf"), &model_digest, Some(file_content)).unwrap();
        assert_eq!(digest, blake3::hash(&content));
    }
}
