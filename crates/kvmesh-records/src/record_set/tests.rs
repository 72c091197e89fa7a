//! Replicas of a record set sign changes on their own views, exchange single records, and revert
//! to old snapshots. Any order of delivery must then give one set, with every change.

use kvmesh_core::codec::encode;
use kvmesh_core::digest::Fingerprint;
use kvmesh_core::identity::KeyPair;
use proptest::prelude::*;
use proptest::sample::Index;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

use super::*;
use crate::content::{InvitationClosure, MembershipBody};
use crate::{Credentials, Header, MeshView, Operator, Urgency};

const REPLICA_COUNT: usize = 3;
const MEMBER_COUNT: u8 = 12;

#[derive(Clone, Debug)]
enum Step {
    Revoke(u8),
    Close {
        expelled_index: u8,
        is_legacy: bool,
    },
    Receive(Index),
    /// Keeps only the first records that the replica received.
    Revert(Index),
}

fn generate_step() -> impl Strategy<Value = Step> {
    prop_oneof![
        1 => (0..MEMBER_COUNT).prop_map(Step::Revoke),
        2 => (0..MEMBER_COUNT, any::<bool>())
            .prop_map(|(expelled_index, is_legacy)| Step::Close { expelled_index, is_legacy }),
        6 => any::<Index>().prop_map(Step::Receive),
        1 => any::<Index>().prop_map(Step::Revert),
    ]
}

fn get_member_id(index: u8) -> NodeId {
    KeyPair::from_seed([index; 32]).public_key()
}

fn sign_membership(operator: &Operator, index: u8) -> Arc<Record> {
    let key_pair = KeyPair::from_seed([index; 32]);
    let credentials = Credentials::enrol(
        &operator.create_invitation([101; 32]),
        key_pair.clone(),
        "flat",
    );
    let body = MembershipBody {
        certificate: credentials.certificate,
        address: ([192, 0, 2, index], 1).into(),
        fingerprint: Fingerprint::default(),
        protocol_version: 2,
    };
    let key = RecordKey {
        topic: Topic::Membership,
        signer: key_pair.public_key(),
        slot: 0,
    };
    let header = Header {
        key,
        version: 1,
        urgency: Urgency::Normal,
    };
    Record::sign(
        &operator.public_key(),
        &key_pair,
        header,
        encode(&body).into(),
    )
    .unwrap()
}

/// Returns all signed records, and the boxes that some change excluded.
fn run_steps(
    operator: &Operator,
    steps: Vec<(usize, Step)>,
) -> (Vec<Arc<Record>>, BTreeSet<NodeId>) {
    let (public_key, invitation) = (
        operator.public_key(),
        operator.create_invitation([101; 32]).id(),
    );
    let mut all_records: Vec<_> = (0..MEMBER_COUNT)
        .map(|index| sign_membership(operator, index))
        .collect();
    let mut replicas = vec![all_records.clone(); REPLICA_COUNT];
    let mut excluded_ids = BTreeSet::new();
    for (replica_index, step) in steps {
        let replica = &mut replicas[replica_index];
        let view = MeshView {
            box_id: get_member_id(replica_index as u8),
            operator: public_key,
            records: RecordSet::from_stored(public_key, replica),
        };
        let encoded = match step {
            Step::Revoke(index) => {
                excluded_ids.insert(get_member_id(index));
                operator
                    .sign_revocation(get_member_id(index))
                    .unwrap()
                    .encoded
            }
            Step::Close {
                expelled_index,
                is_legacy,
            } => {
                let id = get_member_id(expelled_index);
                excluded_ids.insert(id);
                if is_legacy {
                    let admitted_boxes = (0..MEMBER_COUNT)
                        .map(get_member_id)
                        .filter(|other| *other != id)
                        .collect();
                    let closure = InvitationClosure {
                        invitation,
                        admitted_boxes,
                    };
                    operator
                        .sign_record(
                            Topic::InvitationClosure,
                            derive_slot(&invitation),
                            1,
                            &closure,
                        )
                        .unwrap()
                } else {
                    operator
                        .sign_selective_closure(&view, invitation, |member| member.id != id)
                        .unwrap()
                        .encoded
                }
            }
            Step::Receive(index) => index.get(&all_records).encoded.clone(),
            Step::Revert(index) => {
                replica.truncate(index.index(replica.len()).max(MEMBER_COUNT.into()));
                continue;
            }
        };
        for record in Record::verify_all(&public_key, &encoded).map(Result::unwrap) {
            replica.push(record.clone());
            all_records.push(record);
        }
    }
    (all_records, excluded_ids)
}

proptest! {
    #[test]
    fn every_order_of_delivery_converges_on_every_change(
        steps in prop::collection::vec((0..REPLICA_COUNT, generate_step()), 1..60),
        seed: u64,
    ) {
        let operator = Operator::new(KeyPair::from_seed([100; 32]));
        let (mut records, excluded_ids) = run_steps(&operator, steps);
        let in_signing_order = RecordSet::from_stored(operator.public_key(), &records);

        // Two partitions evict independently, and then exchange only what they have retained.
        let mut rng = StdRng::seed_from_u64(seed);
        records.shuffle(&mut rng);
        let mut retained = Vec::new();
        for part in records.chunks(records.len().div_ceil(2)) {
            let set = RecordSet::from_stored(operator.public_key(), part);
            retained.extend(set.records_by_key.values().cloned());
        }
        retained.shuffle(&mut rng);
        let merged = RecordSet::from_stored(operator.public_key(), &retained);
        prop_assert_eq!(merged.compute_digest(), in_signing_order.compute_digest());
        for id in (0..MEMBER_COUNT).map(get_member_id) {
            prop_assert_eq!(merged.members().contains_key(&id), !excluded_ids.contains(&id));
        }
    }
}
