//! Checks, before a run starts, that the machine can finish it.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::statfs::{TMPFS_MAGIC, statfs};

use crate::files::read_text_file;

pub struct Requirements<'a> {
    pub directory: &'a Path,
    pub disk_bytes: u64,
    pub memory_bytes: u64,
    pub file_descriptor_count: u64,
}

/// Also raises the soft limit of file descriptors to the hard limit.
pub fn check_resources(required: &Requirements) -> Result<()> {
    let directory = required.directory.display();
    let file_system =
        statfs(required.directory).with_context(|| format!("cannot inspect {directory}"))?;
    let free_disk_bytes = file_system.blocks_available() * file_system.block_size() as u64;
    check_bytes(
        &format!("free disk space in {directory}"),
        required.disk_bytes,
        free_disk_bytes,
    )?;

    let tmpfs_bytes = if file_system.filesystem_type() == TMPFS_MAGIC {
        required.disk_bytes
    } else {
        0
    };
    let available_bytes = read_memory_field("/proc/meminfo", "MemAvailable")?;
    check_bytes(
        "available memory",
        required.memory_bytes + tmpfs_bytes,
        available_bytes,
    )?;

    let (_, limit) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, limit, limit)
        .context("cannot raise the file descriptor limit")?;
    ensure!(
        limit >= required.file_descriptor_count,
        "the run needs {} file descriptors, but the hard limit (ulimit -Hn) is {limit}",
        required.file_descriptor_count
    );
    Ok(())
}

/// Returns, in bytes, a field that a file in `/proc` states in KiB.
pub fn read_memory_field(path: &str, field_name: &str) -> Result<u64> {
    let content = read_text_file(path.as_ref())?;
    let parse_line = |line: &str| {
        let value = line
            .strip_prefix(field_name)?
            .strip_prefix(':')?
            .strip_suffix("kB")?;
        value.trim().parse::<u64>().ok()
    };
    let size_kib = content
        .lines()
        .find_map(parse_line)
        .with_context(|| format!("{path} has no field {field_name}"))?;
    Ok(size_kib * 1024)
}

fn check_bytes(resource_name: &str, required_bytes: u64, actual_bytes: u64) -> Result<()> {
    ensure!(
        actual_bytes >= required_bytes,
        "the run needs {:.1} GB of {resource_name}, but there are {:.1} GB",
        required_bytes as f64 / 1e9,
        actual_bytes as f64 / 1e9,
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_missing_resource_is_named() {
        let directory = tempfile::tempdir().unwrap();
        let check_amounts = |disk_bytes, memory_bytes, file_descriptor_count| {
            let required = Requirements {
                directory: directory.path(),
                disk_bytes,
                memory_bytes,
                file_descriptor_count,
            };
            check_resources(&required).map_err(|error| error.to_string())
        };
        check_amounts(1, 1, 1).unwrap();
        assert!(
            check_amounts(1 << 60, 1, 1)
                .unwrap_err()
                .contains("free disk space")
        );
        assert!(
            check_amounts(1, 1 << 60, 1)
                .unwrap_err()
                .contains("available memory")
        );
        assert!(
            check_amounts(1, 1, 1 << 60)
                .unwrap_err()
                .contains("file descriptors")
        );
    }
}
