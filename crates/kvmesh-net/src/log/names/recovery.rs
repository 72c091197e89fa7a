//! After a replacement of the operator's key, fetches this box's names that its own card lacked.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kvmesh_core::codec::{decode, encode};
use kvmesh_core::identity::NodeId;
use kvmesh_log::legacy::names::hash_naming;
use kvmesh_log::names::{NamedTemplate, is_name_removed, list_author_namings};
use kvmesh_log::sync::{FormerNamingRequest, MAX_CHUNK_BYTES, Request};
use kvmesh_log::{Entry, Key, MAX_BLOB_BYTES, MAX_ENTRY_BYTES, NameHash};
use kvmesh_platform::retry_until_success;
use rand::seq::SliceRandom;
use tokio::time::{sleep, timeout};

use super::copies::COPY_LIFETIME;
use super::former_keys::is_same_building;
use super::former_log::{NamingCopy, OwnLog};
use super::{FormerKeySource, FormerKeys, FormerName, Names};
use crate::log::Log;
use crate::transport::Responder;

/// A box that has moved before a naming lacks it, so several are asked.
const MIN_ASKED_PEER_COUNT: usize = 8;
const MIN_POLL_INTERVAL: Duration = Duration::from_secs(2);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(60);
/// A box of 0.8.0 never responds.
const MAX_FAILURE_COUNT: u32 = 4;
/// A request with these fits one datagram. It exceeds the namings that any replica has of an author.
const MAX_KNOWN_TAG_COUNT: usize = 128;

impl Log {
    /// Only the author gets a copy, because this may be another building.
    pub(in crate::log) async fn send_former_naming(
        self,
        peer: NodeId,
        request: FormerNamingRequest,
        responder: Responder,
    ) {
        if !FormerKeys::from_signatures(request.signatures).proves_former_id(peer, request.author) {
            return;
        }
        let path = NamingCopy::format_path(request.author);
        let Ok(copies) = NamingCopy::load_file(&*self.inner.platform.disk, &path).await else {
            return;
        };
        let mut copies = copies
            .into_iter()
            .filter(|copy| copy.author == request.author);
        let copy = copies.find(|copy| !request.known_tags.contains(&copy.tag));
        let content = encode(&copy.map(|copy| (copy.encoded_entry, copy.blob)));
        let page = content.into_iter().skip(request.offset as usize);
        responder.respond(&encode(&Bytes::from_iter(page.take(MAX_CHUNK_BYTES))));
    }
}

impl Names {
    pub(super) async fn recover_former_names(self, key_source: FormerKeySource) {
        let disk = &*self.platform().disk;
        let logs = retry_until_success("read the former entries", || OwnLog::load_all(disk)).await;
        if logs.is_empty() {
            return;
        }
        let keys = retry_until_success("read the former keys", || FormerKeys::load(disk)).await;
        let recoveries = (logs.iter()).map(|log| self.ask_peers(log.clone(), &keys, &key_source));
        let recover_all = futures::future::join_all(Vec::from_iter(recoveries));
        let maintain_copies = self.maintain_copies(&logs, &key_source);
        _ = futures::join!(timeout(COPY_LIFETIME, recover_all), maintain_copies);
    }

    /// Asks the boxes of the mesh of `log` as they join, once they are most of this one.
    async fn ask_peers(&self, mut log: OwnLog, keys: &FormerKeys, key_source: &FormerKeySource) {
        let mut finished_ids = BTreeSet::new();
        let mut failure_counts = BTreeMap::<NodeId, u32>::new();
        let is_finished = |log: &OwnLog, peer_count| {
            log.missing_tags.is_empty() && peer_count >= MIN_ASKED_PEER_COUNT
        };
        let (mut interval, mut key_count) = (MIN_POLL_INTERVAL, 0);
        while !is_finished(&log, finished_ids.len()) {
            sleep(interval).await;
            let members = key_source();
            let mut peers = Vec::from_iter(members.iter().filter_map(|(id, peer_keys)| {
                let was_member = log.member_ids.iter().any(|id| peer_keys.contains_id(id));
                (was_member && *id != self.log().local_id()).then_some(*id)
            }));
            interval = match std::mem::replace(&mut key_count, peers.len()) == key_count {
                true => MAX_POLL_INTERVAL.min(2 * interval),
                false => MIN_POLL_INTERVAL,
            };
            peers.retain(|id| {
                !finished_ids.contains(id) && failure_counts.get(id) != Some(&MAX_FAILURE_COUNT)
            });
            if peers.is_empty() || !is_same_building(&log.member_ids, &members, false) {
                continue;
            }
            peers.shuffle(&mut self.platform().fork_rng());
            for peer in peers.into_iter().take(MIN_ASKED_PEER_COUNT) {
                if is_finished(&log, finished_ids.len()) {
                    break;
                }
                match self.fetch_namings(peer, &mut log, keys, key_source).await {
                    Some(()) => _ = finished_ids.insert(peer),
                    None => *failure_counts.entry(peer).or_default() += 1,
                }
            }
        }
    }

