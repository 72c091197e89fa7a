//! Makes a command wait until every zone can carry its publication. See journal/publication-pacing.md.

use std::time::Duration;

use bytes::Bytes;
use kvmesh_log::Key;
use kvmesh_log::publications::SignedTicket;
use serde::{Deserialize, Serialize};

use super::Operator;
use super::protocol::{ChangeError, ChangeTarget, Request, Response};
use super::requests::create_type_error;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SlotWait {
    /// The publications that precede this one at the command's box.
    pub earlier_count: usize,
    /// Until the first publication at that box starts.
    pub delay: Duration,
    /// A command that polls much later loses its position.
    pub poll_interval: Duration,
}

impl Operator {
    /// Has `target` measure a change of `key` with the texts `blobs`. Fails for a box of 0.8.0.
    pub async fn request_ticket(
        &self,
        target: &impl ChangeTarget,
        key: Key,
        blobs: Vec<Bytes>,
    ) -> Result<SignedTicket, ChangeError> {
        match (target.send_request(Request::CreateTicket { key, blobs })).await? {
            Response::Ticket(ticket) => Ok(SignedTicket::sign(self.key_pair(), ticket)),
            _ => Err(create_type_error()),
        }
    }
}

/// Resolves when the publication of `ticket` may be submitted. `sleep` must take the
/// [`SlotWait::poll_interval`]. No connection to the box stays open meanwhile.
pub async fn wait_for_slot<F: Future<Output = ()>>(
    target: &impl ChangeTarget,
    ticket: SignedTicket,
    mut sleep: impl FnMut(SlotWait) -> F,
) -> Result<(), ChangeError> {
    loop {
        match target.send_request(Request::PollSlot(ticket)).await? {
            Response::Done => return Ok(()),
            Response::SlotWait(wait) => sleep(wait).await,
            _ => return Err(create_type_error()),
        }
    }
}
