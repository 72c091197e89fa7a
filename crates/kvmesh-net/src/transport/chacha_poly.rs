//! ChaCha20-Poly1305 from aws-lc for Noise. Its assembly is faster than snow's default implementation.

use aws_lc_rs::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use snow::types::Cipher;

pub(super) const TAG_BYTES: usize = 16;

/// Holds only the key: aws-lc's context is large, and cheap to create.
#[derive(Default)]
pub(super) struct ChaChaPoly([u8; 32]);

impl ChaChaPoly {
    fn create_key(&self) -> LessSafeKey {
        LessSafeKey::new(
            UnboundKey::new(&CHACHA20_POLY1305, &self.0).expect("the key has 32 bytes"),
        )
    }
}

/// Noise specifies 32 zero bits, and then the counter in little-endian order.
fn encode_nonce(counter: u64) -> Nonce {
    let mut bytes = [0; NONCE_LEN];
    bytes[4..].copy_from_slice(&counter.to_le_bytes());
    Nonce::assume_unique_for_key(bytes)
}

impl Cipher for ChaChaPoly {
    fn name(&self) -> &'static str {
        "ChaChaPoly"
    }

    fn set(&mut self, key: &[u8; 32]) {
        self.0 = *key;
    }

    fn encrypt(
        &self,
        nonce: u64,
        associated_data: &[u8],
        plaintext: &[u8],
        output: &mut [u8],
    ) -> usize {
        let (body, tail) = output.split_at_mut(plaintext.len());
        body.copy_from_slice(plaintext);
        let tag = (self.create_key())
            .seal_in_place_separate_tag(encode_nonce(nonce), Aad::from(associated_data), body)
            .expect("a Noise message is within the cipher's length limit");
        tail[..TAG_BYTES].copy_from_slice(tag.as_ref());
        plaintext.len() + TAG_BYTES
    }

    fn decrypt(
        &self,
        nonce: u64,
        associated_data: &[u8],
        ciphertext: &[u8],
        output: &mut [u8],
    ) -> Result<usize, snow::Error> {
        let (body, tag) =
            (ciphertext.split_last_chunk::<TAG_BYTES>()).ok_or(snow::Error::Decrypt)?;
        let output = output.get_mut(..body.len()).ok_or(snow::Error::Decrypt)?;
        (self.create_key())
            .open_separate_gather(
                encode_nonce(nonce),
                Aad::from(associated_data),
                body,
                tag,
                output,
            )
            .map_err(|_| snow::Error::Decrypt)?;
        Ok(body.len())
    }
}

#[cfg(test)]
mod tests {
    use snow::params::CipherChoice;
    use snow::resolvers::{CryptoResolver, DefaultResolver};

    use super::*;

    #[test]
    fn agrees_with_the_default_implementation_and_rejects_any_change() {
        const NONCE: u64 = 0x0102_0304_0506_0708;
        let mut cipher = ChaChaPoly::default();
        let mut reference = DefaultResolver
            .resolve_cipher(&CipherChoice::ChaChaPoly)
            .unwrap();
        cipher.set(&[7; 32]);
        reference.set(&[7; 32]);
        for length in [0, 1, 64, 65, 1400] {
            let plaintext: Vec<u8> = (0..length).map(|index| index as u8).collect();
            let [mut actual, mut expected] = [(); 2].map(|()| vec![0; length + TAG_BYTES]);
            assert_eq!(
                cipher.encrypt(NONCE, b"data", &plaintext, &mut actual),
                length + TAG_BYTES
            );
            reference.encrypt(NONCE, b"data", &plaintext, &mut expected);
            assert_eq!(actual, expected);

            let decrypt = |nonce, associated_data: &[u8], ciphertext: &[u8]| {
                let mut output = [0; 1500];
                let result = cipher.decrypt(nonce, associated_data, ciphertext, &mut output);
                result.ok().map(|length| output[..length].to_vec())
            };
            assert_eq!(decrypt(NONCE, b"data", &expected), Some(plaintext));
            assert_eq!(decrypt(NONCE + 1, b"data", &expected), None);
            assert_eq!(decrypt(NONCE, b"", &expected), None);
            for index in 0..expected.len() {
                let mut changed = expected.clone();
                changed[index] ^= 1;
                assert_eq!(decrypt(NONCE, b"data", &changed), None);
                assert_eq!(decrypt(NONCE, b"data", &expected[..index]), None);
            }
        }
    }
}
