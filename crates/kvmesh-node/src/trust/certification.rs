//! How a holder gets the two signatures of its template.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use derive_new::new;
use kvmesh_control::peers::PeerChange;
use kvmesh_core::attestation::{ASKED_VERIFIER_COUNT, Attestation};
use kvmesh_core::fetch::Lookup;
use kvmesh_core::identity::NodeId;
use kvmesh_core::key::{BlockId, BlockKey, KeyHash};
use kvmesh_core::template::{TemplateId, TemplateText, TemplateVersion};
use kvmesh_net::mesh::Mesh;
use kvmesh_platform::ReadPriority;
use kvmesh_platform::lookup_scope::run_in_lookup;
use kvmesh_platform::timing::advance_deadline;
use parking_lot::Mutex;
use rand::RngExt;
use rand::seq::SliceRandom;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::sync::CancellationToken;

use super::verifier::Verifier;
use crate::background::budgets::BackgroundBudgets;
use crate::background::task_set::TaskSet;
use crate::cache::BlockCache;
use crate::demand::advertisements::Advertisements;
use crate::demand::advertiser::Advertiser;
use crate::demand::rendezvous::client::RendezvousClient;
use crate::demand::rendezvous::messages::Reply;
use crate::environment::Environment;
use crate::scheduling::jobs::Purpose;
use crate::scheduling::work_queue::WorkQueue;
use crate::templates::published::PublishedText;
use crate::templates::{Template, TemplateRegistry, create_reference};
use crate::trust::Trust;

/// Added to the expected duration of a verifier's computation: its text pull and a prompt of its own.
const VERIFICATION_MARGIN: Duration = Duration::from_secs(10);
const INITIAL_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// After a failure, prompts with the template cause no request to its verifiers for this long.
const RETRY_DELAY: Duration = Duration::from_secs(120);
/// Per pass, so that a mesh without working verifiers stays quiet.
const MAX_RETRIED_TEMPLATE_COUNT: usize = 4;
/// Members and templates change in bursts, and a publication must first reach the verifiers.
const REPAIR_DELAY: Duration = Duration::from_secs(5);
/// The delay between passes grows to this while changes keep arriving, as during an installation.
const MAX_REPAIR_DELAY: Duration = Duration::from_secs(20);
/// Between the passes that repeat a failed repair. It grows to a quarter of the time since their cause.
const MIN_REPAIR_RETRY_INTERVAL: Duration = Duration::from_secs(15);
/// The boxes that poll the signers in one pass, if all of them lack the signatures of a published text.
/// The others only probe: they ask one verifier once for the signatures that it already has.
const MAX_REQUESTER_COUNT: f64 = 48.0;
/// Concurrent certifications of new publications. Some wait for verifiers while one computes.
const PUBLICATION_WINDOW_SIZE: usize = 4;
/// A lookup that has spent its contacts without finding a signer is repeated this long after its start.
const LOOKUP_INTERVAL: Duration = Duration::from_secs(30);
/// How long a request that hundreds of boxes may make waits for congested relays.
const MAX_RELAY_WAIT: Duration = Duration::from_secs(60);
/// For a marked template that no prompt is using. Its advertisement then expires within six hours.
const UNKNOWN_IDLE_TIME: Duration = Duration::from_secs(66 * 3600);

#[derive(new)]
struct SignerSearch {
    lookup: Lookup,
    /// What a signer that does not know the template assumes as the time since its last use.
    idle_time: Duration,
    #[new(value = "Instant::now()")]
    started_at: Instant,
    /// Whether no advertisement will bring the signatures, so that only a few boxes request them.
    #[new(default)]
    is_urgent: bool,
}

