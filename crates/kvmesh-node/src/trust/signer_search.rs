//! Asks the boxes that may sign a template in turn. One keeps the turn only while it is computing on
//! time, so none that is silent, busy or unable delays the next. See journal/signature-deadline.md.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use derive_new::new;
use futures::future::join_all;
use kvmesh_core::attestation::{ASKED_VERIFIER_COUNT, Attestation};
use kvmesh_core::fetch::{Lookup, MAX_CONTACT_COUNT};
use kvmesh_core::identity::NodeId;
use kvmesh_core::trace::LookupId;
use kvmesh_platform::lookup_scope::run_in_lookup;
use parking_lot::Mutex;
use rand::RngExt;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::sync::CancellationToken;

use super::Trust;
use super::verifier::Verifier;
use crate::demand::rendezvous::client::RendezvousClient;
use crate::demand::rendezvous::messages::{Reply, RequestKind};
use crate::environment::Environment;
use crate::templates::Template;

/// Added to the expected duration of a signer's computation, for its text pull and a slower engine.
const VERIFICATION_MARGIN: Duration = Duration::from_secs(10);
const INITIAL_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Covers one lost packet. The request is still repeated afterwards.
const TURN_TIMEOUT: Duration = Duration::from_secs(3);
/// A lookup that has spent its contacts is repeated this long after its start (promise 3).
const LOOKUP_INTERVAL: Duration = Duration::from_secs(30);

/// Unless a search succeeded, what its last reply said.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Outcome {
    #[default]
    NoResponse,
    Refused,
    Pending,
    Signed,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum SearchMode {
    /// Until the certificate is complete.
    Complete,
    /// Also until a verifier has this origin's signature, which it advertises to the other holders.
    Announce,
    /// Until the first response, because hundreds of boxes may be asking.
    Probe,
    /// Until a verifier has signed, while this box is still computing. It uses one lookup.
    Prepare,
}

#[derive(Default)]
struct Progress {
    outcome: Outcome,
    /// The verifiers that have signed any state, and the lookups that contacted them.
    signed_verifiers: BTreeMap<NodeId, LookupId>,
    has_origin_responded: bool,
}

#[derive(new)]
#[allow(clippy::too_many_arguments)]
pub struct SignerSearch<'a> {
    env: &'a Environment,
    trust: &'a Trust,
    verifier: &'a Arc<Verifier>,
    rendezvous: &'a RendezvousClient,
    template: &'a Template,
    mode: SearchMode,
    /// What a signer that does not know the template assumes as the time since its last use.
    idle_time: Duration,
    /// With its start.
    #[new(into)]
    lookup: Mutex<(Lookup, Instant)>,
    #[new(default)]
    turn: tokio::sync::Mutex<()>,
    #[new(default)]
    progress: Mutex<Progress>,
    #[new(default)]
    finished: CancellationToken,
}

/// The time in which an idle box signs a template of `token_count` tokens.
pub fn estimate_signing_time(env: &Environment, token_count: usize) -> Duration {
    Duration::from_secs_f64(token_count as f64 / env.get_prefill_tokens_per_s())
        + VERIFICATION_MARGIN
}

pub fn create_lookup(env: &Environment) -> (Lookup, Instant) {
    (Lookup::new(env.lock_rng().random()), Instant::now())
}

