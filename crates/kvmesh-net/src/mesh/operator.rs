//! Signs invitations and operator records.
#![allow(unused_variables, clippy::todo)] // INTERFACE STUB

use kvmesh_core::identity::{KeyPair, PublicKey};

use super::{Invitation, Mesh, MeshError};

#[derive(Clone)]
pub struct Operator {
    key_pair: KeyPair,
}

impl Operator {
    pub fn new(key_pair: KeyPair) -> Self {
        Self { key_pair }
    }

    pub fn public_key(&self) -> PublicKey {
        self.key_pair.public_key()
    }

    pub fn create_invitation(&self, seed: [u8; 32]) -> Invitation {
        Invitation::sign(&self.key_pair, seed)
    }

    /// Publishes `text` through `mesh`, with immediate effect. Resolves when confirmed.
    pub async fn publish_template(
        &self,
        mesh: &Mesh,
        name: &str,
        text: &str,
    ) -> Result<(), MeshError> {
        todo!()
    }
}
