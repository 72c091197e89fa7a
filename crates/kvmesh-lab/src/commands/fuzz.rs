//! `fuzz`: simulate many random workloads with random faults.

use std::num::NonZero;
use std::ops::Range;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use clap::Args;
use parking_lot::Mutex;

use super::PolicyOptions;
use super::outcome::{
    print_case_counts, print_counts, print_failures, to_exit_code, write_failed_case,
};
use crate::checker::{CaseCounts, WorstDelays};
use crate::files::{create_directory, read_text_file};
use crate::fuzz::{
    Case, FaultCounts, FuzzOutcome, count_faults, generate_case, generate_client_case,
    generate_collusion_case, generate_estate_case, generate_rollout_case, run_case,
};
use crate::links::Routing;

#[derive(Args)]
pub struct FuzzOptions {
    /// The seeds to run, END excluded
    #[arg(long, value_name = "START..END", value_parser = parse_seed_range)]
    #[arg(required_unless_present = "case_paths")]
    seeds: Option<Range<u64>>,
    /// Saved cases to run instead of seeds
    #[arg(long = "case", value_name = "FILE", num_args = 1.., conflicts_with_all = ["seeds", "node_count"])]
    case_paths: Vec<PathBuf>,
    /// The number of nodes [default: 3 to 48, by seed]
    #[arg(long = "nodes", value_name = "COUNT", value_parser = clap::value_parser!(u16).range(3..))]
    node_count: Option<u16>,
    /// Makes two nodes dishonest in each seed that may revoke one; a node's answers then count only
    /// once it has the revocation
    #[arg(long = "collusion", conflicts_with = "case_paths")]
    has_collusion: bool,
    /// Makes each seed an estate of two to four small zones
    #[arg(long = "estate", conflicts_with_all = ["case_paths", "has_collusion"])]
    is_estate: bool,
    /// Spreads a rollout's file in each seed, and makes every third an estate
    #[arg(long = "rollout", conflicts_with_all = ["case_paths", "has_collusion", "is_estate"])]
    has_rollout: bool,
    /// Adds a client profile, its edits and its households' prompts to each seed
    #[arg(long = "clients", conflicts_with_all = ["case_paths", "has_collusion", "is_estate", "has_rollout"])]
    has_clients: bool,
    /// The number of seeds to run at once
    #[arg(long = "jobs", value_name = "COUNT", default_value = "1")]
    job_count: NonZero<usize>,
    /// Receives SEED.case.jsonl and SEED.trace.jsonl of each seed with a violation
    #[arg(long, value_name = "DIRECTORY")]
    output_directory: Option<PathBuf>,
    /// What it costs the radios to find routes
    #[arg(long, value_enum, default_value_t)]
    routing: Routing,
    #[command(flatten)]
    policy_options: PolicyOptions,
}

#[derive(Default)]
struct Totals {
    run_count: usize,
    failed_names: Vec<String>,
    fault_counts: FaultCounts,
    case_counts: CaseCounts,
    worst_delays: WorstDelays,
}

pub fn fuzz_seeds(options: FuzzOptions) -> Result<ExitCode> {
    if let Some(directory) = &options.output_directory {
        create_directory(directory)?;
    }
    let mut saved_cases = Vec::new();
    for path in &options.case_paths {
        let content = read_text_file(path)?;
        Case::parse(&content).with_context(|| format!("invalid case {}", path.display()))?;
        let name = path.file_prefix().unwrap_or_default().display().to_string();
        saved_cases.push((name, content));
    }
    let generate_content = if options.has_collusion {
        generate_collusion_case
    } else if options.has_rollout {
        generate_rollout_case
    } else if options.has_clients {
        generate_client_case
    } else if options.is_estate {
        generate_estate_case
    } else {
        generate_case
    };
    let generated_cases = (options.seeds.clone().into_iter().flatten()).map(|seed| {
        (
            seed.to_string(),
            generate_content(seed, options.node_count.map(usize::from)),
        )
    });
    let remaining_cases = Mutex::new(generated_cases.chain(saved_cases));
    let totals = Mutex::new(Totals::default());
    let run_job = || {
        for (name, content) in std::iter::from_fn(|| remaining_cases.lock().next()) {
            totals.lock().run_count += 1;
            let failures = match run_named_case(&options, &name, &content) {
                Ok((case, outcome)) => {
                    totals.lock().add_outcome(&name, &case, &outcome);
                    if options.node_count.is_some() || options.seeds.is_none() {
                        println!("seed {name}: worst delays: {}", outcome.worst_delays);
                    }
                    outcome.failures
                }
                Err(error) => vec![format!("error: {error:#}")],
            };
            print_failures(&format!("seed {name}: "), &failures);
            if !failures.is_empty() {
                totals.lock().failed_names.push(name);
            }
        }
    };
    std::thread::scope(|scope| {
        for _ in 0..options.job_count.get() {
            scope.spawn(run_job);
        }
    });
    let mut totals = totals.into_inner();
    (totals.failed_names).sort_by_key(|name| (name.len(), name.clone()));
    print_counts("injected faults", &totals.fault_counts);
    print_case_counts(&totals.case_counts);
    println!("worst delays: {}", totals.worst_delays);
    println!(
        "{} seeds, {} failed seeds: [{}]",
        totals.run_count,
        totals.failed_names.len(),
        totals.failed_names.join(", "),
    );
    Ok(to_exit_code(totals.failed_names.is_empty()))
}

fn run_named_case(options: &FuzzOptions, name: &str, content: &str) -> Result<(Case, FuzzOutcome)> {
    let case = Case::parse(content)?;
    let mut settings = (options.policy_options).create_settings(
        case.workload.scenario.clone(),
        kvmesh::config::DEFAULT_MESH_PORT,
    )?;
    settings.routing = options.routing;
    let result = run_case(&case, &settings);
    if let Some(directory) = &options.output_directory
        && !result
            .as_ref()
            .is_ok_and(|outcome| outcome.failures.is_empty())
    {
        write_failed_case(directory, name, content, result.as_ref().ok())?;
    }
    Ok((case, result?))
}

impl Totals {
    fn add_outcome(&mut self, name: &str, case: &Case, outcome: &FuzzOutcome) {
        self.worst_delays
            .merge(&outcome.worst_delays, &format!("seed {name}, "));
        add_counts(&mut self.fault_counts, &count_faults(case));
        add_counts(&mut self.case_counts, &outcome.case_counts);
    }
}

fn add_counts(totals: &mut CaseCounts, counts: &CaseCounts) {
    for (name, count) in counts {
        *totals.entry(name).or_default() += count;
    }
}

fn parse_seed_range(text: &str) -> Result<Range<u64>> {
    let (start, end) = text
        .split_once("..")
        .context("expected START..END, such as 0..100")?;
    let seeds = start.parse()?..end.parse()?;
    ensure!(!seeds.is_empty(), "START must be less than END");
    Ok(seeds)
}
