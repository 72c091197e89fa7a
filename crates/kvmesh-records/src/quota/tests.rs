use kvmesh_core::identity::PublicKey;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use super::*;

const LIMITS: TopicLimits = TopicLimits {
    slot_count: 6,
    body_bytes: 4000,
    member_bytes: 8000,
    total_bytes: 30_000,
};

/// The version and the size of the record in each slot.
type Records = BTreeMap<(NodeId, u128), (u32, usize)>;

fn offer_record(
    (quota, records): &mut (Quota, Records),
    (key, (version, size)): ((NodeId, u128), (u32, usize)),
) {
    if records.get(&key).is_none_or(|stored| stored.0 < version)
        && let Some(evicted) = quota.allocate_slot(key.0, key.1, size)
    {
        records.retain(|key, _| !evicted.contains(key));
        records.insert(key, (version, size));
    }
    let costs = records
        .values()
        .map(|(_, size)| size + RECORD_OVERHEAD_BYTES);
    assert_eq!(quota.total_bytes, costs.sum::<usize>());
    assert!(quota.total_bytes <= LIMITS.total_bytes);
}

#[test]
fn boxes_that_received_different_records_converge() {
    for seed in 0..500 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut boxes = [(); 3].map(|()| (Quota::new(LIMITS), Records::new()));
        for version in 0..150 {
            let signer = PublicKey([rng.random_range(0..6); 32]);
            let key = (signer, rng.random_range(0..LIMITS.slot_count));
            let size = rng.random_range(0..LIMITS.body_bytes) >> rng.random_range(0..4);
            offer_record(&mut boxes[rng.random_range(0..3)], (key, (version, size)));
        }
        for round in 0..30 {
            let mut records: Vec<_> = boxes[round % 3].1.clone().into_iter().collect();
            records.shuffle(&mut rng);
            for record in records {
                offer_record(&mut boxes[(round + 1) % 3], record);
            }
        }
        assert!(
            boxes[0].1 == boxes[1].1 && boxes[1].1 == boxes[2].1,
            "seed {seed}"
        );
    }
}
