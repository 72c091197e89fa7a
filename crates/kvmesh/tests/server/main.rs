//! Tests of real `kvmesh` processes with the stand-in engine, on loopback.

mod access;
mod adoption;
mod apis;
mod ask;
mod bad_input;
mod building_view;
mod card;
mod client_profiles;
mod commands;
#[path = "../common/mod.rs"]
mod common;
mod concurrent_edits;
mod confirmed_changes;
mod connections;
mod conversations;
mod currency;
mod doctor;
mod enrolment;
mod failures;
mod file_errors;
mod harness;
mod known_faults;
mod limits;
mod named_templates;
mod operator_commands;
mod quorum;
mod request_fields;
mod shared_texts;
mod signals;
mod structured_output;
mod template_races;
mod tls;
mod trust;
mod user_input;
mod waits;
mod zones;
