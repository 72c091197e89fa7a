//! Checks what the service can read. Commands run as root, and outside the service's sandbox.

use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use anyhow::ensure;

use crate::config::Config;
use crate::model::list_input_files;

const SERVICE_DATA_DIRECTORY: &str = "/var/lib/kvmesh";
/// By the unit's `ProtectHome` and `PrivateTmp`.
const HIDDEN_DIRECTORIES: [&str; 5] = ["/home", "/root", "/run/user", "/tmp", "/var/tmp"];

/// Fails if the model or its calibration exists, but the box, which runs as the owner of its data
/// directory, cannot read it.
pub fn check_model_access(config: &Config) -> anyhow::Result<()> {
    let metadata = config.data_directory.metadata().ok();
    let owner = metadata.filter(|metadata| metadata.uid() != 0);
    let Some((model_path, owner)) = config.model.path.as_ref().zip(owner) else {
        return Ok(());
    };
    for path in &list_input_files(model_path, config) {
        // Each start of the service gives it the files in its data directory.
        if !path.is_file()
            || path.canonicalize()?.starts_with(SERVICE_DATA_DIRECTORY)
                && !is_hidden(path, &config.data_directory)
        {
            continue;
        }
        // Only root can change the user, so the check is skipped for others.
        let is_unreadable = (Command::new("test").arg("-r").arg(path))
            .uid(owner.uid())
            .gid(owner.gid())
            .status()
            .is_ok_and(|status| !status.success());
        ensure!(
            !is_unreadable && !is_hidden(path, &config.data_directory),
            "the service cannot read {} of model.path; copy the model's files to {}, and make them readable for all users",
            path.display(),
            config.data_directory.display()
        );
    }
    Ok(())
}

fn is_hidden(path: &Path, data_directory: &Path) -> bool {
    let target = path.canonicalize().unwrap_or_default();
    data_directory == Path::new(SERVICE_DATA_DIRECTORY)
        && (HIDDEN_DIRECTORIES.iter())
            .any(|directory| path.starts_with(directory) || target.starts_with(directory))
}

#[cfg(test)]
mod tests {
    use std::fs::{self, Permissions};
    use std::os::unix::fs::{PermissionsExt, chown};

    use super::*;

    #[test]
    fn model_must_be_readable_by_the_owner_of_the_data_directory() {
        let directory = tempfile::tempdir_in("/tmp").unwrap();
        if directory.path().metadata().unwrap().uid() == 0 {
            chown(&directory, Some(65534), Some(65534)).unwrap();
        }
        let path = directory.path().join("model.gguf");
        fs::write(&path, "").unwrap();
        let mut config = Config {
            data_directory: directory.path().into(),
            ..Config::default()
        };
        config.model.path = Some(path.clone());
        for (mode, is_readable) in [(0o644, true), (0o200, false)] {
            fs::set_permissions(&path, Permissions::from_mode(mode)).unwrap();
            assert_eq!(check_model_access(&config).is_ok(), is_readable);
        }
        assert!(is_hidden(&path, SERVICE_DATA_DIRECTORY.as_ref()));
    }

    #[test]
    fn calibration_must_be_readable_too() {
        let directory = tempfile::tempdir_in("/tmp").unwrap();
        if directory.path().metadata().unwrap().uid() == 0 {
            chown(&directory, Some(65534), Some(65534)).unwrap();
        }
        let mut config = Config {
            data_directory: directory.path().into(),
            ..Config::default()
        };
        config.model.path = Some(directory.path().join("model.gguf"));
        for (name, mode) in [("model.gguf", 0o644), ("model.gguf.calibration", 0o200)] {
            let path = directory.path().join(name);
            fs::write(&path, "").unwrap();
            fs::set_permissions(&path, Permissions::from_mode(mode)).unwrap();
        }
        let error = check_model_access(&config).unwrap_err();
        assert!(error.to_string().contains("model.gguf.calibration"));
    }
}
