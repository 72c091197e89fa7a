//! What a rendezvous box knows about its templates. All of it is soft state. No I/O.

use std::collections::{BTreeMap, VecDeque};

use kvmesh_core::budget::{Budget, BudgetLimit};
use kvmesh_core::identity::NodeId;
use kvmesh_core::path::Position;
use kvmesh_core::template::{TemplateId, TemplateText};
use kvmesh_core::trace::LookupId;
use kvmesh_net::mesh::Urgency;
use serde::{Deserialize, Serialize};

const MAX_TEMPLATE_COUNT: usize = 1024;
/// Templates that only one member has used, per member. A flood of one-offs displaces only its own.
const MAX_UNCONFIRMED_PER_MEMBER: usize = 64;
/// The slots of `MemberTopic::TemplateAdvertisement`.
const SLOT_COUNT: u16 = 32;
const MAX_HOLDER_COUNT: usize = 64;
/// The requester contacts two at most, but may have measured paths to some of the others.
const HINT_COUNT: usize = 8;
/// How often a holder is named, so that a stampede does not reach it.
const HINT_LIMIT: BudgetLimit = BudgetLimit {
    burst: 3.0,
    refill_per_s: 0.3,
};
const RECENT_USE_COUNT: usize = 16;
const DEMAND_HALF_LIFE_S: f64 = 3.0 * 86_400.0;
/// A new count is advertised once it has grown this much. Each update reaches every box.
const UPDATE_FACTOR: f64 = 2.4;
/// A template expires below this count: after six days if it had two uses.
const MIN_USE_COUNT: f64 = 0.5;
/// A template is trending if this many boxes use it within the window, and they make up at least
/// half of all its uses. Steady demand never does so for long.
const TRENDING_BOX_COUNT: usize = 4;
const TRENDING_WINDOW_S: f64 = 20.0;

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

#[derive(Default, Serialize, Deserialize)]
struct Entry {
    use_count: f64,
    updated_at_s: f64,
    /// Oldest first.
    recent_uses: VecDeque<(NodeId, LookupId, f64)>,
    has_several_users: bool,
    has_trended: bool,
    /// Oldest first.
    holders: VecDeque<Holder>,
    text: Option<TemplateText>,
    slot: Option<u16>,
    /// The count at the last attempt to advertise.
    advertised_count: f64,
}

impl Entry {
    fn get_use_count(&self, now_s: f64) -> f64 {
        self.use_count * 0.5f64.powf((now_s - self.updated_at_s).max(0.0) / DEMAND_HALF_LIFE_S)
    }

