//! What a box says about its rollouts, to its resident and to the building view.

use std::sync::Arc;

use kvmesh_log::rollouts::{FailureCause, RolloutKind, Target};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::terminal::format_bytes;

/// The order of the variants is part of the encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    Done,
    Declined,
    /// For its turn, or until it is idle. Others must not learn which.
    Waiting,
    Downloading,
    NoSource,
    NoSpace,
    DiskError,
    Failed(FailureCause),
    /// Only in the building view.
    Unknown,
    DoneWithShortContext,
}

impl Phase {
    pub fn is_done(self) -> bool {
        matches!(self, Self::Done | Self::DoneWithShortContext)
    }

    pub fn is_final(self) -> bool {
        self.is_done() || matches!(self, Self::Declined | Self::Failed(_))
    }

    pub fn is_failure(self) -> bool {
        matches!(self, Self::NoSpace | Self::DiskError | Self::Failed(_))
    }

    pub fn get_description(self) -> &'static str {
        match self {
            Self::Done => "done",
            Self::DoneWithShortContext => {
                "done, but a named template does not fit the context, or the model limits that"
            }
            Self::Declined => "overridden by the resident",
            Self::Waiting => "waiting to switch",
            Self::Downloading => "downloading",
            Self::NoSource => "waiting for a neighbor with the files",
            Self::NoSpace => "not enough free flash",
            Self::DiskError => "cannot read or write flash, or its model is damaged",
            Self::Failed(FailureCause::InsufficientMemory) => "the model does not fit the memory",
            Self::Failed(FailureCause::InvalidModel) => "the model does not load or answer",
            Self::Failed(FailureCause::InvalidSettings) => "the settings are invalid",
            Self::Failed(FailureCause::Crashed) => "the check crashed or ran out of memory",
            Self::Failed(FailureCause::Timeout) => "the check timed out",
            Self::Failed(FailureCause::Interrupted) => "every attempt was interrupted",
            Self::Failed(FailureCause::UnusableTemplate) => {
                "a template or client profile would not fit the context"
            }
            Self::Unknown => "off, restarting or not yet informed",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RolloutReport {
    pub kind: RolloutKind,
    pub rollout_id: u64,
    pub phase: Phase,
    pub downloaded_percent: u8,
    /// Until the switch has ended, if that can be estimated.
    pub remaining_time_s: Option<u32>,
}

impl RolloutReport {
    /// A waiting box has an estimate unless the rollout is paused there.
    pub fn is_paused(&self) -> bool {
        self.phase == Phase::Waiting && self.remaining_time_s.is_none()
    }
}

/// For the box's page.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RolloutDetails {
    /// One sentence for each rollout, and for each setting that the resident overrides.
    pub notes: Vec<String>,
    /// What rollouts have changed on this box, oldest first.
    pub changes: Vec<String>,
    pub paused_kinds: Vec<RolloutKind>,
}

#[derive(Clone, Default)]
pub struct RolloutStatus {
    pub reports: Vec<RolloutReport>,
    pub details: RolloutDetails,
}

pub type SharedStatus = Arc<Mutex<RolloutStatus>>;

pub fn describe_target(kind: RolloutKind, target: &Target) -> String {
    let size_bytes =
        (target.files.iter()).fold(0, |sum, file| file.id.size_bytes.saturating_add(sum));
    let settings = (target.settings.iter()).map(|(key, value)| format!("{key}={value}"));
    match (kind, target.files.first()) {
        (_, Some(file)) => format!("{} ({})", file.name, format_bytes(size_bytes)),
        (RolloutKind::Model, None) => "each box's own model".into(),
        _ if target.is_empty() => "each box's own settings".into(),
        _ => Vec::from_iter(settings).join(" "),
    }
}
