//! The model that the configuration names.

use std::time::Duration;

use anyhow::{bail, ensure};
use kvmesh_engine::stand_in::{self, StandInConfig};
use kvmesh_engine::{Model, ModelInfo};
use kvmesh_llama::LlamaConfig;

use crate::config::{Config, StandInSettings};

pub fn load_model(config: &Config) -> anyhow::Result<Model> {
    let mut model = match (&config.lab.stand_in, &config.model.path) {
        (Some(settings), _) => stand_in::load_model(create_stand_in_config(settings)),
        (None, Some(model_path)) => kvmesh_llama::load_model(&LlamaConfig {
            model_path: model_path.clone(),
            context_tokens: config.model.context_tokens,
            state_format: config.model.state_format,
            thread_count: config
                .model
                .thread_count
                .unwrap_or(LlamaConfig::default().thread_count),
        })?,
        (None, None) => bail!(
            "no model is configured; pass --model FILE.gguf, or set model.path in the configuration file"
        ),
    };
    if let Some(name) = &config.model.name {
        model.info.name.clone_from(name);
    }
    Ok(match config.lab.throttle_tokens_per_s {
        Some(tokens_per_s) => kvmesh_engine::throttle_model(model, tokens_per_s),
        None => model,
    })
}

/// Fails if no prompt could use a template of `token_count` tokens.
pub fn check_context(token_count: usize, model: &ModelInfo) -> anyhow::Result<()> {
    ensure!(
        token_count < model.context_tokens,
        "the text has {token_count} tokens, which leaves no room for a question in model.context_tokens ({}); shorten it",
        model.context_tokens
    );
    Ok(())
}

fn create_stand_in_config(settings: &StandInSettings) -> StandInConfig {
    let calibration = StandInConfig::default();
    StandInConfig {
        model_version: settings.model_version.unwrap_or(calibration.model_version),
        tokenizer_version: settings
            .tokenizer_version
            .unwrap_or(calibration.tokenizer_version),
        prefill_tokens_per_s: settings
            .prefill_tokens_per_s
            .or(calibration.prefill_tokens_per_s)
            .filter(|rate| *rate > 0.0),
        decode_time: settings
            .decode_time_s
            .map_or(calibration.decode_time, Duration::from_secs_f64),
        is_compact: settings.is_compact,
    }
}
