//! Decides what happens to the named templates of the boxes that a command revokes or expels.
//!
//! A box can confirm names until the quorum has its revocation. So the revocation keeps all of them,
//! and the list that admits no further one is signed after a later read.

use std::sync::Arc;

use anyhow::Context;
use kvmesh_core::identity::NodeId;
use kvmesh_log::names::{NamedTemplate, is_name_removed, list_author_namings, sign_kept_names};
use kvmesh_log::{Change, Entry, EntryId, Key, Register, Value};
use kvmesh_net::operator::ChangeError;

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
        leaving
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
            let value = if self.is_removal {
                let has_entries = !register.list_author_entries(author).is_empty();
                (has_entries || !stored_lists.is_empty()).then_some(Value::Entries(Vec::new()))
            } else if members.iter().any(|member| member.id == author) {
                Some(Value::AllEntries)
            } else {
                // A repeated command confirms the earlier list. One of 0.7.0 had none.
                change.entries.extend_from_slice(stored_lists);
                None
            };
            if let Some(value) = value {
                change
                    .entries
                    .push(sign_list(session, register, author, value)?);
            }
        }
        let exclusion = session
            .operator
            .sign_exclusion(register, session.zone, &self.authors)?;
        change.entries.extend(exclusion.entries);
        session.submit_change(change, None)?;
        self.close_lists(session, exclusion_part).map_err(|error| {
            ChangeError::Unconfirmed(format!(
                "the box has left the mesh, but its list of named templates is still open: {error:#}"
            ))
            .into()
        })
    }

    /// Also closes the lists of interrupted commands. As part of `change`, which revokes or
    /// expels the authors, they need no response from the revoked members of the quorum.
    fn close_lists(&mut self, session: &OperatorSession, mut change: Change) -> anyhow::Result<()> {
        let list_open_authors = || -> anyhow::Result<(Vec<NodeId>, Register)> {
            let snapshot = fetch_snapshot(&session.client)?;
            let members = snapshot.members_view.get_members();
            let mut authors = snapshot.register.list_authors_with_open_lists();
            authors.retain(|author| members.iter().all(|member| member.id != *author));
            Ok((authors, snapshot.register))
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
            let ids = list_names(session, &register, author).into_iter();
            let value = Value::Entries(ids.map(|(id, _)| id).collect());
            change
                .entries
                .push(sign_list(session, &register, author, value)?);
        }
        session.submit_change(change, None)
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
