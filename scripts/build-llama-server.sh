#!/usr/bin/env bash
# Usage: build-llama-server.sh DIRECTORY
# Creates DIRECTORY/avx2 and DIRECTORY/best, the peers of `bench measure engine-speed`. Needs micromamba.
# llama-cpp-sys-2 lacks the server's source, and conda-forge's kernels have no AVX instruction. So each peer
# is conda-forge's llama.cpp with the ggml that kvmesh links, compiled for AVX2 or for this CPU.
set -euo pipefail
mkdir -p "$1"
directory=$(realpath "$1")
cd "$(dirname "$0")/.."
manifest_path=$(cargo metadata --locked --format-version 1 | grep -o '/[^"]*/llama-cpp-sys-2-[^/"]*/Cargo.toml')
cp --recursive --no-target-directory --preserve=timestamps "$(dirname "$manifest_path")/llama.cpp" "$directory/source"
# GCC 12 otherwise removes the stores to the AMX configuration, and the server ends with SIGILL.
sed -i 's/_tile_loadconfig(&tc);/asm volatile("" : : "r"(\&tc) : "memory"); &/' "$directory/source/ggml/src/ggml-cpu/amx/mmq.cpp"

build_peer() {
    local prefix=$directory/$1
    shift
    rm -rf "$prefix"
    micromamba create --yes --quiet --prefix "$prefix" --channel conda-forge 'llama.cpp=9222=cpu*'
    cmake -S "$directory/source" -B "$prefix/build" --log-level=ERROR -DCMAKE_BUILD_TYPE=Release \
        -DBUILD_SHARED_LIBS=ON -DLLAMA_BUILD_{COMMON,TESTS,TOOLS,EXAMPLES,SERVER,APP}=OFF "$@"
    cmake --build "$prefix/build" --target ggml --parallel "$(nproc)"
    rm "$prefix"/lib/libggml*
    cp --no-dereference "$prefix"/build/bin/libggml* "$prefix/lib"
}

build_peer avx2 -DGGML_NATIVE=OFF -DGGML_{SSE42,AVX,AVX2,BMI2,FMA,F16C}=ON
build_peer best -DGGML_NATIVE=ON
