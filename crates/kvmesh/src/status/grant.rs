//! The operator's temporary permission for one box to show the building with usage figures.
//!
//! Boxes have no reliable clock. So each box accepts a grant for [`GRANT_LIFETIME`] from the moment
//! it first sees it. A restart cannot renew it: the token names the viewing box's process, and each
//! polled box records the grant on flash.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::codec::{decode, decode_versioned, encode};
use kvmesh_core::digest::Digest;
use kvmesh_core::identity::{KeyPair, NodeId, PublicKey, Signature};
use kvmesh_platform::{Disk, HeaderOrder, StateFile};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

pub const GRANT_LIFETIME: Duration = Duration::from_secs(12 * 3600);
const HTTP_CONTEXT: &str = "building view access 2";
const MESH_CONTEXT: &str = "building view polling 2";
/// Not in `state/`, which `kvmesh reset` erases.
const LEDGER_FILE: StateFile = StateFile {
    path: "identity/used-grants",
    header_order: HeaderOrder::ChecksumFirst,
    max_read_count: 1,
};
/// Up to 0.6.0, the file was a list of serial numbers without a checksum.
const LIST_FORMAT_VERSION: u8 = 1;
/// A hung card must not stop the responses to polls.
const LEDGER_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_LEDGER_LENGTH: usize = 256;

/// It has two signatures, because every polled box learns the second.
#[derive(Serialize, Deserialize)]
pub struct Grant {
    http_signature: Signature,
    pub poll_grant: PollGrant,
    /// Of the process that the token is for. It follows the other fields, except in a token of 0.6.0.
    #[serde(skip)]
    session_id: Option<Digest>,
}

/// The part of a [`Grant`] that is sent to the polled boxes.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct PollGrant {
    /// The operator's clock in microseconds. Boxes compare it only with other serial numbers.
    pub serial_number: i64,
    signature: Signature,
}

impl Grant {
    /// Returns a bearer token that is valid on the box `viewer` alone, and with a `session_id`
    /// only until that box restarts.
    pub fn create_token(
        operator: &KeyPair,
        viewer: &NodeId,
        session_id: Option<Digest>,
        serial_number: i64,
    ) -> String {
        let message = (viewer, serial_number);
        let grant = Self {
            http_signature: match session_id {
                Some(session_id) => operator.sign(HTTP_CONTEXT, &(message, session_id)),
                None => operator.sign(HTTP_CONTEXT, &message),
            },
            poll_grant: PollGrant {
                serial_number,
                signature: operator.sign(MESH_CONTEXT, &message),
            },
            session_id,
        };
        hex::encode(match session_id {
            Some(session_id) => encode(&(grant, session_id)),
            None => encode(&grant),
        })
    }

    /// Checks the signatures. [`GrantLedger`] checks the age.
    pub fn verify_token(token: &str, operator: &PublicKey, viewer: &NodeId) -> Option<Self> {
        let bytes = hex::decode(token).ok()?;
        let grant = match decode(&bytes) {
            Ok((grant, session_id)) => Self {
                session_id: Some(session_id),
                ..grant
            },
            Err(_) => decode(&bytes).ok()?,
        };
        let (message, signature) = (
            (viewer, grant.poll_grant.serial_number),
            &grant.http_signature,
        );
        let is_signed = match grant.session_id {
            Some(session_id) => operator.verify(HTTP_CONTEXT, &(message, session_id), signature),
            None => operator.verify(HTTP_CONTEXT, &message, signature),
        }
        .is_ok();
        (is_signed && grant.poll_grant.is_signed(operator, viewer)).then_some(grant)
    }
}

impl PollGrant {
    pub fn is_signed(&self, operator: &PublicKey, viewer: &NodeId) -> bool {
        let message = (viewer, self.serial_number);
        operator
            .verify(MESH_CONTEXT, &message, &self.signature)
            .is_ok()
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct UsedGrants {
    /// Inclusive ranges of serial numbers, in ascending order.
    ranges: Vec<(i64, i64)>,
    /// The file was damaged once, or an earlier release has dropped numbers from it.
    is_incomplete: bool,
}

impl UsedGrants {
    async fn load(disk: &dyn Disk) -> io::Result<Self> {
        let Some(content) = LEDGER_FILE.read_content(disk).await? else {
            return Ok(Self::default());
        };
        Ok(
            match decode_versioned::<Vec<i64>>(LIST_FORMAT_VERSION, &content) {
                Ok(numbers) => Self {
                    is_incomplete: numbers.len() >= MAX_LEDGER_LENGTH,
                    ranges: numbers.into_iter().map(|number| (number, number)).collect(),
                },
                Err(_) => LEDGER_FILE.decode_content(&content).unwrap_or(Self {
                    ranges: Vec::new(),
                    is_incomplete: true,
                }),
            },
        )
    }

    /// Returns `false` if `number` was used. A full list merges its two nearest ranges, which
    /// forgets no number and, whatever the operator's clock did, covers few unused ones.
    fn insert_number(&mut self, number: i64) -> bool {
        let ranges = &mut self.ranges;
        let index = ranges.partition_point(|(_, end)| *end < number);
        if ranges.get(index).is_some_and(|(start, _)| *start <= number) {
            return false;
        }
        ranges.insert(index, (number, number));
        if ranges.len() > MAX_LEDGER_LENGTH
            && let Some(index) =
                (1..ranges.len()).min_by_key(|index| ranges[*index].0.abs_diff(ranges[index - 1].1))
        {
            ranges[index - 1].1 = ranges.remove(index).1;
        }
        true
    }
}

/// The grants that this box has seen.
pub struct GrantLedger {
    disk: Arc<dyn Disk>,
    /// Of this process, by serial number.
    first_use_times: Mutex<BTreeMap<i64, Instant>>,
    writer: tokio::sync::Mutex<()>,
}

impl GrantLedger {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self {
            disk,
            first_use_times: Mutex::default(),
            writer: tokio::sync::Mutex::default(),
        }
    }

    /// Logs a damaged or unreadable file, which a grant might otherwise first reveal weeks later.
    pub async fn check_file(&self) {
        let result = tokio::time::timeout(LEDGER_TIMEOUT, UsedGrants::load(&*self.disk)).await;
        if let Err(error) = result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
            tracing::warn!("cannot read {}: {error}", LEDGER_FILE.path);
        }
    }

