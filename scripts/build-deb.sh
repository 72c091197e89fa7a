#!/usr/bin/env bash
# Builds target/debian/kvmesh_VERSION_PLATFORM.deb, and prints its path.
# Usage: scripts/build-deb.sh [PLATFORM | BINARY]
#   PLATFORM  amd64 (needs AVX2), amd64-sse4 or arm64; the default is this machine's architecture
#   BINARY    a kvmesh binary for this machine, to package instead of a new release build
set -euo pipefail
umask 022
platform=$(dpkg --print-architecture)
binary=
if [ -f "${1:-}" ]; then
    binary=$(realpath "$1")
else
    platform=${1:-$platform}
fi
architecture=${platform%-*}
cd "$(dirname "$0")/.."
target_directory=${CARGO_TARGET_DIR:-target}

case $platform in
amd64 | amd64-sse4) cpu=x86_64 ;;
arm64) cpu=aarch64 ;;
*)
    echo "error: $platform is neither a file nor one of the platforms amd64, amd64-sse4 and arm64" >&2
    exit 2
    ;;
esac

build_binary() {
    local options=(--target-dir "$target_directory")
    binary=$target_directory/release/kvmesh
    if [ "$platform" = amd64-sse4 ]; then
        export GGML_AVX=OFF GGML_AVX2=OFF GGML_BMI2=OFF GGML_F16C=OFF GGML_FMA=OFF
        # CMake caches these options, so they must not reach the default build.
        options=(--target-dir "$target_directory/sse4")
        binary=$target_directory/sse4/release/kvmesh
    fi
    if [ "$cpu" != "$(uname -m)" ]; then
        local rust_target=$cpu-unknown-linux-gnu
        [ -d "$(rustc --print target-libdir --target "$rust_target")" ] || rustup target add "$rust_target"
        options+=(--target "$rust_target" --config "target.$rust_target.linker='$cpu-linux-gnu-gcc'")
        binary=${binary%/release/kvmesh}/$rust_target/release/kvmesh
    fi
    # A `target-cpu` in the user's settings would tie the package to this machine's CPU.
    CARGO_ENCODED_RUSTFLAGS='' cargo build --release --locked -p kvmesh "${options[@]}"
}

# A binary requires the glibc of the system that built it. Raspberry Pi OS 12 has 2.36.
box_glibc=${KVMESH_BOX_GLIBC:-2.36}
host_glibc=$(getconf GNU_LIBC_VERSION | cut -d' ' -f2)
if [ "${1:-}" = "$platform" ] && dpkg --compare-versions "$host_glibc" gt "$box_glibc"; then
    echo "error: this system has glibc $host_glibc, so its package may not install on boxes with $box_glibc." \
        "Build on Debian 12, or set KVMESH_BOX_GLIBC to the boxes' version; see docs/install.md" >&2
    exit 1
fi

scripts/install-prerequisites.sh --package "$cpu" >&2
[ -n "$binary" ] || build_binary >&2

work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
root=$work_directory/debian/kvmesh
install -D --strip --strip-program "$cpu-linux-gnu-strip" "$binary" "$root/usr/bin/kvmesh"
install -D -t "$root/usr/libexec/kvmesh" packaging/debian/{prepare-data-directory,personalize-card}
install -D -t "$root/usr/sbin" packaging/debian/kvmesh-prepare-image
install -D -m 644 -t "$root/lib/systemd/system" packaging/debian/*.service
install -d "$root/etc/kvmesh"
install -D -m 644 -t "$root/usr/share/kvmesh" packaging/debian/kvmesh.toml
install -D -m 644 -t "$root/usr/share/doc/kvmesh" docs/*.md CHANGELOG.md packaging/debian/copyright
cat LICENSE-MIT >>"$root/usr/share/doc/kvmesh/copyright"
gzip -9n <CHANGELOG.md >"$root/usr/share/doc/kvmesh/changelog.gz"
install -D -t "$root/DEBIAN" packaging/debian/{postinst,prerm,postrm}
(cd "$root" && find lib usr -type f -exec md5sum {} + >DEBIAN/md5sums)

package_id=$(cargo pkgid -p kvmesh)
version=${package_id##*[#@]}
# dpkg-shlibdeps requires a source package's control file, but reads nothing from it.
touch "$work_directory/debian/control"
libraries=$(cd "$work_directory" &&
    DEB_HOST_ARCH=$architecture dpkg-shlibdeps -O -l"/usr/$cpu-linux-gnu/lib" debian/kvmesh/usr/bin/kvmesh)
# The cross toolchain's packages stand for the target's own.
libraries=$(sed -E "s/^shlibs:Depends=|:$architecture|-$architecture-cross//g" <<<"$libraries")
cat >"$root/DEBIAN/control" <<CONTROL
Package: kvmesh
Version: $version
Architecture: $architecture
Maintainer: The kvmesh authors <kvmesh@example.invalid>
Installed-Size: $(du -sk "$root" | cut -f1)
Depends: $libraries, adduser
Section: net
Priority: optional
Description: language model server with a cooperative prompt-state cache
 Serves a GGUF model through the OpenAI and Ollama APIs, and shares the model
 state of common prompts with the other boxes of a building.
CONTROL

package_path=$target_directory/debian/kvmesh_${version}_$platform.deb
mkdir -p "$target_directory/debian"
dpkg-deb --root-owner-group --build "$root" "$package_path" >&2
realpath "$package_path"
