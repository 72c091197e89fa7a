//! Calibrations that do not fit, and damaged coded slices.

use std::path::Path;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::generated_calibration::CalibrationSpec;
use super::generated_model::ModelSpec;
use super::{get_real_model_path, load_with_settings, prefill_tokens};
use crate::probe::hash_logits;
use crate::state_layout::Slice;
use crate::{LlamaConfig, StateFormat, load_session};

#[test]
fn unusable_calibration_gives_the_f16_fingerprint_and_a_reason() {
    let check_fallback = |path: &Path, expected_reason: &str| {
        let (info, ..) = load_with_settings(path, StateFormat::Coded, 1);
        let (f16_info, ..) = load_with_settings(path, StateFormat::F16, 1);
        assert_eq!(info.fingerprint, f16_info.fingerprint);
        let reason = info.uncoded_state_reason.unwrap();
        assert!(reason.contains(expected_reason), "{reason}");
    };
    let file = ModelSpec::default().write_file();
    check_fallback(file.path(), "does not exist");
    for (layer_count, channel_count) in [(1, 128), (3, 128), (2, 64), (2, 256), (1, 256)] {
        let spec = CalibrationSpec {
            layer_count,
            channel_count,
            seed: 1,
        };
        let _calibration = spec.write_file(file.path());
        check_fallback(file.path(), "failed its check");
    }

    let calibration = CalibrationSpec::default().write_file(file.path());
    let other_file = ModelSpec::create_rejected().write_file();
    let other_calibration = CalibrationSpec::default().write_file(other_file.path());
    check_fallback(other_file.path(), "needs kvmesh's own backend");
    let content = std::fs::read(&other_calibration).unwrap();
    std::fs::write(&calibration, &content).unwrap();
    check_fallback(file.path(), "another model file");
    std::fs::write(&calibration, &content[..content.len() - 1]).unwrap();
    check_fallback(file.path(), "is invalid");
}

#[test]
fn fingerprint_depends_on_the_calibration() {
    let get_fingerprint = |seed| {
        let file = ModelSpec::default().write_file();
        let spec = CalibrationSpec {
            seed,
            ..CalibrationSpec::default()
        };
        let _calibration = spec.write_file(file.path());
        load_with_settings(file.path(), StateFormat::Coded, 1)
            .0
            .fingerprint
    };
    assert_eq!(get_fingerprint(1), get_fingerprint(1));
    assert_ne!(get_fingerprint(1), get_fingerprint(2));
}

#[test]
fn fingerprint_does_not_depend_on_the_context_length() {
    let file = ModelSpec::default().write_file();
    let _calibration = CalibrationSpec::default().write_file(file.path());
    let [short, long] = [700, 2048].map(|context_tokens| {
        let config = LlamaConfig {
            model_path: file.path().into(),
            context_tokens: Some(context_tokens),
            thread_count: 1,
            ..LlamaConfig::default()
        };
        let (info, ..) = load_session(&config).unwrap();
        assert_eq!(info.context_tokens, context_tokens);
        let estimate = super::memory::estimate_memory(file.path()).cache_bytes_per_token;
        assert_eq!(estimate, info.uncoded_state_bytes_per_token as u64);
        info.fingerprint
    });
    assert_eq!(short, long);
}

#[test]
fn damaged_slice_does_not_affect_later_state() {
    let file = ModelSpec::default().write_file();
    let _calibration = CalibrationSpec::default().write_file(file.path());
    let (info, _, mut session) = load_with_settings(file.path(), StateFormat::Coded, 1);
    assert_eq!(info.uncoded_state_reason, None);
    let tokens: Vec<_> = (20..60).collect();
    prefill_tokens(&mut session, &tokens);
    let expected_logits = hash_logits(&mut session).unwrap();
    let slice = session.export(16..32).unwrap();
    let mut import_bytes = |bytes: Vec<u8>| {
        session.truncate(16).unwrap();
        let (range, bytes) = (16..32, bytes.into());
        let is_accepted = session
            .import(&tokens[16..32], &[Slice { range, bytes }])
            .is_ok();
        assert_eq!(session.token_count(), if is_accepted { 32 } else { 16 });
        is_accepted
    };
    assert!(import_bytes(slice.to_vec()));
    assert!(!import_bytes([&slice[..], &[0]].concat()));
    for length in 0..slice.len() {
        assert!(!import_bytes(slice[..length].to_vec()), "length {length}");
    }
    let mut rng = StdRng::seed_from_u64(1);
    for index in 0..slice.len() {
        let mut bytes = slice.to_vec();
        bytes[index] ^= 1 << rng.random_range(0..8);
        import_bytes(bytes);
    }
    session.truncate(16).unwrap();
    prefill_tokens(&mut session, &tokens[16..]);
    assert_eq!(hash_logits(&mut session).unwrap(), expected_logits);
    assert_eq!(session.export(16..32).unwrap(), slice);
}

#[test]
#[ignore = "requires scripts/get-model.sh"]
fn real_model_uses_the_built_in_calibration_by_default() {
    let (info, ..) = load_with_settings(&get_real_model_path(), StateFormat::default(), 1);
    assert_eq!(info.uncoded_state_reason, None);
    // `scripts/test-aarch64.sh` compares it between CPUs.
    println!("fingerprint {:?}", info.fingerprint.0);
    assert!(3 * info.state_bytes_per_token < info.uncoded_state_bytes_per_token);
}
