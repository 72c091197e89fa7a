# shellcheck shell=bash
# Functions for the tests of a mesh whose boxes run two releases, with the stand-in engine.
# The script that sources this has the arguments OLD_PROGRAM and NEW_PROGRAM, and sets `boxes` and `kept_name`.
# shellcheck disable=SC2154

# shellcheck source=packaging/tests/main-job.sh
source "$(dirname "$0")/main-job.sh"
declare -A programs=([old]=$(realpath "$1") [new]=$(realpath "$2"))
declare -A releases=() process_ids=() client_ids=() addresses=()
HOME=$(mktemp -d)
cd "$HOME" || exit
trap 'rm -f ./*.load; kill "${process_ids[@]}" || true; wait; rm -rf "$HOME"' EXIT
printf '[lab.stand_in]\ndecode_time_s = 0.0\n' >kvmesh.toml
export KVMESH_CONFIG=$HOME/kvmesh.toml KVMESH_OPERATOR_KEY=$HOME/operator.key

# Usage: run_on BOX ARGUMENT... Runs the program of the box's release.
run_on() {
    KVMESH_DATA_DIRECTORY=$1 "${programs[${releases[$1]}]}" "${@:2}"
}

# Like run_on, but prints the warnings only after a failure.
change_on() {
    run_on "$@" 2>warnings.txt || fail_test "$*: $(<warnings.txt)"
}

# Usage: start_box RELEASE BOX
start_box() {
    "${programs[$1]}" serve --data-directory "$2" --log-level error \
        --http-address 127.0.0.1:0 --mesh-address "${addresses[$2]}" &
    process_ids[$2]=$!
    releases[$2]=$1
    wait_until jq --exit-status ".pid == $!" "$2/endpoint.json"
    wait_until has_json "$2" '.node != null' status
}

stop_box() {
    kill "${process_ids[$1]}"
    wait "${process_ids[$1]}"
    unset "process_ids[$1]"
}

# Usage: has_json BOX FILTER ARGUMENT...
has_json() {
    run_on "$1" "${@:3}" --json | jq --exit-status "$2"
}

# Usage: check_all_boxes DESCRIPTION FILTER ARGUMENT...
check_all_boxes() {
    for box in "${boxes[@]}"; do
        wait_until has_json "$box" "${@:2}"
    done
    echo "ok: $1"
}

# Usage: publish_text BOX NAME TEXT OPTION...
publish_text() {
    echo "$3" >"$2.txt"
    change_on "$1" template publish "$2.txt" --yes "${@:4}" >/dev/null
}

# Usage: name_text BOX TITLE. Prints the name.
name_text() {
    print_text "$2" 20 >"$2.txt"
    change_on "$1" template name "$2.txt" --yes --json | jq --exit-status --raw-output .name
}

# Usage: ask_template BOX NAME
ask_template() {
    run_on "$1" ask --json --max-tokens 8 --template "$2" "Which one is open?" 2>/dev/null |
        jq --compact-output '.answer // .'
}

# Asks the box about a published and a named template in turn, and logs each answer with its wait.
start_client() {
    touch "$1.load"
    while [ -e "$1.load" ]; do
        for name in rules "$kept_name"; do
            local start_time=$SECONDS answer
            answer=$(ask_template "$1" "$name" || true)
            echo "$1 ${releases[$1]} $((SECONDS - start_time)) $name $answer" >>answers.log
        done
        sleep 0.5
    done &
    client_ids[$1]=$!
}

stop_client() {
    rm "$1.load"
    wait "${client_ids[$1]}"
}

upgrade_box() {
    stop_client "$1"
    stop_box "$1"
    start_box new "$1"
    start_client "$1"
    sleep 5
    echo "ok: $1 is upgraded"
}

# Starts `boxes` and `revoked_boxes` with the old release, and admits them.
start_old_mesh() {
    all_boxes=("${boxes[@]}" "${revoked_boxes[@]}")
    for index in "${!all_boxes[@]}"; do
        addresses[${all_boxes[index]}]=$(print_address $((index + 1)))
        releases[${all_boxes[index]}]=old
    done
    run_on box1 init >/dev/null
    run_on box1 invite invitation --join-address "${addresses[box1]}" --join-address "${addresses[box8]}" >/dev/null
    for box in "${all_boxes[@]}"; do
        run_on "$box" join invitation --label "$box" --keep-invitation >/dev/null
        start_box old "$box"
    done
    check_all_boxes "every box lists all" 'length == 10' members
    run_on box1 invite --close invitation --yes >/dev/null
}

start_all_clients() {
    expected_answers=$(printf '%s %s\n' "$kept_name" "$(ask_template box1 "$kept_name")" rules "$(ask_template box1 rules)" | sort)
    for box in "${boxes[@]}"; do
        start_client "$box"
    done
}

stop_clients_and_check_answers() {
    for box in "${boxes[@]}"; do
        stop_client "$box"
    done
    assert_equal "every prompt has its answer" "$expected_answers" "$(cut --delimiter ' ' --fields 4- answers.log | sort --unique)"
    assert_equal "every box has answered with both releases" 16 "$(cut --delimiter ' ' --fields 1,2 answers.log | sort --unique | wc --lines)"
    awk '{ count += 1; if ($3 > 2) slow += 1; if ($3 > max) max = $3 }
        END { printf "%d prompts, of which %d took over 2 s, and the slowest %d s\n", count, slow, max }' answers.log
}
