#!/usr/bin/env bash
# Upgrades a loaded mesh of 0.8.0 one box at a time. After each box, both releases confirm changes.
# Usage: packaging/tests/test-rolling-upgrade.sh OLD_PROGRAM NEW_PROGRAM. Needs jq and a few minutes.
set -euo pipefail
# shellcheck source=packaging/tests/two-releases.sh
source "$(dirname "$0")/two-releases.sh"
boxes=(box1 box2 box3 box4 box5 box6 box7 box8)
revoked_boxes=(first second)
live_names=()
withdrawn_names=()
edit_count=0

# Usage: operate_box RELEASE BOX ARGUMENT... Each release has a computer of its own.
operate_box() {
    KVMESH_OPERATOR_KEY=$HOME/$1/operator.key KVMESH_DATA_DIRECTORY=$2 "${programs[$1]}" "${@:3}" --yes \
        >/dev/null 2>warnings.txt || fail_test "$*: $(<warnings.txt)"
}

# Usage: edit_house RELEASE BOX
edit_house() {
    edit_count=$((edit_count + 1))
    echo "text $edit_count" >house.txt
    operate_box "$1" "$2" template publish house.txt
    check_all_boxes "the $1 program edits through a box with the ${releases[$2]} one" \
        ".text == \"text $edit_count\"" template show house
}

check_names() {
    check_all_boxes "every box lists exactly the live names" \
        "map(.name | select(contains(\":\"))) | sort == $(jq --null-input --compact-output '$ARGS.positional | sort' --args "${live_names[@]}")" \
        template list --named
}

# A box must have a confirmed edit at its first answer after a start.
# Usage: check_missed_edit STOPPED_BOX RELEASE BOX
check_missed_edit() {
    stop_client "$1"
    stop_box "$1"
    echo "notice $edit_count" >notice.txt
    operate_box "$2" "$3" template publish notice.txt
    local ask=(ask --json --max-tokens 8 --template notice "Which one is open?") expected_answer
    expected_answer=$(run_on "$3" "${ask[@]}" 2>/dev/null | jq .answer)
    start_box "${releases[$1]}" "$1"
    assert_json "$1 has the edit that it missed" "$(run_on "$1" "${ask[@]}" 2>/dev/null)" \
        ".answer == $expected_answer and .kvmesh.is_template_current"
    start_client "$1"
}

start_old_mesh
publish_text box1 rules "$(print_text Hall 40)"
kept_name=$(name_text box2 Dish)
live_names=("$kept_name" "$(name_text first Lamp)" "$(name_text second Bike)")
mkdir old new
cp --recursive operator.key* new
KVMESH_OPERATOR_KEY=$HOME/old/operator.key "${programs[old]}" init --restore operator.key >/dev/null
check_names
start_all_clients

for index in "${!boxes[@]}"; do
    new_box=${boxes[index]}
    # This name is withdrawn by the other release.
    withdrawn_names+=("$(name_text "$new_box" "Tool$index")")
    upgrade_box "$new_box"
    change_on "$new_box" template withdraw "${withdrawn_names[-1]}" >/dev/null
    live_names+=("$(name_text "$new_box" "Plant$index")")
    edit_house new "$new_box"
    [ "$new_box" != box8 ] || break
    edit_house old box8
    edit_house new box8
    edit_house old "$new_box"
    case $new_box in
    box3) operate_box old box8 revoke first ;;
    box5) operate_box new box1 revoke second ;;
    box2 | box6)
        check_missed_edit box1 old box8
        edit_house new box1
        check_missed_edit box8 new box1
        ;;
    esac
    check_names
done
stop_clients_and_check_answers

check_names
check_all_boxes "both revocations stay" 'length == 8' members
check_all_boxes "no edit is flagged or lost" ".version == $edit_count" template show house
for box in "${boxes[@]}"; do
    assert_json "$box is current" "$(run_on "$box" ask --json --max-tokens 1 --template house Hello 2>/dev/null)" \
        .kvmesh.is_template_current
done
