//! The options through which a command finds its configuration.

use std::path::{Path, PathBuf};

use anyhow::bail;
use clap::Args;

use crate::config::{Config, DEFAULT_CONFIG_PATH};

/// Selects the box that a command applies to.
#[derive(Args, Clone, Debug)]
pub struct ConfigOptions {
    /// The configuration file [default: /etc/kvmesh/kvmesh.toml, if it exists]
    #[arg(long, env = "KVMESH_CONFIG", value_name = "FILE")]
    pub config: Option<PathBuf>,
    /// Where the box keeps its identity and its cache [default: ~/.local/share/kvmesh]
    #[arg(long, env = "KVMESH_DATA_DIRECTORY", value_name = "DIRECTORY")]
    pub data_directory: Option<PathBuf>,
}

impl ConfigOptions {
    pub fn load_config(&self) -> anyhow::Result<Config> {
        let default_path = match Path::new(DEFAULT_CONFIG_PATH).try_exists() {
            // Otherwise a forgotten sudo would enrol or reset a second box in the home directory.
            Err(error) if self.config.is_none() && self.data_directory.is_none() => bail!(
                "cannot read {DEFAULT_CONFIG_PATH}: {error}; use sudo, or pass --config or --data-directory"
            ),
            result => result
                .unwrap_or(false)
                .then_some(Path::new(DEFAULT_CONFIG_PATH)),
        };
        let mut config = match self.config.as_deref().or(default_path) {
            Some(path) => Config::load(path)?,
            None => Config::default(),
        };
        if let Some(data_directory) = &self.data_directory {
            config.data_directory.clone_from(data_directory);
        }
        Ok(config)
    }
}
