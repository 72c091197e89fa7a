#!/usr/bin/env bash
# Runs one stage of test-systemd.sh as root inside the virtual machine. It follows docs/install.md.
set -euo pipefail
exec >/dev/console 2>&1
cd /test
KVMESH_TEST_TIMEOUT_S=1800
# shellcheck source=packaging/tests/main-job.sh
source main-job.sh
export HOME=/root DEBIAN_FRONTEND=noninteractive
trap '[ $? = 0 ] || print_diagnostics' EXIT

packaged_box() { kvmesh "$@"; }
peer_box() { KVMESH_CONFIG=peer.toml KVMESH_DATA_DIRECTORY=/test/peer /test/kvmesh "$@"; }

print_diagnostics() {
    journalctl --boot --unit kvmesh --no-pager --lines 30
    packaged_box status --json || true
    peer_box status --json
}

install_package() {
    apt-get install --yes -qq -o Dpkg::Use-Pty=0 "$1" </dev/null
}

get_unit_property() {
    systemctl show kvmesh --value --property "$1"
}

get_box_id() {
    kvmesh status --json | jq .membership.id
}

get_fingerprint() {
    kvmesh status --json | jq --exit-status .report.fingerprint
}

prepare_image() {
    install_package ./kvmesh.deb
    systemctl start kvmesh && fail_test "the unit started without a model"
    systemctl stop kvmesh
    install --mode 600 model.gguf /var/lib/kvmesh/model.gguf
    systemctl start kvmesh
    assert_json "an answer right after the start" "$(ask_box packaged_box "Room 1 is open.")" '.answer != ""'
    systemctl stop kvmesh
    assert_equal "the result of a stop" success "$(get_unit_property Result)"
    kvmesh-prepare-image

    kvmesh init
    kvmesh invite invitation --join-address 127.0.0.1:21436
    install -D invitation /boot/firmware/kvmesh-invitation
    printf '\xef\xbb\xbf4C\r\n' >/boot/firmware/kvmesh-label.txt
}

check_first_boot() {
    # A stage starts while the system is still booting.
    wait_until test ! -e /etc/kvmesh/unpersonalized
    journalctl --boot --unit kvmesh-personalize --unit kernel-command-line --no-pager --output short-monotonic
    [[ $(hostname) = kvmesh-???????? ]] || fail_test "the copy has the host name $(hostname)"
    wait_until systemctl is-active kvmesh
    assert_equal "the label" 4C "$(kvmesh members --json | jq --raw-output '.[].label')"
    assert_equal "copies of the invitation" "" "$(find /boot /var/lib/kvmesh -name '*invitation')"

    ask_box packaged_box "$(print_text Room 10)"
    assert_equal "the data directory" "kvmesh 700" "$(stat --format '%U %a' /var/lib/kvmesh)"
    assert_equal "files that others can access" "" "$(find /var/lib/kvmesh -perm /077 -o ! -user kvmesh)"
    runuser --user nobody -- cat /etc/kvmesh/kvmesh.toml && fail_test "any user can read the API key"
    assert_equal "prompt text in the log" "" "$(journalctl --unit kvmesh | grep 'is open')"
    systemd-analyze security --no-pager --threshold 15 kvmesh | grep -v '^[✓+]'
}

# cloud-init orders the network before sysinit.target.
check_cloud_init_boot() {
    wait_until systemctl is-active multi-user.target
    assert_equal "ordering cycles" "" "$(journalctl --boot | grep 'ordering cycle')"
    assert_equal "the units" "active active active" "$(systemctl is-active networking cloud-init kvmesh | xargs)"
}

fill_card() {
    fallocate --length 10G /large-file || true
    for _ in 1 2; do
        cat /dev/zero >>/large-file-2 || true
        sync
    done
} 2>/dev/null

# Usage: check_restart DESCRIPTION [COMMAND], where COMMAND maintains the fault.
check_restart() {
    systemctl kill --signal KILL --kill-whom main kvmesh
    for _ in $(seq 60); do
        sleep 2
        "${2:-true}"
        # A full card cannot record the new owner token, which `kvmesh ask` would need.
        ! curl --silent --fail --output /dev/null 127.0.0.1:11435/api/chat \
            --data '{"messages": [{"role": "user", "content": "Hello"}], "options": {"num_predict": 2}}' || return 0
    done
    fail_test "the service did not restart with a $1 card"
}

