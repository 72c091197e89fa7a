//! Lets the transport and the simulator tell a lookup's packets from the others.

use kvmesh_core::trace::LookupId;

tokio::task_local! {
    static LOOKUP_ID: LookupId;
}

/// The simulator attributes the packets of `future`, and of the tasks that it spawns, to `lookup_id`.
pub fn run_in_lookup<F: Future>(lookup_id: LookupId, future: F) -> impl Future<Output = F::Output> {
    LOOKUP_ID.scope(lookup_id, future)
}

pub fn get_current_lookup() -> Option<LookupId> {
    LOOKUP_ID.try_with(|lookup_id| *lookup_id).ok()
}
