//! `fuzz`: simulate many random workloads with random faults.

use std::num::NonZero;
use std::ops::Range;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use clap::Args;
use parking_lot::Mutex;

use super::{PolicyOptions, VIOLATION_EXIT_CODE};
use crate::evidence::PromptOutcome;
use crate::fuzz::{FuzzOutcome, generate_workload, run_with_faults};
use crate::report::{write_file, write_trace};
use crate::workload::parse_workload;

/// Per seed. A limit across kinds could hide a rare kind behind a frequent one.
const MAX_PRINTED_FAILURES_PER_KIND: usize = 3;

#[derive(Args)]
pub struct FuzzOptions {
    /// The seeds to run, END excluded
    #[arg(long, value_name = "START..END", value_parser = parse_seed_range)]
    seeds: Range<u64>,
    /// The number of nodes [default: 3 to 48, by seed]
    #[arg(long = "nodes", value_name = "COUNT", value_parser = clap::value_parser!(u16).range(3..))]
    node_count: Option<u16>,
    /// The number of seeds to run at once
    #[arg(long = "jobs", value_name = "COUNT", default_value = "1")]
    job_count: NonZero<usize>,
    /// Receives SEED.workload.jsonl and SEED.trace.jsonl of each seed with a violation
    #[arg(long, value_name = "DIRECTORY")]
    output_directory: Option<PathBuf>,
    #[command(flatten)]
    policy_options: PolicyOptions,
}

#[derive(Default)]
struct Totals {
    failed_seeds: Vec<u64>,
    fault_count: usize,
    answer_count: usize,
    fetched_answer_count: usize,
}

pub fn fuzz_seeds(options: FuzzOptions) -> Result<ExitCode> {
    if let Some(directory) = &options.output_directory {
        super::run::create_directory(directory)?;
    }
    let remaining_seeds = Mutex::new(options.seeds.clone());
    let totals = Mutex::new(Totals::default());
    let run_job = || {
        for seed in std::iter::from_fn(|| remaining_seeds.lock().next()) {
            let failures = match run_seed(&options, seed) {
                Ok(outcome) => {
                    totals.lock().add_outcome(&outcome);
                    outcome.failures
                }
                Err(error) => vec![format!("Error: {error:#}")],
            };
            let kinds =
                failures.chunk_by(|left, right| left.split(':').next() == right.split(':').next());
            for failure in kinds.flat_map(|kind| kind.iter().take(MAX_PRINTED_FAILURES_PER_KIND)) {
                println!("seed {seed}: {failure}");
            }
            if !failures.is_empty() {
                totals.lock().failed_seeds.push(seed);
            }
        }
    };
    std::thread::scope(|scope| {
        for _ in 0..options.job_count.get() {
            scope.spawn(run_job);
        }
    });
    let mut totals = totals.into_inner();
    totals.failed_seeds.sort_unstable();
    println!(
        "{} seeds, {} faults, {} answers ({} with fetched state), {} failed seeds: {:?}",
        options.seeds.count(),
        totals.fault_count,
        totals.answer_count,
        totals.fetched_answer_count,
        totals.failed_seeds.len(),
        totals.failed_seeds,
    );
    Ok(ExitCode::from(if totals.failed_seeds.is_empty() {
        0
    } else {
        VIOLATION_EXIT_CODE
    }))
}

fn run_seed(options: &FuzzOptions, seed: u64) -> Result<FuzzOutcome> {
    let content = generate_workload(seed, options.node_count.map(usize::from));
    let workload = parse_workload(content.as_bytes())?;
    let settings = (options.policy_options)
        .create_settings(workload.scenario.clone(), kvmesh::config::DEFAULT_MESH_PORT)?;
    let outcome = run_with_faults(&workload, &settings, false)?;
    if let Some(directory) = options
        .output_directory
        .as_ref()
        .filter(|_| !outcome.failures.is_empty())
    {
        write_file(&directory.join(format!("{seed}.workload.jsonl")), content)?;
        write_trace(
            &outcome.evidence,
            &directory.join(format!("{seed}.trace.jsonl")),
        )?;
    }
    Ok(outcome)
}

impl Totals {
    fn add_outcome(&mut self, outcome: &FuzzOutcome) {
        self.fault_count += outcome.evidence.faults.len();
        for prompt in &outcome.evidence.prompts {
            if let PromptOutcome::Answered { sources, .. } = &prompt.outcome {
                self.answer_count += 1;
                self.fetched_answer_count += usize::from(sources.fetched_tokens > 0);
            }
        }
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
