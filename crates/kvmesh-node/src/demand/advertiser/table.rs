//! A rendezvous box's templates, and when it advertises which. All of it is soft state. No I/O.

use std::collections::BTreeMap;
use std::sync::Arc;

use kvmesh_core::identity::NodeId;
use kvmesh_core::path::Position;
use kvmesh_core::template::{MAX_USE_COUNT, TemplateId, TemplateText};
use kvmesh_core::trace::LookupId;
use kvmesh_net::mesh::{MemberTopic, Urgency};
use serde::{Deserialize, Serialize};

use super::holders::{Hint, HolderList};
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

/// What the mesh knows of a template.
#[derive(Clone, Copy)]
pub enum AdvertisedState {
    /// This box lacks the signatures for an advertisement.
    Unattested,
    Missing,
    /// With this use count.
    Current(f64),
}

pub struct SlotAssignment {
    pub slot: u16,
    pub use_count: f64,
    pub sole_user: Option<NodeId>,
}

#[derive(Default, Serialize, Deserialize)]
struct Entry {
    uses: UseCounter,
    has_trended: bool,
    holders: HolderList,
    /// Since this process started. A crash loses up to half an hour of earlier reports.
    #[serde(skip)]
    has_holder_report: bool,
    text: Option<Arc<TemplateText>>,
    slot: Option<u16>,
    /// The count in the last advertisement.
    advertised_count: f64,
    /// When the template was found to be a variant that may not last.
    #[serde(skip)]
    postponed_at_s: Option<f64>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct RendezvousTable(BTreeMap<TemplateId, Entry>);

impl RendezvousTable {
    pub fn record_use(
        &mut self,
        template_id: TemplateId,
        user: NodeId,
        lookup_id: LookupId,
        weight: f64,
        now_s: f64,
    ) {
        if !self.0.contains_key(&template_id) {
            self.evict_entry(user, now_s);
        }
        let entry = self.0.entry(template_id).or_default();
        entry.uses.record_use(user, lookup_id, weight, now_s);
    }

    pub fn contains(&self, template_id: &TemplateId) -> bool {
        self.0.contains_key(template_id)
    }

    /// Whether the template's uses span `duration_s`.
    pub fn is_recurring(&self, template_id: &TemplateId, duration_s: f64) -> bool {
        self.0
            .get(template_id)
            .is_some_and(|entry| entry.uses.is_recurring(duration_s))
    }

    /// Returns `false` if the advertisement was postponed before.
    pub fn postpone_advertisement(&mut self, template_id: &TemplateId, now_s: f64) -> bool {
        let entry = self
            .0
            .get_mut(template_id)
            .filter(|entry| entry.postponed_at_s.is_none());
        entry
            .map(|entry| entry.postponed_at_s = Some(now_s))
            .is_some()
    }

    /// Returns `false` within `delay_s` of a postponement, unless the uses span that time.
    pub fn may_advertise(&self, template_id: &TemplateId, delay_s: f64, now_s: f64) -> bool {
        let postponed_at_s = self
            .0
            .get(template_id)
            .and_then(|entry| entry.postponed_at_s);
        postponed_at_s.is_none_or(|time_s| now_s - time_s >= delay_s)
            || self.is_recurring(template_id, delay_s)
    }

    pub fn is_trending(&self, template_id: &TemplateId, now_s: f64) -> bool {
        (self.0.get(template_id)).is_some_and(|entry| entry.uses.is_trending(now_s))
    }

    pub fn get_use_count(&self, template_id: &TemplateId, now_s: f64) -> f64 {
        self.0
            .get(template_id)
            .map_or(0.0, |entry| entry.uses.get_count(now_s))
    }

    /// Returns 0 for an unknown template.
    pub fn get_idle_time_s(&self, template_id: &TemplateId, now_s: f64) -> f64 {
        (self.0.get(template_id)).map_or(0.0, |entry| entry.uses.get_idle_time_s(now_s))
    }

    /// Takes the `use_count` and `idle_time_s` that `sponsor` claims, unless this box advertises its own count.
    pub fn adopt_template(
        &mut self,
        template_id: TemplateId,
        sponsor: NodeId,
        use_count: f64,
        idle_time_s: f64,
        now_s: f64,
    ) {
        let idle_time_s = idle_time_s.min(MAX_ADVERTISED_IDLE_TIME_S);
        if !self.contains(&template_id) {
            self.record_use(template_id, sponsor, 0, 1.0, now_s - idle_time_s);
        }
        if let Some(entry) = self
            .0
            .get_mut(&template_id)
            .filter(|entry| entry.slot.is_none())
        {
            entry.uses.raise_count(
                use_count.clamp(0.0, MAX_USE_COUNT.into()),
                idle_time_s,
                now_s,
            );
        }
    }

    /// Forgets that `user` holds the template, and the template itself if no other box has used it.
    /// Returns the freed slot.
    pub fn withdraw_user(&mut self, template_id: &TemplateId, user: NodeId) -> Option<u16> {
        self.set_holder(template_id, user, None);
        self.0
            .get(template_id)?
            .uses
            .is_used_only_by(user)
            .then_some(())?;
        self.0.remove(template_id)?.slot
    }

    /// Returns the freed slot.
    pub fn end_advertisement(&mut self, template_id: &TemplateId) -> Option<u16> {
        let entry = self.0.get_mut(template_id)?;
        (entry.text, entry.holders) = (None, HolderList::default());
        entry.slot.take()
    }

    fn evict_entry(&mut self, user: NodeId, now_s: f64) {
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
            entry.has_holder_report |= position.is_some();
            entry.holders.set_holder(id, position);
        }
    }

