//! State and logits must not depend on how the state arose.

use std::ops::Range;
use std::path::Path;

use bytes::Bytes;
use kvmesh_core::Token;
use kvmesh_core::block::SLICE_TOKENS;
use kvmesh_engine::{EngineError, OutputFormat, Sampling, StateReuse, generate_uncached};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::json;
use tokio_util::sync::CancellationToken;

use super::generated_calibration::CalibrationSpec;
use super::generated_model::{MatrixType, ModelSpec};
use super::{
    STATE_FORMATS, create_chat, get_real_model_path, load_test_model, load_with_settings,
    prefill_tokens,
};
use crate::probe::hash_logits;
use crate::session::LlamaSession;
use crate::state_layout::Slice;
use crate::{LlamaConfig, StateFormat, load_model};

fn create_tokens(session: &LlamaSession, token_count: usize) -> Vec<Token> {
    let mut rng = StdRng::seed_from_u64(token_count as u64);
    let vocabulary_size = session.weights().vocabulary_size() as Token;
    (0..token_count)
        .map(|_| rng.random_range(20..vocabulary_size))
        .collect()
}

fn export_slices(session: &mut LlamaSession) -> Vec<Bytes> {
    let slices = session.export_slices().unwrap();
    slices.into_iter().map(|slice| slice.bytes).collect()
}

fn import_bytes(
    session: &mut LlamaSession,
    range: Range<usize>,
    bytes: &[u8],
) -> Result<(), EngineError> {
    let bytes = Bytes::copy_from_slice(bytes);
    session.import(&vec![0; range.len()], &[Slice { range, bytes }])
}

/// Hashes the logits after the prompt and while 4 tokens are generated.
fn hash_continuation(session: &mut LlamaSession) -> Vec<blake3::Hash> {
    let mut digests = vec![hash_logits(session).unwrap()];
    // The grammar prevents an early end of the answer.
    let format = OutputFormat::JsonSchema(json!({"const": "one two three four"}));
    session
        .set_sampling(&Sampling {
            format,
            ..Sampling::default()
        })
        .unwrap();
    for _ in 0..4 {
        session.generate_token().unwrap();
        digests.push(hash_logits(session).unwrap());
    }
    digests
}

/// Builds one prompt's state by random prefills, imports and truncations at the positions that the
/// model declares, in separately loaded sessions, and compares it with a single prefill.
/// Returns the declared alignment.
pub(super) fn check_random_splits(
    path: &Path,
    state_format: StateFormat,
    token_count: usize,
    trial_count: usize,
) -> usize {
    let (info, _, mut producer) = load_with_settings(path, state_format, 1);
    assert_eq!(
        info.uncoded_state_reason.is_none(),
        state_format == StateFormat::Coded,
        "{:?}",
        info.uncoded_state_reason
    );
    let alignment = info.state_reuse.get_alignment_tokens();
    // kvmesh's backend needs the alignment only for imports.
    let split_alignment = match info.state_reuse {
        StateReuse::Unsupported { reason } => panic!("state is not reusable: {reason}"),
        StateReuse::WholeSlices => 1,
        _ => alignment,
    };
    let tokens = create_tokens(&producer, token_count);
    prefill_tokens(&mut producer, &tokens);
    let expected_slices = export_slices(&mut producer);
    let expected_logits = hash_continuation(&mut producer);
    producer.truncate(token_count).unwrap();

    // The default is at most the number of cores.
    for thread_count in 1..=LlamaConfig::default().thread_count.min(3) {
        let (other_info, _, mut session) = load_with_settings(path, state_format, thread_count);
        assert_eq!(
            other_info.fingerprint, info.fingerprint,
            "{thread_count} threads"
        );
        for trial in 0..if thread_count == 1 { trial_count } else { 1 } {
            let mut rng = StdRng::seed_from_u64((thread_count * 1000 + trial) as u64);
            session.truncate(0).unwrap();
            while session.token_count() < token_count {
                let start = session.token_count();
                let max_length = [1, 3, 20, 90][rng.random_range(0..4)];
                let end = token_count.min(
                    start
                        + rng
                            .random_range(1..=max_length as usize)
                            .next_multiple_of(split_alignment),
                );
                match rng.random_range(0..5) {
                    0 | 1 if end < token_count => {
                        let (start, end) = (start - start % alignment, end - end % alignment);
                        let mut slices = producer.export_slices().unwrap();
                        slices.retain(|slice| (start..end).contains(&slice.range.start));
                        session.truncate(start).unwrap();
                        session.import(&tokens[start..end], &slices).unwrap();
                    }
                    2 => {
                        prefill_tokens(&mut session, &[77, 78, 79]);
                        session
                            .truncate(start.saturating_sub(split_alignment))
                            .unwrap();
                    }
                    _ => prefill_tokens(&mut session, &tokens[start..end]),
                }
            }
            assert!(
                export_slices(&mut session) == expected_slices,
                "state: {thread_count} threads, trial {trial}"
            );
            assert_eq!(
                hash_continuation(&mut session),
                expected_logits,
                "{thread_count} threads, trial {trial}"
            );
        }
    }
    alignment
}

