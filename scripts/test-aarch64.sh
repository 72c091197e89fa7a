#!/usr/bin/env bash
# Checks under QEMU that aarch64 gives the stored hashes of x86-64, on a CPU without and one with SDOT.
# Requires g++-aarch64-linux-gnu, qemu-user and `rustup target add aarch64-unknown-linux-gnu`.
# Arguments are passed to `cargo test`.
set -euo pipefail
cd "$(dirname "$0")/.."
scripts/get-model.sh >/dev/null
export CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_LINKER=aarch64-linux-gnu-gcc
export CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_RUNNER="qemu-aarch64 -L /usr/aarch64-linux-gnu"
test_command=(cargo test --locked --target aarch64-unknown-linux-gnu --tests "$@")
for QEMU_CPU in cortex-a53 cortex-a76; do
    export QEMU_CPU
    "${test_command[@]}" -p kvmesh-codec -p kvmesh-calibration
    "${test_command[@]}" -p kvmesh-backend -p kvmesh-llama -- --include-ignored stored identity:: errors:: quantize::
done
