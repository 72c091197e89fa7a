//! A box that cannot read or load its selection at a start runs something else for a while. That
//! has another fingerprint, so the box keeps the selection's blocks, and returns to it by a restart.
//! It needs neither the mesh nor the log for that, and ignores a pause.

use std::time::Duration;

use kvmesh_core::identity::PublicKey;
use kvmesh_platform::os::open_disk;
use tokio::time::sleep;

use super::driver::draw_secret_delay;
use super::startup::{Switch, verify_targets};
use super::state::{SwitchState, Targets};
use crate::config::{Config, StateFormat};
use crate::state_format::load_default_state_format;

/// After this many returns have found intact files that do not load, the fallback is permanent.
pub const MAX_RETURN_COUNT: u32 = 5;
/// A probe may read the whole model, so each failed one doubles the delay, up to 17 minutes.
const FIRST_PROBE_DELAY: Duration = Duration::from_secs(2);
const MAX_PROBE_DOUBLINGS: u32 = 9;

#[derive(Clone)]
pub struct Fallback {
    pub base_config: Config,
    pub operator: Option<PublicKey>,
    /// The running targets, if the start did not know the selected ones. They may be the same.
    pub assumed_targets: Option<Targets>,
    /// The state format in use, if the start could not read the box's default.
    pub assumed_format: Option<StateFormat>,
    /// The consecutive returns that have ended in a fallback again.
    pub return_count: u32,
}

impl Fallback {
    /// Resolves once a start would probably run the selection.
    pub async fn wait_for_return(self) -> Switch {
        // Each failed return has cost an outage, and quadruples the delay.
        let mut doubling_count = self.return_count.saturating_mul(2);
        loop {
            let delay = FIRST_PROBE_DELAY * (1 << doubling_count.min(MAX_PROBE_DOUBLINGS));
            sleep(delay).await;
            match self.probe_selection().await {
                Some(true) => break,
                Some(false) => return std::future::pending().await,
                None => doubling_count = doubling_count.saturating_add(1),
            }
        }
        if !self.base_config.mesh.sharing {
            sleep(draw_secret_delay(FIRST_PROBE_DELAY)).await;
        }
        Switch::Return(self.return_count.saturating_add(1))
    }

    /// Returns whether the selection differs from what runs, or `None` while it is unreadable.
    async fn probe_selection(&self) -> Option<bool> {
        let data_directory = &self.base_config.data_directory;
        let state = SwitchState::load(&open_disk(data_directory), self.operator).await;
        let targets = state.ok()??.get_targets();
        verify_targets(&self.base_config, &targets).await.ok()?;
        let has_other_format = match self.assumed_format {
            Some(format) => load_default_state_format(data_directory).await? != format,
            None => false,
        };
        Some(has_other_format || self.assumed_targets.as_ref() != Some(&targets))
    }
}
