//! The verifier's side of a certification, and the collection of evidence after a mismatch.

use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use derive_new::new;
use kvmesh_core::attestation::{Attestation, Certificate, Provenance, QUALIFIED_VERIFIER_COUNT};
use kvmesh_core::identity::NodeId;
use kvmesh_core::template::TemplateVersion;
use tokio::time::sleep;

use crate::background::budgets::BackgroundBudgets;
use crate::background::task_set::TaskSet;
use crate::demand::advertiser::Advertiser;
use crate::demand::member_share::MemberShares;
use crate::demand::texts::TextExchange;
use crate::environment::Environment;
use crate::scheduling::jobs::Purpose;
use crate::scheduling::work_queue::WorkQueue;
use crate::templates::TemplateRegistry;
use crate::transfer::download::download_headers;
use crate::trust::Trust;

/// Per peer, because a request with any invalid signature costs a tokenization and a connection.
const EVIDENCE_INTERVAL: Duration = Duration::from_secs(5);
/// Lets the first verifier's advertisement arrive.
const BACKUP_ADVERTISEMENT_DELAY: Duration = Duration::from_secs(15);
/// A requester is charged only once its text has arrived, and could fill all tasks by withholding texts.
const MAX_REQUESTER_VERIFICATION_COUNT: usize = 16;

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
    /// With the requester of each.
    #[new(default)]
    verifications: TaskSet<(TemplateVersion, NodeId)>,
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

    /// Starts to compute a template as its verifier, at the expense of `requester`, which has its
    /// text, and of its `sponsor`. Returns whether an attestation is still to come.
    pub fn start_verification(
        self: &Arc<Self>,
        version: TemplateVersion,
        requester: NodeId,
        sponsor: Option<NodeId>,
    ) -> bool {
        let running = self.verifications.list_keys();
        if running.iter().any(|(other, _)| *other == version) {
            self.start_backup_pull(version, requester, &running);
            return true;
        }
        let requested_count = running.iter().filter(|(_, id)| *id == requester).count();
        let is_verifier = [
            self.trust.select_verifiers(version.anchor),
            self.trust.select_confirmed_verifiers(version.anchor),
        ]
        .concat()
        .contains(&self.env.local_id());
        let is_refused = !self.env.policy.attests
            || requested_count >= MAX_REQUESTER_VERIFICATION_COUNT
            || self.trust.get_signed_certificate(version).is_some()
            || self.templates.library().is_withdrawn(&version.id)
            || !self.budgets.has_attestation_budget()
            || self.member_shares.is_member_share_spent(requester)
            || sponsor.is_some_and(|id| self.member_shares.is_member_share_spent(id))
            || !(is_verifier || self.trust.is_trusted_for(version.anchor));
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
                    this.relayed_attestations.lock().insert(version, Vec::new());
                    this.work.run_job(Purpose::Verification, template).await;
                    this.relayed_attestations.lock().remove(&version);
                    this.update_advertisement(version, requester);
                }
            })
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
