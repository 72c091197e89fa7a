#!/usr/bin/env bash
# Installs the Debian packages that are missing for a build, or with --tests for the tests too.
set -euo pipefail

missing_packages=()
require_command() {
    command -v "$1" >/dev/null || missing_packages+=("$2")
}

has_libclang() {
    [ -n "${LIBCLANG_PATH:-}" ] || compgen -G '/usr/lib/llvm-*/lib/libclang.so' >/dev/null ||
        compgen -G '/usr/lib*/libclang.so' >/dev/null
}

if ! command -v cargo >/dev/null; then
    echo "error: cargo is not on PATH; install Rust 1.95 or later with rustup" >&2
    exit 1
fi
require_command g++ g++
require_command make make
require_command cmake cmake
require_command clang clang
has_libclang || missing_packages+=(libclang-dev)
if [ "${1:-}" = --tests ]; then
    python3 -c 'import ensurepip' 2>/dev/null || missing_packages+=(python3-venv)
    require_command chromium chromium
fi
[ ${#missing_packages[@]} -gt 0 ] || exit 0

if ! command -v apt-get >/dev/null; then
    echo "error: install the equivalents of these Debian packages: ${missing_packages[*]}" >&2
    exit 1
fi
echo "Installing ${missing_packages[*]}" >&2
as_root=(env DEBIAN_FRONTEND=noninteractive)
[ "$(id -u)" = 0 ] || as_root=(sudo "${as_root[@]}")
"${as_root[@]}" apt-get update -qq
"${as_root[@]}" apt-get install -qq --yes --no-install-recommends "${missing_packages[@]}"
