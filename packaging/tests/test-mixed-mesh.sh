#!/usr/bin/env bash
# Upgrades a loaded mesh of 0.7.0 one box at a time, by the changelog's steps, with the stand-in engine.
# Usage: packaging/tests/test-mixed-mesh.sh OLD_PROGRAM NEW_PROGRAM. Needs jq, curl and about eight minutes.
set -euo pipefail
# shellcheck source=packaging/tests/two-releases.sh
source "$(dirname "$0")/two-releases.sh"
boxes=(box1 box2 box3 box4 box5 box6 box7 box8)
# The first is revoked before the upgrade, and the second during it.
revoked_boxes=(early late)

# Usage: print_texts BOX NAME VERSION... Prints the texts that were in effect at those versions.
print_texts() {
    for version in "${@:3}"; do
        run_on "$1" template show "$2" --at "$version"
    done
}

has_same_revisions() {
    [ "$(print_texts "$1" house 1 2 3)" = "$house_revisions" ]
}

count_packets() {
    for box in "${boxes[@]}"; do
        curl --silent --fail --noproxy '*' "$(jq --raw-output .url "$box/endpoint.json")/metrics"
    done | awk '/^kvmesh_control_sent_packets_total/ { count += $2 } END { print count }'
}

is_mesh_idle() {
    local packet_count
    packet_count=$(count_packets)
    sleep $catalog_delay_s
    [ $(($(count_packets) - packet_count)) -lt 80 ]
}

start_old_mesh

publish_text box1 rules "$(print_text Hall 40)"
for text in first second third; do
    publish_text box1 house "$text text"
done
publish_text box1 draft "text in effect"
publish_text box1 draft "staged text" --stage
publish_text box1 notice "removed text"
change_on box1 template remove notice --yes >/dev/null
kept_name=$(name_text box2 Dish)
withdrawn_name=$(name_text box3 Tool)
change_on box3 template withdraw "$withdrawn_name" >/dev/null
late_withdrawn_name=$(name_text box7 Book)
change_on box1 revoke early --yes >/dev/null
check_all_boxes "the old mesh has its changes" 'length == 9' members
house_revisions=$(print_texts box1 house 1 2 3)
start_all_clients

upgrade_box box1
upgrade_box box2
# The upgraded boxes have imported this name, and learn of its withdrawal only with a later upgrade.
change_on box7 template withdraw "$late_withdrawn_name" >/dev/null
for box in box3 box4 box5; do
    upgrade_box "$box"
done
assert_json "the first quorum" "$(change_on box1 quorum update --yes --json)" '.sets[0].members | length == 5'

# Each change of the operator is repeated through a box of the old release.
publish_text box1 house "fourth text"
grep --quiet "still run 0.7.0" warnings.txt || fail_test "no warning of old boxes in: $(<warnings.txt)"
assert_json "an old box sees no new one" "$(run_on box8 template show house --json)" '.text == "third text"'
publish_text box8 house "fourth text"
late_id=$(run_on box1 members --json | jq --raw-output '.[] | select(.label == "late").id')
for box in box1 box8; do
    change_on "$box" revoke "$late_id" --yes >/dev/null
done
wait_until has_json box6 'length == 8' members
new_side_name=$(name_text box4 Plant)
old_side_name=$(name_text box6 Room)

for box in box6 box7 box8; do
    upgrade_box "$box"
done
assert_json "the whole quorum" "$(change_on box1 quorum update --yes --json)" '.sets[0].members | length == 8'
stop_clients_and_check_answers

check_all_boxes "the edit is in effect" '.text == "fourth text"' template show house
check_all_boxes "the staged text stays" '.text == "text in effect" and .staged_text == "staged text"' template show draft
check_all_boxes "the removed template stays removed" 'all(.name != "notice")' template list
check_all_boxes "the names of both sides stay, and the withdrawn ones stay withdrawn" \
    "map(.name) as \$names | [\"$kept_name\", \"$new_side_name\", \"$old_side_name\"] - \$names == []
    and all(.name != \"$withdrawn_name\" and .name != \"$late_withdrawn_name\")" template list --named
check_all_boxes "both revocations stay" 'length == 8' members
for box in "${boxes[@]}"; do
    wait_until has_same_revisions "$box"
done
echo "ok: every box has the revisions"
change_on box8 template rollback notice --yes >/dev/null
check_all_boxes "a rollback restores a text of the old release" '.text == "removed text"' template show notice

for box in "${revoked_boxes[@]}"; do
    stop_box "$box"
    start_box new "$box"
done
sleep $catalog_delay_s
for box in "${revoked_boxes[@]}"; do
    assert_json "the revoked box $box gets no change" "$(run_on "$box" template list --json)" 'all(.name != "notice")'
    stop_box "$box"
done

# A box without records gets the imported entries from its peers.
stop_box box5
rm -r box5/records
start_box new box5
wait_until has_same_revisions box5
echo "ok: a blank card gets the revisions"

# The usage reports of the prompts can still be on their way.
wait_until is_mesh_idle
echo "ok: the mesh is idle"