#[test]
fn each_architecture_is_identical_at_any_split_and_thread_count() {
    for (architecture, has_rope_factors) in [
        ("llama", false),
        ("llama", true),
        ("qwen3", false),
        ("gemma3", false),
    ] {
        let spec = ModelSpec {
            architecture,
            has_rope_factors,
            ..ModelSpec::default()
        };
        let file = spec.write_file();
        let _calibration = CalibrationSpec::default().write_file(file.path());
        for state_format in [StateFormat::Coded, StateFormat::F16] {
            let alignment = check_random_splits(file.path(), state_format, 701, 4);
            assert_eq!(alignment, SLICE_TOKENS, "{architecture}");
        }
    }
}

fn check_real_model(state_format: StateFormat) {
    // The variable shortens the test under emulation.
    let token_count =
        std::env::var("KVMESH_TEST_PROMPT_TOKENS").map_or(601, |text| text.parse().unwrap());
    assert_eq!(
        check_random_splits(&get_real_model_path(), state_format, token_count, 1),
        SLICE_TOKENS
    );
}

#[test]
#[ignore = "requires scripts/get-model.sh"]
fn real_model_with_coded_state_is_identical_at_any_split_and_thread_count() {
    check_real_model(StateFormat::Coded);
}

#[test]
#[ignore = "requires scripts/get-model.sh"]
fn real_model_with_uncoded_state_is_identical_at_any_split_and_thread_count() {
    check_real_model(StateFormat::F16);
}

#[test]
fn rejected_model_is_identical_at_aligned_splits() {
    for matrix_type in [MatrixType::F32, MatrixType::Q4, MatrixType::Q8] {
        let spec = ModelSpec {
            matrix_type,
            ..ModelSpec::create_rejected()
        };
        let file = spec.write_file();
        for state_format in [StateFormat::F16, StateFormat::Q8] {
            assert_eq!(check_random_splits(file.path(), state_format, 701, 4), 32);
        }
    }
}

#[tokio::test]
async fn unsplittable_models_answer_reproducibly_and_give_the_reason() {
    for (architecture, expected_reason) in [("gemma3", "sliding-window"), ("mamba", "recurrent")] {
        let file = ModelSpec {
            architecture,
            ..ModelSpec::create_rejected()
        }
        .write_file();
        let config = LlamaConfig {
            model_path: file.path().into(),
            thread_count: 1,
            ..LlamaConfig::default()
        };
        let mut model = load_model(&config).unwrap();
        let state_reuse = &model.info.state_reuse;
        assert!(
            matches!(state_reuse, StateReuse::Unsupported { reason } if reason.contains(expected_reason)),
            "{state_reuse:?}"
        );
        let prompt = create_chat(&"house rules ".repeat(20), "question");
        let expected = generate_uncached(&mut model, &prompt, 16).await.unwrap();
        assert!(!expected.is_empty());
        generate_uncached(&mut model, &create_chat("other", "prompt"), 16)
            .await
            .unwrap();
        assert_eq!(
            generate_uncached(&mut model, &prompt, 16).await.unwrap(),
            expected
        );
    }
}

