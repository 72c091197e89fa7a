//! The verifier's side of a certification, and the collection of evidence after a mismatch.

use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use derive_new::new;
use kvmesh_core::attestation::{Attestation, Certificate, Provenance, QUALIFIED_VERIFIER_COUNT};
use kvmesh_core::identity::NodeId;
use kvmesh_core::key::BLOCK_TOKENS;
use kvmesh_core::template::TemplateVersion;
use tokio::time::{Instant, sleep, sleep_until};

use crate::background::budgets::BackgroundBudgets;
use crate::background::task_set::TaskSet;
use crate::cache::BlockCache;
use crate::demand::advertiser::Advertiser;
use crate::demand::member_share::MemberShares;
use crate::demand::texts::TextExchange;
use crate::environment::Environment;
use crate::scheduling::jobs::Purpose;
use crate::scheduling::work_queue::WorkQueue;
use crate::templates::{Template, TemplateRegistry};
use crate::transfer::download::download_headers;
use crate::trust::Trust;

/// Per peer, because a request with any invalid signature costs a tokenization and a connection.
const EVIDENCE_INTERVAL: Duration = Duration::from_secs(5);
/// Lets the first verifier's advertisement arrive.
const BACKUP_ADVERTISEMENT_DELAY: Duration = Duration::from_secs(15);
/// A requester is charged only once its text has arrived, and could fill all tasks by withholding texts.
const MAX_REQUESTER_VERIFICATION_COUNT: usize = 16;
/// A verification is late once it lags this far behind an idle engine's, besides one block.
const MAX_VERIFICATION_LAG: Duration = Duration::from_secs(2);
/// Later blocks take longer than the measured mean.
const MAX_SLOWDOWN_FACTOR: f64 = 1.25;
/// Lets a requester's next poll see that its verification has failed, instead of starting it again.
const FAILURE_REPORT_TIME: Duration = Duration::from_secs(10);

#[derive(new)]
#[allow(clippy::too_many_arguments)]
pub struct Verifier {
    env: Arc<Environment>,
    templates: Arc<TemplateRegistry>,
    trust: Arc<Trust>,
    budgets: Arc<BackgroundBudgets>,
    work: Arc<WorkQueue>,
    member_shares: Arc<MemberShares>,
    advertiser: Arc<Advertiser>,
    texts: Arc<TextExchange>,
    cache: Arc<BlockCache>,
    /// With the requester of each.
    #[new(default)]
    verifications: TaskSet<(TemplateVersion, NodeId)>,
    /// Those of `verifications` that other work has delayed.
    #[new(default)]
    late_versions: Mutex<BTreeSet<TemplateVersion>>,
    /// The recent verifications that ended without a signature, as for a text longer than the context.
    #[new(default)]
    failures: TaskSet<(TemplateVersion, NodeId)>,
    #[new(default)]
    backup_pulls: TaskSet<TemplateVersion>,
    #[new(default)]
    backup_advertisements: TaskSet<TemplateVersion>,
    #[new(default)]
    evidence_collections: TaskSet<NodeId>,
    /// Of the requesters of each running verification. This box cannot check them yet.
    #[new(default)]
    relayed_attestations: Mutex<BTreeMap<TemplateVersion, Vec<Attestation>>>,
}

impl Verifier {
    /// Adds the matching `attestations`. If that of `peer` itself differs, one of the two boxes is wrong.
    pub fn receive_attestations(
        self: &Arc<Self>,
        version: TemplateVersion,
        peer: NodeId,
        attestations: &[Attestation],
    ) -> Option<()> {
        // More signatures would only cost flash writes.
        if !self.trust.is_attested(version) {
            self.trust.store_attestations(version, attestations);
        }
        let certificate = self.trust.get_signed_certificate(version)?;
        (attestations.iter())
            .find(|entry| entry.signer == peer && !certificate.is_confirmed_by(entry))?;
        let this = self.clone();
        self.evidence_collections
            .spawn(&self.env.platform, peer, async move {
                this.collect_evidence(peer, version, &certificate).await;
                sleep(EVIDENCE_INTERVAL).await;
            });
        Some(())
    }

