#!/usr/bin/env bash
# Runs three boxes of an installed program outside the checkout: one computes a prompt with a real
# model, one verifies its state and one fetches it. All answer identically, also after a restart.
# Usage: packaging/tests/test-binary.sh MODEL COMMAND... (absolute paths). Needs jq.
set -euo pipefail
# shellcheck source=packaging/tests/main-job.sh
source "$(dirname "$0")/main-job.sh"
model_path=$1
program=("${@:2}")
HOME=$(mktemp -d)
cd "$HOME"
trap 'stop_boxes; rm -rf "$HOME"' EXIT
printf '[model]\nthread_count = 1\n' >kvmesh.toml
printf '[model]\nthread_count = 1\n[lab]\nthrottle_tokens_per_s = 8.0\n' >slow.toml
export KVMESH_CONFIG=$HOME/kvmesh.toml
process_ids=()

first_box() { KVMESH_DATA_DIRECTORY=first_box "${program[@]}" "$@"; }
second_box() { KVMESH_DATA_DIRECTORY=second_box "${program[@]}" "$@"; }
third_box() { KVMESH_DATA_DIRECTORY=third_box "${program[@]}" "$@"; }

start_box() {
    "${program[@]}" serve --data-directory "$1" --model "$model_path" --log-level warn \
        --http-address 127.0.0.1:0 --mesh-address "$2" &
    process_ids+=($!)
}

stop_boxes() {
    [ ${#process_ids[@]} = 0 ] || kill "${process_ids[@]}" || true
    wait
    process_ids=()
}

first_box init >/dev/null
first_box invite invitation --join-address "$(print_address 1)" >/dev/null
first_box join invitation --label 1A --keep-invitation
second_box join invitation --label 1B --keep-invitation
first_box invite later-invitation --join-address "$(print_address 1)" >/dev/null
third_box join later-invitation --label 1C
start_box first_box "$(print_address 1)"
start_box second_box "$(print_address 2)"
wait_until has_neighbor first_box
first_box invite --close invitation --yes >/dev/null
check_computation first_box Room
# It joins now, so the second box is the verifier.
KVMESH_CONFIG=slow.toml start_box third_box "$(print_address 3)"
check_fetch third_box Room
second_box template share Room.txt --yes >/dev/null
check_cache_hit second_box Room
stop_boxes
start_box first_box "$(print_address 1)"
wait_until first_box status
check_cache_hit first_box Room
