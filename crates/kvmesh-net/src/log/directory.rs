//! What the log needs to know about the mesh.

use std::sync::Arc;

use bytes::Bytes;
use kvmesh_core::identity::NodeId;
use kvmesh_log::sync::Link;
use kvmesh_records::{Closure, Member};

/// The log calls these methods without holding its own lock, and they must not call the log.
pub(crate) trait MemberDirectory: Send + Sync {
    /// The members that are not revoked, this box included, in ID order. Cheap to call.
    fn list_members(&self) -> Arc<[Arc<Member>]>;

    fn is_revoked(&self, id: &NodeId) -> bool;

    /// Whether this box lists no other member only because it has not reached a join address.
    fn has_yet_to_join(&self) -> bool;

    /// Whether this box started without other members, and no join address has responded since.
    fn is_join_pending(&self) -> bool;

    /// Whether the operator has revoked a box, and no closure admits another that is not revoked.
    fn is_last_box(&self) -> bool;

    /// The reachable neighbors, nearest first.
    fn list_nearby_peers(&self) -> Vec<NodeId>;

    /// A box with few working links adds peers that it has recently heard.
    fn list_working_links(&self) -> Vec<Link>;

    fn is_link_selected(&self, peer: &NodeId) -> bool;

    /// Notes a push of `peer`, which tells whether it has selected this box as a link.
    fn record_link_use(&self, peer: NodeId, is_selected: bool);

    /// The mesh replaces a failed link, and retries it with the log's summary until `peer` responds.
    fn record_link_failure(&self, peer: &NodeId);

    /// Notes a successful read, in which `peer` has responded. Later entries arrive over the links.
    fn record_quorum_read(&self, peer: Option<NodeId>);

    /// Puts all `closures` of the log into effect.
    fn apply_closures(&self, closures: &[Closure]);

    fn get_revocation_digest(&self) -> u64;

    /// Whether the revocation gate is open to `peer`, which has `revocation_digest`, and it has all
    /// revocations of this box. If not, the mesh compares revocations with it.
    fn admit_blob_request(&self, peer: &NodeId, revocation_digest: u64) -> bool;

    /// Whether the revocation gate is open to `peer`.
    fn may_serve_records(&self, peer: &NodeId) -> bool;

    fn get_membership_record(&self, id: &NodeId) -> Option<Bytes>;

    /// Returns whether the membership record of `id` is on flash, if this box has one. If not, it is
    /// written at once.
    fn request_membership_save(&self, id: &NodeId) -> bool;

    /// Starts to write the records that are otherwise saved lazily, such as new members.
    fn start_record_save(&self);

    /// Notes that a new template has arrived as part of a series.
    fn record_import(&self);

    /// See [`kvmesh_log::publications::ZoneCapacity::advertisement_load`].
    fn compute_advertisement_load(&self) -> f64;

    fn receive_records(&self, peer: NodeId, encoded: &[u8]);
}
