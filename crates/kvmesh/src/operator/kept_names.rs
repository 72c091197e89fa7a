//! Decides what happens to the named templates of the boxes that a command revokes or expels.
//!
//! A box can confirm names until the quorum has its revocation. So the revocation keeps all of them,
//! and the list that admits no further one is signed after a later read. Only a list ends a name.

use std::sync::Arc;

use anyhow::Context;
use futures::executor::block_on;
use kvmesh_core::identity::NodeId;
use kvmesh_log::names::{
    NamedTemplate, is_name_removed, list_author_namings, sign_kept_names, sign_removal_list,
};
use kvmesh_log::{Change, Entry, EntryId, Key, Register, Value};
use kvmesh_net::mesh::MeshView;
use kvmesh_net::operator::{ChangeError, ChangeTarget, Request};
use kvmesh_net::transport::MIN_PROTOCOL_VERSION;

use super::requests::fetch_snapshot;
use super::session::OperatorSession;
use crate::clock::get_unix_time_ms;

/// The names of the boxes that leave the mesh.
pub struct LeavingNames {
    authors: Vec<NodeId>,
    names: Vec<String>,
    is_removal: bool,
}

impl LeavingNames {
    /// Also prints the names, so call it before the question.
    pub fn list(
        session: &OperatorSession,
        authors: impl IntoIterator<Item = NodeId>,
        is_removal: bool,
    ) -> Self {
        let mut leaving = Self {
            authors: authors.into_iter().collect(),
            names: Vec::new(),
            is_removal,
        };
        leaving.update_names(session, &session.register);
        let members = session.members_view.get_members();
        if !is_removal
            && !leaving.authors.is_empty()
            && (members.iter()).any(|member| member.protocol_version < MIN_PROTOCOL_VERSION)
        {
            eprintln!(
                "warning: names and withdrawals that only boxes of 0.7.0 or earlier have are not considered, and their revocation deletes them; \
                 first run `kvmesh template list` through one of them, and `kvmesh template remove` each kept name that it lacks"
            );
        }
        leaving
    }

    /// Adds boxes that the command expels, although its question has not listed them.
    pub fn add_authors(&mut self, authors: impl IntoIterator<Item = NodeId>) {
        self.authors.extend(authors);
    }

    /// Confirms `change`, which revokes or expels the authors, and what becomes of their names.
    pub fn submit_change(
        &mut self,
        session: &OperatorSession,
        mut change: Change,
    ) -> anyhow::Result<()> {
        let exclusion_part = change.clone();
        let (register, members) = (&session.register, session.members_view.get_members());
        for &author in &self.authors {
            let stored_lists = register.list_heads(&Key::KeptNames(author));
            let is_member = members.iter().any(|member| member.id == author);
            let list = match self.is_removal {
                true => sign_removal(session, register, author)?,
                false if is_member || stored_lists.is_empty() => {
                    sign_list(session, register, author, Value::AllEntries)?
                }
                // A repeated command confirms the earlier list.
                false => {
                    change.entries.extend_from_slice(stored_lists);
                    continue;
                }
            };
            change.entries.push(list);
        }
        let prepared_list = prepare_final_list(session, &change)?;
        let exclusion = session
            .operator
            .sign_exclusion(register, session.zone, &self.authors)?;
        change.entries.extend(exclusion.entries);
        let site_wide_part = change.select_site_wide_part();
        session.confirm_change(change, None)?;
        // The lists concern only this zone, so they do not depend on the others.
        let site_result = session.update_site(site_wide_part);
        (self.add_late_authors(session, &exclusion_part))
            .and_then(|()| self.close_lists(session, exclusion_part, prepared_list))
            .map_err(|error| {
                ChangeError::Unconfirmed(format!(
                    "the box has left the mesh, but its list of named templates is not final: {error:#}"
                ))
            })?;
        site_result
    }

    /// Opens a list for each box with names that has joined since the last read, and that the
    /// closure in `change` has therefore expelled.
    fn add_late_authors(
        &mut self,
        session: &OperatorSession,
        change: &Change,
    ) -> anyhow::Result<()> {
        if !change.has_closure() {
            return Ok(());
        }
        let snapshot = fetch_snapshot(&session.client)?;
        let register = &snapshot.register;
        let earlier_authors = list_departed_authors(&session.members_view, &session.register);
        let mut authors = list_departed_authors(&snapshot.members_view, register);
        authors.retain(|author| {
            !earlier_authors.contains(author)
                && register.list_heads(&Key::KeptNames(*author)).is_empty()
        });
        if authors.is_empty() {
            return Ok(());
        }
        let mut change = change.clone();
        for &author in &authors {
            let list = sign_list(session, register, author, Value::AllEntries)?;
            change.entries.push(list);
        }
        self.add_authors(authors);
        session.confirm_change(change, None)
    }