#[test]
fn generated_state_of_a_rejected_model_is_never_reused() {
    let (_, _, mut session) = load_test_model(ModelSpec::create_rejected().write_file().path());
    let tokens = create_tokens(&session, 50);
    prefill_tokens(&mut session, &tokens);
    hash_continuation(&mut session);
    assert!(session.export(34..50).is_ok());
    assert!(session.export(35..51).is_err());
    assert!(session.prefill(&[30], &CancellationToken::new()).is_err());
    session.truncate(50).unwrap();
    prefill_tokens(&mut session, &[30]);
}

#[test]
fn generated_state_equals_prefilled_state() {
    let file = ModelSpec::default().write_file();
    let _calibration = CalibrationSpec::default().write_file(file.path());
    for state_format in STATE_FORMATS {
        let (info, _, mut session) = load_with_settings(file.path(), state_format, 1);
        assert!(info.state_reuse.includes_answers());
        let mut tokens = create_tokens(&session, 50);
        let sampling = Sampling {
            logit_bias: [(session.weights().get_eos_token().unwrap(), -100.0)].into(),
            ..Sampling::default()
        };
        session.set_sampling(&sampling).unwrap();
        prefill_tokens(&mut session, &tokens);
        tokens.extend((0..40).map(|_| session.generate_token().unwrap().unwrap().token));
        assert_eq!(session.token_count(), 89);
        let generated = (
            hash_logits(&mut session).unwrap(),
            export_slices(&mut session),
        );
        session.truncate(0).unwrap();
        prefill_tokens(&mut session, &tokens[..89]);
        assert!(
            (
                hash_logits(&mut session).unwrap(),
                export_slices(&mut session)
            ) == generated
        );
    }
}

#[test]
fn repeated_system_text_is_kept_beyond_its_last_whole_slice() {
    let file = ModelSpec::default().write_file();
    let _calibration = CalibrationSpec::default().write_file(file.path());
    let (_, _, mut session) = load_test_model(file.path());
    let (_, _, mut reference) = load_test_model(file.path());
    let mut tokens = create_tokens(&session, 200);
    prefill_tokens(&mut session, &tokens);
    for (common_count, question_count, expected_count) in [
        (107, 90, 96),
        (107, 60, 107),
        (109, 20, 107),
        (109, 70, 109),
        (100, 70, 100),
        (90, 9, 80),
    ] {
        session.truncate_to_state(common_count).unwrap();
        assert_eq!(session.token_count(), expected_count);
        tokens.truncate(common_count);
        tokens.extend(create_tokens(&session, question_count));
        prefill_tokens(&mut session, &tokens[expected_count..]);
        reference.truncate(0).unwrap();
        prefill_tokens(&mut reference, &tokens);
        assert!(export_slices(&mut session) == export_slices(&mut reference));
        assert_eq!(
            hash_continuation(&mut session),
            hash_continuation(&mut reference)
        );
        prefill_tokens(&mut session, &[77; 50]);
    }
}

#[test]
fn interrupted_prefill_resumes_with_identical_logits() {
    for spec in [ModelSpec::default(), ModelSpec::create_rejected()] {
        let file = spec.write_file();
        let _calibration = CalibrationSpec::default().write_file(file.path());
        for state_format in STATE_FORMATS {
            check_interrupted_prefill(load_with_settings(file.path(), state_format, 1).2);
        }
    }
}

fn check_interrupted_prefill(mut session: LlamaSession) {
    let tokens = create_tokens(&session, 2000);
    prefill_tokens(&mut session, &tokens);
    let expected_logits = hash_continuation(&mut session);
    session.truncate(0).unwrap();
    let mut call_count = 0;
    while session.token_count() < tokens.len() {
        let interrupt = CancellationToken::new();
        if call_count == 0 {
            interrupt.cancel();
        }
        call_count += 1;
        std::thread::scope(|scope| {
            scope.spawn(|| {
                std::thread::sleep(std::time::Duration::from_micros(100 << call_count));
                interrupt.cancel();
            });
            session
                .prefill(&tokens[session.token_count()..], &interrupt)
                .unwrap();
        });
    }
    assert!(call_count > 1);
    assert_eq!(hash_continuation(&mut session), expected_logits);
}

