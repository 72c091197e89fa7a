//! Memoizes elliptic-curve operations in a simulation, whose nodes share one thread and repeat each
//! other's. It changes no result. A box never enables it. See journal/simulator.md.

use std::cell::RefCell;

use crate::digest::Digest;

type Output = [u8; 32];

thread_local! {
    /// A direct-mapped cache of outputs, each with its input's digest. Empty while disabled.
    static SLOTS: RefCell<Vec<(Digest, Output)>> = const { RefCell::new(Vec::new()) };
}

/// Gives this thread a new cache of `slot_count` outputs, which may be secrets.
pub fn enable_memoization(slot_count: usize) {
    SLOTS.set(vec![Default::default(); slot_count]);
}

/// Returns the result of `compute`, which must depend only on `function_name` and `arguments`.
/// `None` is never cached.
pub fn memoize_output(
    function_name: &str,
    arguments: &[[u8; 32]],
    compute: impl FnOnce() -> Option<Output>,
) -> Option<Output> {
    let slot_count = SLOTS.with_borrow(Vec::len);
    if slot_count == 0 {
        return compute();
    }
    let key = Digest::compute(&[function_name.as_bytes(), &[0], arguments.as_flattened()].concat());
    let index = u64::from_le_bytes(std::array::from_fn(|index| key.0[index])) as usize % slot_count;
    let (cached_key, cached_output) = SLOTS.with_borrow(|slots| slots[index]);
    if cached_key == key {
        return Some(cached_output);
    }
    compute().inspect(|&output| SLOTS.with_borrow_mut(|slots| slots[index] = (key, output)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::identity::{KeyPair, Signature};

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
