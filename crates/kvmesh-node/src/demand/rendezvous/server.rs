//! The rendezvous box's side: answers requests, and publishes advertisements.

use std::sync::Arc;

use kvmesh_core::codec::{decode, encode};
use kvmesh_core::identity::NodeId;
use kvmesh_core::key::BlockKey;
use kvmesh_core::path::Position;
use kvmesh_core::template::{Advertisement, TemplateId, TemplateText};
use kvmesh_core::trace::Event;
use kvmesh_net::mesh::{MemberTopic, Urgency};
use kvmesh_net::transport::Datagram;
use rand::seq::IndexedRandom;
use tokio::sync::mpsc;

use super::{Hint, Request, RequestKind};
use crate::shared::Shared;

impl Shared {
    pub(super) fn handle_rendezvous_request(
        self: &Arc<Self>,
        requester: NodeId,
        request: Request,
    ) -> Vec<Hint> {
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
            responder.respond(&encode(&shared.handle_rendezvous_request(peer, request)));
        }
    }
}
