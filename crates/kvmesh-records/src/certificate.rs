//! The chain of trust: the operator signs an invitation key, which signs a box's key and label.

use kvmesh_core::identity::{KeyPair, NodeId, PublicKey, Signature};
use serde::{Deserialize, Serialize};

use crate::zone::ZoneId;

pub const MAX_LABEL_BYTES: usize = 64;

const INVITATION_CONTEXT: &str = "invitation";
const ZONE_INVITATION_CONTEXT: &str = "zone invitation";
const ADMISSION_CONTEXT: &str = "admission";
/// Separates a label from its zone. UTF-8 does not use this byte.
const ZONE_MARKER: u8 = 0xff;

/// Returns the context and the message that the operator signs for an invitation.
fn describe_invitation(id: &PublicKey, zone: ZoneId) -> (&'static str, impl Serialize) {
    #[derive(Serialize)]
    #[serde(untagged)]
    enum Subject {
        FirstZone(PublicKey),
        OtherZone(PublicKey, ZoneId),
    }
    match zone {
        ZoneId::FIRST => (INVITATION_CONTEXT, Subject::FirstZone(*id)),
        _ => (ZONE_INVITATION_CONTEXT, Subject::OtherZone(*id, zone)),
    }
}

fn is_invitation_signed(
    operator: &PublicKey,
    id: &PublicKey,
    zone: ZoneId,
    signature: &Signature,
) -> bool {
    let (context, subject) = describe_invitation(id, zone);
    operator.verify(context, &subject, signature).is_ok()
}

/// A secret that enrols boxes until the operator closes it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Invitation {
    operator: PublicKey,
    seed: [u8; 32],
    operator_signature: Signature,
    /// An invitation file stores it separately, so that those of the first zone keep their format.
    #[serde(skip)]
    pub zone: ZoneId,
}

impl Invitation {
    pub(crate) fn sign(operator: &KeyPair, seed: [u8; 32], zone: ZoneId) -> Self {
        let id = KeyPair::from_seed(seed).public_key();
        let (context, subject) = describe_invitation(&id, zone);
        Self {
            operator: operator.public_key(),
            seed,
            operator_signature: operator.sign(context, &subject),
            zone,
        }
    }

    pub(crate) fn admit_box(&self, id: NodeId, mut label: String) -> Certificate {
        label.truncate(label.floor_char_boundary(MAX_LABEL_BYTES));
        let invitation_key = KeyPair::from_seed(self.seed);
        let invitation_signature = invitation_key.sign(ADMISSION_CONTEXT, &(id, &label));
        Certificate {
            invitation: invitation_key.public_key(),
            label,
            zone: self.zone,
            operator_signature: self.operator_signature,
            invitation_signature,
        }
    }

    /// The public half, which names the invitation.
    pub fn id(&self) -> PublicKey {
        KeyPair::from_seed(self.seed).public_key()
    }

    pub fn operator(&self) -> PublicKey {
        self.operator
    }

    /// Whether the operator's signature matches. It detects a damaged copy before enrolment.
    pub fn is_valid(&self) -> bool {
        is_invitation_signed(
            &self.operator,
            &self.id(),
            self.zone,
            &self.operator_signature,
        )
    }
}

/// The public proof that a box was enrolled.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "EncodedCertificate", into = "EncodedCertificate")]
pub struct Certificate {
    pub invitation: PublicKey,
    pub label: String,
    pub zone: ZoneId,
    operator_signature: Signature,
    invitation_signature: Signature,
}

/// Signed records of 0.7.0 contain this encoding, so any zone but the first extends the label.
type EncodedCertificate = (PublicKey, Vec<u8>, Signature, Signature);

impl From<Certificate> for EncodedCertificate {
    fn from(certificate: Certificate) -> Self {
        let mut label = certificate.label.into_bytes();
        if certificate.zone != ZoneId::FIRST {
            label.push(ZONE_MARKER);
            label.extend(certificate.zone.0.to_le_bytes());
        }
        (
            certificate.invitation,
            label,
            certificate.operator_signature,
            certificate.invitation_signature,
        )
    }
}

impl TryFrom<EncodedCertificate> for Certificate {
    type Error = std::str::Utf8Error;

    fn try_from(encoded: EncodedCertificate) -> Result<Self, Self::Error> {
        let (invitation, label, operator_signature, invitation_signature) = encoded;
        let (label, zone) = match label.split_last_chunk::<5>() {
            Some((label, [ZONE_MARKER, zone @ ..])) => (label, ZoneId(u32::from_le_bytes(*zone))),
            _ => (&label[..], ZoneId::FIRST),
        };
        Ok(Self {
            invitation,
            label: str::from_utf8(label)?.to_owned(),
            zone,
            operator_signature,
            invitation_signature,
        })
    }
}

impl Certificate {
    pub fn is_valid(&self, operator: &PublicKey, id: &NodeId) -> bool {
        let admission = (id, &self.label);
        self.label.len() <= MAX_LABEL_BYTES
            && is_invitation_signed(
                operator,
                &self.invitation,
                self.zone,
                &self.operator_signature,
            )
            && self
                .invitation
                .verify(ADMISSION_CONTEXT, &admission, &self.invitation_signature)
                .is_ok()
    }
}
