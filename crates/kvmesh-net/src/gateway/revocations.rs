//! Keeps the texts of other zones from this zone's revoked boxes.
//!
//! Within a zone, a box gets a text only once it has its sender's revocations. A gateway also gets
//! texts from other zones, which have none of those. See journal/withheld-texts.md.

use std::sync::atomic::Ordering;
use std::time::Duration;

use kvmesh_log::zones::has_been_linked;
use kvmesh_log::{Key, Register, ZoneId};
use tokio::time::timeout;

use super::Gateway;
use crate::operator::read_quorum;

/// Of one read, and between two.
const READ_TIMEOUT: Duration = Duration::from_secs(10);

impl Gateway {
    /// Call before storing a text from another zone. Only the first call has an effect.
    pub(super) fn withhold_texts(&self) {
        if !self.state.has_foreign_texts.swap(true, Ordering::Relaxed) {
            self.mesh.log().set_lacks_revocations(true);
            self.state.foreign_text_arrival.notify_one();
        }
    }

    /// Call at the start. A blank gateway may have restarted before its first read.
    pub(super) fn withhold_stored_texts(&self) {
        let log = self.mesh.log();
        let has_zones = |register: &Register| match log.zone() {
            ZoneId::FIRST => !register.list_heads(&Key::Zone(ZoneId::FIRST)).is_empty(),
            _ => !register.is_empty(),
        };
        if !log.is_voter() && log.read(has_zones) {
            self.withhold_texts();
        }
    }

    /// Ends [`Self::withhold_texts`] once a read quorum has delivered its revocations. With
    /// `has_own_records`, the members that respond to one read suffice, as for the zone's own texts.
    pub(super) async fn release_texts(self, has_own_records: bool) {
        self.state.foreign_text_arrival.notified().await;
        let (log, zone) = (self.mesh.log(), self.get_local_zone_id());
        let mut changes = log.subscribe();
        // The first command that reaches a zone links it, so until then it has no revocation.
        let is_new_zone = |register: &Register| {
            !register.list_heads(&Key::Zone(zone)).is_empty() && !has_been_linked(register, zone)
        };
        while !log.read(is_new_zone) {
            // Without a set, the revoked boxes alone could satisfy the read.
            if has_own_records || log.get_active_sets().is_named() {
                let result = read_quorum(&self.mesh, READ_TIMEOUT, &[]).await;
                if result.is_ok() || has_own_records {
                    break;
                }
            }
            _ = timeout(READ_TIMEOUT, changes.changed()).await;
        }
        log.set_lacks_revocations(false);
    }
}
