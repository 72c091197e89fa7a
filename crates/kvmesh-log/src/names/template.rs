//! A name ends with a digest of its text, so no order of entries and no member can give it another
//! text. See journal/named-templates.md.

use std::sync::Arc;

use kvmesh_core::digest::Digest;
use kvmesh_core::identity::PublicKey;

use super::limits::{MAX_TITLE_BYTES, NameError};
use crate::blob::TextBlob;
use crate::entry::Entry;

/// Separates the title from the digest. No published template has it in its name.
pub const NAME_SEPARATOR: char = ':';
/// 128 bits, because the author can search for two texts with one digest.
const DIGEST_DIGIT_COUNT: usize = 32;

/// A text with its verified name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NamedTemplate(TextBlob);

impl NamedTemplate {
    pub fn new(title: &str, text: &str) -> Result<Self, NameError> {
        if !is_valid_title(title) {
            let title_prefix = title.chars().take(2 * MAX_TITLE_BYTES).collect();
            return Err(NameError::InvalidTitle(title_prefix));
        }
        if text.is_empty() {
            return Err(NameError::EmptyText);
        }
        Ok(Self(TextBlob {
            name: format!("{title}{NAME_SEPARATOR}{}", Self::format_digest(text)),
            text: text.into(),
        }))
    }

    /// Returns `None` unless `blob` has the text of `naming`, under a name that ends with its digest.
    pub fn decode(operator: &PublicKey, naming: &Entry, blob: &[u8]) -> Option<Self> {
        Self::verify(&naming.decode_text(operator, blob).ok()?)
    }

    pub(crate) fn verify(blob: &TextBlob) -> Option<Self> {
        let (title, _) = blob.name.split_once(NAME_SEPARATOR)?;
        let template = Self::new(title, &blob.text).ok()?;
        (template.name() == blob.name).then_some(template)
    }

    /// Returns the end of every name of `text`.
    pub fn format_digest(text: &str) -> String {
        let mut digest = Digest::compute(text.as_bytes()).to_string();
        digest.truncate(DIGEST_DIGIT_COUNT);
        digest
    }

    pub fn name(&self) -> &str {
        &self.0.name
    }

    pub fn text(&self) -> &Arc<str> {
        &self.0.text
    }

    pub fn blob(&self) -> &TextBlob {
        &self.0
    }
}

fn is_valid_title(title: &str) -> bool {
    title.len() <= MAX_TITLE_BYTES
        && title.starts_with(|character: char| character.is_ascii_alphanumeric())
        && title
            .bytes()
            .all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte))
}
