//! How a holder gets the two signatures of its template. Every cause adds a repair to one schedule,
//! and every repair takes the same steps: sign, ask a neighbor that has the signatures, ask the signers.
//! See journal/signature-deadline.md.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use derive_new::new;
use kvmesh_control::peers::PeerChange;
use kvmesh_core::fetch::Lookup;
use kvmesh_core::identity::NodeId;
use kvmesh_core::key::{BlockId, BlockKey, KeyHash};
use kvmesh_core::template::{TemplateText, TemplateVersion};
use kvmesh_net::mesh::Mesh;
use kvmesh_net::transport::MIN_PROTOCOL_VERSION;
use kvmesh_platform::ReadPriority;
use kvmesh_platform::lookup_scope::run_in_lookup;
use parking_lot::Mutex;
use rand::RngExt;
use rand::seq::SliceRandom;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::repair_schedule::{
    MIN_RETRY_INTERVAL, REQUEST_INTERVAL, Repair, RepairSchedule, get_search_interval,
};
use super::signer_search::{
    Outcome, SearchMode, SignerSearch, create_lookup, estimate_signing_time,
};
use super::verifier::Verifier;
use super::withheld_templates::{WithheldTemplate, WithheldTemplates};
use crate::background::budgets::BackgroundBudgets;
use crate::background::task_set::TaskSet;
use crate::cache::BlockCache;
use crate::demand::advertisements::Advertisements;
use crate::demand::advertiser::Advertiser;
use crate::demand::rendezvous::client::RendezvousClient;
use crate::demand::rendezvous::messages::RequestKind;
use crate::environment::Environment;
use crate::scheduling::jobs::Purpose;
use crate::scheduling::work_queue::WorkQueue;
use crate::templates::published::PublishedText;
use crate::templates::{Template, TemplateRegistry, create_reference};
use crate::trust::Trust;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Of the schedule and the neighbors' summaries, while a template lacks signatures.
const REPAIR_INTERVAL: Duration = Duration::from_secs(2);
/// A third of promise 5's 30 s. A verifier that starts this long after a prompt still signs in time.
const PREPARATION_DELAY: Duration = Duration::from_secs(10);
/// The boxes that lack the same signatures spread their searches, so that most find them at a neighbor.
const SEARCH_JITTER_PER_MEMBER: Duration = Duration::from_millis(20);
const MAX_SEARCH_JITTER: Duration = Duration::from_secs(10);
/// Members and templates change in bursts, and a publication must first reach the verifiers.
const CHANGE_DELAY: Duration = Duration::from_secs(5);
/// That delay grows to this while changes keep arriving, as during an installation.
const MAX_CHANGE_DELAY: Duration = Duration::from_secs(20);
/// Concurrent certifications of new publications. Some wait for verifiers while one computes.
const PUBLICATION_WINDOW_SIZE: usize = 4;
/// For a marked template that no prompt is using. Its advertisement then expires within six hours.
const UNKNOWN_IDLE_TIME: Duration = Duration::from_secs(66 * 3600);

#[derive(new)]
#[allow(clippy::too_many_arguments)]
pub struct Certifier {
    #[new(value = "WithheldTemplates::new(env.clone(), templates.clone())")]
    withheld: WithheldTemplates,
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
    schedule: Mutex<RepairSchedule>,
    #[new(default)]
    repair_added: Notify,
    #[new(default)]
    review_due: Notify,
    #[new(default)]
    certifications: TaskSet<TemplateVersion>,
    #[new(default)]
    preparations: TaskSet<TemplateVersion>,
    /// Of the new published templates whose origin this box is, oldest first.
    #[new(default)]
    queued_anchors: Mutex<VecDeque<KeyHash>>,
    #[new(default)]
    anchor_queued: Notify,
    /// Cancelled and replaced when the members or the published templates change.
    #[new(default)]
    signers_changed: Mutex<CancellationToken>,
    /// Whether such a change may let a failed search succeed.
    #[new(default)]
    has_new_signers: Mutex<bool>,
    /// Of the last such change, or the start.
    #[new(value = "Instant::now().into()")]
    signer_change_time: Mutex<Instant>,
    /// With the trusted boxes as of the last request for an advertisement.
    #[new(default)]
    announced_versions: Mutex<BTreeMap<TemplateVersion, Vec<NodeId>>>,
    /// The templates whose blocks another box was refused recently.
    #[new(default)]
    requested_repairs: TaskSet<TemplateVersion>,
}

