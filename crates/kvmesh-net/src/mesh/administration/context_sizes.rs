//! Tells the box of an edit each member's context size, also while that member is off. The same
//! record carries its [`FormerKeys`].

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kvmesh_core::codec::{decode, encode};
use kvmesh_core::identity::NodeId;
use kvmesh_platform::retry_until_success;
use kvmesh_records::{CONTEXT_SIZE_SLOT, Member, MemberTopic, Urgency};
use tokio::time::sleep;

use crate::log::names::FormerKeys;
use crate::mesh::handle::Mesh;
use crate::mesh::state::MeshChange;
use crate::operator::ContextGroup;

/// A body is this, and the encoding of the number of tokens and the former keys.
const BODY_PREFIX: &[u8] = b"kvmesh context tokens 1\n";
/// Of a member without a record. It is the largest default.
const IMPLIED_CONTEXT_TOKENS: usize = 8192;
const MAX_GROUP_LABEL_COUNT: usize = 10;
const REPUBLICATION_DELAY: Duration = Duration::from_secs(600);

impl Mesh {
    /// Keeps this box's record at `context_tokens`. After a start from an old disk, an outdated
    /// record can arrive at any time.
    pub async fn publish_context_size(self, context_tokens: usize) {
        let mut changes = self.subscribe();
        let disk = &*self.inner.replica.platform.disk;
        let keys = retry_until_success("read the former keys", || FormerKeys::load(disk)).await;
        let is_implied = context_tokens == IMPLIED_CONTEXT_TOKENS && keys.is_empty();
        let body = Bytes::from([BODY_PREFIX, &encode(&(context_tokens, keys))].concat());
        loop {
            if (!is_implied || self.decode_context_records().contains_key(&self.local_id()))
                && let Err(error) = self.publish_record(
                    MemberTopic::Evidence,
                    CONTEXT_SIZE_SLOT,
                    body.clone(),
                    Urgency::Normal,
                )
            {
                tracing::warn!(%error, "cannot publish the context size");
            }
            loop {
                match changes.recv().await {
                    Some(MeshChange::Record(record))
                        if (record.topic, record.signer)
                            == (MemberTopic::Evidence, self.local_id()) =>
                    {
                        break;
                    }
                    Some(_) => {}
                    None => return,
                }
            }
            // Bounds the conflict between two boxes with a copy of one key.
            sleep(REPUBLICATION_DELAY).await;
        }
    }

    /// Returns each member with its context size in tokens.
    pub fn list_context_sizes(&self) -> Vec<(Arc<Member>, usize)> {
        let sizes = self.decode_context_records();
        let get_size = |id| {
            sizes
                .get(&id)
                .map_or(IMPLIED_CONTEXT_TOKENS, |(size, _)| *size)
        };
        (self.get_members().iter())
            .map(|member| (member.clone(), get_size(member.id)))
            .collect()
    }

    pub(super) fn group_context_sizes(&self) -> Vec<ContextGroup> {
        let mut labels_by_size = BTreeMap::<_, Vec<_>>::new();
        for (member, size) in self.list_context_sizes() {
            (labels_by_size.entry(size).or_default()).push(member.label.to_string());
        }
        (labels_by_size.into_iter())
            .map(|(context_tokens, labels)| ContextGroup {
                context_tokens,
                box_count: labels.len(),
                labels: labels.into_iter().take(MAX_GROUP_LABEL_COUNT).collect(),
            })
            .collect()
    }

    /// Has an entry for each member.
    pub(in crate::mesh) fn collect_former_keys(&self) -> BTreeMap<NodeId, FormerKeys> {
        let mut records = self.decode_context_records();
        (self.get_members().iter())
            .map(|member| (member.id, records.remove(&member.id).unwrap_or_default().1))
            .collect()
    }

    fn decode_context_records(&self) -> BTreeMap<NodeId, (usize, FormerKeys)> {
        let records = self.get_records(MemberTopic::Evidence).into_iter();
        records
            .filter_map(|record| {
                let content = decode(record.body.strip_prefix(BODY_PREFIX)?).ok()?;
                Some((record.signer, content))
            })
            .collect()
    }
}
