//! Makes the operator's changes, and checks that confirmed ones are durable and reach every member.

use std::cell::RefCell;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use kvmesh_core::identity::NodeId;
use kvmesh_log::quorum::{QuorumSet, compute_write_size};
use kvmesh_log::templates::{TemplateEdit, TemplateEntries, TemplateHistory};
use kvmesh_log::{Entry, HISTORY_LENGTH, Key, NameHash, Register, ZoneId};
use kvmesh_net::mesh::Mesh;
use kvmesh_net::operator::{
    self, ChangeError, ChangeTarget, Route, Snapshot, fetch_snapshot, find_route, read_quorum,
};
use tokio::time::{Instant, timeout};

use super::Findings;
use super::case::Edit;
use crate::cluster::ClusterSettings;
use crate::simulation::SimulatedCluster;

const CHANGE_TIMEOUT: Duration = Duration::from_secs(60);
/// A revocation by ID is also signed without a read quorum.
const REVOCATION_READ_TIMEOUT: Duration = Duration::from_secs(10);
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
    /// The zone that first confirms it.
    zone: ZoneId,
    pub signing_time: Instant,
    pub confirmation_time: Option<Instant>,
    /// The signed record of a revocation, or else empty.
    pub record: Bytes,
    pub entries: Vec<Arc<Entry>>,
    blobs: Vec<Bytes>,
    pub texts: TemplateTexts,
    /// Of earlier unconfirmed stagings that the signer lacked, and whose version exceeds this
    /// change's. Such a staging counts as the later edit, and so stays staged.
    concurrent_staged_texts: Vec<Arc<str>>,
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

impl Request {
    /// Returns a node of the zone that first confirms the change, if it is made through `node`.
    fn select_zone_node(&self, node: usize, node_count: usize) -> usize {
        match self {
            Self::Revoke { node, .. } => *node,
            Self::CloseInvitation => node_count - 1,
            _ => node,
        }
    }
}

/// The node of a command, or a gateway of another zone that it reaches.
#[derive(Clone)]
struct RoutedMesh {
    mesh: Mesh,
    route: Option<Route>,
}

impl ChangeTarget for RoutedMesh {
    async fn send_request(
        &self,
        request: operator::Request,
    ) -> Result<operator::Response, ChangeError> {
        let request = match self.route {
            Some(route) => route.wrap_request(&request),
            None => request,
        };
        self.mesh.send_request(request).await
    }
}

