//! X25519 from aws-lc for Noise. Its assembly is faster than snow's default implementation, and
//! handshakes are most of the CPU time of neighbor discovery.

use std::sync::OnceLock;

use aws_lc_rs::agreement::{PrivateKey, UnparsedPublicKey, X25519, agree};
use kvmesh_core::memo::memoize_output;
use snow::types::{Dh, Random};

const KEY_BYTES: usize = 32;

#[derive(Default)]
pub(super) struct X25519KeyPair {
    /// Parsed on demand, because that costs a scalar multiplication.
    key: OnceLock<Option<PrivateKey>>,
    private_bytes: [u8; KEY_BYTES],
    /// `None` until a key is set, or if aws-lc failed. `dh` then fails.
    public_bytes: Option<[u8; KEY_BYTES]>,
}

impl X25519KeyPair {
    fn get_key(&self) -> Option<&PrivateKey> {
        let parse_key = || PrivateKey::from_private_key(&X25519, &self.private_bytes).ok();
        self.key.get_or_init(parse_key).as_ref()
    }
}

impl Dh for X25519KeyPair {
    fn name(&self) -> &'static str {
        "25519"
    }

    fn pub_len(&self) -> usize {
        KEY_BYTES
    }

    fn priv_len(&self) -> usize {
        KEY_BYTES
    }

    fn set(&mut self, private_bytes: &[u8]) {
        self.private_bytes.copy_from_slice(private_bytes);
        self.key = OnceLock::new();
        self.public_bytes = memoize_output("X25519 public key", &[self.private_bytes], || {
            let public_key = self.get_key()?.compute_public_key().ok()?;
            public_key.as_ref().try_into().ok()
        });
    }

    fn generate(&mut self, rng: &mut dyn Random) -> Result<(), snow::Error> {
        let mut private_bytes = [0; KEY_BYTES];
        rng.try_fill_bytes(&mut private_bytes)?;
        self.set(&private_bytes);
        Ok(())
    }

    fn pubkey(&self) -> &[u8] {
        self.public_bytes.as_ref().unwrap_or(&[0; KEY_BYTES])
    }

    fn privkey(&self) -> &[u8] {
        &self.private_bytes
    }

    fn dh(&self, peer_key: &[u8], secret: &mut [u8]) -> Result<(), snow::Error> {
        let public_key = self.public_bytes.ok_or(snow::Error::Dh)?;
        let peer_key = *peer_key.first_chunk().ok_or(snow::Error::Dh)?;
        // Both sides compute the same secret.
        let arguments = [public_key.min(peer_key), public_key.max(peer_key)];
        let shared = memoize_output::<KEY_BYTES>("X25519 shared secret", &arguments, || {
            let peer_key = UnparsedPublicKey::new(&X25519, peer_key);
            let copy_secret = |shared: &[u8]| shared.try_into().map_err(drop);
            agree(self.get_key()?, peer_key, (), copy_secret).ok()
        });
        secret[..KEY_BYTES].copy_from_slice(&shared.ok_or(snow::Error::Dh)?);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use snow::params::DHChoice;
    use snow::resolvers::{CryptoResolver, DefaultResolver};

    use super::*;

    #[test]
    fn agrees_with_the_default_implementation_and_rejects_a_low_order_point() {
        let mut local = X25519KeyPair::default();
        let mut peer = DefaultResolver.resolve_dh(&DHChoice::Curve25519).unwrap();
        local.set(&[0xff; KEY_BYTES]);
        peer.set(&[7; KEY_BYTES]);
        let (mut secret, mut expected) = ([0; KEY_BYTES], [0; KEY_BYTES]);
        local.dh(peer.pubkey(), &mut secret).unwrap();
        peer.dh(local.pubkey(), &mut expected).unwrap();
        assert_eq!(secret, expected);
        assert!(local.dh(&[0; KEY_BYTES], &mut secret).is_err());
    }
}
