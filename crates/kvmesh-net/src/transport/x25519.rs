//! X25519 from aws-lc for Noise. Its assembly is faster than snow's default implementation, and
//! handshakes are most of the CPU time of neighbor discovery.

use aws_lc_rs::agreement::{PrivateKey, UnparsedPublicKey, X25519, agree};
use snow::types::{Dh, Random};

const KEY_BYTES: usize = 32;

#[derive(Default)]
pub(super) struct X25519KeyPair {
    /// `None` until a key is set, or if aws-lc failed. `dh` then fails.
    key: Option<PrivateKey>,
    private_bytes: [u8; KEY_BYTES],
    public_bytes: [u8; KEY_BYTES],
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
        self.key = PrivateKey::from_private_key(&X25519, private_bytes)
            .ok()
            .and_then(|key| {
                self.public_bytes = key.compute_public_key().ok()?.as_ref().try_into().ok()?;
                Some(key)
            });
    }

    fn generate(&mut self, rng: &mut dyn Random) -> Result<(), snow::Error> {
        let mut private_bytes = [0; KEY_BYTES];
        rng.try_fill_bytes(&mut private_bytes)?;
        self.set(&private_bytes);
        Ok(())
    }

    fn pubkey(&self) -> &[u8] {
        &self.public_bytes
    }

    fn privkey(&self) -> &[u8] {
        &self.private_bytes
    }

    fn dh(&self, peer_key: &[u8], secret: &mut [u8]) -> Result<(), snow::Error> {
        let key = self.key.as_ref().ok_or(snow::Error::Dh)?;
        let peer_key = peer_key.get(..KEY_BYTES).ok_or(snow::Error::Dh)?;
        agree(
            key,
            UnparsedPublicKey::new(&X25519, peer_key),
            snow::Error::Dh,
            |shared| {
                secret[..KEY_BYTES].copy_from_slice(shared);
                Ok(())
            },
        )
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