impl Certifier {
    /// Call this when a prompt with `lookup` arrives. A verifier that starts only after its first token
    /// signs a long text too late, so this replaces the first one earlier if that fails.
    pub fn prepare_certification(self: &Arc<Self>, template: Arc<Template>, lookup: Lookup) {
        let (layout, version) = (&template.layout, template.version);
        let token_count = layout.tokens().len() - layout.boundaries().count_base_tokens();
        let compute_s = token_count as f64 / self.env.get_prefill_tokens_per_s();
        let duration = Duration::from_secs_f64(compute_s).saturating_sub(PREPARATION_DELAY);
        if !self.is_enabled() || template.is_published() || duration.is_zero() {
            return;
        }
        let (this, lookup) = (self.clone(), (lookup, Instant::now()));
        // The duration does not depend on the prompt's private text.
        self.preparations
            .spawn(&self.env.platform, version, async move {
                sleep(PREPARATION_DELAY).await;
                let is_known = this.advertisements.get_advertisement(&version).is_some()
                    || this.templates.library().has_certificate(version);
                if !is_known {
                    let search =
                        this.create_search(&template, SearchMode::Prepare, Duration::ZERO, lookup);
                    let _ = timeout(duration, search.run()).await;
                }
            });
    }

    /// Makes this box's state of `template` servable, in the background. `lookup` is that of the
    /// prompt that used it, with its start.
    pub fn start_certification(
        self: &Arc<Self>,
        template: Arc<Template>,
        lookup: Option<(Lookup, Instant)>,
    ) {
        let version = template.version;
        if !self.is_enabled() || self.is_complete(version) {
            return;
        }
        let Some(last_id) = template.chain.last() else {
            return;
        };
        let description = WithheldTemplate {
            version,
            text: template.text.clone(),
            key_hash: last_id.key.to_key_hash(),
            token_count: template.layout.tokens().len(),
        };
        let is_trusted = template.is_published() && self.trust.is_origin(&template);
        self.update_repair(description, true, |repair| {
            repair.is_needed |= is_trusted;
            repair.request_search(lookup, Instant::now());
        });
        let this = self.clone();
        self.certifications
            .spawn(&self.env.platform, version, async move {
                this.repair_template(&template).await;
            });
    }

    fn is_enabled(&self) -> bool {
        self.env.policy.attests && self.env.peers.is_some()
    }

    fn is_complete(&self, version: TemplateVersion) -> bool {
        self.trust.is_attested(version) && !self.needs_announcement(version)
    }

    /// Calls `change` on the repair of `template`. A new one gets its deadline here.
    fn update_repair(
        &self,
        template: WithheldTemplate,
        is_requested: bool,
        change: impl FnOnce(&mut Repair),
    ) {
        let (version, now) = (template.version, Instant::now());
        let advertisement = self.advertisements.get_index().get(&version);
        let is_published = self.advertisements.is_published_version(version);
        // Since when its first signers are computing it, if they will advertise their signatures.
        let signing_start = match is_published {
            true => Some(*self.signer_change_time.lock())
                .filter(|_| !self.trust.is_trusted_for(version.anchor)),
            false => {
                (advertisement.filter(|(_, other)| other.attestations.is_empty())).map(|_| now)
            }
        };
        let is_copy =
            !is_published && !is_requested && !self.templates.library().is_marked_here(&version.id);
        let is_common = signing_start.is_some() || is_copy;
        let signing_time = estimate_signing_time(&self.env, template.token_count);
        let has_usage = self.cache.lock_usage().get(&template.key_hash).is_some();
        let max_jitter = SEARCH_JITTER_PER_MEMBER * self.env.count_members() as u32;
        let mut schedule = self.schedule.lock();
        change(schedule.repairs.entry(version).or_insert_with(|| {
            let mut deadline = signing_start.map_or(now, |start| now.max(start + signing_time));
            if is_common {
                deadline +=
                    (max_jitter.min(MAX_SEARCH_JITTER)).mul_f64(self.env.lock_rng().random());
            }
            let mut repair = Repair::new(template.text, template.key_hash, deadline);
            (repair.is_common, repair.has_usage) = (is_common, has_usage);
            repair
        }));
        self.repair_added.notify_one();
    }

