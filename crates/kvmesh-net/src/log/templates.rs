//! The published templates and client profiles. Only the texts in effect and the staged ones are in memory.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::identity::NodeId;
use kvmesh_log::client_profiles::{PublishedProfile, list_available_profiles};
use kvmesh_log::quorum::Goal;
use kvmesh_log::sync::IdRange;
use kvmesh_log::templates::{PublishedTemplate, TemplateEntries, list_template_names};
use kvmesh_log::zones::Zone;
use kvmesh_log::{BlobRef, Entry, Key, NameHash, Register, TextBlob};
use kvmesh_platform::ReadPriority;
use tokio::time::timeout;

use super::QuorumOptions;
use super::calls::CallPolicy;
use super::handle::Log;
use super::task_state::TemplateTexts;

/// After a read error. A peer's copy may arrive earlier.
const READ_RETRY_INTERVAL: Duration = Duration::from_secs(5);
const TEXT_CHECK_TIMEOUT: Duration = Duration::from_secs(10);

fn get_text_ref(entry: &Entry) -> Option<BlobRef> {
    entry.body().value.get_text_ref()
}

impl Log {
    /// In name order. A template whose new text is not loaded yet has its previous one.
    pub fn get_published_templates(&self) -> Vec<PublishedTemplate> {
        let mut templates: Vec<_> = self.read(|register| {
            let names = list_template_names(register).into_iter();
            names
                .filter_map(|name| self.assemble_template(register, name))
                .collect()
        });
        templates.sort_by(|left, right| left.name.cmp(&right.name));
        templates
            .iter_mut()
            .for_each(|template| self.select_origins(template));
        templates
    }

    /// Returns `None` if the template `name` is removed, or this box has none of its texts.
    pub fn get_published_template(&self, name: &str) -> Option<PublishedTemplate> {
        let mut template =
            self.read(|register| self.assemble_template(register, NameHash::compute(name)))?;
        self.select_origins(&mut template);
        Some(template)
    }

    /// Returns the blob of the entry in effect for `name`, if its text is not loaded. Unless
    /// [`Self::has_blob`] is false or the read fails, [`Self::load_templates`] ends that state.
    pub fn get_pending_text(&self, name: &str) -> Option<BlobRef> {
        let key = Key::Template(NameHash::compute(name));
        self.read(|register| self.get_pending_blob(register.get_effective(&key)?))
    }

    /// Returns whether a read quorum lacks `blob`, so that no entry of it was confirmed before the call.
    pub(crate) async fn is_text_unconfirmed(&self, blob: BlobRef) -> bool {
        let _guard = self.inner.template_texts.check_lock.lock().await;
        let check_member = |peer| async move {
            if peer != self.local_id() {
                let request =
                    self.request_listing(peer, IdRange::default(), CallPolicy::BACKGROUND_READ);
                let summary = request.await?.response.summary;
                self.handle_summary(peer, &summary);
                summary.lists_as_missing(&blob).then_some(())?;
            }
            self.merge_in_background(peer).await
        };
        let options = QuorumOptions {
            is_urgent: false,
            ..QuorumOptions::new(Goal::Read, TEXT_CHECK_TIMEOUT)
        };
        self.get_active_sets().is_usable() && self.reach_quorum(options, check_member).await.is_ok()
    }

    /// Like [`Self::get_pending_text`], for any client profile.
    pub fn get_pending_profile(&self) -> Option<BlobRef> {
        self.read(|register| {
            let mut entries = list_available_profiles(register, |_| true).into_iter();
            entries.find_map(|entry| self.get_pending_blob(entry))
        })
    }

    fn get_pending_blob(&self, entry: &Entry) -> Option<BlobRef> {
        let texts = self.inner.template_texts.texts.lock();
        let is_loaded = texts.contains_key(&get_text_ref(entry)?);
        entry.blob().filter(|_| !is_loaded)
    }

    /// In name order. A profile whose new text is not loaded yet has its previous one.
    pub fn get_client_profiles(&self) -> Vec<PublishedProfile> {
        let mut profiles: Vec<_> = self.read(|register| {
            let texts = self.inner.template_texts.texts.lock();
            let find_text = |entry: &Entry| texts.get(&get_text_ref(entry)?);
            (list_available_profiles(register, |entry| find_text(entry).is_some()).into_iter())
                .filter_map(|entry| Some(PublishedProfile::new(entry, find_text(entry)?.clone())))
                .collect()
        });
        profiles.sort_by(|left, right| left.name.cmp(&right.name));
        profiles
    }

