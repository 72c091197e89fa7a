//! Formats that can be decoded and used without a running box.

use arbitrary::{Result, Unstructured};
use bytes::Bytes;
use kvmesh_core::block::{BlockHeader, get_slice_range};
use kvmesh_core::catalog::Catalog;
use kvmesh_core::codec::{decode, encode};
use kvmesh_core::identity::{KeyPair, PublicKey};
use kvmesh_core::key::KeyHash;
use kvmesh_lab::fuzz::Case;
use kvmesh_lab::workload::parse_workload;
use kvmesh_net::mesh::{KnownMembers, MeshView};
use kvmesh_store::format::{FileName, decode_block_file, encode_block_file};
use kvmesh_store::verify_block_file;

use crate::simulated_mesh::{create_invitation, create_key_pair, create_operator};

/// `input` is a file's name, a newline and its content. Its header is also tried with a valid
/// signature, which any member can make.
pub fn check_block_file(input: &[u8]) {
    let mut parts = input.splitn(2, |byte| *byte == b'\n');
    let name = String::from_utf8_lossy(parts.next().unwrap_or_default());
    let content = Bytes::copy_from_slice(parts.next().unwrap_or_default());
    if let Some(file_name) = FileName::parse(&name) {
        assert_eq!(file_name.to_string(), name);
    }
    let _ = verify_block_file(&name, content.clone());

    let Some(&[low, high]) = content.get(6..8) else {
        return;
    };
    let header_end = 8 + usize::from(u16::from_le_bytes([low, high]));
    let Some(Ok(mut header)) = content.get(8..header_end).map(decode::<BlockHeader>) else {
        return;
    };
    let (fingerprint, id, producer) = (header.fingerprint, header.id, create_key_pair(0));
    header.producer = producer.public_key();
    header.signature = producer.sign("block header", &(&fingerprint, &id, &header.slices));
    let Ok(header) = header.verify(&fingerprint, &id) else {
        return;
    };
    let token_count: usize = (0..header.slices.len())
        .map(|index| get_slice_range(&id, index).len())
        .sum();
    assert_eq!(token_count, usize::from(id.token_count));
    if let Ok(block) = header.verify_payload(content.slice(header_end..)) {
        let file = encode_block_file(&block).concat();
        assert!(file.ends_with(&content[header_end..]));
        assert_eq!(
            **decode_block_file(file.into(), &fingerprint, &id)
                .unwrap()
                .header(),
            **block.header()
        );
    }
}

/// `input` is a sequence of encoded updates, each after its length in one byte.
pub fn check_summary_updates(input: &[u8]) {
    let (mut catalog, neighbor) = (Catalog::default(), PublicKey::default());
    let mut input = Unstructured::new(input);
    let describe = |catalog: &Catalog| {
        let holders = (0..8).map(|byte| catalog.find_holders(KeyHash([byte; 8])));
        (catalog.get_version(&neighbor), holders.collect::<Vec<_>>())
    };
    while let Ok(bytes) = take_chunk(&mut input) {
        let Ok(update) = decode(bytes) else { continue };
        let previous = describe(&catalog);
        if catalog.apply_update(neighbor, update).is_err() {
            assert_eq!(describe(&catalog), previous);
        }
    }
}

/// Reads `input` as a view. Then reads it as a sequence of records that their signers sign.
pub fn check_records(input: &[u8]) {
    let operator = create_operator();
    let _ = MeshView::decode(operator.public_key(), input);

    let mut encoded = vec![0; 32];
    let mut input = Unstructured::new(input);
    while let Ok(record) = sign_record(&mut input, operator.key_pair()) {
        let _ = kvmesh_log::legacy::derive_entries(&operator.public_key(), &record);
        encoded.extend(record);
    }
    let Ok(view) = MeshView::decode(operator.public_key(), &encoded) else {
        return;
    };
    let mut known_members = KnownMembers::default();
    known_members.update(&view);
    known_members
        .check_quorum(&view)
        .expect("a view lists its own members");
    let _ = operator.sign_invitation_closure(&view, create_invitation().id());
}

/// A record is its signer, topic, slot, version and urgency, and a chunk for its body.
fn sign_record(input: &mut Unstructured, operator: &KeyPair) -> Result<Vec<u8>> {
    let (signer_index, topic, slot, version, urgency): (u8, u8, u8, u64, u8) = input.arbitrary()?;
    let body = Bytes::copy_from_slice(take_chunk(input)?);
    let signer = match signer_index % 4 {
        3 => operator.clone(),
        index => create_key_pair(index.into()),
    };
    // The last topic has a variant for each member topic.
    let topic = match topic % 8 {
        topic @ 0..5 => vec![topic],
        topic => vec![5, topic - 5],
    };
    let fields = encode(&(signer.public_key(), u128::from(slot), version, urgency % 3));
    let header = RawBytes([topic, fields].concat());
    let signature = signer.sign("record 1", &(operator.public_key(), &header, &body));
    let payload = encode(&(header, signature, body));
    Ok([&(payload.len() as u32).to_le_bytes()[..], &payload].concat())
}

/// Is encoded without a length, and so stands for any encoded value.
struct RawBytes(Vec<u8>);

impl serde::Serialize for RawBytes {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        use serde::ser::SerializeTuple;
        let mut tuple = serializer.serialize_tuple(self.0.len())?;
        self.0
            .iter()
            .try_for_each(|byte| tuple.serialize_element(byte))?;
        tuple.end()
    }
}

fn take_chunk<'a>(input: &mut Unstructured<'a>) -> Result<&'a [u8]> {
    let length = input.bytes(1)?[0];
    input.bytes(length.into())
}

/// `input` is a workload, or a case of `kvmesh-lab fuzz`. An error names its line,
/// and the events of a valid workload are in time order.
pub fn check_workload(input: &[u8]) {
    match parse_workload(input) {
        Ok(workload) => assert!(workload.events.is_sorted_by_key(|event| event.at_s)),
        Err(error) => assert!(error.to_string().starts_with("line "), "{error:#}"),
    }
    if let Ok(Err(error)) = str::from_utf8(input).map(Case::parse) {
        assert!(error.to_string().starts_with("line "), "{error:#}");
    }
}
