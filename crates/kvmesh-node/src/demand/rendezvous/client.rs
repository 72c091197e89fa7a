//! Asks rendezvous boxes for holders, and tells them what this box uses and holds.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use derive_new::new;
use kvmesh_core::codec::{decode, encode_versioned};
use kvmesh_core::fetch::Lookup;
use kvmesh_core::identity::NodeId;
use kvmesh_core::key::{BlockKey, KeyHash};
use kvmesh_core::template::{Advertisement, TemplateVersion};
use kvmesh_core::trace::LookupId;
use kvmesh_net::mesh::{MemberTopic, Urgency};
use kvmesh_net::transport::{Priority, Service};
use kvmesh_platform::lookup_scope::run_in_lookup;
use parking_lot::Mutex;

use super::messages::{FORMAT_VERSION, RENDEZVOUS_BOX_COUNT, Reply, Request, RequestKind};
use super::server::RendezvousServer;
use crate::cache::BlockCache;
use crate::demand::advertisements::Advertisements;
use crate::demand::advertiser::Advertiser;
use crate::environment::Environment;
use crate::templates::TemplateRegistry;
use crate::trust::Trust;

/// A requester computes the front anyway, but a shorter copy would waste one of its three contacts.
const MIN_HELD_SHARE: f64 = 0.72;
const ATTEMPT_COUNT: u32 = 4;
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(1);
const REPORT_TIMEOUT: Duration = Duration::from_secs(6);
const ATTESTATION_POLL_INTERVAL: Duration = Duration::from_secs(2);
/// Lets an edit reach the new rendezvous box, which cannot resolve the template before.
const HANDOVER_DELAY: Duration = Duration::from_secs(10);
/// Names what a lookup is for, within one datagram.
const MAX_LOOKUP_KEY_COUNT: usize = 32;

/// Whether this box was a holder of an advertised template.
pub struct Holding {
    pub template: Arc<Advertisement>,
    was_holder: bool,
}

#[derive(new)]
#[allow(clippy::too_many_arguments)]
pub struct RendezvousClient {
    env: Arc<Environment>,
    templates: Arc<TemplateRegistry>,
    trust: Arc<Trust>,
    cache: Arc<BlockCache>,
    advertisements: Arc<Advertisements>,
    advertiser: Arc<Advertiser>,
    rendezvous_server: Arc<RendezvousServer>,
    /// Staged, and known to their rendezvous boxes.
    #[new(default)]
    reported_copies: Mutex<BTreeMap<TemplateVersion, Arc<Advertisement>>>,
}

impl RendezvousClient {
    pub fn select_rendezvous_boxes(&self, anchor: KeyHash) -> Vec<NodeId> {
        let mut boxes = self.trust.select_verifiers(anchor);
        boxes.truncate(RENDEZVOUS_BOX_COUNT);
        boxes
    }

    pub async fn report_withdrawal(&self, version: TemplateVersion) {
        let mut receivers = self.trust.select_advertisers(version.anchor);
        // Any box that signed the text may advertise it. One that names this box learns nothing new.
        let records = (self.env.mesh.iter())
            .flat_map(|mesh| mesh.get_records(MemberTopic::TemplateAdvertisement));
        for record in records {
            if let Ok(template) = decode::<Advertisement>(&record.body)
                && (template.version.id, template.sponsor)
                    == (version.id, Some(self.env.local_id()))
                && !receivers.contains(&record.signer)
            {
                receivers.push(record.signer);
            }
        }
        for receiver in receivers {
            self.call_rendezvous(receiver, version, 0, RequestKind::Withdraw)
                .await;
        }
    }

    pub async fn request_hints(
        &self,
        rendezvous: NodeId,
        version: TemplateVersion,
        lookup_id: LookupId,
        mut keys: Vec<BlockKey>,
    ) -> Option<Reply> {
        keys.truncate(MAX_LOOKUP_KEY_COUNT);
        let mut reply = self
            .call_rendezvous(rendezvous, version, lookup_id, RequestKind::Lookup { keys })
            .await?;
        reply
            .hints
            .retain(|hint| hint.holder != self.env.local_id());
        // Such a transfer would gain little, and delay the summaries that cross the same relays.
        if (self.env.peers.as_ref()?.mesh.transport()).are_relays_congested() {
            return Some(Reply::default());
        }
        Some(reply)
    }

