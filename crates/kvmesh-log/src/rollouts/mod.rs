//! The model and the settings that the operator selects for every box. See journal/rollouts.md.

#[cfg(test)]
mod tests;
mod waves;

use std::collections::BTreeSet;
use std::sync::Arc;

use kvmesh_core::file::FileId;
use kvmesh_core::identity::KeyPair;

use crate::body::check_limit;
pub use crate::values::{Rollout, RolloutFile, RolloutKind, Target};
use crate::{Entry, EntryBody, EntryError, Key, Register, Value};
pub use waves::{FailureCause, MAX_ANCHOR_COUNT, Outcome, WaveReport, WaveTimer, Waves};

pub const DEFAULT_PAUSE_PERCENT: u8 = 25;
/// Two lists of this many files fit an entry.
pub const MAX_FILE_COUNT: usize = 16;
pub const MAX_FILE_NAME_BYTES: usize = 128;

impl RolloutKind {
    pub const ALL: [Self; 2] = [Self::Model, Self::Config];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Model => "model",
            Self::Config => "config",
        }
    }
}

impl Target {
    /// Whether each box uses its own configuration file.
    pub fn is_empty(&self) -> bool {
        self.files.is_empty() && self.settings.is_empty()
    }

    pub fn list_file_ids(&self) -> BTreeSet<FileId> {
        self.files.iter().map(|file| file.id).collect()
    }

    /// Yields each key whose value differs from that of `other`.
    pub fn list_differing_keys<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a String> {
        let keys = BTreeSet::from_iter(self.settings.keys().chain(other.settings.keys()));
        (keys.into_iter()).filter(|key| self.settings.get(*key) != other.settings.get(*key))
    }

    pub fn validate(&self, kind: RolloutKind) -> Result<(), EntryError> {
        check_limit("file count", self.files.len(), MAX_FILE_COUNT)?;
        let mut names = BTreeSet::new();
        for RolloutFile { name, .. } in &self.files {
            // A box uses it as a path.
            let is_valid = (1..=MAX_FILE_NAME_BYTES).contains(&name.len())
                && !name.starts_with('.')
                && !name.contains(|character: char| character == '/' || character.is_control());
            if !(is_valid && names.insert(name)) {
                return Err(EntryError::Invalid(format!(
                    "the file name {name:?} must be unique, have 1 to {MAX_FILE_NAME_BYTES} bytes without '/' or control characters, and not start with '.'"
                )));
            }
        }
        match kind {
            RolloutKind::Model => check_limit("setting count", self.settings.len(), 0),
            RolloutKind::Config => check_limit("file count", self.files.len(), 0),
        }
    }
}

impl Rollout {
    /// Returns a rollout of `target` with the default options.
    pub fn new(id: u64, target: Target, previous_target: Target) -> Self {
        Self {
            id,
            target,
            previous_target,
            is_rollback: false,
            is_paused: false,
            pause_percent: DEFAULT_PAUSE_PERCENT,
            min_wave_time_s: 0,
            airtime_percent: None,
        }
    }

    /// Yields the keys whose values differ from the previous target's.
    pub fn list_changed_keys(&self) -> impl Iterator<Item = &String> {
        self.target.list_differing_keys(&self.previous_target)
    }

    pub(crate) fn validate(&self, kind: RolloutKind) -> Result<(), EntryError> {
        self.target.validate(kind)?;
        self.previous_target.validate(kind)?;
        let mut percents = self.airtime_percent.iter().chain([&self.pause_percent]);
        match percents.find(|percent| !(1..=100).contains(*percent)) {
            Some(percent) => Err(EntryError::Invalid(format!(
                "a rollout's percentage is {percent}, but must be from 1 to 100"
            ))),
            None => Ok(()),
        }
    }
}

/// Returns the rollout that `entry` has, if any.
pub fn read_rollout(entry: &Entry) -> Option<&Rollout> {
    match &entry.body().value {
        Value::Rollout(rollout) => Some(rollout),
        _ => None,
    }
}

/// Returns the entry in effect, and its rollout.
pub fn get_rollout(register: &Register, kind: RolloutKind) -> Option<(&Arc<Entry>, &Rollout)> {
    let entry = register.get_effective(&Key::Rollout(kind))?;
    Some((entry, read_rollout(entry)?))
}

/// Signs `rollout` as the successor of all entries of `kind`. An entry that only pauses a rollout,
/// or changes its options, keeps its version.
pub fn sign_rollout(
    key_pair: &KeyPair,
    register: &Register,
    kind: RolloutKind,
    rollout: Rollout,
    issued_unix_ms: u64,
) -> Result<Arc<Entry>, EntryError> {
    let key = Key::Rollout(kind);
    let versions = (register.list_entries(&key).iter()).map(|entry| entry.body().version);
    let version = match get_rollout(register, kind) {
        Some((entry, current)) if current.target == rollout.target => entry.body().version,
        _ => versions.max().unwrap_or(0).saturating_add(1),
    };
    // Only the time orders the kinds, and an earlier command's clock may have been ahead.
    let issued_unix_ms = (RolloutKind::ALL.into_iter().filter(|other| *other != kind))
        .filter_map(|other| register.get_effective(&Key::Rollout(other)))
        .map(|head| head.body().issued_unix_ms.saturating_add(1))
        .fold(issued_unix_ms, u64::max);
    let body = EntryBody {
        key,
        value: Value::Rollout(rollout.into()),
        version,
        supersedes: register.list_seen_ids(&key),
        issued_unix_ms,
        nonce: [0; 16],
    };
    Entry::sign(&key_pair.public_key(), key_pair, body)
}
