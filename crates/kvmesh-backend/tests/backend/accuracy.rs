//! Compares logits with those of llama.cpp's own kernels.

use kvmesh_backend::State;
use llama_cpp_sys_2 as sys;

use crate::llama::{LlamaModel, load_model};
use crate::random_model::{ARCHITECTURES, RandomModel, WEIGHT_TYPES};
use crate::{append_tokens, create_evaluator};

/// Both sides round activations to 8 bits, which gives up to 0.06. A wrong window or RoPE gives more.
const MAX_RELATIVE_ERROR: f32 = 0.08;
const PART_TOKENS: usize = 20;

fn compare_logits(model: &RandomModel, token_count: usize) {
    let (file, tokens) = (model.write_file(), model.draw_tokens(token_count));
    let expected = LlamaModel::load(file.path(), true).compute_logits(&tokens, 1, 1);
    let loaded = load_model(file.path()).unwrap();
    let actual = append_tokens(
        &mut create_evaluator(&loaded),
        &mut State::new(&loaded),
        &tokens,
    );
    assert_eq!(actual.len(), expected.len());
    let part_length = PART_TOKENS * model.vocabulary_size;
    for (part, (actual, expected)) in actual
        .chunks(part_length)
        .zip(expected.chunks(part_length))
        .enumerate()
    {
        let error: f32 = actual
            .iter()
            .zip(expected)
            .map(|(a, b)| (a - b).powi(2))
            .sum();
        let relative_error =
            (error / expected.iter().map(|logit| logit * logit).sum::<f32>()).sqrt();
        assert!(
            relative_error < MAX_RELATIVE_ERROR,
            "error {relative_error} in part {part} of {model:?}"
        );
    }
}

#[test]
fn each_architecture_matches_llama_cpp() {
    for architecture in ARCHITECTURES {
        compare_logits(&RandomModel::new(architecture), 340);
    }
}

/// In a short window, one position more or less changes the logits a lot.
#[test]
fn a_window_has_the_positions_of_llama_cpp() {
    compare_logits(
        &RandomModel {
            window: 3,
            ..RandomModel::new("gemma3")
        },
        40,
    );
}

#[test]
fn each_weight_type_matches_llama_cpp() {
    for weight_type in WEIGHT_TYPES {
        compare_logits(
            &RandomModel {
                weight_types: vec![weight_type],
                ..RandomModel::new("llama")
            },
            20,
        );
    }
}

#[test]
fn each_weight_type_has_the_values_of_ggml() {
    for weight_type in WEIGHT_TYPES {
        let model = RandomModel {
            weight_types: vec![weight_type],
            ..RandomModel::new("qwen3")
        };
        let tensor = (model.create_tensors().into_iter())
            .find(|tensor| tensor.name == "blk.1.attn_output.weight")
            .unwrap();
        let mut expected = vec![0.0; tensor.shape.iter().product()];
        let actual = model.load().read_output_matrix(1);
        // SAFETY: the data has as many weights as `expected`, and `malloc` has aligned it.
        unsafe {
            let dequantize = (*sys::ggml_get_type_traits(weight_type.0))
                .to_float
                .unwrap();
            dequantize(
                tensor.data.as_ptr().cast(),
                expected.as_mut_ptr(),
                expected.len() as i64,
            );
        }
        assert_eq!(actual.len(), expected.len());
        // The scales of K-quants are rounded to f16.
        let tolerance = 1e-3 * expected.iter().copied().fold(0.0, f32::max);
        for (index, (actual, expected)) in actual.into_iter().zip(expected).enumerate() {
            assert!(
                (actual - expected).abs() <= tolerance,
                "weight {index} of {weight_type:?}: {actual} instead of {expected}"
            );
        }
    }
}
