//! Signed records: their encoding, which is the same on the wire and on flash, and the checks that
//! need no other record.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use kvmesh_core::codec::{decode, encode};
use kvmesh_core::digest::Digest;
use kvmesh_core::identity::{KeyPair, PublicKey, Signature};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::content::{Content, Member, MemberRecord, MembershipBody};
use crate::error::RecordError;
use crate::topic::{MemberTopic, RecordKey, Topic, Urgency};

pub const MAX_MEMBER_COUNT: usize = 4096;
pub const MAX_TEMPLATE_BYTES: usize = 64 << 10;
/// Above the largest body of any topic, with its header.
pub const MAX_RECORD_BYTES: usize = 160 << 10;

const SIGNATURE_CONTEXT: &str = "record 1";
const LENGTH_PREFIX_BYTES: usize = 4;

/// The first 64 bits of the hash of a signed record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RecordId(pub [u8; 8]);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Header {
    pub key: RecordKey,
    pub version: u64,
    pub urgency: Urgency,
}

/// A record with a valid signature.
pub struct Record {
    pub id: RecordId,
    pub header: Header,
    pub content: Content,
    pub body: Bytes,
    /// Starts with its length, so that a concatenation of records can be split.
    pub encoded: Bytes,
    hash: Digest,
}

/// All live records of the process, by hash. A box verifies a record once however often it
/// arrives, and the boxes of a simulation share one copy. Results do not depend on it.
static VERIFIED_RECORDS: Mutex<BTreeMap<Digest, Weak<Record>>> = Mutex::new(BTreeMap::new());

impl Drop for Record {
    fn drop(&mut self) {
        VERIFIED_RECORDS.lock().remove(&self.hash);
    }
}

impl Record {
    /// The signature covers `operator`, so that a record is valid in one mesh only.
    pub fn sign(
        operator: &PublicKey,
        key_pair: &KeyPair,
        header: Header,
        body: Bytes,
    ) -> Result<Arc<Self>, RecordError> {
        let signature = key_pair.sign(SIGNATURE_CONTEXT, &(operator, &header, &body));
        Self::verify(operator, &encode_fields(&(header, signature, body)))
    }

    /// Verifies each record of a concatenation.
    pub fn verify_all<'a>(
        operator: &'a PublicKey,
        mut bytes: &'a [u8],
    ) -> impl Iterator<Item = Result<Arc<Self>, RecordError>> + 'a {
        std::iter::from_fn(move || {
            let length = u32::from_le_bytes(*bytes.first_chunk()?) as usize;
            let (encoded, rest) = bytes.split_at((LENGTH_PREFIX_BYTES + length).min(bytes.len()));
            bytes = rest;
            Some(Self::verify(operator, encoded))
        })
    }

    fn verify(operator: &PublicKey, encoded: &[u8]) -> Result<Arc<Self>, RecordError> {
        if encoded.len() > MAX_RECORD_BYTES {
            return Err(RecordError(format!(
                "{} bytes exceed the limit of {MAX_RECORD_BYTES}",
                encoded.len()
            )));
        }
        let hash = Digest(blake3::keyed_hash(&operator.0, encoded).into());
        let cached = VERIFIED_RECORDS.lock().get(&hash).and_then(Weak::upgrade);
        if let Some(record) = cached {
            return Ok(record);
        }
        let fields: (Header, Signature, Bytes) =
            decode(&encoded[LENGTH_PREFIX_BYTES..]).map_err(RecordError::from_cause)?;
        // Otherwise anyone could derive a record with a new ID from a signed one.
        if encoded != encode_fields(&fields) {
            return Err(RecordError("non-canonical encoding".into()));
        }
        let (header, signature, body) = fields;
        header
            .key
            .signer
            .verify(SIGNATURE_CONTEXT, &(operator, &header, &body), &signature)
            .map_err(RecordError::from_cause)?;
        let encoded = Bytes::copy_from_slice(encoded);
        let body = encoded.slice(encoded.len() - body.len()..);
        let content = decode_content(operator, &header, &body)?;
        let record = Arc::new(Self {
            id: RecordId(*hash.0.first_chunk().expect("a digest has 32 bytes")),
            header,
            content,
            body,
            encoded,
            hash,
        });
        VERIFIED_RECORDS
            .lock()
            .insert(hash, Arc::downgrade(&record));
        Ok(record)
    }

    /// The ID breaks ties, so that all boxes choose the same of two concurrent changes.
    pub fn is_newer_than(&self, other: &Self) -> bool {
        (self.header.version, self.id) > (other.header.version, other.id)
    }
}

/// Returns the canonical encoding of a record, with its length prefix.
fn encode_fields(fields: &(Header, Signature, Bytes)) -> Vec<u8> {
    let payload = encode(fields);
    [&(payload.len() as u32).to_le_bytes()[..], &payload].concat()
}

/// Derives the slot of an operator record from the value that it is about.
pub fn derive_slot(subject: &(impl Serialize + ?Sized)) -> u128 {
    let digest = Digest::compute(&encode(subject));
    u128::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes"))
}

fn decode_content(
    operator: &PublicKey,
    header: &Header,
    body: &Bytes,
) -> Result<Content, RecordError> {
    let RecordKey {
        topic,
        signer,
        slot,
    } = header.key;
    if topic.is_operator_topic() && signer != *operator {
        return Err(RecordError(format!(
            "signer {signer:?} is not the operator of this mesh, {operator:?}"
        )));
    }
    let content = match topic {
        Topic::Revocation => decode(body).map(Content::Revocation),
        Topic::InvitationClosure | Topic::Template | Topic::TemplateHistory => {
            Ok(Content::Obsolete)
        }
        Topic::Membership => {
            let MembershipBody {
                certificate,
                address,
                fingerprint,
                protocol_version,
            } = MembershipBody::decode(body).map_err(RecordError::from_cause)?;
            if slot != 0 || !certificate.is_valid(operator, &signer) {
                return Err(RecordError(format!(
                    "box {signer:?} has no valid certificate"
                )));
            }
            Ok(Content::Membership(Arc::new(Member {
                id: signer,
                label: certificate.label,
                address,
                fingerprint,
                invitation: certificate.invitation,
                zone: certificate.zone,
                protocol_version,
            })))
        }
        Topic::Member(topic) => {
            let limits = topic.get_limits();
            if slot >= limits.slot_count || body.len() > limits.body_bytes {
                return Err(RecordError(format!(
                    "slot {slot} with {} bytes exceeds the limit of {topic:?}: {} slots of {} bytes",
                    body.len(),
                    limits.slot_count,
                    limits.body_bytes
                )));
            }
            // The last slots of the advertisements had the residents' names.
            let is_name = topic == MemberTopic::TemplateAdvertisement
                && slot >= topic.get_slot_count().into();
            if is_name || topic == MemberTopic::DigestList {
                return Ok(Content::Obsolete);
            }
            Ok(Content::Member(MemberRecord {
                topic,
                signer,
                slot: slot as u16,
                body: body.clone(),
            }))
        }
    };
    content.map_err(RecordError::from_cause)
}
