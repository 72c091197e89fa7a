//! Logits and state have the same bits, however they are computed.

use std::path::Path;
use std::sync::Arc;

use kvmesh_backend::{
    Evaluator, InstructionSet, LayerHook, MAX_DRAFT_TOKENS, Model, Pool, SLICE_TOKENS, State,
};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::llama::{LlamaModel, load_model};
use crate::random_model::{ARCHITECTURES, RandomModel, WEIGHT_TYPES};
use crate::{append_tokens, create_evaluator};

/// Stands in for the state codec.
pub struct CoarseRounder;

impl LayerHook for CoarseRounder {
    fn round_slices(
        &mut self,
        _: usize,
        _: usize,
        slices: &mut [[f32; SLICE_TOKENS]],
        _: &mut Pool,
    ) {
        for value in slices.as_flattened_mut() {
            *value = f32::from_bits(value.to_bits() & 0xffe0_0000);
        }
    }
}

fn hash_results(logits: &[f32], state: &State) -> String {
    let mut hasher = blake3::Hasher::new();
    hasher.update(bytemuck::cast_slice(logits));
    for index in 0..state.len() / SLICE_TOKENS {
        hasher.update(&state.export_slice(index));
    }
    hasher.finalize().to_hex()[..16].into()
}

fn hash_one_batch(
    model: &Arc<Model>,
    instruction_set: InstructionSet,
    tokens: &[u32],
    is_rounded: bool,
) -> String {
    let (mut evaluator, mut state) = (
        Evaluator::new(model.clone(), instruction_set, 1),
        State::new(model),
    );
    let rounder: &mut dyn LayerHook = &mut CoarseRounder;
    let hook = is_rounded.then_some(rounder);
    let logits = evaluator.evaluate(&mut state, tokens, tokens.len(), hook, &|| false);
    hash_results(logits.unwrap(), &state)
}

/// Uses random batches, rejected drafts, skipped logits, and imports.
fn hash_random_batches(
    model: &Arc<Model>,
    instruction_set: InstructionSet,
    tokens: &[u32],
    is_rounded: bool,
    rng: &mut Xoshiro256PlusPlus,
) -> String {
    let mut evaluator = Evaluator::new(model.clone(), instruction_set, rng.random_range(1..5));
    let (mut state, mut logits, vocabulary_size) =
        (State::new(model), Vec::new(), model.vocabulary_size());
    let mut evaluate = |state: &mut State, tokens: &[u32], output_count| {
        let rounder: &mut dyn LayerHook = &mut CoarseRounder;
        let hook = is_rounded.then_some(rounder);
        evaluator
            .evaluate(state, tokens, output_count, hook, &|| false)
            .unwrap()
            .to_vec()
    };
    while state.len() < tokens.len() {
        let (start, max_length) = (state.len(), [1, 7, 30, 120][rng.random_range(0..4)]);
        let end = tokens.len().min(start + rng.random_range(1..=max_length));
        let draft_count =
            rng.random_range(0..=MAX_DRAFT_TOKENS) * usize::from(rng.random_ratio(1, 3));
        let batch = [&tokens[start..end], &tokens[..draft_count]].concat();
        let (mut other_state, output_count) = (state.clone(), rng.random_range(0..=batch.len()));
        let all_logits = evaluate(&mut state, &batch, batch.len());
        let last_logits = evaluate(&mut other_state, &batch, output_count);
        assert!(
            all_logits.ends_with(&last_logits),
            "{output_count} outputs of {start}..{end}"
        );
        if rng.random() {
            state = other_state;
        }
        logits.truncate(start * vocabulary_size);
        logits.extend(&all_logits[..(end - start) * vocabulary_size]);
        assert_eq!(state.truncate(end), end);
        if end < tokens.len() && rng.random_ratio(1, 8) {
            let source = std::mem::replace(&mut state, State::new(model));
            for index in 0..end / SLICE_TOKENS {
                state.import_slice(&source.export_slice(index)).unwrap();
            }
        } else if end < tokens.len() && rng.random_ratio(1, 8) {
            state.truncate(end.saturating_sub(rng.random_range(0..70)));
        }
    }
    hash_results(&logits, &state)
}

