#!/usr/bin/env bash
# Runs one mesh of boxes of two releases, with the stand-in engine, and changes it with both programs.
# Usage: packaging/tests/test-mixed-mesh.sh OLD_PROGRAM NEW_PROGRAM. Needs jq, curl and about six minutes.
set -euo pipefail
# shellcheck source=packaging/tests/main-job.sh
source "$(dirname "$0")/main-job.sh"
declare -A programs=([old]=$(realpath "$1") [new]=$(realpath "$2")) process_ids=() addresses=()
HOME=$(mktemp -d)
cd "$HOME"
trap 'kill "${process_ids[@]}" || true; wait; rm -rf "$HOME"' EXIT
printf '[lab.stand_in]\ndecode_time_s = 0.0\n' >kvmesh.toml
# The stand-in makes 4 tokens of a sentence.
sentence_count=160 sentence_tokens=4
export KVMESH_CONFIG=$HOME/kvmesh.toml
boxes=(old1 new1 old2 new2 old3 new3)

# Usage: run_on RELEASE BOX ARGUMENT... Each release has its own copy of the operator's key.
run_on() {
    KVMESH_OPERATOR_KEY=$1.key KVMESH_DATA_DIRECTORY=$2 "${programs[$1]}" "${@:3}"
}
print_version() { "${programs[$1]}" --version | cut --delimiter ' ' --fields 2; }
is_old_before_0_5() { [[ $(print_version old) == 0.[0-4].* ]]; }
old2() { run_on old old2 "$@"; }
new2() { run_on new new2 "$@"; }

# Usage: start_box RELEASE BOX
start_box() {
    "${programs[$1]}" serve --data-directory "$2" --log-level error \
        --http-address 127.0.0.1:0 --mesh-address "${addresses[$2]}" &
    process_ids[$2]=$!
    # Before 0.3.0, a command such as `status` could fail a box that was just taking its lock.
    wait_until jq --exit-status ".pid == $!" "$2/endpoint.json"
}

stop_box() {
    kill "${process_ids[$1]}"
    wait "${process_ids[$1]}"
    unset "process_ids[$1]"
}

# Usage: has_json BOX FILTER ARGUMENT...
has_json() {
    run_on new "$1" "${@:3}" --json | jq --exit-status "$2"
}

# Usage: check_all_boxes DESCRIPTION FILTER ARGUMENT...
check_all_boxes() {
    for box in "${boxes[@]}"; do
        wait_until has_json "$box" "${@:2}"
    done
    echo "ok: $1"
}

check_text() {
    check_all_boxes "$1" ".text == \"$2\"" template show house
}

# Usage: check_edits RELEASE BOX
check_edits() {
    local edit=(run_on "$1" "$2" template) name="the $1 program through $2"
    for text in first second; do
        echo "$text text, by $name" >house.txt
        "${edit[@]}" publish house.txt --yes >/dev/null 2>&1
        check_text "$name publishes" "$text text, by $name"
    done
    echo "third text" >house.txt
    "${edit[@]}" publish house.txt --stage --yes >/dev/null 2>&1
    "${edit[@]}" activate house --yes >/dev/null 2>&1
    check_text "$name stages and activates" "third text"
    "${edit[@]}" rollback house --yes >/dev/null 2>&1
    check_text "$name rolls back" "second text, by $name"
}

# Usage: check_published_answer RELEASE BOX OTHER_RELEASE OTHER_BOX. BOX attests the state.
check_published_answer() {
    local ask=(ask --json --max-tokens 8 --template "$2" "Which one is open?") expected
    print_text "$2" "$sentence_count" >"$2.txt"
    run_on "$1" "$2" template publish "$2.txt" --yes >/dev/null 2>&1
    expected=$(run_on "$1" "$2" "${ask[@]}" 2>/dev/null | jq .answer)
    wait_until has_json "$4" '.text != null' template show "$2"
    assert_json "$4 answers with a template of $2" "$(run_on "$3" "$4" "${ask[@]}" 2>/dev/null)" \
        ".answer == $expected"
}

# Prints the control packets that all boxes have sent.
count_packets() {
    for box in "${boxes[@]}"; do
        curl --silent --fail --noproxy '*' "$(jq --raw-output .url "$box/endpoint.json")/metrics"
    done | awk '/^kvmesh_control_sent_packets_total/ { count += $2 } END { print count }'
}

# A named template passes through the old boxes alone, and the mesh is quiet afterwards.
check_named_template() {
    local name packet_count
    stop_box new2
    stop_box new3
    print_text Dish 400 >recipes.txt
    name=$(run_on new new1 template name recipes.txt --yes --json | jq --raw-output .name)
    sleep 10
    stop_box new1
    start_box new new2
    wait_until has_json new2 '.text != null' template show "$name"
    echo "ok: old boxes forward a named template"
    start_box new new1
    start_box new new3
    run_on new new1 template remove "$name" --yes >/dev/null
    wait_until has_json new2 "all(.name != \"$name\")" template list --named
    sleep $catalog_delay_s
    packet_count=$(count_packets)
    sleep $catalog_delay_s
    assert_json "idle packets in $catalog_delay_s s" $(($(count_packets) - packet_count)) '. < 60'
}

