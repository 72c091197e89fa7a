//! Asks rendezvous boxes for holders, and tells them what this box uses and holds.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::attestation::{ASKED_VERIFIER_COUNT, Attestation};
use kvmesh_core::codec::{decode, encode_versioned};
use kvmesh_core::identity::NodeId;
use kvmesh_core::key::{BlockKey, KeyHash};
use kvmesh_core::template::{Advertisement, TemplateVersion};
use kvmesh_core::trace::LookupId;
use kvmesh_net::transport::{Priority, Service};

use super::{FORMAT_VERSION, Hint, RENDEZVOUS_BOX_COUNT, Reply, Request, RequestKind};
use crate::shared::Shared;

/// A requester computes the front anyway, but a shorter copy would waste one of its three contacts.
const MIN_HELD_SHARE: f64 = 0.72;
/// Gives a count within about 12 %.
const SAMPLE_SIZE: u64 = 64;
const ATTEMPT_COUNT: u32 = 4;
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(1);
const REPORT_TIMEOUT: Duration = Duration::from_secs(6);
/// Names what a lookup is for, within one datagram.
const MAX_LOOKUP_KEY_COUNT: usize = 32;

/// Whether this box was a holder of an advertised template.
pub struct Holding {
    pub template: Arc<Advertisement>,
    was_holder: bool,
}

impl Shared {
    pub fn select_rendezvous_boxes(&self, anchor: KeyHash) -> Vec<NodeId> {
        let mut boxes = self.select_verifiers(anchor);
        boxes.truncate(RENDEZVOUS_BOX_COUNT);
        boxes
    }

    /// The boxes that holders ask in turn, any of which may thus advertise the template.
    pub fn select_advertisers(&self, anchor: KeyHash) -> Vec<NodeId> {
        let mut boxes = self.select_verifiers(anchor);
        boxes.truncate(ASKED_VERIFIER_COUNT);
        boxes
    }

    pub async fn request_attestations(
        self: &Arc<Self>,
        verifier: NodeId,
        version: TemplateVersion,
        own: Attestation,
    ) -> Option<Reply> {
        self.call_rendezvous(verifier, version, 0, RequestKind::Attest(Box::new(own)))
            .await
    }

    pub async fn report_withdrawal(self: &Arc<Self>, version: TemplateVersion) {
        for verifier in self.select_advertisers(version.anchor) {
            self.call_rendezvous(verifier, version, 0, RequestKind::Withdraw)
                .await;
        }
    }

    pub async fn request_hints(
        self: &Arc<Self>,
        rendezvous: NodeId,
        version: TemplateVersion,
        lookup_id: LookupId,
        mut keys: Vec<BlockKey>,
    ) -> Option<Vec<Hint>> {
        keys.truncate(MAX_LOOKUP_KEY_COUNT);
        let mut hints = self
            .call_rendezvous(rendezvous, version, lookup_id, RequestKind::Lookup { keys })
            .await?
            .hints;
        hints.retain(|hint| hint.holder != self.local_id());
        // Such a transfer would gain little, and delay the summaries that cross the same relays.
        if (self.peers.as_ref()?.mesh.transport()).are_relays_congested() {
            hints.clear();
        }
        Some(hints)
    }

    /// Tells the rendezvous boxes, in the background, about a use and whether this box is a holder.
    pub fn report_use(self: &Arc<Self>, version: TemplateVersion, lookup_id: LookupId) {
        if self.get_sample_weight(version, lookup_id) == 0 {
            return;
        }
        let template = self
            .find_text(&version.id)
            .and_then(|text| self.resolve_template(text));
        let is_holder = template.is_some_and(|template| {
            self.is_holder(&Advertisement::new(
                version,
                template.base,
                &template.layout,
            ))
        });
        let shared = self.clone();
        self.platform.spawn(async move {
            let mut is_backup = false;
            for rendezvous in shared.select_rendezvous_boxes(version.anchor) {
                is_backup |= shared
                    .call_rendezvous(
                        rendezvous,
                        version,
                        lookup_id,
                        RequestKind::Report {
                            is_holder,
                            is_backup,
                        },
                    )
                    .await
                    .is_some();
            }
        });
    }

