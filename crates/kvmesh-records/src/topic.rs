//! The kinds of record, their keys and their limits.

use kvmesh_core::identity::PublicKey;
use serde::{Deserialize, Serialize};

/// Ordered so that a record's authorization depends only on earlier topics.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Topic {
    Revocation,
    /// Like the next two, signed only by releases up to 0.7.0.
    InvitationClosure,
    Template,
    TemplateHistory,
    Membership,
    Member(MemberTopic),
}

/// The sets in which records are replicated, in the order in which a box pulls them from a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SetKind {
    Revocations,
    /// The closures of invitations. They are entries of the log, which transfers them.
    Roster,
    Members,
    /// Advertisements and evidence.
    MemberRecords,
}

impl SetKind {
    pub const ALL: [Self; 4] = [
        Self::Revocations,
        Self::Roster,
        Self::Members,
        Self::MemberRecords,
    ];

    /// Whether its records can end a box's membership. They pass the revocation gate.
    pub fn is_revoking(self) -> bool {
        self <= Self::Roster
    }
}

impl Topic {
    pub fn get_set(self) -> SetKind {
        match self {
            Self::Revocation => SetKind::Revocations,
            Self::Membership => SetKind::Members,
            _ => SetKind::MemberRecords,
        }
    }

    pub fn is_operator_topic(self) -> bool {
        self < Self::Membership
    }
}

pub struct TopicLimits {
    pub slot_count: u128,
    pub body_bytes: usize,
    /// The bodies of one member.
    pub member_bytes: usize,
    /// The memory for all members' records.
    pub total_bytes: usize,
}

impl MemberTopic {
    /// The number of records of this topic that one member may hold.
    pub const fn get_slot_count(self) -> u16 {
        match self {
            Self::TemplateAdvertisement => 24,
            Self::Evidence => CONTEXT_SIZE_SLOT,
            Self::DigestList | Self::Rollout => self.get_limits().slot_count as u16,
        }
    }

    pub const fn get_limits(self) -> TopicLimits {
        let (slot_count, body_bytes, member_bytes, total_bytes) = match self {
            Self::DigestList => (1024, 9 << 10, 4 << 20, 8 << 20),
            Self::TemplateAdvertisement => (32, 64 << 10, 128 << 10, 12 << 20),
            Self::Evidence => (4, 2 << 10, 8 << 10, 3 << 20),
            Self::Rollout => (2, 256, 512, 3 << 20),
        };
        TopicLimits {
            slot_count,
            body_bytes,
            member_bytes,
            total_bytes,
        }
    }
}

/// Of the records with one key, that with the highest version supersedes the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RecordKey {
    pub topic: Topic,
    pub signer: PublicKey,
    pub slot: u128,
}

/// The kinds of record that any member may sign. Each has a limit of slots per member and of size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum MemberTopic {
    /// Signed only by releases before 0.5.0. No box stores it.
    DigestList,
    /// A marked template that several boxes have used. 24 slots of 64 KB, 128 KB in all. Releases
    /// up to 0.7.0 signed 8 further slots, which are only read for their names.
    TemplateAdvertisement,
    /// Proof that a box signed wrong state. 3 slots of 2 KB, and [`CONTEXT_SIZE_SLOT`].
    Evidence,
    /// A box's outcome of the latest rollout of each kind. 2 slots of 256 bytes.
    Rollout,
}

impl MemberTopic {
    pub(crate) const ALL: [Self; 4] = [
        Self::DigestList,
        Self::TemplateAdvertisement,
        Self::Evidence,
        Self::Rollout,
    ];
}

/// How long each box may hold a record before passing it on. Whenever a box passes on one record,
/// all records pending for that peer go with it. In a large mesh, an advertisement instead waits
/// once, for a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Urgency {
    /// No delay.
    Immediate,
    /// About 1 s, and longer on a distant link.
    Normal,
    /// About an hour.
    Lazy,
}

/// The slot of [`MemberTopic::Evidence`] with a box's context size and former keys. Every release
/// forwards it.
pub const CONTEXT_SIZE_SLOT: u16 = 3;
