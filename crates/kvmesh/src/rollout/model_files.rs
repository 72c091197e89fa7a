//! Gives the downloaded files of a model their names. They are hard links, so a model that is in
//! use outlasts the deletion of its download when later rollouts fail on this box.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use kvmesh_core::codec::encode;
use kvmesh_core::digest::Digest;
use kvmesh_core::file::FileId;
use kvmesh_log::rollouts::Target;

use crate::data_directory::sync_ancestors;

const DIRECTORY: &str = "rollout-models";

fn get_directory(data_directory: &Path, target: &Target) -> PathBuf {
    let digest = Digest::compute(&encode(&target.files));
    (data_directory.join(DIRECTORY)).join(hex::encode(&digest.0[..16]))
}

/// Returns `None` if `target` has no model.
pub fn get_model_path(data_directory: &Path, target: &Target) -> Option<PathBuf> {
    Some(get_directory(data_directory, target).join(&target.files.first()?.name))
}

/// Whether the box has ever tried a rolled-out model.
pub fn has_links(data_directory: &Path) -> bool {
    data_directory.join(DIRECTORY).is_dir()
}

/// The downloads must be complete. A failure leaves the earlier links.
pub fn link_files(data_directory: &Path, target: &Target) -> anyhow::Result<()> {
    if target.files.is_empty() {
        return Ok(());
    }
    let directory = get_directory(data_directory, target);
    fs::create_dir_all(&directory)?;
    for file in &target.files {
        // No file of a target starts with a dot.
        let (path, temporary_path) = (directory.join(&file.name), directory.join(".link"));
        ignore_absence(fs::remove_file(&temporary_path))?;
        fs::hard_link(data_directory.join(file.id.get_path()), &temporary_path)
            .and_then(|()| fs::rename(&temporary_path, &path))
            .with_context(|| format!("cannot create the link {}", path.display()))?;
        // `rename` does nothing if both are links to one file.
        ignore_absence(fs::remove_file(&temporary_path))?;
    }
    sync_ancestors(&directory)
}

/// Fails unless the files have the content that the operator has signed.
pub fn verify_files(data_directory: &Path, target: &Target) -> anyhow::Result<()> {
    for file in &target.files {
        let path = get_directory(data_directory, target).join(&file.name);
        let id = (File::open(&path).and_then(FileId::compute))
            .with_context(|| format!("cannot read {}", path.display()))?;
        ensure!(id == file.id, "{} is damaged", path.display());
    }
    Ok(())
}

pub fn delete_other_models(data_directory: &Path, kept_target: &Target) -> io::Result<()> {
    let kept_directory = get_directory(data_directory, kept_target);
    ignore_absence(
        fs::read_dir(data_directory.join(DIRECTORY)).and_then(|entries| {
            for entry in entries {
                let path = entry?.path();
                if path != kept_directory {
                    fs::remove_dir_all(path)?;
                }
            }
            Ok(())
        }),
    )
}

fn ignore_absence(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| match error.kind() {
        ErrorKind::NotFound => Ok(()),
        _ => Err(error),
    })
}
