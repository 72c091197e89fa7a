//! Paces the operator's publications. A confirmed change must reach every box within a minute, so
//! a publication waits before it is submitted. See journal/publication-pacing.md.

mod cost;
mod delivery_tree;
mod queue;
mod schedule;
#[cfg(test)]
mod tests;

use kvmesh_core::identity::{KeyPair, PublicKey, Signature};
use serde::{Deserialize, Serialize};

use crate::Key;
pub use cost::{ChannelEstimate, ZoneCapacity};
pub use delivery_tree::{DeliveryTree, is_new_template};
pub use queue::TicketQueue;
pub use schedule::Schedule;

const SIGNATURE_CONTEXT: &str = "publication ticket";

/// A publication waits only for those of its own class and of the earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PublicationClass {
    Removal,
    Edit,
    /// The first text of a name.
    Addition,
}

/// Whether a change of `key` is a publication. Revocations and residents' names are not.
pub fn is_paced_key(key: &Key) -> bool {
    matches!(
        key,
        Key::Template(_) | Key::StagedTemplate(_) | Key::ClientProfile(_)
    )
}

/// Identifies a waiting publication, and gives its size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    pub id: u64,
    pub class: PublicationClass,
    /// Of the encoded texts that each box must download.
    pub chunk_count: u8,
}

/// Only the operator signs one, so that no member can fill the schedule.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SignedTicket {
    ticket: Ticket,
    signature: Signature,
}

impl SignedTicket {
    pub fn sign(operator: &KeyPair, ticket: Ticket) -> Self {
        let signature = operator.sign(SIGNATURE_CONTEXT, &ticket);
        Self { ticket, signature }
    }

    pub fn verify(&self, operator: &PublicKey) -> Option<Ticket> {
        let result = operator.verify(SIGNATURE_CONTEXT, &self.ticket, &self.signature);
        result.ok().map(|()| self.ticket)
    }
}
