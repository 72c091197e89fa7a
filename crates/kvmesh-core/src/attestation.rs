//! The two signatures that fetched state needs, and the record of whose signatures state rests on.
//! See journal/trust.md.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::digest::Digest;
use crate::identity::{KeyPair, NodeId, Signature};
use crate::key::{BlockId, BlockKey, KeyHash, MAX_TEMPLATE_BLOCKS};
use crate::rank::compute_rank;

/// A holder asks this many ranks in turn, so that a failed verifier costs only time.
pub const ASKED_VERIFIER_COUNT: usize = 3;
/// More ranks qualify than are asked, because member lists differ and grow.
pub const QUALIFIED_VERIFIER_COUNT: usize = 6;
/// The qualified verifiers, an origin and the holder.
const MAX_ATTESTATION_COUNT: usize = QUALIFIED_VERIFIER_COUNT + 2;
/// Upper bound of an encoded [`Certificate`].
pub const MAX_CERTIFICATE_BYTES: usize = 8 + 64 * MAX_TEMPLATE_BLOCKS + 98 * MAX_ATTESTATION_COUNT;

const SIGNATURE_CONTEXT: &str = "template state";

/// A box's statement that it computed a certificate's state from position 0, without fetched state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attestation {
    pub signer: NodeId,
    pub signature: Signature,
}

/// The key and the payload digest of each block of one template, in index order.
pub type DigestList = Vec<(BlockKey, Digest)>;

/// A template's digests with valid attestations of distinct boxes. Decoding drops invalid ones.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "(DigestList, Vec<Attestation>)")]
pub struct Certificate {
    digests: DigestList,
    attestations: Vec<Attestation>,
}

impl From<(DigestList, Vec<Attestation>)> for Certificate {
    fn from((digests, mut attestations): (DigestList, Vec<Attestation>)) -> Self {
        let mut certificate = Self::new(digests);
        attestations.truncate(MAX_ATTESTATION_COUNT);
        certificate.add_attestations(&attestations, &[]);
        certificate
    }
}

impl Certificate {
    pub fn new(digests: DigestList) -> Self {
        Self {
            digests,
            attestations: Vec::new(),
        }
    }

    pub fn digests(&self) -> &[(BlockKey, Digest)] {
        &self.digests
    }

    pub fn attestations(&self) -> &[Attestation] {
        &self.attestations
    }

    pub fn get_digest(&self, id: &BlockId) -> Option<Digest> {
        let (key, digest) = self.digests.get(usize::from(id.index))?;
        (*key == id.key).then_some(*digest)
    }

    pub fn get_attestation(&self, signer: &NodeId) -> Option<Attestation> {
        let mut attestations = self.attestations.iter().copied();
        attestations.find(|attestation| attestation.signer == *signer)
    }

    pub fn sign(&mut self, key_pair: &KeyPair) {
        let signer = key_pair.public_key();
        let signature = key_pair.sign(SIGNATURE_CONTEXT, &self.digests);
        self.attestations.retain(|entry| entry.signer != signer);
        self.attestations
            .insert(0, Attestation { signer, signature });
        self.attestations.truncate(MAX_ATTESTATION_COUNT);
    }

    /// Whether the signer of `attestation` computed the same state.
    pub fn is_confirmed_by(&self, attestation: &Attestation) -> bool {
        let Attestation { signer, signature } = attestation;
        self.attestations.contains(attestation)
            || (signer.verify(SIGNATURE_CONTEXT, &self.digests, signature)).is_ok()
    }

    /// Ignores attestations of other state. Any key can sign correct state, so a full certificate
    /// keeps those of `preferred_signers`, in that order, and then its earlier ones.
    pub fn add_attestations(&mut self, attestations: &[Attestation], preferred_signers: &[NodeId]) {
        for attestation in attestations {
            if self.get_attestation(&attestation.signer).is_none()
                && self.is_confirmed_by(attestation)
            {
                self.attestations.push(*attestation);
            }
        }
        self.attestations.sort_by_key(|entry| {
            (preferred_signers.iter().position(|id| *id == entry.signer)).unwrap_or(usize::MAX)
        });
        self.attestations.truncate(MAX_ATTESTATION_COUNT);
    }
}

/// Orders `members` for the template with `anchor`, and returns the qualified verifiers.
///
/// The anchor is a block key that the requester's own prompt determines. An origin therefore cannot
/// choose the verifier of a block by appending text to the template.
pub fn rank_verifiers(anchor: KeyHash, members: impl Iterator<Item = NodeId>) -> Vec<NodeId> {
    let seed = Digest::compute(&anchor.0);
    let mut ranked: Vec<_> = members.map(|id| (compute_rank(&seed, &id), id)).collect();
    if ranked.len() > QUALIFIED_VERIFIER_COUNT {
        ranked.select_nth_unstable(QUALIFIED_VERIFIER_COUNT);
        ranked.truncate(QUALIFIED_VERIFIER_COUNT);
    }
    ranked.sort_unstable();
    ranked.into_iter().map(|(_, id)| id).collect()
}

