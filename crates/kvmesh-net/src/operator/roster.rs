//! Closes invitations. See journal/roster.md.

use kvmesh_core::identity::{NodeId, PublicKey};
use kvmesh_log::Change;
use kvmesh_log::quorum::{compute_read_size, compute_write_size};
use kvmesh_log::roster::{decode_closure, plan_review, sign_closure};
use kvmesh_records::{IdPrefix, Member, MeshView};

use super::Operator;
use super::protocol::{ChangeError, ChangeTarget, Request};
use super::requests::{fetch_snapshot, restore_change};

impl Operator {
    /// Fixes the boxes that `invitation` admits to those in `view`.
    pub fn sign_invitation_closure(
        &self,
        view: &MeshView,
        invitation: PublicKey,
    ) -> Result<Change, ChangeError> {
        self.sign_selective_closure(view, invitation, |_| true)
    }

    /// Also expels the boxes of `invitation` that fail `is_kept`, after it was misused.
    pub fn sign_selective_closure(
        &self,
        view: &MeshView,
        invitation: PublicKey,
        is_kept: impl Fn(&Member) -> bool,
    ) -> Result<Change, ChangeError> {
        let members = view.get_members();
        let invited = members
            .iter()
            .filter(|member| member.invitation == invitation);
        let (kept, expelled): (Vec<_>, Vec<_>) = invited.partition(|member| is_kept(member));
        // A closed invitation may admit boxes that `view` does not list yet.
        let mut ids = match view.records.roster().admitted_boxes().get(&invitation) {
            Some(ids) => ids.to_vec(),
            None => kept.iter().map(|member| (&member.id).into()).collect(),
        };
        ids.retain(|id| expelled.iter().all(|member| *id != (&member.id).into()));
        let mut change = self.sign_prefixes(invitation, ids)?;
        for member in expelled {
            if view.may_have_other_certificate(member) {
                self.add_revocation(&mut change, member.id)?;
            }
        }
        Ok(change)
    }

    /// `admitted_boxes` need not have joined yet.
    pub fn sign_closure_with_boxes(
        &self,
        invitation: PublicKey,
        admitted_boxes: Vec<NodeId>,
    ) -> Result<Change, ChangeError> {
        self.sign_prefixes(
            invitation,
            admitted_boxes.iter().map(IdPrefix::from).collect(),
        )
    }

    fn sign_prefixes(
        &self,
        invitation: PublicKey,
        ids: Vec<IdPrefix>,
    ) -> Result<Change, ChangeError> {
        let entry = sign_closure(self.key_pair(), invitation, ids);
        Ok(entry.map_err(ChangeError::create_refusal)?.into())
    }

    fn add_revocation(&self, change: &mut Change, id: NodeId) -> Result<(), ChangeError> {
        let revocation = self
            .sign_revocation(id)
            .map_err(ChangeError::create_refusal)?;
        change.records.extend(revocation.encoded);
        Ok(())
    }

    /// Returns the `closure` in a form that the boxes which it expels cannot block. Before the first
    /// closure, the holder of an invitation may have filled the quorum set with its own boxes.
    ///
    /// A quorum waits for no revoked member, so those are revoked. If the others are too few ever to
    /// be read, `target` gets the closure now, and the set is recovered.
    pub(super) async fn exclude_from_quorum(
        &self,
        target: &impl ChangeTarget,
        closure: &Change,
    ) -> Result<Change, ChangeError> {
        let snapshot = fetch_snapshot(target).await?;
        let (active, mut view) = (snapshot.get_active_sets(), snapshot.members_view);
        let mut expelled_ids = active.collect_members();
        expelled_ids.retain(|id| view.records.members().contains_key(id));
        view.merge_records(&closure.records);
        view.merge_closures(&Vec::from_iter(
            closure.entries.iter().filter_map(decode_closure),
        ));
        expelled_ids.retain(|id| !view.records.members().contains_key(id));
        let is_remaining = |id: &NodeId| !expelled_ids.contains(id) && !view.records.is_revoked(id);
        let mut change = closure.clone();
        if !active.has_quorum(compute_write_size, is_remaining) {
            for id in expelled_ids
                .iter()
                .filter(|id| !view.records.is_revoked(id))
            {
                self.add_revocation(&mut change, *id)?;
            }
        }
        if !active.has_quorum(compute_read_size, is_remaining) {
            restore_change(target, &change).await?;
            let result = self.recover_quorum(target).await;
            result.map_err(|error| {
                ChangeError::Unconfirmed(format!(
                    "cannot replace the expelled quorum members: {error}"
                ))
            })?;
        }
        Ok(change)
    }

    /// Signs the closures of releases up to 0.6.0 again, without the boxes that another has expelled.
    /// An expulsion is permanent, so it waits while this computer or any responsive member knows the box.
    pub(super) async fn review_roster(
        &self,
        target: &impl ChangeTarget,
    ) -> Result<(), ChangeError> {
        let mut view = self.read_members(target).await?;
        let lists = view.records.roster().admitted_boxes();
        let expels_box = |(invitation, ids): &(_, Vec<_>)| ids.len() < lists[invitation].len();
        if plan_review(&view).iter().any(expels_box) {
            match target.send_request(Request::ReadAllMembers).await {
                Err(ChangeError::NoQuorum(_)) => return Ok(()),
                result => result?,
            };
            view = fetch_snapshot(target).await?.members_view;
            if self.known_members.check_all_listed(&view).is_err() {
                return Ok(());
            }
        }
        let mut change = Change::default();
        for (invitation, ids) in plan_review(&view) {
            change
                .entries
                .extend(self.sign_prefixes(invitation, ids)?.entries);
        }
        if !change.entries.is_empty() {
            let change = (&change).into();
            target
                .send_request(Request::Submit { change, base: None })
                .await?;
        }
        Ok(())
    }
}
