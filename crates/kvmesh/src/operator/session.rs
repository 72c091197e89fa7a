//! The checks and waits around the changes that one command makes through one box.

use std::time::{Duration, Instant};

use anyhow::{anyhow, ensure};
use clap::Args;
use kvmesh_core::identity::PublicKey;
use kvmesh_net::mesh::{
    KnownMembers, MeshError, MeshView, Operator, REPLICA_COUNT, SignedChange, ViewScope,
};

use super::journal::{Journal, warn_if_unsaved};
use super::messages::TemplateVersion;
use super::quorum::wait_for_quorum;
use super::requests::{fetch_members_without, fetch_records, fetch_view, submit_change};
use super::template_view::TemplateView;
use crate::client::Client;
use crate::status::ProblemKind;
use crate::terminal::Confirmation;
use crate::viewer::ViewerOptions;

/// Above the 2.4 s in which an edit reaches the last of 1,000 simulated boxes.
const PROPAGATION_TIME: Duration = Duration::from_secs(3);
/// A poll of 600 boxes takes 20 s.
const POLL_TIMEOUT: Duration = Duration::from_secs(60);
const CATCH_UP_MESSAGE: &str =
    "Waiting up to 60 s until the box has compared its records with two others";
const SAVE_MESSAGE: &str = "Waiting up to 60 s until three boxes have saved the change";
const LOST_MEMBERS_ADVICE: &str = "it finds the others once its mesh.join_addresses has the address of one; \
    only if it already lists the whole building, pass --accept-members";

/// The options of every command that changes the building.
#[derive(Args)]
pub struct ChangeOptions {
    #[command(flatten)]
    pub confirmation: Confirmation,
    /// Continue although the box may have lost part of the member list
    #[arg(long)]
    accept_members: bool,
    #[command(flatten)]
    pub viewer_options: ViewerOptions,
}

pub struct OperatorSession {
    pub operator: Operator,
    pub client: Client,
    pub journal: Journal,
    pub members_view: MeshView,
    known_members: KnownMembers,
    accepts_members: bool,
    /// The records that the box lacks. They precede each change, so that no revoked box receives or confirms it.
    missing_revocations: Vec<u8>,
    start_time: Instant,
    viewer_options: ViewerOptions,
}

impl OperatorSession {
    /// Fails if the box belongs to another operator, or would confirm changes with too few others.
    pub fn open(options: &ChangeOptions, requires_catch_up: bool) -> anyhow::Result<Self> {
        let viewer_options = options.viewer_options.clone();
        let operator = viewer_options.key_options.load_operator()?;
        let journal = viewer_options.key_options.open_journal()?;
        let client = viewer_options.client_options.connect()?;
        let start_time = Instant::now();
        let (mut view, _) = wait_for_quorum(&viewer_options, CATCH_UP_MESSAGE, || {
            fetch_records(&client, [ViewScope::Members], requires_catch_up)
        })?;
        check_operator(view.operator, &operator)?;
        let missing_revocations = view.merge_records(&journal.load_revocations()?);
        ensure!(
            (view.get_members().iter()).any(|member| member.id == view.box_id),
            "the box at {} is revoked or expelled; pass the --url of a member",
            client.url
        );
        let revocations: Vec<_> = (view.get_revoked_boxes().into_iter())
            .map(|id| operator.sign_revocation(id))
            .collect::<Result<_, _>>()?;
        if !revocations.is_empty() {
            warn_if_unsaved(journal.save_revocations(&revocations));
        }
        let known_members = if options.accept_members {
            KnownMembers::default()
        } else {
            let known_members = journal.load_known_members(&view)?;
            ensure!(
                known_members.is_some() || !is_possibly_blank(&view),
                "the box lists only {} of the building's boxes, and this computer has seen no member list, so the box may have a new or old card; {LOST_MEMBERS_ADVICE}",
                view.get_members().len()
            );
            known_members.unwrap_or_default()
        };
        known_members.check_quorum(&view).map_err(add_advice)?;
        if !options.accept_members {
            record_members(&journal, &view);
        }
        Ok(Self {
            operator,
            client,
            journal,
            members_view: view,
            known_members,
            accepts_members: options.accept_members,
            missing_revocations,
            start_time,
            viewer_options,
        })
    }

    /// Fails if new cards may have formed a mesh beside the building, whose templates would win.
    pub fn check_established_building(&self) -> anyhow::Result<()> {
        let view = &self.members_view;
        let has_earlier_closure = || -> anyhow::Result<bool> {
            let own_closures = self.journal.load_own_closures()?;
            Ok(view.get_members().iter().any(|member| {
                view.is_invitation_closed(&member.invitation)
                    && !own_closures.contains(&member.invitation)
            }))
        };
        ensure!(
            self.accepts_members
                || self.journal.has_installed_mesh(view)?
                || !fetch_view(&self.client, ViewScope::Templates)?
                    .get_template_names()
                    .is_empty()
                || has_earlier_closure()?,
            "the box has no template, and another computer may have installed the building, so the box may list only new cards; {LOST_MEMBERS_ADVICE}"
        );
        Ok(())
    }