    /// Returns `Some` once `peer` has no further naming of the author of `log`.
    async fn fetch_namings(
        &self,
        peer: NodeId,
        log: &mut OwnLog,
        keys: &FormerKeys,
        key_source: &FormerKeySource,
    ) -> Option<()> {
        let mut request = FormerNamingRequest {
            author: log.author,
            signatures: keys.get_signatures().to_vec(),
            known_tags: log.list_known_tags(),
            offset: 0,
        };
        while request.known_tags.len() <= MAX_KNOWN_TAG_COUNT {
            let Some((encoded, blob)) = self.download_naming(peer, request.clone()).await? else {
                return Some(());
            };
            let naming = Entry::verify_with_blob(&log.operator, &encoded, &blob).ok()?;
            (naming.body().key.get_author() == Some(log.author)).then_some(())?;
            let template = NamedTemplate::decode(&log.operator, &naming, &blob)?;
            request.known_tags.push(hash_naming(&naming));
            let result = self
                .restore_naming(log, naming, &template, key_source)
                .await;
            result
                .inspect_err(|error| tracing::warn!(%error, "cannot save a former name"))
                .ok()?;
        }
        None
    }

    /// Returns `None` on a timeout or a malformed response.
    async fn download_naming(
        &self,
        peer: NodeId,
        mut request: FormerNamingRequest,
    ) -> Option<Option<(Bytes, Bytes)>> {
        let mut content = Vec::new();
        while content.len() <= MAX_ENTRY_BYTES + MAX_BLOB_BYTES {
            request.offset = content.len() as u32;
            let message = Request::GetFormerNaming(request.clone());
            let policy = self.log().select_policy(&peer);
            let page: Bytes = self.log().call_peer(peer, &message, policy).await?;
            content.extend_from_slice(&page);
            if page.len() < MAX_CHUNK_BYTES {
                return decode(&content).ok();
            }
        }
        None
    }

    /// Makes `naming` a former name, unless this box knows that it has ended.
    async fn restore_naming(
        &self,
        log: &mut OwnLog,
        naming: Arc<Entry>,
        template: &NamedTemplate,
        key_source: &FormerKeySource,
    ) -> io::Result<()> {
        let (disk, name) = (&*self.platform().disk, NameHash::compute(template.name()));
        let mut register = log.create_register();
        register.extend([naming.clone()]);
        let is_in_effect = list_author_namings(&register, log.author).contains(&&naming)
            && !is_name_removed(&register, name);
        let former = FormerName::new(&naming, template, &log.member_ids);
        let mut new_log = log.clone();
        new_log.entries = Vec::from_iter(register.iter().map(|entry| entry.encoded().clone()));
        new_log.missing_tags.retain(|tag| *tag != former.tag);
        {
            let _signer = self.0.budget.lock().await;
            let author = self.log().local_id();
            let has_later_command = self.log().read(|register| {
                register
                    .get_effective(&Key::Name { author, name })
                    .is_some()
            });
            let has_file = self.0.former_names.lock().contains_key(&former.name);
            if is_in_effect && !has_later_command && !has_file {
                former.save(disk).await?;
            }
            OwnLog::save_all(disk, std::slice::from_ref(&new_log)).await?;
        }
        *log = new_log;
        self.load_former_names(key_source.clone()).await;
        Ok(())
    }
}
