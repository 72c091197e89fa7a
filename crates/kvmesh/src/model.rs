//! The model that the configuration names.

pub mod integrity;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{bail, ensure};
use kvmesh_engine::stand_in::{self, StandInConfig};
use kvmesh_engine::{EngineProfile, Model, ModelInfo};
use kvmesh_llama::LlamaConfig;
use kvmesh_platform::Platform;
use kvmesh_store::format::count_file_tokens;

use crate::config::{Config, StandInSettings, StateFormat};

pub fn load_model(config: &Config) -> anyhow::Result<Model> {
    let profile = config.lab.engine_profile.unwrap_or_default();
    let mut model = match (&config.lab.stand_in, &config.model.path) {
        (Some(settings), _) => stand_in::load_model(create_stand_in_config(settings, profile)),
        (None, Some(model_path)) => kvmesh_llama::load_model(&LlamaConfig {
            model_path: model_path.clone(),
            context_tokens: config.model.context_tokens,
            state_format: config.model.state_format.unwrap_or_default(),
            thread_count: config
                .model
                .thread_count
                .unwrap_or(LlamaConfig::default().thread_count),
            ..LlamaConfig::default()
        })?,
        (None, None) => bail!(
            "no model is configured; pass --model FILE.gguf, or set model.path in the configuration file"
        ),
    };
    if let Some(name) = &config.model.name {
        model.info.name.clone_from(name);
        model.info.has_custom_name = true;
    }
    let throttle_profile = match config.lab.throttle_tokens_per_s {
        Some(prefill_tokens_per_s) => Some(EngineProfile {
            prefill_tokens_per_s,
            ..profile
        }),
        // The stand-in applies the profile itself.
        None => (config.lab.engine_profile).filter(|_| config.lab.stand_in.is_none()),
    };
    Ok(match throttle_profile {
        Some(profile) => kvmesh_engine::throttle_model(model, &profile),
        None => model,
    })
}

/// The files that the box reads to load the model at `model_path`. They need not exist.
pub fn list_input_files(model_path: &Path, config: &Config) -> Vec<PathBuf> {
    let mut paths = kvmesh_llama::list_model_files(model_path);
    if config.model.state_format.unwrap_or_default() == StateFormat::Coded {
        paths.push(model_path.with_added_extension("calibration"));
    }
    paths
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

/// Slows reads down to the flash of `lab.engine_profile`, with blocks at their full size.
pub fn throttle_flash(config: &Config, platform: &mut Platform) {
    let profile = config.lab.engine_profile.unwrap_or_default();
    let padding_bytes_per_token = config.lab.stand_in.as_ref().map_or(0, |settings| {
        create_stand_in_config(settings, profile).get_padding_bytes_per_token()
    });
    if let Some(bytes_per_s) = profile.flash_read_bytes_per_s {
        platform.throttle_reads(bytes_per_s, move |path| {
            count_file_tokens(path) * padding_bytes_per_token
        });
    }
}

fn create_stand_in_config(settings: &StandInSettings, profile: EngineProfile) -> StandInConfig {
    let calibration = StandInConfig::default().with_profile(profile);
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
        profile,
    }
}
