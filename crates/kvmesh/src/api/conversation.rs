//! The history of `/api/generate`, which the client holds as the integers of `context`.
//!
//! They encode text, not tokens, so each turn is an ordinary chat: a template is inserted in its
//! current version, and the history stays valid when the model changes.

use kvmesh_core::digest::Digest;
use kvmesh_engine::{Message, Role};
use serde::{Deserialize, Serialize};

use super::ApiError;

/// Clients store the values as signed 32-bit integers.
const BYTES_PER_VALUE: usize = 3;

#[derive(Default, Deserialize, Serialize)]
pub struct Conversation {
    pub system: Option<String>,
    /// Prompts and answers, alternating.
    pub turns: Vec<String>,
}

impl Conversation {
    pub fn from_context(context: &[u32]) -> Result<Self, ApiError> {
        let Some((checksum, values)) = context.split_first() else {
            return Ok(Self::default());
        };
        let bytes: Vec<u8> = (values.iter())
            .flat_map(|value| value.to_le_bytes().into_iter().take(BYTES_PER_VALUE))
            .collect();
        (serde_json::from_slice(&bytes).ok())
            .filter(|_| compute_checksum(&bytes) == *checksum)
            .ok_or_else(|| {
                ApiError::bad_request(
                    "context must be the unchanged context of an earlier kvmesh response",
                )
            })
    }

    /// Returns a checksum, followed by the conversation's JSON.
    pub fn to_context(&self) -> Vec<u32> {
        let mut bytes = serde_json::to_vec(self).expect("strings are serializable");
        bytes.resize(bytes.len().next_multiple_of(BYTES_PER_VALUE), b' ');
        let values = bytes.chunks(BYTES_PER_VALUE).map(pack_bytes);
        std::iter::once(compute_checksum(&bytes))
            .chain(values)
            .collect()
    }

    pub fn to_messages(&self) -> Vec<Message> {
        let system_message = self.system.iter().map(|text| (Role::System, text));
        let turns = [Role::User, Role::Assistant]
            .into_iter()
            .cycle()
            .zip(&self.turns);
        system_message
            .chain(turns)
            .map(|(role, text)| Message::new(role, text))
            .collect()
    }
}

fn compute_checksum(bytes: &[u8]) -> u32 {
    pack_bytes(&Digest::compute(bytes).0)
}

fn pack_bytes(bytes: &[u8]) -> u32 {
    u32::from_le_bytes([bytes[0], bytes[1], bytes[2], 0])
}
