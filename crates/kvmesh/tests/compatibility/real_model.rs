//! The real model's recorded state is from llama.cpp's arithmetic, so a box must not use it.

use std::path::Path;

use kvmesh_llama::{LlamaConfig, StateFormat, load_model};

use crate::{list_files, list_fixture_directories, read_block};

#[test]
#[ignore = "requires scripts/get-model.sh"]
fn recorded_state_has_another_fingerprint_and_is_refused() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    for state_format in [StateFormat::F16, StateFormat::Coded] {
        let mut model = load_model(&LlamaConfig {
            model_path: Path::new(env!("CARGO_MANIFEST_DIR"))
                .join("../../models/SmolLM2-135M-Instruct-Q8_0.gguf"),
            state_format,
            ..LlamaConfig::default()
        })
        .unwrap();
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
