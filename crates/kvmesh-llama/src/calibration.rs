//! Finds the codec's calibration for a model file.

use std::io::ErrorKind;
use std::path::Path;

use bytes::Bytes;
use kvmesh_codec::Codec;

/// For the file of `scripts/get-model.sh`. It is built in, so that boxes need no setup, and all
/// have the same one: a calibration's floating-point results differ between machines.
static BUILT_IN_CALIBRATION: &[u8] =
    include_bytes!("../calibrations/SmolLM2-135M-Instruct-Q8_0.gguf.calibration");

/// Returns the codec and the digest of its calibration. A file beside the model has precedence.
pub fn load_codec(
    model_path: &Path,
    model_digest: &blake3::Hash,
) -> Result<(Codec, blake3::Hash), String> {
    let path = model_path.with_added_extension("calibration");
    let (content, mismatch) = match std::fs::read(&path) {
        Ok(content) => (content.into(), "belongs to another model file"),
        Err(error) if error.kind() == ErrorKind::NotFound => {
            (Bytes::from_static(BUILT_IN_CALIBRATION), "does not exist")
        }
        Err(error) => return Err(format!("{} is unreadable: {error}", path.display())),
    };
    match Codec::parse(&content) {
        Ok(codec) if model_digest == codec.model_digest() => Ok((codec, blake3::hash(&content))),
        Ok(_) => Err(format!("{} {mismatch}", path.display())),
        Err(error) => Err(format!("{} is invalid: {error}", path.display())),
    }
}
