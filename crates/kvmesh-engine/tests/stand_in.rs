//! The stand-in's calibration, and the properties that the promise checker relies on.

use std::time::Duration;

use bytes::Bytes;
use kvmesh_core::Token;
use kvmesh_core::block::{VerifiedBlock, count_slices, get_slice_range};
use kvmesh_core::identity::KeyPair;
use kvmesh_core::key::derive_shared_chain;
use kvmesh_engine::stand_in::{StandInConfig, expand_compact_state, load_model};
use kvmesh_engine::{Message, Model, Prompt, Role, Sampling, generate_uncached, throttle_model};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

const CACHED_TOKENS: usize = 40;

fn load_undelayed_model(is_compact: bool) -> Model {
    load_model(StandInConfig {
        is_compact,
        ..StandInConfig::default().without_delay()
    })
}

fn create_chat(messages: &[(Role, &str)]) -> Prompt {
    Prompt::Chat {
        messages: (messages.iter())
            .map(|(role, text)| Message::new(*role, *text))
            .collect(),
        tools: Vec::new(),
    }
}

fn create_prompt() -> Prompt {
    let instructions = "be brief and kind ".repeat(CACHED_TOKENS);
    create_chat(&[(Role::System, &instructions), (Role::User, "hello")])
}

fn encode_tokens(model: &Model, prompt: &Prompt) -> Vec<Token> {
    model.tokenizer.encode_prompt(prompt).unwrap().tokens
}

async fn prefill_tokens(model: &mut Model, tokens: &[Token]) {
    let interrupt = CancellationToken::new();
    model.engine.prefill(tokens, &interrupt).await.unwrap();
}

async fn export_state(model: &mut Model, token_count: usize) -> Bytes {
    let ranges = std::iter::once(0..token_count).collect();
    model.engine.export(ranges).await.unwrap().remove(0)
}

/// Answers `create_prompt` from imported state, in which `edit_state` may have changed bytes.
async fn answer_from_state(is_compact: bool, edit_state: impl FnOnce(&mut [u8])) -> String {
    let mut model = load_undelayed_model(is_compact);
    let tokens = encode_tokens(&model, &create_prompt());
    let (cached_tokens, other_tokens) = tokens.split_at(CACHED_TOKENS);
    prefill_tokens(&mut model, cached_tokens).await;
    let mut state = export_state(&mut model, CACHED_TOKENS).await.to_vec();
    edit_state(&mut state);

    let id = derive_shared_chain(&model.info.fingerprint, cached_tokens)[0];
    let token_bytes = state.len() / CACHED_TOKENS;
    let slices = (0..count_slices(&id))
        .map(|index| get_slice_range(&id, index))
        .map(|range| {
            Bytes::copy_from_slice(&state[range.start * token_bytes..range.end * token_bytes])
        })
        .collect();
    let key_pair = KeyPair::from_seed([1; 32]);
    let block = VerifiedBlock::sign(model.info.fingerprint, id, slices, &key_pair);

    let mut model = load_undelayed_model(is_compact);
    model
        .engine
        .import(cached_tokens, block.slices())
        .await
        .unwrap();
    model
        .engine
        .set_sampling(&Sampling::default())
        .await
        .unwrap();
    prefill_tokens(&mut model, other_tokens).await;
    let mut answer = Vec::new();
    for _ in 0..4 {
        answer.extend(model.engine.generate_token().await.unwrap().unwrap().text);
    }
    String::from_utf8(answer).unwrap()
}

#[tokio::test]
async fn imported_state_gives_the_uncached_answer_in_both_modes() {
    let mut model = load_undelayed_model(false);
    let expected = generate_uncached(&mut model, &create_prompt(), 4)
        .await
        .unwrap();
    assert_eq!(answer_from_state(false, |_| {}).await, expected);
    assert_eq!(answer_from_state(true, |_| {}).await, expected);
}