#[derive(new)]
#[allow(clippy::too_many_arguments)]
pub struct Certifier {
    env: Arc<Environment>,
    templates: Arc<TemplateRegistry>,
    trust: Arc<Trust>,
    cache: Arc<BlockCache>,
    budgets: Arc<BackgroundBudgets>,
    work: Arc<WorkQueue>,
    advertisements: Arc<Advertisements>,
    advertiser: Arc<Advertiser>,
    verifier: Arc<Verifier>,
    rendezvous: Arc<RendezvousClient>,
    #[new(default)]
    certifications: TaskSet<TemplateVersion>,
    /// Of the new published templates whose origin this box is, oldest first.
    #[new(default)]
    queued_anchors: Mutex<VecDeque<KeyHash>>,
    #[new(default)]
    anchor_queued: Notify,
    /// Of this box's own texts, as of the last pass. It saves tokenizing them in the next.
    #[new(default)]
    attested_versions: Mutex<BTreeMap<TemplateId, TemplateVersion>>,
    /// Cancelled and replaced when the members or the published templates change.
    #[new(default)]
    signers_changed: Mutex<CancellationToken>,
    /// With the trusted boxes as of the last request for an advertisement.
    #[new(default)]
    announced_versions: Mutex<BTreeMap<TemplateVersion, Vec<NodeId>>>,
    /// The templates whose blocks another box was refused recently.
    #[new(default)]
    requested_repairs: TaskSet<TemplateVersion>,
    /// Of the saved blocks that lack a signature.
    #[new(default)]
    withheld_keys: Mutex<BTreeSet<BlockKey>>,
    #[new(default)]
    block_withheld: Notify,
    /// Of the published texts whose next certification is a probe.
    #[new(default)]
    probed_anchors: Mutex<BTreeSet<KeyHash>>,
    /// Whether a probed verifier lacked the signatures, since the last change of the signers.
    #[new(default)]
    has_probe_failed: Mutex<bool>,
    /// Ends the [`RETRY_DELAY`] of all failed certifications.
    #[new(default)]
    retry_due: Notify,
}

impl Certifier {
    /// Makes this box's state of `template` servable, in the background. `lookup` is that of the
    /// prompt that used it.
    pub fn start_certification(self: &Arc<Self>, template: Arc<Template>, lookup: Option<Lookup>) {
        let version = template.version;
        let needs_announcement = self.needs_announcement(version);
        if !self.env.policy.attests
            || self.env.peers.is_none()
            || (self.trust.is_attested(version) && !needs_announcement)
        {
            return;
        }
        let certifier = self.clone();
        self.certifications
            .spawn(&self.env.platform, version, async move {
                certifier.env.padding.delay_action().await;
                if certifier.trust.get_signed_certificate(version).is_none()
                    && certifier.sign_cached_blocks(&template).await.is_none()
                {
                    (certifier
                        .work
                        .run_job(Purpose::Attestation, template.clone()))
                    .await;
                }
                let idle_time = match lookup.is_some() || template.is_published() {
                    true => Duration::ZERO,
                    false => UNKNOWN_IDLE_TIME,
                };
                let lookup = lookup.unwrap_or_else(|| certifier.create_lookup());
                let mut search = SignerSearch::new(lookup, idle_time);
                loop {
                    let signers_changed = certifier.signers_changed.lock().clone();
                    certifier.collect_attestations(&template, &mut search).await;
                    certifier.advertiser.update_advertisement(version);
                    if certifier.trust.is_attested(version) {
                        break;
                    }
                    if certifier.trust.get_signed_certificate(version).is_none()
                        || !certifier.trust.is_origin(&template)
                    {
                        break certifier.wait_for_retry().await;
                    }
                    let wait = certifier.wait_for_retry();
                    if signers_changed.run_until_cancelled(wait).await.is_some() {
                        break;
                    }
                    sleep(REPAIR_DELAY).await;
                }
            });
    }

    async fn wait_for_retry(&self) {
        let _ = timeout(RETRY_DELAY, self.retry_due.notified()).await;
    }

