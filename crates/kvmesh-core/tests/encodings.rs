//! Identifiers and filters keep the encodings that released boxes send and store.

use std::fmt::Debug;

use kvmesh_core::codec::{decode, encode};
use kvmesh_core::digest::Digest;
use kvmesh_core::filter::BloomFilter;
use serde::Serialize;
use serde::de::DeserializeOwned;

#[track_caller]
fn check_encodings<T: Serialize + DeserializeOwned + PartialEq + Debug>(bytes: &[u8], hex: &str) {
    let value: T = decode(bytes).unwrap();
    assert_eq!(encode(&value), bytes);
    let json = format!("\"{hex}\"");
    assert_eq!(serde_json::to_string(&value).unwrap(), json);
    assert_eq!(serde_json::from_str::<T>(&json).unwrap(), value);
    assert!(serde_json::from_str::<T>(&format!("\"{hex}a\"")).is_err());
}

#[test]
fn identifier_has_no_length_prefix() {
    check_encodings::<Digest>(&[0xab; 32], &"ab".repeat(32));
}

#[test]
fn filter_has_a_length_prefix() {
    check_encodings::<BloomFilter>(&[2, 0xab, 0x01], "ab01");
    check_encodings::<BloomFilter>(&[0], "");
}
