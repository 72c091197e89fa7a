//! `kvmesh config`: shows and edits the configuration file.

use std::fs::File;
use std::io::IsTerminal;
use std::path::Path;

use anyhow::{Context, anyhow, bail};
use clap::Subcommand;
use serde_json::json;
use toml_edit::{DocumentMut, Item, Value};

use crate::config::{Config, DEFAULT_CONFIG_PATH, MAX_CONFIG_BYTES};
use crate::config_options::ConfigOptions;
use crate::home_directory::expand_home_directory;
use crate::rollout::load_effective_config;
use crate::service_access::check_model_access;
use crate::terminal::Output;
use crate::text_file::{read_text_file, replace_text_file};

#[derive(Subcommand)]
pub enum Command {
    /// Check the configuration, and print it with its defaults and without the API key
    Show(ConfigOptions),
    /// Change keys of the configuration file; an invalid change leaves the file as it is
    #[command(after_help = "Example: sudo kvmesh config set mesh.sharing=false")]
    Set {
        /// Such as mesh.sharing=false or mesh.join_addresses=192.0.2.1,192.0.2.2; http.api_key=- reads the key from standard input
        #[arg(required = true, value_name = "KEY=VALUE")]
        assignments: Vec<String>,
        #[command(flatten)]
        config_options: ConfigOptions,
    },
}

pub async fn run_command(command: Command, output: Output) -> anyhow::Result<()> {
    match command {
        Command::Show(config_options) => {
            let base_config = config_options.load_config()?;
            base_config.validate()?;
            let mut config = load_effective_config(&base_config)
                .await
                .unwrap_or_else(|error| {
                    eprintln!("warning: the operator's rollouts are left out: {error:#}");
                    base_config.clone()
                });
            if config != base_config {
                eprintln!("This includes the operator's rollouts, which `kvmesh status` lists.");
            }
            config.http.api_key = config.http.api_key.map(|_| "(hidden)".to_owned());
            eprintln!("A running box uses the configuration that it started with.");
            output.print_result(&config, config.to_toml()?.trim_end())
        }
        Command::Set {
            assignments,
            config_options,
        } => {
            let path = config_options.config.unwrap_or(DEFAULT_CONFIG_PATH.into());
            let assignments: Vec<_> = (assignments.into_iter())
                .map(complete_assignment)
                .collect::<anyhow::Result<_>>()?;
            let describe_failure = || {
                format!(
                    "cannot write {} (use sudo, or pass --config)",
                    path.display()
                )
            };
            let _lock = lock_parent_directory(&path).with_context(describe_failure)?;
            let text = match path.try_exists() {
                Ok(false) => String::new(),
                _ => read_text_file(&path, MAX_CONFIG_BYTES)?,
            };
            let text = apply_assignments(&text, &assignments).context("nothing was changed")?;
            replace_text_file(&path, &text).with_context(describe_failure)?;
            if let Ok(config) = Config::parse(&text)
                && assignments
                    .iter()
                    .any(|text| text.trim().starts_with("model.path"))
                && let Ok(effective_config) = load_effective_config(&config).await
                && effective_config.model.path != config.model.path
            {
                eprintln!(
                    "warning: the box keeps the operator's model unless you also set model.follow_rollouts=false"
                );
            }
            let message = format!(
                "Changed {}. It takes effect when the box restarts: sudo systemctl restart kvmesh",
                path.display()
            );
            output.print_result(json!({"config_file": path}), &message)
        }
    }
}

/// Reads the value `-` from standard input, because sudo logs a command's arguments.
fn complete_assignment(assignment: String) -> anyhow::Result<String> {
    let Some((key, "-")) = assignment.split_once('=') else {
        return Ok(assignment);
    };
    if std::io::stdin().is_terminal() {
        eprint!("{key}: ");
    }
    let line = (std::io::stdin().lines().next())
        .with_context(|| format!("nothing was changed: standard input has no line for {key}"))??;
    Ok(format!("{key}={line}"))
}

/// Excludes concurrent updates. A lock on the file itself would not outlast its replacement.
fn lock_parent_directory(path: &Path) -> std::io::Result<File> {
    let path = path.canonicalize().or_else(|_| std::path::absolute(path))?;
    let directory = File::open(path.parent().unwrap_or(&path))?;
    directory.lock()?;
    Ok(directory)
}

