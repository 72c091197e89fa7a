//! Marks the pure functions whose results a simulator may cache. A box has no such cache.

use std::cell::Cell;

pub type Computation<'a> = &'a mut dyn FnMut() -> Option<Vec<u8>>;
/// Takes the arguments of [`try_memoize_bytes`].
pub type Memoizer = fn(&str, &[u8], Computation) -> Option<Vec<u8>>;

thread_local! {
    static MEMOIZER: Cell<Option<Memoizer>> = const { Cell::new(None) };
}

/// Applies to the calling thread.
pub fn set_memoizer(memoizer: Memoizer) {
    MEMOIZER.set(Some(memoizer));
}

/// Returns the result of `compute`, which must depend only on `function_name` and `input`. `None`
/// is never cached.
pub fn try_memoize_bytes(
    function_name: &str,
    input: &[u8],
    mut compute: impl FnMut() -> Option<Vec<u8>>,
) -> Option<Vec<u8>> {
    match MEMOIZER.get() {
        Some(memoizer) => memoizer(function_name, input, &mut compute),
        None => compute(),
    }
}

/// Like [`try_memoize_bytes`], for a function that cannot fail.
pub fn memoize_bytes(
    function_name: &str,
    input: &[u8],
    mut compute: impl FnMut() -> Vec<u8>,
) -> Vec<u8> {
    try_memoize_bytes(function_name, input, || Some(compute())).expect("`compute` has an output")
}

/// Like [`try_memoize_bytes`], for keys. Without a memoizer, no secret is copied to the heap.
pub fn memoize_output<const LENGTH: usize>(
    function_name: &str,
    arguments: &[[u8; 32]],
    mut compute: impl FnMut() -> Option<[u8; LENGTH]>,
) -> Option<[u8; LENGTH]> {
    if MEMOIZER.get().is_none() {
        return compute();
    }
    try_memoize_bytes(function_name, arguments.as_flattened(), || {
        compute().map(Vec::from)
    })?
    .try_into()
    .ok()
}
