//! The peers that one lookup has sent packets to.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::identity::NodeId;
use crate::trace::LookupId;

/// Promise 3. Holders, rendezvous boxes and signers count, whether they respond or not.
pub const MAX_CONTACT_COUNT: usize = 3;

/// A prompt's fetch, use report and signature requests each have a clone, and share its contacts.
#[derive(Clone, Default)]
pub struct Lookup {
    pub id: LookupId,
    contacts: Arc<Mutex<BTreeSet<NodeId>>>,
}

impl Lookup {
    pub fn new(id: LookupId) -> Self {
        Self {
            id,
            ..Self::default()
        }
    }

    pub fn has_contacted(&self, peer: &NodeId) -> bool {
        self.contacts.lock().contains(peer)
    }

    pub fn count_free_contacts(&self) -> usize {
        MAX_CONTACT_COUNT - self.contacts.lock().len()
    }

    pub fn may_contact(&self, peer: &NodeId) -> bool {
        self.count_free_contacts() > 0 || self.has_contacted(peer)
    }

    /// Counts `peer` as a contact, or returns `false` if that would exceed the limit.
    pub fn claim_contact(&self, peer: NodeId) -> bool {
        let mut contacts = self.contacts.lock();
        contacts.contains(&peer) || (contacts.len() < MAX_CONTACT_COUNT && contacts.insert(peer))
    }
}
