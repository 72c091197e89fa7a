//! The memory that requests may take, by the size of the machine.

pub struct MemoryLimits {
    /// For the bodies that are arriving on all connections.
    pub max_buffered_bytes: usize,
    /// A parsed value takes up to 350 bytes, so a body of 1 MiB could otherwise take 170 MB.
    pub max_value_count: usize,
    /// For all parsed requests that wait.
    pub max_waiting_bytes: usize,
}

pub fn get_memory_limits() -> MemoryLimits {
    match kvmesh_llama::has_small_memory() {
        true => MemoryLimits {
            max_buffered_bytes: 4 << 20,
            // Admits Ollama's `context` for 4,096 tokens of 32 bytes, even if JSON's escapes double them.
            max_value_count: 12_000,
            max_waiting_bytes: 6 << 20,
        },
        false => MemoryLimits {
            max_buffered_bytes: 32 << 20,
            max_value_count: 50_000,
            max_waiting_bytes: 24 << 20,
        },
    }
}
