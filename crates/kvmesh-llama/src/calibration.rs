//! Finds the codec's calibration for a model file.

use std::io::ErrorKind;
use std::path::Path;

use bytes::Bytes;
use kvmesh_codec::Codec;

use crate::LoadError;

/// For the file of `scripts/get-model.sh`. It is built in, so that boxes need no setup, and all
/// have the same one: a calibration's floating-point results differ between machines.
static BUILT_IN_CALIBRATION: &[u8] =
    include_bytes!("../calibrations/SmolLM2-135M-Instruct-Q8_0.gguf.calibration");

/// Returns `None` only if no calibration file is beside the model.
pub fn read_calibration(model_path: &Path) -> Result<Option<Bytes>, LoadError> {
    let path = model_path.with_added_extension("calibration");
    match std::fs::read(&path) {
        Ok(content) => Ok(Some(content.into())),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => Err(LoadError::Read { path, error }),
    }
}

/// Returns the codec and the digest of its calibration, which is `file_content` or the built-in one.
pub fn load_codec(
    model_path: &Path,
    model_digest: &blake3::Hash,
    file_content: Option<Bytes>,
) -> Result<(Codec, blake3::Hash), String> {
    let path = model_path.with_added_extension("calibration");
    let (content, mismatch) = match file_content {
        Some(content) => (content, "belongs to another model file"),
        None => (Bytes::from_static(BUILT_IN_CALIBRATION), "does not exist"),
    };
    match Codec::parse(&content) {
        Ok(codec) if model_digest == codec.model_digest() => Ok((codec, blake3::hash(&content))),
        Ok(_) => Err(format!("{} {mismatch}", path.display())),
        Err(error) => Err(format!("{} is invalid: {error}", path.display())),
    }
}

#[test]
fn only_a_missing_calibration_file_counts_as_absent() {
    let directory = tempfile::tempdir().unwrap();
    let model_path = directory.path().join("model.gguf");
    assert_eq!(read_calibration(&model_path).unwrap(), None);
    std::fs::create_dir(model_path.with_added_extension("calibration")).unwrap();
    assert!(read_calibration(&model_path).is_err());
}
