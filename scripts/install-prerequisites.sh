#!/usr/bin/env bash
# Installs the Debian packages that are missing for a build.
# --tests adds those of the tests, and --package CPU those of a Debian package for x86_64 or aarch64.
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
# scripts/get-model.sh needs it.
python3 -c 'import ensurepip' 2>/dev/null || missing_packages+=(python3-venv)
case ${1:-} in
--tests)
    require_command chromium chromium
    require_command jq jq
    require_command shellcheck shellcheck
    require_command ssh-keygen openssh-client
    ;;
--package)
    require_command dpkg-shlibdeps dpkg-dev
    [ "$2" = "$(uname -m)" ] || require_command "$2-linux-gnu-g++" "g++-${2/_/-}-linux-gnu"
    ;;
esac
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
