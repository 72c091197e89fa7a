//! Lets a zone's quorum members prove a confirmation, so that a command need not trust the gateways
//! that report it. See journal/site-confirmation.md.

use std::collections::BTreeSet;
use std::sync::Arc;

use kvmesh_core::identity::{KeyPair, NodeId, Signature};
use kvmesh_log::quorum::{ActiveSets, Goal, Membership, QuorumTracker};
use kvmesh_log::sync::PeerState;
use kvmesh_log::zones::{iter_directory_entries, requires_receipts};
use kvmesh_log::{Change, EntryId, Key, Register, ZoneId};
use kvmesh_records::Member;
use serde::{Deserialize, Serialize};

use super::protocol::{ChangeError, Request, Response, Route};
use super::requests::{Snapshot, create_type_error, fetch_snapshot};
use super::{ChangeTarget, ZoneSession};
use crate::transport::MIN_PROTOCOL_VERSION;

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

/// The receipts of a quorum list nearly the same heads, 16 bytes for each template.
pub(super) mod compressed_receipts {
    use bytes::Bytes;
    use kvmesh_core::codec::{decode, encode};
    use kvmesh_core::compression::{compress, decompress};
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    use super::Receipt;

    /// Covers 30 receipts with 8,000 heads each.
    const MAX_RECEIPTS_BYTES: usize = 4 << 20;

    pub fn serialize<S: Serializer>(
        receipts: &[Receipt],
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&compress(&encode(receipts), &[]))
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Vec<Receipt>, D::Error> {
        let bytes = decompress(&Bytes::deserialize(deserializer)?, &[], MAX_RECEIPTS_BYTES);
        let bytes = bytes.ok_or_else(|| Error::custom("malformed or too many receipts"))?;
        decode(&bytes).map_err(Error::custom)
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

    /// Returns a box of 0.8.0 on `route`, if the zone needs receipts, which such a box cannot pass on.
    /// `members` are those of both zones.
    pub fn find_old_box<'a>(
        &self,
        route: Route,
        mut members: impl Iterator<Item = &'a Arc<Member>>,
    ) -> Option<NodeId> {
        let old_member = members.find(|member| {
            [route.relay_id, route.gateway_id].contains(&member.id)
                && member.protocol_version <= MIN_PROTOCOL_VERSION
        })?;
        (self.requires_receipts(&Register::default())).then_some(old_member.id)
    }

    fn requires_receipts(&self, directory: &Register) -> bool {
        [self.zone, self.relay_zone].into_iter().all(|zone| {
            requires_receipts(&self.known_entries, zone) || requires_receipts(directory, zone)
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
    let remote_zone =
        (session.get_remote_zone()).filter(|remote| remote.requires_receipts(directory));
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

#[cfg(test)]
mod tests {
    use kvmesh_core::identity::PublicKey;
    use kvmesh_log::zones::{Zone, sign_receipt_requirement};

    use super::*;

    /// Bug P900.
    #[test]
    fn old_relay_or_gateway_is_avoided_once_both_zones_require_receipts() {
        let (key_pair, zone) = (KeyPair::from_seed([1; 32]), ZoneId::from_name("east"));
        let route = Route {
            zone,
            relay_id: PublicKey([0; 32]),
            gateway_id: PublicKey([1; 32]),
        };
        let find_old_index = |remote_zone: &RemoteZone, old_index: u8| {
            let members = [0, 1, 2].map(|index| {
                Arc::new(Member {
                    id: PublicKey([index; 32]),
                    label: String::new(),
                    address: ([192, 0, 2, index], 1).into(),
                    fingerprint: Default::default(),
                    invitation: key_pair.public_key(),
                    zone,
                    protocol_version: MIN_PROTOCOL_VERSION + u8::from(index != old_index),
                })
            });
            let id = remote_zone.find_old_box(route, members.iter());
            id.map(|id| id.0[0])
        };
        let mut remote_zone = RemoteZone {
            zone,
            relay_zone: ZoneId::FIRST,
            known_entries: Register::default(),
        };
        for name in [ZoneId::FIRST_NAME, "east"] {
            assert_eq!(find_old_index(&remote_zone, 1), None);
            let (id, register) = (ZoneId::from_name(name), &mut remote_zone.known_entries);
            let listing = Zone {
                name: name.into(),
                ..Zone::default()
            };
            let entry = sign_receipt_requirement(&key_pair, register, id, listing);
            register.extend([entry.unwrap()]);
        }
        let indices = [0, 1, 2].map(|index| find_old_index(&remote_zone, index));
        assert_eq!(indices, [Some(0), Some(1), None]);
    }
}
