//! The cache behind [`kvmesh_core::memo`]. Simulated nodes share one thread and repeat each other's
//! work. See journal/simulator.md.

use std::cell::RefCell;
use std::ops::Range;

use kvmesh_core::digest::Digest;
use kvmesh_core::memo::{Computation, set_memoizer};

/// Most slots are for signatures, whose output is empty.
const RING_BYTES_PER_SLOT: usize = 32;

thread_local! {
    static MEMO: RefCell<Option<Memo>> = const { RefCell::new(None) };
}

/// Allocates nothing after its creation, because that would count toward a simulated node's heap.
pub(crate) struct Memo {
    /// Direct-mapped. Each has an input's digest, and its output's offsets in all that was written.
    slots: Vec<(Digest, Range<usize>)>,
    /// The latest outputs. None wraps around the end.
    ring: Vec<u8>,
    written_bytes: usize,
}

impl Memo {
    fn get_slot_index(&self, key: &Digest) -> usize {
        u64::from_le_bytes(std::array::from_fn(|index| key.0[index])) as usize % self.slots.len()
    }

    fn get(&self, key: &Digest) -> Option<Vec<u8>> {
        let (cached_key, offsets) = &self.slots[self.get_slot_index(key)];
        let is_intact = offsets.is_empty() || self.written_bytes - offsets.start <= self.ring.len();
        (cached_key == key && is_intact)
            .then(|| self.ring[offsets.start % self.ring.len()..][..offsets.len()].to_vec())
    }

    fn insert(&mut self, key: Digest, output: &[u8]) {
        let (index, capacity) = (self.get_slot_index(&key), self.ring.len());
        if output.len() > capacity {
            return;
        }
        let mut start = self.written_bytes;
        if start % capacity + output.len() > capacity {
            start = start.next_multiple_of(capacity);
        }
        self.ring[start % capacity..][..output.len()].copy_from_slice(output);
        self.written_bytes = start + output.len();
        self.slots[index] = (key, start..self.written_bytes);
    }
}

/// Gives this thread a new cache of `slot_count` outputs, which may be secrets.
pub(crate) fn enable_memoization(slot_count: usize) {
    set_memoizer(get_or_compute);
    MEMO.set((slot_count > 0).then(|| Memo {
        slots: vec![Default::default(); slot_count],
        ring: vec![0; slot_count * RING_BYTES_PER_SLOT],
        written_bytes: 0,
    }));
}

/// Exchanges this thread's cache with `memo`.
pub(crate) fn swap_memo(memo: &mut Option<Memo>) {
    set_memoizer(get_or_compute);
    MEMO.with_borrow_mut(|own_memo| std::mem::swap(own_memo, memo));
}

fn get_or_compute(function_name: &str, input: &[u8], compute: Computation) -> Option<Vec<u8>> {
    let key = Digest::compute(&[function_name.as_bytes(), &[0], input].concat());
    MEMO.with_borrow(|memo| memo.as_ref()?.get(&key))
        .or_else(|| {
            let output = compute()?;
            MEMO.with_borrow_mut(|memo| memo.as_mut().map(|memo| memo.insert(key, &output)));
            Some(output)
        })
}

#[cfg(test)]
mod tests {
    use kvmesh_core::identity::{KeyPair, Signature};
    use kvmesh_core::memo::{memoize_bytes, memoize_output};

    use super::*;

    #[test]
    fn output_is_reused_only_when_enabled_and_for_equal_input() {
        let call = |name, argument, output| {
            memoize_output(name, &[[argument; 32]], || Some([output; 32])).unwrap()[0]
        };
        assert_eq!([call("f", 0, 1), call("f", 0, 2)], [1, 2]);
        // With one slot, all inputs collide.
        enable_memoization(1);
        assert_eq!([call("f", 0, 1), call("f", 0, 2)], [1, 1]);
        assert_eq!([call("g", 0, 3), call("g", 1, 4)], [3, 4]);
    }

    #[test]
    fn overwritten_or_oversized_output_is_computed_again() {
        enable_memoization(16);
        let mut hit_count = 0;
        for step in 0..2000_usize {
            let input = (step * step % 7) as u8;
            let expected = vec![input; 1 + 150 * usize::from(input)];
            hit_count += 1;
            let actual = memoize_bytes("f", &[input], || {
                hit_count -= 1;
                expected.clone()
            });
            assert_eq!(actual, expected, "step is {step}");
        }
        assert!((1..1990).contains(&hit_count), "hit_count is {hit_count}");
    }

    #[test]
    fn memoized_signature_is_valid_only_for_its_signer_context_and_value() {
        enable_memoization(1024);
        let [signer, other] = [1, 2].map(|seed| KeyPair::from_seed([seed; 32]));
        let (key, signature) = (signer.public_key(), signer.sign("record", &1));
        assert!(key.verify("record", &1, &signature).is_ok());
        assert!(key.verify("record", &2, &signature).is_err());
        assert!(key.verify("header", &1, &signature).is_err());
        assert!(other.public_key().verify("record", &1, &signature).is_err());
        for index in 0..Signature::BYTE_SIZE {
            let mut bytes = signature.to_bytes();
            bytes[index] ^= 1;
            assert!(key.verify("record", &1, &bytes.into()).is_err());
        }
    }
}