    /// The origins of the published `version`, if this box is one of them.
    fn list_origins(&self, version: TemplateVersion) -> Option<Vec<NodeId>> {
        let published = self.templates.get_published_index();
        let texts = published.find_by_anchor(version.anchor).iter();
        Some(texts.flat_map(|text| text.trusted_boxes.clone()).collect())
            .filter(|origins: &Vec<_>| origins.contains(&self.env.local_id()))
    }

    /// Whether this box is an origin whose signature must reach a verifier, which advertises it to the other holders.
    fn needs_announcement(&self, version: TemplateVersion) -> bool {
        let Some(origins) = self.list_origins(version) else {
            return false;
        };
        let advertisement = self.advertisements.get_index().get(&version);
        match advertisement {
            Some((_, advertisement)) => !self
                .trust
                .is_completed_by(version, &advertisement.attestations),
            // The advertisement of an unused template expires, and is then not needed.
            None => {
                self.cache.get_pinned_blocks().contains(&version.anchor)
                    && self.announced_versions.lock().get(&version) != Some(&origins)
            }
        }
    }

    /// Signs without the engine, which may stay busy, if this box computed all blocks by itself.
    async fn sign_cached_blocks(&self, template: &Template) -> Option<()> {
        let mut digests = Vec::new();
        for id in &template.chain {
            let block = (self
                .cache
                .read_cached_block(id, ReadPriority::Background)
                .await)
                .filter(|block| block.provenance().is_local())?;
            digests.push((id.key, block.header().compute_payload_digest()));
        }
        self.trust.sign_template(template, digests);
        self.advertisements
            .apply_advertised_attestations(template.version);
        Some(())
    }

    async fn collect_attestations(
        &self,
        template: &Template,
        search: &mut SignerSearch,
    ) -> Option<()> {
        let version = template.version;
        let is_probe =
            self.probed_anchors.lock().remove(&version.anchor) && !self.trust.is_origin(template);
        let own = self
            .trust
            .get_signed_certificate(version)?
            .get_attestation(&self.env.local_id())?;
        let compute_s = template.layout.tokens().len() as f64 / self.env.get_prefill_tokens_per_s();
        let timeout = Duration::from_secs_f64(compute_s) + VERIFICATION_MARGIN;
        // Hundreds of boxes may be here at once, and an advertisement will bring the signatures.
        let advertisement = self.advertisements.get_index().get(&version);
        let awaits_advertisement = match template.is_published() {
            true => !self.trust.is_origin(template),
            false => advertisement.is_some_and(|(_, template)| template.attestations.is_empty()),
        };
        search.is_urgent = self.trust.is_origin(template) && !awaits_advertisement;
        if awaits_advertisement
            && !self.trust.is_attested(version)
            && !self.requested_repairs.list_keys().contains(&version)
        {
            // A repair pass has already waited, and a published text needs no text pull.
            let saved_wait = REPAIR_DELAY * u32::from(template.is_published());
            sleep(timeout - saved_wait).await;
        }
        let mut needs_announcement = self.needs_announcement(version);
        let mut verifiers = self.trust.list_usable_verifiers(version.anchor);
        verifiers.retain(|id| *id != self.env.local_id());
        let mut response_count = 0;
        for &verifier in &verifiers {
            if (self.trust.is_attested(version) && !needs_announcement)
                || response_count == ASKED_VERIFIER_COUNT
            {
                break;
            }
            let timeout = if is_probe { Duration::ZERO } else { timeout };
            // A verifier that prompts keep busy advertises its signature later, and the next may be idle.
            let is_last =
                response_count + 1 == ASKED_VERIFIER_COUNT || Some(&verifier) == verifiers.last();
            let max_wait = if is_last { 2 * timeout } else { timeout };
            // A verifier that is off costs no computation, and so does not count.
            let Some(has_signed) = self
                .poll_signer(search, verifier, version, own, max_wait)
                .await
            else {
                continue;
            };
            response_count += 1;
            if is_probe {
                *self.has_probe_failed.lock() |= !self.trust.is_attested(version);
                break;
            }
            if let Some(origins) = self.list_origins(version).filter(|_| has_signed) {
                self.announced_versions.lock().insert(version, origins);
                needs_announcement = false;
            }
            // The origin computes a large library over days, and a used template out of turn.
            if let Some(origin) = self.trust.find_missing_origin(version, response_count - 1) {
                self.poll_signer(search, origin, version, own, 2 * timeout)
                    .await;
                if let Some(attestation) = self
                    .trust
                    .get_signed_certificate(version)?
                    .get_attestation(&origin)
                {
                    self.request_attestations(search, verifier, version, attestation)
                        .await;
                }
            }
        }
        if response_count == 0 && !self.trust.is_attested(version) {
            // Their recovery then causes a retry.
            let neighbors = &self.env.peers.as_ref()?.neighbors;
            verifiers.iter().for_each(|id| neighbors.report_timeout(id));
        }
        Some(())
    }

