//! The real model's recorded state. Its fingerprint covers the recording CPU's numerics, so a box on
//! another CPU would discard it. The test therefore imports it into the engine directly.

use std::path::Path;

use kvmesh_core::block::VerifiedBlock;
use kvmesh_engine::{Message, Prompt, Role, Sampling};
use kvmesh_llama::{LlamaConfig, StateFormat, load_model};

use crate::{list_files, list_fixture_directories, read_block};

#[test]
#[ignore = "requires scripts/get-model.sh"]
fn engine_answers_from_recorded_state() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    for (release, state_format) in [
        ("0.4.0", StateFormat::F16),
        ("0.5.0", StateFormat::Coded),
        ("0.6.0", StateFormat::Coded),
        ("0.7.0", StateFormat::Coded),
    ] {
        let mut directories = list_fixture_directories().into_iter();
        let directory = directories.find(|path| path.ends_with(release)).unwrap();
        let paths = list_files(&directory.join("real-model/blocks"));
        assert_eq!(paths.len(), 2);
        let blocks = paths.iter().map(|path| read_block(path)).collect();
        runtime.block_on(check_answers(blocks, state_format));
    }
}

async fn check_answers(blocks: Vec<VerifiedBlock>, state_format: StateFormat) {
    let mut model = load_model(&LlamaConfig {
        model_path: Path::new(env!("CARGO_MANIFEST_DIR"))
            .join("../../models/SmolLM2-135M-Instruct-Q8_0.gguf"),
        state_format,
        thread_count: 1,
        ..LlamaConfig::default()
    })
    .unwrap();
    // The recorded text has "red", so that answer can only come from the imported state.
    let system_text = "The door is blue. The cat is called Oscar, and he sleeps all day on the sofa in the kitchen.";
    let prompt = Prompt::Chat {
        messages: vec![
            Message::new(Role::System, system_text),
            Message::new(Role::User, "Which color is the door?"),
        ],
        tools: Vec::new(),
    };
    let tokens = model.tokenizer.encode_prompt(&prompt).unwrap().tokens;
    for block in blocks {
        let engine = &mut model.engine;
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
        assert!(
            answer.contains(" red"),
            "{state_format:?}, {:?}: {answer}",
            block.id()
        );
    }
}
