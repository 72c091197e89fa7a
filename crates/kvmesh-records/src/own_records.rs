//! Signs this box's own records, in versions that supersede those of its earlier disks.
//!
//! That also keeps an old disk, which has a box's former certificate, from undoing a relabeling.
//! The high 32 bits of a membership record's version are its *generation*, which each new
//! certificate raises. So a new address or model never supersedes a later label.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use kvmesh_core::codec::encode;
use kvmesh_platform::Disk;

use crate::certificate::{Certificate, Invitation};
use crate::content::MembershipBody;
use crate::credentials::Credentials;
use crate::error::RecordError;
use crate::record::{Header, Record};
use crate::record_set::RecordSet;
use crate::relabeling::Relabeling;
use crate::topic::{RecordKey, Topic, Urgency};
use crate::view::MeshView;

const GENERATION_SHIFT: u32 = 32;
/// `relabel` stores its time as the generation. Up to 0.6.0, generations counted from 0.
const MIN_DATED_GENERATION: u64 = 1 << 24;
/// The year 2096, which leaves room for increments within 32 bits.
const MAX_DATED_GENERATION: u64 = 4_000_000_000;
/// Bounds the conflict between two boxes with a copy of one key.
const MAX_REPUBLISH_COUNT: u32 = 3;

/// Where the certificate of this process came from.
#[derive(Clone, Copy, PartialEq, Eq)]
enum CertificateSource {
    /// Possibly a relabeling by a release up to 0.6.0, which no stored record has published. It
    /// supersedes any other that has no dated generation.
    Enrolment,
    /// The credentials file. Its generation is known, so it may be outdated.
    StoredRecord,
    /// A membership record or an earlier relabeling. The credentials file has another one.
    ReceivedRecord,
}

pub(crate) fn get_generation(membership: &Record) -> u64 {
    membership.header.version >> GENERATION_SHIFT
}

fn decode_certificate(body: &[u8]) -> Option<Certificate> {
    Some(MembershipBody::decode(body).ok()?.certificate)
}

/// Returns the version with which `body` supersedes `previous`.
fn compute_next_version(previous: &Record, body: &[u8]) -> u64 {
    let is_relabeled = previous.header.key.topic == Topic::Membership
        && decode_certificate(&previous.body) != decode_certificate(body);
    let low_bits = if is_relabeled {
        (1 << GENERATION_SHIFT) - 1
    } else {
        0
    };
    (previous.header.version | low_bits).saturating_add(1)
}

pub struct OwnRecords {
    pub credentials: Credentials,
    certificate_source: CertificateSource,
    /// What this process published, and how often it had to raise the version.
    published: BTreeMap<RecordKey, (Arc<Record>, u32)>,
}

impl OwnRecords {
    pub fn new(credentials: Credentials, records: &RecordSet) -> Self {
        let mut own_records = Self {
            certificate_source: CertificateSource::StoredRecord,
            credentials,
            published: BTreeMap::new(),
        };
        if let Some(stored) = records.get_by_key(&own_records.get_membership_key())
            && let Some(certificate) = decode_certificate(&stored.body)
            && certificate != own_records.credentials.certificate
        {
            let generation = own_records.get_relabeling_generation();
            if get_generation(stored) >= generation.unwrap_or(MIN_DATED_GENERATION) {
                own_records.adopt_certificate(certificate);
            } else if generation.is_none() {
                own_records.certificate_source = CertificateSource::Enrolment;
            }
        }
        own_records.restore_admitted_certificate(records);
        own_records
    }

    fn get_membership_key(&self) -> RecordKey {
        RecordKey {
            topic: Topic::Membership,
            signer: self.credentials.key_pair.public_key(),
            slot: 0,
        }
    }

    /// Returns `None` unless the current certificate is that of the last relabeling.
    fn get_relabeling_generation(&self) -> Option<u64> {
        let relabeling = self.credentials.relabeling.as_ref()?;
        (relabeling.certificate == self.credentials.certificate).then_some(relabeling.generation)
    }

    /// Returns the new body of the membership record, if this process has published one.
    fn adopt_certificate(&mut self, certificate: Certificate) -> Option<Bytes> {
        self.credentials.certificate = certificate.clone();
        self.certificate_source = CertificateSource::ReceivedRecord;
        let (own, _) = self.published.get(&self.get_membership_key())?;
        let body = MembershipBody::decode(&own.body).ok()?;
        Some(
            encode(&MembershipBody {
                certificate,
                ..body
            })
            .into(),
        )
    }