    /// Exchanges attestations until `signer` has computed the template, for at most `max_wait`.
    /// Returns whether it has signed, or `None` if it does not respond.
    async fn poll_signer(
        &self,
        search: &mut SignerSearch,
        signer: NodeId,
        version: TemplateVersion,
        own: Attestation,
        max_wait: Duration,
    ) -> Option<bool> {
        self.wait_for_contact(search, signer, version).await?;
        // A sum of sleeps, so that congestion or a pause of this process prolongs no later sleep.
        let mut total_wait = Duration::ZERO;
        loop {
            let request = self.request_attestations(search, signer, version, own);
            let reply = request.await?;
            (self.verifier).receive_attestations(version, signer, &reply.attestations);
            if reply.is_pending {
                let interval = (total_wait / 4).max(INITIAL_POLL_INTERVAL);
                sleep(interval).await;
                total_wait += interval;
            }
            let is_finished = self.trust.is_attested(version) && !self.needs_announcement(version);
            if !reply.is_pending || is_finished || total_wait >= max_wait {
                return Some(
                    reply
                        .attestations
                        .iter()
                        .any(|entry| entry.signer == signer),
                );
            }
        }
    }

    async fn request_attestations(
        &self,
        search: &mut SignerSearch,
        signer: NodeId,
        version: TemplateVersion,
        attestation: Attestation,
    ) -> Option<Reply> {
        self.wait_for_contact(search, signer, version).await?;
        let peers = self.env.peers.as_ref()?;
        if !search.is_urgent && !peers.neighbors.is_reachable(&signer) {
            let wait_for_relays = async {
                while peers.mesh.transport().are_relays_congested() {
                    sleep(INITIAL_POLL_INTERVAL).await;
                }
            };
            let _ = timeout(MAX_RELAY_WAIT, wait_for_relays).await;
        }
        let request =
            (self.rendezvous).request_attestations(signer, version, attestation, search.idle_time);
        run_in_lookup(search.lookup.id, request).await
    }

    /// Waits for the next lookup if the current one cannot afford `signer`. Returns `None` if the
    /// signatures of `version` have arrived meanwhile.
    async fn wait_for_contact(
        &self,
        search: &mut SignerSearch,
        signer: NodeId,
        version: TemplateVersion,
    ) -> Option<()> {
        while !self.rendezvous.claim_contact(&search.lookup, signer) {
            sleep_until(search.started_at + LOOKUP_INTERVAL).await;
            (search.lookup, search.started_at) = (self.create_lookup(), Instant::now());
            if self.trust.is_attested(version) && !self.needs_announcement(version) {
                return None;
            }
        }
        Some(())
    }

    fn create_lookup(&self) -> Lookup {
        Lookup::new(self.env.lock_rng().random())
    }

