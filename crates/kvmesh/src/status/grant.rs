//! The operator's temporary permission for one box to show the building with usage figures.
//!
//! Boxes have no reliable clock. So each box accepts a grant for [`GRANT_LIFETIME`] from the moment
//! it first sees it, and records it on flash, so that a restart cannot renew it.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::codec::{decode, decode_versioned, encode, encode_versioned};
use kvmesh_core::identity::{KeyPair, NodeId, PublicKey, Signature};
use kvmesh_platform::{Disk, commit_file};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::time::Instant;

pub const GRANT_LIFETIME: Duration = Duration::from_secs(12 * 3600);
const HTTP_CONTEXT: &str = "building view access 2";
const MESH_CONTEXT: &str = "building view polling 2";
/// Not in `state/`, which `kvmesh reset` erases.
const LEDGER_PATH: &str = "identity/used-grants";
const LEDGER_FORMAT_VERSION: u8 = 1;
const MAX_LEDGER_LENGTH: usize = 256;

/// It has two signatures, because every polled box learns the second.
#[derive(Serialize, Deserialize)]
pub struct Grant {
    http_signature: Signature,
    pub poll_grant: PollGrant,
}

/// The part of a [`Grant`] that is sent to the polled boxes.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct PollGrant {
    /// The operator's clock in microseconds. Boxes compare it only with other serial numbers.
    pub serial_number: i64,
    signature: Signature,
}

impl Grant {
    /// Returns a bearer token that is valid on the box `viewer` alone.
    pub fn create_token(operator: &KeyPair, viewer: &NodeId, serial_number: i64) -> String {
        let message = (viewer, serial_number);
        hex::encode(encode(&Self {
            http_signature: operator.sign(HTTP_CONTEXT, &message),
            poll_grant: PollGrant {
                serial_number,
                signature: operator.sign(MESH_CONTEXT, &message),
            },
        }))
    }

    /// Checks the signatures. [`GrantLedger`] checks the age.
    pub fn verify_token(token: &str, operator: &PublicKey, viewer: &NodeId) -> Option<Self> {
        let grant: Self = decode(&hex::decode(token).ok()?).ok()?;
        let message = (viewer, grant.poll_grant.serial_number);
        operator
            .verify(HTTP_CONTEXT, &message, &grant.http_signature)
            .ok()?;
        grant
            .poll_grant
            .is_signed(operator, viewer)
            .then_some(grant)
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

/// The grants that this box has seen.
pub struct GrantLedger {
    disk: Arc<dyn Disk>,
    /// By serial number. `None` if an earlier process saw the grant.
    first_use_times: Mutex<BTreeMap<i64, Option<Instant>>>,
}

impl GrantLedger {
    pub async fn load(disk: Arc<dyn Disk>) -> Self {
        let result: anyhow::Result<Vec<i64>> = match disk.read(LEDGER_PATH).await {
            Ok(bytes) => decode_versioned(LEDGER_FORMAT_VERSION, &bytes).map_err(Into::into),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            Err(error) => Err(error.into()),
        };
        let serial_numbers = result.unwrap_or_else(|error| {
            tracing::warn!(
                "cannot load {LEDGER_PATH}, so expired dashboard links work once more: {error}"
            );
            Vec::new()
        });
        Self {
            disk,
            first_use_times: Mutex::new(
                serial_numbers
                    .into_iter()
                    .map(|number| (number, None))
                    .collect(),
            ),
        }
    }

    /// Returns whether `grant`, whose signature the caller has checked, has not expired.
    pub async fn admit_grant(&self, grant: &PollGrant) -> std::io::Result<bool> {
        let mut first_use_times = self.first_use_times.lock().await;
        if let Some(time) = first_use_times.get(&grant.serial_number) {
            return Ok(time.is_some_and(|time| time.elapsed() < GRANT_LIFETIME));
        }
        let mut new_times = first_use_times.clone();
        new_times.insert(grant.serial_number, Some(Instant::now()));
        // A full ledger drops its lowest number, and so refuses every number that it has dropped.
        if new_times.len() > MAX_LEDGER_LENGTH {
            new_times.pop_first();
        }
        if !new_times.contains_key(&grant.serial_number) {
            return Ok(false);
        }
        let content = encode_versioned(LEDGER_FORMAT_VERSION, &Vec::from_iter(new_times.keys()));
        commit_file(&*self.disk, LEDGER_PATH, vec![content.into()]).await?;
        *first_use_times = new_times;
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use kvmesh_platform::os::OsDisk;

    use super::*;

    #[test]
    fn token_is_valid_for_one_operator_one_box_and_one_serial_number() {
        let [operator, viewer, other] = [1, 2, 3].map(|seed| KeyPair::from_seed([seed; 32]));
        let token = Grant::create_token(&operator, &viewer.public_key(), 7);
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
        let ledger = GrantLedger::load(disk.clone()).await;
        assert!(is_admitted(&ledger, 10).await);
        tokio::time::advance(GRANT_LIFETIME - Duration::from_secs(1)).await;
        assert!(is_admitted(&ledger, 10).await);
        // The operator's clock may have been set back.
        assert!(is_admitted(&ledger, 5).await);
        tokio::time::advance(Duration::from_secs(1)).await;
        assert!(!is_admitted(&ledger, 10).await);
        assert!(is_admitted(&ledger, 5).await);

        let ledger = GrantLedger::load(disk).await;
        assert!(!is_admitted(&ledger, 5).await);
        for serial_number in (100..).take(MAX_LEDGER_LENGTH) {
            assert!(is_admitted(&ledger, serial_number).await);
        }
        assert!(!is_admitted(&ledger, 10).await);
    }
}
