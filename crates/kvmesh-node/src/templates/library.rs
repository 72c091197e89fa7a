//! The texts and certificates that this box can serve, one small file per template.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::attestation::Certificate;
use kvmesh_core::identity::NodeId;
use kvmesh_core::key::{BlockId, BlockKey, KeyHash};
use kvmesh_core::template::{TemplateId, TemplateText, TemplateVersion};
use kvmesh_platform::{Disk, HeaderOrder, StateFile};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

/// Texts and certificates of templates, relative to the data directory.
pub const TEMPLATE_DIRECTORY: &str = "templates";
/// About 3,000 typical templates.
const MAX_LIBRARY_BYTES: usize = 16 << 20;
const ENTRY_OVERHEAD_BYTES: usize = 1024;
/// For a template without a stored block. Spans the daily cycle of use.
const UNUSED_LIFETIME_S: f64 = 2.0 * 86_400.0;
/// Lets a template's text and its signatures share one write.
const WRITE_DELAY: Duration = Duration::from_secs(3);

#[derive(Clone, Default, Serialize, Deserialize)]
struct Entry {
    /// `None` once the resident has withdrawn it. The box then neither serves nor copies it.
    text: Option<Arc<TemplateText>>,
    is_marked_here: bool,
    /// With the anchor of the version that it covers.
    certificate: Option<(KeyHash, Certificate)>,
    used_at_s: f64,
}

#[derive(Default)]
struct State {
    entries: BTreeMap<TemplateId, Entry>,
    unsaved_ids: BTreeSet<TemplateId>,
}

#[derive(Default)]
pub struct Library {
    state: Mutex<State>,
    changed: Notify,
    loaded: CancellationToken,
    writer: tokio::sync::Mutex<()>,
}

impl Library {
    /// Calls `change` on the entry, which returns whether the file must be written again.
    fn update_entry(&self, id: TemplateId, change: impl FnOnce(&mut Option<Entry>) -> bool) {
        let mut state = self.state.lock();
        let mut entry = state.entries.remove(&id);
        if change(&mut entry) {
            state.unsaved_ids.insert(id);
            self.changed.notify_one();
        }
        state.entries.extend(entry.map(|entry| (id, entry)));
    }

    /// Only a prompt of this box, which `is_marked_here` stands for, undoes a withdrawal.
    pub fn insert_text(
        &self,
        id: TemplateId,
        text: &Arc<TemplateText>,
        is_marked_here: bool,
        now_s: f64,
    ) {
        self.update_entry(id, |entry| {
            if !is_marked_here && entry.as_ref().is_some_and(|entry| entry.text.is_none()) {
                return false;
            }
            let entry = entry.get_or_insert_default();
            (entry.text, entry.used_at_s) = (Some(text.clone()), now_s);
            is_marked_here && !std::mem::replace(&mut entry.is_marked_here, true)
        });
    }

    pub fn get_text(&self, id: &TemplateId) -> Option<Arc<TemplateText>> {
        self.state.lock().entries.get(id)?.text.clone()
    }

    pub fn is_withdrawn(&self, id: &TemplateId) -> bool {
        (self.state.lock().entries.get(id)).is_some_and(|entry| entry.text.is_none())
    }

    pub fn list_marked_texts(&self) -> Vec<(TemplateId, Arc<TemplateText>)> {
        (self.state.lock().entries.iter())
            .filter(|(_, entry)| entry.is_marked_here)
            .filter_map(|(id, entry)| Some((*id, entry.text.clone()?)))
            .collect()
    }

    /// Also withdraws the IDs that `whole_text` had before its base was published or edited.
    pub fn withdraw_text(&self, id: TemplateId, whole_text: &str) {
        let mut texts = self.list_marked_texts();
        texts.retain(|(_, text)| {
            (whole_text.strip_suffix(&text.suffix))
                .is_some_and(|prefix| prefix.is_empty() == text.base_name.is_none())
        });
        for id in texts.into_iter().map(|(id, _)| id).chain([id]) {
            self.update_entry(id, |entry| {
                *entry = Some(Entry::default());
                true
            });
        }
    }

    pub fn has_certificate(&self, version: TemplateVersion) -> bool {
        let state = self.state.lock();
        let certificate = state
            .entries
            .get(&version.id)
            .and_then(|entry| entry.certificate.as_ref());
        certificate.is_some_and(|(anchor, _)| *anchor == version.anchor)
    }

    pub fn get_certificate(&self, version: TemplateVersion) -> Option<Certificate> {
        let state = self.state.lock();
        let (anchor, certificate) = state.entries.get(&version.id)?.certificate.as_ref()?;
        (*anchor == version.anchor).then(|| certificate.clone())
    }

    /// Keeps the earlier attestations of the same state. Does nothing without the template's text.
    pub fn insert_certificate(
        &self,
        version: TemplateVersion,
        mut certificate: Certificate,
        preferred_signers: &[NodeId],
    ) {
        self.update_entry(version.id, |entry| {
            let Some(entry) = entry.as_mut().filter(|entry| entry.text.is_some()) else {
                return false;
            };
            if let Some((_, earlier)) = &entry.certificate
                && earlier.digests() == certificate.digests()
            {
                let added = std::mem::replace(&mut certificate, earlier.clone());
                certificate.add_attestations(added.attestations(), preferred_signers);
            }
            let earlier = entry.certificate.replace((version.anchor, certificate));
            earlier != entry.certificate
        });
    }

