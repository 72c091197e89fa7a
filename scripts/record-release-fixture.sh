#!/usr/bin/env bash
# Records the files that a release writes, and its output on them, for the compatibility test.
# Usage: scripts/record-release-fixture.sh BINARY MODEL_FILE. Run it once per release. Needs jq.
set -euo pipefail
binary=$(realpath "$1")
model_path=$(realpath "$2")
fixture_directory=$(dirname "$0")/../crates/kvmesh/tests/compatibility/$("$binary" --version | cut -d' ' -f2)
mkdir "$fixture_directory"
cd "$fixture_directory"
export KVMESH_OPERATOR_KEY=operator.key
process_ids=()
trap stop_boxes EXIT

run_on() {
    KVMESH_CONFIG=$1.toml "$binary" "${@:2}"
}

wait_until() {
    for _ in {1..300}; do
        "$@" >/dev/null 2>&1 && return
        sleep 0.2
    done
    echo "error: timeout of 60 s for: $*" >&2
    exit 1
}

start_boxes() {
    for name in "$@"; do
        KVMESH_CONFIG=$name.toml "$binary" serve --log-level warn &
        process_ids+=($!)
        wait_until run_on "$name" status
    done
}

stop_boxes() {
    [ ${#process_ids[@]} = 0 ] || kill "${process_ids[@]}"
    wait
    process_ids=()
}

# Sets every key of the box's configuration. The compact stand-in keeps the blocks small.
write_config() {
    cat >"$1.toml" <<CONFIG
data_directory = "$1"

[model]
name = "assistant"
context_tokens = 4096
thread_count = 2
state_format = "q8_0"
default_temperature = 0.0
follow_rollouts = true

[cache]
budget_bytes = 100000000
reuse_pasted_templates = false

[http]
listen_address = "127.0.0.1:0"
api_key = "the-api-key-of-the-fixture"
plain_networks = ["192.0.2.0/24"]
allowed_origins = ["https://chat.example"]
allowed_hosts = ["box.example"]
queue_capacity = 8

[mesh]
listen_address = "$2:21436"
join_addresses = ["127.86.0.1:21436"]
sharing = true
neighbor_count = 12

[lab.stand_in]
prefill_tokens_per_s = 43.0
decode_time_s = 0.0
is_compact = true
CONFIG
}

print_text() {
    seq --separator ' ' --format "$1%g" "$2"
}

has_json() {
    run_on "$2" "${@:3}" --json | jq --exit-status "$1"
}

publish_template() {
    print_text "$2" "$3" >template.txt
    run_on office template publish template.txt --name "$1" --yes "${@:4}"
    rm template.txt
}

# Omits what does not depend on the files.
record_command() {
    run_on "$@" --json | jq --compact-output \
        '{box: $ARGS.positional[0], arguments: $ARGS.positional[1:], output: del(.prefill_time_s?, .kvmesh_wait?, .kvmesh?.is_template_current?)}' \
        --args -- "$@" >>commands.jsonl
}

ask_questions() {
    local ask=(ask --max-tokens 4 "$2")
    "$1" standalone "${ask[@]}" --system "$(print_text diary 300)"
    "$1" office "${ask[@]}" --template house
    "$1" flat "${ask[@]}" --template house
    "$1" flat "${ask[@]}" --system "$(print_text recipe 300)"
    "$1" flat "${ask[@]}" --system "$(print_text devices 300)"
}

write_config office 127.86.0.1
write_config flat 127.86.0.2
write_config revoked 127.86.0.3
write_config standalone 127.86.0.4
# A rollout changes only a key that the box's file lacks.
sed --in-place '/^neighbor_count/d' flat.toml
"$binary" init
for invitation in closed-invitation open-invitation; do
    "$binary" invite $invitation --join-address 127.86.0.1:21436
done
for name in office flat revoked; do
    run_on $name join closed-invitation --label $name --keep-invitation
done
start_boxes office flat revoked standalone
wait_until has_json 'length == 3' office members
run_on office invite --close closed-invitation --yes
run_on office revoke revoked --yes
publish_template house old 20
publish_template house rule 520
publish_template garden plant 20
run_on office template remove garden --yes
publish_template laundry washer 20
publish_template laundry dryer 20 --stage
run_on office rollout config mesh.neighbor_count=16 --wave-time 1 --yes
wait_until test -e flat/rollout-state/selections
wait_until has_json '.node != null' flat status
mkdir homes
for home in first second; do
    jq --null-input --arg text "$(print_text client 40)" --arg home $home \
        '{model: "house", messages: [{role: "system", content: "\($text)\n\n\($home) home"}]}' >homes/$home.json
done
run_on office client publish assistant homes --distinct-homes --yes
rm -r homes
print_text recipe 300 >recipes.txt
run_on flat template share recipes.txt --yes
print_text chore 20 >chores.txt
run_on flat template name chores.txt --yes
rm recipes.txt chores.txt
# A system text that recurs is saved for rebuilding.
ask_questions run_on "First question"
ask_questions run_on "First question"
# Lets the boxes become neighbors, and save the blocks of the templates.
sleep 30
stop_boxes
rm -r revoked revoked.toml

# Only the real model's blocks and their key are kept. A token takes up to 23 KB, so the texts are short.
real_model_directory=$(mktemp -d)
pushd "$real_model_directory" >/dev/null
write_config office 127.86.0.1
sed --in-place --expression '/^state_format/d' \
    --expression '/^\[lab/,$d' --expression '/^\[model/a path = "model.gguf"' office.toml
ln --symbolic "$model_path" model.gguf
"$binary" init
"$binary" invite invitation --join-address 127.86.0.1:21436
run_on office join invitation --label office
start_boxes office
# State is saved in slices of 16 tokens.
house_text="The door is red. The bins are collected on Tuesday, and the gate closes at ten."
printf %s "$house_text" >house.txt
run_on office template publish house.txt --yes
run_on office ask --max-tokens 1 "Hello" \
    --system "$house_text The cat is called Oscar, and he sleeps all day on the sofa in the kitchen."
wait_until has_json '.node | .shared_block_count > 0 and .private_block_count > 0' office status
stop_boxes
popd >/dev/null
mkdir real-model
mv "$real_model_directory/office/blocks" "$real_model_directory/office/keys" real-model
# The test asks another question, so it can use only the private block that ends with the system text.
find real-model/blocks -name '*-private-*' | sort --version-sort | tail --lines +2 | xargs --no-run-if-empty rm
rm -r "$real_model_directory"

# The recorded commands run on a copy, so that the fixture does not contain their blocks.
snapshot_directory=$(mktemp -d)
cp -a . "$snapshot_directory"
output_path=$PWD/commands.jsonl
cd "$snapshot_directory"
start_boxes office flat standalone
ask_questions record_command "Second question"
record_command flat template show house
for name in office flat; do
    record_command $name members
    record_command $name template list
    record_command $name client list
    record_command $name template show laundry
done
stop_boxes
mv commands.jsonl "$output_path"
rm -r "$snapshot_directory"
