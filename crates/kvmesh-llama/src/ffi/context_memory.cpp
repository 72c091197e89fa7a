// llama_get_memory_breakdown returns a std::map, which Rust cannot read.

#include <cstddef>
#include <cstdint>
#include <map>

struct ggml_backend_buffer_type;
struct llama_context;

// As in llama-ext.h, which llama-cpp-sys-2 does not export.
struct llama_memory_breakdown_data {
    size_t model, context, compute;
};

using GetBreakdown = std::map<ggml_backend_buffer_type *, llama_memory_breakdown_data> (*)(const llama_context *);

struct ContextMemory {
    uint64_t state_bytes, batch_bytes;
};

// As a parameter, `get_breakdown` makes this library independent of the link order.
extern "C" ContextMemory kvmesh_count_context_bytes(GetBreakdown get_breakdown, const llama_context *context) noexcept {
    ContextMemory memory = {};
    for (const auto &[buffer_type, sizes] : get_breakdown(context)) {
        memory.state_bytes += sizes.context;
        memory.batch_bytes += sizes.compute;
    }
    return memory;
}
