//! A message begins with its type in the high nibble and its service in the low nibble. Requests and
//! responses continue with a request ID.

use bytes::Bytes;
use kvmesh_platform::MAX_DATAGRAM_BYTES;

use super::service::{SERVICE_COUNT, Service};

pub(super) const TYPE_MASK: u8 = 0xf0;
pub(super) const ONE_WAY: u8 = 0x00;
pub(super) const REQUEST: u8 = 0x10;
pub(super) const RESPONSE: u8 = 0x20;
/// A request that the transport answers itself.
pub(super) const PING: u8 = 0x30;

pub(super) type RequestId = [u8; 4];
pub(super) const REQUEST_HEADER_BYTES: usize = 1 + size_of::<RequestId>();

pub(super) fn is_request(message: &[u8]) -> bool {
    (message.first()).is_some_and(|header| matches!(header & TYPE_MASK, REQUEST | PING))
}

pub(super) fn is_ping_or_response(message: &[u8]) -> bool {
    (message.first()).is_some_and(|header| matches!(header & TYPE_MASK, PING | RESPONSE))
}

/// By service code. See [`Transport::set_idempotence_check`](super::Transport::set_idempotence_check).
pub(super) type IdempotenceChecks = [Option<fn(&[u8]) -> bool>; SERVICE_COUNT];

/// Whether a replay of `message` is harmless.
pub(super) fn is_idempotent(message: &[u8], checks: &IdempotenceChecks) -> bool {
    let Some(header) = message.first() else {
        return false;
    };
    let check = checks
        .get(usize::from(header & !TYPE_MASK))
        .copied()
        .flatten();
    match header & TYPE_MASK {
        ONE_WAY => check.is_some_and(|check| check(&message[1..])),
        REQUEST => check.is_none_or(|check| check(&message[REQUEST_HEADER_BYTES..])),
        // The others are the transport's own, and a response needs a pending request.
        _ => true,
    }
}

/// Whether `message` is exchanged only between neighbors, which list each other as members.
pub(super) fn is_between_neighbors(message: &[u8]) -> bool {
    message.first() == Some(&(REQUEST | Service::Summaries as u8))
}

pub(super) fn encode_message(
    header: u8,
    request_id: &[u8],
    payload: &[u8],
) -> Result<Bytes, String> {
    if payload.len() > MAX_DATAGRAM_BYTES {
        return Err(format!(
            "payload of {} bytes exceeds {MAX_DATAGRAM_BYTES} bytes",
            payload.len()
        ));
    }
    Ok([&[header], request_id, payload].concat().into())
}
