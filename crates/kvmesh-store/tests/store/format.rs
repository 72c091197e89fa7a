use kvmesh_core::digest::Fingerprint;
use kvmesh_store::format::{FileName, decode_block_file, encode_block_file};
use kvmesh_store::verify_block_file;
use proptest::prelude::*;

use crate::{FINGERPRINT, create_block};

#[test]
fn every_flipped_byte_and_every_other_length_is_rejected() {
    let block = create_block(0);
    let name = FileName::new(&FINGERPRINT, *block.id()).to_string();
    let content = encode_block_file(&block).concat();
    let is_valid = |content: Vec<u8>| verify_block_file(&name, content.into()).is_ok();
    assert!(is_valid(content.clone()));
    assert!(!is_valid([&content[..], &[0]].concat()));
    for offset in 0..content.len() {
        let mut damaged_content = content.clone();
        damaged_content[offset] ^= 1 << (offset % 8);
        assert!(!is_valid(damaged_content), "flipped offset {offset}");
        assert!(!is_valid(content[..offset].to_vec()), "length {offset}");
    }
}

#[test]
fn an_intact_file_is_rejected_as_another_block_or_model() {
    let (block, other_block) = (create_block(0), create_block(2));
    let content = || encode_block_file(&block).concat().into();
    assert!(decode_block_file(content(), &FINGERPRINT, other_block.id()).is_err());
    assert!(decode_block_file(content(), &Fingerprint([9; 32]), block.id()).is_err());
}

proptest! {
    #[test]
    fn only_canonical_names_are_parsed(number: u8, offset in 0..150_usize, text in ".{0,3}") {
        let file_name = FileName::new(&FINGERPRINT, *create_block(number).id());
        let mut name = file_name.to_string();
        prop_assert_eq!(FileName::parse(&name), Some(file_name));
        name.replace_range(offset..=offset, &text);
        prop_assert!(FileName::parse(&name).is_none_or(|parsed| parsed.to_string() == name));
    }

    #[test]
    fn arbitrary_headers_are_rejected(header: Vec<u8>) {
        let length = (header.len() as u16).to_le_bytes();
        let content = [b"KVMB\x01\x00", &length[..], &header].concat();
        prop_assert!(decode_block_file(content.into(), &FINGERPRINT, create_block(0).id()).is_err());
    }
}
