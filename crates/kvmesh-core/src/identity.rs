//! Ed25519 keys of boxes, invitations and the operator.

use std::cell::RefCell;
use std::collections::BTreeSet;

use ed25519_dalek::{Signer, SigningKey, VerifyingKey};
use serde::Serialize;

pub use ed25519_dalek::Signature;

use crate::codec::encode;
use crate::digest::{Digest, define_identifier};

define_identifier! {
    /// An Ed25519 public key.
    PublicKey
}

/// A box is identified by its public key.
pub type NodeId = PublicKey;

#[derive(Debug, thiserror::Error)]
#[error("invalid signature of {signer:?} on a {context}")]
pub struct SignatureError {
    signer: PublicKey,
    context: &'static str,
}

#[derive(Clone)]
pub struct KeyPair(SigningKey);

impl KeyPair {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(SigningKey::from_bytes(&seed))
    }

    pub fn seed(&self) -> [u8; 32] {
        self.0.to_bytes()
    }

    pub fn public_key(&self) -> PublicKey {
        PublicKey(self.0.verifying_key().to_bytes())
    }

    /// `context` names the kind of `value`, so that a signature is valid for one kind only.
    pub fn sign(&self, context: &'static str, value: &impl Serialize) -> Signature {
        self.0.sign(&hash_message(context, value))
    }

    /// Derives an independent secret for `purpose`.
    pub fn derive_secret(&self, purpose: &'static str) -> [u8; 32] {
        blake3::derive_key(purpose, self.0.as_bytes())
    }
}

impl PublicKey {
    pub fn verify(
        &self,
        context: &'static str,
        value: &impl Serialize,
        signature: &Signature,
    ) -> Result<(), SignatureError> {
        let message = hash_message(context, value);
        let verify_message = || {
            let key = VerifyingKey::from_bytes(&self.0);
            key.and_then(|key| key.verify_strict(&message, signature))
                .is_ok()
        };
        let is_valid = VALID_SIGNATURES.with_borrow_mut(|cache| {
            let Some(cache) = cache else {
                return verify_message();
            };
            let entry = (message, self.0, signature.to_bytes());
            cache.contains(&entry) || (verify_message() && cache.insert(entry))
        });
        is_valid.then_some(()).ok_or(SignatureError {
            signer: *self,
            context,
        })
    }
}

/// A message hash, its signer and its signature.
type SignedMessage = ([u8; 32], [u8; 32], [u8; 64]);

thread_local! {
    static VALID_SIGNATURES: RefCell<Option<BTreeSet<SignedMessage>>> = const { RefCell::new(None) };
}

/// Makes this thread memoize valid signatures, in a new and unbounded cache. This is for a
/// simulation, in which hundreds of nodes verify the same records. It changes no result.
pub fn reset_signature_cache() {
    VALID_SIGNATURES.set(Some(BTreeSet::new()));
}

fn hash_message(context: &'static str, value: &impl Serialize) -> [u8; 32] {
    Digest::compute(&encode(&("kvmesh signature 1", context, value))).0
}