    /// Returns the attestations for `requester`, which sent `own`. Until this box has computed the
    /// template, those are the other requesters': one of them may qualify as its verifier.
    pub fn exchange_attestations(
        self: &Arc<Self>,
        version: TemplateVersion,
        requester: NodeId,
        own: Attestation,
    ) -> Vec<Attestation> {
        self.receive_attestations(version, requester, &[own]);
        if let Some(certificate) = self.trust.get_signed_certificate(version) {
            return certificate.attestations().to_vec();
        }
        let mut relayed = self.relayed_attestations.lock();
        let Some(attestations) = relayed
            .get_mut(&version)
            .filter(|_| own.signer == requester)
        else {
            return Vec::new();
        };
        attestations.retain(|other| other.signer != requester);
        let others = attestations.clone();
        if attestations.len() < QUALIFIED_VERIFIER_COUNT {
            attestations.push(own);
        }
        others
    }

    pub fn get_own_attestation(&self, version: TemplateVersion) -> Option<Attestation> {
        (self.trust.get_signed_certificate(version)?).get_attestation(&self.env.local_id())
    }

    /// The two signatures that a fetch of the template's saved blocks would get too.
    pub fn list_served_attestations(&self, version: TemplateVersion) -> Option<Vec<Attestation>> {
        let certificate = self.templates.library().get_certificate(version)?;
        let keys = self.trust.list_certified_keys(&certificate);
        keys.iter().find_map(|key| self.env.store.get(key))?;
        let signers = self
            .trust
            .select_own_signers(version.anchor, &certificate)?;
        signers
            .iter()
            .map(|id| certificate.get_attestation(id))
            .collect()
    }

    /// Starts to compute a template as its verifier, at the expense of `requester`, which has its
    /// text, and of its `sponsor`. Returns whether an attestation is to come on time.
    pub fn start_verification(
        self: &Arc<Self>,
        version: TemplateVersion,
        requester: NodeId,
        sponsor: Option<NodeId>,
    ) -> bool {
        let running = self.verifications.list_keys();
        if running.iter().any(|(other, _)| *other == version) {
            self.start_backup_pull(version, requester, &running);
            return !self.late_versions.lock().contains(&version);
        }
        let requested_count = running.iter().filter(|(_, id)| *id == requester).count();
        let verifiers = self.trust.select_confirmed_verifiers(version.anchor);
        let is_verifier = verifiers.contains(&self.env.local_id())
            || (self.trust.select_verifiers(version.anchor)).contains(&self.env.local_id());
        let is_published = !(self.templates.get_published_index())
            .find_by_anchor(version.anchor)
            .is_empty();
        // Any member can be the origin of a marked text, which only a verifier needs.
        let is_origin = match is_published {
            true => self.trust.is_trusted_for(version.anchor),
            false => verifiers.contains(&requester),
        };
        let is_refused = !self.env.policy.attests
            || requested_count >= MAX_REQUESTER_VERIFICATION_COUNT
            || self.trust.get_signed_certificate(version).is_some()
            || self.templates.library().is_withdrawn(&version.id)
            || !self.budgets.has_attestation_budget()
            || self.member_shares.is_member_share_spent(requester)
            || sponsor.is_some_and(|id| self.member_shares.is_member_share_spent(id))
            || self.failures.list_keys().contains(&(version, requester))
            || !(is_verifier || is_origin);
        if is_refused {
            return false;
        }
        let this = self.clone();
        self.verifications
            .spawn(&self.env.platform, (version, requester), async move {
                let template = this.texts.obtain_template(requester, version).await;
                // The operator is responsible for the cost of a published template, but one member must not
                // spend the origin's budget on a whole library. A marked template costs its base too,
                // which this box may have to compute for each suffix.
                let token_count = template.as_ref().map_or(Some(0), |template| {
                    (!template.is_published() || !is_verifier)
                        .then(|| template.layout.tokens().len())
                });
                let is_admitted = requester == this.env.local_id()
                    || token_count.is_none_or(|count| {
                        (sponsor.into_iter().chain([requester]))
                            .all(|member| this.member_shares.admit_member_job(member, count))
                    });
                if let Some(template) = template.filter(|_| is_admitted) {
                    this.run_verification(template).await;
                    this.update_advertisement(version, requester);
                }
                if this.trust.get_signed_certificate(version).is_none() {
                    let report = sleep(FAILURE_REPORT_TIME);
                    (this.failures).spawn(&this.env.platform, (version, requester), report);
                }
            })
    }