impl SignerSearch<'_> {
    pub async fn run(self) -> Outcome {
        let version = self.template.version;
        let signers = self.list_signers();
        // The lock is fair, so they get the turn in this order.
        let polls = (signers.iter()).map(|&(id, is_origin)| self.poll_signer(id, is_origin));
        self.finished.run_until_cancelled(join_all(polls)).await;
        self.forward_origin_attestation().await;
        if self.is_complete() {
            return Outcome::Signed;
        }
        let outcome = self.progress.lock().outcome;
        if let Some(peers) = self.env.peers.as_ref()
            && outcome == Outcome::NoResponse
            && self.mode != SearchMode::Prepare
            && !self.trust.is_attested(version)
        {
            // Their recovery then causes a retry.
            (signers.iter()).for_each(|(id, _)| peers.neighbors.report_timeout(id));
        }
        outcome
    }

    /// With whether each is a trusted origin. A verifier comes first, because it usually has both signatures.
    fn list_signers(&self) -> Vec<(NodeId, bool)> {
        let (version, local_id) = (self.template.version, self.env.local_id());
        if self.trust.has_lost_all_origins(version) {
            return Vec::new();
        }
        let mut verifiers = self.trust.list_usable_verifiers(version.anchor);
        // If this box is a verifier itself, any other member can be the origin of a marked text.
        if verifiers.contains(&local_id) && !self.template.is_published() {
            verifiers.extend(self.list_other_members(&verifiers));
        }
        verifiers.retain(|id| *id != local_id);
        let mut signers = Vec::new();
        for (index, verifier) in verifiers.into_iter().enumerate() {
            signers.push((verifier, false));
            signers.extend((self.trust.find_missing_origin(version, index)).map(|id| (id, true)));
        }
        signers
    }

    /// Some neighbors that can sign, and are not among `verifiers`.
    fn list_other_members(&self, verifiers: &[NodeId]) -> Vec<NodeId> {
        let is_compatible = |id: &NodeId| {
            (self.env.mesh.iter().flat_map(|mesh| mesh.get_member(id)))
                .any(|member| member.fingerprint == self.env.key_space.fingerprint)
        };
        let mut ids = Vec::from_iter(self.env.list_neighbor_rates().into_iter().map(|(id, _)| id));
        ids.retain(|id| {
            !verifiers.contains(id) && is_compatible(id) && self.trust.is_valid_signer(id)
        });
        ids.shuffle(&mut *self.env.lock_rng());
        ids.truncate(MAX_CONTACT_COUNT);
        ids
    }

    fn is_complete(&self) -> bool {
        let has_signed = !self.progress.lock().signed_verifiers.is_empty();
        let is_attested = self.trust.is_attested(self.template.version);
        match self.mode {
            SearchMode::Complete | SearchMode::Probe => is_attested,
            SearchMode::Announce => is_attested && has_signed,
            SearchMode::Prepare => is_attested || has_signed,
        }
    }

    /// Whether asking the next signer may help. It costs that box a computation.
    fn needs_signer(&self, is_origin: bool) -> bool {
        let lacks_origin = (self.trust.find_missing_origin(self.template.version, 0)).is_some();
        let progress = self.progress.lock();
        let signed_count = progress.signed_verifiers.len();
        let awaits_origin = lacks_origin && progress.has_origin_responded && signed_count > 0;
        match is_origin {
            true => lacks_origin,
            // If that many signed in vain, this box's own state is probably wrong.
            false => signed_count < ASKED_VERIFIER_COUNT && !awaits_origin,
        }
    }

    /// Exchanges attestations with `signer` until it has signed, or reports that it will not soon.
    async fn poll_signer(&self, signer: NodeId, is_origin: bool) -> Option<()> {
        let mut turn = Some(self.turn.lock().await);
        self.needs_signer(is_origin).then_some(())?;
        let lookup_id = self.claim_contact(signer).await?;
        let version = self.template.version;
        let signing_time = estimate_signing_time(self.env, self.template.layout.tokens().len());
        // A sum of sleeps, so that congestion or a pause of this process prolongs no later sleep.
        let mut total_wait = Duration::ZERO;
        while !self.finish_if_complete() {
            let own = (self.trust.get_signed_certificate(version))
                .and_then(|certificate| certificate.get_attestation(&self.env.local_id()));
            let mut request = std::pin::pin!(self.send_request(signer, lookup_id, own));
            let reply = match timeout(TURN_TIMEOUT, &mut request).await {
                Ok(reply) => reply,
                Err(_) => {
                    // A congested path delays responses too, and a probe must not add to that.
                    turn.take_if(|_| self.mode != SearchMode::Probe);
                    request.await
                }
            }?;
            self.record_reply(signer, is_origin, lookup_id, &reply);
            if self.mode == SearchMode::Probe {
                self.finished.cancel();
            }
            if self.finish_if_complete() || !reply.is_pending || total_wait >= 2 * signing_time {
                break;
            }
            // A box of 0.8.0 does not report that it is late.
            turn.take_if(|_| total_wait >= signing_time);
            let interval = (total_wait / 4).max(INITIAL_POLL_INTERVAL);
            sleep(interval).await;
            total_wait += interval;
        }
        Some(())
    }

    /// Returns whether the search has ended.
    fn finish_if_complete(&self) -> bool {
        if self.is_complete() {
            self.finished.cancel();
        }
        self.finished.is_cancelled()
    }

    fn record_reply(&self, signer: NodeId, is_origin: bool, lookup_id: LookupId, reply: &Reply) {
        (self.verifier).receive_attestations(self.template.version, signer, &reply.attestations);
        let mut progress = self.progress.lock();
        progress.outcome = match reply.is_pending {
            true => Outcome::Pending,
            false => Outcome::Refused,
        };
        progress.has_origin_responded |= is_origin;
        if !is_origin && (reply.attestations.iter()).any(|entry| entry.signer == signer) {
            progress.signed_verifiers.insert(signer, lookup_id);
        }
    }

    /// Waits for the next lookup if the current one cannot afford `signer`.
    async fn claim_contact(&self, signer: NodeId) -> Option<LookupId> {
        loop {
            (!self.finish_if_complete()).then_some(())?;
            let (lookup, started_at) = self.lookup.lock().clone();
            if lookup.claim_contact(signer) {
                return Some(lookup.id);
            }
            (self.mode != SearchMode::Prepare).then_some(())?;
            sleep_until(started_at + LOOKUP_INTERVAL).await;
            *self.lookup.lock() = create_lookup(self.env);
        }
    }

    async fn send_request(
        &self,
        signer: NodeId,
        lookup_id: LookupId,
        attestation: Option<Attestation>,
    ) -> Option<Reply> {
        let kind = match attestation {
            Some(attestation) => RequestKind::Attest(Box::new(attestation)),
            None => RequestKind::Handover { use_count: 1.0 },
        };
        let (version, idle_time_s) = (self.template.version, self.idle_time.as_secs());
        let call = (self.rendezvous).call_rendezvous(signer, version, idle_time_s, kind);
        run_in_lookup(lookup_id, call).await
    }

    /// The origin computes a large library over days, and a used template out of turn. A verifier
    /// that had only its own signature can then advertise both.
    async fn forward_origin_attestation(&self) -> Option<()> {
        let (verifier, lookup_id) = {
            let progress = self.progress.lock();
            let (verifier, lookup_id) = progress.signed_verifiers.first_key_value()?;
            progress
                .has_origin_responded
                .then_some((*verifier, *lookup_id))?
        };
        let version = self.template.version;
        let certificate = self.trust.get_signed_certificate(version)?;
        let [origin, _] = self
            .trust
            .select_own_signers(version.anchor, &certificate)?;
        let attestation = certificate.get_attestation(&origin)?;
        self.send_request(verifier, lookup_id, Some(attestation))
            .await;
        Some(())
    }
}
