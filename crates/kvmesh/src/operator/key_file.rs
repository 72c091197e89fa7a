//! The operator's key file, and `kvmesh init`.

use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, bail, ensure};
use clap::Args;
use kvmesh_core::identity::KeyPair;
use kvmesh_net::mesh::Operator;
use serde_json::json;

use super::journal::{Journal, warn_if_unsaved};
use crate::data_directory::sync_ancestors;
use crate::secret_file::{KEY_HEADER, read_secret_file, write_secret_file};
use crate::terminal::Output;

#[derive(Args, Clone)]
pub struct KeyOptions {
    /// The operator's key file [default: ~/.config/kvmesh/operator.key]
    #[arg(long, env = "KVMESH_OPERATOR_KEY", value_name = "FILE")]
    pub operator_key: Option<PathBuf>,
}

#[derive(Args)]
pub struct InitOptions {
    #[command(flatten)]
    key_options: KeyOptions,
    /// Write a copy of the new or existing key to FILE, such as one on a USB drive
    #[arg(long, value_name = "FILE")]
    backup: Option<PathBuf>,
    /// Restore the key from a copy instead of creating one
    #[arg(long, value_name = "FILE")]
    restore: Option<PathBuf>,
}

impl KeyOptions {
    pub fn get_path(&self) -> anyhow::Result<PathBuf> {
        let get_default = || Some(std::env::home_dir()?.join(".config/kvmesh/operator.key"));
        self.operator_key
            .clone()
            .or_else(get_default)
            .context("HOME is not set; pass --operator-key")
    }

    pub(super) fn open_journal(&self) -> anyhow::Result<Journal> {
        Ok(Journal::new(&self.get_path()?))
    }

    pub fn load_operator(&self) -> anyhow::Result<Operator> {
        let seed = read_secret_file(&self.get_path()?, KEY_HEADER).map_err(|error| {
            anyhow!("{error:#}; pass --operator-key, or see `kvmesh init --help`")
        })?;
        Ok(Operator::new(KeyPair::from_seed(seed)))
    }
}

pub fn create_key(options: InitOptions, output: Output) -> anyhow::Result<()> {
    let InitOptions {
        key_options,
        backup,
        restore,
    } = options;
    let path = key_options.get_path()?;
    let seed: [u8; 32] = match &restore {
        Some(source) => read_secret_file(source, KEY_HEADER)?,
        None if path.try_exists()? && backup.is_some() => read_secret_file(&path, KEY_HEADER)?,
        None => rand::random(),
    };
    if let Some(backup) = &backup {
        let backup = std::path::absolute(backup)?;
        // Creating the directory would put the backup on this computer's own disk.
        ensure!(
            backup.parent().is_some_and(Path::is_dir),
            "the directory of {} does not exist; check that the drive is mounted",
            backup.display()
        );
    }
    let had_key = path.try_exists()?;
    // The backup comes first, so that the command can be repeated if its path is wrong.
    let paths: Vec<_> = backup.iter().chain([&path]).collect();
    for file in &paths {
        check_destination(file, seed, *file != &path, restore.is_some())?;
    }
    let has_copy = backup.is_some() || restore.is_some();
    if has_copy {
        Journal::new(&path).forget_new_mesh()?;
    }
    let operator = KeyPair::from_seed(seed).public_key();
    let mut text = String::new();
    for path in paths {
        if path.exists() {
            // An earlier command may have been killed before its fsync.
            sync_ancestors(path)?;
            text += &format!(
                "The key of the operator {operator:?} is in {}.\n",
                path.display()
            );
        } else {
            write_secret_file(path, KEY_HEADER, &seed)?;
            text += &format!(
                "Wrote the key of the operator {operator:?} to {}.\n",
                path.display()
            );
        }
    }
    if !had_key && restore.is_none() {
        warn_if_unsaved(Journal::new(&path).start_new_mesh(has_copy, false));
    }
    text += match has_copy {
        true => "Keep the copy offline. Never put the key on a box or an SD image.",
        false => {
            "Make a copy with `kvmesh init --backup FILE`: without the key, nobody can invite, revoke or publish."
        }
    };
    output.print_result(
        json!({"operator": operator, "key_file": path, "backup_file": backup}),
        &text,
    )
}

/// Fails if `file` exists with other content than the key `seed`.
fn check_destination(
    file: &Path,
    seed: [u8; 32],
    is_backup: bool,
    is_restored: bool,
) -> anyhow::Result<()> {
    if !file.exists() || read_secret_file(file, KEY_HEADER).ok() == Some(seed) {
        return Ok(());
    }
    let advice = if read_secret_file::<[u8; 32]>(file, KEY_HEADER).is_err() {
        "name a new file"
    } else if is_backup {
        "it holds another key, which --restore installs in place of --backup; for a new backup, name a new file"
    } else if is_restored {
        "this computer has a different key; if you created that by mistake, rename it and repeat the command"
    } else {
        "this computer already has a key, and --backup FILE copies it"
    };
    bail!(
        "{} exists, and a key is never overwritten; {advice}",
        file.display()
    );
}

/// Creates the file that `--operator-key` names, as `kvmesh init` does. Fails if `path` exists.
pub fn write_key_file(path: &Path, seed: &[u8; 32]) -> anyhow::Result<()> {
    write_secret_file(path, KEY_HEADER, seed)?;
    Journal::new(path).start_new_mesh(false, true)
}
