//! Caches the ranking of verifiers, which hashes every member's ID.

use std::collections::VecDeque;
use std::sync::Arc;

use kvmesh_core::attestation::rank_verifiers;

use kvmesh_core::digest::{Digest, Fingerprint};
use kvmesh_core::identity::{NodeId, PublicKey};
use kvmesh_core::key::KeyHash;
use kvmesh_core::memo::memoize_bytes;
use kvmesh_net::mesh::Member;

/// Signing or fetching one template ranks its anchor, and that of its base, several times.
const MAX_RANKING_COUNT: usize = 8;

#[derive(Default)]
pub struct RankingCache {
    /// The mesh replaces this list whenever a member changes.
    members: Arc<[Arc<Member>]>,
    /// Of the IDs of the compatible `members`.
    digest: Digest,
    /// Newest first.
    rankings: VecDeque<(KeyHash, Vec<NodeId>)>,
}

impl RankingCache {
    /// Ranks the `members` with `fingerprint`, which must be the same in all calls.
    pub fn rank_verifiers(
        &mut self,
        anchor: KeyHash,
        members: &Arc<[Arc<Member>]>,
        fingerprint: &Fingerprint,
    ) -> Vec<NodeId> {
        let compatible_ids = (members.iter())
            .filter(|member| member.fingerprint == *fingerprint)
            .map(|member| member.id);
        if !Arc::ptr_eq(&self.members, members) {
            let ids: Vec<_> = compatible_ids.clone().map(|id| id.0).collect();
            *self = Self {
                members: members.clone(),
                digest: Digest::compute(ids.as_flattened()),
                rankings: VecDeque::new(),
            };
        }
        if let Some((_, ranking)) = self.rankings.iter().find(|(other, _)| *other == anchor) {
            return ranking.clone();
        }
        let input = [&self.digest.0[..], &anchor.0].concat();
        let bytes = memoize_bytes("verifiers", &input, || {
            let ranking = rank_verifiers(anchor, compatible_ids.clone());
            ranking.into_iter().flat_map(|id| id.0).collect()
        });
        let ranking: Vec<_> = bytes.as_chunks().0.iter().copied().map(PublicKey).collect();
        self.rankings.truncate(MAX_RANKING_COUNT - 1);
        self.rankings.push_front((anchor, ranking.clone()));
        ranking
    }
}
