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
use crate::content::MembershipBody;
use crate::{Credentials, Header, Operator, Urgency};

const REPLICA_COUNT: usize = 3;
const MEMBER_COUNT: u8 = 12;

#[derive(Clone, Debug)]
enum Step {
    Revoke(u8),
    /// Expels one box.
    Close(u8),
    Receive(Index),
    /// Keeps only the first records that the replica received.
    Revert(Index),
}

fn generate_step() -> impl Strategy<Value = Step> {
    prop_oneof![
        1 => (0..MEMBER_COUNT).prop_map(Step::Revoke),
        2 => (0..MEMBER_COUNT).prop_map(Step::Close),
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

#[derive(Clone)]
enum Item {
    Record(Arc<Record>),
    Closure(Closure),
}

fn create_set(operator: &Operator, items: &[Item]) -> RecordSet {
    let mut set = RecordSet::new(operator.public_key());
    for item in items {
        match item {
            Item::Record(record) => _ = set.insert(record),
            Item::Closure(closure) => _ = set.insert_closure(closure),
        }
    }
    set
}

/// Returns all signed items, and the boxes that some change excluded.
fn run_steps(operator: &Operator, steps: Vec<(usize, Step)>) -> (Vec<Item>, BTreeSet<NodeId>) {
    let invitation = operator.create_invitation([101; 32]).id();
    let mut all_items: Vec<_> = (0..MEMBER_COUNT)
        .map(|index| Item::Record(sign_membership(operator, index)))
        .collect();
    let mut replicas = vec![all_items.clone(); REPLICA_COUNT];
    let mut excluded_ids = BTreeSet::new();
    for (replica_index, step) in steps {
        let replica = &mut replicas[replica_index];
        let item = match step {
            Step::Revoke(index) => {
                excluded_ids.insert(get_member_id(index));
                let encoded = operator
                    .sign_revocation(get_member_id(index))
                    .unwrap()
                    .encoded;
                let record = Record::verify_all(&operator.public_key(), &encoded).next();
                Item::Record(record.unwrap().unwrap())
            }
            Step::Close(index) => {
                let expelled_id = get_member_id(index);
                excluded_ids.insert(expelled_id);
                let set = create_set(operator, replica);
                let ids = set.members().keys().filter(|id| **id != expelled_id);
                Item::Closure(Closure {
                    id: RecordId((all_items.len() as u64).to_le_bytes()),
                    invitation,
                    admitted_boxes: ids.map(IdPrefix::from).collect(),
                    is_unreviewed: index % 2 == 0,
                })
            }
            Step::Receive(index) => index.get(&all_items).clone(),
            Step::Revert(index) => {
                replica.truncate(index.index(replica.len()).max(MEMBER_COUNT.into()));
                continue;
            }
        };
        replica.push(item.clone());
        all_items.push(item);
    }
    (all_items, excluded_ids)
}

proptest! {
    #[test]
    fn every_order_of_delivery_converges_on_every_change(
        steps in prop::collection::vec((0..REPLICA_COUNT, generate_step()), 1..60),
        seed: u64,
    ) {
        let operator = Operator::new(KeyPair::from_seed([100; 32]));
        let (mut items, excluded_ids) = run_steps(&operator, steps);
        let in_signing_order = create_set(&operator, &items);

        // Two partitions evict independently, and then exchange only what they have retained.
        let mut rng = StdRng::seed_from_u64(seed);
        items.shuffle(&mut rng);
        let mut retained = Vec::new();
        for part in items.chunks(items.len().div_ceil(2)) {
            let set = create_set(&operator, part);
            retained.extend(set.records_by_key.values().cloned().map(Item::Record));
            retained.extend(part.iter().filter(|item| matches!(item, Item::Closure(_))).cloned());
        }
        retained.shuffle(&mut rng);
        let merged = create_set(&operator, &retained);
        prop_assert_eq!(merged.compute_digest(), in_signing_order.compute_digest());
        for id in (0..MEMBER_COUNT).map(get_member_id) {
            prop_assert_eq!(merged.members().contains_key(&id), !excluded_ids.contains(&id));
        }
    }
}
