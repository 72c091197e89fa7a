//! Lists what one attempt tries, best first. A model and settings may fit only together, and a
//! setting that fails on a box must not keep later ones from it.

use std::collections::BTreeSet;

use kvmesh_log::rollouts::{Rollout, RolloutKind, Target};
use serde::{Deserialize, Serialize};

use super::state::{Targets, apply_targets, get_other_kind};
use crate::config::Config;

/// No value of these can fail an attempt.
const INFALLIBLE_KEYS: [&str; 4] = [
    "cache.budget_bytes",
    "http.queue_capacity",
    "mesh.neighbor_count",
    "model.default_temperature",
];
/// The three other keys, and one of a later release. An attempt tries every subset.
const MAX_OMITTED_KEY_COUNT: usize = 4;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Candidate {
    pub targets: Targets,
    /// Whether it also adopts the other kind's rollout, which has failed alone.
    pub is_joint: bool,
    /// Whether its engine differs from the running one, and so could crash.
    pub needs_check: bool,
}

/// Omits those with invalid settings, and returns the last error if none is left.
pub fn list_candidates(
    base_config: &Config,
    (kind, rollout): (RolloutKind, &Rollout),
    failed_rollout: Option<&Rollout>,
    selected_targets: &Targets,
    running_targets: &Targets,
) -> anyhow::Result<Vec<Candidate>> {
    let other_kind = get_other_kind(kind);
    let joint_targets = (failed_rollout.into_iter())
        .flat_map(|rollout| list_variants(rollout, &running_targets[other_kind]));
    let kept_targets = [selected_targets, running_targets].map(|kept| kept[other_kind].clone());
    let other_targets = (joint_targets.map(|target| (target, true)))
        .chain(kept_targets.map(|target| (target, false)));
    let running_config = apply_targets(base_config, running_targets)?;
    let (mut candidates, mut last_error) = (Vec::<Candidate>::new(), None);
    for (other_target, is_joint) in other_targets {
        for target in list_variants(rollout, &running_targets[kind]) {
            let mut targets = Targets::default();
            (targets[kind], targets[other_kind]) = (target, other_target.clone());
            match apply_targets(base_config, &targets) {
                Ok(_) if candidates.iter().any(|known| known.targets == targets) => {}
                Ok(mut config) => {
                    config.model.default_temperature = running_config.model.default_temperature;
                    candidates.push(Candidate {
                        targets,
                        is_joint,
                        needs_check: config.model != running_config.model,
                    });
                }
                Err(error) => last_error = Some(error),
            }
        }
    }
    match last_error.filter(|_| candidates.is_empty()) {
        Some(error) => Err(error),
        None => Ok(candidates),
    }
}

/// Returns the rollout's target, and then those in which ever more of the keys that earlier rollouts
/// have set keep their values of `running_target`.
fn list_variants(rollout: &Rollout, running_target: &Target) -> Vec<Target> {
    let changed_keys = BTreeSet::from_iter(rollout.list_changed_keys());
    let keys = (rollout.target.list_differing_keys(running_target))
        .filter(|key| !changed_keys.contains(key) && !INFALLIBLE_KEYS.contains(&key.as_str()));
    let keys = Vec::from_iter(keys.take(MAX_OMITTED_KEY_COUNT));
    let mut masks = Vec::from_iter(0..1_u32 << keys.len());
    masks.sort_by_key(|mask| mask.count_ones());
    let create_variant = |mask: u32| {
        let mut target = rollout.target.clone();
        for (_, key) in (keys.iter().enumerate()).filter(|(index, _)| mask >> index & 1 == 1) {
            match running_target.settings.get(*key) {
                Some(value) => target.settings.insert((*key).clone(), value.clone()),
                None => target.settings.remove(*key),
            };
        }
        target
    };
    masks.into_iter().map(create_variant).collect()
}