    /// The certificates that cover block `id`, with their anchors.
    pub fn list_certificates(&self, id: &BlockId) -> Vec<(KeyHash, Certificate)> {
        (self.state.lock().entries.values())
            .filter_map(|entry| entry.certificate.as_ref())
            .filter(|(_, certificate)| certificate.get_digest(id).is_some())
            .cloned()
            .collect()
    }

    /// Forgets unused templates without a stored block, and then the oldest beyond the size limit.
    pub fn remove_expired(&self, now_s: f64, is_stored: impl Fn(&BlockKey) -> bool) {
        let mut ranked: Vec<_> = (self.state.lock().entries.iter())
            .map(|(id, entry)| {
                let has_stored_block = entry.certificate.iter().any(|(anchor, certificate)| {
                    let keys = certificate.digests().iter().map(|(key, _)| key);
                    (keys.skip_while(|key| key.to_key_hash() != *anchor)).any(&is_stored)
                });
                let text_bytes = entry.text.as_ref().map_or(0, |text| text.suffix.len());
                let rank = (
                    entry.text.is_none(),
                    has_stored_block,
                    entry.used_at_s as u64,
                );
                (rank, *id, ENTRY_OVERHEAD_BYTES + text_bytes)
            })
            .collect();
        ranked.sort_unstable();
        let mut total_bytes = 0;
        for ((is_withdrawn, has_stored_block, used_at_s), id, bytes) in ranked.into_iter().rev() {
            total_bytes += bytes;
            let is_recent = now_s - (used_at_s as f64) < UNUSED_LIFETIME_S;
            if total_bytes > MAX_LIBRARY_BYTES || !(is_withdrawn || has_stored_block || is_recent) {
                self.update_entry(id, |entry| entry.take().is_some());
            }
        }
    }

    pub async fn wait_until_loaded(&self) {
        self.loaded.cancelled().await;
    }

    /// Loads the files, which a start does not wait for, and then writes each change.
    pub async fn run_storage(&self, disk: &dyn Disk) {
        for file in disk.list(TEMPLATE_DIRECTORY).await.unwrap_or_default() {
            let path = format!("{TEMPLATE_DIRECTORY}/{}", file.name);
            match (file.name.parse(), open_file(&path).try_load(disk).await) {
                (Ok(id), Ok(Some(stored))) => self.merge_stored_entry(id, stored),
                (Ok(_), Err(error)) => tracing::warn!("cannot read {path}: {error}"),
                _ => drop(disk.remove(&path).await),
            }
        }
        self.loaded.cancel();
        loop {
            self.changed.notified().await;
            tokio::time::sleep(WRITE_DELAY).await;
            self.save_changes(disk).await;
        }
    }

    fn merge_stored_entry(&self, id: TemplateId, stored: Entry) {
        self.update_entry(id, |entry| {
            let entry = entry.get_or_insert_with(|| stored.clone());
            if entry.text.is_some() && stored.text.is_none() && !entry.is_marked_here {
                *entry = stored;
            } else if entry.text.is_some() {
                entry.is_marked_here |= stored.is_marked_here;
                entry.certificate = entry.certificate.take().or(stored.certificate);
            }
            false
        });
    }

    /// Returns whether all changes are durable. The next call repeats the others.
    pub async fn save_changes(&self, disk: &dyn Disk) -> bool {
        self.wait_until_loaded().await;
        let _writer = self.writer.lock().await;
        let ids = std::mem::take(&mut self.state.lock().unsaved_ids);
        let mut is_saved = true;
        for id in ids {
            let path = format!("{TEMPLATE_DIRECTORY}/{id}");
            let entry = self.state.lock().entries.get(&id).cloned();
            let Some(entry) = entry else {
                let result = disk.remove(&path).await;
                if result.is_err_and(|error| error.kind() != std::io::ErrorKind::NotFound) {
                    self.state.lock().unsaved_ids.insert(id);
                }
                continue;
            };
            if let Err(error) = open_file(&path).save(disk, &entry).await {
                tracing::warn!("cannot save {path}: {error}");
                self.state.lock().unsaved_ids.insert(id);
                is_saved = false;
            }
        }
        is_saved
    }
}

fn open_file(path: &str) -> StateFile<'_> {
    StateFile {
        path,
        header_order: HeaderOrder::ChecksumFirst,
        max_read_count: 3,
    }
}

#[test]
fn failed_removal_of_an_expired_text_is_repeated() {
    use kvmesh_sim::{DiskFaults, SimDisk, run_simulation};

    run_simulation(async {
        let (library, disk) = (Library::default(), SimDisk::new(0));
        library.loaded.cancel();
        let text = Arc::new(TemplateText {
            base_name: None,
            suffix: "text".into(),
        });
        library.insert_text(kvmesh_core::digest::Digest([1; 32]), &text, true, 0.0);
        assert!(library.save_changes(&disk).await);
        library.remove_expired(UNUSED_LIFETIME_S, |_| false);
        for (write_error_share, expected_file_count) in [(1.0, 1), (0.0, 0)] {
            disk.set_faults(DiskFaults {
                write_error_share,
                ..DiskFaults::default()
            });
            library.save_changes(&disk).await;
            assert_eq!(
                disk.list_paths(TEMPLATE_DIRECTORY).len(),
                expected_file_count
            );
        }
    });
}
