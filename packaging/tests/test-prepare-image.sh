#!/usr/bin/env bash
# Tests kvmesh-prepare-image in namespaces with an empty /etc, /run and /var/lib, because it erases files there.
# Usage: packaging/tests/test-prepare-image.sh UNPACKED_PACKAGE_DIRECTORY
set -euo pipefail

reset_card() {
    rm -rf /etc/{ssh,kvmesh} /var/lib/kvmesh
    mkdir /etc/{ssh,kvmesh} /var/lib/kvmesh
    touch /etc/ssh/ssh_host_ed25519_key
    printf '%s\n' "$@" >/etc/kvmesh/kvmesh.toml
}

assert_refusal() {
    local message
    if message=$(kvmesh-prepare-image 2>&1) || [[ $message != *"$1"* ]]; then
        echo "expected a refusal with '$1', got: $message" >&2
        exit 1
    fi
    [ -e /etc/ssh/ssh_host_ed25519_key ]
}

run_tests() {
    set -euo pipefail
    for directory in /etc /run /var/lib; do
        mount --no-mtab --types tmpfs none "$directory"
    done
    export HOME=/run

    # No box has run on this card.
    reset_card 'data_directory = "/var/lib/kvmesh"'
    kvmesh-prepare-image >/dev/null
    [ ! -e /etc/ssh/ssh_host_ed25519_key ]
    [ -e /etc/kvmesh/unpersonalized ]

    reset_card 'data_directory = "/var/lib/kvmesh"' '[http]' 'api_key = "0123456789abcdef"'
    touch /var/lib/kvmesh/kvmesh.lock
    assert_refusal http.api_key
    echo 'allowed_hosts = ["*"]' >>/etc/kvmesh/kvmesh.toml
    assert_refusal http.allowed_hosts

    reset_card 'data_directory = "/var/lib/kvmesh/other"'
    kvmesh init >/dev/null
    kvmesh invite /run/invitation --join-address 192.0.2.1 >/dev/null
    kvmesh join /run/invitation --label 4C >/dev/null
    assert_refusal enrolled
}

export -f reset_card assert_refusal run_tests
PATH=$1/usr/bin:$1/usr/sbin:$PATH unshare --map-root-user --mount --uts bash -c run_tests
