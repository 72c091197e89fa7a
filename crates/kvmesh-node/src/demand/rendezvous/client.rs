//! Asks rendezvous boxes for holders, and tells them what this box uses and holds.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::codec::{decode, encode};
use kvmesh_core::identity::NodeId;
use kvmesh_core::key::BlockKey;
use kvmesh_core::template::{Advertisement, TemplateId, compute_rank};
use kvmesh_core::trace::LookupId;
use kvmesh_net::transport::{Priority, Service};

use super::{Hint, Request, RequestKind};
use crate::shared::Shared;

/// The second box has the same table, and takes over when the first does not answer.
const RENDEZVOUS_BOX_COUNT: usize = 2;
const ATTEMPT_COUNT: u32 = 4;
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(1);
const REPORT_TIMEOUT: Duration = Duration::from_secs(6);
/// Names what a lookup is for, within one datagram.
const MAX_LOOKUP_KEY_COUNT: usize = 32;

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
        // Such a transfer would gain little, and delay the summaries that cross the same relays.
        if (self.peers.as_ref()?.mesh.transport()).are_relays_congested() {
            hints.clear();
        }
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
        let is_lookup = matches!(kind, RequestKind::Lookup { .. });
        let request = Request::V1 {
            template_id,
            lookup_id,
            position: peers.neighbors.get_position(),
            kind,
        };
        if rendezvous == self.local_id() {
            return Some(self.handle_rendezvous_request(rendezvous, request));
        }
        let (transport, payload) = (peers.mesh.transport(), encode(&request));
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
