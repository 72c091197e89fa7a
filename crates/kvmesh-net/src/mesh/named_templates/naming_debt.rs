//! Keeps the used part of this box's naming budget across restarts. Its receivers may keep running,
//! and drop a name beyond their own limit.

use std::io;
use std::time::Duration;

use kvmesh_platform::{HeaderOrder, StateFile};
use tokio::time::sleep;

use crate::mesh::handle::Mesh;

const FILE: StateFile = StateFile {
    path: "records/naming-debt",
    header_order: HeaderOrder::ChecksumFirst,
    max_read_count: 3,
};
/// A box has no reliable clock, so a restart undoes up to this time of refills.
const SAVE_INTERVAL: Duration = Duration::from_secs(3600);

impl Mesh {
    /// Call before a naming. Only the first call has an effect.
    pub(super) async fn load_naming_debt(&self) {
        let _writer = self.inner.storage.lock().await;
        if self.lock_state().name_commands.saved_debt.is_some() {
            return;
        }
        // The receivers' higher limit covers the loss of the file.
        let result = FILE.try_load(&*self.inner.platform.disk).await;
        let debt = result.ok().flatten().unwrap_or(0.0);
        let state = &mut *self.lock_state();
        state.name_commands.saved_debt = Some(debt);
        state.admission.add_naming_debt(state.local_id, debt);
        (self.inner.platform).spawn(self.clone().save_refills());
    }

    /// Call after [`Self::load_naming_debt`].
    pub(super) async fn save_naming_debt(&self) -> io::Result<()> {
        let _writer = self.inner.storage.lock().await;
        let debt = self.lock_state().admission.get_naming_debt(self.local_id());
        FILE.save(&*self.inner.platform.disk, &debt).await?;
        self.lock_state().name_commands.saved_debt = Some(debt);
        Ok(())
    }

    async fn save_refills(self) {
        loop {
            sleep(SAVE_INTERVAL).await;
            if self.lock_state().name_commands.saved_debt > Some(0.0) {
                // The next interval repeats a failed write.
                _ = self.save_naming_debt().await;
            }
        }
    }
}
