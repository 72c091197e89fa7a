//! The settings that a rollout may change. None of them affects what a box discloses, or to whom.

use std::collections::BTreeMap;
use std::str::FromStr;

use anyhow::{Context, bail};
use serde::Deserialize;
use serde::de::value::{Error, StrDeserializer};

use crate::config::{Config, StateFormat};

pub const SETTING_KEYS: [&str; 7] = [
    "cache.budget_bytes",
    "http.queue_capacity",
    "mesh.neighbor_count",
    "model.context_tokens",
    "model.default_temperature",
    "model.state_format",
    "model.thread_count",
];

pub fn check_key(key: &str) -> anyhow::Result<()> {
    if !SETTING_KEYS.contains(&key) {
        bail!(
            "a rollout cannot set {key:?}, only {}; sharing, privacy and access stay each resident's choice",
            SETTING_KEYS.join(", ")
        );
    }
    Ok(())
}

/// Does not check the range of `value`, which [`Config::validate`] does.
pub fn apply_setting(config: &mut Config, key: &str, value: &str) -> anyhow::Result<()> {
    fn parse_number<T: FromStr>(key: &str, value: &str) -> anyhow::Result<T> {
        (value.replace('_', "").parse().ok())
            .with_context(|| format!("{key} is {value:?}, which is not a valid number for it"))
    }
    let model = &mut config.model;
    match key {
        "cache.budget_bytes" => config.cache.budget_bytes = parse_number(key, value)?,
        "http.queue_capacity" => config.http.queue_capacity = parse_number(key, value)?,
        "mesh.neighbor_count" => config.mesh.neighbor_count = parse_number(key, value)?,
        "model.context_tokens" => model.context_tokens = Some(parse_number(key, value)?),
        "model.default_temperature" => model.default_temperature = parse_number(key, value)?,
        "model.thread_count" => model.thread_count = Some(parse_number(key, value)?),
        "model.state_format" => {
            let format = StateFormat::deserialize(StrDeserializer::<Error>::new(value));
            model.state_format = Some(format.context(key.to_owned())?);
        }
        _ => check_key(key)?,
    }
    Ok(())
}

/// Omits the keys whose default depends on the box.
pub fn read_settings(config: &Config) -> BTreeMap<String, String> {
    let (cache, http, mesh, model) = (&config.cache, &config.http, &config.mesh, &config.model);
    let values = [
        Some(cache.budget_bytes.to_string()),
        Some(http.queue_capacity.to_string()),
        Some(mesh.neighbor_count.to_string()),
        model.context_tokens.map(|count| count.to_string()),
        Some(model.default_temperature.to_string()),
        (model.state_format).and_then(|format| Some(serde_json::json!(format).as_str()?.into())),
        model.thread_count.map(|count| count.to_string()),
    ];
    (SETTING_KEYS.into_iter().zip(values))
        .filter_map(|(key, value)| Some((key.to_owned(), value?)))
        .collect()
}

/// Returns the value for `lab.presets` that lets rollouts override all settings of `config`.
pub fn list_presets(config: &Config) -> Vec<String> {
    (read_settings(config).iter())
        .map(|(key, value)| format!("{key}={value}"))
        .collect()
}

/// Returns the keys that the resident has chosen: those in `text`, which `config` was parsed from.
pub fn list_resident_keys(text: &str, config: &Config) -> Vec<&'static str> {
    let (document, values) = (
        text.parse::<toml::Table>().unwrap_or_default(),
        read_settings(config),
    );
    let is_chosen = |key: &&str| {
        let (table, name) = key.split_once('.').unwrap_or_default();
        (document.get(table)).is_some_and(|table| table.get(name).is_some())
            && (values.get(*key))
                .is_some_and(|value| !config.lab.presets.contains(&format!("{key}={value}")))
    };
    SETTING_KEYS.into_iter().filter(is_chosen).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_key_changes_only_its_own_value() {
        for key in SETTING_KEYS {
            let value = match key {
                "model.state_format" => "f16",
                _ => "2",
            };
            let mut config = Config::default();
            let mut expected_settings = read_settings(&config);
            expected_settings.insert(key.into(), value.into());
            apply_setting(&mut config, key, value).unwrap();
            assert_eq!(read_settings(&config), expected_settings);
        }
    }

    #[test]
    fn key_in_the_file_belongs_to_the_resident_unless_it_has_its_preset_value() {
        let text = "cache.budget_bytes = 5\nmesh.neighbor_count = 3\nhttp.queue_capacity = 16\n\
            lab.presets = ['cache.budget_bytes=5', 'mesh.neighbor_count=4']";
        assert_eq!(
            Config::parse(text).unwrap().resident_keys,
            ["http.queue_capacity", "mesh.neighbor_count"]
        );
    }
}
