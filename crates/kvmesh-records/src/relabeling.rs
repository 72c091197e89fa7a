//! The last `kvmesh relabel` of a box. It tells a new certificate from one that a backup restored.

use std::io;

use kvmesh_core::codec::{decode_versioned, encode_versioned};
use kvmesh_core::identity::{KeyPair, PublicKey, Signature};
use kvmesh_platform::{Disk, commit_file};
use serde::{Deserialize, Serialize};

use crate::certificate::Certificate;

const RELABELING_PATH: &str = "identity/relabeling";
const FORMAT_VERSION: u8 = 1;
const SIGNATURE_CONTEXT: &str = "relabeling";

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Relabeling {
    pub certificate: Certificate,
    /// Of the membership record that publishes `certificate`.
    pub generation: u64,
    /// Newest first. The box returns to one if a closure excludes `certificate`.
    pub former_certificates: Vec<Certificate>,
}

impl Relabeling {
    pub async fn save(
        &self,
        disk: &dyn Disk,
        key_pair: &KeyPair,
        operator: &PublicKey,
    ) -> io::Result<()> {
        let signature = key_pair.sign(SIGNATURE_CONTEXT, &(operator, self));
        let content = encode_versioned(FORMAT_VERSION, &(self, signature));
        commit_file(disk, RELABELING_PATH, vec![content.into()]).await
    }

    /// Returns `None` if the file is absent, damaged, or from an earlier enrolment.
    pub async fn load(
        disk: &dyn Disk,
        id: &PublicKey,
        operator: &PublicKey,
    ) -> io::Result<Option<Self>> {
        let content = match disk.read(RELABELING_PATH).await {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        let decoded = decode_versioned::<(Self, Signature)>(FORMAT_VERSION, &content).ok();
        Ok(decoded.and_then(|(relabeling, signature)| {
            let result = id.verify(SIGNATURE_CONTEXT, &(operator, &relabeling), &signature);
            result.is_ok().then_some(relabeling)
        }))
    }
}
