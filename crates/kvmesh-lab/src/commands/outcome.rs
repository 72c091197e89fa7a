//! How commands report their checks: the exit status, the printed lines, and the files of a failed case.

use std::path::Path;
use std::process::ExitCode;

use anyhow::Result;

use crate::checker::CaseCounts;
use crate::files::write_file;
use crate::fuzz::FuzzOutcome;
use crate::report::write_trace;

const VIOLATION_EXIT_CODE: u8 = 1;
/// Per seed. A limit across kinds could hide a rare kind behind a frequent one.
const MAX_PRINTED_FAILURES_PER_KIND: usize = 3;

pub fn to_exit_code(has_passed: bool) -> ExitCode {
    ExitCode::from(if has_passed { 0 } else { VIOLATION_EXIT_CODE })
}

pub fn print_failures(prefix: &str, failures: &[String]) {
    let kinds = failures.chunk_by(|left, right| left.split(':').next() == right.split(':').next());
    for failure in kinds.flat_map(|kind| kind.iter().take(MAX_PRINTED_FAILURES_PER_KIND)) {
        println!("{prefix}{failure}");
    }
}

pub fn print_case_counts(case_counts: &CaseCounts) {
    print_counts("checked cases", case_counts);
}

pub fn print_counts(heading: &str, counts: &CaseCounts) {
    let counts: Vec<_> = (counts.iter())
        .map(|(name, count)| format!("{name} {count}"))
        .collect();
    println!("{heading}: {}", counts.join(", "));
}

pub fn write_failed_case(
    directory: &Path,
    name: &str,
    content: &str,
    outcome: Option<&FuzzOutcome>,
) -> Result<()> {
    write_file(&directory.join(format!("{name}.case.jsonl")), content)?;
    let trace_path = directory.join(format!("{name}.trace.jsonl"));
    outcome.map_or(Ok(()), |outcome| {
        write_trace(&outcome.evidence, &trace_path)
    })
}