#[tokio::test]
async fn one_wrong_bit_changes_the_answer() {
    for (is_compact, token_bytes, offset_step) in [(false, 4096, 509), (true, 8, 1)] {
        let correct_answer = answer_from_state(is_compact, |_| {}).await;
        for offset in (0..CACHED_TOKENS * token_bytes).step_by(offset_step) {
            let flip_bit = |state: &mut [u8]| state[offset] ^= 1 << (offset % 8);
            let answer = answer_from_state(is_compact, flip_bit).await;
            assert_ne!(answer, correct_answer, "offset {offset}");
        }
    }
}

#[tokio::test]
async fn compact_state_expands_to_full_state() {
    let mut states = Vec::new();
    for is_compact in [true, false] {
        let mut model = load_undelayed_model(is_compact);
        prefill_tokens(&mut model, &[10, 11, 12]).await;
        states.push(export_state(&mut model, 3).await);
    }
    assert_eq!(states[1].len(), 3 * 4096);
    assert_eq!(expand_compact_state(&states[0]), states[1]);
}

#[tokio::test]
async fn a_follow_up_turn_extends_the_state_of_the_previous_answer() {
    let mut model = load_undelayed_model(true);
    let first_turn = create_chat(&[(Role::User, "hello")]);
    let answer = generate_uncached(&mut model, &first_turn, 20)
        .await
        .unwrap();
    let token_count = model.engine.token_count();
    let expected = export_state(&mut model, token_count).await;

    let follow_up = [
        (Role::User, "hello"),
        (Role::Assistant, &answer),
        (Role::User, "more"),
    ];
    generate_uncached(&mut model, &create_chat(&follow_up), 1)
        .await
        .unwrap();
    assert_eq!(export_state(&mut model, token_count).await, expected);
}

#[test]
fn a_template_excludes_a_word_that_can_be_continued() {
    let model = load_undelayed_model(true);
    let tokens = encode_tokens(&model, &create_chat(&[(Role::System, "one two three")]));
    for (text, token_count) in [("", 1), ("one tw", 2), ("one two", 2), ("one two ", 3)] {
        let template = model.tokenizer.encode_template(text).unwrap();
        assert_eq!(template, tokens[..token_count], "{text:?}");
    }
}

#[tokio::test]
async fn other_versions_have_other_fingerprints_and_answers() {
    let mut base_model = load_undelayed_model(true);
    let base_answer = generate_uncached(&mut base_model, &create_prompt(), 4)
        .await
        .unwrap();
    for (model_version, tokenizer_version) in [(1, 0), (0, 1)] {
        let mut model = load_model(StandInConfig {
            model_version,
            tokenizer_version,
            ..StandInConfig::default().without_delay()
        });
        assert_ne!(model.info.fingerprint, base_model.info.fingerprint);
        let answer = generate_uncached(&mut model, &create_prompt(), 4)
            .await
            .unwrap();
        assert_ne!(answer, base_answer);
    }
}

#[tokio::test(start_paused = true)]
async fn timer_rounding_does_not_accumulate() {
    let calibrated_model = load_model(StandInConfig::default());
    let throttled_model = throttle_model(load_undelayed_model(true), &Default::default());
    for mut model in [calibrated_model, throttled_model] {
        let start_time = Instant::now();
        for _ in 0..1024 {
            prefill_tokens(&mut model, &[9]).await;
        }
        let error = start_time.elapsed().abs_diff(Duration::from_secs(24));
        assert!(error <= Duration::from_millis(2), "{error:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_first_token_takes_the_decode_time() {
    let mut model = load_model(StandInConfig::default());
    let start_time = Instant::now();
    model.engine.generate_token().await.unwrap();
    assert_eq!(start_time.elapsed(), Duration::from_millis(100));
}

#[tokio::test(start_paused = true)]
async fn an_interrupt_ends_the_prefill_after_the_current_step() {
    let mut model = load_model(StandInConfig::default());
    let interrupt = CancellationToken::new();
    let cancel_later = async {
        sleep(Duration::from_millis(400)).await;
        interrupt.cancel();
    };
    let (result, ()) = tokio::join!(model.engine.prefill(&[9; 256], &interrupt), cancel_later);
    result.unwrap();
    assert_eq!(model.engine.token_count(), 24);
}
