//! The rendezvous box's side: answers requests.

use std::sync::Arc;

use derive_new::new;
use kvmesh_core::codec::{decode_versioned, encode};
use kvmesh_core::identity::NodeId;
use kvmesh_core::key::BlockKey;
use kvmesh_core::path::Position;
use kvmesh_core::trace::Event;
use kvmesh_net::mesh::Urgency;
use kvmesh_net::transport::Datagram;
use rand::seq::IndexedRandom;
use tokio::sync::mpsc;

use super::messages::{FORMAT_VERSION, Reply, Request, RequestKind};
use crate::demand::advertisements::Advertisements;
use crate::demand::advertiser::Advertiser;
use crate::demand::advertiser::holders::Hint;
use crate::demand::member_share::MemberShares;
use crate::environment::Environment;
use crate::trust::verifier::Verifier;

#[derive(new)]
pub struct RendezvousServer {
    env: Arc<Environment>,
    advertisements: Arc<Advertisements>,
    advertiser: Arc<Advertiser>,
    verifier: Arc<Verifier>,
    member_shares: Arc<MemberShares>,
}

impl RendezvousServer {
    pub fn handle_rendezvous_request(&self, requester: NodeId, request: Request) -> Reply {
        let Request {
            version,
            lookup_id,
            position,
            kind,
        } = request;
        let (template_id, now_s) = (version.id, self.env.get_uptime_s());
        let weight = self.advertisements.get_sample_weight(version, lookup_id) as f64;
        let mut reply = Reply::default();
        // An advertiser that hands over a text with one user acts for that member (P282), and so does
        // a box that needs signatures without having used it.
        let is_for_copy = matches!(kind, RequestKind::Attest(_)) && lookup_id > 0;
        let sponsor = (self.advertisements.get_index().find_by_id(template_id))
            .filter(|(signer, _)| *signer == requester || is_for_copy)
            .and_then(|(_, template)| template.sponsor)
            .filter(|sponsor| ![requester, self.env.local_id()].contains(sponsor));

        let needs_verification = match kind {
            RequestKind::Holding { is_holder } => {
                self.advertiser.lock_table().set_holder(
                    &template_id,
                    requester,
                    is_holder.then_some(position),
                );
                false
            }
            RequestKind::Lookup { keys } => {
                self.advertiser.lock_table().record_use(
                    template_id,
                    requester,
                    lookup_id,
                    weight,
                    now_s,
                );
                reply.hints = self.advertiser.lock_table().take_hints(
                    &template_id,
                    requester,
                    &position,
                    now_s,
                );
                if reply.hints.is_empty() {
                    reply.is_pending =
                        !self.advertiser.lock_table().has_holder_report(&template_id);
                    reply.hints.extend(
                        keys.first()
                            .and_then(|key| self.find_nearby_hint(key, &position)),
                    );
                }
                if requester != self.env.local_id() {
                    self.env.record_event(Event::LookupReceived {
                        requester,
                        lookup_id,
                        keys,
                    });
                }
                // The second rendezvous box need not compute what the first has signed.
                let advertisement = self.advertisements.get_advertisement(&version);
                advertisement.is_none_or(|(signer, template)| {
                    signer == self.env.local_id() || template.attestations.is_empty()
                })
            }
            RequestKind::Report {
                is_holder,
                is_backup,
            } => {
                self.advertiser.lock_table().record_use(
                    template_id,
                    requester,
                    lookup_id,
                    weight,
                    now_s,
                );
                self.advertiser.lock_table().set_holder(
                    &template_id,
                    requester,
                    is_holder.then_some(position),
                );
                !is_backup
            }
            RequestKind::Attest(attestation) => {
                // An edit of the base causes such requests without any use.
                let mut table = self.advertiser.lock_table();
                let idle_time_s = match table.contains(&template_id) {
                    true => table.get_idle_time_s(&template_id, now_s),
                    false => lookup_id as f64,
                };
                let user = sponsor.filter(|_| is_for_copy).unwrap_or(requester);
                table.adopt_template(template_id, user, 1.0, idle_time_s, now_s);
                drop(table);
                reply.attestations =
                    self.verifier
                        .exchange_attestations(version, requester, *attestation);
                true
            }
            RequestKind::Handover { use_count } => {
                let idle_time_s = lookup_id as f64;
                self.advertisements.handle_handover(version, requester);
                self.advertiser.lock_table().adopt_template(
                    template_id,
                    requester,
                    use_count.into(),
                    idle_time_s,
                    now_s,
                );
                reply
                    .attestations
                    .extend(self.verifier.get_own_attestation(version));
                true
            }
            RequestKind::GetAttestations => {
                reply.attestations = self
                    .verifier
                    .list_served_attestations(version)
                    .unwrap_or_default();
                false
            }
            RequestKind::Withdraw if self.advertisements.is_published_version(version) => false,
            RequestKind::Withdraw => {
                let slot = self
                    .advertiser
                    .lock_table()
                    .withdraw_user(&template_id, requester);
                // Using the text again needs no verification, and would otherwise be free.
                if slot.is_some() {
                    self.member_shares.admit_member_job(requester, 0);
                }
                self.advertiser.clear_slots(slot, Urgency::Normal);
                false
            }
        };
        if needs_verification {
            reply.is_pending |= self
                .verifier
                .start_verification(version, requester, sponsor);
            let is_published = self.advertisements.is_published_version(version);
            if is_published || !self.member_shares.is_member_share_spent(requester) {
                self.verifier.update_advertisement(version, requester);
            }
        }
        reply
    }

    /// Partial copies are not reported, but those near this box are known.
    fn find_nearby_hint(&self, key: &BlockKey, requester_position: &Position) -> Option<Hint> {
        let holder = *self
            .env
            .find_holders(key.to_key_hash())
            .choose(&mut *self.env.lock_rng())?;
        let predicted_bytes_per_s = self
            .env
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

    pub async fn run_rendezvous_server(self: Arc<Self>, mut requests: mpsc::Receiver<Datagram>) {
        while let Some(Datagram {
            peer,
            payload,
            responder,
        }) = requests.recv().await
        {
            if let (Ok(request), Some(responder)) =
                (decode_versioned(FORMAT_VERSION, &payload), responder)
            {
                responder.respond(&encode(&self.handle_rendezvous_request(peer, request)));
            }
        }
    }
}
