//! `kvmesh model calibrate` on generated models.

use tempfile::TempPath;

use super::generated_model::{MatrixType, ModelSpec, Vocabulary};
use super::invariance::check_random_splits;
use super::load_test_model;
use crate::StateFormat;
use crate::calibration::{calibrate_model, get_calibration_path};

#[test]
fn each_architecture_gets_the_stored_calibration_and_reusable_state() {
    let specs = [
        ModelSpec {
            has_rope_factors: true,
            vocabulary: Vocabulary::AsciiSentencePiece,
            context_tokens: 700,
            ..ModelSpec::default()
        },
        ModelSpec {
            architecture: "qwen3",
            matrix_type: MatrixType::Q4,
            ..ModelSpec::default()
        },
        ModelSpec {
            architecture: "gemma3",
            ..ModelSpec::default()
        },
    ];
    // The digests hold for every CPU and thread count.
    let digests = specs.map(|spec| {
        let file = spec.write_file();
        let (content, report) = calibrate_model(file.path(), None, &|_| ()).unwrap();
        assert!(report.bytes_per_token < report.uncoded_bytes_per_token);
        let path = TempPath::try_from_path(get_calibration_path(file.path())).unwrap();
        std::fs::write(&path, &content).unwrap();
        assert_eq!(load_test_model(file.path()).0.uncoded_state_reason, None);
        assert_eq!(
            check_random_splits(file.path(), StateFormat::Coded, 150, 2),
            16
        );
        blake3::hash(&content).to_hex()[..16].to_owned()
    });
    assert_eq!(
        digests,
        ["3554a59f84f6351e", "af18e891fe887f36", "e8ff2c2643551e94"]
    );
}

#[test]
fn unsupported_model_is_refused_with_the_reason() {
    let short_spec = ModelSpec {
        context_tokens: 256,
        ..ModelSpec::default()
    };
    for (spec, expected) in [
        (ModelSpec::create_rejected(), "kvmesh's backend rejects it"),
        (short_spec, "its context has 256 tokens"),
    ] {
        let error = calibrate_model(spec.write_file().path(), None, &|_| ()).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}