    fn assemble_template(&self, register: &Register, name: NameHash) -> Option<PublishedTemplate> {
        let texts = self.inner.template_texts.texts.lock();
        let find_text = |entry: &Entry| texts.get(&get_text_ref(entry)?);
        let entries =
            TemplateEntries::select_available(register, name, |entry| find_text(entry).is_some());
        let [text, staged_text] =
            [entries.text, entries.staged_text].map(|entry| find_text(entry?));
        entries.assemble_template(text, staged_text)
    }

    /// The gateways of this zone stand in for a box of another, through which the edit was made.
    fn select_origins(&self, template: &mut PublishedTemplate) {
        let origins = &mut template.trusted_boxes;
        if let Some(zone) = self.read(|register| Zone::from_register(register, self.zone())) {
            let members = self.directory().list_members();
            let is_member =
                |id: &NodeId| members.binary_search_by_key(id, |member| member.id).is_ok();
            if !origins.first().is_some_and(is_member) {
                origins.retain(|id| !zone.has_gateway(id));
                origins.splice(..0, zone.iter_gateway_ids());
            }
            origins.retain(is_member);
        }
        origins.retain(|id| !self.directory().is_revoked(id));
    }

    /// Reads the texts of the current entries from flash, and frees the replaced ones. Returns false
    /// if a read has failed. The future may be dropped.
    pub async fn load_templates(&self) -> bool {
        self.load_texts(ReadPriority::Prompt).await
    }

    async fn load_texts(&self, priority: ReadPriority) -> bool {
        let TemplateTexts {
            texts, load_lock, ..
        } = &self.inner.template_texts;
        let _guard = load_lock.lock().await;
        let mut failed_blobs = BTreeSet::new();
        loop {
            let mut entries = self.select_served_entries(&failed_blobs);
            let text_refs: BTreeSet<_> = entries
                .iter()
                .filter_map(|entry| get_text_ref(entry))
                .collect();
            entries.retain(|entry| {
                get_text_ref(entry).is_some_and(|text| !texts.lock().contains_key(&text))
            });
            if entries.is_empty() {
                texts.lock().retain(|text, _| text_refs.contains(text));
                return failed_blobs.is_empty();
            }
            for entry in entries {
                match (get_text_ref(&entry), self.read_text(&entry, priority).await) {
                    (Some(text_ref), Some(text)) => _ = texts.lock().insert(text_ref, text),
                    _ => failed_blobs.extend(entry.blob()),
                }
            }
        }
    }

    /// Returns the entries whose texts belong in memory, if all but `failed_blobs` can be read.
    fn select_served_entries(&self, failed_blobs: &BTreeSet<BlobRef>) -> Vec<Arc<Entry>> {
        let replica = self.lock_replica();
        let texts = self.inner.template_texts.texts.lock();
        let is_available = |entry: &Entry| {
            get_text_ref(entry).is_some_and(|text| texts.contains_key(&text))
                || entry
                    .blob()
                    .is_some_and(|blob| replica.has_blob(&blob) && !failed_blobs.contains(&blob))
        };
        list_template_names(&replica.register)
            .into_iter()
            .map(|name| TemplateEntries::select_available(&replica.register, name, is_available))
            .flat_map(|entries| [entries.text, entries.staged_text])
            .flatten()
            .chain(list_available_profiles(&replica.register, is_available))
            .cloned()
            .collect()
    }

    async fn read_text(&self, entry: &Entry, priority: ReadPriority) -> Option<TextBlob> {
        let result = self.read_blob_with_priority(&entry.blob()?, priority).await;
        let blob = result
            .inspect_err(|error| tracing::warn!(%error, "cannot read a template's text"))
            .ok()??;
        let result = entry.decode_text(&self.operator_key(), &blob);
        result
            .inspect_err(|error| tracing::warn!(%error, "cannot decode a template's text"))
            .ok()
    }

    /// Keeps the texts loaded, and calls `notify` after each change of the templates or profiles.
    pub(crate) async fn follow_templates(self, notify: impl Fn()) {
        let mut changes = self.subscribe();
        let mut previous_texts = Default::default();
        loop {
            // A read outside the disk's queues would be a third operation ahead of a prompt's.
            let is_complete = self.load_texts(ReadPriority::Upload).await;
            let texts = (self.get_published_templates(), self.get_client_profiles());
            if texts != previous_texts {
                previous_texts = texts;
                notify();
            }
            if is_complete {
                _ = changes.changed().await;
            } else {
                _ = timeout(READ_RETRY_INTERVAL, changes.changed()).await;
            }
        }
    }
}
