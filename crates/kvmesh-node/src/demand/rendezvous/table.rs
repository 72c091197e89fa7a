//! A rendezvous box's templates, and when it advertises which. All of it is soft state. No I/O.

use std::collections::BTreeMap;

use kvmesh_core::identity::NodeId;
use kvmesh_core::path::Position;
use kvmesh_core::template::{TemplateId, TemplateText};
use kvmesh_core::trace::LookupId;
use kvmesh_net::mesh::{MemberTopic, Urgency};
use serde::{Deserialize, Serialize};

use super::Hint;
use super::holders::HolderList;
use super::uses::{RECENT_USE_COUNT, UseCounter};

const MAX_TEMPLATE_COUNT: usize = 1024;
/// Templates that only one member has used, per member. A flood of one-offs displaces only its own.
const MAX_UNCONFIRMED_PER_MEMBER: usize = 64;
const SLOT_COUNT: u16 = MemberTopic::TemplateAdvertisement.get_slot_count();
/// A new count is advertised once it has grown this much. Each update reaches every box.
const UPDATE_FACTOR: f64 = 2.4;
/// A template expires below this count: after six days if it had two uses.
const MIN_USE_COUNT: f64 = 0.5;
/// Spans a weekend. A high count takes a month to decay, during which every box would
/// keep the advertisement, and receive it again after each edit of its base.
const MAX_ADVERTISED_IDLE_TIME_S: f64 = 3.0 * 86_400.0;

#[derive(Default, Serialize, Deserialize)]
struct Entry {
    uses: UseCounter,
    has_trended: bool,
    holders: HolderList,
    text: Option<TemplateText>,
    slot: Option<u16>,
    /// The count at the last attempt to advertise.
    advertised_count: f64,
}

#[derive(Default, Serialize, Deserialize)]
pub struct RendezvousTable(BTreeMap<TemplateId, Entry>);

impl RendezvousTable {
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
        entry.uses.record_use(user, lookup_id, now_s);
    }

    fn make_room(&mut self, user: NodeId, now_s: f64) {
        let unconfirmed = self
            .0
            .values()
            .filter(|entry| entry.uses.is_used_only_by(user));
        let victim_id = if unconfirmed.count() >= MAX_UNCONFIRMED_PER_MEMBER {
            self.find_least_used(now_s, |entry| entry.uses.is_used_only_by(user))
        } else if self.0.len() >= MAX_TEMPLATE_COUNT {
            self.find_least_used(now_s, |entry| entry.slot.is_none())
        } else {
            None
        };
        if let Some(victim_id) = victim_id {
            self.0.remove(&victim_id);
        }
    }

    fn find_least_used(
        &self,
        now_s: f64,
        is_eligible: impl Fn(&Entry) -> bool,
    ) -> Option<TemplateId> {
        (self.0.iter())
            .filter(|(_, entry)| is_eligible(entry))
            .map(|(template_id, entry)| (*template_id, entry.uses.get_count(now_s)))
            .min_by(|left, right| left.1.total_cmp(&right.1))
            .map(|(template_id, _)| template_id)
    }

    /// Records whether `id` holds the template. `position` is `None` if it does not.
    pub fn set_holder(&mut self, template_id: &TemplateId, id: NodeId, position: Option<Position>) {
        if let Some(entry) = self.0.get_mut(template_id) {
            entry.holders.set_holder(id, position);
        }
    }

    pub fn take_hints(
        &mut self,
        template_id: &TemplateId,
        requester: NodeId,
        position: &Position,
        now_s: f64,
    ) -> Vec<Hint> {
        (self.0.get_mut(template_id)).map_or_else(Vec::new, |entry| {
            entry.holders.take_hints(requester, position, now_s)
        })
    }

    /// Whether the mesh should hear about the template now, and how quickly.
    pub fn claim_advertisement(&mut self, template_id: &TemplateId, now_s: f64) -> Option<Urgency> {
        let entry = self
            .0
            .get_mut(template_id)
            .filter(|entry| entry.uses.has_several_users())?;
        let (use_count, is_trending) = (entry.uses.get_count(now_s), entry.uses.is_trending(now_s));
        let urgency = if !entry.has_trended && is_trending {
            entry.has_trended = true;
            Urgency::Immediate
        } else if entry.advertised_count == 0.0 {
            Urgency::Normal
        } else if use_count >= UPDATE_FACTOR * entry.advertised_count
            && !is_trending
            && (!entry.has_trended || use_count > RECENT_USE_COUNT as f64)
        {
            Urgency::Lazy
        } else {
            return None;
        };
        entry.advertised_count = use_count;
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
        let use_count = self.0.get(template_id)?.uses.get_count(now_s);
        let free_slot =
            || (0..SLOT_COUNT).find(|slot| self.0.values().all(|entry| entry.slot != Some(*slot)));
        let slot = match self.0[template_id].slot.or_else(free_slot) {
            Some(slot) => slot,
            None => {
                let weakest_id = self.find_least_used(now_s, |entry| {
                    entry.slot.is_some() && entry.uses.get_count(now_s) < use_count
                })?;
                let weakest = self.0.get_mut(&weakest_id)?;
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

    /// Forgets unused templates, and ends the advertisements of idle ones. Returns the freed slots.
    pub fn remove_expired(&mut self, now_s: f64) -> Vec<u16> {
        let mut slots = Vec::new();
        self.0.retain(|_, entry| {
            let is_expired = entry.uses.get_count(now_s) < MIN_USE_COUNT;
            if is_expired || entry.uses.get_idle_time_s(now_s) > MAX_ADVERTISED_IDLE_TIME_S {
                slots.extend(entry.slot.take());
                (entry.text, entry.advertised_count) = (None, 0.0);
            }
            !is_expired
        });
        slots
    }
}

#[cfg(test)]
mod tests {
    use kvmesh_core::digest::Digest;
    use kvmesh_core::identity::PublicKey;

    use super::super::uses::DEMAND_HALF_LIFE_S;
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
        assert!(table.remove_expired(MAX_ADVERTISED_IDLE_TIME_S).is_empty());
        assert_eq!(table.remove_expired(2.0 * DEMAND_HALF_LIFE_S), [slot]);
        assert!(table.0.contains_key(&TEMPLATE_ID));
        assert!(table.remove_expired(3.0 * DEMAND_HALF_LIFE_S).is_empty());
        assert!(table.0.is_empty());
    }

    #[test]
    fn idle_template_loses_its_advertisement_until_its_next_use() {
        let mut table = RendezvousTable::default();
        for user in 0..100 {
            record_use(&mut table, user, 1, 100.0 * f64::from(user));
        }
        let text = TemplateText {
            base_name: None,
            suffix: "text".to_owned(),
        };
        let (slot, _) = table.assign_slot(&TEMPLATE_ID, text, 1e4).unwrap();
        assert!(table.remove_expired(MAX_ADVERTISED_IDLE_TIME_S).is_empty());
        let now_s = 1e4 + MAX_ADVERTISED_IDLE_TIME_S;
        assert_eq!(table.remove_expired(now_s), [slot]);
        assert!(table.list_advertised().is_empty());
        assert_eq!(record_use(&mut table, 1, 2, now_s), Some(Urgency::Normal));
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
            table.0[&TEMPLATE_ID].uses.get_count(0.0),
            1.0 + RECENT_USE_COUNT as f64
        );
    }
}
