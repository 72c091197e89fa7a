//! One edit of a template, and the ID by which the operator names it.

use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;
use std::sync::Arc;

use crate::blob::BlobRef;
use crate::entry::Entry;
pub use crate::values::RevisionId;

impl RevisionId {
    pub fn new(entry: &Entry) -> Self {
        let body = entry.body();
        Self {
            version: body.version,
            nonce_prefix: body.nonce.first_chunk().copied().map(u32::from_be_bytes),
        }
    }

    pub(super) fn selects(&self, other: &Self) -> bool {
        self == other || *self == other.version.into()
    }
}

impl From<u64> for RevisionId {
    fn from(version: u64) -> Self {
        Self {
            version,
            nonce_prefix: None,
        }
    }
}

impl FromStr for RevisionId {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let Some((version, prefix)) = text.split_once('.') else {
            return text.parse::<u64>().map(Self::from);
        };
        Ok(Self {
            version: version.parse()?,
            nonce_prefix: Some(u32::from_str_radix(prefix, 16)?),
        })
    }
}

impl fmt::Display for RevisionId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}", self.version)?;
        match self.nonce_prefix {
            Some(prefix) => write!(formatter, ".{prefix:08x}"),
            None => Ok(()),
        }
    }
}

impl fmt::Debug for RevisionId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// A template after one edit, as the entries with its texts. A removal has neither.
#[derive(Clone, Copy, Debug)]
pub struct Revision<'a> {
    pub id: RevisionId,
    pub text: Option<&'a Arc<Entry>>,
    pub staged_text: Option<&'a Arc<Entry>>,
    /// The edit's entry of [`crate::Key::Template`] or, if it has none, of the other key.
    pub(super) entry: &'a Arc<Entry>,
}

impl Revision<'_> {
    pub(super) fn get_text_ref(&self) -> Option<BlobRef> {
        self.text?.body().value.get_text_ref()
    }

    pub(super) fn get_staged_text_ref(&self) -> Option<BlobRef> {
        self.staged_text?.body().value.get_text_ref()
    }

    pub(super) fn has_same_texts(&self, other: &Self) -> bool {
        self.get_text_ref() == other.get_text_ref()
            && self.get_staged_text_ref() == other.get_staged_text_ref()
    }
}
