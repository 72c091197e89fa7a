//! Block keys: a BLAKE3 chain over the fingerprint and the tokens.

use std::hash::{Hash, Hasher};
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};

use crate::Token;
use crate::digest::{Fingerprint, define_identifier};

/// Tokens in a full block. Only full blocks are parents; a shorter block is a leaf.
pub const BLOCK_TOKENS: usize = 256;
/// Allows contexts of 32,768 tokens.
pub const MAX_TEMPLATE_BLOCKS: usize = 128;
const PROVISIONAL_KEY_SUFFIX: [u8; 8] = [0; 8];

define_identifier! {
    /// Identifies the state of a token range, given the model and all earlier tokens.
    BlockKey
}

/// The first 64 bits of a [`BlockKey`]: all that a summary needs for a membership test.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyHash(pub [u8; 8]);

/// One word instead of a slice with its length.
impl Hash for KeyHash {
    #[inline]
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        hasher.write_u64(u64::from_le_bytes(self.0));
    }
}

impl BlockKey {
    /// The parent of every block at position 0.
    pub fn derive_root(fingerprint: &Fingerprint) -> Self {
        Self(blake3::derive_key(
            "kvmesh root block key 1",
            &fingerprint.0,
        ))
    }

    pub fn to_key_hash(&self) -> KeyHash {
        KeyHash(*self.0.first_chunk().expect("a key has 32 bytes"))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Scope {
    /// Part of a template. May be advertised and served.
    Shared,
    /// Never advertised, served or requested. The key is salted with a [`PrivateSalt`].
    Private,
}

/// A per-box secret that makes private keys unguessable.
#[derive(Clone)]
pub struct PrivateSalt(pub [u8; 32]);

impl From<PrivateSalt> for Arc<OnceLock<PrivateSalt>> {
    fn from(salt: PrivateSalt) -> Self {
        Arc::new(OnceLock::from(salt))
    }
}

/// Chosen by a client. A prompt reuses only the private state of prompts with the same value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CacheSalt(pub [u8; 16]);

impl CacheSalt {
    pub fn derive(text: &str) -> Self {
        let key = blake3::derive_key("kvmesh cache salt 1", text.as_bytes());
        Self(*key.first_chunk().expect("a key has 32 bytes"))
    }
}

/// The position of a block in the key chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlockId {
    pub key: BlockKey,
    pub parent: BlockKey,
    /// The block starts at token `index * BLOCK_TOKENS`.
    pub index: u16,
    /// 1 to [`BLOCK_TOKENS`].
    pub token_count: u16,
    pub scope: Scope,
}

impl BlockId {
    /// Derives the ID of the block of `tokens` that follows `parent`. It is private if `salt` is set.
    pub fn derive(
        parent: BlockKey,
        index: usize,
        tokens: &[Token],
        salt: Option<&PrivateSalt>,
    ) -> Self {
        assert!(
            (1..=BLOCK_TOKENS).contains(&tokens.len()),
            "block of {} tokens",
            tokens.len()
        );
        let (mut hasher, scope) = match salt {
            Some(salt) => (blake3::Hasher::new_keyed(&salt.0), Scope::Private),
            None => (blake3::Hasher::new(), Scope::Shared),
        };
        let token_bytes: Vec<u8> = tokens
            .iter()
            .flat_map(|token| token.to_le_bytes())
            .collect();
        let key = BlockKey(
            hasher
                .update(&parent.0)
                .update(&token_bytes)
                .finalize()
                .into(),
        );
        Self {
            key,
            parent,
            index: index.try_into().expect("a context has under 2^24 tokens"),
            token_count: tokens.len() as u16,
            scope,
        }
    }

    /// The ID of a private block while the salt is unknown. No later process could find such a block,
    /// and its key is guessable, so it must stay in memory.
    pub fn derive_provisional(parent: BlockKey, index: usize, tokens: &[Token]) -> Self {
        let mut id = Self::derive(parent, index, tokens, Some(&PrivateSalt([0; 32])));
        *id.key.0.last_chunk_mut().expect("a key has 32 bytes") = PROVISIONAL_KEY_SUFFIX;
        id
    }

    /// The ID of this private block for the prompts with `salt`. A provisional ID stays provisional.
    pub fn with_cache_salt(mut self, salt: CacheSalt) -> Self {
        let hash = blake3::keyed_hash(&self.key.0, &salt.0);
        let byte_count = self.key.0.len() - PROVISIONAL_KEY_SUFFIX.len();
        self.key.0[..byte_count].copy_from_slice(&hash.as_bytes()[..byte_count]);
        self
    }

    pub fn is_provisional(&self) -> bool {
        self.scope == Scope::Private && self.key.0.ends_with(&PROVISIONAL_KEY_SUFFIX)
    }

    pub fn token_range(&self) -> Range<usize> {
        let start = usize::from(self.index) * BLOCK_TOKENS;
        start..start + usize::from(self.token_count)
    }

    pub fn is_full(&self) -> bool {
        usize::from(self.token_count) == BLOCK_TOKENS
    }
}

/// Returns the shared blocks that cover `tokens`, from position 0. The last may be partial.
pub fn derive_shared_chain(fingerprint: &Fingerprint, tokens: &[Token]) -> Vec<BlockId> {
    let mut parent = BlockKey::derive_root(fingerprint);
    let derive_next = |(index, chunk)| {
        let id = BlockId::derive(parent, index, chunk, None);
        parent = id.key;
        id
    };
    tokens
        .chunks(BLOCK_TOKENS)
        .enumerate()
        .map(derive_next)
        .collect()
}
