//! Lets a zone's quorum members prove a confirmation, so that a command need not trust the gateways
//! that report it. See journal/site-confirmation.md.

use std::collections::BTreeSet;

use kvmesh_core::identity::{KeyPair, NodeId, Signature};
use kvmesh_log::quorum::{ActiveSets, Goal, Membership, QuorumTracker};
use kvmesh_log::sync::PeerState;
use kvmesh_log::zones::{iter_directory_entries, requires_receipts};
use kvmesh_log::{Change, EntryId, Key, Register, ZoneId};
use serde::{Deserialize, Serialize};

use super::protocol::{ChangeError, Request, Response};
use super::requests::{Snapshot, create_type_error, fetch_snapshot};
use super::{ChangeTarget, ZoneSession};

const SIGNATURE_CONTEXT: &str = "change receipt";

/// What a member is asked to have on flash.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReceiptSubject {
    pub zone: ZoneId,
    pub entry_ids: Vec<EntryId>,
    /// The concatenated records of revocations.
    pub records: Vec<u8>,
    /// See [`Change::is_revocation`].
    pub is_revocation: bool,
}

impl ReceiptSubject {
    pub(crate) fn get_goal(&self) -> Goal {
        match self.is_revocation {
            true => Goal::Revocation,
            false => Goal::Write,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Receipt {
    pub signer: NodeId,
    pub state: PeerState,
    /// The signer's heads of the set and of the site-wide keys, after it had saved the subject. So a
    /// gateway can hide neither a later set, nor a zone, nor a confirmed change.
    head_ids: Vec<EntryId>,
    signature: Signature,
}

impl Receipt {
    /// Call once `subject` is on flash.
    pub(crate) fn sign(
        key_pair: &KeyPair,
        subject: &ReceiptSubject,
        state: PeerState,
        register: &Register,
    ) -> Self {
        let keys = register.iter_keys(..);
        let keys = keys.filter(|key| key.is_site_wide() || **key == Key::Quorum(subject.zone));
        let heads = keys.flat_map(|key| register.list_heads(key));
        let head_ids = Vec::from_iter(heads.map(|head| head.id()));
        Self {
            signer: key_pair.public_key(),
            signature: key_pair.sign(SIGNATURE_CONTEXT, &(subject, state, &head_ids)),
            state,
            head_ids,
        }
    }

    /// Whether it is for `subject`, and `register` has every entry that it lists.
    pub(crate) fn is_valid(&self, subject: &ReceiptSubject, register: &Register) -> bool {
        let message = (subject, self.state, &self.head_ids);
        self.head_ids.iter().all(|id| register.contains(id))
            && (self
                .signer
                .verify(SIGNATURE_CONTEXT, &message, &self.signature))
            .is_ok()
    }
}

/// What a command knows of a zone that it reaches through gateways, without their word.
#[derive(Clone)]
pub struct RemoteZone {
    zone: ZoneId,
    /// Of the command's own box.
    relay_zone: ZoneId,
    /// The directory, and any known sets of `zone`.
    pub known_entries: Register,
}

impl RemoteZone {
    /// `snapshot` is that of the command's own box. Returns `None` if that is in `zone`.
    pub fn new(snapshot: &Snapshot, zone: ZoneId) -> Option<Self> {
        (zone != snapshot.zone).then(|| Self {
            zone,
            relay_zone: snapshot.zone,
            known_entries: iter_directory_entries(&snapshot.register)
                .cloned()
                .collect(),
        })
    }
}

/// Call after the zone of `session` has reported `change` as confirmed. Returns a later snapshot of
/// that zone. If that is remote, fails without the receipts of a write quorum, unless a box of 0.8.0
/// may be on the route or in the set. `directory` has entries that the command's box may lack.
pub async fn verify_confirmation(
    session: &impl ZoneSession,
    change: &Change,
    directory: &Register,
) -> Result<Snapshot, ChangeError> {
    let target = session.get_target();
    let remote_zone = session.get_remote_zone().filter(|remote| {
        [remote.zone, remote.relay_zone].into_iter().all(|zone| {
            requires_receipts(&remote.known_entries, zone) || requires_receipts(directory, zone)
        })
    });
    let Some(remote_zone) = remote_zone else {
        return fetch_snapshot(target).await;
    };
    let subject = ReceiptSubject {
        zone: remote_zone.zone,
        entry_ids: change.entries.iter().map(|entry| entry.id()).collect(),
        records: change.records.clone(),
        is_revocation: change.is_revocation(),
    };
    let verify = async {
        let request = Request::CollectReceipts(subject.clone());
        let Response::Receipts(receipts) = target.send_request(request).await? else {
            return Err(create_type_error());
        };
        let snapshot = fetch_snapshot(target).await?;
        check_receipts(&receipts, &subject, &snapshot, remote_zone.known_entries)?;
        Ok(snapshot)
    };
    verify.await.map_err(|error| {
        ChangeError::Unconfirmed(format!(
            "a gateway reports the change as confirmed, but has not proved that: {error}. \
             Upgrade any box of 0.8.0 in its zone. If this persists, replace the gateway"
        ))
    })
}

fn check_receipts(
    receipts: &[Receipt],
    subject: &ReceiptSubject,
    snapshot: &Snapshot,
    mut known_entries: Register,
) -> Result<(), ChangeError> {
    let sets = snapshot.register.list_entries(&Key::Quorum(subject.zone));
    known_entries.extend(sets.iter().cloned());
    let active = ActiveSets::from_register(&known_entries, subject.zone);
    if active.sets.is_empty() {
        return Err(ChangeError::create_failure("it knows no quorum set"));
    }
    let (view, set_members) = (&snapshot.members_view, active.collect_members());
    let member_ids = BTreeSet::from_iter(view.get_members().iter().map(|member| member.id));
    let mut tracker = QuorumTracker::new(subject.get_goal(), active);
    for receipt in receipts {
        if (set_members.contains(&receipt.signer) || member_ids.contains(&receipt.signer))
            && receipt.is_valid(subject, &snapshot.register)
        {
            tracker.record_state(receipt.signer, receipt.state);
        }
    }
    let membership = Membership {
        box_count: member_ids.len(),
        revoked_ids: view.get_revoked_boxes().into_iter().collect(),
    };
    (tracker.check_quorum(&membership)).map_err(ChangeError::create_failure)
}
