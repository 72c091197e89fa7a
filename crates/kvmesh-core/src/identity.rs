//! Ed25519 keys of boxes, invitations and the operator.

use std::sync::Arc;

use aws_lc_rs::signature::Ed25519KeyPair;
use ed25519_dalek::{SigningKey, VerifyingKey};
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
pub struct KeyPair {
    key: SigningKey,
    /// The same key. aws-lc signs faster, but lacks strict verification.
    signer: Arc<Ed25519KeyPair>,
}

impl KeyPair {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let signer = Ed25519KeyPair::from_seed_unchecked(&seed).expect("any 32 bytes are a seed");
        Self {
            key: SigningKey::from_bytes(&seed),
            signer: Arc::new(signer),
        }
    }

    pub fn seed(&self) -> [u8; 32] {
        self.key.to_bytes()
    }

    pub fn public_key(&self) -> PublicKey {
        PublicKey(self.key.verifying_key().to_bytes())
    }

    /// `context` names the kind of `value`, so that a signature is valid for one kind only.
    pub fn sign(&self, context: &'static str, value: &impl Serialize) -> Signature {
        let message = hash_message(context, value);
        let signature = Signature::from_slice(self.signer.sign(&message).as_ref())
            .expect("a signature has 64 bytes");
        // Spares a simulation the first verification too.
        (self.public_key()).memoize_validity(message, &signature, || true);
        signature
    }

    /// Derives an independent secret for `purpose`.
    pub fn derive_secret(&self, purpose: &'static str) -> [u8; 32] {
        blake3::derive_key(purpose, self.key.as_bytes())
    }
}

impl PublicKey {
    pub fn verify(
        &self,
        context: &'static str,
        value: &impl Serialize,
        signature: &Signature,
    ) -> Result<(), SignatureError> {
        let is_valid = self.verify_hash(hash_message(context, value), signature);
        is_valid.then_some(()).ok_or(SignatureError {
            signer: *self,
            context,
        })
    }

    pub(crate) fn verify_hash(&self, message: [u8; 32], signature: &Signature) -> bool {
        let verify_message = || {
            let key = VerifyingKey::from_bytes(&self.0);
            key.and_then(|key| key.verify_strict(&message, signature))
                .is_ok()
        };
        self.memoize_validity(message, signature, verify_message)
    }

    fn memoize_validity(
        &self,
        message: [u8; 32],
        signature: &Signature,
        is_valid: impl Fn() -> bool,
    ) -> bool {
        let arguments = [self.0, message, *signature.r_bytes(), *signature.s_bytes()];
        memoize_output("Ed25519", &arguments, || is_valid().then_some([])).is_some()
    }
}

fn hash_message(context: &'static str, value: &impl Serialize) -> [u8; 32] {
    Digest::compute(&encode_signed_message(context, value)).0
}

pub(crate) fn encode_signed_message(context: &'static str, value: &impl Serialize) -> Vec<u8> {
    encode(&("kvmesh signature 1", context, value))
}

#[test]
fn signature_equals_that_of_the_verifying_library() {
    use ed25519_dalek::Signer;

    let key_pair = KeyPair::from_seed([7; 32]);
    assert_eq!(
        key_pair.sign("record", &1),
        key_pair.key.sign(&hash_message("record", &1))
    );
}
