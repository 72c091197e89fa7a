//! The rendezvous protocol. A template's rendezvous box names distant holders, counts demand, and
//! advertises the template once two boxes have used it.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::codec::{decode, encode};
use kvmesh_core::identity::NodeId;
use kvmesh_core::key::BlockKey;
use kvmesh_core::path::Position;
use kvmesh_core::template::{Advertisement, TemplateId, TemplateText, compute_rank};
use kvmesh_core::trace::{Event, LookupId};
use kvmesh_net::mesh::{MemberTopic, Urgency};
use kvmesh_net::transport::{Datagram, Service};
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use super::rendezvous_table::Hint;
use crate::shared::Shared;

/// The second box has the same table, and takes over when the first does not answer.
const RENDEZVOUS_BOX_COUNT: usize = 2;
const ATTEMPT_COUNT: u32 = 4;
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(1);
const REPORT_TIMEOUT: Duration = Duration::from_secs(6);
/// Names what a lookup is for, within one datagram.
const MAX_LOOKUP_KEY_COUNT: usize = 32;

/// The response is a list of hints.
#[derive(Serialize, Deserialize)]
enum Request {
    V1 {
        template_id: TemplateId,
        lookup_id: LookupId,
        position: Position,
        kind: RequestKind,
    },
}

#[derive(Serialize, Deserialize)]
enum RequestKind {
    /// A prompt is waiting for these blocks.
    Lookup { keys: Vec<BlockKey> },
    /// A prompt used the template. A backup only records it.
    Report { is_holder: bool, is_backup: bool },
    /// A box completed its copy of the template while idle, or evicted part of it.
    Holding { is_holder: bool },
}

/// Whether this box had all blocks of an advertised template on flash.
pub struct Holding {
    pub template: Arc<Advertisement>,
    was_holder: bool,
}

impl Shared {
    /// The boxes with this fingerprint that rank first for the template.
    pub fn select_rendezvous_boxes(&self, template_id: &TemplateId) -> Vec<NodeId> {
        let Some(peers) = &self.peers else {
            return Vec::new();
        };
        let members = peers.mesh.get_members();
        let compatible_members = members
            .iter()
            .filter(|member| member.fingerprint == self.key_space.fingerprint);
        let mut ranked: Vec<_> = compatible_members
            .map(|member| (compute_rank(template_id, &member.id), member.id))
            .collect();
        ranked.sort_unstable();
        ranked
            .iter()
            .take(RENDEZVOUS_BOX_COUNT)
            .map(|(_, id)| *id)
            .collect()
    }

    pub async fn request_hints(
        self: &Arc<Self>,
        rendezvous: NodeId,
        template_id: TemplateId,
        lookup_id: LookupId,
        mut keys: Vec<BlockKey>,
    ) -> Option<Vec<Hint>> {
        keys.truncate(MAX_LOOKUP_KEY_COUNT);
        let mut hints = self
            .call_rendezvous(
                rendezvous,
                template_id,
                lookup_id,
                RequestKind::Lookup { keys },
            )
            .await?;
        hints.retain(|hint| hint.holder != self.local_id());
        Some(hints)
    }

