//! Client profiles as keys of the register. Their texts are opaque here; `kvmesh-clients` reads them.

use std::sync::Arc;

use kvmesh_core::identity::KeyPair;

use crate::blob::{BlobRef, TextBlob};
use crate::body::{EntryBody, EntryError, Key, Value};
use crate::change::Change;
use crate::entry::Entry;
use crate::id::NameHash;
use crate::register::Register;
use crate::templates::{MAX_TEMPLATE_NAME_BYTES, SignedEdit, is_valid_name};

/// Every box keeps the profiles in memory, and compares each request with all of them.
pub const MAX_PROFILE_COUNT: usize = 16;
/// About 30,000 tokens of tool definitions.
pub const MAX_PROFILE_BYTES: usize = 128 << 10;

#[derive(Debug, thiserror::Error)]
pub enum ProfileEditError {
    #[error(
        "the profile name {0:?} must have 1 to {MAX_TEMPLATE_NAME_BYTES} ASCII letters, digits, '-', '_' or '.'"
    )]
    Name(String),
    #[error(
        "the profile has {0} bytes, which exceeds the limit of {MAX_PROFILE_BYTES}; leave parts out with --omit"
    )]
    Size(usize),
    #[error("the limit of {MAX_PROFILE_COUNT} profiles is reached; run `kvmesh client remove`")]
    Count,
    #[error(transparent)]
    Entry(#[from] EntryError),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PublishedProfile {
    pub name: String,
    pub version: u64,
    pub text: Arc<str>,
}

impl PublishedProfile {
    pub fn new(entry: &Entry, blob: TextBlob) -> Self {
        Self {
            name: blob.name,
            version: entry.body().version,
            text: blob.text,
        }
    }
}

pub fn get_profile_key(name: &str) -> Key {
    Key::ClientProfile(NameHash::compute(name))
}

/// Returns the latest entry of each profile whose text `is_available`, unless a removal follows it.
pub fn list_available_profiles(
    register: &Register,
    is_available: impl Fn(&Entry) -> bool,
) -> Vec<&Arc<Entry>> {
    let [first, last] = [0, u8::MAX].map(|byte| Key::ClientProfile(NameHash([byte; 16])));
    let is_removal = |entry: &Entry| entry.body().value == Value::Removed;
    let select_entry = |key| {
        let mut history = register.list_history(key).into_iter();
        let entry = history.find(|entry| is_removal(entry) || is_available(entry));
        entry.filter(|entry| !is_removal(entry))
    };
    (register.iter_keys(first..=last).filter_map(select_entry)).collect()
}

/// Signs `text` as the successor of the profile's entries in `register`. `None` removes the profile.
pub fn sign_profile(
    key_pair: &KeyPair,
    register: &Register,
    name: &str,
    text: Option<&str>,
    issued_unix_ms: u64,
    nonce: [u8; 16],
) -> Result<SignedEdit, ProfileEditError> {
    let key = get_profile_key(name);
    let mut other_profiles = list_available_profiles(register, |_| true);
    other_profiles.retain(|entry| entry.body().key != key);
    match text {
        _ if !is_valid_name(name) => return Err(ProfileEditError::Name(name.to_owned())),
        Some(text) if text.len() > MAX_PROFILE_BYTES => {
            return Err(ProfileEditError::Size(text.len()));
        }
        Some(_) if other_profiles.len() >= MAX_PROFILE_COUNT => {
            return Err(ProfileEditError::Count);
        }
        _ => {}
    }
    let blob = text.map(|text| {
        let (name, text) = (name.to_owned(), text.into());
        TextBlob { name, text }.encode()
    });
    let versions = (register.list_entries(&key).iter()).map(|entry| entry.body().version);
    let version = versions.max().unwrap_or(0).saturating_add(1);
    let body = EntryBody {
        key,
        value: blob.as_ref().map_or(Value::Removed, |blob| Value::Text {
            blob: BlobRef::compute(blob),
            trusted_boxes: Vec::new(),
        }),
        version,
        supersedes: register.list_seen_ids(&key),
        issued_unix_ms,
        nonce,
    };
    let change = Change {
        blobs: Vec::from_iter(blob),
        ..Entry::sign(&key_pair.public_key(), key_pair, body)?.into()
    };
    Ok(SignedEdit { change, version })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn edit_profile(
        register: &mut Register,
        name: &str,
        text: Option<&str>,
    ) -> Result<(), ProfileEditError> {
        let edit = sign_profile(
            &KeyPair::from_seed([1; 32]),
            register,
            name,
            text,
            0,
            [0; 16],
        )?;
        register.extend(edit.change.entries);
        Ok(())
    }

    #[test]
    fn previous_version_stays_until_the_next_text_is_available_or_the_profile_is_removed() {
        let mut register = Register::default();
        let list_versions = |register: &Register, max_version| {
            let entries =
                list_available_profiles(register, |entry| entry.body().version <= max_version);
            Vec::from_iter(entries.iter().map(|entry| entry.body().version))
        };
        edit_profile(&mut register, "voice", Some("first")).unwrap();
        edit_profile(&mut register, "voice", Some("second")).unwrap();
        assert_eq!(list_versions(&register, 1), [1]);
        assert_eq!(list_versions(&register, 2), [2]);
        edit_profile(&mut register, "voice", None).unwrap();
        assert!(list_versions(&register, 2).is_empty());
        assert!(register.list_required_blobs().is_empty());
    }

    #[test]
    fn limit_refuses_only_a_new_profile() {
        let mut register = Register::default();
        for index in 0..MAX_PROFILE_COUNT {
            edit_profile(&mut register, &index.to_string(), Some("text")).unwrap();
        }
        let result = edit_profile(&mut register, "new", Some("text"));
        assert!(matches!(result, Err(ProfileEditError::Count)));
        edit_profile(&mut register, "0", Some("other text")).unwrap();
        edit_profile(&mut register, "0", None).unwrap();
        edit_profile(&mut register, "new", Some("text")).unwrap();
    }
}