async fn connect_to_zone(
    cluster: &SimulatedCluster,
    node: usize,
    zone_node: usize,
    request: &Request,
) -> Result<RoutedMesh> {
    let (mesh, zone) = (
        cluster.get_mesh(node)?,
        cluster.settings().get_zone_id(zone_node),
    );
    if mesh.log().zone() == zone {
        return Ok(RoutedMesh { mesh, route: None });
    }
    let excluded_ids = match request {
        Request::Revoke { id, .. } => vec![*id],
        _ => Vec::new(),
    };
    let connect = async move {
        let route = Some(find_route(&mesh, zone, &excluded_ids).await?);
        Ok(RoutedMesh { mesh, route })
    };
    cluster.run_on_node(node, connect).await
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
            let settings = cluster.settings();
            let zone_node = request.select_zone_node(node, cluster.count_nodes());
            let mesh = connect_to_zone(cluster, node, zone_node, &request).await?;
            let snapshot = self
                .read_snapshot(cluster, node, mesh.clone(), &request, findings)
                .await?;
            let (change, signed) = self.sign_change(cluster, node, request, &snapshot)?;
            let index = self.changes.borrow().len();
            self.changes.borrow_mut().push(change);
            let (target, site_change) = (mesh.clone(), signed.select_site_wide_part());
            let submit = async move {
                let request = operator::Request::Submit {
                    change: (&signed).into(),
                    base: None,
                };
                target.send_request(request).await?;
                Ok(fetch_snapshot(&target).await?.get_active_sets().sets)
            };
            let later_sets = cluster.run_on_node(node, submit).await?;
            let sets = [snapshot.get_active_sets().sets, later_sets].concat();
            let change = self.changes.borrow()[index].clone();
            self.check_replicas(cluster, &change, zone_node, &sets, findings);
            // Without a set, the command reports the change as confirmed only after it has named one.
            let confirm = || {
                self.changes.borrow_mut()[index]
                    .confirmation_time
                    .get_or_insert_with(Instant::now);
            };
            if settings.has_several_zones() && !site_change.entries.is_empty() {
                let (operator, own_mesh) = (cluster.operator().clone(), mesh.mesh.clone());
                let submit =
                    async move { Ok(operator.submit_site_change(&own_mesh, &site_change).await?) };
                cluster.run_on_node(node, submit).await?;
                let site_part = Change {
                    record: Bytes::new(),
                    ..change
                };
                for zone_node in settings.list_join_nodes() {
                    self.check_replicas(cluster, &site_part, zone_node, &[], findings);
                }
            }
            if !sets.is_empty() || self.changes.borrow()[index].entries.is_empty() {
                confirm();
            }
            let operator = cluster.operator().clone();
            let update = async move { Ok(operator.update_quorum(&mesh).await?) };
            cluster.run_on_node(node, update).await.map(|()| confirm())
        };
        let _ = timeout(CHANGE_TIMEOUT, submit).await;
    }

    /// Reads the quorum, which must deliver every confirmed entry.
    async fn read_snapshot(
        &self,
        cluster: &SimulatedCluster,
        node: usize,
        mesh: RoutedMesh,
        request: &Request,
        findings: &Findings,
    ) -> Result<Snapshot> {
        let start_time = Instant::now();
        let revoked_id = match request {
            Request::Revoke { id, .. } => Some(*id),
            _ => None,
        };
        let read = async move {
            match revoked_id {
                Some(id) => _ = read_quorum(&mesh, REVOCATION_READ_TIMEOUT, &[id]).await,
                None => read_quorum(&mesh, CHANGE_TIMEOUT, &[]).await?,
            }
            Ok(fetch_snapshot(&mesh).await?)
        };
        let snapshot = cluster.run_on_node(node, read).await?;
        for change in self.changes.borrow().iter() {
            if revoked_id.is_none()
                && change
                    .confirmation_time
                    .is_some_and(|time| time < start_time)
            {
                let mut entries = change.iter_zone_entries(snapshot.zone);
                let is_valid = entries.all(|entry| snapshot.register.contains(&entry.id()))
                    || self.may_be_hidden(change.signing_time, Instant::now());
                findings.check("command_view", is_valid, || {
                    format!(
                        "a command on node {node} did not see the confirmed {:?}",
                        change.subject
                    )
                });
            }
        }
        Ok(snapshot)
    }

    /// A read finds a confirmed change unless more than one disk was restored since its signing.
    pub fn may_be_hidden(&self, signing_time: Instant, read_end_time: Instant) -> bool {
        self.count_restorations(signing_time..=read_end_time) > 1
    }

    fn count_restorations(&self, period: RangeInclusive<Instant>) -> usize {
        let times = self.restoration_times.borrow();
        times.iter().filter(|time| period.contains(time)).count()
    }

    fn sign_change(
        &self,
        cluster: &SimulatedCluster,
        node: usize,
        request: Request,
        snapshot: &Snapshot,
    ) -> Result<(Change, kvmesh_log::Change)> {
        let (operator, register) = (cluster.operator(), &snapshot.register);
        let sign_edit = |name: String, edit: TemplateEdit| -> Result<_> {
            let texts = match &edit {
                TemplateEdit::Publish(text) => [Some(text.clone()), None],
                TemplateEdit::Stage(text) => {
                    let current = TemplateEntries::new(register, NameHash::compute(&name));
                    [
                        current.text.and_then(|entry| self.find_text(entry)),
                        Some(text.clone()),
                    ]
                }
                _ => [None, None],
            };
            // A reference would keep a node's allocation alive, and look like a leak.
            let texts = texts.map(|text| text.as_deref().map(Arc::from));
            let change = operator.sign_edit(snapshot, &name, edit)?;
            Ok((Subject::Template(name), change, texts))
        };
        let (subject, signed, texts) = match request {
            Request::Publish { name, text } => sign_edit(name, TemplateEdit::Publish(text))?,
            Request::Stage { name, text } => {
                self.check_view_is_current(register, &name)?;
                sign_edit(name, TemplateEdit::Stage(text))?
            }
            Request::Edit { name, edit } => {
                self.check_view_is_current(register, &name)?;
                let edit = self.plan_edit(register, &name, &edit);
                sign_edit(name, edit.context("the edit does not apply")?)?
            }
            Request::Revoke { node, id } => {
                let mut signed = operator.sign_exclusion(register, snapshot.zone, &[id])?;
                signed.records = operator.sign_revocation(id)?.encoded.into();
                (Subject::Revocation(node), signed, [None, None])
            }
            Request::CloseInvitation => {
                let signed = operator.sign_invitation_closure(
                    &snapshot.members_view,
                    cluster.settings().create_open_invitation().id(),
                )?;
                (Subject::InvitationClosure, signed, [None, None])
            }
        };
        let get_version =
            |entries: &[Arc<Entry>]| entries.iter().map(|entry| entry.body().version).max();
        let concurrent_staged_texts = (self.changes.borrow().iter())
            .filter(|other| other.subject == subject && other.confirmation_time.is_none())
            .filter(|other| !other.is_in_register(register))
            .filter(|other| get_version(&other.entries) > get_version(&signed.entries))
            .filter_map(|other| other.texts[1].clone())
            .collect();
        let change = Change {
            subject,
            node,
            zone: snapshot.zone,
            signing_time: Instant::now(),
            confirmation_time: None,
            record: get_first_record(&signed.records),
            entries: signed.entries.clone(),
            blobs: signed.blobs.clone(),
            texts,
            concurrent_staged_texts,
        };
        Ok((change, signed))
    }

    /// The command line would first restore the last edit from the operator's replica.
    fn check_view_is_current(&self, register: &Register, name: &str) -> Result<()> {
        let subject = Subject::Template(name.into());
        let changes = self.changes.borrow();
        let last_change = changes.iter().rfind(|change| change.subject == subject);
        ensure!(
            last_change.is_none_or(|change| change.is_in_register(register)),
            "the node lacks the last version of `{name}`"
        );
        Ok(())
    }

    fn plan_edit(&self, register: &Register, name: &str, edit: &Edit) -> Option<TemplateEdit> {
        let history = TemplateHistory::new(register, NameHash::compute(name));
        let entry = match edit {
            Edit::Remove => return Some(TemplateEdit::Remove),
            Edit::Activate => history.current.staged_text?,
            Edit::Rollback => history.list_earlier_texts().first()?.1,
            Edit::Stage(_) => return None,
        };
        self.find_text(entry).map(TemplateEdit::Publish)
    }

    fn find_text(&self, entry: &Arc<Entry>) -> Option<Arc<str>> {
        let changes = self.changes.borrow();
        let change = changes
            .iter()
            .find(|change| change.entries.contains(entry))?;
        let is_staged = matches!(entry.body().key, Key::StagedTemplate(_));
        change.texts[usize::from(is_staged)].clone()
    }

    /// Looks for a change that was just confirmed in the files that would survive a power cut, in
    /// the zone of `zone_node`.
    /// `sets` are those that its node knew at the signing or the confirmation.
    fn check_replicas(
        &self,
        cluster: &SimulatedCluster,
        change: &Change,
        zone_node: usize,
        sets: &[QuorumSet],
        findings: &Findings,
    ) {
        let has_change = |node: &usize| {
            let files = cluster
                .network()
                .get_disk(*node)
                .list_durable_files("records/");
            let is_saved = |part: &[u8]| files.iter().any(|file| contains_bytes(file, part));
            change.entries.iter().all(|entry| is_saved(entry.encoded()))
                && change.blobs.iter().all(|blob| is_saved(blob))
                && (change.record.is_empty() || is_saved(&change.record))
        };
        let holder_ids: Vec<_> = (cluster.settings().get_zone_nodes(zone_node))
            .filter(has_change)
            .map(|node| cluster.settings().derive_node_key(node).public_key())
            .collect();
        let lost_disk_count = self.count_restorations(change.signing_time..=Instant::now());
        // A revocation is also confirmed by the members that it leaves, however few.
        let revoked_id = match change.subject {
            Subject::Revocation(node) => {
                Some(cluster.settings().derive_node_key(node).public_key())
            }
            _ => None,
        };
        let has_write_quorum = |set: &QuorumSet| {
            let holders = set.members.iter().filter(|id| holder_ids.contains(id));
            let other_members = set.members.iter().filter(|id| Some(**id) != revoked_id);
            let required_count = compute_write_size(set.members.len()).min(other_members.count());
            holders.count() + lost_disk_count >= required_count
        };
        let is_durable = holder_ids.len() + lost_disk_count >= REPLICA_COUNT
            && (sets.is_empty() || sets.iter().any(has_write_quorum));
        findings.check("confirmed_change", is_durable, || {
            format!(
                "{:?} was confirmed by node {} while {} disks had it; expected {REPLICA_COUNT} and a write quorum",
                change.subject, change.node, holder_ids.len()
            )
        });
    }

    /// `mesh` must have every confirmed change, its text within the history length, and no earlier
    /// one in effect. `meshes` are those of all members.
    pub fn check_final_records(
        &self,
        node: usize,
        mesh: &Mesh,
        meshes: &[&Mesh],
        settings: &ClusterSettings,
        findings: &Findings,
    ) {
        let (zone_nodes, last_node) = (
            settings.get_zone_nodes(node),
            settings.scenario.node_count - 1,
        );
        let changes = self.changes.borrow();
        for (index, change) in changes.iter().enumerate() {
            let accepted_changes = changes[index..]
                .iter()
                .filter(|other| other.subject == change.subject);
            if change.confirmation_time.is_none() {
                continue;
            }
            let is_present = match &change.subject {
                Subject::Template(name) => {
                    let log = mesh.log();
                    let texts = log
                        .get_published_template(name)
                        .map_or([None, None], |template| {
                            [template.text, template.staged_text]
                        });
                    let mut blobs = change.entries.iter().filter_map(|entry| entry.blob());
                    (index..changes.len())
                        .filter(|later| changes[*later].subject == change.subject)
                        .any(|later| has_expected_texts(&changes[..=later], meshes, &texts))
                        && log.read(|register| change.is_in_register(register))
                        && (accepted_changes.skip(1).count() > HISTORY_LENGTH
                            || blobs.all(|blob| log.has_blob(&blob)))
                }
                Subject::Revocation(revoked_node) => {
                    has_member_record(mesh, &change.record) == zone_nodes.contains(revoked_node)
                        && mesh.log().read(|register| change.is_in_register(register))
                }
                Subject::InvitationClosure => {
                    let invitation = settings.create_open_invitation().id();
                    let is_expected = zone_nodes.contains(&last_node);
                    mesh.log().read(|register| change.is_in_register(register)) == is_expected
                        && mesh.is_invitation_closed(&invitation) == is_expected
                }
            };
            findings.check("surviving_change", is_present, || {
                format!(
                    "node {node} lacks change {index}, of {:?}, which node {} confirmed",
                    change.subject, change.node
                )
            });
        }
    }
}

