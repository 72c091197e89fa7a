//! The names and contents of block files.
//!
//! A name holds the fingerprint's tag and the whole [`BlockId`], so a directory listing rebuilds
//! the index. A file is [`MAGIC`], the format version and the header's length (each a
//! little-endian `u16`), the header, and the slices. The header of version 1 is the signed
//! [`BlockHeader`]. Version 2 appends the block's [`Provenance`] and the checksum of that.
//!
//! A name is `FINGERPRINT-SCOPE-INDEX-TOKENS-KEY-PARENT.block`. `SCOPE` is `shared` or `private`,
//! and the block covers `TOKENS` tokens from position `256 * INDEX`.

use bytes::{Buf, Bytes};
use kvmesh_core::attestation::Provenance;
use kvmesh_core::block::{BlockError, BlockHeader, VerifiedBlock};
use kvmesh_core::codec::{DecodeError, count_encoded_bytes, decode, encode};
use kvmesh_core::digest::{Digest, Fingerprint};
use kvmesh_core::key::{BLOCK_TOKENS, BlockId, Scope};

/// Relative to the data directory.
pub const BLOCK_DIRECTORY: &str = "blocks";
pub const MAGIC: [u8; 4] = *b"KVMB";
pub const FORMAT_VERSION: u16 = 2;

const EXTENSION: &str = ".block";

#[derive(Debug, thiserror::Error)]
pub enum FormatError {
    #[error("{0:?} is not the name of a block file")]
    InvalidName(String),
    #[error("the file does not start with a complete block header")]
    InvalidPrefix,
    #[error("the file is damaged, or was encrypted with another key")]
    Undecryptable,
    #[error("format version mismatch: expected {FORMAT_VERSION}, actual {0}")]
    UnsupportedVersion(u16),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    Block(#[from] BlockError),
}

/// The content of a block file's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileName {
    /// The first 64 bits of the fingerprint.
    fingerprint_tag: u64,
    pub id: BlockId,
}

impl FileName {
    pub fn new(fingerprint: &Fingerprint, id: BlockId) -> Self {
        Self {
            fingerprint_tag: fingerprint.0.as_slice().get_u64(),
            id,
        }
    }

    /// Accepts exactly the names that `to_string` returns.
    pub fn parse(name: &str) -> Option<Self> {
        let fields: Vec<_> = name.strip_suffix(EXTENSION)?.split('-').collect();
        let [fingerprint_tag, scope, index, token_count, key, parent] = fields[..] else {
            return None;
        };
        let file_name = Self {
            fingerprint_tag: u64::from_str_radix(fingerprint_tag, 16).ok()?,
            id: BlockId {
                key: key.parse().ok()?,
                parent: parent.parse().ok()?,
                index: index.parse().ok()?,
                token_count: token_count.parse().ok()?,
                scope: match scope {
                    "shared" => Scope::Shared,
                    _ => Scope::Private,
                },
            },
        };
        let has_valid_length = (1..=BLOCK_TOKENS).contains(&file_name.id.token_count.into());
        (has_valid_length && file_name.to_string() == name).then_some(file_name)
    }

    pub fn has_fingerprint(&self, fingerprint: &Fingerprint) -> bool {
        *self == Self::new(fingerprint, self.id)
    }

    /// Returns the path relative to the data directory.
    pub fn to_path(&self) -> String {
        format!("{BLOCK_DIRECTORY}/{self}")
    }
}

/// Returns the number of tokens in the block file at `path`, and 0 for any other file.
pub fn count_file_tokens(path: &str) -> usize {
    let name = path.rsplit('/').next().and_then(FileName::parse);
    name.map_or(0, |name| name.id.token_count.into())
}

impl std::fmt::Display for FileName {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self {
            fingerprint_tag,
            id,
        } = self;
        let scope = match id.scope {
            Scope::Shared => "shared",
            Scope::Private => "private",
        };
        write!(
            formatter,
            "{fingerprint_tag:016x}-{scope}-{}-{}-{}-{}{EXTENSION}",
            id.index, id.token_count, id.key, id.parent
        )
    }
}

/// Returns the parts of the file of `block`. Slices are not copied.
pub fn encode_block_file(block: &VerifiedBlock) -> Vec<Bytes> {
    let provenance = block.provenance();
    let header = encode(&(
        &**block.header(),
        provenance,
        Digest::compute(&encode(provenance)),
    ));
    let version = FORMAT_VERSION.to_le_bytes();
    let header_length = (header.len() as u16).to_le_bytes();
    let prefix = [&MAGIC[..], &version, &header_length, &header].concat();
    let slices = block.slices().iter().map(|slice| slice.bytes().clone());
    let parts: Vec<Bytes> = std::iter::once(prefix.into()).chain(slices).collect();
    debug_assert_eq!(
        parts.iter().map(Bytes::len).sum::<usize>(),
        count_block_file_bytes(block)
    );
    parts
}

/// The total length of the parts of [`encode_block_file`].
pub fn count_block_file_bytes(block: &VerifiedBlock) -> usize {
    let header = (&**block.header(), block.provenance(), Digest::default());
    let prefix_bytes = MAGIC.len() + size_of_val(&FORMAT_VERSION) + size_of::<u16>();
    prefix_bytes + count_encoded_bytes(&header) + block.header().count_payload_bytes()
}

/// Verifies that `content` is block `id` of the model with `fingerprint`.
pub fn decode_block_file(
    mut content: Bytes,
    fingerprint: &Fingerprint,
    id: &BlockId,
) -> Result<VerifiedBlock, FormatError> {
    let (header, provenance) = split_header(&mut content)?;
    Ok(header
        .verify(fingerprint, id)?
        .verify_payload(content)?
        .with_provenance(provenance))
}

/// Verifies a file of any model against its `name` (without the directory), its producer's
/// signature and its digests.
pub fn verify_block_file(name: &str, mut content: Bytes) -> Result<VerifiedBlock, FormatError> {
    let (header, provenance) = split_header(&mut content)?;
    let fingerprint = header.fingerprint;
    let file_name = FileName::parse(name)
        .filter(|file_name| file_name.has_fingerprint(&fingerprint))
        .ok_or_else(|| FormatError::InvalidName(name.to_owned()))?;
    let header = header.verify(&fingerprint, &file_name.id)?;
    Ok(header.verify_payload(content)?.with_provenance(provenance))
}

/// Decodes the header, and leaves the payload in `content`.
fn split_header(content: &mut Bytes) -> Result<(BlockHeader, Provenance), FormatError> {
    if content.len() < MAGIC.len() + 2 * size_of::<u16>() || !content.starts_with(&MAGIC) {
        return Err(FormatError::InvalidPrefix);
    }
    content.advance(MAGIC.len());
    let version = content.get_u16_le();
    let header_length = usize::from(content.get_u16_le());
    if header_length > content.len() {
        return Err(FormatError::InvalidPrefix);
    }
    let bytes = content.split_to(header_length);
    match version {
        1 => {
            let provenance = Provenance {
                has_unrecorded_source: true,
                ..Provenance::default()
            };
            Ok((decode(&bytes)?, provenance))
        }
        FORMAT_VERSION => {
            let (header, provenance, checksum): (_, Provenance, Digest) = decode(&bytes)?;
            let is_intact = checksum == Digest::compute(&encode(&provenance));
            is_intact
                .then_some((header, provenance))
                .ok_or(FormatError::InvalidPrefix)
        }
        _ => Err(FormatError::UnsupportedVersion(version)),
    }
}
