//! The memory that this process may use.

use std::fs::{read_link, read_to_string};
use std::path::{Path, PathBuf};

/// What Debian 12 with systemd occupies of the memory that Linux reports.
const SYSTEM_BYTES: u64 = 64_000_000;

#[derive(Clone, Copy, Debug)]
pub struct MemorySize {
    /// The machine's memory, or the limit of this process's cgroup if that is less.
    pub total_bytes: u64,
    /// Without the system's share.
    pub available_bytes: u64,
}

impl MemorySize {
    /// The package's systemd unit hides `/proc/meminfo`, on which the `sysinfo` crate relies.
    pub fn read() -> Self {
        let machine = rustix::system::sysinfo();
        let cgroups = read_to_string("/proc/self/cgroup").unwrap_or_default();
        let root = Path::new("/sys/fs/cgroup");
        let other_bytes = read_cgroup_usage(root, &cgroups).saturating_sub(read_own_usage());
        Self::new(
            machine.totalram * u64::from(machine.mem_unit),
            read_cgroup_limit(root, &cgroups).unwrap_or(u64::MAX),
            other_bytes,
        )
    }

    /// A cgroup may hold the box alone or a container's whole system, so its other processes, which
    /// occupy `other_bytes`, count as the system.
    pub(crate) fn new(machine_bytes: u64, cgroup_bytes: u64, other_bytes: u64) -> Self {
        Self {
            total_bytes: machine_bytes.min(cgroup_bytes),
            available_bytes: (machine_bytes.saturating_sub(SYSTEM_BYTES))
                .min(cgroup_bytes.saturating_sub(other_bytes.min(SYSTEM_BYTES))),
        }
    }
}

/// The anonymous memory of this process, and of the box that has started it to check a model.
fn read_own_usage() -> u64 {
    let parent = std::os::unix::process::parent_id().to_string();
    let read_program = |process: &str| read_link(format!("/proc/{process}/exe")).ok();
    let read_usage = |process: &str| {
        let status = read_to_string(format!("/proc/{process}/status")).ok()?;
        Some(parse_counter(&status, "RssAnon:")? << 10)
    };
    (["self", &parent].into_iter())
        .filter(|process| read_program(process) == read_program("self"))
        .filter_map(read_usage)
        .sum()
}

fn read_cgroup_limit(root: &Path, cgroups: &str) -> Option<u64> {
    Some(find_limiting_cgroup(root, cgroups)?.0)
}

/// The anonymous memory of all processes under the limit.
fn read_cgroup_usage(root: &Path, cgroups: &str) -> u64 {
    let read_usage = |(_, directory): (u64, PathBuf)| {
        let counters = read_to_string(directory.join("memory.stat")).ok()?;
        parse_counter(&counters, "total_rss").or(parse_counter(&counters, "anon"))
    };
    find_limiting_cgroup(root, cgroups)
        .and_then(read_usage)
        .unwrap_or(0)
}

/// Returns the lowest limit, and the directory of its cgroup. `cgroups` has the format of
/// `/proc/self/cgroup`, with version 1 or 2.
fn find_limiting_cgroup(root: &Path, cgroups: &str) -> Option<(u64, PathBuf)> {
    let find_path = |controller| {
        cgroups
            .lines()
            .find_map(|line| Some(line.split_once(controller)?.1))
    };
    let (root, path, file_name) = match find_path(":memory:/") {
        Some(path) => (root.join("memory"), path, "memory.limit_in_bytes"),
        None => (root.into(), find_path("0::/")?, "memory.max"),
    };
    let read_limit = |ancestor| {
        let directory = root.join(ancestor);
        let content = read_to_string(directory.join(file_name)).ok()?;
        Some((content.trim().parse().ok()?, directory))
    };
    Path::new(path).ancestors().filter_map(read_limit).min()
}

/// Each line of `counters` has a name and a value.
fn parse_counter(counters: &str, name: &str) -> Option<u64> {
    counters.lines().find_map(|line| {
        let mut words = line.split_whitespace();
        (words.next()? == name).then(|| words.next()?.parse().ok())?
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn system_takes_its_share_of_a_machine_or_of_a_shared_cgroup() {
        let get_available_mb = |machine_mb: u64, cgroup_mb: u64, other_mb: u64| {
            let [machine, cgroup, other] =
                [machine_mb, cgroup_mb, other_mb].map(|mb| mb * 1_000_000);
            MemorySize::new(machine, cgroup, other).available_bytes / 1_000_000
        };
        assert_eq!(get_available_mb(491, 9000, 0), 427);
        assert_eq!(get_available_mb(9000, 427, 0), 427);
        assert_eq!(get_available_mb(9000, 491, 54), 437);
        assert_eq!(get_available_mb(9000, 491, 300), 427);
    }

    #[test]
    fn usage_is_that_of_the_cgroup_with_the_limit() {
        let directory = tempfile::tempdir().unwrap();
        let root = directory.path();
        std::fs::create_dir(root.join("a")).unwrap();
        for (path, content) in [
            ("memory.max", "900\n"),
            ("memory.stat", "anon_thp 7\nanon 60\n"),
            ("a/memory.stat", "anon 10\n"),
        ] {
            std::fs::write(root.join(path), content).unwrap();
        }
        assert_eq!(read_cgroup_usage(root, "0::/a\n"), 60);
    }

    #[test]
    fn lowest_limit_of_the_cgroup_and_its_ancestors_applies() {
        let directory = tempfile::tempdir().unwrap();
        let root = directory.path();
        std::fs::create_dir_all(root.join("a/b")).unwrap();
        assert_eq!(read_cgroup_limit(root, "0::/a/b\n"), None);
        for (path, content) in [("", "900\n"), ("a", "700\n"), ("a/b", "max\n")] {
            std::fs::write(root.join(path).join("memory.max"), content).unwrap();
        }
        assert_eq!(read_cgroup_limit(root, "1:cpu:/\n0::/a/b\n"), Some(700));
        assert_eq!(read_cgroup_limit(root, "0::/\n"), Some(900));
        std::fs::create_dir_all(root.join("memory/c")).unwrap();
        std::fs::write(root.join("memory/c/memory.limit_in_bytes"), "500\n").unwrap();
        assert_eq!(read_cgroup_limit(root, "4:memory:/c\n0::/\n"), Some(500));
    }
}
