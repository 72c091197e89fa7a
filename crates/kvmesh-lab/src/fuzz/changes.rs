//! Makes the operator's changes, and checks that confirmed ones are durable and reach every member.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use kvmesh_core::identity::NodeId;
use kvmesh_net::mesh::{
    HISTORY_LENGTH, Mesh, MeshView, SignedChange, TemplateEdit, TemplateHistory, ViewScope,
};
use tokio::time::{Instant, timeout};

use super::Findings;
use super::case::Edit;
use crate::simulation::SimulatedCluster;

const CHANGE_TIMEOUT: Duration = Duration::from_secs(60);
/// The disks that must have a change when it is confirmed.
const REPLICA_COUNT: usize = 3;

/// The text in effect and the staged text.
type TemplateTexts = [Option<Arc<str>>; 2];

#[derive(Clone, Debug, PartialEq)]
pub enum Subject {
    Template(String),
    Revocation(usize),
    InvitationClosure,
}

#[derive(Clone)]
pub struct Change {
    pub subject: Subject,
    /// The node that it was submitted to.
    pub node: usize,
    pub signing_time: Instant,
    pub is_confirmed: bool,
    /// The signed record that the change consists of, without a closure's copy.
    pub record: Bytes,
    version: u64,
    pub texts: TemplateTexts,
}

pub enum Request {
    Publish {
        name: String,
        text: Arc<str>,
    },
    Stage {
        name: String,
        text: Arc<str>,
    },
    /// Any edit but [`Edit::Stage`].
    Edit {
        name: String,
        edit: Edit,
    },
    Revoke {
        node: usize,
        id: NodeId,
    },
    CloseInvitation,
}

#[derive(Default)]
pub struct ChangeLog {
    /// In order of signing.
    pub changes: RefCell<Vec<Change>>,
    /// When an old disk replaced a node's records.
    pub restoration_times: RefCell<Vec<Instant>>,
}

impl ChangeLog {
    /// A change may fail under faults. It may then take effect or not.
    pub async fn submit_change(
        &self,
        cluster: &SimulatedCluster,
        node: usize,
        request: Request,
        findings: &Findings,
    ) {
        let submit = async {
            let mesh = cluster.get_mesh(node)?;
            let (change, encoded) = self.sign_change(cluster, node, request).await?;
            let index = self.changes.borrow().len();
            self.changes.borrow_mut().push(change);
            let submit = async move { Ok(mesh.submit_change(&encoded).await?) };
            cluster.run_on_node(node, submit).await.map(|()| index)
        };
        if let Ok(Ok(index)) = timeout(CHANGE_TIMEOUT, submit).await {
            self.changes.borrow_mut()[index].is_confirmed = true;
            self.check_replicas(cluster, index, findings);
        }
    }

    async fn sign_change(
        &self,
        cluster: &SimulatedCluster,
        node: usize,
        request: Request,
    ) -> Result<(Change, Bytes)> {
        let (operator, mesh) = (cluster.operator(), cluster.get_mesh(node)?);
        let scopes = match &request {
            Request::Publish { name, .. }
            | Request::Stage { name, .. }
            | Request::Edit { name, .. } => TemplateHistory::get_scopes(name).to_vec(),
            Request::Revoke { .. } | Request::CloseInvitation => vec![ViewScope::Members],
        };
        let view = (cluster.run_on_node(node, get_view(mesh, scopes))).await?;
        let sign_edit = |name: String, edit: TemplateEdit| -> Result<_> {
            let texts = match &edit {
                TemplateEdit::Publish(text) => [Some(text.clone()), None],
                TemplateEdit::Stage(text) => {
                    let current = view.get_template(&name);
                    let current_text = current.and_then(|template| template.text.clone());
                    [current_text, Some(text.clone())]
                }
                TemplateEdit::Remove => [None, None],
            };
            // A reference would keep a node's allocation alive, and look like a leak.
            let texts = texts.map(|text| text.as_deref().map(Arc::from));
            let change = operator.sign_template_edit(&view, &name, edit, 0)?;
            Ok((Subject::Template(name), change, texts))
        };
        let (subject, SignedChange { encoded, version }, texts) = match request {
            Request::Publish { name, text } => sign_edit(name, TemplateEdit::Publish(text))?,
            Request::Stage { name, text } => {
                self.check_view_is_current(&view, &name)?;
                sign_edit(name, TemplateEdit::Stage(text))?
            }
            Request::Edit { name, edit } => {
                self.check_view_is_current(&view, &name)?;
                let edit = plan_edit(&view, &name, &edit).context("the edit does not apply")?;
                sign_edit(name, edit)?
            }
            Request::Revoke { node, id } => (
                Subject::Revocation(node),
                operator.sign_revocation(id)?,
                [None, None],
            ),
            Request::CloseInvitation => {
                let signed = operator.sign_invitation_closure(
                    &view,
                    cluster.settings().create_open_invitation().id(),
                )?;
                (Subject::InvitationClosure, signed, [None, None])
            }
        };
        let change = Change {
            subject,
            node,
            signing_time: Instant::now(),
            is_confirmed: false,
            record: get_first_record(&encoded),
            version,
            texts,
        };
        Ok((change, encoded))
    }

