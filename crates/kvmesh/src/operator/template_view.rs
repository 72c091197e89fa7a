//! The published templates as a box has them: the texts in effect and staged, and the earlier ones.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, anyhow};
use bytes::Bytes;
use kvmesh_core::identity::PublicKey;
use kvmesh_log::templates::{
    HistoryError, PublishedTemplate, RevisionId, TemplateEntries, TemplateHistory,
    list_template_names,
};
use kvmesh_log::{BlobRef, Entry, Key, NameHash, Register, TextBlob};

type BlobReader<'a> = Box<dyn Fn(&BlobRef) -> anyhow::Result<Option<Bytes>> + 'a>;

/// The entries of a box. Their texts are fetched when they are first needed.
pub struct TemplateSource<'a> {
    pub register: Register,
    operator: PublicKey,
    read_blob: BlobReader<'a>,
    /// `None` for a blob that the box lacks.
    blobs: RefCell<BTreeMap<BlobRef, Option<Bytes>>>,
}

impl<'a> TemplateSource<'a> {
    pub fn new(
        register: Register,
        operator: PublicKey,
        read_blob: impl Fn(&BlobRef) -> anyhow::Result<Option<Bytes>> + 'a,
    ) -> Self {
        Self {
            register,
            operator,
            read_blob: Box::new(read_blob),
            blobs: RefCell::default(),
        }
    }

    /// Returns `None` if `entry` has no blob, or the box lacks it.
    pub fn fetch_blob(&self, entry: &Entry) -> anyhow::Result<Option<Bytes>> {
        let Some(blob) = entry.blob() else {
            return Ok(None);
        };
        let mut blobs = self.blobs.borrow_mut();
        if let Some(bytes) = blobs.get(&blob) {
            return Ok(bytes.clone());
        }
        let bytes = (self.read_blob)(&blob)?;
        blobs.insert(blob, bytes.clone());
        Ok(bytes)
    }

    /// Returns `None` if the box lacks the text of `entry`.
    fn fetch_text(&self, entry: &Entry) -> anyhow::Result<Option<TextBlob>> {
        let blob = self.fetch_blob(entry)?;
        Ok(blob
            .map(|blob| entry.decode_text(&self.operator, &blob))
            .transpose()?)
    }

    /// Returns the template as the box serves it: with an earlier text while it lacks the current one.
    fn fetch_template(&self, name: NameHash) -> anyhow::Result<Option<PublishedTemplate>> {
        let may_have_blob = |entry: &Entry| {
            let blobs = self.blobs.borrow();
            entry
                .blob()
                .is_some_and(|blob| blobs.get(&blob) != Some(&None))
        };
        loop {
            let entries = TemplateEntries::select_available(&self.register, name, may_have_blob);
            let fetch_text =
                |entry: Option<&Arc<Entry>>| entry.map_or(Ok(None), |entry| self.fetch_text(entry));
            let (text, staged_text) = (fetch_text(entries.text)?, fetch_text(entries.staged_text)?);
            if entries
                .text
                .into_iter()
                .chain(entries.staged_text)
                .all(|entry| may_have_blob(entry))
            {
                return Ok(entries.assemble_template(text.as_ref(), staged_text.as_ref()));
            }
        }
    }

    /// Returns the templates that are not removed, in name order.
    pub fn fetch_templates(&self) -> anyhow::Result<Vec<PublishedTemplate>> {
        let mut templates = Vec::new();
        for name in list_template_names(&self.register) {
            templates.extend(self.fetch_template(name)?);
        }
        templates.sort_by(|left, right| left.name.cmp(&right.name));
        Ok(templates)
    }

    /// Returns the version of each removed template, by name. Only an earlier text has that name.
    pub fn fetch_removed_versions(&self) -> anyhow::Result<BTreeMap<String, u64>> {
        let mut versions = BTreeMap::new();
        for name in list_template_names(&self.register) {
            let history = TemplateHistory::new(&self.register, name);
            let revisions = history.revisions().iter().rev();
            let mut entries =
                revisions.filter_map(|revision| revision.text.or(revision.staged_text));
            if history.current.is_empty()
                && let Some(text) = entries.find_map(|entry| self.fetch_text(entry).transpose())
            {
                versions.insert(text?.name, history.current.version);
            }
        }
        Ok(versions)
    }

    pub fn get_history(&self, name: &str) -> TemplateHistory<'_> {
        TemplateHistory::new(&self.register, NameHash::compute(name))
    }

    pub fn fetch_view<'b>(&'b self, name: &'b str) -> anyhow::Result<TemplateView<'b>> {
        Ok(TemplateView {
            name,
            source: self,
            history: self.get_history(name),
            template: self.fetch_template(NameHash::compute(name))?,
        })
    }
}

pub struct TemplateView<'a> {
    pub name: &'a str,
    pub source: &'a TemplateSource<'a>,
    pub history: TemplateHistory<'a>,
    /// What the box serves. It differs from `history.current` while the box lacks a text.
    pub template: Option<PublishedTemplate>,
}