    async fn repair_template(&self, template: &Arc<Template>) {
        let version = template.version;
        self.env.padding.delay_action().await;
        if self.trust.get_signed_certificate(version).is_none()
            && self.sign_cached_blocks(template).await.is_none()
        {
            self.work
                .run_job(Purpose::Attestation, template.clone())
                .await;
        }
        self.advertisements.apply_advertised_attestations(version);
        if let Some(outcome) = self.collect_attestations(template).await {
            (self.schedule.lock()).finish_search(version, outcome, Instant::now());
        }
        if self.is_complete(version) {
            self.schedule.lock().repairs.remove(&version);
        }
        self.advertiser.update_advertisement(version);
    }

    /// Returns the outcome of the search, if one was due.
    async fn collect_attestations(&self, template: &Template) -> Option<Outcome> {
        let version = template.version;
        (!self.is_complete(version)).then_some(())?;
        let (lookup, is_used, is_probe) = {
            let schedule = self.schedule.lock();
            let repair = schedule.repairs.get(&version)?;
            (repair.lookup.clone(), repair.is_used, repair.is_probe())
        };
        let lookup = lookup.unwrap_or_else(|| create_lookup(&self.env));
        self.ask_neighbor(version, &lookup.0).await;
        let member_count = self.env.count_members();
        let is_due = !self.is_complete(version)
            && (self.schedule.lock()).start_search(version, member_count, Instant::now());
        is_due.then_some(())?;
        // The background budget may be spent.
        if self.trust.get_signed_certificate(version).is_none() {
            return Some(Outcome::Refused);
        }

        let mode = if self.needs_announcement(version) {
            SearchMode::Announce
        } else if is_probe && !self.draw_requester(MIN_RETRY_INTERVAL) {
            SearchMode::Probe
        } else {
            SearchMode::Complete
        };
        let idle_time = match is_used || template.is_published() {
            true => Duration::ZERO,
            false => UNKNOWN_IDLE_TIME,
        };
        let search = self.create_search(template, mode, idle_time, lookup);
        let outcome = search.run().await;
        if let Some(origins) = (self.list_origins(version)).filter(|_| outcome == Outcome::Signed) {
            self.announced_versions.lock().insert(version, origins);
        }
        Some(outcome)
    }

    /// Whether this box is in the sample of requesters, for a draw that it repeats every `interval`.
    fn draw_requester(&self, interval: Duration) -> bool {
        let period = get_search_interval(self.env.count_members());
        period <= MIN_RETRY_INTERVAL
            || (self.env.lock_rng()).random_bool(interval.div_duration_f64(period))
    }