    fn is_trending(&self, now_s: f64) -> bool {
        let mut users: Vec<_> = self
            .recent_uses
            .iter()
            .filter(|(.., at_s)| now_s - at_s <= TRENDING_WINDOW_S)
            .map(|(user, ..)| user)
            .collect();
        users.sort();
        users.dedup();
        users.len() >= TRENDING_BOX_COUNT && 2.0 * users.len() as f64 >= self.use_count
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct RendezvousTable(BTreeMap<TemplateId, Entry>);

impl RendezvousTable {
    /// Counts a use once, however often it is reported.
    pub fn record_use(
        &mut self,
        template_id: TemplateId,
        user: NodeId,
        lookup_id: LookupId,
        now_s: f64,
    ) {
        if !self.0.contains_key(&template_id) {
            self.make_room(user, now_s);
        }
        let entry = self.0.entry(template_id).or_default();
        if entry
            .recent_uses
            .iter()
            .all(|(other_user, other_id, _)| (*other_user, *other_id) != (user, lookup_id))
        {
            entry.has_several_users |= entry
                .recent_uses
                .iter()
                .any(|(other_user, ..)| *other_user != user);
            // One member's uses stop counting until another box uses the template, so that it cannot
            // make a rare template popular.
            let own_uses = entry
                .recent_uses
                .iter()
                .filter(|(other, ..)| *other == user);
            let increment = f64::from(own_uses.count() < RECENT_USE_COUNT);
            (entry.use_count, entry.updated_at_s) = (entry.get_use_count(now_s) + increment, now_s);
            if entry.recent_uses.len() == RECENT_USE_COUNT {
                entry.recent_uses.pop_front();
            }
            entry.recent_uses.push_back((user, lookup_id, now_s));
        }
    }

    fn make_room(&mut self, user: NodeId, now_s: f64) {
        let is_unconfirmed = |entry: &Entry| {
            !entry.has_several_users && entry.recent_uses.iter().all(|(other, ..)| *other == user)
        };
        let is_over_quota = self
            .0
            .values()
            .filter(|entry| is_unconfirmed(entry))
            .count()
            >= MAX_UNCONFIRMED_PER_MEMBER;
        let candidates = self.0.iter().filter(|(_, entry)| {
            if is_over_quota {
                is_unconfirmed(entry)
            } else {
                self.0.len() >= MAX_TEMPLATE_COUNT && entry.slot.is_none()
            }
        });
        if let Some((template_id, _)) = candidates.min_by(|left, right| {
            left.1
                .get_use_count(now_s)
                .total_cmp(&right.1.get_use_count(now_s))
        }) {
            self.0.remove(&template_id.clone());
        }
    }

    /// Records whether `id` holds the template. `position` is `None` if it does not.
    pub fn set_holder(&mut self, template_id: &TemplateId, id: NodeId, position: Option<Position>) {
        let Some(entry) = self.0.get_mut(template_id) else {
            return;
        };
        entry.holders.retain(|holder| holder.id != id);
        entry.holders.extend(position.map(|position| Holder {
            id,
            position,
            hint_budget: Budget::default(),
        }));
        if entry.holders.len() > MAX_HOLDER_COUNT {
            entry.holders.pop_front();
        }
    }

    /// The holders that are predicted to be nearest to `requester` and were not just named.
    pub fn take_hints(
        &mut self,
        template_id: &TemplateId,
        requester: NodeId,
        position: &Position,
        now_s: f64,
    ) -> Vec<Hint> {
        let holders = self
            .0
            .get_mut(template_id)
            .into_iter()
            .flat_map(|entry| entry.holders.iter_mut().rev());
        let mut candidates: Vec<_> = holders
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

    /// Whether the mesh should hear about the template now, and how quickly.
    pub fn claim_advertisement(&mut self, template_id: &TemplateId, now_s: f64) -> Option<Urgency> {
        let entry = self
            .0
            .get_mut(template_id)
            .filter(|entry| entry.has_several_users)?;
        let urgency = if !entry.has_trended && entry.is_trending(now_s) {
            entry.has_trended = true;
            Urgency::Immediate
        } else if entry.advertised_count == 0.0 {
            Urgency::Normal
        } else if entry.use_count >= UPDATE_FACTOR * entry.advertised_count
            && !entry.is_trending(now_s)
            && (!entry.has_trended || entry.use_count > RECENT_USE_COUNT as f64)
        {
            Urgency::Lazy
        } else {
            return None;
        };
        entry.advertised_count = entry.use_count;
        Some(urgency)
    }

    /// Makes the next use try again, because the text was not available.
    pub fn release_claim(&mut self, template_id: &TemplateId) {
        if let Some(entry) = self.0.get_mut(template_id) {
            (entry.advertised_count, entry.has_trended) = (0.0, false);
        }
    }

    /// Stores `text`, and returns the template's slot and use count. If all slots are taken, takes
    /// that of the least used template.
    pub fn assign_slot(
        &mut self,
        template_id: &TemplateId,
        text: TemplateText,
        now_s: f64,
    ) -> Option<(u16, f64)> {
        let use_count = self.0.get(template_id)?.get_use_count(now_s);
        let free_slot =
            || (0..SLOT_COUNT).find(|slot| self.0.values().all(|entry| entry.slot != Some(*slot)));
        let slot = match self.0[template_id].slot.or_else(free_slot) {
            Some(slot) => slot,
            None => {
                let advertised = self
                    .0
                    .values_mut()
                    .filter(|entry| entry.slot.is_some() && entry.get_use_count(now_s) < use_count);
                let weakest = advertised.min_by(|left, right| {
                    left.get_use_count(now_s)
                        .total_cmp(&right.get_use_count(now_s))
                })?;
                weakest.text = None;
                weakest.slot.take()?
            }
        };
        let entry = self.0.get_mut(template_id)?;
        (entry.slot, entry.text) = (Some(slot), Some(text));
        Some((slot, use_count))
    }

    pub fn get_text(&self, template_id: &TemplateId) -> Option<TemplateText> {
        self.0.get(template_id)?.text.clone()
    }

    pub fn list_advertised(&self) -> Vec<(TemplateId, TemplateText)> {
        self.0
            .iter()
            .filter_map(|(template_id, entry)| Some((*template_id, entry.text.clone()?)))
            .collect()
    }

    /// Forgets unused templates. Returns the slots that they had.
    pub fn remove_expired(&mut self, now_s: f64) -> Vec<u16> {
        self.0
            .extract_if(.., |_, entry| entry.get_use_count(now_s) < MIN_USE_COUNT)
            .filter_map(|(_, entry)| entry.slot)
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use kvmesh_core::digest::Digest;
    use kvmesh_core::identity::PublicKey;

    use super::*;

    const TEMPLATE_ID: TemplateId = Digest([1; 32]);

    fn record_use(
        table: &mut RendezvousTable,
        user: u8,
        lookup_id: LookupId,
        now_s: f64,
    ) -> Option<Urgency> {
        table.record_use(TEMPLATE_ID, PublicKey([user; 32]), lookup_id, now_s);
        table.claim_advertisement(&TEMPLATE_ID, now_s)
    }

    #[test]
    fn template_is_advertised_after_a_second_box_and_expires_unused() {
        let mut table = RendezvousTable::default();
        assert_eq!(record_use(&mut table, 1, 1, 0.0), None);
        assert_eq!(record_use(&mut table, 1, 2, 100.0), None);
        assert_eq!(record_use(&mut table, 2, 3, 200.0), Some(Urgency::Normal));
        let text = TemplateText {
            base_name: None,
            suffix: "text".to_owned(),
        };
        let (slot, _) = table.assign_slot(&TEMPLATE_ID, text, 200.0).unwrap();
        assert!(table.remove_expired(2.0 * DEMAND_HALF_LIFE_S).is_empty());
        assert_eq!(table.remove_expired(3.0 * DEMAND_HALF_LIFE_S), [slot]);
    }

    #[test]
    fn flood_of_one_offs_displaces_only_its_sender() {
        let mut table = RendezvousTable::default();
        record_use(&mut table, 1, 1, 0.0);
        for index in 0..5000u64 {
            table.record_use(
                Digest::compute(&index.to_le_bytes()),
                PublicKey([9; 32]),
                index,
                1.0,
            );
        }
        assert_eq!(table.0.len(), MAX_UNCONFIRMED_PER_MEMBER + 1);
        assert_eq!(record_use(&mut table, 2, 2, 100.0), Some(Urgency::Normal));
    }

    #[test]
    fn one_member_cannot_make_a_template_popular() {
        let mut table = RendezvousTable::default();
        record_use(&mut table, 1, 0, 0.0);
        for lookup_id in 0..5000 {
            record_use(&mut table, 9, lookup_id, 0.0);
        }
        assert_eq!(
            table.0[&TEMPLATE_ID].use_count,
            1.0 + RECENT_USE_COUNT as f64
        );
    }

    #[test]
    fn stampede_is_sent_to_a_holder_only_a_few_times() {
        let mut table = RendezvousTable::default();
        record_use(&mut table, 0, 0, 0.0);
        table.set_holder(&TEMPLATE_ID, PublicKey([0; 32]), Some(Position::default()));
        let count_hints = |user| {
            table
                .take_hints(
                    &TEMPLATE_ID,
                    PublicKey([user; 32]),
                    &Position::default(),
                    1.0,
                )
                .len()
        };
        assert_eq!((1..=200).map(count_hints).sum::<usize>(), 3);
    }
}
