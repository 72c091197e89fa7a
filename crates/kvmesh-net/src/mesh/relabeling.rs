//! Keeps an old disk, which has a box's former certificate, from undoing a relabeling.
//!
//! The high 32 bits of a membership record's version are its *generation*, which each new
//! certificate increments. So a new address or model never supersedes a later label.

use bytes::Bytes;
use kvmesh_core::codec::{decode, encode};

use super::Mesh;
use super::credentials::Certificate;
use super::record::{MembershipBody, Record, Topic};
use super::state::State;

const GENERATION_SHIFT: u32 = 32;

/// Where the certificate of this process came from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CertificateSource {
    /// An enrolment or relabeling that no stored record has published. It supersedes any other.
    Enrolment,
    /// The box's stored membership record has it too, so it may be outdated.
    StoredRecord,
    /// A membership record of a later generation. The credentials file has an earlier one.
    ReceivedRecord,
}

impl CertificateSource {
    pub(super) fn new(certificate: &Certificate, stored_record: Option<&Record>) -> Self {
        match stored_record.and_then(|record| decode_certificate(&record.body)) {
            Some(stored) if stored == *certificate => Self::StoredRecord,
            _ => Self::Enrolment,
        }
    }
}

fn decode_certificate(body: &[u8]) -> Option<Certificate> {
    Some(decode::<MembershipBody>(body).ok()?.certificate)
}

/// Returns the version with which `body` supersedes `previous`.
pub fn compute_next_version(previous: &Record, body: &[u8]) -> u64 {
    let is_relabeled = previous.header.key.topic == Topic::Membership
        && decode_certificate(&previous.body) != decode_certificate(body);
    let low_bits = if is_relabeled {
        (1 << GENERATION_SHIFT) - 1
    } else {
        0
    };
    (previous.header.version | low_bits).saturating_add(1)
}

impl State {
    /// Returns the body that this box publishes after `received` has superseded its record `own`.
    /// Adopts the certificate of a later generation.
    pub fn merge_own_record(&mut self, own: &Record, received: &Record) -> Bytes {
        if own.header.key.topic == Topic::Membership
            && self.certificate_source != CertificateSource::Enrolment
            && received.header.version >> GENERATION_SHIFT > own.header.version >> GENERATION_SHIFT
            && let Some(certificate) = decode_certificate(&received.body)
            && let Ok(body) = decode::<MembershipBody>(&own.body)
        {
            self.credentials.certificate = certificate.clone();
            self.certificate_source = CertificateSource::ReceivedRecord;
            return encode(&MembershipBody {
                certificate,
                ..body
            })
            .into();
        }
        own.body.clone()
    }
}

impl Mesh {
    /// Call before saving records. A stored record that differs from the credentials file would
    /// make the next start publish the outdated certificate as a relabeling.
    pub(super) async fn save_received_certificate(&self) -> std::io::Result<()> {
        if self.lock_state().certificate_source == CertificateSource::ReceivedRecord {
            let credentials = self.lock_state().credentials.clone();
            credentials.save(&*self.inner.platform.disk).await?;
            let mut state = self.lock_state();
            if state.credentials.certificate == credentials.certificate {
                state.certificate_source = CertificateSource::StoredRecord;
            }
        }
        Ok(())
    }
}
