//! A model's memory is known before it is allocated.

use std::path::Path;

use super::generated_model::ModelSpec;
use super::load_test_model;
use crate::memory_budget::ModelMemory;
use crate::memory_estimate::estimate_model_memory;
use crate::{Kernels, LlamaConfig, describe_weights};

pub fn estimate_memory(path: &Path) -> ModelMemory {
    let config = LlamaConfig {
        model_path: path.into(),
        ..LlamaConfig::default()
    };
    let (weights, _) = describe_weights(path, Kernels::Selected).unwrap();
    estimate_model_memory(&weights, &config).unwrap()
}

#[test]
fn estimate_has_the_weights_as_the_backend_lays_them_out() {
    let file = ModelSpec::default().write_file();
    let (.., session) = load_test_model(file.path());
    let weight_bytes = session.weights().backend_model().unwrap().count_bytes();
    assert_eq!(
        estimate_memory(file.path()).weight_bytes,
        weight_bytes as u64
    );
}

#[test]
fn estimate_has_the_state_that_llama_cpp_allocates() {
    let file = ModelSpec::create_rejected().write_file();
    let (info, ..) = load_test_model(file.path());
    let memory = estimate_memory(file.path());
    assert_eq!(
        memory.cache_bytes_per_token,
        info.uncoded_state_bytes_per_token as u64
    );
    assert!(
        memory.extra_bytes_per_token > 0,
        "attention scores grow with the context"
    );

    let spec = ModelSpec {
        architecture: "mamba",
        ..ModelSpec::default()
    };
    let memory = estimate_memory(spec.write_file().path());
    assert_eq!(
        memory.cache_bytes_per_token + memory.extra_bytes_per_token,
        0
    );
}
