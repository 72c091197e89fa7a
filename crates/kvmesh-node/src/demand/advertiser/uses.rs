//! Counts the uses of one template.

use std::collections::{BTreeSet, VecDeque};

use kvmesh_core::decay::compute_decay_factor;
use kvmesh_core::identity::NodeId;
use kvmesh_core::trace::LookupId;
use serde::{Deserialize, Serialize};

pub const RECENT_USE_COUNT: usize = 16;
pub const DEMAND_HALF_LIFE_S: f64 = 3.0 * 86_400.0;
/// A template is trending if this many boxes use it within the window, and they make up at least
/// half of all its uses. Steady demand never does so for long.
const TRENDING_BOX_COUNT: usize = 4;
const TRENDING_WINDOW_S: f64 = 20.0;

#[derive(Default, Serialize, Deserialize)]
pub struct UseCounter {
    use_count: f64,
    updated_at_s: f64,
    /// Oldest first.
    recent_uses: VecDeque<(NodeId, LookupId, f64)>,
    has_several_users: bool,
    /// The time of the last use at which demand was surging.
    #[serde(skip)]
    surge_time_s: Option<f64>,
}

impl UseCounter {
    /// Counts a use once, however often it is reported.
    pub fn record_use(&mut self, user: NodeId, lookup_id: LookupId, weight: f64, now_s: f64) {
        let own_uses = self.recent_uses.iter().filter(|(other, ..)| *other == user);
        if own_uses
            .clone()
            .any(|(_, other_id, _)| *other_id == lookup_id)
        {
            return;
        }
        let own_use_count = own_uses.count();
        self.has_several_users |= own_use_count < self.recent_uses.len();
        // One member's uses stop counting until another box uses the template, so that it cannot
        // make a rare template popular.
        let increment = weight * f64::from(own_use_count < RECENT_USE_COUNT);
        // An advertisement names a sole user, whose number of prompts is private.
        self.use_count = match self.has_several_users {
            true => self.get_count(now_s) + increment,
            false => self.get_count(now_s).max(1.0),
        };
        self.updated_at_s = now_s;
        if self.recent_uses.len() == RECENT_USE_COUNT {
            self.recent_uses.pop_front();
        }
        self.recent_uses.push_back((user, lookup_id, now_s));
        if self.is_surging(now_s) {
            self.surge_time_s = Some(now_s);
        }
    }

    pub fn get_count(&self, now_s: f64) -> f64 {
        self.use_count * compute_decay_factor(self.get_idle_time_s(now_s), DEMAND_HALF_LIFE_S)
    }

    pub fn get_idle_time_s(&self, now_s: f64) -> f64 {
        (now_s - self.updated_at_s).max(0.0)
    }

    /// Raises the count at `now_s` to `use_count`, and lowers the idle time to `idle_time_s`.
    pub fn raise_count(&mut self, use_count: f64, idle_time_s: f64, now_s: f64) {
        let idle_time_s = idle_time_s.min(self.get_idle_time_s(now_s));
        self.use_count = self.get_count(now_s).max(use_count)
            / compute_decay_factor(idle_time_s, DEMAND_HALF_LIFE_S);
        self.updated_at_s = now_s - idle_time_s;
    }

    pub fn is_recurring(&self, duration_s: f64) -> bool {
        (self.recent_uses.front())
            .is_some_and(|(.., first_s)| self.updated_at_s - first_s >= duration_s)
            || self.use_count > (RECENT_USE_COUNT * RECENT_USE_COUNT) as f64
    }

    pub fn get_sole_user(&self) -> Option<NodeId> {
        let (user, ..) = self.recent_uses.back()?;
        self.is_used_only_by(*user).then_some(*user)
    }

    pub fn is_used_only_by(&self, user: NodeId) -> bool {
        !self.has_several_users && self.recent_uses.iter().all(|(other, ..)| *other == user)
    }

    /// Outlasts the surge, because a large burst outgrows `recent_uses` within seconds, perhaps
    /// before the text has arrived.
    pub fn is_trending(&self, now_s: f64) -> bool {
        (self.surge_time_s).is_some_and(|time_s| now_s - time_s <= TRENDING_WINDOW_S)
    }

    fn is_surging(&self, now_s: f64) -> bool {
        let users: BTreeSet<_> = (self.recent_uses.iter())
            .filter(|(.., at_s)| now_s - at_s <= TRENDING_WINDOW_S)
            .map(|(user, ..)| user)
            .collect();
        users.len() >= TRENDING_BOX_COUNT && 2.0 * users.len() as f64 >= self.use_count
    }
}
