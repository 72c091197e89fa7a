//! What one node did at each time of a run.

use std::collections::BTreeMap;

use kvmesh_core::trace::{Event, PlannerActivity};
use serde::Serialize;

use super::tasks::Task;
use crate::checker::Timeline;
use crate::evidence::Evidence;

/// If several apply at one time, the first counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Activity {
    /// Stopped or paused.
    Down,
    /// A link fault separates the node from the one that it depends on.
    Separated,
    BackgroundCompute,
    Prompts,
    /// Reading the stored blocks after a start.
    Verification,
    /// The zone's last node has yet to start.
    Installation,
    MemberRecords,
    PublishedText,
    /// The text is there, and its state is waiting for the engine or for its write.
    PublishedState,
    QuorumRead,
    /// The planner has not started, or the policy has none.
    Unattributed,
    #[serde(untagged)]
    Planner(PlannerActivity),
}

/// The start of each period, in order of time. A period ends at the start of the next.
pub struct NodeActivities(Vec<(f64, Activity)>);

impl NodeActivities {
    pub fn new(evidence: &Evidence, timeline: &Timeline, node: usize) -> Self {
        let outages = (timeline.get_stops(node).iter()).chain(timeline.get_pauses(node));
        let mut periods: Vec<_> = outages
            .map(|period| (period.clone(), Activity::Down))
            .collect();
        let prompts = evidence.prompts.iter().filter(|prompt| prompt.node == node);
        periods.extend(prompts.map(|prompt| (prompt.sent_s..prompt.finished_s, Activity::Prompts)));
        let mut planner_index = None::<usize>;
        for item in &evidence.traces[node] {
            match item.value {
                Event::BackgroundCompute { duration_s } => {
                    let period = item.time_s - duration_s..item.time_s;
                    periods.push((period, Activity::BackgroundCompute));
                }
                Event::PlannerActivityChanged { activity } => {
                    if let Some(index) = planner_index.replace(periods.len()) {
                        periods[index].0.end = item.time_s;
                    }
                    periods.push((item.time_s..f64::INFINITY, Activity::Planner(activity)));
                }
                _ => {}
            }
        }
        let mut changes: Vec<_> = (periods.into_iter())
            .filter(|(period, _)| !period.is_empty())
            .flat_map(|(period, activity)| {
                [(period.start, activity, 1), (period.end, activity, -1)]
            })
            .collect();
        changes.sort_by(|left, right| left.0.total_cmp(&right.0));
        let mut active_counts = BTreeMap::<_, i32>::new();
        let mut starts = vec![(f64::NEG_INFINITY, Activity::Unattributed)];
        for (time_s, activity, increment) in changes {
            *active_counts.entry(activity).or_default() += increment;
            let mut active = active_counts.iter().filter(|(_, count)| **count > 0);
            let first = active.next().map(|(activity, _)| *activity);
            starts.push((time_s, first.unwrap_or(Activity::Unattributed)));
        }
        Self(starts)
    }

    /// Adds the time from the start of `task` until `end_s`. The task's waits replace the planner's.
    pub fn add_times(&self, task: &Task, end_s: f64, times_s: &mut BTreeMap<Activity, f64>) {
        let mut time_s = task.start_s;
        while time_s < end_s {
            let next_index = self.0.partition_point(|(start_s, _)| *start_s <= time_s);
            let mut activity = self.0[next_index - 1].1;
            let mut next_s = (self.0.get(next_index)).map_or(end_s, |next| next.0.min(end_s));
            if let Some((until_s, wait)) = task.waits.iter().find(|wait| wait.0 > time_s) {
                (activity, next_s) = (activity.min(*wait), next_s.min(*until_s));
            }
            *times_s.entry(activity).or_default() += next_s - time_s;
            time_s = next_s;
        }
    }
}