fn has_expected_texts(changes: &[Change], meshes: &[&Mesh], texts: &TemplateTexts) -> bool {
    let [expected_text, expected_staged_text] = compute_expected_texts(changes, meshes);
    let is_concurrent = |text: &Arc<str>| {
        (changes.last()).is_some_and(|change| change.concurrent_staged_texts.contains(text))
    };
    texts[0] == expected_text
        && (texts[1] == expected_staged_text || texts[1].as_ref().is_some_and(is_concurrent))
}

/// Returns the texts that the last of `changes` leaves. A staging does not write the text in effect,
/// so the previous one applies if an unconfirmed edit has survived on none of `meshes`.
fn compute_expected_texts(changes: &[Change], meshes: &[&Mesh]) -> TemplateTexts {
    let (change, earlier_changes) = changes.split_last().expect("changes is not empty");
    let is_lost = |edit: &&Change| {
        edit.confirmation_time.is_none() && !meshes.iter().any(|mesh| edit.is_held_by(mesh))
    };
    let mut earlier_edits = (earlier_changes.iter().rev())
        .filter(|edit| edit.subject == change.subject && !edit.is_staging())
        .peekable();
    let mut texts = change.texts.clone();
    if change.is_staging() && earlier_edits.peek().is_some_and(is_lost) {
        let surviving_edit = earlier_edits.find(|edit| !is_lost(edit));
        texts[0] = surviving_edit.and_then(|edit| edit.texts[0].clone());
    }
    texts
}