for index in "${!boxes[@]}"; do
    addresses[${boxes[index]}]=$(print_address $((index + 1)))
done
run_on old old1 init >/dev/null
run_on new old1 init --restore old.key >/dev/null
run_on old old1 invite old-invitation --join-address "${addresses[old1]}" >/dev/null
run_on new old1 invite new-invitation --join-address "${addresses[new1]}" >/dev/null
# From the third box on, each takes the other release's invitation, and joins through its box.
invitations=(old old new old new old)
for index in "${!boxes[@]}"; do
    box=${boxes[index]}
    run_on "${box%?}" "$box" join "${invitations[index]}-invitation" --label "$box" --keep-invitation >/dev/null
    start_box "${box%?}" "$box"
done
check_all_boxes "every box lists all" 'length == 6' members
run_on new old1 invite --close old-invitation --yes >/dev/null
run_on new new1 invite --close new-invitation --yes >/dev/null
check_all_boxes "closures spread" 'map(select(.is_invitation_closed)) | length == 6' members

check_edits old new1
# The new program edits only through a box that retains revisions.
if ! is_old_before_0_5; then
    check_edits new old1
fi
check_edits new new1
if is_old_before_0_5; then
    run_on old old1 template rollback house --yes >/dev/null 2>&1 && fail_test "the old program rolled back without the history"
    check_text "the old program refuses to undo the new one's rollback" "second text, by the new program through new1"
fi
run_on new new1 template rollback house --yes >/dev/null 2>&1
check_text "the new program undoes its rollback" "third text"

wait_until has_json old2 'any(.neighbors[]; .label == "new2")' status
# A release before 0.5.0 cannot give the two signatures that the new one requires.
check_computation old2 Hall
sleep $catalog_delay_s
if is_old_before_0_5; then
    assert_json "new2 computes too" "$(ask_shared_text new2 Hall)" ".answer == $expected_answer and .kvmesh.fetched_tokens == 0"
fi
expected_hall_answer=$expected_answer
check_computation new2 Shed
if is_old_before_0_5; then
    check_fetch old2 Shed
else
    # In so small a mesh, old2 may have computed the state as its verifier.
    sleep $catalog_delay_s
    assert_json "old2 reuses the state" "$(ask_shared_text old2 Shed)" \
        ".answer == $expected_answer and .kvmesh.computed_tokens < $sentence_count"
fi
check_published_answer old old1 new new3
check_published_answer new new1 old old3
check_named_template
for release in old new; do
    assert_json "the building view of ${release}1" \
        "$(run_on $release ${release}1 status --building --json | jq --compact-output '[.boxes[].report.version]')" \
        "unique == ([\"$(print_version old)\", \"$(print_version new)\"] | unique)"
done

stop_box new2
new2 relabel renamed --invitation old-invitation >/dev/null
start_box new new2
check_all_boxes "a new label spreads" 'any(.label == "renamed")' members

boxes=(old1 new1 old2 new2)
run_on new new1 revoke old3 --yes >/dev/null 2>&1
run_on old old1 revoke new3 --yes >/dev/null 2>&1
check_all_boxes "revocations spread in both directions" 'length == 4' members
run_on new old1 invite --close old-invitation --yes >/dev/null
check_all_boxes "a later closure readmits no revoked box" 'length == 4' members

stop_box new2
start_box old new2
assert_json "new2 answers after a downgrade" "$(ask_box new2 "$(<Shed.txt)")" ".answer == $expected_answer"
stop_box old2
start_box new old2
expected_answer=$expected_hall_answer
if is_old_before_0_5; then
    # The new release recomputes those block files, while idle or for this prompt. It uses those of 0.5.0 at once.
    assert_json "old2 answers after an upgrade" "$(ask_box old2 "$(<Hall.txt)")" ".answer == $expected_answer"
    assert_json "old2 has recomputed its blocks" "$(old2 status --json)" \
        '.node | .audited_block_count > 0 and .failed_audit_count == 0'
fi
check_cache_hit old2 Hall
if is_old_before_0_5; then
    # Only two boxes run the new release here, and the others would discard the replaced text.
    echo "refused text" >house.txt
    run_on new old2 template publish house.txt --yes 2>refusal.txt && fail_test "an edit was confirmed by boxes without revisions"
    grep "only 2 of the 3 required boxes" refusal.txt || fail_test "the refusal has another cause: $(<refusal.txt)"
    check_text "an edit needs three upgraded boxes" "third text"
    stop_box new2
    start_box new new2
fi
check_edits new old2
