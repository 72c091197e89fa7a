//! This box's records, with the transport over which it exchanges them. Each protocol of the mesh
//! holds this handle.

use std::sync::Arc;
use std::time::Duration;

use kvmesh_control::links::LARGE_MESH_MEMBER_COUNT;
use kvmesh_core::identity::{NodeId, PublicKey};
use kvmesh_platform::Platform;
use kvmesh_platform::timing::add_jitter;
use kvmesh_records::Member;
use parking_lot::{Mutex, MutexGuard};
use tokio::time::sleep;

use super::state::State;
use crate::transport::Transport;

pub(super) struct RecordReplica {
    pub platform: Platform,
    pub transport: Transport,
    pub local_id: NodeId,
    pub operator_key: PublicKey,
    /// The transport and the log lock it too, so it is never held during a call into them.
    pub state: Arc<Mutex<State>>,
}

impl RecordReplica {
    pub fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock()
    }

    pub fn get_members(&self) -> Arc<[Arc<Member>]> {
        self.lock_state().records.get_member_list()
    }

    pub fn get_member(&self, id: &NodeId) -> Option<Arc<Member>> {
        self.lock_state().records.members().get(id).cloned()
    }

    /// Many boxes may start or resume at once, and their syncs saturate the channel.
    pub fn expect_congestion(&self) {
        if self.get_members().len() >= LARGE_MESH_MEMBER_COUNT {
            self.transport.expect_congestion();
        }
    }

    pub async fn sleep_with_jitter(&self, interval: Duration) {
        let delay = add_jitter(interval, &mut self.lock_state().rng);
        sleep(delay).await;
    }
}
