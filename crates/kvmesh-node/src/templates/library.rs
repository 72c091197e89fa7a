//! The texts and certificates that this box can serve, one small file per template.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use kvmesh_core::attestation::Certificate;
use kvmesh_core::codec::deserialize_trailing_field;
use kvmesh_core::digest::{Digest, Fingerprint};
use kvmesh_core::identity::NodeId;
use kvmesh_core::key::{BlockId, BlockKey, KeyHash};
use kvmesh_core::template::{TemplateId, TemplateText, TemplateVersion};
use kvmesh_platform::{Disk, HeaderOrder, StateFile};
use parking_lot::Mutex;
use serde::ser::SerializeTuple;
use serde::{Deserialize, Serialize, Serializer};
use tokio::sync::{Notify, mpsc};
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
/// Reads that queue at once. A single one would alternate with the verification of whole blocks.
const READ_WINDOW_SIZE: usize = 256;
/// After a failed read or write.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// Each failed write is logged.
const MAX_WRITE_RETRY_INTERVAL: Duration = Duration::from_secs(300);

/// The accepted signers of each fetched block, by its key and payload digest.
pub type FetchedDigests = BTreeMap<(BlockKey, Digest), BTreeSet<NodeId>>;

#[derive(Clone, Default, Deserialize)]
struct Entry {
    /// `None` once the resident has withdrawn it. The box then neither serves nor copies it.
    text: Option<Arc<TemplateText>>,
    is_marked_here: bool,
    /// With the anchor of the version that it covers.
    certificate: Option<(KeyHash, Certificate)>,
    used_at_s: f64,
    /// For a registered text or one with a base: the ID, without a base, of the text that was marked last.
    /// It identifies that text after an edit of the base. Files of 0.6.0 end before this field.
    #[serde(deserialize_with = "deserialize_trailing_field")]
    whole_text_id: Option<TemplateId>,
    /// Whether the resident's registration marked it. Implies `whole_text_id`.
    #[serde(deserialize_with = "deserialize_trailing_field")]
    is_registered: bool,
    /// Those that await an audit. Their certificate may be that of another template with the same prefix.
    #[serde(deserialize_with = "deserialize_trailing_field")]
    fetched_digests: FetchedDigests,
}

impl Entry {
    fn is_uncertified(&self) -> bool {
        self.text.is_some() && self.certificate.is_none()
    }

    fn merge_fetched_digests(&mut self, digests: FetchedDigests) {
        for (block, signers) in digests {
            (self.fetched_digests.entry(block).or_default()).extend(signers);
        }
    }
}

/// Omits the trailing fields that have their defaults, so that earlier releases can read the file.
impl Serialize for Entry {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let has_digests = !self.fetched_digests.is_empty();
        let has_registration = has_digests || self.is_registered;
        let has_whole_text_id = has_registration || self.whole_text_id.is_some();
        let trailing_count = [has_whole_text_id, has_registration, has_digests].map(usize::from);
        let mut fields = serializer.serialize_tuple(4 + trailing_count.iter().sum::<usize>())?;
        fields.serialize_element(&self.text)?;
        fields.serialize_element(&self.is_marked_here)?;
        fields.serialize_element(&self.certificate)?;
        fields.serialize_element(&self.used_at_s)?;
        if has_whole_text_id {
            fields.serialize_element(&self.whole_text_id)?;
        }
        if has_registration {
            fields.serialize_element(&self.is_registered)?;
        }
        if has_digests {
            fields.serialize_element(&self.fetched_digests)?;
        }
        fields.end()
    }
}

#[derive(Default)]
struct State {
    entries: BTreeMap<TemplateId, Entry>,
    unsaved_ids: BTreeSet<TemplateId>,
    /// The entries whose `is_marked_here` is not on flash yet.
    unsaved_mark_ids: BTreeSet<TemplateId>,
    /// The files that are not read yet. `None` until the directory is listed.
    unread_ids: Option<BTreeSet<TemplateId>>,
    /// The withdrawals while files are unread. Only its text identifies an entry of another fingerprint.
    unmatched_withdrawals: BTreeMap<TemplateId, (Fingerprint, String)>,
    subscriber: Option<mpsc::UnboundedSender<TemplateId>>,
}

impl State {
    fn notify_subscriber(&self, id: TemplateId) {
        if let Some(subscriber) = &self.subscriber {
            let _ = subscriber.send(id);
        }
    }

