//! Checks that memory and files stay flat once the bounded tables have filled.

use super::DayReport;
use super::sample::NodeSample;
use crate::fuzz::Findings;

/// From the middle day to the last, the stable nodes' mean heap and state files may grow by this
/// share per day.
const MAX_DAILY_GROWTH: f64 = 0.02;
/// Sessions, recent texts, the usage table and advertisements level off within 4 days.
const MIN_DAY_COUNT_FOR_GROWTH: usize = 6;
/// A template's history fills in 8 days, and one compaction changes the files' size by up to 12 %.
const MIN_DAY_COUNT_FOR_STATE_FILE_GROWTH: usize = 24;

pub fn check_growth(days: &[DayReport], findings: &Findings) {
    let check_sizes = |kind, min_day_count, get_bytes: fn(&DayReport) -> f64| {
        if days.len() >= min_day_count {
            let sizes: Vec<f64> = days.iter().map(get_bytes).collect();
            let daily_growth = compute_daily_growth(&sizes);
            findings.check(kind, daily_growth <= MAX_DAILY_GROWTH, || {
                format!("{daily_growth:.3} per day; the limit is {MAX_DAILY_GROWTH}")
            });
        }
    };
    check_sizes("heap_growth", MIN_DAY_COUNT_FOR_GROWTH, |day| {
        day.mean_heap_bytes
    });
    check_sizes(
        "state_file_growth",
        MIN_DAY_COUNT_FOR_STATE_FILE_GROWTH,
        |day| day.mean_state_file_bytes,
    );
    check_sizes("current_state_growth", MIN_DAY_COUNT_FOR_GROWTH, |day| {
        day.mean_current_state_bytes
    });
}

/// A node rewrites a segment once half of it is outdated, which bounds the files on any day.
pub(super) fn check_record_files(day: u32, samples: &[NodeSample], findings: &Findings) {
    for (node, sample) in samples.iter().enumerate() {
        let limit_bytes = 2 * (sample.current_record_bytes + sample.history_bytes);
        findings.check("record_file_size", sample.record_file_bytes <= limit_bytes, || {
            format!(
                "node {node} has {} bytes of record files on day {day}; the limit is {limit_bytes}",
                sample.record_file_bytes
            )
        });
    }
}

/// As a share of the middle one of `sizes`, of which there are at least 3.
fn compute_daily_growth(sizes: &[f64]) -> f64 {
    let (middle_index, last_index) = (sizes.len() / 2, sizes.len() - 1);
    (sizes[last_index] / sizes[middle_index] - 1.0) / (last_index - middle_index) as f64
}

#[test]
fn growth_counts_from_the_middle_day() {
    assert_eq!(
        compute_daily_growth(&[1.0, 2.0, 3.0, 4.0, 4.0, 4.0, 4.0]),
        0.0
    );
    assert_eq!(
        compute_daily_growth(&[4.0, 4.0, 4.0, 4.0, 5.0, 6.0, 7.0]),
        0.25
    );
}
