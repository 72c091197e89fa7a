//! Lets a fuzzer replace the input of [`crate::codec::decode`]. Mutating a message here, after
//! decryption and checksums, has the effect of a member or a file that sends it.

use std::borrow::Cow;
use std::cell::RefCell;

use serde::de::DeserializeOwned;

/// Whether bytes are an encoding of the expected type.
pub type Validator = fn(&[u8]) -> bool;
/// Takes the type's name and the input, and returns a replacement. It must not call `decode`.
pub type Interceptor = Box<dyn FnMut(&'static str, &[u8], Validator) -> Option<Vec<u8>>>;

thread_local! {
    static INTERCEPTOR: RefCell<Option<Interceptor>> = const { RefCell::new(None) };
}

/// Applies to the calling thread.
pub fn set_interceptor(interceptor: Option<Interceptor>) {
    INTERCEPTOR.set(interceptor);
}

pub(crate) fn intercept_input<T: DeserializeOwned>(bytes: &[u8]) -> Cow<'_, [u8]> {
    let is_valid: Validator = |bytes| postcard::from_bytes_exact::<T>(bytes).is_ok();
    INTERCEPTOR
        .with_borrow_mut(|intercept| {
            intercept.as_mut()?(std::any::type_name::<T>(), bytes, is_valid)
        })
        .map_or(Cow::Borrowed(bytes), Cow::Owned)
}
