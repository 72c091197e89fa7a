// llama_tokenize lets C++ exceptions escape. Rust cannot catch them, and aborts the process.

#include <cstdint>

struct llama_vocab;

using Tokenize = int32_t (*)(const llama_vocab *, const char *, int32_t, int32_t *, int32_t, bool, bool);

// Returns INT32_MIN after an exception. `tokenize` is llama_tokenize; as a parameter, it makes this
// library independent of the link order.
extern "C" int32_t kvmesh_try_tokenize(Tokenize tokenize, const llama_vocab *vocabulary, const char *text,
                                       int32_t text_length, int32_t *tokens, int32_t token_capacity) noexcept {
    try {
        return tokenize(vocabulary, text, text_length, tokens, token_capacity, /*add_special=*/false,
                        /*parse_special=*/false);
    } catch (...) {
        return INT32_MIN;
    }
}
