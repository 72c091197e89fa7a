//! A box that cannot read or load its selection at a start runs something else for a while. That
//! has another fingerprint, so the box keeps the selection's blocks, and returns to it by a restart.
//! It needs neither the mesh nor the log for that, and ignores a pause.

use std::time::Duration;

use tokio::time::Instant;

use super::driver::draw_secret_delay;
use super::host::{Host, Machine};
use super::preparation::verify_or_repair_model;
use super::startup::{Startup, Switch};
use super::state::get_used_model;

/// A probe may read the whole model, so each failed one doubles the delay, up to 17 minutes.
const FIRST_PROBE_DELAY: Duration = Duration::from_secs(2);
const MAX_PROBE_DOUBLINGS: u32 = 9;
/// Each failed return has cost an outage, and quadruples the first delay, up to 18 hours.
const MAX_RETURN_DOUBLINGS: u32 = 15;

pub struct Fallback {
    probe_time: Instant,
    doubling_count: u32,
    /// Set once a start would probably run the selection.
    return_time: Option<Instant>,
}

impl Fallback {
    pub fn new(return_count: u32) -> Self {
        let doubling_count = return_count.saturating_mul(2).min(MAX_RETURN_DOUBLINGS);
        Self {
            probe_time: Instant::now() + FIRST_PROBE_DELAY * (1 << doubling_count),
            doubling_count,
            return_time: None,
        }
    }

    pub fn postpone_probe(&mut self) {
        self.doubling_count = (self.doubling_count + 1).min(MAX_PROBE_DOUBLINGS);
        self.probe_time = Instant::now() + FIRST_PROBE_DELAY * (1 << self.doubling_count);
        self.return_time = None;
    }

    /// Returns the switch once it is due, and ends `fallback` if the box runs its selection after all.
    pub async fn poll_return<M: Machine>(
        fallback: &mut Option<Self>,
        startup: &mut Startup<M>,
        host: &impl Host,
    ) -> Option<Switch> {
        let this = fallback.as_mut()?;
        if this.return_time.is_none() && Instant::now() >= this.probe_time {
            match probe_selection(startup, host).await {
                Some(true) => {
                    let delay = match startup.base_config.mesh.sharing {
                        true => Duration::ZERO,
                        false => draw_secret_delay(FIRST_PROBE_DELAY),
                    };
                    this.return_time = Some(Instant::now() + delay);
                }
                Some(false) => {
                    host.resume_eviction();
                    *fallback = None;
                    return None;
                }
                None => this.postpone_probe(),
            }
        }
        (Instant::now() >= this.return_time?)
            .then_some(Switch::Return(startup.return_count.saturating_add(1)))
    }
}

/// Returns whether the selection needs a restart, or `None` while it is unknown or unreadable.
async fn probe_selection<M: Machine>(startup: &mut Startup<M>, host: &impl Host) -> Option<bool> {
    if !startup.knows_selections() {
        let state = startup.machine.load_state(startup.operator).await.ok()?;
        // The wrong bytes of one read need not be on flash.
        if startup.state.is_none() || state.extension.lost_kinds == Default::default() {
            startup.state = Some(state);
        }
        startup.knows_selections().then_some(())?;
    }
    let has_other_format = match startup.assumed_format {
        Some(format) => startup.machine.load_default_state_format().await? != format,
        None => false,
    };
    let targets = startup.get_selected_targets();
    // Only a start frees the budget that other models' blocks take.
    if startup.is_running(&targets) && !has_other_format && !host.has_retained_blocks() {
        return Some(false);
    }
    let target = get_used_model(&startup.base_config, &targets);
    (verify_or_repair_model(&startup.machine, host, &target).await).ok()?;
    Some(true)
}
