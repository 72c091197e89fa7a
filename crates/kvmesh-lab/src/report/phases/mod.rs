//! When the nodes finished each phase of a run, and what they did until then.
//! See journal/where-the-time-goes.md.

mod activities;
mod tasks;

use std::collections::BTreeMap;

use serde::Serialize;

use crate::checker::Timeline;
use crate::cluster::ClusterSettings;
use crate::evidence::{Evidence, Timed};
use activities::{Activity, NodeActivities};
use tasks::{Phase, Task};

/// Times count from the start of each task: one node's part of a phase.
#[derive(Debug, Serialize)]
pub struct PhaseTotals {
    pub name: &'static str,
    pub task_count: usize,
    /// Before the end of the run, or before the node's next stop.
    pub unfinished_count: usize,
    /// `None` if fewer tasks finished.
    pub p50_s: Option<f64>,
    pub p90_s: Option<f64>,
    /// Of those that finished.
    pub last_s: Option<f64>,
    /// The 90th percentile of the least times that the hardware needs.
    pub limit_s: Option<f64>,
    pub limit_method: &'static str,
    /// Of the nodes' time until `p90_s`. They add up to 1.
    pub time_shares: BTreeMap<Activity, f64>,
    /// The mean share of that time in which frames occupied the medium around a radio.
    pub airtime_share: f64,
    /// The first 90 % of the tasks, and the others.
    pub first_tasks: TaskMeans,
    pub last_tasks: TaskMeans,
}

#[derive(Debug, Default, Serialize)]
pub struct TaskMeans {
    pub limit_s: f64,
    pub times_s: BTreeMap<Activity, f64>,
}

/// Omits the phases that the run does not have.
pub(super) fn sum_phases(settings: &ClusterSettings, evidence: &Evidence) -> Vec<PhaseTotals> {
    let timeline = Timeline::new(&settings.scenario, evidence);
    (tasks::list_phases(settings, evidence, &timeline).into_iter())
        .filter(|phase| !phase.tasks.is_empty())
        .map(|phase| sum_phase(phase, evidence, &timeline))
        .collect()
}

fn sum_phase(mut phase: Phase, evidence: &Evidence, timeline: &Timeline) -> PhaseTotals {
    let task_count = phase.tasks.len();
    let get_rank = |percent: usize| (percent * task_count).div_ceil(100);
    let sort_values = |get_value: fn(&Task) -> Option<f64>| {
        let mut values: Vec<_> = phase.tasks.iter().filter_map(get_value).collect();
        values.sort_by(f64::total_cmp);
        values
    };
    let (durations_s, limits_s) = (
        sort_values(Task::get_duration_s),
        sort_values(|task| task.limit_s),
    );
    let p90_s = durations_s.get(get_rank(90) - 1).copied();
    let (mut time_shares, mut airtime_s) = (BTreeMap::new(), 0.0);
    let mut groups = [(); 2].map(|()| (0.0, TaskMeans::default()));
    phase.tasks.sort_by_key(|task| task.node);
    for tasks in phase.tasks.chunk_by(|left, right| left.node == right.node) {
        let activities = NodeActivities::new(evidence, timeline, tasks[0].node);
        for task in tasks {
            let end_s = task.finish_s.unwrap_or(task.deadline_s.min(evidence.end_s));
            let bulk_end_s = end_s.min(task.start_s + p90_s.unwrap_or(f64::INFINITY));
            activities.add_times(task, bulk_end_s, &mut time_shares);
            airtime_s += interpolate_value(&evidence.mean_airtime_samples, bulk_end_s)
                - interpolate_value(&evidence.mean_airtime_samples, task.start_s);
            let is_last = (task.get_duration_s())
                .is_none_or(|duration_s| p90_s.is_some_and(|p90_s| duration_s > p90_s));
            let (count, means) = &mut groups[usize::from(is_last)];
            *count += 1.0;
            means.limit_s += task.limit_s.unwrap_or(0.0);
            activities.add_times(task, end_s, &mut means.times_s);
        }
    }
    let total_s = time_shares.values().sum::<f64>().max(f64::MIN_POSITIVE);
    time_shares.values_mut().for_each(|share| *share /= total_s);
    let [first_tasks, last_tasks] = groups.map(|(count, mut means)| {
        let sums = means.times_s.values_mut().chain([&mut means.limit_s]);
        sums.for_each(|sum| *sum /= f64::max(count, 1.0));
        means
    });
    PhaseTotals {
        name: phase.name,
        task_count,
        unfinished_count: task_count - durations_s.len(),
        p50_s: durations_s.get(get_rank(50) - 1).copied(),
        p90_s,
        last_s: durations_s.last().copied(),
        limit_s: (limits_s.get(get_rank(90) - 1).or(limits_s.last())).copied(),
        limit_method: phase.limit_method,
        time_shares,
        airtime_share: airtime_s / total_s,
        first_tasks,
        last_tasks,
    }
}

fn interpolate_value(samples: &[Timed<f64>], time_s: f64) -> f64 {
    let (earlier, later) = samples.split_at(samples.partition_point(|item| item.time_s <= time_s));
    match (earlier.last(), later.first()) {
        (Some(low), Some(high)) => {
            let share = (time_s - low.time_s) / (high.time_s - low.time_s);
            low.value + share * (high.value - low.value)
        }
        (low, high) => low.or(high).map_or(0.0, |sample| sample.value),
    }
}

#[cfg(test)]
mod tests;
