//! What the commands of `kvmesh rollout` sign, given the current rollout and its site-wide progress.

use kvmesh_log::rollouts::{Rollout, Target};

use crate::status::rollouts::RolloutProgress;

/// `progress` is that of `current`, or `None` if the box has none for it.
pub fn plan_rollout(
    id: u64,
    current: Option<&Rollout>,
    progress: Option<&RolloutProgress>,
    target: Target,
) -> Rollout {
    let Some(current) = current else {
        return Rollout::new(id, target, Target::default());
    };
    // The boxes have run a rollback's target before, and the operator has withdrawn the other.
    let is_established = progress.is_some_and(RolloutProgress::is_done_on_most_boxes)
        || (current.is_rollback && !has_stopped(current, progress));
    let previous_target = match is_established {
        true => &current.target,
        false => &current.previous_target,
    };
    match target == current.target || target == *previous_target {
        true => plan_rollback(id, current, target),
        false => Rollout::new(id, target, previous_target.clone()),
    }
}

/// Repeating it changes nothing.
pub fn plan_rollback(id: u64, current: &Rollout, target: Target) -> Rollout {
    match target == current.target {
        true => current.clone(),
        false => Rollout {
            is_rollback: true,
            ..Rollout::new(id, target, current.target.clone())
        },
    }
}

/// Whether the operator, or failures in any zone, have paused `current`.
pub fn has_stopped(current: &Rollout, progress: Option<&RolloutProgress>) -> bool {
    current.is_paused || progress.is_some_and(RolloutProgress::is_paused)
}
