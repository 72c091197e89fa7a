//! Every CPU must give these digests. If the numerics change on purpose, update them.

use std::path::Path;

use kvmesh_engine::{Sampling, Tokenizer};

use super::generated_model::ModelSpec;
use super::{create_chat, get_real_model_path, load_with_settings, prefill_tokens};
use crate::StateFormat;
use crate::probe::hash_logits;

/// Covers the fingerprint, each token of a sampled answer with its logits, and the state.
fn hash_answer(path: &Path, state_format: StateFormat) -> String {
    let (info, tokenizer, mut session) = load_with_settings(path, state_format, 2);
    let prompt = create_chat(
        &"The laundry room closes at ten. ".repeat(10),
        "Describe the house.",
    );
    let sampling = Sampling {
        temperature: 1.5,
        top_p: Some(0.98),
        typical_p: Some(0.99),
        min_p: Some(0.001),
        repeat_penalty: Some(1.1),
        seed: 7,
        ..Sampling::default()
    };
    session.set_sampling(&sampling).unwrap();
    prefill_tokens(
        &mut session,
        &tokenizer.encode_prompt(&prompt).unwrap().tokens,
    );
    let mut hasher = blake3::Hasher::new_keyed(&info.fingerprint.0);
    for _ in 0..20 {
        let Some(generated) = session.generate_token().unwrap() else {
            break;
        };
        hasher.update(&generated.token.to_le_bytes());
        hasher.update(hash_logits(&mut session).unwrap().as_bytes());
    }
    for slice in session.export_slices().unwrap() {
        hasher.update(&slice.bytes);
    }
    hasher.finalize().to_hex()[..16].into()
}

#[test]
fn generated_models_give_the_stored_digests() {
    let actual = ["llama", "qwen3", "gemma3"].map(|architecture| {
        let spec = ModelSpec {
            architecture,
            has_rope_factors: architecture == "llama",
            ..ModelSpec::default()
        };
        hash_answer(spec.write_file().path(), StateFormat::F16)
    });
    assert_eq!(
        actual,
        ["390f19b47c9e7e13", "8fde9057c2729bd3", "7d250bce169e544b"]
    );
}

#[test]
#[ignore = "requires scripts/get-model.sh"]
fn real_model_gives_the_stored_digests() {
    let actual = [StateFormat::Coded, StateFormat::F16]
        .map(|state_format| hash_answer(&get_real_model_path(), state_format));
    assert_eq!(actual, ["496257d160adc7a0", "d5ba8422f46045ee"]);
}

#[test]
#[ignore = "requires scripts/get-model.sh"]
fn default_model_has_coded_state_and_gives_the_stored_digest() {
    let path = get_real_model_path().with_file_name("granite-4.0-350m-Q5_0.gguf");
    let (info, ..) = load_with_settings(&path, StateFormat::Coded, 2);
    assert_eq!(info.uncoded_state_reason, None);
    assert_eq!(hash_answer(&path, StateFormat::Coded), "f696eb58b02fc5bb");
}
