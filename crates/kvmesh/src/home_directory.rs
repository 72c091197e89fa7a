//! Expands `~`, which no shell has seen in a configuration file, a variable or `--option=~/path`.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};

/// Whether `path` starts with `~` or `~USER`. A path that exists as it is written does not count,
/// because releases up to 0.7.0 created such a data directory.
pub fn is_home_relative(path: &Path) -> bool {
    path.as_os_str().as_encoded_bytes().starts_with(b"~") && !path.exists()
}

pub fn expand_home_directory(path: PathBuf) -> anyhow::Result<PathBuf> {
    ensure!(
        !path.as_os_str().as_encoded_bytes().starts_with(b"$") || path.exists(),
        "variables are not expanded; write the full path, or start it with ~/ or ./"
    );
    if !is_home_relative(&path) {
        return Ok(path);
    }
    let relative_path = path.strip_prefix("~").ok();
    let relative_path = relative_path
        .context("~USER is not supported; write the full path, or start it with ./")?;
    let home_directory = std::env::home_dir().unwrap_or_default();
    ensure!(
        home_directory.is_absolute(),
        "~ needs the variable HOME; write the full path"
    );
    Ok(home_directory.join(relative_path))
}
