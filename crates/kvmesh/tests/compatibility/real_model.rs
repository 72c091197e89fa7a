//! The real model's recorded state. Up to 0.7.0, it is from llama.cpp's arithmetic, so a box must not
//! use it.

use std::path::Path;

use kvmesh_engine::{Message, Model, Prompt, Role, Sampling};
use kvmesh_llama::{LlamaConfig, StateFormat, load_model};

use crate::{list_files, list_fixture_directories, read_block};

fn load_real_model(state_format: StateFormat) -> Model {
    load_model(&LlamaConfig {
        model_path: Path::new(env!("CARGO_MANIFEST_DIR"))
            .join("../../models/SmolLM2-135M-Instruct-Q8_0.gguf"),
        state_format,
        ..LlamaConfig::default()
    })
    .unwrap()
}

#[tokio::test]
#[ignore = "requires scripts/get-model.sh"]
async fn engine_answers_from_the_state_of_0_8_0() {
    let mut model = load_real_model(StateFormat::Coded);
    // The recorded text has "red", so that answer can only come from the imported state.
    let system_text = "The door is blue. The bins are collected on Tuesday, and the gate closes at ten. \
        The cat is called Oscar, and he sleeps all day on the sofa in the kitchen.";
    let prompt = Prompt::Chat {
        messages: vec![
            Message::new(Role::System, system_text),
            Message::new(Role::User, "Which color is the door?"),
        ],
        tools: Vec::new(),
    };
    let tokens = model.tokenizer.encode_prompt(&prompt).unwrap().tokens;
    let root = Path::new(env!("CARGO_MANIFEST_DIR"));
    let paths = list_files(&root.join("tests/compatibility/0.8.0/real-model/blocks"));
    assert_eq!(paths.len(), 2);
    for path in paths {
        let block = tokio::task::spawn_blocking(move || read_block(&path));
        let (block, engine) = (block.await.unwrap(), &mut model.engine);
        assert_eq!(block.header().fingerprint, model.info.fingerprint);
        let (prefix, suffix) = tokens.split_at(block.id().token_range().end);
        engine.erase_state().await.unwrap();
        engine.import(prefix, block.slices()).await.unwrap();
        engine.set_sampling(&Sampling::default()).await.unwrap();
        engine.prefill(suffix, &Default::default()).await.unwrap();
        let mut answer = String::new();
        while answer.len() < 40
            && let Some(token) = engine.generate_token().await.unwrap()
        {
            answer += &String::from_utf8_lossy(&token.text);
        }
        assert!(answer.contains(" red"), "{:?}: {answer}", block.id());
    }
}

#[test]
#[ignore = "requires scripts/get-model.sh"]
fn recorded_state_has_another_fingerprint_and_is_refused() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    for state_format in [StateFormat::F16, StateFormat::Coded] {
        let mut model = load_real_model(state_format);
        for release in ["0.4.0", "0.5.0", "0.6.0", "0.7.0"] {
            let mut directories = list_fixture_directories().into_iter();
            let directory = directories.find(|path| path.ends_with(release)).unwrap();
            let paths = list_files(&directory.join("real-model/blocks"));
            assert_eq!(paths.len(), 2);
            for block in paths.iter().map(|path| read_block(path)) {
                assert_ne!(block.header().fingerprint, model.info.fingerprint);
                let tokens = vec![0; block.id().token_range().len()];
                let result = runtime.block_on(model.engine.import(&tokens, block.slices()));
                assert!(result.is_err(), "{release}, {state_format:?}");
            }
        }
    }
}
