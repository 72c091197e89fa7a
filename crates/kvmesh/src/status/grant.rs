//! The operator's permission for one box to show the building with usage figures.

use kvmesh_core::codec::{decode, encode};
use kvmesh_core::identity::{KeyPair, NodeId, PublicKey, Signature};
use serde::{Deserialize, Serialize};

const HTTP_CONTEXT: &str = "building view access";
const MESH_CONTEXT: &str = "building view polling";

/// It has two signatures, because every polled box learns the second.
#[derive(Serialize, Deserialize)]
pub struct Grant {
    http_signature: Signature,
    pub mesh_signature: Signature,
}

impl Grant {
    /// Returns a bearer token that is valid on the box `viewer` alone.
    pub fn create_token(operator: &KeyPair, viewer: &NodeId) -> String {
        hex::encode(encode(&Self {
            http_signature: operator.sign(HTTP_CONTEXT, viewer),
            mesh_signature: operator.sign(MESH_CONTEXT, viewer),
        }))
    }

    pub fn verify_token(token: &str, operator: &PublicKey, viewer: &NodeId) -> Option<Self> {
        let grant: Self = decode(&hex::decode(token).ok()?).ok()?;
        operator
            .verify(HTTP_CONTEXT, viewer, &grant.http_signature)
            .ok()?;
        Self::is_poll_authorized(&grant.mesh_signature, operator, viewer).then_some(grant)
    }

    pub fn is_poll_authorized(
        signature: &Signature,
        operator: &PublicKey,
        viewer: &NodeId,
    ) -> bool {
        operator.verify(MESH_CONTEXT, viewer, signature).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn token_is_valid_for_one_operator_and_one_box() {
        let [operator, viewer, other] = [1, 2, 3].map(|seed| KeyPair::from_seed([seed; 32]));
        let token = Grant::create_token(&operator, &viewer.public_key());
        let [operator, viewer, other] =
            [operator, viewer, other].map(|key_pair| key_pair.public_key());
        let grant = Grant::verify_token(&token, &operator, &viewer).unwrap();
        assert!(Grant::verify_token(&token, &operator, &other).is_none());
        assert!(Grant::verify_token(&token, &other, &viewer).is_none());
        assert!(!Grant::is_poll_authorized(
            &grant.mesh_signature,
            &operator,
            &other
        ));

        let polled_box_token = hex::encode(encode(&Grant {
            http_signature: grant.mesh_signature,
            ..grant
        }));
        assert!(Grant::verify_token(&polled_box_token, &operator, &viewer).is_none());
    }
}
