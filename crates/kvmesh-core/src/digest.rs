//! 32-byte identifiers: hexadecimal in text formats, raw bytes in binary ones.

/// Defines a distinct type, so that one kind of identifier cannot be passed as another.
macro_rules! define_identifier {
    ($(#[$attribute:meta])* $name:ident) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
        pub struct $name(pub [u8; 32]);

        /// Byte order. Comparing words saves map lookups a `memcmp`.
        impl Ord for $name {
            #[inline]
            fn cmp(&self, other: &Self) -> std::cmp::Ordering {
                let get_word = |id: &Self, index: usize| u64::from_be_bytes(id.0.as_chunks().0[index]);
                (0..4)
                    .map(|index| get_word(self, index).cmp(&get_word(other, index)))
                    .find(|ordering| ordering.is_ne())
                    .unwrap_or(std::cmp::Ordering::Equal)
            }
        }

        impl PartialOrd for $name {
            #[inline]
            fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
                Some(self.cmp(other))
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.pad(&hex::encode(self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                write!(formatter, "{self:.8}")
            }
        }

        impl std::str::FromStr for $name {
            type Err = hex::FromHexError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                hex::FromHex::from_hex(text).map(Self)
            }
        }

        /// `serdect` would add a length prefix, which the wire and file formats do not have.
        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() {
                    hex::serialize(self.0, serializer)
                } else {
                    self.0.serialize(serializer)
                }
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if deserializer.is_human_readable() {
                    hex::deserialize(deserializer).map(Self)
                } else {
                    <[u8; 32]>::deserialize(deserializer).map(Self)
                }
            }
        }
    };
}
pub(crate) use define_identifier;

define_identifier! {
    /// A BLAKE3 hash.
    Digest
}

impl Digest {
    pub fn compute(bytes: &[u8]) -> Self {
        Self(blake3::hash(bytes).into())
    }

    pub fn compute_from_reader(reader: impl std::io::Read) -> std::io::Result<Self> {
        let hash = blake3::Hasher::new().update_reader(reader)?.finalize();
        Ok(Self(hash.into()))
    }
}

define_identifier! {
    /// Covers the weights, the tokenizer, the state format and the numerics of an engine.
    /// Boxes exchange state only if their fingerprints are equal.
    Fingerprint
}
