//! Fuzz targets. `fuzz/run` drives them with libFuzzer, and `cargo test -p kvmesh-fuzz` replays
//! and mutates their seeds. A target panics if the product does, or if it breaks a property.

mod http;
mod json_mutator;
mod message_mutator;
mod simulated_mesh;
mod targets;

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedMutRandom;

use json_mutator::replace_json_value;
use message_mutator::add_random_rules;
pub use targets::mesh::list_intercepted_subjects;
use targets::{
    answer, clients, codec, distribution, files, formats, grammar, llama, log, member, mesh,
    requests, storage,
};

type Mutator = fn(&[u8], &mut StdRng) -> Option<Vec<u8>>;

pub struct Target {
    pub name: &'static str,
    pub run: fn(&[u8]),
    /// A mutation that knows the structure of inputs, besides the fuzzer's byte mutations.
    pub mutate: Mutator,
}

const fn define_target(name: &'static str, run: fn(&[u8]), mutate: Mutator) -> Target {
    Target { name, run, mutate }
}

/// Those whose name starts with `real_` need the model of `scripts/get-model.sh`.
pub const TARGETS: &[Target] = &[
    define_target("answer_text", answer::check_answer_text, replace_json_value),
    define_target("block_file", formats::check_block_file, replace_byte),
    define_target("calibration", codec::check_calibration, replace_byte),
    define_target(
        "chat_messages",
        llama::check_chat_messages,
        replace_json_value,
    ),
    define_target("chat_template", llama::check_chat_template, replace_byte),
    define_target(
        "client_profiles",
        clients::check_client_profile,
        replace_json_value,
    ),
    define_target("coded_state", codec::check_coded_state, replace_byte),
    define_target("configuration", files::check_configuration, replace_byte),
    define_target(
        "configuration_edits",
        files::check_configuration_edits,
        replace_byte,
    ),
    define_target("grammar", grammar::check_grammar, replace_json_value),
    define_target(
        "http_requests",
        requests::check_requests,
        replace_json_value,
    ),
    define_target("local_files", files::check_local_files, replace_byte),
    define_target("log_entries", log::check_log_entries, replace_byte),
    define_target("log_sync", log::check_log_sync, replace_byte),
    define_target("member_traffic", member::check_member_traffic, replace_byte),
    define_target("messages", mesh::check_mutated_messages, add_random_rules),
    define_target("packets", mesh::check_mutated_packets, add_random_rules),
    define_target(
        "real_json_schema",
        llama::check_json_schema,
        replace_json_value,
    ),
    define_target("real_tokenizer", llama::check_tokenizer, replace_byte),
    define_target("records", formats::check_records, replace_byte),
    define_target(
        "rollout_files",
        distribution::check_file_traffic,
        replace_byte,
    ),
    define_target("state_layout", llama::check_state_layout, replace_byte),
    define_target(
        "stored_files",
        storage::check_stored_files,
        add_random_rules,
    ),
    define_target(
        "summary_updates",
        formats::check_summary_updates,
        replace_byte,
    ),
    define_target("workload", formats::check_workload, replace_json_value),
];

fn replace_byte(input: &[u8], rng: &mut StdRng) -> Option<Vec<u8>> {
    let mut mutant = input.to_vec();
    *mutant.choose_mut(rng)? = rng.random();
    Some(mutant)
}