    /// Returns whether the token with the verified `grant` has not expired.
    pub async fn admit_token(&self, grant: &Grant, session_id: Digest) -> io::Result<bool> {
        let number = grant.poll_grant.serial_number;
        if let Some(token_session_id) = grant.session_id {
            if token_session_id != session_id {
                return Ok(false);
            }
            self.first_use_times
                .lock()
                .entry(number)
                .or_insert_with(Instant::now);
        }
        self.admit_number(number, true).await
    }

    /// Returns whether `grant`, whose signature the caller has checked, has not expired.
    pub async fn admit_grant(&self, grant: &PollGrant) -> io::Result<bool> {
        tokio::time::timeout(
            LEDGER_TIMEOUT,
            self.admit_number(grant.serial_number, false),
        )
        .await?
    }

    async fn admit_number(&self, number: i64, needs_complete_file: bool) -> io::Result<bool> {
        let check_age =
            || Some(self.first_use_times.lock().get(&number)?.elapsed() < GRANT_LIFETIME);
        if let Some(is_valid) = check_age() {
            return Ok(is_valid);
        }
        let _writer = self.writer.lock().await;
        let mut used_grants = UsedGrants::load(&*self.disk).await?;
        if !(needs_complete_file && used_grants.is_incomplete) && used_grants.insert_number(number)
        {
            LEDGER_FILE.save(&*self.disk, &used_grants).await?;
            self.first_use_times
                .lock()
                .entry(number)
                .or_insert_with(Instant::now);
        }
        Ok(check_age().unwrap_or(false))
    }
}

#[cfg(test)]
mod tests {
    use kvmesh_platform::os::OsDisk;

    use super::*;

    #[test]
    fn token_is_valid_for_one_operator_one_box_and_one_serial_number() {
        let [operator, viewer, other] = [1, 2, 3].map(|seed| KeyPair::from_seed([seed; 32]));
        let token = Grant::create_token(&operator, &viewer.public_key(), None, 7);
        let [operator, viewer, other] =
            [operator, viewer, other].map(|key_pair| key_pair.public_key());
        let grant = Grant::verify_token(&token, &operator, &viewer).unwrap();
        assert!(Grant::verify_token(&token, &operator, &other).is_none());
        assert!(Grant::verify_token(&token, &other, &viewer).is_none());
        assert!(!grant.poll_grant.is_signed(&operator, &other));
        let renewed_grant = PollGrant {
            serial_number: 8,
            ..grant.poll_grant
        };
        assert!(!renewed_grant.is_signed(&operator, &viewer));

        let polled_box_token = hex::encode(encode(&Grant {
            http_signature: grant.poll_grant.signature,
            ..grant
        }));
        assert!(Grant::verify_token(&polled_box_token, &operator, &viewer).is_none());
    }

    async fn is_admitted(ledger: &GrantLedger, serial_number: i64) -> bool {
        let signature = KeyPair::from_seed([1; 32]).sign(MESH_CONTEXT, &());
        ledger
            .admit_grant(&PollGrant {
                serial_number,
                signature,
            })
            .await
            .unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn grant_is_never_admitted_again_after_its_lifetime_a_restart_or_its_eviction() {
        let directory = tempfile::TempDir::new().unwrap();
        let disk = Arc::new(OsDisk::new(directory.path()));
        let ledger = GrantLedger::new(disk.clone());
        assert!(is_admitted(&ledger, 10).await);
        tokio::time::advance(GRANT_LIFETIME - Duration::from_secs(1)).await;
        assert!(is_admitted(&ledger, 10).await);
        // The operator's clock may have been set back.
        assert!(is_admitted(&ledger, 5).await);
        tokio::time::advance(Duration::from_secs(1)).await;
        assert!(!is_admitted(&ledger, 10).await);
        assert!(is_admitted(&ledger, 5).await);

        let ledger = GrantLedger::new(disk);
        assert!(!is_admitted(&ledger, 5).await);
        for serial_number in (100..).take(MAX_LEDGER_LENGTH) {
            assert!(is_admitted(&ledger, serial_number).await);
        }
        assert!(!is_admitted(&ledger, 10).await);
    }

    #[tokio::test]
    async fn grants_from_a_clock_that_was_ahead_exclude_no_later_grant() {
        let directory = tempfile::TempDir::new().unwrap();
        let disk = Arc::new(OsDisk::new(directory.path()));
        let ledger = GrantLedger::new(disk.clone());
        let serial_numbers = (1_000_000..).take(MAX_LEDGER_LENGTH).chain([10, 500]);
        for serial_number in serial_numbers.clone() {
            assert!(is_admitted(&ledger, serial_number).await);
        }
        let ledger = GrantLedger::new(disk);
        for serial_number in serial_numbers {
            assert!(!is_admitted(&ledger, serial_number).await);
        }
    }
}