    /// Call this when the members or the published templates have changed.
    pub fn handle_signer_change(&self) {
        std::mem::take(&mut *self.signers_changed.lock()).cancel();
        *self.has_probe_failed.lock() = false;
        self.trust.notify_signer_change();
    }

    /// No box requests a withheld block, so only this box can notice that its signatures are missing.
    pub fn set_block_withheld(&self, key: BlockKey, is_withheld: bool) {
        if !is_withheld {
            self.withheld_keys.lock().remove(&key);
        } else if self.withheld_keys.lock().insert(key) {
            self.block_withheld.notify_one();
        }
    }

    /// Completes this box's certificates after a start, and whenever other signatures may be required.
    /// Repeats a failed attempt, sooner if a peer has recovered or a block is newly withheld.
    pub async fn repair_certificates(self: Arc<Self>, mesh: Mesh) {
        self.templates.library().wait_until_loaded().await;
        let mut peer_changes = mesh.transport().peers().subscribe();
        let (mut delay, mut cause_time) = (REPAIR_DELAY, Instant::now());
        loop {
            sleep(delay).await;
            let (signers_changed, started_at) =
                (self.signers_changed.lock().clone(), Instant::now());
            self.certify_own_templates();
            let has_withheld_text = self.certify_withheld_published_texts();
            // Lets the queued publications start.
            tokio::task::yield_now().await;
            let may_retry = has_withheld_text || !self.certifications.list_keys().is_empty();
            let mut retry_time = may_retry
                .then(|| started_at + MIN_REPAIR_RETRY_INTERVAL.max(cause_time.elapsed() / 4));
            loop {
                let has_cause = tokio::select! {
                    biased;
                    Some(change) = peer_changes.recv() => {
                        may_retry && matches!(change, PeerChange::Recovered(_))
                    }
                    () = signers_changed.cancelled() => {
                        cause_time = Instant::now();
                        break;
                    }
                    () = sleep_until(retry_time.unwrap_or(started_at)), if retry_time.is_some() => {
                        break self.retry_due.notify_waiters();
                    }
                    () = self.block_withheld.notified() => true,
                };
                if has_cause {
                    cause_time = Instant::now();
                    advance_deadline(&mut retry_time, cause_time + MIN_REPAIR_RETRY_INTERVAL);
                }
            }
            delay = match signers_changed.is_cancelled() && started_at.elapsed() < delay {
                true => (2 * delay).min(MAX_REPAIR_DELAY),
                false => REPAIR_DELAY,
            };
        }
    }

    /// A closure, or the late load of the blocklist, makes signatures count, but changes no member.
    pub async fn poll_signer_changes(self: Arc<Self>, mesh: Mesh) {
        loop {
            let signers_changed = self.signers_changed.lock().clone();
            let mut open_ids =
                BTreeSet::from_iter(mesh.get_members().iter().map(|member| member.invitation));
            open_ids.retain(|id| !mesh.is_invitation_closed(id));
            let was_loaded = self.trust.blocklist().is_loaded();
            sleep(REPAIR_DELAY).await;
            if open_ids.iter().any(|id| mesh.is_invitation_closed(id))
                || self.trust.blocklist().is_loaded() != was_loaded
            {
                // A verifier advertises nothing while its signature does not count.
                self.announced_versions.lock().clear();
                self.handle_signer_change();
            } else if signers_changed.is_cancelled() {
                // A new member's invitation may have been closed since its arrival.
                self.trust.notify_signer_change();
            } else if open_ids.is_empty() && was_loaded {
                signers_changed.cancelled().await;
            }
        }
    }

