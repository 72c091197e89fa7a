//! Models in several files.

use kvmesh_engine::StateReuse;

use super::generated_model::{MatrixType, ModelSpec};
use super::load_test_model;
use crate::list_model_files;
use crate::model_files::hash_model_files;

#[test]
fn fingerprint_covers_bytes_of_a_later_file_that_the_probe_does_not_read() {
    let directory = tempfile::tempdir().unwrap();
    let paths = ModelSpec::default().write_split_files(directory.path());
    assert_eq!(list_model_files(&paths[0]), paths);
    let fingerprint = load_test_model(&paths[0]).0.fingerprint;
    assert_eq!(load_test_model(&paths[0]).0.fingerprint, fingerprint);
    let content = std::fs::read(&paths[1]).unwrap();
    std::fs::write(&paths[1], [content, vec![0]].concat()).unwrap();
    assert_ne!(load_test_model(&paths[0]).0.fingerprint, fingerprint);
}

#[test]
fn missing_file_is_named() {
    let directory = tempfile::tempdir().unwrap();
    let paths = ModelSpec::default().write_split_files(directory.path());
    std::fs::remove_file(&paths[1]).unwrap();
    let error = hash_model_files(&paths[0]).unwrap_err().to_string();
    assert!(error.contains("model-00002-of-00002.gguf"), "{error}");
}

#[test]
fn digest_of_a_single_file_is_its_hash_whatever_its_name() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("merged-00001-of-00002.gguf");
    std::fs::copy(ModelSpec::default().write_file(), &path).unwrap();
    let expected_digest = blake3::hash(&std::fs::read(&path).unwrap());
    assert_eq!(hash_model_files(&path).unwrap(), expected_digest);
}

#[test]
fn tensors_of_a_later_file_limit_positions_and_reuse() {
    let directory = tempfile::tempdir().unwrap();
    let spec = ModelSpec {
        architecture: "gpt2",
        context_tokens: 1024,
        matrix_type: MatrixType::Q4,
        ..ModelSpec::default()
    };
    let (info, _, session) = load_test_model(&spec.write_split_files(directory.path())[0]);
    assert_eq!(session.weights().get_position_limit(), 1024);
    assert!(matches!(
        info.state_reuse,
        StateReuse::Aligned { tokens: 32, .. }
    ));
}