/// Whether `id` is among the ranked `verifiers` of `anchor`, or would be if it had their fingerprint.
///
/// A signature then outlasts a change of its signer's model. Each box declares its own fingerprint,
/// so this admits no box that could not have qualified anyway.
pub fn is_qualified_verifier(anchor: KeyHash, id: &NodeId, verifiers: &[NodeId]) -> bool {
    let seed = Digest::compute(&anchor.0);
    (verifiers.get(QUALIFIED_VERIFIER_COUNT - 1))
        .is_none_or(|last| compute_rank(&seed, id) <= compute_rank(&seed, last))
}

/// Returns an origin and another box, a verifier, that both attested `certificate`.
pub fn select_signers(
    certificate: &Certificate,
    is_origin: impl Fn(&NodeId) -> bool,
    is_verifier: impl Fn(&NodeId) -> bool,
) -> Option<[NodeId; 2]> {
    let iter_signers = || certificate.attestations.iter().map(|entry| entry.signer);
    iter_signers().filter(is_origin).find_map(|origin| {
        let verifier = iter_signers().find(|id| *id != origin && is_verifier(id))?;
        Some([origin, verifier])
    })
}

/// What a block and all state before it rest on. The default is this box's engine alone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Provenance {
    /// The two accepted signers of each fetched block.
    pub signers: BTreeSet<NodeId>,
    /// A block file of format version 1, which does not say what it rests on.
    pub has_unrecorded_source: bool,
}

impl Provenance {
    pub fn is_local(&self) -> bool {
        *self == Self::default()
    }

    pub fn merge(&mut self, other: &Self) {
        self.signers.extend(&other.signers);
        self.has_unrecorded_source |= other.has_unrecorded_source;
    }

    pub fn intersects(&self, other: &Self) -> bool {
        !self.signers.is_disjoint(&other.signers)
            || (self.has_unrecorded_source && other.has_unrecorded_source)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::{decode, encode};

    fn get_id(number: u8) -> NodeId {
        KeyPair::from_seed([number; 32]).public_key()
    }

    fn create_certificate(digest: u8, signers: impl IntoIterator<Item = u8>) -> Certificate {
        let digests = vec![(BlockKey([1; 32]), Digest([digest; 32])); MAX_TEMPLATE_BLOCKS];
        let mut certificate = Certificate::new(digests);
        for number in signers {
            certificate.sign(&KeyPair::from_seed([number; 32]));
        }
        certificate
    }

    #[test]
    fn state_needs_an_origin_and_a_different_verifier() {
        let is_origin = |id: &NodeId| [get_id(1), get_id(2)].contains(id);
        let verifiers = [get_id(2), get_id(3), get_id(4)];
        let cases: [(&[u8], bool); 7] = [
            (&[1, 3], true),
            (&[1, 2], true),
            (&[2, 3], true),
            (&[2], false),
            (&[2, 2], false),
            (&[1, 5], false),
            (&[3, 4], false),
        ];
        for (signers, expected) in cases {
            let certificate = create_certificate(0, signers.iter().copied());
            let actual =
                select_signers(&certificate, is_origin, |id| verifiers.contains(id)).is_some();
            assert_eq!(actual, expected, "signers are {signers:?}");
        }
    }

    #[test]
    fn verifier_stays_qualified_after_it_leaves_the_ranking() {
        let anchor = BlockKey([1; 32]).to_key_hash();
        let verifiers = rank_verifiers(anchor, (0..20).map(get_id));
        for id in (0..20).map(get_id) {
            let others = rank_verifiers(anchor, (0..20).map(get_id).filter(|other| *other != id));
            for ranking in [&verifiers, &others] {
                assert_eq!(
                    is_qualified_verifier(anchor, &id, ranking),
                    verifiers.contains(&id)
                );
            }
        }
    }

    #[test]
    fn decoding_drops_attestations_of_other_state() {
        let (honest, wrong) = (create_certificate(0, 0..20), create_certificate(1, []));
        assert!(encode(&honest).len() <= MAX_CERTIFICATE_BYTES);
        let count_attestations = |digests: &DigestList| {
            let certificate: Certificate =
                decode(&encode(&(digests, &honest.attestations))).unwrap();
            certificate.attestations.len()
        };
        assert_eq!(count_attestations(&honest.digests), MAX_ATTESTATION_COUNT);
        assert_eq!(count_attestations(&wrong.digests), 0);
    }
}
