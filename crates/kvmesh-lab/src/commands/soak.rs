//! `soak`: simulate days of use, and check what must not grow or drift.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::Args;

use super::PolicyOptions;
use super::outcome::{print_case_counts, print_failures, to_exit_code, write_failed_case};
use crate::fuzz::Case;
use crate::soak::{generate_soak_case, run_soak};

#[derive(Args)]
pub struct SoakOptions {
    /// The number of nodes
    #[arg(long = "nodes", value_name = "COUNT", default_value_t = 200)]
    #[arg(value_parser = clap::value_parser!(u16).range(6..=1000))]
    node_count: u16,
    /// The number of virtual days; growth is checked from 6 days on, and that of template histories from 24
    #[arg(long = "days", value_name = "COUNT", default_value_t = 7)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=360))]
    day_count: u32,
    /// Determines the links, prompts and faults
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Receives soak.case.jsonl and soak.trace.jsonl if a check fails
    #[arg(long, value_name = "DIRECTORY")]
    output_directory: Option<PathBuf>,
    #[command(flatten)]
    policy_options: PolicyOptions,
}

pub fn soak_mesh(options: SoakOptions) -> Result<ExitCode> {
    if let Some(directory) = &options.output_directory {
        crate::files::create_directory(directory)?;
    }
    let content = generate_soak_case(options.seed, options.node_count.into(), options.day_count);
    let case = Case::parse(&content)?;
    let settings = (options.policy_options).create_settings(
        case.workload.scenario.clone(),
        kvmesh::config::DEFAULT_MESH_PORT,
    )?;
    let (days, outcome) = run_soak(&case, &settings)?;
    println!(
        "| Day | Mean heap, KB | Largest heap, KB | State files, KB | Current state, KB | Flash writes, MB | Background compute | Control airtime |"
    );
    println!("| --- | --- | --- | --- | --- | --- | --- | --- |");
    for (day, number) in days.iter().zip(1..) {
        println!(
            "| {number} | {:.0} | {:.0} | {:.0} | {:.0} | {:.0} | {:.1} % | {:.2} % |",
            day.mean_heap_bytes / 1e3,
            day.max_heap_bytes / 1e3,
            day.mean_state_file_bytes / 1e3,
            day.mean_current_state_bytes / 1e3,
            day.written_bytes / 1e6,
            day.background_compute_share * 100.0,
            day.control_airtime_share * 100.0,
        );
    }
    print_case_counts(&outcome.case_counts);
    print_failures("", &outcome.failures);
    println!("{} violations", outcome.failures.len());
    if let Some(directory) = &options.output_directory
        && !outcome.failures.is_empty()
    {
        write_failed_case(directory, "soak", &content, Some(&outcome))?;
    }
    Ok(to_exit_code(outcome.failures.is_empty()))
}