    /// Tells the rendezvous boxes, in the background, about a use and whether this box holds the whole
    /// template. A hint of a partial copy would waste one of a lookup's three contacts.
    pub fn report_use(self: &Arc<Self>, template_id: TemplateId, lookup_id: LookupId) {
        let layout = self
            .find_text(&template_id)
            .and_then(|text| self.resolve_marked_text(&text));
        let is_holder = layout.is_some_and(|layout| {
            layout
                .list_marked_blocks()
                .iter()
                .all(|id| self.store.get(&id.key).is_some())
        });
        let shared = self.clone();
        self.platform.spawn(async move {
            let mut is_backup = false;
            for rendezvous in shared.select_rendezvous_boxes(&template_id) {
                is_backup |= shared
                    .call_rendezvous(
                        rendezvous,
                        template_id,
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

    /// The advertised templates that contain one of `keys`. Call this before the store changes.
    pub fn list_holdings<'a>(&self, keys: impl Iterator<Item = &'a BlockKey>) -> Vec<Holding> {
        let key_hashes: BTreeSet<_> = keys.map(BlockKey::to_key_hash).collect();
        if key_hashes.is_empty() || !self.policy.uses_rendezvous {
            return Vec::new();
        }
        let templates = (self.demand.advertisements.lock()).list_with_blocks(&key_hashes);
        let stored_blocks = LazyCell::new(|| self.list_stored_key_hashes());
        let create_holding = |template: Arc<Advertisement>| Holding {
            was_holder: template.is_within(&stored_blocks),
            template,
        };
        templates.into_iter().map(create_holding).collect()
    }

    /// Tells the first rendezvous box of each template, in the background, if its holding changed.
    pub fn report_changed_holdings(self: &Arc<Self>, holdings: Vec<Holding>) {
        let stored_blocks = LazyCell::new(|| self.list_stored_key_hashes());
        for Holding {
            template,
            was_holder,
        } in holdings
        {
            let is_holder = template.is_within(&stored_blocks);
            if is_holder == was_holder {
                continue;
            }
            let (shared, template_id) = (self.clone(), template.template_id);
            self.platform.spawn(async move {
                if let Some(rendezvous) = shared.select_rendezvous_boxes(&template_id).first() {
                    let kind = RequestKind::Holding { is_holder };
                    shared
                        .call_rendezvous(*rendezvous, template_id, 0, kind)
                        .await;
                }
            });
        }
    }

    async fn call_rendezvous(
        self: &Arc<Self>,
        rendezvous: NodeId,
        template_id: TemplateId,
        lookup_id: LookupId,
        kind: RequestKind,
    ) -> Option<Vec<Hint>> {
        let peers = self.peers.as_ref()?;
        let timeout = if matches!(kind, RequestKind::Lookup { .. }) {
            LOOKUP_TIMEOUT
        } else {
            REPORT_TIMEOUT
        };
        let request = Request::V1 {
            template_id,
            lookup_id,
            position: peers.neighbors.get_position(),
            kind,
        };
        if rendezvous == self.local_id() {
            return Some(self.handle_request(rendezvous, request));
        }
        let response = peers
            .mesh
            .transport()
            .call(
                rendezvous,
                Service::Rendezvous,
                &encode(&request),
                ATTEMPT_COUNT,
                timeout,
            )
            .await;
        decode(&response.ok()?).ok()
    }

    fn handle_request(self: &Arc<Self>, requester: NodeId, request: Request) -> Vec<Hint> {
        let Request::V1 {
            template_id,
            lookup_id,
            position,
            kind,
        } = request;
        let now_s = self.get_uptime_s();
        let mut table = self.demand.rendezvous_table.lock();
        let (hints, is_backup) = match kind {
            RequestKind::Holding { is_holder } => {
                table.set_holder(&template_id, requester, is_holder.then_some(position));
                return Vec::new();
            }
            RequestKind::Lookup { keys } => {
                table.record_use(template_id, requester, lookup_id, now_s);
                let mut hints = table.take_hints(&template_id, requester, &position, now_s);
                if hints.is_empty() {
                    hints.extend(
                        keys.first()
                            .and_then(|key| self.find_nearby_hint(key, &position)),
                    );
                }
                if requester != self.local_id() {
                    self.record_event(Event::LookupReceived {
                        requester,
                        lookup_id,
                        keys,
                    });
                }
                (hints, false)
            }
            RequestKind::Report {
                is_holder,
                is_backup,
            } => {
                table.record_use(template_id, requester, lookup_id, now_s);
                table.set_holder(&template_id, requester, is_holder.then_some(position));
                (Vec::new(), is_backup)
            }
        };
        if let Some(urgency) = (!is_backup)
            .then(|| table.claim_advertisement(&template_id, now_s))
            .flatten()
        {
            let shared = self.clone();
            self.platform.spawn(async move {
                let text = shared.obtain_text(requester, template_id).await;
                if text
                    .and_then(|text| shared.advertise_template(template_id, text, urgency))
                    .is_none()
                {
                    shared
                        .demand
                        .rendezvous_table
                        .lock()
                        .release_claim(&template_id);
                }
            });
        }
        hints
    }

    /// Partial copies are not reported, but those near this box are known.
    fn find_nearby_hint(&self, key: &BlockKey, requester_position: &Position) -> Option<Hint> {
        let holder = *self
            .find_holders(key.to_key_hash())
            .choose(&mut *self.rng.lock())?;
        let predicted_bytes_per_s = self
            .peers
            .as_ref()?
            .neighbors
            .get_position()
            .predict_bytes_per_s(requester_position);
        Some(Hint {
            holder,
            predicted_bytes_per_s: predicted_bytes_per_s.map(|rate| rate as f32),
        })
    }

    fn advertise_template(
        &self,
        template_id: TemplateId,
        text: TemplateText,
        urgency: Urgency,
    ) -> Option<()> {
        let layout = self.resolve_marked_text(&text)?;
        let blocks = layout.list_marked_blocks();
        let token_count = blocks.last()?.token_range().end as u32;
        let (slot, use_count) = self.demand.rendezvous_table.lock().assign_slot(
            &template_id,
            text.clone(),
            self.get_uptime_s(),
        )?;
        let advertisement = Advertisement {
            template_id,
            use_count: use_count as f32,
            published_token_count: layout.boundaries().published as u32,
            token_count,
            key_hashes: blocks.iter().map(|id| id.key.to_key_hash()).collect(),
            trending_text: (urgency == Urgency::Immediate).then_some(text),
        };
        self.publish_record(
            MemberTopic::TemplateAdvertisement,
            slot,
            encode(&advertisement),
            urgency,
        );
        Some(())
    }

    /// Advertises the new keys of this box's templates whose published base was edited.
    pub fn rebase_advertisements(&self) {
        let advertised = self.demand.rendezvous_table.lock().list_advertised();
        for (template_id, text) in advertised {
            let last_block = self
                .resolve_marked_text(&text)
                .and_then(|layout| layout.list_marked_blocks().pop());
            let current = self.demand.advertisements.lock().get(&template_id);
            if current.and_then(|(_, advertisement)| advertisement.key_hashes.last().copied())
                != last_block.map(|id| id.key.to_key_hash())
            {
                self.advertise_template(template_id, text, Urgency::Normal);
            }
        }
    }

    pub fn withdraw_expired_advertisements(&self) {
        let slots = self
            .demand
            .rendezvous_table
            .lock()
            .remove_expired(self.get_uptime_s());
        for slot in slots {
            self.publish_record(
                MemberTopic::TemplateAdvertisement,
                slot,
                Vec::new(),
                Urgency::Lazy,
            );
        }
    }
}

pub async fn run_rendezvous_server(shared: Arc<Shared>, mut requests: mpsc::Receiver<Datagram>) {
    while let Some(Datagram {
        peer,
        payload,
        responder,
    }) = requests.recv().await
    {
        if let (Ok(request), Some(responder)) = (decode(&payload), responder) {
            responder.respond(&encode(&shared.handle_request(peer, request)));
        }
    }
}