    pub fn has_holder_report(&self, template_id: &TemplateId) -> bool {
        self.0
            .get(template_id)
            .is_some_and(|entry| entry.has_holder_report)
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

    /// Notes that another box has broadcast the text, which this one then need not do.
    pub fn record_advertised_trend(&mut self, template_id: &TemplateId) {
        if let Some(entry) = self.0.get_mut(template_id) {
            entry.has_trended = true;
        }
    }

    /// Whether the mesh should hear about the template now, and how quickly.
    pub fn claim_advertisement(
        &mut self,
        template_id: &TemplateId,
        state: AdvertisedState,
        now_s: f64,
    ) -> Option<Urgency> {
        let entry = self.0.get_mut(template_id)?;
        let (use_count, is_trending) = (entry.uses.get_count(now_s), entry.uses.is_trending(now_s));
        if is_trending && !std::mem::replace(&mut entry.has_trended, true) {
            return Some(Urgency::Immediate);
        }
        match state {
            AdvertisedState::Unattested => None,
            AdvertisedState::Missing => Some(Urgency::Normal),
            AdvertisedState::Current(advertised_count) => {
                let has_grown = use_count
                    >= UPDATE_FACTOR * advertised_count.max(entry.advertised_count)
                    && !is_trending
                    && (!entry.has_trended || use_count > RECENT_USE_COUNT as f64);
                has_grown.then_some(Urgency::Lazy)
            }
        }
    }

    /// Stores `text`, and returns the template's slot and use count. If all slots are taken, takes
    /// that of the least used template.
    pub fn assign_slot(
        &mut self,
        template_id: &TemplateId,
        text: &Arc<TemplateText>,
        now_s: f64,
    ) -> Option<SlotAssignment> {
        let use_count = self.0.get(template_id)?.uses.get_count(now_s);
        let free_slot =
            || (0..SLOT_COUNT).find(|slot| self.0.values().all(|entry| entry.slot != Some(*slot)));
        // 0.4.0 had more slots, whose numbers hold named templates in later releases.
        let stored_slot = self.0[template_id].slot.filter(|slot| *slot < SLOT_COUNT);
        let slot = match stored_slot.or_else(free_slot) {
            Some(slot) => slot,
            None => {
                let victim_id = self.find_least_used(now_s, |entry| {
                    entry.slot.is_some_and(|slot| slot < SLOT_COUNT)
                        && entry.uses.get_count(now_s) < use_count
                })?;
                let victim = self.0.get_mut(&victim_id)?;
                victim.text = None;
                victim.slot.take()?
            }
        };
        let entry = self.0.get_mut(template_id)?;
        (entry.slot, entry.text, entry.advertised_count) =
            (Some(slot), Some(text.clone()), use_count);
        Some(SlotAssignment {
            slot,
            use_count,
            sole_user: entry.uses.get_sole_user(),
        })
    }

    pub fn list_advertised(&self) -> Vec<Arc<TemplateText>> {
        self.0
            .values()
            .filter_map(|entry| entry.text.clone())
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
        table.record_use(TEMPLATE_ID, PublicKey([user; 32]), lookup_id, 1.0, now_s);
        let state = match table.0[&TEMPLATE_ID].slot {
            Some(_) => AdvertisedState::Current(1.0),
            None => AdvertisedState::Missing,
        };
        table.claim_advertisement(&TEMPLATE_ID, state, now_s)
    }

    #[test]
    fn template_is_advertised_once_attested_and_expires_unused() {
        let mut table = RendezvousTable::default();
        table.record_use(TEMPLATE_ID, PublicKey([1; 32]), 1, 1.0, 0.0);
        assert_eq!(
            table.claim_advertisement(&TEMPLATE_ID, AdvertisedState::Unattested, 0.0),
            None
        );
        assert_eq!(record_use(&mut table, 1, 2, 100.0), Some(Urgency::Normal));
        record_use(&mut table, 2, 3, 200.0);
        let text = TemplateText {
            base_name: None,
            suffix: "text".to_owned(),
        };
        let slot = table
            .assign_slot(&TEMPLATE_ID, &Arc::new(text), 200.0)
            .unwrap()
            .slot;
        assert!(table.remove_expired(MAX_ADVERTISED_IDLE_TIME_S).is_empty());
        assert_eq!(table.remove_expired(2.0 * DEMAND_HALF_LIFE_S), [slot]);
        assert!(table.0.contains_key(&TEMPLATE_ID));
        assert!(table.remove_expired(3.0 * DEMAND_HALF_LIFE_S).is_empty());
        assert!(table.0.is_empty());
    }

    #[test]
    fn slot_of_an_earlier_release_is_not_assigned() {
        let mut table = RendezvousTable::default();
        record_use(&mut table, 1, 1, 0.0);
        table.0.get_mut(&TEMPLATE_ID).unwrap().slot = Some(SLOT_COUNT);
        let text = Arc::new(TemplateText::from_name("house".to_owned()));
        assert_eq!(table.assign_slot(&TEMPLATE_ID, &text, 0.0).unwrap().slot, 0);
    }

    #[test]
    fn burst_is_trending_although_its_text_arrives_late() {
        let mut table = RendezvousTable::default();
        for user in 0..50 {
            table.record_use(
                TEMPLATE_ID,
                PublicKey([user; 32]),
                1,
                1.0,
                0.3 * f64::from(user),
            );
        }
        let urgency = table.claim_advertisement(&TEMPLATE_ID, AdvertisedState::Unattested, 15.0);
        assert_eq!(urgency, Some(Urgency::Immediate));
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
        let slot = table
            .assign_slot(&TEMPLATE_ID, &Arc::new(text), 1e4)
            .unwrap()
            .slot;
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
                1.0,
            );
        }
        assert_eq!(table.0.len(), MAX_UNCONFIRMED_PER_MEMBER + 1);
        assert!(table.contains(&TEMPLATE_ID));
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
