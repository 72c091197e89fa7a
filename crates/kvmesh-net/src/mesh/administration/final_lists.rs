//! Finishes a revocation whose command may be killed after its first step.
//!
//! The operator signs the final list of kept names in advance. The box publishes it only if its read
//! after the revocation's confirmation finds no further entry, so the list omits no confirmed name.

use std::sync::Arc;

use kvmesh_core::identity::NodeId;
use kvmesh_log::{Change, Entry, EntryId, Key, Register, Value};
use tokio::time::{sleep, timeout};

use super::POLL_INTERVAL;
use crate::log::QUORUM_TIMEOUT;
use crate::mesh::handle::Mesh;
use crate::operator::ChangeError;

struct PreparedList {
    author: NodeId,
    open_list: Arc<Entry>,
    final_list: Arc<Entry>,
    /// The entries of `author` that the operator had when it signed `final_list`.
    known_ids: Vec<EntryId>,
}

impl PreparedList {
    fn is_open(&self, register: &Register) -> bool {
        register.list_heads(&Key::KeptNames(self.author)) == [self.open_list.clone()]
    }

    fn is_complete(&self, register: &Register) -> bool {
        let mut entries = register.list_author_entries(self.author).into_iter();
        entries.all(|entry| self.known_ids.contains(&entry.id()))
    }
}

impl Mesh {
    /// `change` has a revocation, its open list and its final list. This call inserts none of them.
    pub(super) fn prepare_final_list(
        &self,
        change: Change,
        known_ids: Vec<EntryId>,
    ) -> Result<(), ChangeError> {
        let create_error =
            || ChangeError::create_refusal("change.entries must be an open list and its successor");
        let [open_list, final_list] =
            <[_; 2]>::try_from(change.entries).map_err(|_| create_error())?;
        let author = match (open_list.body().key, &open_list.body().value) {
            (Key::KeptNames(author), Value::AllEntries) if final_list.supersedes(&open_list) => {
                author
            }
            _ => return Err(create_error()),
        };
        let revocation = Change {
            records: change.records,
            ..Change::from(open_list.clone())
        };
        let list = PreparedList {
            author,
            open_list,
            final_list,
            known_ids,
        };
        let mesh = self.clone();
        self.inner.replica.platform.spawn(async move {
            if let Err(error) = mesh.publish_final_list(&revocation, list).await {
                tracing::warn!(%error, "cannot close a revoked box's list of named templates");
            }
        });
        Ok(())
    }

    async fn publish_final_list(
        &self,
        revocation: &Change,
        list: PreparedList,
    ) -> Result<(), ChangeError> {
        let log = self.log();
        let submission = async {
            while !(self.is_revoked(&list.author) && log.read(|register| list.is_open(register))) {
                sleep(POLL_INTERVAL).await;
            }
        };
        if timeout(QUORUM_TIMEOUT, submission).await.is_err() {
            return Ok(());
        }
        // The command's own confirmation ends with its connection.
        self.confirm_change(revocation, None).await?;
        self.read_for_command(QUORUM_TIMEOUT, &[list.author])
            .await?;
        if log.read(|register| list.is_open(register) && list.is_complete(register)) {
            self.append_entries(&list.final_list.into()).await?;
        }
        Ok(())
    }
}
