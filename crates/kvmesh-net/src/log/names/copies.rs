//! Deletes this box's copies of a former mesh's names as those return, and exports the others.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use kvmesh_core::identity::NodeId;
use kvmesh_log::names::{NamedTemplate, has_tagged_entry, is_name_removed};
use kvmesh_log::{Entry, NameHash, roster};
use kvmesh_platform::retry_until_success;
use tokio::time::{Instant, timeout};

use super::export::{export_template, remove_export};
use super::former_keys::may_be_same_building;
use super::former_log::{NamingCopy, OwnLog};
use super::{FormerKeySource, FormerKeys, Names};

/// The uptime after which a box deletes its copies, and stops asking for those of others.
pub(super) const COPY_LIFETIME: Duration = Duration::from_secs(30 * 24 * 3600);
const POLL_INTERVAL: Duration = Duration::from_secs(60);

/// Each has the author and the tag of a copy.
type Tags = BTreeSet<(NodeId, u32)>;

impl Names {
    /// `logs` are this box's, of the meshes that the copies are from.
    pub(super) async fn maintain_copies(&self, logs: &[OwnLog], key_source: &FormerKeySource) {
        let (disk, deadline) = (&*self.platform().disk, Instant::now() + COPY_LIFETIME);
        let list_tags = || NamingCopy::list_tags(disk);
        let mut tags = retry_until_success("list the former names", list_tags).await;
        let (mut exported_tags, mut changes) = (Tags::new(), self.log().subscribe());
        let has_closure = || !self.log().read(roster::list_ids).is_empty();
        let (mut is_closed, mut is_expired) = (false, false);
        while !tags.is_empty() && !is_expired {
            let wait_for_closure = async {
                while is_closed || !has_closure() {
                    _ = changes.changed().await;
                }
            };
            _ = timeout(POLL_INTERVAL, wait_for_closure).await;
            (is_closed, is_expired) = (has_closure(), Instant::now() >= deadline);
            let members = key_source();
            // Otherwise a text would outlast its withdrawal.
            let returned_tags = self.select_returned_tags(&tags, &members);
            let remove_copies = || self.remove_copies(&returned_tags, logs);
            retry_until_success("delete a former name", remove_copies).await;
            tags.retain(|tag| !returned_tags.contains(tag));

            // Until a closure, every author may yet enrol. One that has enrolled can still fail.
            let is_orphaned = |(author, _): &&(NodeId, u32)| {
                is_expired || (is_closed && !members.values().any(|keys| keys.contains_id(author)))
            };
            let orphaned_tags = tags.difference(&exported_tags).filter(is_orphaned);
            let orphaned_tags = Tags::from_iter(orphaned_tags.copied());
            if !orphaned_tags.is_empty()
                && (logs.iter()).any(|log| may_be_same_building(&log.member_ids, &members))
            {
                let export_copies = || self.export_copies(&orphaned_tags, logs);
                retry_until_success("export a former name", export_copies).await;
                exported_tags.extend(orphaned_tags);
            }
        }
        retry_until_success("delete the former names", || NamingCopy::remove_files(disk)).await;
    }

    /// Returns those of `tags` that their authors have signed or withdrawn in this mesh.
    fn select_returned_tags(&self, tags: &Tags, members: &BTreeMap<NodeId, FormerKeys>) -> Tags {
        let mut returned_tags = Tags::new();
        for (&id, keys) in members {
            let is_returned = |(author, tag): &&(NodeId, u32)| {
                (self.log()).read(|register| has_tagged_entry(register, id, *tag))
                    && keys.proves_former_id(id, *author)
            };
            for &(author, _) in keys.get_signatures() {
                let author_tags = tags.range((author, 0)..=(author, u32::MAX));
                returned_tags.extend(author_tags.filter(is_returned));
            }
        }
        returned_tags
    }

    async fn remove_copies(&self, tags: &Tags, logs: &[OwnLog]) -> io::Result<()> {
        let disk = &*self.platform().disk;
        for path in list_paths(tags) {
            for template in self.read_templates(&path, tags, logs).await? {
                remove_export(disk, &template).await?;
            }
            NamingCopy::remove_copies(disk, &path, tags).await?;
        }
        Ok(())
    }

    async fn export_copies(&self, tags: &Tags, logs: &[OwnLog]) -> io::Result<()> {
        for path in list_paths(tags) {
            for template in self.read_templates(&path, tags, logs).await? {
                let name = NameHash::compute(template.name());
                if !self.log().read(|register| is_name_removed(register, name)) {
                    export_template(&*self.platform().disk, &template).await?;
                }
            }
        }
        tracing::warn!(
            name_count = tags.len(),
            "former-names/ has the texts of names whose boxes have not returned; `kvmesh template name` restores each"
        );
        Ok(())
    }

    /// Returns the copies with `tags` in the file at `path`.
    async fn read_templates(
        &self,
        path: &str,
        tags: &Tags,
        logs: &[OwnLog],
    ) -> io::Result<Vec<NamedTemplate>> {
        let mut copies = NamingCopy::load_file(&*self.platform().disk, path).await?;
        copies.retain(|copy| tags.contains(&(copy.author, copy.tag)));
        let decode_copy = |copy: &NamingCopy| {
            logs.iter().find_map(|log| {
                let naming =
                    Entry::verify_with_blob(&log.operator, &copy.encoded_entry, &copy.blob);
                NamedTemplate::decode(&log.operator, &*naming.ok()?, &copy.blob)
            })
        };
        Ok(copies.iter().filter_map(decode_copy).collect())
    }
}

fn list_paths(tags: &Tags) -> BTreeSet<String> {
    let authors = tags.iter().map(|(author, _)| *author);
    authors.map(NamingCopy::format_path).collect()
}
