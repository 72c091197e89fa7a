//! No request content ends the process. A failure of these tests may abort the test program.

use kvmesh_engine::{Prompt, Sampling, Tokenizer};
use tokio_util::sync::CancellationToken;

use super::generated_model::{ModelSpec, USER_DEFINED, Vocabulary};
use super::{create_chat, generate_text, get_real_model_path, load_test_model, prefill_tokens};
use crate::probe::hash_logits;

/// One name for each distinct list of regular expressions in llama.cpp's `llm_tokenizer_bpe`.
const PRE_TOKENIZERS: &str = "default llama3 jais-2 deepseek-llm deepseek-v3 spark2_5 youtu \
    deepseek-coder falcon smollm gpt-2 qwen2 qwen35 bloom viking tekken chameleon gpt-4o \
    granite-embed-multi-97m tiny_aya kimi-k2 superbpe bailingmoe seed-coder ufakzeka afmoe laguna \
    exaone-moe gemma4 sarvam-moe mmbert minicpm5 whitespace";
const RUN_FRAGMENTS: [&str; 14] = [
    "a",
    "A",
    "1",
    " ",
    "\n",
    "<",
    "\0",
    "a ",
    "\n/",
    "a1-",
    "\u{4e2d}",
    "\u{301}",
    "\u{a0}",
    "\u{10ffff}",
];

#[test]
fn long_runs_are_tokenized_by_every_pre_tokenizer() {
    for name in PRE_TOKENIZERS.split(' ') {
        let spec = ModelSpec {
            vocabulary: Vocabulary::BytePair(name),
            ..ModelSpec::default()
        };
        let (_, tokenizer, session) = load_test_model(spec.write_file().path());
        // These expect another byte encoding than that of the generated vocabulary.
        let is_reversible = !["gemma4", "sarvam-moe", "mmbert", "whitespace"].contains(&name);
        for fragment in RUN_FRAGMENTS {
            let text = format!("<s>{}", fragment.repeat(30_000 / fragment.len()));
            let encoded = match tokenizer.encode_prompt(&Prompt::Raw(text.clone())) {
                Err(error) if !is_reversible && error.0.contains("the character U+") => continue,
                result => result.unwrap(),
            };
            let decoded = (encoded.tokens.iter())
                .flat_map(|&token| session.weights().get_token_bytes(token, true));
            assert!(
                !is_reversible || decoded.eq(text.bytes()),
                "{name}: {fragment:?}"
            );
        }
    }
}

#[test]
fn character_outside_the_vocabulary_is_a_prompt_error() {
    let spec = ModelSpec {
        vocabulary: Vocabulary::AsciiSentencePiece,
        ..ModelSpec::default()
    };
    let (_, tokenizer, _) = load_test_model(spec.write_file().path());
    let error = tokenizer
        .encode_prompt(&create_chat("", "\u{4e2d}"))
        .unwrap_err();
    assert!(error.0.contains("cannot encode"), "{error}");
    assert!(
        tokenizer
            .encode_prompt(&create_chat("", &"a ".repeat(900)))
            .is_ok()
    );
}

#[test]
fn prompt_with_more_segments_than_context_tokens_is_refused() {
    let spec = ModelSpec {
        added_tokens: &[("<b>", USER_DEFINED)],
        ..ModelSpec::default()
    };
    let (info, tokenizer, _) = load_test_model(spec.write_file().path());
    let prompt = create_chat("", &"<b>".repeat(info.context_tokens));
    let error = tokenizer.encode_prompt(&prompt).map(drop).unwrap_err();
    assert!(error.0.contains("more than"), "{error}");
}