    /// Returns to a former certificate if the invitation of a relabeling was closed without this
    /// box. Returns the membership record's body if that must be published again.
    pub fn restore_admitted_certificate(&mut self, records: &RecordSet) -> Option<Bytes> {
        let key = self.get_membership_key();
        let is_admitted =
            |certificate: &Certificate| records.is_admitted(&key.signer, &certificate.invitation);
        if is_admitted(&self.credentials.certificate) {
            return None;
        }
        let stored = (records.get_by_key(&key)).and_then(|record| decode_certificate(&record.body));
        let former = (self.credentials.relabeling.iter())
            .flat_map(|relabeling| relabeling.former_certificates.clone());
        let certificate = stored.into_iter().chain(former).find(is_admitted)?;
        self.adopt_certificate(certificate)
    }

    /// Signs the next version of `key`. Returns the stored record if it has `body` already.
    pub fn sign_update(
        &self,
        records: &RecordSet,
        key: RecordKey,
        body: Bytes,
        urgency: Urgency,
    ) -> Result<Arc<Record>, RecordError> {
        let stored = records.get_by_key(&key);
        if let Some(stored) = stored.filter(|stored| stored.body == body) {
            return Ok(stored.clone());
        }
        // Other boxes may still hold a version that this box evicted.
        let previous = stored.or(self.published.get(&key).map(|(own, _)| own));
        let mut version = previous.map_or(1, |previous| compute_next_version(previous, &body));
        if key.topic == Topic::Membership
            && let Some(generation) = self.get_relabeling_generation()
        {
            version = version.max(generation << GENERATION_SHIFT);
        }
        let header = Header {
            key,
            version,
            urgency,
        };
        self.sign_record(header, body)
    }

    fn sign_record(&self, header: Header, body: Bytes) -> Result<Arc<Record>, RecordError> {
        let Credentials {
            operator, key_pair, ..
        } = &self.credentials;
        Record::sign(operator, key_pair, header, body)
    }

    pub fn register_publication(&mut self, record: Arc<Record>) {
        let key = record.header.key;
        let republish_count = self.published.get(&key).map_or(0, |(_, count)| *count);
        self.published.insert(key, (record, republish_count));
    }

    /// After a start from an old disk, the mesh can hold a higher version than this box signed.
    /// Returns what to publish again if `received` is one. Adopts the certificate of a later generation.
    pub fn plan_republication(&mut self, received: &Record) -> Option<(Bytes, Urgency)> {
        let (own, republish_count) = (self.published.get_mut(&received.header.key))
            .filter(|(_, count)| *count < MAX_REPUBLISH_COUNT)?;
        *republish_count += 1;
        if own.header.key.topic == Topic::Membership
            && (self.certificate_source != CertificateSource::Enrolment
                || get_generation(received) >= MIN_DATED_GENERATION)
            && get_generation(received) > get_generation(own)
            && let Some(certificate) = decode_certificate(&received.body)
        {
            let urgency = own.header.urgency;
            return Some((self.adopt_certificate(certificate)?, urgency));
        }
        Some((own.body.clone(), own.header.urgency))
    }

    /// These must be saved before any record. A stored record that differs from the credentials
    /// file would make the next start publish the outdated certificate as a relabeling.
    pub fn get_unsaved_credentials(&self) -> Option<Credentials> {
        (self.certificate_source == CertificateSource::ReceivedRecord)
            .then(|| self.credentials.clone())
    }

    pub fn mark_credentials_saved(&mut self, saved: &Credentials) {
        if self.credentials.certificate == saved.certificate {
            self.certificate_source = CertificateSource::StoredRecord;
        }
    }
}

impl Credentials {
    /// Gives the stopped box of `view` another label. `unix_time_s` orders this relabeling against
    /// those that an old disk lacks. On a current disk, a wrong clock has no effect.
    pub async fn relabel_box(
        self,
        disk: &dyn Disk,
        view: &MeshView,
        invitation: &Invitation,
        label: &str,
        unix_time_s: u64,
    ) -> io::Result<()> {
        let stored = view.records.get_membership_record(view.box_id);
        let (last_generation, mut former_certificates) = (self.relabeling)
            .map_or_else(Default::default, |last| {
                (last.generation, last.former_certificates)
            });
        former_certificates.retain(|former| former.invitation != self.certificate.invitation);
        former_certificates.insert(0, self.certificate);
        let last_generation =
            last_generation.max(stored.map_or(0, |stored| get_generation(stored)));
        let credentials = Self::enrol(invitation, self.key_pair, label);
        let relabeling = Relabeling {
            certificate: credentials.certificate.clone(),
            generation: (last_generation + 1)
                .max(unix_time_s.clamp(MIN_DATED_GENERATION, MAX_DATED_GENERATION)),
            former_certificates,
        };
        // After a crash in between, the box keeps its label.
        (relabeling.save(disk, &credentials.key_pair, &credentials.operator)).await?;
        credentials.save(disk).await
    }
}