check_faulty_card() {
    wait_until systemctl is-active kvmesh
    fill_card
    check_restart full fill_card
    rm /large-file /large-file-2
    # As ext4's errors=remount-ro does after an I/O error.
    sync
    echo u >/proc/sysrq-trigger
    wait_until test ! -w /etc
    check_restart read-only
}

start_peer() {
    peer_box serve --model "$1" --http-address 127.0.0.1:0 --mesh-address 127.0.0.1:21436 --log-level warn &
}

check_mesh() {
    cp /usr/bin/kvmesh kvmesh
    printf '[model]\nthread_count = 2\n' >peer.toml
    peer_box join invitation --label office --keep-invitation
    start_peer model.gguf
    check_verification peer_box packaged_box Hall
    check_verification packaged_box peer_box Shed

    local box_id
    box_id=$(get_box_id)
    systemctl restart kvmesh
    check_cache_hit packaged_box Shed
    systemctl kill --signal KILL kvmesh
    sleep 1
    wait_until systemctl is-active kvmesh
    check_cache_hit packaged_box Shed

    apt-get remove --yes -qq -o Dpkg::Use-Pty=0 kvmesh
    assert_equal "the unit after a removal" inactive "$(get_unit_property ActiveState)"
    install_package ./kvmesh.deb
    systemctl start kvmesh
    assert_equal "the identity after a removal" "$box_id" "$(get_box_id)"
    revoke_packaged_box
    check_purge
    check_upgrade
    revoke_packaged_box
    check_purge
}

# A restarted box shares nothing with its only peer while a third member is missing.
revoke_packaged_box() {
    local box_id
    box_id=$(get_box_id)
    systemctl stop kvmesh
    peer_box revoke "${box_id//\"/}" --yes
}

check_purge() {
    apt-get purge --yes -qq -o Dpkg::Use-Pty=0 kvmesh
    assert_equal "files after a purge" "" "$(find /etc /usr /var/lib -name 'kvmesh*')"
}

check_upgrade() {
    install_package ./previous.deb
    cp model.gguf /var/lib/kvmesh/model.gguf
    sed -i 's/^name = .*/name = "edited"/' /etc/kvmesh/kvmesh.toml
    kvmesh join invitation --label 5D --keep-invitation
    systemctl start kvmesh
    # The previous release may speak another protocol than the peer, so it answers alone.
    local box_id fingerprint computed
    print_text Yard "$sentence_count" >Yard.txt
    computed=$(ask_box packaged_box "$(<Yard.txt)")
    assert_json "the previous release answers" "$computed" '.answer != ""'
    expected_answer=$(jq .answer <<<"$computed")
    box_id=$(get_box_id)
    fingerprint=$(get_fingerprint)

    install_package ./kvmesh.deb
    cmp kvmesh "/proc/$(get_unit_property MainPID)/exe" || fail_test "the previous version is still running"
    assert_equal "the identity after an upgrade" "$box_id" "$(get_box_id)"
    kvmesh status | grep edited || fail_test "the upgrade lost the configuration"
    if [ "$(get_fingerprint)" = "$fingerprint" ]; then
        check_cache_hit packaged_box Yard
    else
        assert_json "another fingerprint uses no earlier state" "$(ask_box packaged_box "$(<Yard.txt)")" \
            '.answer != "" and .kvmesh.local_tokens == 0'
    fi
    check_verification packaged_box peer_box Roof
    check_verification peer_box packaged_box Lift
}

second_peer_box() { KVMESH_CONFIG=peer.toml KVMESH_DATA_DIRECTORY=/test/second-peer /test/kvmesh "$@"; }
third_peer_box() { KVMESH_CONFIG=peer.toml KVMESH_DATA_DIRECTORY=/test/third-peer /test/kvmesh "$@"; }

# Usage: start_member BOX INVITATION PORT TOKENS_PER_S
start_member() {
    "$1" join "$2" --label "$1" --keep-invitation
    if [ "$1" = packaged_box ]; then
        kvmesh config set "mesh.listen_address=127.0.0.1:$3" "lab.throttle_tokens_per_s=$4"
        systemctl restart kvmesh
        return
    fi
    printf '[model]\nthread_count = 1\n[lab]\nthrottle_tokens_per_s = %s\n' "$4" >"$1.toml"
    "$1" serve --config "$1.toml" --model model.gguf --http-address 127.0.0.1:0 --mesh-address "127.0.0.1:$3" --log-level warn &
}

