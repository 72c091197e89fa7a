//! Warns of a quorum that is about to fail. Only the operator's commands replace its members.

use kvmesh_core::identity::NodeId;
use kvmesh_log::quorum::{
    MIN_COPY_COUNT, QuorumSet, compute_handover_size, compute_write_size, is_at_risk,
};
use kvmesh_net::mesh::Mesh;

const NO_QUORUM_WARNING: &str = "This box knows no quorum, so it is not current. In a new building, closing the invitation or `kvmesh quorum update` names one.";

/// `is_silent` is false for a box whose state is unknown.
pub(super) fn list_quorum_warnings(
    mesh: &Mesh,
    is_silent: impl Fn(&NodeId) -> bool,
) -> Vec<String> {
    let active = mesh.log().get_active_sets();
    let describe_set = |set: &QuorumSet| {
        let describe_if_silent = |id| match mesh.get_member(id) {
            Some(member) => is_silent(id).then(|| member.label.clone()),
            None => Some(format!("{id:?}")),
        };
        let silent_labels: Vec<_> = set.members.iter().filter_map(describe_if_silent).collect();
        describe_risk(set.members.len(), &silent_labels)
    };
    let mut warnings: Vec<_> = active.sets.iter().filter_map(describe_set).collect();
    let members = mesh.get_members();
    let confirmed_members = members
        .iter()
        .filter(|member| mesh.is_invitation_closed(&member.invitation));
    if !active.is_named() {
        warnings.push(NO_QUORUM_WARNING.to_owned());
    }
    // Until then, the closure enlarges the quorum.
    else if !active.is_usable() && confirmed_members.count() >= MIN_COPY_COUNT {
        warnings.push(format!(
            "The quorum has {} members, so a box that starts can miss a change. Run `kvmesh quorum update`.",
            active.collect_members().len()
        ));
    }
    warnings
}

fn describe_risk(set_size: usize, silent_labels: &[String]) -> Option<String> {
    let silent_count = silent_labels.len();
    is_at_risk(set_size, silent_count).then_some(())?;
    let consequence = match (set_size - silent_count).checked_sub(compute_write_size(set_size)) {
        Some(spare_count) => format!(
            "If {} more fail, no change can be confirmed. Start them, or replace them with `kvmesh quorum update`.",
            spare_count + 1
        ),
        None if set_size - silent_count >= compute_handover_size(set_size) => {
            "No change can be confirmed. Start them, or replace them with `kvmesh quorum update`.".into()
        }
        None => "No change can be confirmed. Start them, or, if they are gone for good, run `kvmesh quorum recover`.".into(),
    };
    Some(format!(
        "{silent_count} of the {set_size} quorum members do not respond: {}. {consequence}",
        silent_labels.join(", ")
    ))
}
