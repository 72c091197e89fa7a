//! Fuzz targets. `fuzz/run` drives them with libFuzzer, and `cargo test -p kvmesh-fuzz` replays
//! and mutates their seeds. A target panics if the product does, or if it breaks a property.

mod http;
pub mod json_mutator;
mod message_mutator;
mod simulated_mesh;
mod targets;

pub use targets::mesh::list_intercepted_subjects;
use targets::{answer, files, formats, llama, member, mesh, requests};

pub struct Target {
    pub name: &'static str,
    pub run: fn(&[u8]),
    /// Whether inputs contain JSON, for [`json_mutator`].
    pub has_json: bool,
}

const fn define_target(name: &'static str, run: fn(&[u8]), has_json: bool) -> Target {
    Target {
        name,
        run,
        has_json,
    }
}

/// Those whose name starts with `real_` need the model of `scripts/get-model.sh`.
pub const TARGETS: &[Target] = &[
    define_target("answer_text", answer::check_answer_text, true),
    define_target("block_file", formats::check_block_file, false),
    define_target("chat_messages", llama::check_chat_messages, true),
    define_target("chat_template", llama::check_chat_template, false),
    define_target("configuration", files::check_configuration, false),
    define_target("http_requests", requests::check_requests, true),
    define_target("local_files", files::check_local_files, false),
    define_target("member_traffic", member::check_member_traffic, false),
    define_target("messages", mesh::check_mutated_messages, false),
    define_target("packets", mesh::check_mutated_packets, false),
    define_target("real_json_schema", llama::check_json_schema, true),
    define_target("real_tokenizer", llama::check_tokenizer, false),
    define_target("records", formats::check_records, false),
    define_target("state_layout", llama::check_state_layout, false),
    define_target("summary_updates", formats::check_summary_updates, false),
    define_target("workload", formats::check_workload, true),
];
