// Prints the CPU seconds of one cold prefill with llama-server's default settings, on one thread.
// `bench measure cold-prefill` builds and runs it. Usage: default_prefill MODEL TOKEN_COUNT

#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <vector>

#include "llama.h"

int main(int argument_count, char **arguments) {
    if (argument_count != 3) return 2;
    llama_backend_init();
    llama_model *model = llama_model_load_from_file(arguments[1], llama_model_default_params());
    if (!model) return 1;
    llama_context_params parameters = llama_context_default_params();
    parameters.n_ctx = 4096;
    parameters.n_threads = parameters.n_threads_batch = 1;
    llama_context *context = llama_init_from_model(model, parameters);
    // The cost does not depend on which tokens they are.
    std::vector<llama_token> tokens(std::atoi(arguments[2]), 1000);
    // As llama-server's warm-up does, this maps the weights before the measurement.
    if (!context || llama_decode(context, llama_batch_get_one(tokens.data(), 2))) return 1;
    llama_memory_clear(llama_get_memory(context), true);

    std::puts("ready");
    std::fflush(stdout);
    std::clock_t start_time = std::clock();
    if (llama_decode(context, llama_batch_get_one(tokens.data(), tokens.size()))) return 1;
    std::printf("%f\n", double(std::clock() - start_time) / CLOCKS_PER_SEC);
}