#[test]
fn random_shapes_and_batches_match_one_scalar_batch() {
    let instruction_sets = InstructionSet::detect_all();
    for seed in 0..10 {
        let rng = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
        let (architecture, has_k_quants) = (ARCHITECTURES[seed as usize % 5], seed >= 5);
        let (step, key_head_count) = (if has_k_quants { 256 } else { 32 }, rng.random_range(1..3));
        let head_count = key_head_count * rng.random_range(1..4);
        let mut model = RandomModel {
            width: step * rng.random_range(1..=256 / step),
            hidden_width: step * rng.random_range(1..=256 / step),
            head_count,
            key_head_count,
            head_size: if has_k_quants {
                256
            } else {
                64 * rng.random_range(1..4)
            },
            vocabulary_size: rng.random_range(2..100),
            window: rng.random_range(1..100),
            weight_types: WEIGHT_TYPES[..if has_k_quants { 9 } else { 6 }].to_vec(),
            seed,
            ..RandomModel::new(architecture)
        };
        if architecture == "qwen2" {
            model.width = head_count * model.head_size;
        }
        let (loaded, tokens) = (
            model.load(),
            model.draw_tokens(if has_k_quants { 40 } else { 330 }),
        );
        let expected = hash_one_batch(&loaded, instruction_sets[0], &tokens, seed % 2 == 0);
        for &instruction_set in &instruction_sets[1..] {
            for _ in 0..3 {
                let actual =
                    hash_random_batches(&loaded, instruction_set, &tokens, seed % 2 == 0, rng);
                assert_eq!(actual, expected, "{}, {model:?}", instruction_set.name());
            }
        }
    }
}

#[test]
fn written_rows_equal_the_state_that_the_hook_rounded() {
    /// Keeps each layer's rounded rows.
    struct Recorder(Vec<Vec<[f32; SLICE_TOKENS]>>);
    impl LayerHook for Recorder {
        fn round_slices(
            &mut self,
            layer: usize,
            index: usize,
            slices: &mut [[f32; SLICE_TOKENS]],
            pool: &mut Pool,
        ) {
            CoarseRounder.round_slices(layer, index, slices, pool);
            self.0.push(slices.to_vec());
        }
    }
    let model = RandomModel::new("gemma3");
    let (loaded, tokens, mut recorder) =
        (model.load(), model.draw_tokens(60), Recorder(Vec::new()));
    let (mut evaluator, mut states) = (
        create_evaluator(&loaded),
        [(); 3].map(|()| State::new(&loaded)),
    );
    let [rounded, written, unrounded] = &mut states;
    evaluator
        .evaluate(rounded, &tokens[..48], 0, Some(&mut recorder), &|| false)
        .unwrap();
    evaluator
        .evaluate(unrounded, &tokens[..48], 0, None, &|| false)
        .unwrap();
    let result = written.append_slices(
        InstructionSet::select().unwrap(),
        evaluator.pool(),
        3,
        |offset, writers| {
            for (layer, rows) in recorder.0.iter().enumerate() {
                for (writer, rows) in writers
                    .iter_mut()
                    .zip(rows.chunks(rows.len() / 3).skip(offset))
                {
                    writer.write_layer(layer, rows);
                }
            }
            Ok::<_, ()>(())
        },
    );
    assert_eq!(result, Ok(()));
    let [rounded, written, unrounded] = states.map(|mut state| {
        hash_results(
            &append_tokens(&mut evaluator, &mut state, &tokens[48..]),
            &state,
        )
    });
    assert_eq!(rounded, written);
    assert_ne!(rounded, unrounded);
}

/// A different hash needs a new `NUMERICS_VERSION`, since boxes share state by it.
#[test]
fn random_models_have_the_stored_hashes() {
    let expected = [
        "26c4788c50bf822e",
        "5095e5ffa337102f",
        "f837f53edf033306",
        "5dca7b63547cd6fa",
        "c067bae00aa907e6",
    ];
    for instruction_set in InstructionSet::detect_all() {
        let actual = ARCHITECTURES.map(|architecture| {
            let model = RandomModel {
                weight_types: WEIGHT_TYPES.to_vec(),
                ..RandomModel::new(architecture)
            };
            let token_count = if architecture == "llama" { 270 } else { 80 };
            hash_one_batch(
                &model.load(),
                instruction_set,
                &model.draw_tokens(token_count),
                true,
            )
        });
        assert_eq!(actual, expected, "{}", instruction_set.name());
    }
}

#[test]
#[ignore = "needs the real model"]
fn real_model_has_the_stored_hash() {
    let path =
        Path::new(env!("CARGO_MANIFEST_DIR")).join("../../models/SmolLM2-135M-Instruct-Q8_0.gguf");
    let text = "The laundry room opens at seven and closes at ten. Bicycles belong in the garage, \
                and parcels wait in the office for a week. When does the laundry room close?";
    let (model, tokens) = (
        load_model(&path).unwrap(),
        LlamaModel::load(&path, false).tokenize_text(text),
    );
    for instruction_set in InstructionSet::detect_all() {
        assert_eq!(
            hash_one_batch(&model, instruction_set, &tokens, false),
            "ebaea364c0b0af07",
            "{}",
            instruction_set.name()
        );
    }
}
