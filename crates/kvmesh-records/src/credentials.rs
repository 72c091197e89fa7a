//! The chain of trust: the operator signs an invitation key, which signs a box's key and label.

use std::io;

use kvmesh_core::codec::{decode, encode};
use kvmesh_core::identity::{KeyPair, NodeId, PublicKey, Signature};
use kvmesh_platform::{Disk, commit_file};
use serde::{Deserialize, Serialize};

use crate::own_records::{MIN_DATED_GENERATION, get_generation};
use crate::relabeling::Relabeling;
use crate::view::MeshView;
use crate::zone::ZoneId;

pub const MAX_LABEL_BYTES: usize = 64;

const CREDENTIALS_PATH: &str = "identity/credentials";
/// The year 2096, which leaves room for increments within 32 bits.
const MAX_DATED_GENERATION: u64 = 4_000_000_000;
const FORMAT_VERSION: u8 = 1;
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

/// A box's key and its proof of membership. It does not contain the invitation's secret.
#[derive(Clone)]
pub struct Credentials {
    pub key_pair: KeyPair,
    pub operator: PublicKey,
    pub certificate: Certificate,
    pub(crate) relabeling: Option<Box<Relabeling>>,
}

impl Credentials {
    /// Works offline. `label` is truncated to [`MAX_LABEL_BYTES`].
    pub fn enrol(invitation: &Invitation, key_pair: KeyPair, label: impl Into<String>) -> Self {
        let mut label: String = label.into();
        label.truncate(label.floor_char_boundary(MAX_LABEL_BYTES));
        let invitation_key = KeyPair::from_seed(invitation.seed);
        let invitation_signature =
            invitation_key.sign(ADMISSION_CONTEXT, &(key_pair.public_key(), &label));
        Self {
            key_pair,
            operator: invitation.operator,
            certificate: Certificate {
                invitation: invitation_key.public_key(),
                label,
                zone: invitation.zone,
                operator_signature: invitation.operator_signature,
                invitation_signature,
            },
            relabeling: None,
        }
    }

    /// Gives the stopped box of `view` another label. `unix_time_s` orders this relabeling against
    /// those that an old disk lacks. On a current disk, a wrong clock has no effect.
    pub async fn relabel_box(
        self,
        disk: &dyn Disk,
        view: &MeshView,
        invitation: &Invitation,
        label: &str,
        unix_time_s: u64,
    ) -> io::Result<()> {
        let stored = view.records.get_membership_record(view.box_id);
        let (last_generation, mut former_certificates) = (self.relabeling)
            .map_or_else(Default::default, |last| {
                (last.generation, last.former_certificates)
            });
        former_certificates.retain(|former| former.invitation != self.certificate.invitation);
        former_certificates.insert(0, self.certificate);
        let last_generation =
            last_generation.max(stored.map_or(0, |stored| get_generation(stored)));
        let credentials = Self::enrol(invitation, self.key_pair, label);
        let relabeling = Relabeling {
            certificate: credentials.certificate.clone(),
            generation: (last_generation + 1)
                .max(unix_time_s.clamp(MIN_DATED_GENERATION, MAX_DATED_GENERATION)),
            former_certificates,
        };
        // After a crash in between, the box keeps its label.
        (relabeling.save(disk, &credentials.key_pair, &credentials.operator)).await?;
        credentials.save(disk).await
    }

    /// Returns the label of the last relabeling, if a closure or a later relabeling overrode it.
    pub fn get_overridden_label(&self) -> Option<&str> {
        Some(&*self.relabeling.as_ref()?.certificate.label).filter(|label| *label != self.label())
    }

    pub fn operator(&self) -> PublicKey {
        self.operator
    }

    pub fn zone(&self) -> ZoneId {
        self.certificate.zone
    }

    pub fn label(&self) -> &str {
        &self.certificate.label
    }

    pub async fn save(&self, disk: &dyn Disk) -> io::Result<()> {
        let seed = self.key_pair.seed();
        let content = encode(&(FORMAT_VERSION, seed, self.operator, &self.certificate));
        commit_file(disk, CREDENTIALS_PATH, vec![content.into()]).await
    }

    /// Returns `None` on a box that is not enrolled.
    pub async fn load(disk: &dyn Disk) -> io::Result<Option<Self>> {
        let content = match disk.read(CREDENTIALS_PATH).await {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        if let Ok((FORMAT_VERSION, seed, operator, certificate)) =
            decode::<(u8, [u8; 32], PublicKey, Certificate)>(&content)
        {
            let key_pair = KeyPair::from_seed(seed);
            if certificate.is_valid(&operator, &key_pair.public_key()) {
                let relabeling = Relabeling::load(disk, &key_pair.public_key(), &operator).await?;
                return Ok(Some(Self {
                    relabeling: relabeling.map(Box::new),
                    key_pair,
                    operator,
                    certificate,
                }));
            }
        }
        Err(io::Error::new(
            io::ErrorKind::InvalidData,
            format!(
                "{CREDENTIALS_PATH} is damaged or not in format {FORMAT_VERSION}: \
                 delete it and run `kvmesh join` again"
            ),
        ))
    }
}
