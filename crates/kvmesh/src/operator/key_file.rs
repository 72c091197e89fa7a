//! The operator's key file, and `kvmesh init`.

use std::collections::BTreeMap;
use std::fs::{DirBuilder, File, OpenOptions};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
use clap::Args;
use kvmesh_core::codec::{decode, encode};
use kvmesh_core::digest::Digest;
use kvmesh_core::identity::KeyPair;
use kvmesh_net::mesh::Operator;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::json;

use super::print_result;
use crate::config::read_text_file;

const KEY_HEADER: &str = "kvmesh-operator-key-1";
const MAX_SECRET_FILE_BYTES: u64 = 16 << 10;
const MAX_VERSIONS_FILE_BYTES: u64 = 4 << 20;
const CHECKSUM_BYTES: usize = 4;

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
    /// Also write a copy of the key to FILE, such as one on a USB drive
    #[arg(long, value_name = "FILE")]
    backup: Option<PathBuf>,
    /// Restore the key from a copy instead of creating one
    #[arg(long, value_name = "FILE")]
    restore: Option<PathBuf>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

impl KeyOptions {
    fn get_path(&self) -> anyhow::Result<PathBuf> {
        let get_default = || Some(std::env::home_dir()?.join(".config/kvmesh/operator.key"));
        self.operator_key
            .clone()
            .or_else(get_default)
            .context("HOME is not set; pass --operator-key")
    }

    pub fn load_operator(&self) -> anyhow::Result<Operator> {
        let seed = read_secret_file(&self.get_path()?, KEY_HEADER).map_err(|error| {
            anyhow!("{error:#}; pass --operator-key, or see `kvmesh init --help`")
        })?;
        Ok(Operator::new(KeyPair::from_seed(seed)))
    }

    /// The last version that this machine signed of `name`, or 0. The file is a second source
    /// besides the box, so its absence is not an error.
    pub fn load_signed_version(&self, name: &str) -> u64 {
        self.load_signed_versions().get(name).copied().unwrap_or(0)
    }

    fn load_signed_versions(&self) -> BTreeMap<String, u64> {
        let load = || {
            anyhow::Ok(serde_json::from_str(&read_text_file(
                &self.get_versions_path()?,
                MAX_VERSIONS_FILE_BYTES,
            )?)?)
        };
        load().unwrap_or_default()
    }

    pub fn save_signed_version(&self, name: &str, version: u64) -> anyhow::Result<()> {
        let mut versions = self.load_signed_versions();
        versions.insert(name.to_owned(), version);
        let path = self.get_versions_path()?;
        let temporary_path = path.with_added_extension("tmp");
        std::fs::write(&temporary_path, serde_json::to_vec(&versions)?)
            .and_then(|()| std::fs::rename(temporary_path, &path))
            .with_context(|| format!("cannot write {}", path.display()))
    }

    fn get_versions_path(&self) -> anyhow::Result<PathBuf> {
        Ok(self.get_path()?.with_added_extension("versions"))
    }
}

pub fn create_key(options: InitOptions) -> anyhow::Result<()> {
    let seed: [u8; 32] = match &options.restore {
        Some(path) => read_secret_file(path, KEY_HEADER)?,
        None => rand::random(),
    };
    let path = options.key_options.get_path()?;
    let paths: Vec<_> = [Some(&path), options.backup.as_ref()]
        .into_iter()
        .flatten()
        .collect();
    for path in &paths {
        ensure!(
            !path.exists(),
            "{} exists, and a key is never overwritten; use it, or name another file",
            path.display()
        );
    }
    // The backup comes first, so that the command can be repeated if its path is wrong.
    for path in paths.into_iter().rev() {
        write_key_file(path, &seed)?;
    }
    let operator = KeyPair::from_seed(seed).public_key();
    let text = format!(
        "Wrote the key of the operator {operator:?} to {}.\n\
         Keep a copy offline: without it, nobody can invite, revoke or publish. Never put it on an SD image.",
        path.display()
    );
    print_result(
        options.json,
        json!({"operator": operator, "key_file": path, "backup_file": options.backup}),
        &text,
    );
    Ok(())
}

/// Creates the file that `--operator-key` names. Fails if `path` exists.
pub fn write_key_file(path: &Path, seed: &[u8; 32]) -> anyhow::Result<()> {
    write_secret_file(path, KEY_HEADER, seed)
}

/// Durably creates a one-line text file that only its owner can read. Fails if `path` exists.
pub fn write_secret_file(path: &Path, header: &str, value: &impl Serialize) -> anyhow::Result<()> {
    let mut content = encode(value);
    content.extend_from_slice(&Digest::compute(&content).0[..CHECKSUM_BYTES]);
    let write = || {
        let absolute_path = std::path::absolute(path)?;
        let directory = absolute_path.parent().unwrap_or(&absolute_path);
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(directory)?;
        let mut file = OpenOptions::new()
            .write(true)
            .create_new(true)
            .mode(0o600)
            .open(path)?;
        writeln!(file, "{header} {}", hex::encode(content))?;
        file.sync_all()?;
        File::open(directory)?.sync_all()
    };
    write().with_context(|| format!("cannot create {}", path.display()))
}

pub fn read_secret_file<T: DeserializeOwned>(path: &Path, header: &str) -> anyhow::Result<T> {
    let text = read_text_file(path, MAX_SECRET_FILE_BYTES)?;
    let digits = text
        .trim_start_matches('\u{feff}')
        .trim()
        .strip_prefix(header);
    let digits =
        digits.with_context(|| format!("{} does not start with {header:?}", path.display()))?;
    let parse = || {
        let bytes = hex::decode(digits.trim()).ok()?;
        let (content, checksum) = bytes.split_last_chunk::<CHECKSUM_BYTES>()?;
        Digest::compute(content)
            .0
            .starts_with(checksum)
            .then(|| decode(content).ok())?
    };
    parse().with_context(|| format!("{} is damaged; copy it again", path.display()))
}
