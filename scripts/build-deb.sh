#!/usr/bin/env bash
# Builds target/debian/kvmesh_VERSION_ARCHITECTURE.deb for this machine's architecture, and prints its path.
# Usage: scripts/build-deb.sh [BINARY]. Without BINARY, it builds the release binary. Needs dpkg-dev.
set -euo pipefail
umask 022
binary=${1:+$(realpath "$1")}
cd "$(dirname "$0")/.."
if [ -z "$binary" ]; then
    cargo build --release --locked -p kvmesh >&2
    binary=${CARGO_TARGET_DIR:-target}/release/kvmesh
fi

work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
root=$work_directory/debian/kvmesh
install -D --strip "$binary" "$root/usr/bin/kvmesh"
install -D -m 644 -t "$root/lib/systemd/system" packaging/debian/kvmesh.service
install -D -m 644 -t "$root/etc/kvmesh" packaging/debian/kvmesh.toml
install -D -m 644 -t "$root/usr/share/doc/kvmesh" docs/*.md
install -D -t "$root/DEBIAN" packaging/debian/{postinst,prerm,postrm}
echo /etc/kvmesh/kvmesh.toml >"$root/DEBIAN/conffiles"

version=$("$binary" --version | cut -d' ' -f2)
architecture=$(dpkg --print-architecture)
# dpkg-shlibdeps requires a source package's control file, but reads nothing from it.
touch "$work_directory/debian/control"
libraries=$(cd "$work_directory" && dpkg-shlibdeps -O debian/kvmesh/usr/bin/kvmesh)
cat >"$root/DEBIAN/control" <<CONTROL
Package: kvmesh
Version: $version
Architecture: $architecture
Maintainer: The kvmesh authors <kvmesh@example.invalid>
Installed-Size: $(du -sk "$root" | cut -f1)
Depends: ${libraries#shlibs:Depends=}, adduser, init-system-helpers
Section: net
Priority: optional
Description: language model server with a cooperative prompt-state cache
 Serves a GGUF model through the OpenAI and Ollama APIs, and shares the model
 state of common prompts with the other boxes of a building.
CONTROL

package_path=target/debian/kvmesh_${version}_$architecture.deb
mkdir -p target/debian
dpkg-deb --root-owner-group --build "$root" "$package_path" >&2
realpath "$package_path"
