//! Ed25519 keys of boxes, invitations and the operator.

use ed25519_dalek::{Signer, SigningKey, VerifyingKey};
use serde::Serialize;

pub use ed25519_dalek::Signature;

use crate::codec::encode;
use crate::digest::{Digest, define_identifier};
use crate::memo::memoize_output;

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
        let message = hash_message(context, value);
        let signature = self.0.sign(&message);
        // Spares a simulation the first verification too.
        (self.public_key()).memoize_validity(message, &signature, || true);
        signature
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
        let is_valid = self.memoize_validity(message, signature, verify_message);
        is_valid.then_some(()).ok_or(SignatureError {
            signer: *self,
            context,
        })
    }

    fn memoize_validity(
        &self,
        message: [u8; 32],
        signature: &Signature,
        is_valid: impl FnOnce() -> bool,
    ) -> bool {
        let arguments = [self.0, message, *signature.r_bytes(), *signature.s_bytes()];
        memoize_output("Ed25519", &arguments, || is_valid().then_some([])).is_some()
    }
}

fn hash_message(context: &'static str, value: &impl Serialize) -> [u8; 32] {
    Digest::compute(&encode(&("kvmesh signature 1", context, value))).0
}