    fn is_withdrawn(&self, id: &TemplateId) -> bool {
        (self.entries.get(id)).is_some_and(|entry| entry.text.is_none())
    }

    fn is_unread(&self, id: &TemplateId) -> bool {
        self.unread_ids.as_ref().is_none_or(|ids| ids.contains(id))
    }
}

#[derive(Default)]
pub struct Library {
    state: Mutex<State>,
    changed: Notify,
    text_marked: Notify,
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
            state.notify_subscriber(id);
            self.changed.notify_one();
        }
        if entry.as_ref().is_none_or(|entry| !entry.is_marked_here) {
            state.unsaved_mark_ids.remove(&id);
        }
        state.entries.extend(entry.map(|entry| (id, entry)));
    }

    /// Yields every template, and then each whose certificate may have changed. Call this once.
    pub fn subscribe(&self) -> mpsc::UnboundedReceiver<TemplateId> {
        let (mut state, (sender, receiver)) = (self.state.lock(), mpsc::unbounded_channel());
        state.subscriber = Some(sender);
        (state.entries.keys()).for_each(|id| state.notify_subscriber(*id));
        receiver
    }

    /// Keeps a text that is published, or that another box has shared. Does nothing after a withdrawal.
    pub fn insert_text(&self, id: TemplateId, text: &Arc<TemplateText>, now_s: f64) {
        self.update_entry(id, |entry| {
            if entry.as_ref().is_none_or(|entry| entry.text.is_some()) {
                let entry = entry.get_or_insert_default();
                (entry.text, entry.used_at_s) = (Some(text.clone()), now_s);
            }
            false
        });
    }

    /// Writes the text `id` at once if it has no certificate. After a crash, only the text identifies its saved blocks.
    pub fn save_uncertified_text(&self, id: TemplateId) {
        self.update_entry(id, |entry| {
            let is_uncertified = entry.as_ref().is_some_and(Entry::is_uncertified);
            if is_uncertified {
                self.text_marked.notify_one();
            }
            is_uncertified
        });
    }

    pub fn list_uncertified_texts(&self) -> Vec<(TemplateId, Arc<TemplateText>)> {
        (self.state.lock().entries.iter())
            .filter(|(_, entry)| entry.is_uncertified())
            .filter_map(|(id, entry)| Some((*id, entry.text.clone()?)))
            .collect()
    }

    /// Keeps a text that a prompt of this box has marked, and undoes its withdrawal.
    /// `whole_text_id` is its ID without a base.
    pub fn mark_text(
        &self,
        id: TemplateId,
        whole_text_id: TemplateId,
        text: &Arc<TemplateText>,
        is_registered: bool,
        now_s: f64,
    ) {
        let mut withdrawn_entry = None;
        self.update_entry(whole_text_id, |entry| {
            withdrawn_entry = entry.take_if(|entry| entry.text.is_none());
            withdrawn_entry.is_some()
        });
        if !self.is_marked_here(&id) {
            self.state.lock().unsaved_mark_ids.insert(id);
            self.text_marked.notify_one();
        }
        self.update_entry(id, |entry| {
            let entry = entry.get_or_insert_default();
            entry.merge_fetched_digests(withdrawn_entry.unwrap_or_default().fetched_digests);
            let mark = (
                true,
                (whole_text_id != id || is_registered).then_some(whole_text_id),
                is_registered,
            );
            let has_changed = (
                entry.is_marked_here,
                entry.whole_text_id,
                entry.is_registered,
            ) != mark;
            (
                entry.is_marked_here,
                entry.whole_text_id,
                entry.is_registered,
            ) = mark;
            (entry.text, entry.used_at_s) = (Some(text.clone()), now_s);
            has_changed
        });
    }

    pub fn is_marked_here(&self, id: &TemplateId) -> bool {
        (self.state.lock().entries.get(id)).is_some_and(|entry| entry.is_marked_here)
    }

    /// Whether the entry `id` stems from `whole_text`, whose base may have been edited since. IDs
    /// identify it only if the entry is of the current `fingerprint`.
    pub fn is_marking_of(
        &self,
        id: &TemplateId,
        fingerprint: &Fingerprint,
        whole_text_id: TemplateId,
        whole_text: &str,
    ) -> bool {
        (self.state.lock().entries.get(id)).is_some_and(|entry| {
            let matches_text = |text: &Arc<TemplateText>| {
                (whole_text.strip_suffix(&text.suffix))
                    .is_some_and(|prefix| prefix.is_empty() == text.base_name.is_none())
                    && (entry.whole_text_id.is_none() || text.derive_id(fingerprint) != *id)
            };
            entry.whole_text_id == Some(whole_text_id)
                || entry.text.as_ref().is_some_and(matches_text)
        })
    }

    pub fn get_text(&self, id: &TemplateId) -> Option<Arc<TemplateText>> {
        self.state.lock().entries.get(id)?.text.clone()
    }

    /// A text leaves the box only if no unread file can withdraw it, and once a restart would list it.
    pub fn may_send_text(&self, id: &TemplateId) -> bool {
        let state = self.state.lock();
        let whole_text_id = state.entries.get(id).and_then(|entry| entry.whole_text_id);
        !(state.is_unread(id)
            || whole_text_id.is_some_and(|id| state.is_unread(&id) || state.is_withdrawn(&id))
            || state.unsaved_mark_ids.contains(id))
    }

    pub fn is_withdrawn(&self, id: &TemplateId) -> bool {
        self.state.lock().is_withdrawn(id)
    }

    pub fn list_marked_texts(&self) -> Vec<(TemplateId, Arc<TemplateText>)> {
        (self.state.lock().entries.iter())
            .filter(|(_, entry)| entry.is_marked_here)
            .filter_map(|(id, entry)| Some((*id, entry.text.clone()?)))
            .collect()
    }

    /// Withdraws `whole_text` under its current `id`, if it has one, and under the IDs that it had
    /// before its base was published or edited, or with another `fingerprint`.
    pub fn withdraw_text(
        &self,
        id: Option<TemplateId>,
        fingerprint: &Fingerprint,
        whole_text_id: TemplateId,
        whole_text: &str,
    ) {
        let mut state = self.state.lock();
        if (state.unread_ids.as_ref()).is_none_or(|ids| !ids.is_empty()) {
            (state.unmatched_withdrawals).insert(whole_text_id, (*fingerprint, whole_text.into()));
        }
        drop(state);
        let marked_ids = self.list_marked_texts().into_iter().map(|(id, _)| id);
        (marked_ids.filter(|id| self.is_marking_of(id, fingerprint, whole_text_id, whole_text)))
            .chain(id)
            .chain([whole_text_id])
            .for_each(|id| self.withdraw_entry(id));
    }

    /// The texts that a registration marked, except those whose whole text has one of `kept_ids`.
    pub fn list_unregistered_texts(
        &self,
        kept_ids: &[TemplateId],
    ) -> Vec<(TemplateId, Arc<TemplateText>)> {
        (self.state.lock().entries.iter())
            .filter(|(_, entry)| {
                entry.is_registered
                    && entry
                        .whole_text_id
                        .is_some_and(|id| !kept_ids.contains(&id))
            })
            .filter_map(|(id, entry)| Some((*id, entry.text.clone()?)))
            .collect()
    }

    pub fn withdraw_entry(&self, id: TemplateId) {
        self.update_entry(id, |entry| {
            *entry = Some(Entry {
                // Private blocks may rest on that state, and are used again if the text is marked again.
                fetched_digests: entry.take().unwrap_or_default().fetched_digests,
                ..Entry::default()
            });
            true
        });
    }

    /// Withdraws the marked texts whose files were unreadable when their whole text was withdrawn.
    fn propagate_withdrawals(&self) {
        let withdrawals = std::mem::take(&mut self.state.lock().unmatched_withdrawals);
        for (id, (fingerprint, text)) in withdrawals {
            if self.is_withdrawn(&id) {
                self.withdraw_text(None, &fingerprint, id, &text);
            }
        }
        let state = self.state.lock();
        let ids: Vec<_> = (state.entries.iter())
            .filter(|(_, entry)| {
                entry
                    .whole_text_id
                    .is_some_and(|id| state.is_withdrawn(&id))
            })
            .map(|(id, _)| *id)
            .collect();
        drop(state);
        ids.into_iter().for_each(|id| self.withdraw_entry(id));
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
        let (latest_version, certificate) = self.get_latest_certificate(version.id)?;
        (latest_version == version).then_some(certificate)
    }

    pub fn get_latest_certificate(&self, id: TemplateId) -> Option<(TemplateVersion, Certificate)> {
        let (anchor, certificate) = self.state.lock().entries.get(&id)?.certificate.clone()?;
        Some((TemplateVersion { id, anchor }, certificate))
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

    /// Calls `change` on the digests that were fetched for the template.
    pub fn update_fetched_digests(&self, id: TemplateId, change: impl FnOnce(&mut FetchedDigests)) {
        self.update_entry(id, |entry| {
            let Some(entry) = entry else {
                return false;
            };
            let earlier_digests = entry.fetched_digests.clone();
            change(&mut entry.fetched_digests);
            entry.fetched_digests != earlier_digests
        });
    }

    /// The signers of the unaudited fetches of block `key` whose digest is not `expected_digest`.
    pub fn list_contradicting_signers(
        &self,
        key: &BlockKey,
        expected_digest: Digest,
    ) -> BTreeSet<NodeId> {
        (self.state.lock().entries.values())
            .flat_map(|entry| &entry.fetched_digests)
            .filter(|((other_key, digest), _)| other_key == key && *digest != expected_digest)
            .flat_map(|(_, signers)| signers.iter().copied())
            .collect()
    }

    /// The templates whose fetched blocks await an audit.
    pub fn list_unaudited_texts(&self) -> Vec<(Arc<TemplateText>, FetchedDigests)> {
        (self.state.lock().entries.values())
            .filter(|entry| !entry.fetched_digests.is_empty())
            .filter_map(|entry| Some((entry.text.clone()?, entry.fetched_digests.clone())))
            .collect()
    }

    /// A template whose certificate covers block `id`, with its text.
    pub fn find_covering_template(
        &self,
        id: &BlockId,
    ) -> Option<(TemplateVersion, Arc<TemplateText>)> {
        self.state
            .lock()
            .entries
            .iter()
            .find_map(|(template_id, entry)| {
                let (anchor, certificate) = entry.certificate.as_ref()?;
                certificate.get_digest(id)?;
                Some((
                    TemplateVersion {
                        id: *template_id,
                        anchor: *anchor,
                    },
                    entry.text.clone()?,
                ))
            })
    }

    /// The templates whose certificates cover one of `keys`, with their texts and all covered keys.
    pub fn list_covering_templates(
        &self,
        keys: &BTreeSet<BlockKey>,
    ) -> Vec<(TemplateVersion, Arc<TemplateText>, Vec<BlockKey>)> {
        (self.state.lock().entries.iter())
            .filter_map(|(&id, entry)| {
                let &(anchor, ref certificate) = entry.certificate.as_ref()?;
                let covered_keys = certificate.digests().iter().map(|(key, _)| *key);
                covered_keys.clone().find(|key| keys.contains(key))?;
                let version = TemplateVersion { id, anchor };
                Some((version, entry.text.clone()?, covered_keys.collect()))
            })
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

    /// Loads the files, which a start does not wait for, and writes each change.
    pub async fn run_storage(&self, disk: &dyn Disk) {
        let load_files = async {
            while let Err(error) = self.load_unread_files(disk).await {
                if !self.loaded.is_cancelled() {
                    tracing::warn!("cannot read all of {TEMPLATE_DIRECTORY}; retrying: {error}");
                }
                self.loaded.cancel();
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
            self.loaded.cancel();
        };
        let save_files = async {
            loop {
                self.changed.notified().await;
                // A verifier is waiting for a newly marked text.
                let _ = tokio::time::timeout(WRITE_DELAY, self.text_marked.notified()).await;
                let mut interval = RETRY_INTERVAL;
                while !self.save_changes(disk).await {
                    let _ = tokio::time::timeout(interval, self.changed.notified()).await;
                    interval = (2 * interval).min(MAX_WRITE_RETRY_INTERVAL);
                }
            }
        };
        futures::join!(load_files, save_files);
    }

    /// Returns the last error, after trying every file.
    async fn load_unread_files(&self, disk: &dyn Disk) -> std::io::Result<()> {
        let mut invalid_names = Vec::new();
        if self.state.lock().unread_ids.is_none() {
            let mut ids = BTreeSet::new();
            for file in disk.list(TEMPLATE_DIRECTORY).await? {
                match file.name.parse() {
                    Ok(id) => drop(ids.insert(id)),
                    Err(_) => invalid_names.push(file.name),
                }
            }
            self.state.lock().unread_ids = Some(ids);
        }
        let ids = self.state.lock().unread_ids.clone();
        let mut result = Ok(());
        let load_file = |id| async move {
            let path = format!("{TEMPLATE_DIRECTORY}/{id}");
            (id, open_file(&path).try_load(disk).await)
        };
        let mut files = futures::stream::iter(ids.unwrap_or_default())
            .map(load_file)
            .buffer_unordered(READ_WINDOW_SIZE);
        while let Some((id, file)) = files.next().await {
            match file {
                Ok(Some(stored)) => self.merge_stored_entry(id, stored),
                // Replaces or removes the damaged file.
                Ok(None) => self.update_entry(id, |_| true),
                Err(error) => {
                    result = Err(error);
                    continue;
                }
            }
            self.state
                .lock()
                .unread_ids
                .get_or_insert_default()
                .remove(&id);
        }
        self.propagate_withdrawals();
        for name in invalid_names {
            // The temporary file of a save in progress has such a name too.
            let _writer = self.writer.lock().await;
            let _ = disk.remove(&format!("{TEMPLATE_DIRECTORY}/{name}")).await;
        }
        result
    }

    fn merge_stored_entry(&self, id: TemplateId, mut stored: Entry) {
        self.update_entry(id, |entry| {
            let stored_digests = std::mem::take(&mut stored.fetched_digests);
            let entry = entry.get_or_insert_with(|| stored.clone());
            if entry.text.is_some() && stored.text.is_none() && !entry.is_marked_here {
                stored.fetched_digests = std::mem::take(&mut entry.fetched_digests);
                *entry = stored;
            } else if entry.text.is_some() {
                entry.is_registered |= stored.is_registered && !entry.is_marked_here;
                entry.is_marked_here |= stored.is_marked_here;
                entry.whole_text_id = entry.whole_text_id.or(stored.whole_text_id);
                entry.certificate = entry.certificate.take().or(stored.certificate);
            }
            entry.merge_fetched_digests(stored_digests);
            false
        });
        self.state.lock().notify_subscriber(id);
    }

    /// Returns whether all changes are durable. The next call repeats the others.
    pub async fn save_changes(&self, disk: &dyn Disk) -> bool {
        let _writer = self.writer.lock().await;
        let ids = std::mem::take(&mut self.state.lock().unsaved_ids);
        let mut is_saved = true;
        for id in ids {
            if !self.save_entry(disk, id).await {
                self.state.lock().unsaved_ids.insert(id);
                is_saved = false;
            }
        }
        is_saved
    }

    pub fn has_unsaved_withdrawal(&self) -> bool {
        let state = self.state.lock();
        state.unsaved_ids.iter().any(|id| state.is_withdrawn(id))
    }

    /// Only a withdrawal overwrites a file that is not read yet.
    async fn save_entry(&self, disk: &dyn Disk, id: TemplateId) -> bool {
        let entry = {
            let state = self.state.lock();
            if state.is_unread(&id) && !state.is_withdrawn(&id) {
                return false;
            }
            state.entries.get(&id).cloned()
        };
        let path = format!("{TEMPLATE_DIRECTORY}/{id}");
        let Some(entry) = entry else {
            let result = disk.remove(&path).await;
            return !result.is_err_and(|error| error.kind() != std::io::ErrorKind::NotFound);
        };
        if let Err(error) = open_file(&path).save(disk, &entry).await {
            tracing::warn!("cannot save {path}: {error}");
            return false;
        }
        if entry.is_marked_here {
            self.state.lock().unsaved_mark_ids.remove(&id);
        }
        true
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
        library.load_unread_files(&disk).await.unwrap();
        let text = Arc::new(TemplateText {
            base_name: None,
            suffix: "text".into(),
        });
        let id = Digest([1; 32]);
        library.mark_text(id, id, &text, false, 0.0);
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

#[test]
fn entry_has_only_the_trailing_fields_that_it_needs() {
    use kvmesh_core::codec::{decode, encode};

    let mut entry = Entry::default();
    let released_fields = (None::<()>, false, None::<()>, 0.0);
    assert_eq!(encode(&entry), encode(&released_fields));
    (entry.whole_text_id, entry.is_registered) = (Some(Digest([1; 32])), true);
    let registered_fields = (released_fields, entry.whole_text_id, true);
    assert_eq!(encode(&entry), encode(&registered_fields));
    let block = (BlockKey::default(), Digest([2; 32]));
    let entry = Entry {
        fetched_digests: [(block, BTreeSet::new())].into(),
        ..Entry::default()
    };
    let copy: Entry = decode(&encode(&entry)).unwrap();
    assert_eq!(copy.fetched_digests, entry.fetched_digests);
}
