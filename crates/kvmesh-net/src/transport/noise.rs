//! Noise KK handshakes under the X25519 form of the Ed25519 identities.

use ed25519_dalek::{SigningKey, VerifyingKey};
use kvmesh_core::identity::{KeyPair, NodeId};
use kvmesh_core::memo::memoize_output;
use rand::rngs::StdRng;
use rand::{Rng, RngExt, SeedableRng};
use snow::HandshakeState;
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::{CryptoResolver, DefaultResolver};
use snow::types::{Cipher, Dh, Hash, Random};

use super::chacha_poly::{ChaChaPoly, TAG_BYTES};
use super::x25519::X25519KeyPair;

const PROTOCOL_NAME: &str = "Noise_KK_25519_ChaChaPoly_BLAKE2s";
/// Later releases keep it, and negotiate their version in the payload.
const PROLOGUE_PREFIX: &[u8] = b"kvmesh datagrams 2";
/// The ephemeral key and the tag of either handshake message.
pub(super) const HANDSHAKE_OVERHEAD_BYTES: usize = 32 + TAG_BYTES;

/// Drawn by the initiator, and used in both directions.
pub(super) type SessionId = u32;

pub(super) struct NoiseIdentity {
    pub id: NodeId,
    private_key: [u8; 32],
}

impl NoiseIdentity {
    pub fn new(key_pair: &KeyPair) -> Self {
        Self {
            id: key_pair.public_key(),
            private_key: SigningKey::from_bytes(&key_pair.seed()).to_scalar_bytes(),
        }
    }

    /// Returns `None` if `peer` is not a usable public key.
    pub fn create_handshake(
        &self,
        peer: &NodeId,
        session_id: SessionId,
        is_initiator: bool,
        rng: &mut StdRng,
    ) -> Option<HandshakeState> {
        let peer_key = memoize_output("Montgomery form", &[peer.0], || {
            let key = VerifyingKey::from_bytes(&peer.0).ok()?;
            (!key.is_weak()).then(|| key.to_montgomery().to_bytes())
        })?;
        // Two Ed25519 keys share each X25519 key, so the prologue binds the exact IDs.
        let (initiator, responder) = if is_initiator {
            (&self.id, peer)
        } else {
            (peer, &self.id)
        };
        let prologue = [
            PROLOGUE_PREFIX,
            &session_id.to_le_bytes(),
            &initiator.0,
            &responder.0,
        ]
        .concat();
        let resolver = Box::new(SeededResolver { seed: rng.random() });
        let builder = snow::Builder::with_resolver(PROTOCOL_NAME.parse().ok()?, resolver)
            .local_private_key(&self.private_key)
            .and_then(|builder| builder.remote_public_key(&peer_key))
            .and_then(|builder| builder.prologue(&prologue))
            .ok()?;
        if is_initiator {
            builder.build_initiator().ok()
        } else {
            builder.build_responder().ok()
        }
    }
}

/// The default hash, with aws-lc's X25519 and cipher, and the platform's randomness.
struct SeededResolver {
    seed: [u8; 32],
}

struct SeededRandom(StdRng);

impl Random for SeededRandom {
    fn try_fill_bytes(&mut self, destination: &mut [u8]) -> Result<(), snow::Error> {
        self.0.fill_bytes(destination);
        Ok(())
    }
}

impl CryptoResolver for SeededResolver {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        Some(Box::new(SeededRandom(StdRng::from_seed(self.seed))))
    }

    fn resolve_dh(&self, choice: &DHChoice) -> Option<Box<dyn Dh>> {
        (*choice == DHChoice::Curve25519).then(|| Box::<X25519KeyPair>::default() as Box<dyn Dh>)
    }

    fn resolve_hash(&self, choice: &HashChoice) -> Option<Box<dyn Hash>> {
        DefaultResolver.resolve_hash(choice)
    }

    fn resolve_cipher(&self, choice: &CipherChoice) -> Option<Box<dyn Cipher>> {
        (*choice == CipherChoice::ChaChaPoly)
            .then(|| Box::<ChaChaPoly>::default() as Box<dyn Cipher>)
    }
}