    fn is_removed(&self, author: NodeId) -> bool {
        self.is_removal && self.authors.contains(&author)
    }

    /// Also closes the lists of interrupted commands, and replaces those that a removal had
    /// missed, which 0.8.0 still counts. As part of `change`, which revokes or
    /// expels the authors, they need no response from the revoked members of the quorum.
    fn close_lists(
        &mut self,
        session: &OperatorSession,
        mut change: Change,
        prepared_list: Option<Arc<Entry>>,
    ) -> anyhow::Result<()> {
        let prepared_key = prepared_list.as_ref().map(|list| list.body().key);
        let list_open_authors = || -> anyhow::Result<(Vec<NodeId>, Register)> {
            let snapshot = fetch_snapshot(&session.client)?;
            let (members, register) = (snapshot.members_view.get_members(), snapshot.register);
            let keeps_names = |author| {
                let mut lists = register.list_heads(&Key::KeptNames(author)).iter();
                lists.any(|list| list.body().value != Value::Entries(Vec::new()))
            };
            let mut authors = register.list_authors_with_lists();
            authors.retain(|&author| match self.is_removed(author) {
                true => keeps_names(author),
                // The box may have published that list, but has not confirmed it.
                false if prepared_key == Some(Key::KeptNames(author)) => true,
                false => {
                    !register.has_final_list(author)
                        && members.iter().all(|member| member.id != author)
                }
            });
            Ok((authors, register))
        };
        let (open_authors, _) = list_open_authors()?;
        let Some(first_author) = open_authors.first() else {
            return Ok(());
        };
        session.read_quorum(&[*first_author])?;
        let (mut authors, register) = list_open_authors()?;
        // The read may have preceded the confirmation of another computer's revocation.
        authors.retain(|author| open_authors.contains(author));
        self.update_names(session, &register);
        for author in authors {
            let heads = register.list_heads(&Key::KeptNames(author));
            let list = match self.is_removed(author) {
                true => sign_removal(session, &register, author)?,
                false if register.has_final_list(author) => {
                    change.entries.extend_from_slice(heads);
                    continue;
                }
                false => {
                    let value = Value::Entries(list_kept_ids(session, &register, author));
                    // The box may publish the prepared list meanwhile, and one entry suffices.
                    match prepared_list.clone().filter(|list| {
                        list.body().value == value && heads.iter().all(|head| list.supersedes(head))
                    }) {
                        Some(list) => list,
                        None => sign_list(session, &register, author, value)?,
                    }
                }
            };
            change.entries.push(list);
        }
        session.confirm_change(change, None)
    }

    /// Prints the names that `register` adds.
    fn update_names(&mut self, session: &OperatorSession, register: &Register) {
        let mut names = Vec::new();
        for author in &self.authors {
            let author_names = list_names(session, register, *author);
            names.extend(author_names.into_iter().map(|(_, name)| name));
        }
        let new_names = names.iter().filter(|name| !self.names.contains(name));
        let new_names: Vec<_> = new_names.map(String::as_str).collect();
        if !new_names.is_empty() {
            let heading = match self.is_removal {
                true => {
                    "These named templates end, and applications that use them will get an error"
                }
                false => {
                    "These named templates stay, because neighbors may use them; --remove-names or `kvmesh template remove NAME` ends them"
                }
            };
            eprintln!("{heading}:\n  {}", new_names.join("\n  "));
        }
        if !self.is_removal || self.names.is_empty() {
            self.names = names;
        }
    }

    /// Adds the names, if there are any, to a command's JSON `result`.
    pub fn extend_result(&self, result: &mut serde_json::Value) {
        let field = match self.is_removal {
            _ if self.names.is_empty() => return,
            true => "removed_names",
            false => "kept_names",
        };
        result[field] = self.names.clone().into();
    }
}

