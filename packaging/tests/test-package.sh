#!/usr/bin/env bash
# Unpacks a Debian package into a temporary directory, and runs test-binary.sh on its program.
# Usage: packaging/tests/test-package.sh PACKAGE [EMULATOR...]
set -euo pipefail
repository=$(cd "$(dirname "$0")/../.." && pwd)
root=$(mktemp -d)
trap 'rm -rf "$root"' EXIT
dpkg-deb --extract "$1" "$root"

# dpkg stops an upgrade at a prompt if both the package and the box have changed a conffile.
[ "$(dpkg-deb --ctrl-tarfile "$1" | tar --list | grep --count conffiles)" = 0 ]

# Two copies of one image end up with different SSH host keys and host names.
for card in "$root"/card{1,2}; do
    mkdir -p "$card"/etc/{ssh,kvmesh}
    touch "$card"/etc/{ssh/sshd_config,kvmesh/unpersonalized}
    echo image | tee "$card"/etc/{hostname,ssh/ssh_host_ed25519_key} >/dev/null
    printf '127.0.0.1\tlocalhost\n127.0.1.1\timage\n' >"$card/etc/hosts"
    "$root/usr/libexec/kvmesh/personalize-card" "$card"
    [ "$(cut -f2 "$card/etc/hosts" | xargs)" = "localhost $(cat "$card/etc/hostname")" ]
    [ ! -e "$card/etc/kvmesh/unpersonalized" ]
done
[ "$(sort --unique "$root"/card?/etc/hostname | wc --lines)" = 2 ]
[ "$(cut -d' ' -f2 "$root"/card?/etc/ssh/ssh_host_ed25519_key.pub | sort --unique | wc --lines)" = 2 ]

# An editor may leave the last line of /etc/hosts unterminated.
touch "$card/etc/kvmesh/unpersonalized"
printf '127.0.0.1\tlocalhost' >"$card/etc/hosts"
"$root/usr/libexec/kvmesh/personalize-card" "$card" >/dev/null
[ "$(cut -f2 "$card/etc/hosts" | xargs)" = "localhost $(cat "$card/etc/hostname")" ]

# The script calls kvmesh without an emulator.
[ $# != 1 ] || "$repository/packaging/tests/test-prepare-image.sh" "$root"

"$repository/packaging/tests/test-binary.sh" "$("$repository/scripts/get-model.sh" SmolLM2-135M-Instruct)" "${@:2}" "$root/usr/bin/kvmesh"
