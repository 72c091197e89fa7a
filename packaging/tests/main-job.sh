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

# Usage: ask_shared_text BOX NOUN
ask_shared_text() {
    print_text "$2" "$sentence_count" >"$2.txt"
    wait_until has_neighbor "$1"
    "$1" template share "$2.txt" --yes >/dev/null 2>&1
    ask_box "$1" "$(<"$2.txt")"
}

# Usage: check_computation BOX NOUN. Sets `expected_answer`.
check_computation() {
    local computed
    computed=$(ask_shared_text "$1" "$2")
    assert_json "$1 computes" "$computed" '.answer != "" and .kvmesh.fetched_tokens == 0'
    expected_answer=$(jq .answer <<<"$computed")
}

# Usage: check_fetch BOX NOUN, after check_computation. BOX must be too slow to compute its own copy first.
check_fetch() {
    sleep $catalog_delay_s
    assert_json "$1 fetches" "$(ask_shared_text "$1" "$2")" ".answer == $expected_answer and .kvmesh.fetched_tokens > 0"
}

# Usage: check_verification ORIGIN VERIFIER NOUN. In a mesh of two, each box computes the other's texts while idle.
check_verification() {
    check_computation "$1" "$3"
    sleep $catalog_delay_s
    assert_json "$2 has computed in advance" "$(ask_shared_text "$2" "$3")" \
        ".answer == $expected_answer and .kvmesh.local_tokens > $sentence_tokens"
}

# Usage: check_cache_hit BOX NOUN, after check_computation with that NOUN.
check_cache_hit() {
    assert_json "$1 has the state" "$(ask_box "$1" "$(<"$2.txt")")" \
        ".answer == $expected_answer and .kvmesh.local_tokens > ($sentence_tokens - 1) * $sentence_count"
}
