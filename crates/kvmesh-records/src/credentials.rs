//! A box's key and certificate, and their file.

use std::io;

use kvmesh_core::codec::{decode, encode};
use kvmesh_core::identity::{KeyPair, PublicKey};
use kvmesh_platform::{Disk, commit_file};

use crate::certificate::{Certificate, Invitation};
use crate::relabeling::Relabeling;
use crate::zone::ZoneId;

const CREDENTIALS_PATH: &str = "identity/credentials";
const FORMAT_VERSION: u8 = 1;
/// A box's key and its proof of membership. It does not contain the invitation's secret.
#[derive(Clone)]
pub struct Credentials {
    pub key_pair: KeyPair,
    pub operator: PublicKey,
    pub certificate: Certificate,
    pub(crate) relabeling: Option<Box<Relabeling>>,
}

impl Credentials {
    /// Works offline. `label` is truncated to [`crate::MAX_LABEL_BYTES`].
    pub fn enrol(invitation: &Invitation, key_pair: KeyPair, label: impl Into<String>) -> Self {
        Self {
            certificate: invitation.admit_box(key_pair.public_key(), label.into()),
            key_pair,
            operator: invitation.operator(),
            relabeling: None,
        }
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
