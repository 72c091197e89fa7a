//! Invalid models, tokens and state, and interruptions.

use std::cell::Cell;

use kvmesh_backend::{EvaluateError, Evaluator, ImportError, InstructionSet, LoadError, State};

use crate::identity::CoarseRounder;
use crate::llama::load_model;
use crate::random_model::{F16, Q8_0, RandomModel, WEIGHT_TYPES};
use crate::{append_tokens, create_evaluator};

#[test]
fn an_unsupported_model_is_rejected_with_the_reason() {
    let llama = RandomModel::new("llama");
    for (model, expected) in [
        (
            RandomModel {
                weight_types: vec![Q8_0, F16],
                ..llama.clone()
            },
            "the type f16 of tensor blk.0.",
        ),
        (
            RandomModel {
                head_size: 32,
                ..llama.clone()
            },
            "the head size 32",
        ),
        (RandomModel::new("smollm3"), "the architecture smollm3"),
    ] {
        let error = load_model(model.write_file().path()).err().unwrap();
        assert!(
            matches!(&error, LoadError::Unsupported(reason) if reason.contains(expected)),
            "{error}"
        );
    }
}

#[test]
fn large_attention_biases_and_norms_are_left_to_llama_cpp() {
    for (architecture, name) in [
        ("qwen2", "blk.1.attn_k.bias"),
        ("qwen2", "blk.1.attn_q.bias"),
        ("qwen2", "blk.1.attn_v.bias"),
        ("qwen3", "blk.1.attn_k_norm.weight"),
    ] {
        let find_error = |value| {
            let model = RandomModel {
                replaced_value: Some((name, value)),
                ..RandomModel::new(architecture)
            };
            load_model(model.write_file().path()).err()
        };
        assert!(find_error(100.0).is_none(), "{name}");
        assert!(
            matches!(find_error(4000.0), Some(LoadError::Unsupported(reason)) if reason.contains("layer 1")),
            "{name}"
        );
    }
}

#[test]
fn a_weight_that_is_not_finite_is_rejected() {
    for (weight_type, value) in WEIGHT_TYPES
        .into_iter()
        .zip([f32::NAN, f32::INFINITY].into_iter().cycle())
    {
        for name in ["blk.1.ffn_up.weight", "output_norm.weight"] {
            let model = RandomModel {
                weight_types: vec![weight_type],
                replaced_value: Some((name, value)),
                ..RandomModel::new("llama")
            };
            let error = load_model(model.write_file().path()).err().unwrap();
            assert!(
                matches!(&error, LoadError::NonFiniteWeight { tensor } if tensor == name),
                "{error}"
            );
        }
    }
}

#[test]
fn an_overflow_is_an_error_on_every_instruction_set() {
    for name in [
        "blk.0.attn_norm.weight",
        "blk.0.ffn_norm.weight",
        "blk.1.ffn_norm.weight",
    ] {
        let model = RandomModel {
            replaced_value: Some((name, 3e38)),
            ..RandomModel::new("llama")
        };
        let loaded = model.load();
        for instruction_set in InstructionSet::detect_all() {
            let (mut evaluator, mut state) = (
                Evaluator::new(loaded.clone(), instruction_set, 1),
                State::new(&loaded),
            );
            let result = evaluator.evaluate(&mut state, &model.draw_tokens(3), 1, None, &|| false);
            assert_eq!(
                (result, state.len()),
                (Err(EvaluateError::NonFinite), 0),
                "{name}, {}",
                instruction_set.name()
            );
        }
    }
}

#[test]
fn a_token_outside_the_vocabulary_is_rejected() {
    let model = RandomModel::new("llama").load();
    let result = create_evaluator(&model)
        .evaluate(&mut State::new(&model), &[1, 301], 1, None, &|| false)
        .err();
    assert_eq!(
        result,
        Some(EvaluateError::InvalidToken {
            token: 301,
            vocabulary_size: 301
        })
    );
}

#[test]
fn an_interruption_at_any_point_leaves_the_state_unchanged() {
    let model = RandomModel::new("llama");
    let (loaded, tokens) = (model.load(), model.draw_tokens(90));
    let (mut evaluator, mut state) = (create_evaluator(&loaded), State::new(&loaded));
    evaluator
        .evaluate(
            &mut state,
            &tokens[..21],
            0,
            Some(&mut CoarseRounder),
            &|| false,
        )
        .unwrap();
    let expected = append_tokens(&mut evaluator, &mut state.clone(), &tokens[21..40]);
    for poll_limit in 0..4 {
        let poll_count = Cell::new(0);
        let is_interrupted = || poll_count.replace(poll_count.get() + 1) == poll_limit;
        let result = evaluator.evaluate(
            &mut state,
            &tokens[40..],
            1,
            Some(&mut CoarseRounder),
            &is_interrupted,
        );
        assert_eq!((result, state.len()), (Err(EvaluateError::Interrupted), 21));
        assert_eq!(
            append_tokens(&mut evaluator, &mut state.clone(), &tokens[21..40]),
            expected
        );
    }
}

#[test]
fn an_invalid_slice_is_rejected() {
    let model = RandomModel::new("llama").load();
    let (mut state, size) = (State::new(&model), model.count_slice_bytes());
    assert_eq!(
        state.import_slice(&[0; 64]),
        Err(ImportError::WrongSize {
            expected: size,
            actual: 64
        })
    );
    for scale in [-1.0, 1e11, f32::INFINITY] {
        let bytes = [&vec![0; size - 4][..], &scale.to_le_bytes()].concat();
        assert_eq!(
            state.import_slice(&bytes),
            Err(ImportError::InvalidScale { layer: 1, scale })
        );
    }
    assert!(state.is_empty());
}

#[test]
fn an_unknown_instruction_set_is_rejected_with_the_alternatives() {
    let error = InstructionSet::find_by_name("mmx")
        .err()
        .unwrap()
        .to_string();
    assert!(
        error.starts_with("KVMESH_INSTRUCTION_SET is \"mmx\", but this CPU supports only scalar"),
        "{error}"
    );
}