/// If `change` is a revocation with an open list, signs the final list, which the box publishes even
/// if this command is killed. A gateway of another zone is not trusted with that decision.
fn prepare_final_list(
    session: &OperatorSession,
    change: &Change,
) -> anyhow::Result<Option<Arc<Entry>>> {
    let [open_list] = &change.entries[..] else {
        return Ok(None);
    };
    let (Key::KeptNames(author), Value::AllEntries) =
        (open_list.body().key, &open_list.body().value)
    else {
        return Ok(None);
    };
    if change.records.is_empty() || session.client.route.is_some() {
        return Ok(None);
    }
    let mut register = session.register.clone();
    register.extend([open_list.clone()]);
    let ids = list_kept_ids(session, &register, author);
    let final_list = sign_list(session, &register, author, Value::Entries(ids))?;
    let mut change = change.clone();
    change.entries.push(final_list.clone());
    let known_entries = register.list_author_entries(author);
    let request = Request::PrepareFinalList {
        change: (&change).into(),
        known_ids: known_entries.iter().map(|entry| entry.id()).collect(),
    };
    // A box of 0.8.0 refuses the request, and the command's second step does not need it.
    _ = block_on(session.client.send_request(request));
    Ok(Some(final_list))
}

/// Returns the boxes that have names in `register`, and that `view` does not list.
pub fn list_departed_authors(view: &MeshView, register: &Register) -> Vec<NodeId> {
    let (mut authors, members) = (register.list_authors(), view.get_members());
    authors.retain(|&author| {
        members.iter().all(|member| member.id != author)
            && !list_author_namings(register, author).is_empty()
    });
    authors
}

/// Signs an open list for each of `authors` that has a final one, so that it can name texts again.
pub fn reopen_lists(
    session: &OperatorSession,
    authors: impl IntoIterator<Item = NodeId>,
) -> anyhow::Result<Vec<Arc<Entry>>> {
    // This computer may also have a list that has never reached a box.
    let register = fetch_snapshot(&session.client)?.register;
    (authors.into_iter())
        .filter(|author| register.has_final_list(*author))
        .map(|author| sign_list(session, &register, author, Value::AllEntries))
        .collect()
}

fn list_kept_ids(session: &OperatorSession, register: &Register, author: NodeId) -> Vec<EntryId> {
    let names = list_names(session, register, author).into_iter();
    let mut ids = Vec::from_iter(names.map(|(id, _)| id));
    if !ids.is_empty() {
        // Later releases keep these anyway, and 0.8.0 must have the same entries.
        let mut withdrawals = register.list_author_entries(author);
        withdrawals.retain(|entry| entry.is_imported() && entry.body().value == Value::Removed);
        ids.extend(withdrawals.iter().map(|entry| entry.id()));
    }
    ids
}

/// Returns the usable names of `author`, each with its entry.
fn list_names(
    session: &OperatorSession,
    register: &Register,
    author: NodeId,
) -> Vec<(EntryId, String)> {
    let mut names = Vec::new();
    for naming in list_author_namings(register, author) {
        let name_hash = naming.body().key.get_name_hash();
        if name_hash.is_some_and(|name| is_name_removed(register, name)) {
            continue;
        }
        let blob = naming.blob().expect("a naming has a text");
        // A card that cannot be read must not prevent a revocation.
        let name = match session.read_blob(&blob).ok().flatten() {
            Some(content) => {
                NamedTemplate::decode(&session.operator.public_key(), naming, &content)
                    .map(|template| template.name().to_owned())
            }
            None => Some(format!("{:?} (the box lacks its text)", naming.id())),
        };
        names.extend(name.map(|name| (naming.id(), name)));
    }
    names
}

pub fn sign_list(
    session: &OperatorSession,
    register: &Register,
    author: NodeId,
    value: Value,
) -> anyhow::Result<Arc<Entry>> {
    let key_pair = session.operator.key_pair();
    let (time_ms, nonce) = (get_unix_time_ms(), rand::random());
    sign_kept_names(key_pair, register, author, value, time_ms, nonce)
        .context("cannot list the named templates")
}

pub fn sign_removal(
    session: &OperatorSession,
    register: &Register,
    author: NodeId,
) -> anyhow::Result<Arc<Entry>> {
    sign_removal_list(
        session.operator.key_pair(),
        register,
        author,
        get_unix_time_ms(),
    )
    .context("cannot end the named templates")
}