    /// Makes the held block `id` servable, after another box was refused it.
    pub fn repair_block(self: &Arc<Self>, id: &BlockId) -> Option<()> {
        let published = (self.templates.get_published_texts().into_iter())
            .filter(|text| text.blocks.get(usize::from(id.index)) == Some(id))
            .min_by_key(|text| text.blocks.len());
        let (version, text) = match published {
            Some(text) => {
                let text = self
                    .templates
                    .get_published_index()
                    .find_canonical_text(text.get_anchor())?
                    .clone();
                (
                    text.get_version(),
                    Arc::new(create_reference(&text.name, text.is_staged)),
                )
            }
            None => self.templates.library().find_covering_template(id)?,
        };
        let certifier = self.clone();
        self.requested_repairs
            .spawn(&self.env.platform, version, async move {
                certifier.trust.inherit_certificate(version);
                certifier
                    .advertisements
                    .apply_advertised_attestations(version);
                let template = certifier.templates.resolve_in_background(text).await;
                if let Some(template) = template.filter(|template| template.version == version) {
                    certifier.start_certification(template, None);
                }
                sleep(RETRY_DELAY).await;
            });
        Some(())
    }

    /// Certifies the templates whose origin this box is: after a start, a publication or a failure,
    /// and after new members displaced a verifier.
    pub fn certify_own_templates(self: &Arc<Self>) {
        if !self.env.policy.attests || self.env.peers.is_none() {
            return;
        }
        (self.announced_versions.lock()).retain(|version, _| self.list_origins(*version).is_some());
        for text in self.templates.get_published_texts() {
            if text.trusted_boxes.contains(&self.env.local_id()) {
                self.certify_published_text(&text);
            }
        }
        // A registered text stays on the box until a prompt marks it.
        let mut texts = self.templates.library().list_marked_texts();
        texts.shuffle(&mut *self.env.lock_rng());
        let previous_versions = std::mem::take(&mut *self.attested_versions.lock());
        let resolve_unattested = |(id, text): (TemplateId, Arc<TemplateText>)| {
            let mut version = previous_versions.get(&id).copied();
            if !version.is_some_and(|version| self.trust.is_attested(version)) {
                let template = self.templates.resolve_template(text)?;
                if !self.trust.is_attested(template.version) {
                    return Some(template);
                }
                version = Some(template.version);
            }
            self.attested_versions.lock().insert(id, version?);
            None
        };
        (texts.into_iter())
            .filter_map(resolve_unattested)
            .filter(|template| {
                self.has_last_block(template)
                    || self.has_withheld_block(&template.layout.list_template_blocks())
            })
            .filter(|template| !self.is_contradicted(template.version.anchor))
            .take(MAX_RETRIED_TEMPLATE_COUNT)
            .for_each(|template| self.start_certification(template, None));
    }

    /// The advertisement of a published text may be lost, or name a signer that this box has blocked.
    /// Returns whether any such text has a withheld block.
    fn certify_withheld_published_texts(self: &Arc<Self>) -> bool {
        let mut texts = self.templates.get_published_texts();
        texts.sort_by_key(|text| text.blocks.len());
        // Of the texts that share a block, the shortest suffices.
        let mut keys = self.withheld_keys.lock().clone();
        texts.retain(|text| text.blocks.iter().filter(|id| keys.remove(&id.key)).count() > 0);
        texts.retain(|text| !self.is_contradicted(text.get_anchor()));
        let probability = (MAX_REQUESTER_COUNT / self.env.count_members() as f64).min(1.0);
        texts.shuffle(&mut *self.env.lock_rng());
        let mut running = self.certifications.list_keys();
        running.retain(|version| self.advertisements.is_published_version(*version));
        let anchors = (texts.iter().map(|text| text.get_anchor()))
            .filter(|anchor| running.iter().all(|other| other.anchor != *anchor));
        let free_count = MAX_RETRIED_TEMPLATE_COUNT.saturating_sub(running.len());
        for anchor in anchors.take(free_count.max(1)) {
            let is_sampled = self.env.lock_rng().random_bool(probability);
            if is_sampled || !*self.has_probe_failed.lock() || self.is_signed_at_neighbor(anchor) {
                self.probed_anchors
                    .lock()
                    .extend((!is_sampled).then_some(anchor));
                self.certify_anchor(anchor);
            }
        }
        !texts.is_empty()
    }

