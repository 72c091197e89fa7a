//! The context length of a box whose configuration names none. See `journal/memory.md`.

use std::fs::read_to_string;
use std::path::Path;
use std::sync::LazyLock;

use crate::LoadError;

pub const MIN_DEFAULT_CONTEXT_TOKENS: usize = 4096;
/// 8,192 tokens hold the prompt of a home with many devices, and 12,288 a chat after Open WebUI's tools.
const LONG_DEFAULT_CONTEXT_TOKENS: [usize; 2] = [12_288, 8192];
/// What a box needs besides the weights and the context's state if all its buffers are full, as
/// `python3 -m bench measure memory` prints it.
const BUFFER_BYTES: u64 = 275_000_000;
/// The same with the smaller buffers of a box with 512 MB.
const MIN_BUFFER_BYTES: u64 = 100_000_000;
/// For the operating system and the page cache.
const FREE_MEMORY_SHARE: f64 = 0.25;
const MAX_SMALL_MEMORY_BYTES: u64 = 600_000_000;
/// What such a box can spare for each of its three buffers, beside the system.
const SMALL_BUFFER_BYTES: usize = 12 << 20;
const UNSAVED_BYTES: usize = 32 << 20;
const SHORT_CONTEXT_SNAPSHOT_BYTES: usize = 60 << 20;
/// A box with a longer context has more memory.
const LONG_CONTEXT_SNAPSHOT_BYTES: usize = 90 << 20;

/// The limits of the state that a box holds beside its context's.
pub struct BufferLimits {
    pub fetched_bytes: usize,
    pub unsaved_bytes: usize,
    pub snapshot_bytes: usize,
}

pub fn select_context_tokens(
    weight_bytes: u64,
    state_bytes_per_token: u64,
    memory_bytes: u64,
) -> usize {
    let fits = |context_tokens: &usize| {
        let state_bytes = *context_tokens as u64 * state_bytes_per_token;
        let required_bytes = weight_bytes + state_bytes + BUFFER_BYTES;
        required_bytes as f64 <= (1.0 - FREE_MEMORY_SHARE) * memory_bytes as f64
    };
    (LONG_DEFAULT_CONTEXT_TOKENS.into_iter().find(fits)).unwrap_or(MIN_DEFAULT_CONTEXT_TOKENS)
}

/// Fails if the kernel would end the process at a long prompt, or while it loads the weights.
pub fn check_memory(
    weight_bytes: u64,
    state_bytes: u64,
    memory_bytes: u64,
) -> Result<(), LoadError> {
    match weight_bytes + state_bytes + MIN_BUFFER_BYTES <= memory_bytes {
        true => Ok(()),
        false => Err(LoadError::InsufficientMemory(format!(
            "the weights take {} MB{} and the buffers {} MB, but this machine has {} MB",
            weight_bytes / 1_000_000,
            match state_bytes {
                0 => String::new(),
                _ => format!(", the context's state {} MB", state_bytes / 1_000_000),
            },
            MIN_BUFFER_BYTES / 1_000_000,
            memory_bytes / 1_000_000
        ))),
    }
}

/// `model_bytes` covers the weights and the state of `context_tokens`.
pub fn select_buffer_limits(
    model_bytes: u64,
    context_tokens: usize,
    memory_bytes: u64,
) -> BufferLimits {
    if memory_bytes > MAX_SMALL_MEMORY_BYTES {
        return BufferLimits {
            fetched_bytes: (memory_bytes / 16) as usize,
            unsaved_bytes: UNSAVED_BYTES,
            snapshot_bytes: match context_tokens {
                ..=MIN_DEFAULT_CONTEXT_TOKENS => SHORT_CONTEXT_SNAPSHOT_BYTES,
                _ => LONG_CONTEXT_SNAPSHOT_BYTES,
            },
        };
    }
    let size_bytes = match model_bytes > memory_bytes / 2 {
        true => SMALL_BUFFER_BYTES / 2,
        false => SMALL_BUFFER_BYTES,
    };
    BufferLimits {
        // A prompt fetches at most this much, and computes the rest.
        fetched_bytes: SMALL_BUFFER_BYTES,
        unsaved_bytes: size_bytes,
        snapshot_bytes: size_bytes,
    }
}

/// Whether the model, its context and the system leave only tens of MB for all buffers.
pub fn has_small_memory() -> bool {
    static IS_SMALL: LazyLock<bool> =
        LazyLock::new(|| read_memory_limit_bytes() <= MAX_SMALL_MEMORY_BYTES);
    *IS_SMALL
}

/// Returns the machine's memory, or the limit of this process's cgroup if that is less. The package's
/// systemd unit hides `/proc/meminfo`, on which the `sysinfo` crate relies.
pub fn read_memory_limit_bytes() -> u64 {
    let machine = rustix::system::sysinfo();
    let machine_bytes = machine.totalram * u64::from(machine.mem_unit);
    let cgroups = read_to_string("/proc/self/cgroup").unwrap_or_default();
    machine_bytes.min(read_cgroup_limit(Path::new("/sys/fs/cgroup"), &cgroups).unwrap_or(u64::MAX))
}

/// `cgroups` has the format of `/proc/self/cgroup`, with version 1 or 2.
fn read_cgroup_limit(root: &Path, cgroups: &str) -> Option<u64> {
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
        let content = read_to_string(root.join(ancestor).join(file_name)).ok()?;
        content.trim().parse().ok()
    };
    Path::new(path).ancestors().filter_map(read_limit).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn context_is_long_only_if_the_memory_holds_it() {
        let (small_model, large_model) = ((145_000_000, 23_040), (386_000_000, 40_960));
        let default_model = (246_016_288, 15_232);
        for ((weight_bytes, token_bytes), memory_mib, expected) in [
            (small_model, 0, 4096),
            (small_model, 512, 4096),
            // What Linux reports on a box with 1 GB.
            (small_model, 906, 12_288),
            (default_model, 906, 12_288),
            (default_model, 860, 8192),
            (large_model, 1024, 4096),
            (large_model, 1400, 8192),
            (large_model, 1846, 12_288),
        ] {
            let actual = select_context_tokens(weight_bytes, token_bytes, memory_mib << 20);
            assert_eq!(actual, expected, "{weight_bytes} bytes in {memory_mib} MiB");
        }
    }

    #[test]
    fn small_box_halves_two_buffers_beside_a_large_model() {
        let select_mib = |model_bytes, memory_bytes| {
            let limits = select_buffer_limits(model_bytes, 4096, memory_bytes);
            [
                limits.fetched_bytes,
                limits.unsaved_bytes,
                limits.snapshot_bytes,
            ]
            .map(|bytes| bytes >> 20)
        };
        assert_eq!(select_mib(195_000_000, 427_000_000), [12; 3]);
        assert_eq!(select_mib(305_000_000, 512 << 20), [12, 6, 6]);
        assert_eq!(select_mib(305_000_000, 1 << 30), [64, 32, 60]);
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
