//! Tells the box of an edit each member's context size, also while that member is off.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::identity::NodeId;
use kvmesh_records::{CONTEXT_SIZE_SLOT, Member, MemberTopic, Urgency};
use tokio::time::sleep;

use crate::mesh::handle::Mesh;
use crate::mesh::state::MeshChange;

/// A body is this and the number of tokens.
const BODY_PREFIX: &str = "kvmesh context tokens 1\n";
/// Of a member without a record. It is the largest default.
const IMPLIED_CONTEXT_TOKENS: usize = 8192;
const REPUBLICATION_DELAY: Duration = Duration::from_secs(600);

impl Mesh {
    /// Keeps this box's record at `context_tokens`. After a start from an old disk, an outdated
    /// record can arrive at any time.
    pub async fn publish_context_size(self, context_tokens: usize) {
        let mut changes = self.subscribe();
        loop {
            let listed_tokens = self.collect_context_sizes().remove(&self.local_id());
            if listed_tokens.unwrap_or(IMPLIED_CONTEXT_TOKENS) != context_tokens {
                let body = format!("{BODY_PREFIX}{context_tokens}").into();
                if let Err(error) = self.publish_record(
                    MemberTopic::Evidence,
                    CONTEXT_SIZE_SLOT,
                    body,
                    Urgency::Normal,
                ) {
                    tracing::warn!(%error, "cannot publish the context size");
                }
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
        let sizes = self.collect_context_sizes();
        let get_size = |id| sizes.get(&id).copied().unwrap_or(IMPLIED_CONTEXT_TOKENS);
        (self.get_members().iter())
            .map(|member| (member.clone(), get_size(member.id)))
            .collect()
    }

    fn collect_context_sizes(&self) -> BTreeMap<NodeId, usize> {
        let records = self.get_records(MemberTopic::Evidence).into_iter();
        records
            .filter_map(|record| {
                let text = str::from_utf8(&record.body)
                    .ok()?
                    .strip_prefix(BODY_PREFIX)?;
                Some((record.signer, text.parse().ok()?))
            })
            .collect()
    }
}