    fn create_search<'a>(
        &'a self,
        template: &'a Template,
        mode: SearchMode,
        idle_time: Duration,
        lookup: (Lookup, Instant),
    ) -> SignerSearch<'a> {
        SignerSearch::new(
            &self.env,
            &self.trust,
            &self.verifier,
            &self.rendezvous,
            template,
            mode,
            idle_time,
            lookup,
        )
    }

    /// A neighbor lists only blocks whose signatures it has. Unlike a signer it is near, and is asked
    /// by few boxes.
    fn select_neighbor(&self, repair: &Repair) -> Option<NodeId> {
        let mesh = self.env.mesh.as_ref()?;
        // An origin's own search has few competitors, and needs its three contacts.
        repair.is_common.then_some(())?;
        let mut holders = self.env.find_holders(repair.key_hash);
        holders.retain(|id| {
            (mesh.get_member(id)).is_some_and(|peer| peer.protocol_version > MIN_PROTOCOL_VERSION)
        });
        holders.shuffle(&mut *self.env.lock_rng());
        repair.select_neighbor(&holders)
    }

    async fn ask_neighbor(&self, version: TemplateVersion, lookup: &Lookup) -> Option<()> {
        let neighbor = {
            let mut schedule = self.schedule.lock();
            let repair = schedule.repairs.get_mut(&version)?;
            let neighbor = self.select_neighbor(repair)?;
            repair.record_neighbor(neighbor);
            neighbor
        };
        (self.templates.library().has_certificate(version) && lookup.claim_contact(neighbor))
            .then_some(())?;
        let kind = RequestKind::GetAttestations;
        let call = self.rendezvous.call_rendezvous(neighbor, version, 0, kind);
        let reply = run_in_lookup(lookup.id, call).await?;
        (self.verifier).receive_attestations(version, neighbor, &reply.attestations)
    }

    /// Starts each repair when its search is due, or when a neighbor has its signatures.
    pub async fn repair_certificates(self: Arc<Self>, mesh: Mesh) {
        let mut peer_changes = mesh.transport().peers().subscribe();
        let mut next_time = Instant::now();
        loop {
            let is_idle = self.schedule.lock().repairs.is_empty();
            tokio::select! {
                biased;
                Some(change) = peer_changes.recv() => {
                    if matches!(change, PeerChange::Recovered(_)) {
                        self.schedule.lock().handle_peer_recovery(Instant::now());
                    }
                }
                () = self.repair_added.notified(), if is_idle => {}
                () = tokio::time::sleep_until(next_time), if !is_idle => {
                    self.start_due_repairs(mesh.transport().are_relays_congested());
                    next_time = Instant::now() + REPAIR_INTERVAL;
                }
            }
        }
    }

    fn start_due_repairs(self: &Arc<Self>, are_relays_congested: bool) {
        let (running, now) = (self.certifications.list_keys(), Instant::now());
        // Copies that no prompt here has used yield to congestion, except on a sample of the boxes.
        let yields = are_relays_congested && !self.draw_requester(REPAIR_INTERVAL);
        let mut schedule = self.schedule.lock();
        schedule.remove_finished(now);
        let has_neighbor = |repair: &Repair| self.select_neighbor(repair).is_some();
        for (version, repair) in schedule.select_repairs(&running, has_neighbor, yields, now) {
            let (this, text) = (self.clone(), repair.text.clone());
            let is_requested = repair.is_requested;
            self.certifications
                .spawn(&self.env.platform, version, async move {
                    let is_useful = !this.templates.library().is_withdrawn(&version.id)
                        && (is_requested || this.is_repairable(version, &text));
                    let template = this.templates.resolve_in_background(text).await;
                    match template.filter(|template| template.version == version && is_useful) {
                        Some(template) => this.repair_template(&template).await,
                        None => drop(this.schedule.lock().repairs.remove(&version)),
                    }
                });
        }
    }

    /// No box requests a withheld block, so only this box can notice that its signatures are missing.
    pub fn set_block_withheld(&self, key: BlockKey, is_withheld: bool) {
        if self.withheld.set_block_withheld(key, is_withheld) {
            self.review_due.notify_one();
        }
    }

    /// Keeps a repair in the schedule for every template with a withheld block.
    pub async fn review_withheld_blocks(self: Arc<Self>) {
        self.templates.library().wait_until_loaded().await;
        while self.is_enabled() {
            self.review_due.notified().await;
            sleep(POLL_INTERVAL).await;
            let mut templates = self.withheld.list_templates().await;
            let versions = BTreeSet::from_iter(templates.iter().map(|template| template.version));
            for (version, repair) in &mut self.schedule.lock().repairs {
                repair.is_needed =
                    versions.contains(version) || self.trust.is_trusted_for(version.anchor);
                templates.retain(|template| template.version != *version);
            }
            for template in templates {
                let version = template.version;
                // A trusted origin's new texts take their turn in the queue of publications.
                let is_queued = self.queued_anchors.lock().contains(&version.anchor);
                if !is_queued
                    && !self.trust.is_attested(version)
                    && self.is_repairable(version, &template.text)
                {
                    self.update_repair(template, false, |repair| repair.is_needed = true);
                }
            }
        }
    }

    /// Whether the schedule may repair the template without a request. Asking for a copy whose author
    /// has withdrawn the text would have it advertised again.
    fn is_repairable(&self, version: TemplateVersion, text: &TemplateText) -> bool {
        let is_advertised = (self.advertisements.get_index().find_by_id(version.id)).is_some();
        let is_shared = is_advertised
            || self.advertisements.is_published_version(version)
            || self.templates.library().is_marked_here(&version.id)
            || (self.templates.join_text(text))
                .is_some_and(|(text, _)| self.templates.is_named_by_other_box(&text));
        is_shared && !self.is_contradicted(version.anchor)
    }

    /// Call this when the members or the signers of a published text have changed.
    pub fn handle_signer_change(&self) {
        *self.has_new_signers.lock() = true;
        self.notify_change();
    }

    /// Call this when the published texts `names` have changed.
    pub fn handle_publications(&self, names: &BTreeSet<String>) {
        self.withheld.clear_resolved_texts();
        // A new template changes no other's signers, and an import has hundreds.
        let texts = self.templates.get_published_texts();
        *self.has_new_signers.lock() |=
            (texts.iter()).any(|text| text.version > 1 && names.contains(&text.name));
        self.notify_change();
    }

    fn notify_change(&self) {
        std::mem::take(&mut *self.signers_changed.lock()).cancel();
        *self.signer_change_time.lock() = Instant::now();
        self.trust.notify_signer_change();
    }

    /// Reviews this box's certificates after a start, and whenever other signatures may be required.
    pub async fn follow_signer_changes(self: Arc<Self>) {
        self.templates.library().wait_until_loaded().await;
        let mut delay = CHANGE_DELAY;
        loop {
            sleep(delay).await;
            let (signers_changed, now) = (self.signers_changed.lock().clone(), Instant::now());
            if std::mem::take(&mut *self.has_new_signers.lock()) {
                self.schedule.lock().handle_signer_change(now);
            }
            self.certify_own_templates();
            signers_changed.cancelled().await;
            delay = match now.elapsed() < delay {
                true => (2 * delay).min(MAX_CHANGE_DELAY),
                false => CHANGE_DELAY,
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
            sleep(CHANGE_DELAY).await;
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
                sleep(REQUEST_INTERVAL).await;
            });
        Some(())
    }

    /// Certifies the published templates whose origin this box is, and reviews the withheld blocks.
    pub fn certify_own_templates(self: &Arc<Self>) {
        if !self.is_enabled() {
            return;
        }
        (self.announced_versions.lock()).retain(|version, _| self.list_origins(*version).is_some());
        for text in self.templates.get_published_texts() {
            if text.trusted_boxes.contains(&self.env.local_id()) {
                self.certify_published_text(&text);
            }
        }
        self.review_due.notify_one();
    }

    /// An edit goes at once, and a new template after the earlier ones.
    pub fn certify_published_text(self: &Arc<Self>, text: &PublishedText) {
        let anchor = text.get_anchor();
        let version = (self
            .templates
            .get_published_index()
            .find_canonical_text(anchor))
        .map(|text| text.get_version());
        if version.is_none_or(|version| self.is_complete(version)) {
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
                sleep(POLL_INTERVAL).await;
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
}