    async fn run_verification(&self, template: Arc<Template>) {
        let version = template.version;
        self.relayed_attestations.lock().insert(version, Vec::new());
        let mut job = std::pin::pin!(self.work.run_job(Purpose::Verification, template.clone()));
        tokio::select! {
            biased;
            _ = &mut job => {}
            // No other box can replace a trusted origin.
            () = self.wait_until_late(&template), if !self.trust.is_trusted_for(version.anchor) => {
                self.late_versions.lock().insert(version);
                job.await;
                self.late_versions.lock().remove(&version);
            }
        }
        // A requester that has turned to other verifiers does not send its signature again.
        let attestations = self.relayed_attestations.lock().remove(&version);
        (self.trust).store_attestations(version, &attestations.unwrap_or_default());
    }

    /// Depends only on the job's progress, and returns once. A requester thus learns no more than from
    /// the time of a shorter text's signature, and never what the engine does instead.
    async fn wait_until_late(&self, template: &Template) {
        let count_cached_tokens = || {
            let last_id = template.chain.iter().rfind(|id| self.cache.is_cached(id));
            last_id.map_or(0, |id| id.token_range().end)
        };
        let (start_time, initial_count) = (Instant::now(), count_cached_tokens());
        loop {
            let token_count = count_cached_tokens().saturating_sub(initial_count) + BLOCK_TOKENS;
            let compute_s = token_count as f64 / self.env.get_prefill_tokens_per_s();
            let due_time = start_time
                + Duration::from_secs_f64(MAX_SLOWDOWN_FACTOR * compute_s)
                + MAX_VERIFICATION_LAG;
            if due_time <= Instant::now() {
                return;
            }
            sleep_until(due_time).await;
        }
    }

    /// The first verifier of a marked text advertises it. If that is `requester`, this box finishes
    /// computing at the same time, and advertises only if no advertisement arrives.
    pub fn update_advertisement(self: &Arc<Self>, version: TemplateVersion, requester: NodeId) {
        let is_backup = requester != self.env.local_id()
            && self
                .templates
                .get_published_index()
                .find_by_anchor(version.anchor)
                .is_empty()
            && self.trust.select_verifiers(version.anchor).first() == Some(&requester);
        if !is_backup {
            self.advertiser.update_advertisement(version);
        } else if self.trust.get_signed_certificate(version).is_some() {
            let this = self.clone();
            self.backup_advertisements
                .spawn(&self.env.platform, version, async move {
                    sleep(BACKUP_ADVERTISEMENT_DELAY).await;
                    this.advertiser.update_advertisement(version);
                });
        }
    }

    /// The path to the first requester may be bad, and a trend cannot be advertised without the text.
    fn start_backup_pull(
        self: &Arc<Self>,
        version: TemplateVersion,
        requester: NodeId,
        running: &[(TemplateVersion, NodeId)],
    ) {
        if running.contains(&(version, requester))
            || self.templates.library().get_text(&version.id).is_some()
        {
            return;
        }
        let this = self.clone();
        self.backup_pulls
            .spawn(&self.env.platform, version, async move {
                this.texts.obtain_template(requester, version).await;
                this.advertiser.update_advertisement(version);
            });
    }

    /// `peer` attested other state than this box computed for `certificate`. An attestation does not
    /// show its digests, so this gets the signed headers of `peer` as evidence.
    async fn collect_evidence(
        &self,
        peer: NodeId,
        version: TemplateVersion,
        certificate: &Certificate,
    ) {
        let text = (self.templates.library().get_text(&version.id))
            .filter(|_| !self.trust.is_blocked(&peer));
        let Some(text) = text else { return };
        let Some(template) = self.templates.resolve_in_background(text).await else {
            return;
        };
        // An error spreads to all later blocks, and the front is evicted first.
        let ids: Vec<_> = template.chain.iter().rev().copied().collect();
        for header in download_headers(&self.env, peer, &ids).await {
            let expected_digest = (certificate.get_digest(&header.id))
                .filter(|digest| *digest != header.compute_payload_digest());
            if let Some(expected_digest) = expected_digest.filter(|_| header.producer == peer) {
                let sources = Provenance {
                    signers: [peer].into(),
                    has_unrecorded_source: false,
                };
                return self
                    .trust
                    .report_wrong_state(&header, expected_digest, &sources);
            }
        }
    }
}