    /// The number of uses that one stands for. Those of a popular template are sampled by their
    /// `lookup_id`, so that its rendezvous box gets no more reports than any other.
    pub(super) fn get_sample_weight(&self, version: TemplateVersion, lookup_id: LookupId) -> u64 {
        let advertisement = self.demand.advertisements.lock().get(&version);
        let use_count = advertisement.map_or(0, |(_, template)| template.use_count as u64);
        let period = (use_count / SAMPLE_SIZE).max(1);
        if lookup_id.is_multiple_of(period) {
            period
        } else {
            0
        }
    }

    fn is_holder(&self, template: &Advertisement) -> bool {
        let blocks: Vec<_> = template.iter_blocks().collect();
        let held_blocks = blocks
            .iter()
            .rev()
            .take_while(|(key_hash, ..)| self.store.contains_hash(*key_hash));
        let held_token_count: usize = held_blocks.map(|(_, token_count, _)| token_count).sum();
        let pinned_blocks = self.cache.pinned_blocks.lock();
        let needed_blocks = blocks
            .iter()
            .filter(|(key_hash, ..)| !pinned_blocks.contains(key_hash));
        let token_count: usize = needed_blocks.map(|(_, token_count, _)| token_count).sum();
        held_token_count as f64 > MIN_HELD_SHARE * token_count as f64
    }

    /// The advertised templates that contain one of `keys`. Call this before the store changes.
    pub fn list_holdings<'a>(&self, keys: impl Iterator<Item = &'a BlockKey>) -> Vec<Holding> {
        let key_hashes = &BTreeSet::from_iter(keys.map(BlockKey::to_key_hash))
            - &self.cache.pinned_blocks.lock();
        // If every box copies every template, a neighbor's summary always has the nearest holder.
        if !self.policy.uses_rendezvous || (self.policy.replicates && !self.is_flash_scarce()) {
            return Vec::new();
        }
        let templates = self.list_advertisements(|template| {
            template
                .key_hashes
                .iter()
                .any(|key_hash| key_hashes.contains(key_hash))
        });
        let create_holding = |template: Arc<Advertisement>| Holding {
            was_holder: self.is_holder(&template),
            template,
        };
        templates.into_iter().map(create_holding).collect()
    }

    /// Tells the first rendezvous box of each template, in the background, if its holding changed.
    pub fn report_changed_holdings(self: &Arc<Self>, holdings: Vec<Holding>) {
        for Holding {
            template,
            was_holder,
        } in holdings
        {
            let is_holder = self.is_holder(&template);
            if is_holder == was_holder {
                continue;
            }
            let (shared, version) = (self.clone(), template.version);
            self.platform.spawn(async move {
                if let Some(rendezvous) = shared.select_rendezvous_boxes(version.anchor).first() {
                    let kind = RequestKind::Holding { is_holder };
                    shared.call_rendezvous(*rendezvous, version, 0, kind).await;
                }
            });
        }
    }

    pub(super) async fn call_rendezvous(
        self: &Arc<Self>,
        rendezvous: NodeId,
        version: TemplateVersion,
        lookup_id: LookupId,
        kind: RequestKind,
    ) -> Option<Reply> {
        let peers = self.peers.as_ref()?;
        let is_lookup = matches!(kind, RequestKind::Lookup { .. });
        let request = Request {
            version,
            lookup_id,
            position: peers.neighbors.get_position(),
            kind,
        };
        if rendezvous == self.local_id() {
            return Some(self.handle_rendezvous_request(rendezvous, request));
        }
        let (transport, payload) = (
            peers.mesh.transport(),
            encode_versioned(FORMAT_VERSION, &request),
        );
        let service = Service::Rendezvous;
        let response = if is_lookup {
            transport
                .call(rendezvous, service, &payload, ATTEMPT_COUNT, LOOKUP_TIMEOUT)
                .await
                .ok()
        } else {
            let priority = Priority::DistantBackground;
            transport
                .call_with_priority(
                    rendezvous,
                    service,
                    &payload,
                    ATTEMPT_COUNT,
                    REPORT_TIMEOUT,
                    priority,
                )
                .await
        };
        decode(&response?).ok()
    }
}
