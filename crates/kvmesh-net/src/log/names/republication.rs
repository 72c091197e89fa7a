//! Keeps each [`FormerName`] of this box, and signs it once the box has recognized its building.

use std::io;
use std::time::Duration;

use kvmesh_log::NameHash;
use kvmesh_log::names::{
    NameCommand, NamedTemplate, has_tagged_entry, has_withdrawal, is_name_removed,
};
use kvmesh_platform::retry_until_success;
use rand::RngExt;
use tokio::time::sleep;

use super::commands::READ_TIMEOUT;
use super::former_keys::{get_clock_version, is_same_building};
use super::former_log::OwnLog;
use super::{FormerKeySource, FormerKeys, FormerName, Names};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// All boxes recognize their building at once, so each waits up to this long per member.
const MAX_DELAY_PER_MEMBER: Duration = Duration::from_millis(500);
const RETRY_INTERVAL: Duration = Duration::from_secs(30);

impl Names {
    /// Repeats failed reads in the background.
    pub(super) async fn load_former_names(&self, key_source: FormerKeySource) {
        if self.read_former_names(&key_source).await.is_err() {
            let names = self.clone();
            self.platform().spawn(async move {
                let read_names = || names.read_former_names(&key_source);
                retry_until_success("read a named text", read_names).await;
            });
        }
    }

    async fn read_former_names(&self, key_source: &FormerKeySource) -> io::Result<()> {
        let _signer = self.0.budget.lock().await;
        let (former_names, result) = FormerName::load_all(&*self.platform().disk).await;
        for former in former_names {
            let name = former.name.clone();
            if self
                .0
                .former_names
                .lock()
                .insert(name.clone(), former)
                .is_none()
            {
                let task = self.clone().run_republication(name, key_source.clone());
                self.platform().spawn(task);
            }
        }
        result
    }

    /// Returns `None` once the log has an entry for the file, which may still exist.
    pub(super) fn get_former_name(&self, name: &str) -> Option<FormerName> {
        let former = self.0.former_names.lock().get(name).cloned()?;
        (!former.body.is_empty() && !self.is_in_log(&former)).then_some(former)
    }

    fn list_former_names(&self) -> Vec<FormerName> {
        let names: Vec<_> = self.0.former_names.lock().keys().cloned().collect();
        let former_names = names.iter().filter_map(|name| self.get_former_name(name));
        former_names.collect()
    }

    pub(super) fn list_former_templates(&self) -> Vec<NamedTemplate> {
        let former_names = self.list_former_names();
        former_names
            .iter()
            .filter_map(FormerName::decode_template)
            .collect()
    }

    /// Returns the former names that this box may still sign.
    pub(super) fn list_reserved_templates(&self) -> Vec<NamedTemplate> {
        let mut former_names = self.list_former_names();
        former_names.retain(|former| !former.former_member_ids.is_empty());
        former_names
            .iter()
            .filter_map(FormerName::decode_template)
            .collect()
    }

    /// The caller holds the lock of the budget.
    pub(super) async fn remove_former_name(&self, name: &str) -> io::Result<()> {
        FormerName::remove_file(&*self.platform().disk, name).await?;
        self.0.former_names.lock().remove(name);
        Ok(())
    }

    /// Whether a copy of this disk has signed `former`, or its withdrawal.
    fn is_in_log(&self, former: &FormerName) -> bool {
        let local_id = self.log().local_id();
        self.log()
            .read(|register| has_tagged_entry(register, local_id, former.tag))
    }

