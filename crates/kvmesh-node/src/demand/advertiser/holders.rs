//! The boxes that hold one template, and which of them to name.

use std::collections::VecDeque;

use kvmesh_core::budget::{Budget, BudgetLimit};
use kvmesh_core::identity::NodeId;
use kvmesh_core::path::Position;
use serde::{Deserialize, Serialize};

const MAX_HOLDER_COUNT: usize = 64;
/// The requester contacts two at most, but may have measured paths to some of the others.
const HINT_COUNT: usize = 8;
/// How often a holder is named, so that a stampede does not reach it.
const HINT_LIMIT: BudgetLimit = BudgetLimit {
    burst: 3.0,
    refill_per_s: 0.3,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hint {
    pub holder: NodeId,
    pub predicted_bytes_per_s: Option<f32>,
}

#[derive(Serialize, Deserialize)]
struct Holder {
    id: NodeId,
    position: Position,
    hint_budget: Budget,
}

/// Oldest first.
#[derive(Default, Serialize, Deserialize)]
pub struct HolderList(VecDeque<Holder>);

impl HolderList {
    /// `position` is `None` if `id` does not hold the template.
    pub fn set_holder(&mut self, id: NodeId, position: Option<Position>) {
        self.0.retain(|holder| holder.id != id);
        self.0.extend(position.map(|position| Holder {
            id,
            position,
            hint_budget: Budget::default(),
        }));
        if self.0.len() > MAX_HOLDER_COUNT {
            self.0.pop_front();
        }
    }

    /// The holders that are predicted to be nearest to `requester` and were not just named.
    pub fn take_hints(&mut self, requester: NodeId, position: &Position, now_s: f64) -> Vec<Hint> {
        let mut candidates: Vec<_> = (self.0.iter_mut().rev())
            .filter(|holder| {
                holder.id != requester && !holder.hint_budget.is_exhausted(HINT_LIMIT, now_s)
            })
            .map(|holder| (position.predict_bytes_per_s(&holder.position), holder))
            .collect();
        candidates.sort_by(|left, right| right.0.unwrap_or(0.0).total_cmp(&left.0.unwrap_or(0.0)));
        if let Some((_, holder)) = candidates.first_mut() {
            holder.hint_budget.spend(HINT_LIMIT, 1.0, now_s);
        }
        let create_hint = |(rate, holder): &(Option<f64>, &mut Holder)| Hint {
            holder: holder.id,
            predicted_bytes_per_s: rate.map(|rate| rate as f32),
        };
        candidates
            .iter()
            .take(HINT_COUNT)
            .map(create_hint)
            .collect()
    }
}

#[test]
fn stampede_is_sent_to_a_holder_only_a_few_times() {
    use kvmesh_core::identity::PublicKey;

    let (mut holders, position) = (HolderList::default(), Position::default());
    holders.set_holder(PublicKey([0; 32]), Some(position.clone()));
    let count_hints = |user| {
        holders
            .take_hints(PublicKey([user; 32]), &position, 1.0)
            .len()
    };
    assert_eq!((1..=200).map(count_hints).sum::<usize>(), 3);
}