# Usage: check_transfer ORIGIN VERIFIER REQUESTER, in a mesh of their own.
check_transfer() {
    export KVMESH_OPERATOR_KEY=/test/$1.key
    install_package ./kvmesh.deb
    cp model.gguf /var/lib/kvmesh/model.gguf
    kvmesh init
    kvmesh invite "$1.first" --join-address 127.0.0.1:21441
    kvmesh invite "$1.second" --join-address 127.0.0.1:21441
    start_member "$1" "$1.first" 21441 1000.0
    start_member "$2" "$1.first" 21442 1000.0
    wait_until has_neighbor "$1"
    "$1" invite --close "$1.first" --yes
    check_verification "$1" "$2" Gate
    # It joins now, and is too slow to compute its own copy first.
    start_member "$3" "$1.second" 21443 1.0
    wait_until has_neighbor "$3"
    sleep "$catalog_delay_s"
    # Leaves the origin as the only holder.
    stop_peer /test/second-peer
    check_fetch "$3" Gate
    stop_peer /test/third-peer
    wait || true
    rm -r /test/{second,third}-peer
    check_purge
}

stop_peer() {
    kill "$(jq .pid "$1/endpoint.json")"
}

check_upload() { check_transfer packaged_box second_peer_box third_peer_box; }
check_download() { check_transfer third_peer_box second_peer_box packaged_box; }

has_rollout_phase() {
    kvmesh status --json | jq --exit-status ".report.rollouts[0].phase == $1"
}

# The out-of-memory killer ends the check of one model, and the box then switches to another.
check_rollout() {
    export KVMESH_OPERATOR_KEY=/test/rollout.key
    install_package ./kvmesh.deb
    cp model.gguf /var/lib/kvmesh/model.gguf
    kvmesh init
    kvmesh invite rollout.invitation --join-address 127.0.0.1:11436
    kvmesh join rollout.invitation --label 7F
    systemctl start kvmesh
    local process_id
    process_id=$(get_unit_property MainPID)

    mount -t tmpfs -o size=100% none /mnt
    head --bytes "$(awk '/MemAvailable/ { print ($2 - 60000) * 1024 }' /proc/meminfo)" /dev/zero >/mnt/ballast
    kvmesh rollout model real-model.gguf --skip-check --accept-members --yes
    wait_until has_rollout_phase '{"failed": "crashed"}'
    umount /mnt
    dmesg | grep 'Out of memory: Killed'
    assert_json "an answer after the failure" "$(ask_box packaged_box "Room 1 is open.")" '.answer != ""'

    cp model.gguf other-model.gguf
    kvmesh rollout model other-model.gguf --skip-check --yes
    wait_until has_rollout_phase '"done"'
    kvmesh status | grep 'changed the model from model.gguf to other-model.gguf'
    assert_equal "the process and its restarts" "$process_id 0" "$(get_unit_property MainPID) $(get_unit_property NRestarts)"
    rm other-model.gguf
    check_purge
}

check_real_model_memory() {
    install_package ./kvmesh.deb
    cp real-model.gguf /var/lib/kvmesh/model.gguf
    kvmesh join invitation --label 6E --keep-invitation
    systemctl start kvmesh
    assert_json "the real model" "$(kvmesh ask --json --max-tokens 8 "What is the capital of France?")" \
        '.answer | contains("Paris")'
    grep -E 'VmHWM|MemTotal|MemAvailable' "/proc/$(get_unit_property MainPID)/status" /proc/meminfo
    # Filling the context adds 87 MB, and the buffers 30 MB.
    assert_equal "120 MB left of 512 MB" 1 "$(awk '/MemAvailable/ { print ($2 * 1024 > 120e6) }' /proc/meminfo)"
    assert_equal "restarts" 0 "$(get_unit_property NRestarts)"
}

check_real_model_mesh() {
    sentence_count=10
    start_peer real-model.gguf
    check_verification peer_box packaged_box Pool
}

"$1"
echo "PASSED: $1"