/// Keeps the comments and the order of `text`.
pub fn apply_assignments(text: &str, assignments: &[String]) -> anyhow::Result<String> {
    let mut document: DocumentMut = text
        .parse()
        .or_else(|_| Config::parse(text).and(Err(anyhow!("the file is not valid TOML"))))?;
    let defaults = serde_json::to_value(Config::default())?;
    let mut changes_model = false;
    for assignment in assignments {
        let Some((key, value)) = assignment.split_once('=') else {
            bail!("expected KEY=VALUE, but {assignment:?} has no '='");
        };
        let (key, value) = (key.trim(), value.trim());
        if let Some(table) = defaults[key].as_object() {
            let names = Vec::from_iter(table.keys().map(|name| format!("{key}.{name}")));
            bail!("{key} is a table; set one of {}", names.join(", "));
        }
        // The shell removes quotes, so a value is a string, or a comma-separated list, unless its key takes another type.
        let items = value
            .split(',')
            .map(str::trim)
            .filter(|item| !item.is_empty());
        let list = Value::from_iter(items);
        let candidates = [value.parse().ok(), Some(list.clone())];
        let typed_value = (candidates.into_iter().flatten()).find(|typed_value: &Value| {
            toml::from_str::<Config>(&format!("{key} = {typed_value}")).is_ok()
        });
        // The error for a list must be about its items.
        let mut value = typed_value.unwrap_or_else(|| {
            match defaults.pointer(&format!("/{}", key.replace('.', "/"))) {
                Some(serde_json::Value::Array(_)) => list,
                _ => value.into(),
            }
        });
        // The service has another working directory.
        if let ("model.path" | "data_directory", Some(path)) = (key, value.as_str()) {
            let path = expand_home_directory(path.into()).with_context(|| key.to_owned())?;
            let path =
                std::path::absolute(path).with_context(|| format!("{key} must be a path"))?;
            value = path.display().to_string().into();
        }
        let change = toml::from_str::<Config>(&format!("{key} = {value}")).map_err(|error| {
            anyhow!(
                "{key}: {} (a switch is true or false, a size is a number of bytes, an address is an IP address, and a network is like 192.168.1.0/24)",
                error.message()
            )
        })?;
        check_change(&change)?;
        changes_model |= change.model.path.is_some() || change.model.state_format.is_some();
        let mut item = document.as_item_mut();
        for name in key.split('.') {
            if item.is_none() {
                *item = toml_edit::table();
            }
            item = item
                .get_mut(name)
                .with_context(|| format!("the parent of {name:?} in {key} is not a table"))?;
        }
        if let Some(old_value) = item.as_value() {
            *value.decor_mut() = old_value.decor().clone();
        }
        *item = Item::Value(value);
        let presets = (document.get_mut("lab").and_then(Item::as_table_like_mut))
            .and_then(|lab| lab.get_mut("presets")?.as_array_mut());
        if let Some(presets) = presets {
            presets.retain(|preset| !preset.as_str().is_some_and(|text| text.starts_with(key)));
        }
    }
    let text = document.to_string();
    let config = Config::parse(&text)?;
    config.validate()?;
    if changes_model {
        check_model_access(&config)?;
    }
    Ok(text)
}

/// Refuses values that are valid but cannot be meant. `change` has one key that is not the default.
fn check_change(change: &Config) -> anyhow::Result<()> {
    if let Some(path) = change.model.path.as_ref().filter(|path| !path.is_file()) {
        bail!(
            "model.path {} is not a file; copy the model there first",
            path.display()
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const TEXT: &str = "# Comment\n[mesh]\nsharing = true # Reason\n";

    fn apply_to_text(assignments: &[&str]) -> anyhow::Result<String> {
        let assignments: Vec<_> = assignments.iter().map(|text| text.to_string()).collect();
        apply_assignments(TEXT, &assignments)
    }

    #[test]
    fn error_for_a_list_is_about_its_item() {
        let error = apply_to_text(&["http.plain_networks=192.168.1.*"]).unwrap_err();
        assert!(error.to_string().contains("expected a network"), "{error}");
    }

    #[test]
    fn state_format_that_needs_an_unreadable_calibration_is_refused() {
        use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};

        let directory = tempfile::tempdir_in("/tmp").unwrap();
        if directory.path().metadata().unwrap().uid() == 0 {
            chown(&directory, Some(65534), Some(65534)).unwrap();
        }
        let path = directory.path().display();
        let file = File::create(format!("{path}/model.gguf.calibration")).unwrap();
        file.set_permissions(PermissionsExt::from_mode(0o200))
            .unwrap();
        let text = format!("data_directory = '{path}'\nmodel.path = '{path}/model.gguf'");
        for (format, is_accepted) in [("f16", true), ("coded", false)] {
            let result = apply_assignments(&text, &[format!("model.state_format={format}")]);
            assert_eq!(result.is_ok(), is_accepted, "{result:?}");
        }
    }

    #[test]
    fn values_take_the_type_of_their_key() {
        let text = apply_to_text(&[
            "mesh.sharing=false",
            "mesh.join_addresses=192.0.2.1, 192.0.2.2",
            "http.listen_address=0.0.0.0:11435",
            "http.api_key=1234567890123456",
            "cache.budget_bytes = 2_000",
        ])
        .unwrap();
        assert!(text.starts_with("# Comment\n[mesh]\nsharing = false # Reason\n"));
        let config: Config = toml::from_str(&text).unwrap();
        assert!(!config.mesh.sharing);
        assert_eq!(config.mesh.join_addresses.len(), 2);
        assert_eq!(config.http.api_key.unwrap(), "1234567890123456");
        assert_eq!(config.cache.budget_bytes, 2000);
    }

    #[test]
    fn relative_paths_become_absolute() {
        let text = apply_to_text(&["model.path=Cargo.toml", "data_directory='data'"]).unwrap();
        let (config, directory) = (
            Config::parse(&text).unwrap(),
            std::env::current_dir().unwrap(),
        );
        assert_eq!(config.model.path, Some(directory.join("Cargo.toml")));
        assert_eq!(config.data_directory, directory.join("data"));
    }

    #[test]
    fn invalid_changes_are_refused_by_name() {
        for (assignment, expected_message) in [
            ("mesh.shareing=false", "unknown field `shareing`"),
            ("mesh.sharing=off", "expected a boolean"),
            ("model.thread_count=257", "from 1 to 256"),
            ("model.name=", "empty"),
            ("http.allowed_origins=chat.example", "no scheme"),
            ("http.allowed_hosts=*.local", "wildcards"),
            ("mesh=127.0.0.1:1", "is a table"),
            ("mesh={neighbor_count=3}", "is a table"),
            ("http=127.0.0.1:1", "is a table"),
            ("model=Cargo.toml", "model.path"),
            ("cache=", "is a table"),
            ("lab=", "is a table"),
            ("mesh.sharing", "KEY=VALUE"),
            ("http.listen_address=0.0.0.0:11435", "http.api_key"),
            ("model.path=absent.gguf", "not a file"),
        ] {
            let error = apply_to_text(&[assignment]).unwrap_err().to_string();
            assert!(error.contains(expected_message), "{error}");
        }
    }
}
