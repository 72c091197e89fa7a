#!/usr/bin/env bash
# Unpacks a Debian package into a temporary directory, and runs test-binary.sh on its program.
# Usage: packaging/tests/test-package.sh PACKAGE [EMULATOR...]
set -euo pipefail
repository=$(cd "$(dirname "$0")/../.." && pwd)
root=$(mktemp -d)
trap 'rm -rf "$root"' EXIT
dpkg-deb --extract "$1" "$root"
"$repository/packaging/tests/test-binary.sh" "$("$repository/scripts/get-model.sh")" "${@:2}" "$root/usr/bin/kvmesh"
