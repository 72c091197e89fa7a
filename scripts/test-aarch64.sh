#!/usr/bin/env bash
# Runs the engine's bit-identity tests on aarch64 under QEMU, on a CPU without and one with SDOT.
# Requires g++-aarch64-linux-gnu, qemu-user and `rustup target add aarch64-unknown-linux-gnu`.
set -euo pipefail
cd "$(dirname "$0")/.."
scripts/get-model.sh >/dev/null
export CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_LINKER=aarch64-linux-gnu-gcc
export CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_RUNNER="qemu-aarch64 -L /usr/aarch64-linux-gnu"
# Emulation computes under one token of the real model per second.
export KVMESH_TEST_PROMPT_TOKENS=100
test_command=(cargo test --locked -p kvmesh-codec -p kvmesh-llama --lib --target aarch64-unknown-linux-gnu)
fingerprints=()
for QEMU_CPU in cortex-a53 cortex-a76; do
    export QEMU_CPU
    "${test_command[@]}" -- kernel entropy codec invariance
    # On one core, the test does not repeat itself for other thread counts.
    taskset -c 0 "${test_command[@]}" -- --ignored invariance
    fingerprints+=("$("${test_command[@]}" -- --ignored --nocapture built_in_calibration | grep -o 'fingerprint .*')")
done
if [ "${fingerprints[0]}" != "${fingerprints[1]}" ]; then
    echo "error: the CPUs cannot share state: ${fingerprints[*]}" >&2
    exit 1
fi