    /// Tells the rendezvous boxes, in the background, about a use and whether this box is a holder.
    /// Skips those that `lookup` cannot afford.
    pub fn report_use(self: &Arc<Self>, version: TemplateVersion, lookup: Lookup) {
        let lookup_id = lookup.id;
        if self.advertisements.get_sample_weight(version, lookup_id) == 0 {
            return;
        }
        let template = self
            .templates
            .library()
            .get_text(&version.id)
            .and_then(|text| self.templates.resolve_template(text));
        let is_holder = template.is_some_and(|template| {
            self.is_holder(&Advertisement::new(
                version,
                template.base,
                &template.layout,
            ))
        });
        let client = self.clone();
        self.env
            .platform
            .spawn(run_in_lookup(lookup_id, async move {
                let mut is_backup = false;
                for rendezvous in client.select_rendezvous_boxes(version.anchor) {
                    if !client.claim_contact(&lookup, rendezvous) {
                        continue;
                    }
                    is_backup |= client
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
            }));
    }

    /// A request to this box itself sends no packet.
    pub fn claim_contact(&self, lookup: &Lookup, peer: NodeId) -> bool {
        peer == self.env.local_id() || lookup.claim_contact(peer)
    }

    pub fn is_holder(&self, template: &Advertisement) -> bool {
        let blocks: Vec<_> = template.iter_blocks().collect();
        let held_blocks = blocks
            .iter()
            .rev()
            .take_while(|(key_hash, ..)| self.env.store.contains_hash(*key_hash));
        let held_token_count: usize = held_blocks.map(|(_, token_count, _)| token_count).sum();
        let pinned_blocks = self.cache.get_pinned_blocks();
        let needed_blocks = blocks
            .iter()
            .filter(|(key_hash, ..)| !pinned_blocks.contains(key_hash));
        let token_count: usize = needed_blocks.map(|(_, token_count, _)| token_count).sum();
        held_token_count as f64 > MIN_HELD_SHARE * token_count as f64
    }

    /// The advertised templates that contain one of `keys`. Call this before the store changes.
    pub fn list_holdings<'a>(&self, keys: impl Iterator<Item = &'a BlockKey>) -> Vec<Holding> {
        let key_hashes =
            &BTreeSet::from_iter(keys.map(BlockKey::to_key_hash)) - &self.cache.get_pinned_blocks();
        // If every box copies every template, a neighbor's summary always has the nearest holder.
        if !self.env.policy.uses_rendezvous
            || (self.env.policy.replicates && !self.advertisements.is_flash_scarce())
        {
            return Vec::new();
        }
        let templates = self
            .advertisements
            .list_by_block(|key_hash| key_hashes.contains(key_hash));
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
            let is_reported = self.reported_copies.lock().contains_key(&template.version);
            if is_holder != was_holder && !is_reported {
                self.report_holding(template.version, is_holder);
            }
        }
    }

    /// Announces a staged copy once it can be served. That takes two packets, and a delta two for
    /// each neighbor.
    pub fn report_staged_copy(self: &Arc<Self>, template: Arc<Advertisement>) {
        let client = self.clone();
        self.env.platform.spawn(async move {
            let (policy, version) = (client.env.policy, template.version);
            while policy.uses_rendezvous && client.is_staged(&template) {
                if !policy.attests || client.trust.is_attested(version) {
                    client.reported_copies.lock().insert(version, template);
                    return client.report_holding(version, true);
                }
                tokio::time::sleep(ATTESTATION_POLL_INTERVAL).await;
            }
        });
    }

    /// Call after a group was saved, which may have kept only a part of a reported copy.
    pub fn withdraw_unsaved_copies(self: &Arc<Self>) {
        let templates = std::mem::take(&mut *self.reported_copies.lock());
        for (version, template) in templates {
            if self.is_staged(&template) {
                self.reported_copies.lock().insert(version, template);
            } else if !self.is_holder(&template) && self.advertisements.is_current(&template) {
                self.report_holding(version, false);
            }
        }
    }

    fn is_staged(&self, template: &Advertisement) -> bool {
        let staged_hashes = self.cache.list_staged_hashes();
        (template.key_hashes.last()).is_some_and(|key_hash| staged_hashes.contains(key_hash))
    }

    pub fn report_holding(self: &Arc<Self>, version: TemplateVersion, is_holder: bool) {
        let client = self.clone();
        self.env.platform.spawn(async move {
            if let Some(rendezvous) = client.select_rendezvous_boxes(version.anchor).first() {
                let kind = RequestKind::Holding { is_holder };
                client.call_rendezvous(*rendezvous, version, 0, kind).await;
            }
        });
    }

    pub async fn call_rendezvous(
        &self,
        rendezvous: NodeId,
        version: TemplateVersion,
        lookup_id: LookupId,
        kind: RequestKind,
    ) -> Option<Reply> {
        let peers = self.env.peers.as_ref()?;
        // A request names the text by its hash, which confirms a guess.
        if self.templates.library().is_withdrawn(&version.id)
            && !matches!(kind, RequestKind::Withdraw)
        {
            return None;
        }
        let is_lookup = matches!(kind, RequestKind::Lookup { .. });
        // One late response, as from a peer that is starting, stops distant traffic for a minute.
        let priority = match kind {
            RequestKind::Attest(_) | RequestKind::GetAttestations => Priority::Background,
            // Without an idle time, it is for a running prompt.
            RequestKind::Handover { .. } if lookup_id == 0 => Priority::Background,
            _ => Priority::DistantBackground,
        };
        let request = Request {
            version,
            lookup_id,
            position: peers.neighbors.get_position(),
            kind,
        };
        if rendezvous == self.env.local_id() {
            return Some(
                self.rendezvous_server
                    .handle_rendezvous_request(rendezvous, request),
            );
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

    /// Passes on the advertised templates whose base is among `edited_names`. Without names, passes
    /// on all that an earlier edit or a change of the members moved to another box.
    pub fn hand_over_templates(self: &Arc<Self>, edited_names: Option<&BTreeSet<String>>) {
        let mut texts = self.advertiser.retain_advertised_texts();
        texts.retain(|text| {
            edited_names.is_none_or(|names| text.base_name.iter().any(|name| names.contains(name)))
        });
        for text in texts {
            let client = self.clone();
            self.env.platform.spawn(async move {
                let Some(template) = client.templates.resolve_in_background(text).await else {
                    return;
                };
                let (version, local_id) = (template.version, client.env.local_id());
                let verifiers = client.trust.select_advertisers(version.anchor);
                let current = client.advertisements.get_index().get(&version);
                if current.is_some_and(|(signer, _)| signer == local_id)
                    && verifiers.contains(&local_id)
                {
                    return;
                }
                tokio::time::sleep(HANDOVER_DELAY).await;

                let (use_count, idle_time_s) = {
                    let (table, now_s) =
                        (client.advertiser.lock_table(), client.env.get_uptime_s());
                    (
                        table.get_use_count(&version.id, now_s) as f32,
                        table.get_idle_time_s(&version.id, now_s) as u64,
                    )
                };
                for verifier in verifiers {
                    let kind = RequestKind::Handover { use_count };
                    if client
                        .call_rendezvous(verifier, version, idle_time_s, kind)
                        .await
                        .is_none()
                    {
                        continue;
                    }
                    if verifier != client.env.local_id() {
                        let slot = client
                            .advertiser
                            .lock_table()
                            .end_advertisement(&version.id);
                        client.advertiser.clear_slots(slot, Urgency::Lazy);
                    }
                    break;
                }
            });
        }
    }
}
