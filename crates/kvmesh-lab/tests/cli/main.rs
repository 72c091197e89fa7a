//! Runs the lab's binary as a user does.

mod baselines;
mod mesh;
mod profiles;
mod workloads;

use std::path::Path;
use std::process::{Command, Output};

use serde_json::Value;

fn create_lab_command(subcommand: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_kvmesh-lab"));
    command.arg(subcommand);
    command
}

fn assert_exit_code(output: &Output, expected_code: i32) {
    assert_eq!(
        output.status.code(),
        Some(expected_code),
        "stdout: {}\nstderr: {}",
        String::from_utf8_lossy(&output.stdout),
        String::from_utf8_lossy(&output.stderr),
    );
}

fn read_json(path: &Path) -> Value {
    serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap()
}