    /// The command line refuses a relative edit in the same case.
    fn check_view_is_current(&self, view: &MeshView, name: &str) -> Result<()> {
        let subject = Subject::Template(name.into());
        let changes = self.changes.borrow();
        let last_change = changes.iter().rfind(|change| change.subject == subject);
        ensure!(
            last_change.is_none_or(|change| change.version <= view.get_template_version(name)),
            "the node lacks the last version of `{name}`"
        );
        Ok(())
    }

    /// Looks for a change that was just confirmed in the files that would survive a power cut.
    fn check_replicas(&self, cluster: &SimulatedCluster, index: usize, findings: &Findings) {
        let changes = self.changes.borrow();
        let change = &changes[index];
        // A later change may have replaced the record on a disk.
        let replacements = changes[index..]
            .iter()
            .filter(|other| other.subject == change.subject);
        let has_record = |node: &usize| {
            let files = cluster
                .network()
                .get_disk(*node)
                .list_durable_files("records/");
            (files.iter()).any(|file| {
                replacements
                    .clone()
                    .any(|other| contains_bytes(file, &other.record))
            })
        };
        let disk_count = (0..cluster.count_nodes())
            .filter(has_record)
            .take(REPLICA_COUNT)
            .count();
        let lost_disk_count = (self.restoration_times.borrow().iter())
            .filter(|time| **time >= change.signing_time)
            .count();
        findings.check("confirmed_change", disk_count + lost_disk_count >= REPLICA_COUNT, || {
            format!(
                "{:?} was confirmed by node {} while {disk_count} disks had it; expected {REPLICA_COUNT}",
                change.subject, change.node
            )
        });
    }

    /// `mesh` must have every confirmed change within the history length, and no earlier one in effect.
    pub fn check_final_records(&self, node: usize, mesh: &Mesh, findings: &Findings) {
        let changes = self.changes.borrow();
        for (index, change) in changes.iter().enumerate() {
            let accepted_changes = changes[index..]
                .iter()
                .filter(|other| other.subject == change.subject);
            if !change.is_confirmed {
                continue;
            }
            let is_present = match &change.subject {
                Subject::Template(name) => {
                    let mut templates = mesh.get_published_templates().into_iter();
                    let texts = (templates.find(|template| template.name == *name))
                        .map_or([None, None], |template| {
                            [template.text, template.staged_text]
                        });
                    let revisions = mesh.export_view(&ViewScope::Template(name.clone()));
                    accepted_changes.clone().any(|other| other.texts == texts)
                        && (accepted_changes.skip(1).count() > usize::from(HISTORY_LENGTH)
                            || contains_bytes(&revisions, &change.record))
                }
                Subject::Revocation(_) | Subject::InvitationClosure => {
                    has_member_record(mesh, &change.record)
                }
            };
            findings.check("surviving_change", is_present, || {
                format!(
                    "node {node} lacks version {} of {:?}, which node {} confirmed",
                    change.version, change.subject, change.node
                )
            });
        }
    }
}

async fn get_view(mesh: Mesh, scopes: Vec<ViewScope>) -> Result<MeshView> {
    mesh.catch_up().await?;
    let views = scopes.iter().map(|scope| mesh.export_view(scope));
    Ok(MeshView::decode(
        mesh.operator_key(),
        &MeshView::concatenate(views),
    )?)
}

fn plan_edit(view: &MeshView, name: &str, edit: &Edit) -> Option<TemplateEdit> {
    let text = match edit {
        Edit::Remove => return Some(TemplateEdit::Remove),
        Edit::Activate => view.get_template(name)?.staged_text.clone()?,
        Edit::Rollback => TemplateHistory::new(view, name).find_previous_text().ok()?,
        Edit::Stage(_) => return None,
    };
    Some(TemplateEdit::Publish(text))
}

/// Each record starts with the length of its remainder.
fn get_first_record(records: &Bytes) -> Bytes {
    let prefix = *records.first_chunk().expect("a change has a record");
    records.slice(..prefix.len() + u32::from_le_bytes(prefix) as usize)
}

pub fn has_member_record(mesh: &Mesh, record: &[u8]) -> bool {
    contains_bytes(&mesh.export_view(&ViewScope::Members), record)
}

fn contains_bytes(content: &[u8], part: &[u8]) -> bool {
    memchr::memmem::find(content, part).is_some()
}