#[test]
fn token_outside_the_vocabulary_is_an_error() {
    let (_, _, mut session) = load_test_model(ModelSpec::default().write_file().path());
    let expected_text = generate_text(&mut session, &[1, 50], &Sampling::default(), 8);
    for token in [
        session.weights().vocabulary_size() as u32,
        1 << 31,
        u32::MAX,
    ] {
        session.truncate(0).unwrap();
        assert!(
            session
                .prefill(&[1, token], &CancellationToken::new())
                .is_err()
        );
    }
    assert_eq!(
        generate_text(&mut session, &[1, 50], &Sampling::default(), 8),
        expected_text
    );
}

#[test]
fn every_combination_of_extreme_sampling_parameters_is_reproducible() {
    let (_, _, mut session) = load_test_model(ModelSpec::default().write_file().path());
    for combination in 0..3_usize.pow(6) {
        let get_index = |parameter_index| combination / 3_usize.pow(parameter_index) % 3;
        let penalty = Some([-2.0, 0.0, 2.0][get_index(0)]);
        let sampling = Sampling {
            temperature: [f32::MIN_POSITIVE, 1e-4, 100.0][get_index(1)],
            top_k: Some([0, 200, u32::MAX][get_index(2)]),
            top_p: Some([0.0, 0.999_999, 1.0][get_index(3)]),
            min_p: Some([0.0, f32::MIN_POSITIVE, 1.0][get_index(4)]),
            repeat_penalty: Some([0.01, 1.0, 100.0][get_index(5)]),
            frequency_penalty: penalty,
            presence_penalty: penalty,
            ..Sampling::default()
        };
        let [first, second] = [(); 2].map(|()| generate_text(&mut session, &[1, 50], &sampling, 4));
        assert_eq!(first, second, "{sampling:?}");
    }
}

#[test]
fn prefill_reaches_the_last_learned_position() {
    let spec = ModelSpec {
        architecture: "gpt2",
        context_tokens: 1024,
        ..ModelSpec::default()
    };
    let (info, _, mut session) = load_test_model(spec.write_file().path());
    assert_eq!(info.context_tokens, 1024);
    let tokens = Vec::from_iter((0..1024).map(|index| 20 + index % 200));
    prefill_tokens(&mut session, &tokens);
    let expected_logits = hash_logits(&mut session).unwrap();
    session.truncate(992).unwrap();
    prefill_tokens(&mut session, &tokens[992..]);
    assert_eq!(hash_logits(&mut session).unwrap(), expected_logits);
    assert!(session.prefill(&[20], &CancellationToken::new()).is_err());
}

#[test]
fn model_with_fewer_learned_positions_than_the_probe_answers() {
    for context_tokens in [64, 512] {
        let spec = ModelSpec {
            architecture: "gpt2",
            context_tokens,
            ..ModelSpec::default()
        };
        let (info, _, mut session) = load_test_model(spec.write_file().path());
        let tokens = vec![50; info.context_tokens - 1];
        assert!(!generate_text(&mut session, &tokens, &Sampling::default(), 8).is_empty());
    }
}

#[test]
#[ignore = "requires scripts/get-model.sh"]
fn real_model_encodes_every_character_or_refuses_the_prompt() {
    let (_, tokenizer, session) = load_test_model(&get_real_model_path());
    let (mut symbols, mut refused_characters) = (Vec::new(), String::new());
    for character in ('\0'..='\u{ff}').chain(['\u{4e2d}', '\u{1f600}', '\u{40000}']) {
        let text = format!("10{character}21");
        match tokenizer.encode_prompt(&Prompt::Raw(text.clone())) {
            Ok(encoded) => {
                let decoded = (encoded.tokens.iter())
                    .flat_map(|&token| session.weights().get_token_bytes(token, true));
                let decoded = String::from_utf8(decoded.collect()).unwrap();
                if decoded != text {
                    symbols.push(decoded);
                }
            }
            Err(_) => refused_characters.push(character),
        }
    }
    assert_eq!(
        symbols,
        ['␄', '␆', '␓', '␔', '␖', '␝'].map(|symbol| format!("10{symbol}21"))
    );
    assert_eq!(refused_characters, "\u{40000}");
}
