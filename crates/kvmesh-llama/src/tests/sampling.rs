//! Sampling and constrained output.

use kvmesh_engine::{EngineError, OutputFormat, Sampling, Tokenizer};
use serde_json::{Value, json};

use super::generated_model::ModelSpec;
use super::{create_chat, generate_text, get_real_model_path, load_test_model};

#[test]
fn seed_determines_the_answer() {
    let (_, _, mut session) = load_test_model(ModelSpec::default().write_file().path());
    let mut generate =
        |sampling: Sampling| generate_text(&mut session, &[1, 50, 60], &sampling, 24);
    let create_sampling = |seed| Sampling {
        temperature: 1.0,
        top_p: Some(0.95),
        seed,
        ..Sampling::default()
    };
    for seed in [0, u64::from(u32::MAX), u64::MAX] {
        assert_eq!(
            generate(create_sampling(seed)),
            generate(create_sampling(seed))
        );
    }
    assert_ne!(generate(create_sampling(1)), generate(create_sampling(2)));
    assert_eq!(
        generate(Sampling {
            top_k: Some(1),
            ..create_sampling(1)
        }),
        generate(Sampling::default())
    );
}

#[test]
fn random_model_follows_a_json_schema() {
    let (_, _, mut session) = load_test_model(ModelSpec::default().write_file().path());
    let constants = ["dimmed", "dark", "off"];
    for seed in 0..10 {
        let mut sampling = Sampling {
            temperature: 1.0,
            top_k: Some(5),
            seed,
            format: OutputFormat::JsonSchema(json!({"enum": constants})),
            ..Sampling::default()
        };
        let answer = generate_text(&mut session, &[1, 50], &sampling, 100);
        assert!(constants.contains(&serde_json::from_str(&answer).unwrap()));

        // No mask makes a boolean of random text.
        let schema = json!({"properties": {"is_on": {"type": "boolean"}}, "required": ["is_on"]});
        sampling.format = OutputFormat::JsonSchema(schema);
        session.set_sampling(&sampling).unwrap();
        session.truncate(0).unwrap();
        super::prefill_tokens(&mut session, &[1, 50]);
        let mut text = Vec::new();
        while let Ok(Some(generated)) = session.generate_token() {
            text.extend(generated.text);
        }
        let answer = serde_json::from_slice(&text).unwrap_or(Value::Null);
        assert!(!answer["is_on"].is_boolean(), "{answer}");
    }
}

#[test]
fn invalid_parameters_are_request_errors() {
    let (_, _, mut session) = load_test_model(ModelSpec::default().write_file().path());
    let invalid_parameters = [
        Sampling {
            temperature: f32::NAN,
            ..Sampling::default()
        },
        Sampling {
            top_p: Some(1.5),
            ..Sampling::default()
        },
        Sampling {
            repeat_penalty: Some(-1.0),
            ..Sampling::default()
        },
    ];
    for sampling in &invalid_parameters {
        assert!(
            matches!(
                session.set_sampling(sampling),
                Err(EngineError::InvalidRequest(_))
            ),
            "{sampling:?}"
        );
    }
}

#[test]
#[ignore = "requires scripts/get-model.sh"]
fn real_model_answers_in_text_and_json() {
    let (_, tokenizer, mut session) = load_test_model(&get_real_model_path());
    let mut ask = |question, format| {
        let tokens = tokenizer
            .encode_prompt(&create_chat("Answer briefly.", question))
            .unwrap()
            .tokens;
        generate_text(
            &mut session,
            &tokens,
            &Sampling {
                format,
                ..Sampling::default()
            },
            200,
        )
    };
    let answer = ask("What is the capital of France?", OutputFormat::Text);
    assert!(answer.contains("Paris"), "{answer}");
    let answer = ask("Give name and age as JSON: Bob is 42.", OutputFormat::Json);
    assert!(
        serde_json::from_str::<Value>(&answer).is_ok_and(|value| value.is_object()),
        "{answer}"
    );
}

#[test]
fn grammar_follows_a_long_string_with_a_counted_pattern() {
    let schema = json!({"type": "string", "pattern": r"^[\p{L}\p{N}\p{P} ]{12000,16000}$"});
    let prefix = format!("\"{}", " information".repeat(1300));
    kvmesh_schema::Grammar::new(&OutputFormat::JsonSchema(schema), &[], &prefix).unwrap();
}

#[test]
fn interleaved_answers_each_follow_their_own_grammar() {
    let model_file = ModelSpec::default().write_file();
    let weights = std::sync::Arc::new(crate::ffi::Weights::load(model_file.path()).unwrap());
    let logits = vec![0.0; weights.vocabulary_size()];
    let mut answers = [("abc", ""), ("abc", "\"a"), ("xyz", "")].map(|(constant, prefix)| {
        let sampling = Sampling {
            format: OutputFormat::JsonSchema(json!({"const": constant})),
            answer_prefix: prefix.into(),
            ..Sampling::default()
        };
        let sampler = crate::sampler::Sampler::new(weights.clone(), &sampling).unwrap();
        (sampler, Vec::from(prefix))
    });
    for index in (0..answers.len()).cycle().take(30) {
        let (sampler, text) = &mut answers[index];
        if let Some(generated) = sampler.sample_token(&[], &logits).unwrap() {
            text.extend(generated.text);
        }
    }
    assert_eq!(
        answers.map(|(_, text)| text),
        [b"\"abc\"", b"\"abc\"", b"\"xyz\""]
    );
}

#[test]
fn suppressed_token_is_never_sampled() {
    let generate_first_token = |suppressed_tokens, sampling: &Sampling| {
        let spec = ModelSpec {
            suppressed_tokens,
            ..ModelSpec::default()
        };
        let (_, _, mut session) = load_test_model(spec.write_file().path());
        session.set_sampling(sampling).unwrap();
        super::prefill_tokens(&mut session, &[1, 50]);
        session.generate_token().unwrap().unwrap().token
    };
    let sampling = Sampling {
        logit_bias: [(70, 100.0), (71, 50.0)].into(),
        ..Sampling::default()
    };
    assert_eq!(generate_first_token(vec![], &sampling), 70);
    assert_eq!(generate_first_token(vec![90, 80, 70], &sampling), 71);
}
