//! Lists the names in effect, and reads their texts from flash.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::identity::NodeId;
use kvmesh_log::names::{
    NAME_SEPARATOR, NamedTemplate, is_name_offered, is_name_removed, list_namings,
    list_parked_namings,
};
use kvmesh_log::{BlobRef, Entry, NameHash, Register};
use tokio::time::{sleep, timeout};

use super::Names;

/// A start and a command wait this long for the listing, which then continues in the background.
const LISTING_TIMEOUT: Duration = Duration::from_secs(2);
/// Of a read from flash, and of the download that replaces a damaged or unreadable text.
const TEXT_TIMEOUT: Duration = Duration::from_secs(10);
const READ_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const LISTING_RETRY_INTERVAL: Duration = Duration::from_secs(10);

/// One box's offer. Boxes that choose the same title and text have the same name.
#[derive(Clone, Debug)]
pub struct ListedName {
    pub name: Arc<str>,
    /// Of the text.
    pub size_bytes: usize,
    /// It may have been revoked since.
    pub author: NodeId,
    /// By the operator. The name must not be used, but counts for its author until it is withdrawn.
    pub is_removed: bool,
}

impl ListedName {
    pub fn has_text(&self, text: &str) -> bool {
        self.size_bytes == text.len() && self.name.ends_with(&NamedTemplate::format_digest(text))
    }
}

pub struct SelectedName {
    pub template: NamedTemplate,
    /// Named only in a former mesh, which may be another building's. Its use must not share the text.
    pub is_private: bool,
}

#[derive(Debug, thiserror::Error)]
#[error("the text is missing or unreadable")]
pub struct TextUnavailable;

fn get_blob(naming: &Entry) -> BlobRef {
    naming.blob().expect("a naming has a text")
}

fn get_author(naming: &Entry) -> NodeId {
    let author = naming.body().key.get_author();
    author.expect("a naming has an author")
}

/// Only the operator's list ends the names of a box that has left, so parked ones stay in use.
/// An imported one waits for that list, because a revocation of 0.7.0 has ended it without one.
fn list_usable_namings(register: &Register) -> Vec<Arc<Entry>> {
    let mut parked_namings = list_parked_namings(register);
    parked_namings.retain(|naming| !naming.is_imported());
    let namings = list_namings(register).into_iter().cloned();
    namings.chain(parked_namings).collect()
}

impl Names {
    /// Returns the names whose texts this box has, in name order.
    pub fn list_names(&self) -> Vec<ListedName> {
        let local_id = self.log().local_id();
        let former_templates = self.list_former_templates();
        let mut names: Vec<_> = self.log().read(|register| {
            let (namings, headers) = (list_usable_namings(register), self.0.headers.lock());
            let stored_names = namings.iter().filter_map(|naming| {
                let (name, size_bytes) = headers.get(&get_blob(naming))?.clone()?;
                // Anyone can refer to another name's blob.
                (naming.body().key.get_name_hash() == Some(NameHash::compute(&name)))
                    .then(|| (name, size_bytes, get_author(naming)))
            });
            let former_names = former_templates
                .iter()
                .map(|template| (template.name().into(), template.text().len(), local_id));
            let create_name = |(name, size_bytes, author): (Arc<str>, _, _)| ListedName {
                is_removed: is_name_removed(register, NameHash::compute(&name)),
                name,
                size_bytes,
                author,
            };
            stored_names.chain(former_names).map(create_name).collect()
        });
        names.sort_by_cached_key(|name| (name.name.clone(), name.author));
        names.dedup_by(|left, right| (&left.name, left.author) == (&right.name, right.author));
        names
    }

    /// Whether `name` is in effect, even if this box has yet to get its text.
    pub fn has_name(&self, name: &str) -> bool {
        !self.list_offers(name).is_empty() || self.get_former_name(name).is_some()
    }

    /// Whether only boxes that have left offer `name`, and this box lacks their lists of kept names,
    /// or whether its only namings are deferred by their authors' rate limits, or exceed the space.
    pub fn is_undecided(&self, name: &str) -> bool {
        let list_listed = |register: &_| list_namings(register).into_iter().cloned().collect();
        let is_deferred = name.contains(NAME_SEPARATOR) && {
            let (replica, name_hash) = (self.log().lock_replica(), NameHash::compute(name));
            (replica.name_budget).has_deferred_naming(name_hash, &replica.register)
                || is_name_offered(&replica.register, name_hash)
        };
        (is_deferred || !self.select_offers(name, list_parked_namings).is_empty())
            && self.select_offers(name, list_listed).is_empty()
    }

    /// Returns the blob to wait for, if `name` is in effect and this box has yet to get its text.
    pub fn get_pending_text(&self, name: &str) -> Option<BlobRef> {
        // The text of a parked naming is not downloaded.
        if self.is_undecided(name) {
            return None;
        }
        let blobs = self
            .list_offers(name)
            .into_iter()
            .map(|naming| get_blob(&naming));
        let may_be_valid = |blob: &BlobRef| match self.0.headers.lock().get(blob) {
            Some(header) => header.as_ref().is_some_and(|(other, _)| **other == *name),
            None => true,
        };
        let blobs: Vec<_> = blobs.filter(may_be_valid).collect();
        let has_text = blobs.iter().any(|blob| self.log().has_blob(blob));
        blobs.first().copied().filter(|_| !has_text)
    }

