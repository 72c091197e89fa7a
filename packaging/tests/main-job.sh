# shellcheck shell=bash
# Functions for the package tests. A box is a function that runs kvmesh with the box's directory.

# Emulated CPUs need a longer timeout and a shorter text.
timeout_s=${KVMESH_TEST_TIMEOUT_S:-300}
sentence_count=${KVMESH_TEST_SENTENCE_COUNT:-80}
sentence_tokens=8
# New blocks reach the neighbors' catalogs within this time.
catalog_delay_s=30

fail_test() {
    echo "FAILED: $*" >&2
    exit 1
}

assert_equal() {
    [ "$2" = "$3" ] || fail_test "$1: expected $2, actual $3"
    echo "ok: $1"
}

# Usage: assert_json DESCRIPTION JSON FILTER
assert_json() {
    assert_equal "$1 in $2" true "$(jq "$3" <<<"$2")"
}

wait_until() {
    local deadline=$((SECONDS + timeout_s))
    until "$@" >/dev/null 2>&1; do
        [ $SECONDS -lt $deadline ] || fail_test "timeout of $timeout_s s for: $*"
        sleep 0.5
    done
}

# Usage: print_address INDEX. The process ID makes the loopback address unique on this machine.
print_address() {
    echo "127.$((100 + $$ / 65536)).$(($$ / 256 % 256)).$1:$((20000 + $$ % 256))"
}

# Usage: print_text NOUN SENTENCE_COUNT
print_text() {
    seq --separator ' ' --format "$1 %g is open." 100 $((99 + $2))
}

ask_box() {
    "$1" ask --json --max-tokens 8 --system "$2" "Which one is open?"
}

has_neighbor() {
    "$1" status --json | jq --exit-status 'any(.neighbors[]; .is_reachable)'
}

# Usage: check_fetch HOLDER REQUESTER NOUN. Sets `expected_answer`.
check_fetch() {
    local text computed fetched
    print_text "$3" "$sentence_count" >"$3.txt"
    text=$(<"$3.txt")
    for box in "$1" "$2"; do
        wait_until has_neighbor "$box"
        "$box" template share "$3.txt" --yes >/dev/null 2>&1
    done
    computed=$(ask_box "$1" "$text")
    assert_json "$1 computes" "$computed" '.answer != "" and .kvmesh.fetched_tokens == 0'
    expected_answer=$(jq .answer <<<"$computed")
    sleep $catalog_delay_s
    fetched=$(ask_box "$2" "$text")
    assert_json "$2 fetches" "$fetched" ".answer == $expected_answer and .kvmesh.fetched_tokens > 0"
}

# Usage: check_cache_hit BOX NOUN, after check_fetch with that NOUN.
check_cache_hit() {
    assert_json "$1 has the state" "$(ask_box "$1" "$(<"$2.txt")")" \
        ".answer == $expected_answer and .kvmesh.local_tokens > ($sentence_tokens - 1) * $sentence_count"
}
