//! The time of the computer that issues a command. A box has no reliable clock of its own.

use std::time::UNIX_EPOCH;

#[expect(clippy::disallowed_methods, reason = "only orders concurrent entries")]
pub fn get_unix_time_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