    /// Call before closing `invitation`. That closure does not show that the box is in the building.
    pub fn record_closure(&self, invitation: PublicKey) {
        if !self.accepts_members && !self.members_view.is_invitation_closed(&invitation) {
            warn_if_unsaved(self.journal.save_own_closure(invitation));
        }
    }

    /// Fails if closing `invitation` would expel a box that this computer has seen.
    pub fn check_closure(&self, invitation: &PublicKey) -> anyhow::Result<()> {
        (self
            .known_members
            .check_closure(&self.members_view, invitation))
        .map_err(add_advice)
    }

    /// Returns the template `name` after a catch-up.
    pub fn fetch_template(&self, name: &str) -> anyhow::Result<TemplateView> {
        wait_for_quorum(&self.viewer_options, CATCH_UP_MESSAGE, || {
            TemplateView::fetch(&self.client, name, true)
        })
    }

    /// Returns the member list after another catch-up.
    pub fn fetch_members(&self) -> anyhow::Result<MeshView> {
        wait_for_quorum(&self.viewer_options, CATCH_UP_MESSAGE, || {
            Ok(fetch_records(&self.client, [ViewScope::Members], true)?.0)
        })
    }

    /// Like [`Self::fetch_members`], with the quorum that remains once `excluded_ids` are revoked.
    pub fn fetch_members_without(&self, excluded_ids: Vec<PublicKey>) -> anyhow::Result<MeshView> {
        wait_for_quorum(&self.viewer_options, CATCH_UP_MESSAGE, || {
            fetch_members_without(&self.client, excluded_ids)
        })
    }

    /// Polls every box. If that fails, returns no ID, because the result affects only speed.
    pub fn list_unreachable_boxes(&self) -> Vec<PublicKey> {
        let building = (self.viewer_options.poll_building(POLL_TIMEOUT))
            .inspect_err(|error| eprintln!("warning: cannot poll the boxes: {error:#}"));
        (building.into_iter().flat_map(|building| building.boxes))
            .filter(|status| {
                status.is_pending
                    || (status.problems.iter())
                        .any(|problem| problem.code == ProblemKind::Unreachable)
            })
            .map(|status| status.id)
            .collect()
    }

    /// Waits until a change that was confirmed before this session has had time to reach the box.
    pub fn wait_for_propagation(&self) {
        // In a smaller mesh, the boxes of a catch-up include one that saved the change.
        if self.members_view.get_members().len() >= 2 * REPLICA_COUNT {
            let delay = PROPAGATION_TIME.saturating_sub(self.start_time.elapsed());
            std::thread::sleep(delay);
        }
    }

    /// The box refuses `change` if `base` is no longer current.
    pub fn submit_change(
        &self,
        change: &SignedChange,
        base: Option<TemplateVersion>,
    ) -> anyhow::Result<()> {
        let complete_change = SignedChange {
            encoded: [&self.missing_revocations, &change.encoded[..]]
                .concat()
                .into(),
            version: change.version,
        };
        wait_for_quorum(&self.viewer_options, SAVE_MESSAGE, || {
            submit_change(&self.client, &complete_change, base)
        })?;
        warn_if_unsaved(self.journal.clear_unchecked_labels());
        // A closure is saved only now, when a quorum has synchronized with its box.
        let revocations = self.members_view.list_revocation_records();
        let new_revocation =
            Some(change).filter(|change| change.has_revocation(&self.operator.public_key()));
        if !revocations.is_empty() || new_revocation.is_some() {
            warn_if_unsaved(
                self.journal
                    .save_revocations(revocations.iter().chain(new_revocation)),
            );
        }
        if self.accepts_members {
            warn_if_unsaved(self.journal.update_known_members(|members| {
                *members = KnownMembers::default();
                members.update(&self.members_view);
            }));
        }
        let member_count = self.members_view.get_members().len();
        if member_count < REPLICA_COUNT {
            eprintln!(
                "warning: copies of this change: only {member_count}, because the mesh has no other box"
            );
        }
        Ok(())
    }
}

/// A box with a new or old disk looks like the first box of a new mesh.
fn is_possibly_blank(members_view: &MeshView) -> bool {
    members_view.get_members().len() < REPLICA_COUNT
}

/// Adds the boxes of `members_view` to those that a box must list before it confirms a change.
pub fn record_members(journal: &Journal, members_view: &MeshView) {
    let is_incomplete = match journal.load_known_members(members_view) {
        Ok(Some(known_members)) => known_members.check_quorum(members_view).is_err(),
        _ => is_possibly_blank(members_view),
    };
    if is_incomplete {
        return;
    }
    warn_if_unsaved(journal.update_known_members(|members| members.update(members_view)));
}

fn add_advice(error: MeshError) -> anyhow::Error {
    anyhow!("{error}; {LOST_MEMBERS_ADVICE}")
}

pub fn check_operator(box_operator: PublicKey, operator: &Operator) -> anyhow::Result<()> {
    ensure!(
        box_operator == operator.public_key(),
        "the box belongs to the operator {box_operator:?}, but the key is that of {:?}; pass the right --operator-key",
        operator.public_key()
    );
    Ok(())
}
