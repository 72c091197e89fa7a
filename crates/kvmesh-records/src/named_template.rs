//! Texts that residents offer to the building under a name. See journal/named-templates.md.
//!
//! A name ends with a digest of its text, so no order of records and no member can give it another
//! text. The records use the last slots of the advertisement topic, which boxes before 0.5.0 store
//! and forward without decoding them.

use std::sync::Arc;

use bytes::Bytes;
use kvmesh_core::digest::Digest;

use crate::error::MeshError;

/// Separates the title from the digest. No published template has it in its name.
pub const NAME_SEPARATOR: char = ':';
/// A whole name is then no longer than that of a published template may be.
const MAX_TITLE_BYTES: usize = 31;
/// 128 bits, because the author can search for two texts with one digest.
const DIGEST_DIGIT_COUNT: usize = 32;
/// A body is this, the title, a newline and the text.
pub(crate) const BODY_PREFIX: &str = "kvmesh named template 1\n";

#[derive(Clone, Debug)]
pub struct NamedTemplate {
    name: Arc<str>,
    /// Shares the memory of the record.
    text: Bytes,
}

impl NamedTemplate {
    /// Returns the template and the body of its record.
    pub fn encode(title: &str, text: &str) -> Result<(Self, Bytes), MeshError> {
        let body = Bytes::from(format!("{BODY_PREFIX}{title}\n{text}"));
        if !is_valid_title(title) {
            return Err(MeshError::Naming(format!(
                "the name {title:?} must have 1 to {MAX_TITLE_BYTES} ASCII letters, digits, '-', '_' or '.', and start with a letter or digit",
                title = title.chars().take(2 * MAX_TITLE_BYTES).collect::<String>()
            )));
        }
        let template =
            Self::decode(&body).ok_or_else(|| MeshError::Naming("the text is empty".into()))?;
        Ok((template, body))
    }

    /// Returns `None` unless `body` has a valid title and a text.
    pub(crate) fn decode(body: &Bytes) -> Option<Self> {
        let content = str::from_utf8(body.strip_prefix(BODY_PREFIX.as_bytes())?).ok()?;
        let (title, text) = content.split_once('\n')?;
        (is_valid_title(title) && !text.is_empty()).then(|| {
            let digest = Digest::compute(text.as_bytes()).to_string();
            Self {
                name: format!("{title}{NAME_SEPARATOR}{}", &digest[..DIGEST_DIGIT_COUNT]).into(),
                text: body.slice_ref(text.as_bytes()),
            }
        })
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn text(&self) -> &str {
        str::from_utf8(&self.text).expect("`decode` validated the encoding")
    }
}

fn is_valid_title(title: &str) -> bool {
    title.len() <= MAX_TITLE_BYTES
        && title.starts_with(|character: char| character.is_ascii_alphanumeric())
        && title.bytes().all(is_name_byte)
}

pub fn is_name_byte(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || b"-_.".contains(&byte)
}
