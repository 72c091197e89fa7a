#!/usr/bin/env bash
# Runs the tests of the backend and the codec under AddressSanitizer, with every kernel of this CPU.
# Requires a nightly toolchain on x86-64. Arguments are passed to `cargo test`.
set -euo pipefail
cd "$(dirname "$0")/.."
# With --target, build scripts are not instrumented.
RUSTFLAGS=-Zsanitizer=address cargo +nightly test --locked --target x86_64-unknown-linux-gnu --tests \
    -p kvmesh-backend -p kvmesh-codec "$@"
