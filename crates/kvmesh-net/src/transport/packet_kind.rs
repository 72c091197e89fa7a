//! The first byte of each packet.

/// Each variant's comment lists the fields after this
/// byte, with their sizes in bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub(super) enum PacketKind {
    /// A QUIC packet of a block transfer.
    BlockQuic = 0x10,
    /// A QUIC packet of any other stream.
    ControlQuic = 0x11,
    /// Session ID (4), sequence number (4), ciphertext.
    Data = 0x12,
    /// Session ID, sender's ID (32), Noise message.
    Initiation = 0x13,
    /// Session ID, Noise message.
    HandshakeResponse = 0x14,
    /// Session ID, sequence number.
    UnknownSession = 0x15,
    /// Nonce (8), then 33 zero bytes, or 222 in a loss probe.
    IdentifyRequest = 0x16,
    /// Nonce, the box's ID (32), then 1 byte if it is overloaded, or a checksum (2) in a copy.
    IdentifyResponse = 0x17,
    /// Copy count (1), then a data, handshake, probe or fragment packet.
    Repeated = 0x18,
    /// A path MTU probe: padding length (1), padding, then the fields of `Data`.
    Probe = 0x19,
    /// Session ID, sequence number, first part of the ciphertext.
    FirstFragment = 0x1a,
    /// Session ID, sequence number, rest of the ciphertext.
    SecondFragment = 0x1b,
}

impl PacketKind {
    pub fn parse(payload: &[u8]) -> Option<Self> {
        const KINDS: [PacketKind; 12] = [
            PacketKind::BlockQuic,
            PacketKind::ControlQuic,
            PacketKind::Data,
            PacketKind::Initiation,
            PacketKind::HandshakeResponse,
            PacketKind::UnknownSession,
            PacketKind::IdentifyRequest,
            PacketKind::IdentifyResponse,
            PacketKind::Repeated,
            PacketKind::Probe,
            PacketKind::FirstFragment,
            PacketKind::SecondFragment,
        ];
        let first_byte = *payload.first()?;
        KINDS.into_iter().find(|kind| *kind as u8 == first_byte)
    }
}

/// Whether a packet of `kind` is authenticated, and its receiver discards duplicates.
pub(super) fn is_repeatable(kind: PacketKind) -> bool {
    matches!(
        kind,
        PacketKind::Data
            | PacketKind::Probe
            | PacketKind::FirstFragment
            | PacketKind::SecondFragment
            | PacketKind::Initiation
            | PacketKind::HandshakeResponse
    )
}
