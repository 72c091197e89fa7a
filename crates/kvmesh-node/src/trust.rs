//! Decides whose state may be used: digest lists for published templates, and blocked producers.

use std::collections::{BTreeMap, BTreeSet};

use kvmesh_core::block::{BlockHeader, VerifiedHeader};
use kvmesh_core::codec::{decode, encode};
use kvmesh_core::digest::Digest;
use kvmesh_core::identity::NodeId;
use kvmesh_core::key::{BlockId, BlockKey};
use kvmesh_net::mesh::{MemberTopic, Urgency};
use serde::{Deserialize, Serialize};

use crate::shared::Shared;

const EVIDENCE_SLOT_COUNT: usize = MemberTopic::Evidence.get_slot_count() as usize;

type DigestList = Vec<(BlockKey, Digest)>;

/// A producer's signed header whose digests differ from those that the reporting box computed.
/// Any box that has the template can check it by computing the block.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Evidence {
    pub header: BlockHeader,
    pub expected_digest: Digest,
}

#[derive(Default)]
pub struct Trust {
    /// Every block of a published template, with the digests that its trusted boxes signed.
    published_digests: BTreeMap<BlockKey, Vec<Digest>>,
    blocked_producers: BTreeSet<NodeId>,
}

pub enum Verdict {
    Trusted,
    /// Serves marked prompts only, until this box has recomputed it.
    NeedsAudit,
    Rejected,
}

impl Trust {
    /// Whether a fetch of `key` could yield state that [`Trust::judge_header`] accepts.
    pub fn is_fetchable(&self, key: &BlockKey) -> bool {
        self.published_digests
            .get(key)
            .is_none_or(|digests| !digests.is_empty())
    }

    pub fn is_blocked(&self, peer: &NodeId) -> bool {
        self.blocked_producers.contains(peer)
    }

    pub fn judge_header(&self, header: &VerifiedHeader, is_marked_prompt: bool) -> Verdict {
        match self.published_digests.get(&header.id.key) {
            Some(digests) if digests.contains(&header.compute_payload_digest()) => Verdict::Trusted,
            None if is_marked_prompt && !self.is_blocked(&header.producer) => Verdict::NeedsAudit,
            _ => Verdict::Rejected,
        }
    }
}

impl Shared {
    /// Rebuilds [`Trust`] from the mesh's records.
    pub fn load_trust(&self) {
        let Some(mesh) = &self.mesh else { return };
        let mut signed_digests = BTreeMap::new();
        for record in mesh.get_records(MemberTopic::DigestList) {
            let list: DigestList = decode(&record.body).unwrap_or_default();
            signed_digests.extend(
                list.into_iter()
                    .map(|(key, digest)| ((record.signer, key), digest)),
            );
        }
        let mut trust = self.trust.lock();
        trust.published_digests.clear();
        for published in self.get_published_texts().iter() {
            for id in &published.blocks {
                let digests = published
                    .trusted_boxes
                    .iter()
                    .filter_map(|signer| signed_digests.get(&(*signer, id.key)));
                trust
                    .published_digests
                    .entry(id.key)
                    .or_default()
                    .extend(digests);
            }
        }
        // Another box's report is for the operator to judge: it could be a false accusation.
        let own_evidence = (mesh.get_records(MemberTopic::Evidence).into_iter())
            .filter(|record| record.signer == mesh.local_id())
            .filter_map(|record| decode::<Evidence>(&record.body).ok());
        trust
            .blocked_producers
            .extend(own_evidence.map(|evidence| evidence.header.producer));
    }

    /// Whether this box is trusted for the published template with `blocks`, but has signed no list.
    pub fn owes_digest_list(&self, blocks: &[BlockId]) -> bool {
        let is_trusted = (self.get_published_texts().iter()).any(|published| {
            published.blocks == blocks && published.trusted_boxes.contains(&self.local_id())
        });
        is_trusted
            && self.policy.uses_peers
            && !blocks
                .iter()
                .all(|id| self.trust.lock().is_fetchable(&id.key))
    }

    /// Signs the digests of a published template's `blocks`, in a slot that no current text uses.
    pub fn publish_digest_list(&self, headers: &[VerifiedHeader]) {
        let Some(mesh) = &self.mesh else { return };
        let published = self.get_published_texts();
        let is_current = |list: &DigestList| {
            let last_key = list.last().map(|(key, _)| *key);
            published
                .iter()
                .any(|text| text.blocks.last().map(|id| id.key) == last_key)
        };
        let used_slots: BTreeSet<u16> = (mesh.get_records(MemberTopic::DigestList).iter())
            .filter(|record| {
                record.signer == mesh.local_id()
                    && decode(&record.body).is_ok_and(|list| is_current(&list))
            })
            .map(|record| record.slot)
            .collect();
        let slot = (0..u16::MAX)
            .find(|slot| !used_slots.contains(slot))
            .unwrap_or(0);
        let list: DigestList = headers
            .iter()
            .map(|header| (header.id.key, header.compute_payload_digest()))
            .collect();
        self.publish_record(
            MemberTopic::DigestList,
            slot,
            encode(&list),
            Urgency::Normal,
        );
        self.load_trust();
    }

    /// Blocks the producer of `header` and gives the operator the evidence.
    pub fn report_wrong_state(&self, header: &VerifiedHeader, expected_digest: Digest) {
        self.status.lock().failed_audit_count += 1;
        let mut trust = self.trust.lock();
        let slot = (trust.blocked_producers.len() % EVIDENCE_SLOT_COUNT) as u16;
        if trust.blocked_producers.insert(header.producer) {
            drop(trust);
            tracing::error!(
                "box {} signed wrong state for block {}",
                header.producer,
                header.id.key
            );
            let evidence = Evidence {
                header: (**header).clone(),
                expected_digest,
            };
            self.publish_record(
                MemberTopic::Evidence,
                slot,
                encode(&evidence),
                Urgency::Normal,
            );
        }
    }
}
