//! Names a text for the building, and withdraws it.

use std::sync::{Arc, Weak};
use std::time::Duration;

use kvmesh_log::names::{NameCommand, NameError, NamedTemplate};
use kvmesh_log::quorum::NoQuorum;
use kvmesh_log::{Change, Entry, EntryId, Register, Value};
use rand::RngExt;
use tokio::sync::MappedMutexGuard;
use tokio::sync::{MutexGuard, OwnedMutexGuard};
use tokio::time::sleep;

use super::Names;
use super::budget::{AuthorBudget, SAVE_INTERVAL};
use crate::log::AppendError;

/// A command signs after this time without a read quorum. Its client's time then orders it.
pub(super) const READ_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug, thiserror::Error)]
pub enum NamingError {
    #[error(transparent)]
    Refused(#[from] NameError),
    #[error("nothing was changed: this box knows no such name, but may have missed it: {0}")]
    Outdated(NoQuorum),
    #[error("the change is saved and keeps spreading, but is not confirmed: {0}")]
    Unconfirmed(NoQuorum),
    /// The box repeats the write.
    #[error("the change is in effect, but this box cannot write it to its card: {0}")]
    Unsaved(#[from] std::io::Error),
}

/// A command that is in effect on this box. Pass it to [`Names::confirm_command`].
pub struct SavedCommand {
    /// `None` for a repeated withdrawal, and if the text is unreadable.
    pub template: Option<NamedTemplate>,
    name: String,
    is_naming: bool,
    issued_unix_ms: u64,
    has_read_quorum: bool,
    entry_ids: Vec<EntryId>,
    /// That of `name`, unless it was only a file.
    entry: Option<Arc<Entry>>,
    write_error: Option<std::io::Error>,
    /// Identifies the command once it is signed.
    token: Option<Arc<()>>,
}

impl Names {
    /// Offers `text` under `title`, and resolves once that is confirmed. `issued_unix_ms` is the
    /// client's time, or 0. The future must not be dropped.
    pub async fn name_template(
        &self,
        title: &str,
        text: &str,
        issued_unix_ms: u64,
    ) -> Result<NamedTemplate, NamingError> {
        let template = NamedTemplate::new(title, text)?;
        let guard = self.lock_name(template.name()).await;
        let read_result = self.log().read_quorum(READ_TIMEOUT, true).await;
        let mut command = SavedCommand::new(template.name(), issued_unix_ms, read_result.is_ok());
        command.template = Some(template.clone());
        command.is_naming = true;
        self.append_command(&mut command).await?;
        drop(guard);
        self.confirm_command(command).await?;
        Ok(template)
    }

    /// [`Self::save_withdrawal`], followed by [`Self::confirm_command`].
    pub async fn withdraw_template(
        &self,
        name: &str,
        issued_unix_ms: u64,
    ) -> Result<(), NamingError> {
        let command = self.save_withdrawal(name, issued_unix_ms).await?;
        self.confirm_command(command).await
    }

    /// Ends this box's offer of `name`. The future must not be dropped.
    pub async fn save_withdrawal(
        &self,
        name: &str,
        issued_unix_ms: u64,
    ) -> Result<SavedCommand, NamingError> {
        let _guard = self.lock_name(name).await;
        let read_result = self.log().read_quorum(READ_TIMEOUT, true).await;
        let mut command = SavedCommand::new(name, issued_unix_ms, read_result.is_ok());
        let selected = self.read_template(name).await.ok().flatten();
        command.template = selected.map(|selected| selected.template);
        match (self.append_command(&mut command).await, read_result) {
            (Err(NameError::UnknownName), Err(error)) => Err(NamingError::Outdated(error)),
            (result, _) => Ok(result.map(|()| command)?),
        }
    }

    /// Resolves once `command` is on the flash of a write quorum and of three boxes.
    pub async fn confirm_command(&self, mut command: SavedCommand) -> Result<(), NamingError> {
        loop {
            if let Some(error) = command.write_error.take() {
                return Err(error.into());
            }
            let result = self.log().confirm(&command.entry_ids).await;
            result.map_err(NamingError::Unconfirmed)?;
            if command.has_read_quorum {
                return Ok(());
            }
            let _guard = self.lock_name(&command.name).await;
            if !self.is_outranked(&command) {
                return Ok(());
            }
            // The confirmation has merged an earlier command of another disk, and a clock was wrong.
            command.has_read_quorum = true;
            self.append_command(&mut command).await?;
        }
    }

    /// An entry supersedes all that precede it, and reads can end in any order. So the commands for
    /// `name` take this lock before their reads, and get it in their order of arrival.
    async fn lock_name(&self, name: &str) -> OwnedMutexGuard<()> {
        let lock = {
            let mut locks = self.0.command_locks.lock();
            locks.retain(|_, lock| lock.strong_count() > 0);
            let lock = locks.get(name).and_then(Weak::upgrade).unwrap_or_default();
            locks.insert(name.to_owned(), Arc::downgrade(&lock));
            lock
        };
        lock.lock_owned().await
    }

    /// Whether `command` is not in effect, although no entry of the register supersedes it.
    fn is_outranked(&self, command: &SavedCommand) -> bool {
        let Some(entry) = &command.entry else {
            return false;
        };
        let key = entry.body().key;
        self.log().read(|register| {
            let effective = register.get_effective(&key);
            let is_named = effective.is_some_and(|other| other.body().value != Value::Removed);
            let mut entries = register.list_entries(&key).iter();
            is_named != command.is_naming && !entries.any(|other| other.supersedes(entry))
        })
    }

    async fn append_command(&self, command: &mut SavedCommand) -> Result<(), NameError> {
        let mut budget = self.lock_budget().await;
        if self.has_later_command(command) {
            return Ok(());
        }
        let members = self.log().directory().list_members();
        let local_id = self.log().local_id();
        // This box may have the list of its kept names without its revocation.
        let has_list = |register: &Register| register.has_final_list(local_id);
        if !members.iter().any(|member| member.id == local_id) || self.log().read(has_list) {
            return Err(NameError::NotMember);
        }
        let former_name = self.get_former_name(&command.name);
        let reserved_templates = self.list_reserved_templates();
        let (time_ms, has_read_quorum) = (command.issued_unix_ms, command.has_read_quorum);
        let mut spend_budget = |size_bytes| budget.try_spend(size_bytes, members.len());
        let result = self.sign_change(time_ms, has_read_quorum, |signer| {
            match command.template.as_ref().filter(|_| command.is_naming) {
                Some(template) => {
                    let change = signer.sign_naming(template, &reserved_templates)?;
                    let is_allowed = spend_budget(template.text().len());
                    is_allowed
                        .then_some(change)
                        .ok_or(NameError::RateLimitExceeded)
                }
                None => signer.sign_withdrawal(&command.name, || spend_budget(0)),
            }
        });
        command.entry_ids.clear();
        match result {
            Err(NameError::UnknownName) if former_name.is_some() => {}
            result => {
                let change = result?;
                command.entry = change.entries.last().cloned();
                self.append_change(&change, command).await?;
            }
        }
        self.record_latest_command(command);
        let mut write_result = budget.save(&*self.platform().disk).await;
        if let Some(former_name) = former_name {
            let end_tag = |signer: NameCommand| signer.sign_tagged(former_name.tag, None);
            let change = self.sign_change(time_ms, has_read_quorum, end_tag)?;
            self.append_change(&change, command).await?;
            if command.write_error.is_none() {
                write_result = write_result.and(self.remove_former_name(&command.name).await);
            }
        }
        // No limit refuses a withdrawal, and its receivers' higher limit covers a lost debt.
        if let Err(error) = write_result {
            tracing::warn!(%error, "cannot update a file of the named templates");
        }
        self.read_headers().await;
        Ok(())
    }

    /// Whether this box has signed another command for the name of `command` since that one. The
    /// register cannot tell, because a checkpoint of another disk may have deleted both.
    fn has_later_command(&self, command: &SavedCommand) -> bool {
        command.token.as_ref().is_some_and(|token| {
            let latest_commands = self.0.latest_commands.lock();
            let latest_token = latest_commands.get(&command.name).and_then(Weak::upgrade);
            latest_token.is_none_or(|latest_token| !Arc::ptr_eq(&latest_token, token))
        })
    }

    fn record_latest_command(&self, command: &mut SavedCommand) {
        let token = Arc::downgrade(command.token.get_or_insert_default());
        let mut latest_commands = self.0.latest_commands.lock();
        latest_commands.retain(|_, token| token.strong_count() > 0);
        latest_commands.insert(command.name.clone(), token);
    }

    async fn append_change(
        &self,
        change: &Change,
        command: &mut SavedCommand,
    ) -> Result<(), NameError> {
        let ids = change.entries.iter().map(|entry| entry.id());
        command.entry_ids.extend(ids);
        match self.log().append(&change.entries, &change.blobs).await {
            Ok(()) => {}
            Err(AppendError::Refused(_)) => return Err(NameError::NotMember),
            Err(AppendError::Unsaved(error)) => command.write_error = Some(error),
        }
        Ok(())
    }

    pub(super) fn sign_change(
        &self,
        issued_unix_ms: u64,
        has_read_quorum: bool,
        sign: impl FnOnce(NameCommand) -> Result<Change, NameError>,
    ) -> Result<Change, NameError> {
        let nonce = self.platform().fork_rng().random();
        self.log().refresh_members();
        self.log().read(|register| {
            sign(NameCommand {
                operator: &self.log().operator_key(),
                key_pair: &self.0.key_pair,
                register,
                issued_unix_ms,
                nonce,
                has_read_quorum,
            })
        })
    }

    /// Serializes this box's entries, so that each has seen the previous one.
    pub(super) async fn lock_budget(&self) -> MappedMutexGuard<'_, AuthorBudget> {
        let mut budget = self.0.budget.lock().await;
        if budget.is_none() {
            let disk = &*self.platform().disk;
            *budget = Some(AuthorBudget::load(disk, self.log().local_id()).await);
            self.platform().spawn(self.clone().save_refills());
        }
        MutexGuard::map(budget, |budget| budget.as_mut().expect("it was just set"))
    }

    async fn save_refills(self) {
        loop {
            sleep(SAVE_INTERVAL).await;
            if let Some(budget) = &mut *self.0.budget.lock().await {
                // The next interval repeats a failed write.
                _ = budget.save(&*self.platform().disk).await;
            }
        }
    }
}

impl SavedCommand {
    fn new(name: &str, issued_unix_ms: u64, has_read_quorum: bool) -> Self {
        Self {
            template: None,
            name: name.to_owned(),
            is_naming: false,
            issued_unix_ms,
            has_read_quorum,
            entry_ids: Vec::new(),
            entry: None,
            write_error: None,
            token: None,
        }
    }
}