    /// Returns `None` unless `name` is in effect.
    pub async fn read_template(&self, name: &str) -> Result<Option<SelectedName>, TextUnavailable> {
        let read_with_retries = async {
            loop {
                let was_pending = self.get_pending_text(name).is_some();
                match self.try_read_template(name).await {
                    // The failed read has started a download.
                    Err(TextUnavailable) if !was_pending => self.wait_for_text(name).await,
                    result => return result,
                }
            }
        };
        let result = timeout(TEXT_TIMEOUT, read_with_retries).await;
        result.unwrap_or(Err(TextUnavailable))
    }

    async fn wait_for_text(&self, name: &str) {
        let mut changes = self.log().subscribe();
        loop {
            for naming in self.list_offers(name) {
                self.log().expedite_blob(&get_blob(&naming));
            }
            _ = timeout(READ_RETRY_INTERVAL, changes.changed()).await;
            if self.get_pending_text(name).is_none() {
                return;
            }
        }
    }

    async fn try_read_template(&self, name: &str) -> Result<Option<SelectedName>, TextUnavailable> {
        let mut result = match self.is_undecided(name) {
            true => Err(TextUnavailable),
            false => Ok(None),
        };
        for naming in self.list_offers(name) {
            match self.read_naming(&naming).await {
                Ok(Some(template)) => {
                    return Ok(Some(SelectedName {
                        template,
                        is_private: false,
                    }));
                }
                Ok(None) => {}
                Err(error) => result = Err(error),
            }
        }
        let is_removed = |register: &_| is_name_removed(register, NameHash::compute(name));
        match self.get_former_name(name) {
            Some(former) if !self.log().read(is_removed) => {
                Ok(former.decode_template().map(|template| SelectedName {
                    template,
                    is_private: former.author != self.log().local_id(),
                }))
            }
            _ => result,
        }
    }

    /// Returns each author's naming of `name`, unless the operator has removed it.
    fn list_offers(&self, name: &str) -> Vec<Arc<Entry>> {
        self.select_offers(name, list_usable_namings)
    }

    fn select_offers(
        &self,
        name: &str,
        list_candidates: impl Fn(&Register) -> Vec<Arc<Entry>>,
    ) -> Vec<Arc<Entry>> {
        if !name.contains(NAME_SEPARATOR) {
            return Vec::new();
        }
        let name_hash = NameHash::compute(name);
        self.log().read(|register| {
            let mut namings = list_candidates(register);
            namings.retain(|naming| naming.body().key.get_name_hash() == Some(name_hash));
            namings.retain(|_| !is_name_removed(register, name_hash));
            namings
        })
    }

    /// Returns `None` if the author has signed something other than a valid name and its text.
    async fn read_naming(&self, naming: &Entry) -> Result<Option<NamedTemplate>, TextUnavailable> {
        let content = self.log().read_blob(&get_blob(naming)).await;
        let content = content.ok().flatten().ok_or(TextUnavailable)?;
        Ok(NamedTemplate::decode(
            &self.log().operator_key(),
            naming,
            &content,
        ))
    }

    pub(super) async fn start_listing(&self) {
        self.read_headers().await;
        let names = self.clone();
        self.platform().spawn(async move {
            let mut changes = names.log().subscribe();
            loop {
                if names.read_all_headers().await {
                    _ = changes.changed().await;
                } else {
                    sleep(LISTING_RETRY_INTERVAL).await;
                }
            }
        });
    }

    pub(crate) async fn read_headers(&self) {
        _ = timeout(LISTING_TIMEOUT, self.read_all_headers()).await;
    }

    /// Returns false if a read has failed.
    async fn read_all_headers(&self) -> bool {
        let mut namings = self.log().read(list_usable_namings);
        {
            let blobs: BTreeSet<_> = namings.iter().map(|naming| get_blob(naming)).collect();
            let mut headers = self.0.headers.lock();
            headers.retain(|blob, _| blobs.contains(blob));
            namings.retain(|naming| !headers.contains_key(&get_blob(naming)));
        }
        let mut is_complete = true;
        for naming in namings {
            let blob = get_blob(&naming);
            match timeout(TEXT_TIMEOUT, self.log().read_blob(&blob)).await {
                Ok(Ok(Some(content))) => {
                    let operator = self.log().operator_key();
                    let header = NamedTemplate::decode_blob(&operator, &content)
                        .map(|template| (template.name().into(), template.text().len()));
                    self.0.headers.lock().insert(blob, header);
                }
                Ok(Ok(None)) => {}
                _ => is_complete = false,
            }
        }
        is_complete
    }
}
