//! Keys and entries for the tests of this crate.

use std::sync::Arc;

use kvmesh_core::identity::{KeyPair, PublicKey};

use crate::{Entry, EntryBody, Key, NameHash, TextBlob, Value};

pub const NAME: &str = "house";

pub fn create_operator() -> KeyPair {
    KeyPair::from_seed([1; 32])
}

pub fn get_operator_key() -> PublicKey {
    create_operator().public_key()
}

pub fn create_blob(text: &str) -> TextBlob {
    TextBlob {
        name: NAME.into(),
        text: text.into(),
    }
}

/// Returns the first entry of the template [`NAME`]. `None` removes it.
pub fn create_body(text: Option<&str>) -> EntryBody {
    EntryBody {
        key: Key::Template(NameHash::compute(NAME)),
        value: text.map_or(Value::Removed, |text| Value::Text {
            blob: create_blob(text).compute_ref(),
            trusted_boxes: Vec::new(),
        }),
        version: 1,
        supersedes: Vec::new(),
        issued_unix_ms: 0,
        nonce: [1; 16],
    }
}

pub fn sign_body(body: EntryBody) -> Arc<Entry> {
    let operator = create_operator();
    Entry::sign(&operator.public_key(), &operator, body).unwrap()
}
