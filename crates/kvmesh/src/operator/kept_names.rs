//! Decides what happens to the named templates of the boxes that a command revokes or expels.

use kvmesh_core::identity::NodeId;
use kvmesh_log::names::{NamedTemplate, is_name_removed, list_author_namings, sign_kept_names};
use kvmesh_log::{Change, EntryId, Key};
use serde_json::Value;

use super::session::OperatorSession;
use crate::clock::get_unix_time_ms;

/// The names of the boxes that leave the mesh.
pub struct LeavingNames {
    ids_by_author: Vec<(NodeId, Vec<EntryId>)>,
    names: Vec<String>,
    is_removal: bool,
}

impl LeavingNames {
    /// Also prints the names, so call it before the question.
    pub fn list(
        session: &OperatorSession,
        authors: impl IntoIterator<Item = NodeId>,
        is_removal: bool,
    ) -> anyhow::Result<Self> {
        let (register, operator) = (&session.register, session.operator.public_key());
        let mut leaving = Self {
            ids_by_author: Vec::new(),
            names: Vec::new(),
            is_removal,
        };
        for author in authors {
            let mut ids = Vec::new();
            for naming in list_author_namings(register, author) {
                let name_hash = naming.body().key.get_name_hash();
                if name_hash.is_some_and(|name| is_name_removed(register, name)) {
                    continue;
                }
                let blob = naming.blob().expect("a naming has a text");
                let name = match session.read_blob(&blob)? {
                    Some(content) => NamedTemplate::decode(&operator, naming, &content)
                        .map(|template| template.name().to_owned()),
                    None => Some(format!("{:?} (still downloading)", naming.id())),
                };
                ids.extend(name.is_some().then(|| naming.id()));
                leaving.names.extend(name);
            }
            leaving.ids_by_author.push((author, ids));
        }
        leaving.print_names();
        Ok(leaving)
    }

    fn print_names(&self) {
        let heading = match self.is_removal {
            _ if self.names.is_empty() => return,
            true => "These named templates end, and applications that use them will get an error",
            false => {
                "These named templates stay, because neighbors may use them; --remove-names or `kvmesh template remove NAME` ends them"
            }
        };
        eprintln!("{heading}:\n  {}", self.names.join("\n  "));
    }

    /// Adds the list of each author to `change`, which must revoke or expel it.
    pub fn sign_lists(&self, session: &OperatorSession, change: &mut Change) -> anyhow::Result<()> {
        let (register, members) = (&session.register, session.members_view.get_members());
        for (author, ids) in &self.ids_by_author {
            let stored_lists = register.list_heads(&Key::KeptNames(*author));
            if !self.is_removal && members.iter().all(|member| member.id != *author) {
                // A repeated command confirms the earlier list.
                change.entries.extend_from_slice(stored_lists);
            } else if !(stored_lists.is_empty() && register.list_author_entries(*author).is_empty())
            {
                let kept_ids = if self.is_removal { &[] } else { &ids[..] };
                change.entries.push(sign_kept_names(
                    session.operator.key_pair(),
                    register,
                    *author,
                    kept_ids.to_vec(),
                    get_unix_time_ms(),
                    rand::random(),
                )?);
            }
        }
        Ok(())
    }

    /// Adds the names, if there are any, to a command's JSON `result`.
    pub fn extend_result(&self, result: &mut Value) {
        let field = match self.is_removal {
            _ if self.names.is_empty() => return,
            true => "removed_names",
            false => "kept_names",
        };
        result[field] = self.names.clone().into();
    }
}