impl TemplateView<'_> {
    pub fn get_served_text(&self) -> Option<&Arc<str>> {
        self.template.as_ref()?.text.as_ref()
    }

    /// Returns the highest version that is not imported from a release up to 0.7.0, or 0.
    pub fn get_log_version(&self) -> u64 {
        let name = NameHash::compute(self.name);
        let keys = [Key::Template(name), Key::StagedTemplate(name)];
        let entries = (keys.iter()).flat_map(|key| self.source.register.list_entries(key));
        let entries = entries.filter(|entry| !entry.is_imported());
        entries.map(|entry| entry.body().version).max().unwrap_or(0)
    }

    /// Whether `entry` has `text`, or both are absent.
    pub fn has_text(&self, entry: Option<&Arc<Entry>>, text: Option<&Arc<str>>) -> bool {
        let blob = text.map(|text| TextBlob {
            name: self.name.to_owned(),
            text: text.clone(),
        });
        entry.and_then(|entry| entry.body().value.get_text_ref())
            == blob.map(|blob| blob.compute_ref())
    }

    /// Returns `None` if `entry` is absent, or the box lacks its text.
    pub fn fetch_text(&self, entry: Option<&Arc<Entry>>) -> anyhow::Result<Option<Arc<str>>> {
        let blob = entry
            .map(|entry| self.source.fetch_text(entry))
            .transpose()?;
        Ok(blob.flatten().map(|blob| blob.text))
    }

    /// `option` is the command's option that selects a version.
    pub fn require_text(&self, entry: &Arc<Entry>, option: &str) -> anyhow::Result<Arc<str>> {
        self.fetch_text(Some(entry))?.ok_or_else(|| {
            let id = RevisionId::from(entry.body().version);
            self.describe_error(self.history.create_incomplete_error(id), option)
        })
    }

    /// Fails if the template is removed or was never published.
    pub fn check_existence(&self) -> anyhow::Result<()> {
        anyhow::ensure!(
            !self.history.current.is_empty(),
            "no template is named {:?}; see `kvmesh template list`",
            self.name
        );
        Ok(())
    }

    pub fn require_template(&self) -> anyhow::Result<&PublishedTemplate> {
        self.check_existence()?;
        self.template
            .as_ref()
            .with_context(|| self.describe_missing_text())
    }

    pub fn require_staged_text(&self) -> anyhow::Result<Arc<str>> {
        self.check_existence()?;
        let entry = self.history.current.staged_text.with_context(|| {
            format!(
                "{:?} has no staged text; see `kvmesh template publish --help`",
                self.name
            )
        })?;
        self.fetch_text(Some(entry))?
            .with_context(|| self.describe_missing_text())
    }

    pub fn describe_missing_text(&self) -> String {
        format!(
            "the box has not received the text of version {} of {:?} yet; repeat the command in a few seconds, or use another box",
            self.history.current.version, self.name
        )
    }

    /// Adds the remedy to `error`. `option` is the command's option that selects a version.
    pub fn describe_error(&self, error: HistoryError, option: &str) -> anyhow::Error {
        let advice = match error {
            HistoryError::Incomplete { .. } => format!(
                "repeat the command in a few seconds, use another box, or pass one of these as {option}"
            ),
            HistoryError::Unchanged { .. } | HistoryError::Ambiguous { .. } => {
                format!("pass one of these as {option}")
            }
            HistoryError::Concurrent(_) => format!(
                "`kvmesh template show {}` describes them; pass one as {option}",
                self.name
            ),
            _ => "see `kvmesh template list`".to_owned(),
        };
        anyhow!("template {:?}: {error}; {advice}", self.name)
    }

    /// Prints the stored edits that were signed without knowledge of each other.
    pub fn print_concurrent_edits(&self) -> anyhow::Result<()> {
        let revisions = self.history.list_concurrent_edits();
        if revisions.is_empty() {
            return Ok(());
        }
        let has_conflict = self.history.has_conflict();
        let level = if has_conflict { "warning" } else { "note" };
        eprintln!(
            "{level}: {:?} has concurrent edits. Read one with `show --at`, and restore it with `rollback --to`:",
            self.name
        );
        for revision in revisions {
            let size = match self.fetch_text(revision.staged_text.or(revision.text))? {
                Some(text) => format!("{} bytes", text.len()),
                None => "a text that the box lacks".to_owned(),
            };
            let action = match (revision.text, revision.staged_text) {
                (_, Some(_)) => format!("staged {size}"),
                (Some(_), None) => format!("published {size}"),
                (None, None) => "removed the template".to_owned(),
            };
            let is_current = self.history.is_in_effect(revision.id);
            let suffix = if is_current { " (in effect)" } else { "" };
            eprintln!("  {} {action}{suffix}", revision.id);
        }
        if has_conflict {
            eprintln!("Any edit resolves this. To keep the text in effect, publish it again.");
        }
        Ok(())
    }
}
