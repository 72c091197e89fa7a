//! The rendezvous box's side: answers requests.

use std::sync::Arc;

use kvmesh_core::codec::{decode_versioned, encode};
use kvmesh_core::identity::NodeId;
use kvmesh_core::key::BlockKey;
use kvmesh_core::path::Position;
use kvmesh_core::trace::Event;
use kvmesh_net::mesh::Urgency;
use kvmesh_net::transport::Datagram;
use rand::seq::IndexedRandom;
use tokio::sync::mpsc;

use super::{FORMAT_VERSION, Hint, Reply, Request, RequestKind};
use crate::shared::Shared;

impl Shared {
    pub(super) fn handle_rendezvous_request(
        self: &Arc<Self>,
        requester: NodeId,
        request: Request,
    ) -> Reply {
        let Request {
            version,
            lookup_id,
            position,
            kind,
        } = request;
        let (template_id, now_s) = (version.id, self.get_uptime_s());
        let weight = self.get_sample_weight(version, lookup_id) as f64;
        let mut reply = Reply::default();
        let table = &self.demand.rendezvous_table;
        let needs_verification = match kind {
            RequestKind::Holding { is_holder } => {
                table
                    .lock()
                    .set_holder(&template_id, requester, is_holder.then_some(position));
                false
            }
            RequestKind::Lookup { keys } => {
                table
                    .lock()
                    .record_use(template_id, requester, lookup_id, weight, now_s);
                reply.hints = table
                    .lock()
                    .take_hints(&template_id, requester, &position, now_s);
                if reply.hints.is_empty() {
                    reply.hints.extend(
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
                true
            }
            RequestKind::Report {
                is_holder,
                is_backup,
            } => {
                table
                    .lock()
                    .record_use(template_id, requester, lookup_id, weight, now_s);
                table
                    .lock()
                    .set_holder(&template_id, requester, is_holder.then_some(position));
                !is_backup
            }
            RequestKind::Attest(attestation) => {
                table
                    .lock()
                    .adopt_template(template_id, requester, 1.0, now_s);
                self.receive_attestations(version, requester, &[*attestation]);
                let certificate = self.get_signed_certificate(version);
                reply
                    .attestations
                    .extend(certificate.iter().flat_map(|own| own.attestations()));
                true
            }
            RequestKind::Handover { use_count } => {
                table
                    .lock()
                    .adopt_template(template_id, requester, use_count.into(), now_s);
                true
            }
            RequestKind::Withdraw => {
                let slot = table.lock().withdraw_user(&template_id, requester);
                self.clear_slots(slot, Urgency::Normal);
                false
            }
        };
        if needs_verification {
            reply.is_pending = self.start_verification(version, requester);
            self.update_advertisement(version);
        }
        reply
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
}

pub async fn run_rendezvous_server(shared: Arc<Shared>, mut requests: mpsc::Receiver<Datagram>) {
    while let Some(Datagram {
        peer,
        payload,
        responder,
    }) = requests.recv().await
    {
        if let (Ok(request), Some(responder)) =
            (decode_versioned(FORMAT_VERSION, &payload), responder)
        {
            responder.respond(&encode(&shared.handle_rendezvous_request(peer, request)));
        }
    }
}