    /// Call this when a published text has changed, and with it the versions of its extensions.
    pub fn clear_attested_versions(&self) {
        self.attested_versions.lock().clear();
    }

    /// An edit goes at once, and a new template after the earlier ones.
    pub fn certify_published_text(self: &Arc<Self>, text: &PublishedText) {
        let anchor = text.get_anchor();
        let version = (self
            .templates
            .get_published_index()
            .find_canonical_text(anchor))
        .map(|text| text.get_version());
        if version.is_none_or(|version| {
            self.trust.is_attested(version) && !self.needs_announcement(version)
        }) {
            return;
        }
        let mut queue = self.queued_anchors.lock();
        if text.version > 1 {
            drop(queue);
            self.certify_anchor(anchor);
        } else if !queue.contains(&anchor) {
            queue.push_back(anchor);
            self.anchor_queued.notify_one();
        }
    }

    fn certify_anchor(self: &Arc<Self>, anchor: KeyHash) {
        if let Some(template) = self.templates.resolve_published(anchor) {
            self.start_certification(template, None);
        }
    }

    /// The text that was used most while it was only marked, or else the oldest.
    fn take_queued_anchor(&self) -> Option<KeyHash> {
        let anchors: BTreeSet<_> = self.queued_anchors.lock().iter().copied().collect();
        let most_used = (self.advertisements)
            .list_advertisements(|template| {
                template.is_marked()
                    && template
                        .key_hashes
                        .last()
                        .is_some_and(|hash| anchors.contains(hash))
            })
            .into_iter()
            .max_by(|left, right| left.use_count.total_cmp(&right.use_count));
        let mut queue = self.queued_anchors.lock();
        let index = most_used.and_then(|template| {
            (queue.iter()).position(|anchor| Some(anchor) == template.key_hashes.last())
        });
        queue.remove(index.unwrap_or(0))
    }

    /// Leaves tasks and compute budget for edits and for used templates, however many are published.
    pub async fn certify_queued_publications(self: Arc<Self>) {
        let mut started_anchors = Vec::new();
        loop {
            let running = self.certifications.list_keys();
            started_anchors
                .retain(|anchor| running.iter().any(|version| version.anchor == *anchor));
            let backlog_count = self.queued_anchors.lock().len();
            if backlog_count == 0 {
                self.anchor_queued.notified().await;
            } else if started_anchors.len() >= PUBLICATION_WINDOW_SIZE
                || (backlog_count > PUBLICATION_WINDOW_SIZE && !self.budgets.has_trending_budget())
            {
                sleep(INITIAL_POLL_INTERVAL).await;
            } else if let Some(anchor) = self.take_queued_anchor() {
                started_anchors.push(anchor);
                self.certify_anchor(anchor);
            }
        }
    }

    /// If several verifiers signed other state, this box's own is probably wrong, and a retry would
    /// only make the remaining ones compute.
    fn is_contradicted(&self, anchor: KeyHash) -> bool {
        let mut verifiers = self.trust.select_confirmed_verifiers(anchor);
        verifiers.retain(|id| self.trust.is_blocked(id));
        verifiers.len() > 1
    }

    /// This box has then missed the advertisement, and one request to a verifier will probably suffice.
    fn is_signed_at_neighbor(&self, anchor: KeyHash) -> bool {
        !self.env.find_holders(anchor).is_empty()
    }

    fn has_withheld_block(&self, ids: &[BlockId]) -> bool {
        let withheld_keys = self.withheld_keys.lock();
        ids.iter().any(|id| withheld_keys.contains(&id.key))
    }

    fn has_last_block(&self, template: &Template) -> bool {
        (template.chain.last()).is_some_and(|id| self.env.store.get(&id.key).is_some())
    }
}