#[test]
fn import_rejects_wrong_headers_lengths_and_positions() {
    check_rejected_imports(ModelSpec::default());
    check_rejected_imports(ModelSpec::create_rejected());
}

fn check_rejected_imports(spec: ModelSpec) {
    let (_, _, mut session) = load_test_model(spec.write_file().path());
    let tokens = create_tokens(&session, 40);
    prefill_tokens(&mut session, &tokens);
    let slices = export_slices(&mut session);
    let expected_logits = hash_continuation(&mut session);
    session.truncate(0).unwrap();

    assert!(
        import_bytes(&mut session, 16..32, &slices[1]).is_err(),
        "out of order"
    );
    assert!(
        import_bytes(&mut session, 0..16, &slices[1]).is_err(),
        "another position's slice"
    );
    assert!(
        import_bytes(&mut session, 0..16, &[&slices[0][..], &[0]].concat()).is_err(),
        "trailing byte"
    );
    for length in 0..slices[0].len() {
        assert!(
            import_bytes(&mut session, 0..16, &slices[0][..length]).is_err(),
            "length {length}"
        );
    }
    for bit_index in 0..12 * 8 {
        let mut slice = slices[0].to_vec();
        slice[bit_index / 8] ^= 1 << (bit_index % 8);
        assert!(
            import_bytes(&mut session, 0..16, &slice).is_err(),
            "header bit {bit_index}"
        );
    }
    import_bytes(&mut session, 0..16, &slices[0]).unwrap();
    import_bytes(&mut session, 16..32, &slices[1]).unwrap();
    prefill_tokens(&mut session, &tokens[32..]);
    assert_eq!(hash_continuation(&mut session), expected_logits);
}

#[test]
fn imported_nan_does_not_reach_the_next_prompt() {
    // A coded slice cannot express a NaN.
    for (spec, state_format) in [
        (ModelSpec::default(), StateFormat::F16),
        (ModelSpec::create_rejected(), StateFormat::F16),
        (ModelSpec::create_rejected(), StateFormat::Q8),
    ] {
        let file = spec.write_file();
        let (_, _, mut session) = load_with_settings(file.path(), state_format, 1);
        let tokens = create_tokens(&session, 96);
        prefill_tokens(&mut session, &tokens);
        let mut slice = session.export(32..48).unwrap().to_vec();
        slice[12..].fill(0xff);
        session.truncate(32).unwrap();
        prefill_tokens(&mut session, &tokens[32..40]);
        let expected_logits = hash_continuation(&mut session);
        for kept_token_count in [0, 32] {
            session.truncate(32).unwrap();
            // Flash attention on Q8 state is unaffected and accepts the slice.
            assert_eq!(
                import_bytes(&mut session, 32..48, &slice).is_ok(),
                state_format == StateFormat::Q8
            );
            session.truncate(kept_token_count).unwrap();
            prefill_tokens(&mut session, &tokens[kept_token_count..40]);
            assert_eq!(
                hash_continuation(&mut session),
                expected_logits,
                "{state_format:?}, kept {kept_token_count}"
            );
        }
    }
}