impl Change {
    /// Iterates over the entries that `zone` must have. A closure stays in its own zone.
    pub fn iter_zone_entries(&self, zone: ZoneId) -> impl Iterator<Item = &Arc<Entry>> {
        (self.entries.iter())
            .filter(move |entry| zone == self.zone || entry.body().key.is_site_wide())
    }

    fn is_staging(&self) -> bool {
        self.texts[1].is_some()
    }

    fn is_held_by(&self, mesh: &Mesh) -> bool {
        let mut blobs = self.entries.iter().filter_map(|entry| entry.blob());
        mesh.log().read(|register| self.is_in_register(register))
            && blobs.all(|blob| mesh.log().has_blob(&blob))
    }

    fn is_in_register(&self, register: &Register) -> bool {
        self.entries
            .iter()
            .all(|entry| register.contains(&entry.id()))
    }
}

/// Each record starts with the length of its remainder.
fn get_first_record(records: &[u8]) -> Bytes {
    let size_bytes = records.first_chunk().map_or(0, |prefix| {
        prefix.len() + u32::from_le_bytes(*prefix) as usize
    });
    Bytes::copy_from_slice(&records[..size_bytes])
}

pub fn has_member_record(mesh: &Mesh, record: &[u8]) -> bool {
    contains_bytes(&mesh.export_view(), record)
}

fn contains_bytes(content: &[u8], part: &[u8]) -> bool {
    memchr::memmem::find(content, part).is_some()
}