    async fn run_republication(self, name: String, key_source: FormerKeySource) {
        let disk = &*self.platform().disk;
        let own_keys = retry_until_success("read the former keys", || FormerKeys::load(disk)).await;
        let logs = retry_until_success("read the former entries", || OwnLog::load_all(disk)).await;
        let get_former_name = || self.0.former_names.lock().get(&name).cloned();
        while let Some(former) = get_former_name() {
            // An enrolment of 0.8.0 has saved no version, so any evidence counts against its names.
            let naming = logs.iter().find_map(|log| log.find_naming(former.tag));
            let version = naming.map_or(0, |naming| get_clock_version(&naming));
            let log = logs.iter().find(|log| log.author == former.author);
            let list_versions = log.map_or(Vec::new(), OwnLog::list_replaced_list_versions);
            let is_outdated =
                || self.is_outdated(&former, version, &list_versions, &own_keys, &key_source);
            let result = if former.author == self.log().local_id()
                || former.body.is_empty()
                || self.is_in_log(&former)
            {
                self.move_to_log(&former).await
            } else if is_outdated() {
                // The evidence ends with the revocation of its member.
                self.keep_private(former).await
            } else if !self.is_publishable(&former, &key_source, false) {
                sleep(POLL_INTERVAL).await;
                Ok(())
            } else if self.read_after_delay().await
                && !is_outdated()
                && self.is_publishable(&former, &key_source, true)
            {
                self.move_to_log(&former).await
            } else {
                sleep(POLL_INTERVAL).await;
                Ok(())
            };
            if let Err(error) = result {
                tracing::warn!(%error, "cannot offer a former name; retrying");
                sleep(RETRY_INTERVAL).await;
            }
        }
    }

    /// Returns whether this box has every withdrawal that another of its disks has confirmed.
    async fn read_after_delay(&self) -> bool {
        let member_count = self.log().directory().list_members().len();
        let max_delay = MAX_DELAY_PER_MEMBER * member_count as u32;
        sleep(max_delay.mul_f64(self.platform().fork_rng().random())).await;
        self.log().read_quorum(READ_TIMEOUT, false).await.is_ok()
    }

    /// Whether `former`, whose naming had `version`, was removed or withdrawn, also under another ID.
    fn is_outdated(
        &self,
        former: &FormerName,
        version: u64,
        replaced_list_versions: &[u64],
        own_keys: &FormerKeys,
        key_source: &FormerKeySource,
    ) -> bool {
        let may_have_withdrawn = |id, keys: &FormerKeys| {
            // The member is this box before an enrolment, or another copy of the author's disk.
            (own_keys.contains_id(&id) || keys.proves_former_id(id, former.author))
                && (self.log())
                    .read(|register| has_withdrawal(register, id, &former.name, former.tag))
        };
        !former.former_member_ids.is_empty()
            && key_source().iter().any(|(id, keys)| {
                *id != self.log().local_id()
                    && (keys.shows_later_removal(*id, former, version, replaced_list_versions)
                        || may_have_withdrawn(*id, keys))
            })
    }

    fn is_publishable(
        &self,
        former: &FormerName,
        key_source: &FormerKeySource,
        verifies_signatures: bool,
    ) -> bool {
        let is_removed = |register: &_| is_name_removed(register, NameHash::compute(&former.name));
        !former.former_member_ids.is_empty()
            && self.log().directory().list_members().len() > 1
            && !self.log().read(is_removed)
            && is_same_building(
                &former.former_member_ids,
                &key_source(),
                verifies_signatures,
            )
    }

    async fn keep_private(&self, mut former: FormerName) -> io::Result<()> {
        let _signer = self.0.budget.lock().await;
        if self.0.former_names.lock().contains_key(&former.name) {
            former.former_member_ids.clear();
            former.save(&*self.platform().disk).await?;
            self.0
                .former_names
                .lock()
                .insert(former.name.clone(), former);
        }
        Ok(())
    }

    /// Does nothing if a command has ended `former` meanwhile.
    async fn move_to_log(&self, former: &FormerName) -> io::Result<()> {
        let _signer = self.0.budget.lock().await;
        if !self.0.former_names.lock().contains_key(&former.name) {
            return Ok(());
        }
        let template = former.decode_template();
        let sign_file = |signer: NameCommand| signer.sign_tagged(former.tag, template.as_ref());
        let change = self.sign_change(0, false, sign_file);
        let change = change.map_err(io::Error::other)?;
        let append = self.log().append(&change.entries, &change.blobs);
        // The name stays listed while its entry replaces its file.
        let (result, ()) = futures::join!(append, self.read_headers());
        result.map_err(io::Error::other)?;
        self.remove_former_name(&former.name).await
    }
}