/// Finite state passes the import, but the state that is computed on top of it can be NaN.
#[test]
fn overflow_from_imported_state_does_not_survive_erase_state() {
    const MAX_F16: [u8; 2] = 0x7bff_u16.to_le_bytes();
    // 125 equal attention weights, rounded to f16, add up to more than 1.
    const IMPORTED_RANGE: Range<usize> = 32..157;
    let file = ModelSpec {
        matrix_type: MatrixType::F16,
        ..ModelSpec::create_rejected()
    }
    .write_file();
    let (_, _, mut session) = load_test_model(file.path());
    let tokens = create_tokens(&session, 192);
    prefill_tokens(&mut session, &tokens[..40]);
    let expected_logits = hash_logits(&mut session).unwrap();
    prefill_tokens(&mut session, &tokens[40..IMPORTED_RANGE.end]);
    let mut slice = session.export(IMPORTED_RANGE).unwrap().to_vec();
    slice[12..].as_chunks_mut().0.fill(MAX_F16);
    session.truncate(IMPORTED_RANGE.start).unwrap();
    import_bytes(&mut session, IMPORTED_RANGE, &slice).unwrap();
    let result = session.prefill(&tokens[IMPORTED_RANGE.end..], &CancellationToken::new());

    // The ARMv8.0 kernels keep attention weights in f32, so this state does not overflow there.
    if cfg!(target_arch = "x86_64") {
        assert!(result.unwrap_err().to_string().contains("non-finite"));
        session.truncate(0).unwrap();
        let result = session.prefill(&tokens[..40], &CancellationToken::new());
        assert!(result.is_err(), "truncate alone keeps the NaN");
    }
    session.erase_state().unwrap();
    prefill_tokens(&mut session, &tokens[..40]);
    assert_eq!(hash_logits(&mut session).unwrap(), expected_logits);
}

#[test]
fn fingerprint_depends_on_content_and_not_on_the_file_name() {
    let get_fingerprint = |spec: ModelSpec| load_test_model(spec.write_file().path()).0.fingerprint;
    let original = get_fingerprint(ModelSpec::default());
    assert_eq!(get_fingerprint(ModelSpec::default()), original);
    assert_ne!(
        get_fingerprint(ModelSpec {
            seed: 2,
            ..ModelSpec::default()
        }),
        original
    );
    assert_ne!(
        get_fingerprint(ModelSpec {
            extra_token: "cd",
            ..ModelSpec::default()
        }),
        original
    );
    assert_ne!(
        get_fingerprint(ModelSpec {
            chat_template: Some("{{ messages }}"),
            ..ModelSpec::default()
        }),
        original
    );
}

#[test]
fn missing_and_damaged_files_are_errors_that_name_the_path() {
    let file = ModelSpec::default().write_file();
    let content = std::fs::read(&file).unwrap();
    let config = LlamaConfig {
        model_path: file.path().into(),
        ..LlamaConfig::default()
    };
    let check_error = || {
        let error = load_model(&config)
            .err()
            .expect("the file is invalid")
            .to_string();
        assert!(
            error.contains(config.model_path.to_str().unwrap()),
            "{error}"
        );
    };
    for length in [0, 3, 100, content.len() / 2] {
        std::fs::write(&file, &content[..length]).unwrap();
        check_error();
    }
    drop(file);
    check_error();
}

/// The ARMv8.0 kernels do not overflow with this state.
#[cfg(target_arch = "x86_64")]
#[test]
fn zeroed_cells_of_a_discarded_batch_do_not_reach_the_next_prompt() {
    use std::sync::Arc;

    use crate::ffi::Weights;
    use crate::sequence::{FallbackSequence, Sequence};

    let spec = ModelSpec {
        matrix_type: MatrixType::F16,
        ..ModelSpec::create_rejected()
    };
    let weights = Arc::new(Weights::load(spec.write_file().path()).unwrap());
    let mut sequence = FallbackSequence::new(weights, &LlamaConfig::default(), 2048).unwrap();
    let (tokens, interrupt) = (Vec::from_iter(20..212), CancellationToken::new());
    sequence.prefill(&tokens[..40], &interrupt).unwrap();
    let expected_logits = sequence.get_logits(39).unwrap().to_vec();
    sequence.prefill(&tokens[..157], &interrupt).unwrap();
    let mut slice = sequence.export(32..157).unwrap().to_vec();
    slice[12..].as_chunks_mut().0.fill(0x7bff_u16.to_le_bytes());
    sequence.truncate(32).unwrap();
    let (range, bytes) = (32..157, slice.into());
    sequence.import(&[Slice { range, bytes }]).unwrap();
    assert!(sequence.prefill(&tokens, &interrupt).is_err());

    sequence.truncate(157).unwrap();
    sequence.zero_unused_cells(192 - 157).unwrap();
    sequence.truncate(0).unwrap();
    sequence.prefill(&tokens[..40], &interrupt).unwrap();
    assert_eq!(sequence.get_logits(39).unwrap(), expected_logits);
}
