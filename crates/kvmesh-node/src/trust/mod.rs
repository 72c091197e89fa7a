//! Decides whose state may be used. See journal/trust.md.

pub mod accepted_header;
mod audit;
pub mod blocklist;
mod certificates;
pub mod certification;
pub mod evidence;
mod legacy;
mod ranking;
mod repair_schedule;
pub mod servable_blocks;
mod signer_search;
pub mod verifier;
mod withheld_templates;

use std::collections::BTreeMap;
use std::sync::Arc;

use derive_new::new;
use kvmesh_core::attestation::{
    ASKED_VERIFIER_COUNT, Certificate, Provenance, is_qualified_verifier, rank_verifiers,
    select_signers,
};
use kvmesh_core::block::VerifiedHeader;
use kvmesh_core::identity::NodeId;
use kvmesh_core::key::{BlockId, BlockKey, KeyHash};
use kvmesh_core::layout::Layout;
use parking_lot::Mutex;
use tokio::sync::Notify;

use self::blocklist::Blocklist;
use self::ranking::RankingCache;
use crate::environment::Environment;
use crate::templates::TemplateRegistry;

/// Checks signatures and provenance, and keeps the results of audits.
#[derive(new)]
pub struct Trust {
    env: Arc<Environment>,
    templates: Arc<TemplateRegistry>,
    blocklist: Blocklist,
    #[new(default)]
    blocklist_changed: Notify,
    #[new(default)]
    signers_changed: Notify,
    #[new(default)]
    rankings: Mutex<RankingCache>,
    /// The boxes that this process has published evidence against.
    #[new(default)]
    accused_ids: Mutex<Vec<NodeId>>,
    /// Of the legacy blocks that are not recomputed yet.
    #[new(default)]
    quarantined_headers: Mutex<BTreeMap<BlockKey, VerifiedHeader>>,
}

impl Trust {
    /// The boxes with this fingerprint that qualify as verifiers for `anchor`. The first two are
    /// also the template's rendezvous boxes.
    pub fn select_verifiers(&self, anchor: KeyHash) -> Vec<NodeId> {
        let Some(peers) = &self.env.peers else {
            return Vec::new();
        };
        let members = peers.mesh.get_members();
        (self.rankings.lock()).rank_verifiers(anchor, &members, &self.env.key_space.fingerprint)
    }

    /// Like [`Self::select_verifiers`], but boxes of an open invitation displace no box whose
    /// signature counts, unless fewer than two such boxes exist.
    pub fn select_confirmed_verifiers(&self, anchor: KeyHash) -> Vec<NodeId> {
        let verifiers = self.select_verifiers(anchor);
        let Some(mesh) = (self.env.mesh.as_ref())
            .filter(|mesh| !verifiers.iter().all(|peer| mesh.is_confirmed_member(peer)))
        else {
            return verifiers;
        };
        let members = mesh.get_members();
        let ids = (members.iter())
            .filter(|member| member.fingerprint == self.env.key_space.fingerprint)
            .map(|member| member.id);
        let confirmed_verifiers =
            rank_verifiers(anchor, ids.filter(|peer| mesh.is_confirmed_member(peer)));
        if confirmed_verifiers.len() < 2 {
            verifiers
        } else {
            confirmed_verifiers
        }
    }

    /// The holder of an open invitation can enrol any number of boxes, so only those count that the
    /// operator has confirmed by closing it.
    pub fn is_valid_signer(&self, id: &NodeId) -> bool {
        let is_confirmed =
            (self.env.mesh.as_ref()).is_some_and(|mesh| mesh.is_confirmed_member(id));
        is_confirmed && !self.blocklist.contains_box(id)
    }

    /// The qualified verifiers that a holder may ask, in rank order. While none is confirmed, as
    /// during an installation, it collects signatures that will count after the closure.
    pub fn list_usable_verifiers(&self, anchor: KeyHash) -> Vec<NodeId> {
        let mut verifiers = self.select_confirmed_verifiers(anchor);
        let has_valid_verifier = verifiers.iter().any(|id| self.is_valid_signer(id));
        verifiers.retain(|id| match has_valid_verifier {
            true => self.is_valid_signer(id),
            false => !self.blocklist.contains_box(id),
        });
        verifiers
    }

    /// Whether no signer that the state rests on was revoked, expelled or caught since.
    pub fn is_trusted(&self, provenance: &Provenance) -> bool {
        !self.blocklist.intersects(provenance)
            && provenance.signers.iter().all(|id| self.is_valid_signer(id))
            && (!provenance.has_unrecorded_source || self.has_only_own_legacy_state())
    }

    /// The boxes that the operator trusts as origins of the text that `certificate` covers, or
    /// `None` if that text is not published.
    fn find_trusted_origins(&self, certificate: &Certificate) -> Option<(KeyHash, Vec<NodeId>)> {
        let (last_key, _) = certificate.digests().last()?;
        let published = self.templates.get_published_index();
        let texts = published.find_by_anchor(last_key.to_key_hash()).iter();
        let mut texts = texts
            .filter(|text| text.get_last_block().key == *last_key)
            .peekable();
        texts.peek()?;
        let origins = texts.flat_map(|text| text.trusted_boxes.clone());
        Some((last_key.to_key_hash(), origins.collect()))
    }

    /// Returns the origin and the verifier that make `certificate` acceptable: for the marked blocks
    /// of a template with `marked_anchor`, or else for published blocks.
    fn select_signers(
        &self,
        certificate: &Certificate,
        marked_anchor: Option<KeyHash>,
        is_counted: impl Fn(&NodeId) -> bool,
    ) -> Option<[NodeId; 2]> {
        let (anchor, origins) = match marked_anchor {
            Some(anchor) => (anchor, None),
            None => (self.find_trusted_origins(certificate))
                .map(|(anchor, origins)| (anchor, Some(origins)))?,
        };
        let verifiers = self.select_confirmed_verifiers(anchor);
        let is_verifier =
            |id: &NodeId| is_counted(id) && is_qualified_verifier(anchor, id, &verifiers);
        let is_origin = |id: &NodeId| {
            is_counted(id) && origins.as_ref().is_none_or(|origins| origins.contains(id))
        };
        select_signers(certificate, is_origin, is_verifier)
    }

    /// The signers for which other boxes accept this box's `certificate` of the template with `anchor`.
    pub fn select_own_signers(
        &self,
        anchor: KeyHash,
        certificate: &Certificate,
    ) -> Option<[NodeId; 2]> {
        let marked_anchor = self
            .find_trusted_origins(certificate)
            .is_none()
            .then_some(anchor);
        self.select_signers(certificate, marked_anchor, |id| self.is_valid_signer(id))
    }

    /// Returns what the state under a fetched `header` rests on, if a prompt with `layout` may use it.
    pub fn accept_header(
        &self,
        layout: &Layout,
        header: &VerifiedHeader,
        certificate: Option<&Certificate>,
    ) -> Option<Provenance> {
        if !self.env.policy.attests {
            return Some(Provenance::default());
        }
        let certificate = certificate?;
        if certificate.get_digest(&header.id)? != header.compute_payload_digest()
            || self.contradicts_own_computation(header)
        {
            return None;
        }
        let is_marked = header.id.token_range().end > layout.boundaries().published;
        let marked_anchor = is_marked.then_some(layout.get_anchor()?);
        let signers =
            self.select_signers(certificate, marked_anchor, |id| self.is_valid_signer(id))?;
        Some(Provenance {
            signers: signers.into(),
            has_unrecorded_source: false,
        })
    }

    /// This box's certificates outlast their evicted blocks.
    pub fn contradicts_own_computation(&self, header: &VerifiedHeader) -> bool {
        let certificates = self.templates.library().list_certificates(&header.id);
        certificates.iter().any(|(_, certificate)| {
            certificate.get_attestation(&self.env.local_id()).is_some()
                && certificate.get_digest(&header.id) != Some(header.compute_payload_digest())
        })
    }

    /// The blocks for which [`Self::accept_header`] accepts `certificate`. That of a marked template
    /// covers its published base too, but does not count there.
    pub fn list_certified_keys(&self, certificate: &Certificate) -> Vec<BlockKey> {
        let mut keys: Vec<_> = certificate.digests().iter().map(|(key, _)| *key).collect();
        let mut marked_anchor = None;
        if self.find_trusted_origins(certificate).is_none() {
            let published_count = (self.templates.get_published_index())
                .count_matching_blocks(&self.env.key_space.fingerprint, &keys);
            keys.drain(..published_count);
            marked_anchor = keys.first().map(BlockKey::to_key_hash);
        }
        match self.select_signers(certificate, marked_anchor, |id| self.is_valid_signer(id)) {
            Some(_) => keys,
            None => Vec::new(),
        }
    }

    /// The certificate that this box sends with block `id`.
    pub fn find_certificate(&self, id: &BlockId) -> Option<Certificate> {
        let mut certificates = self.templates.library().list_certificates(id);
        certificates.sort_by_key(|(_, certificate)| certificate.digests().len());
        (certificates.into_iter().map(|(_, certificate)| certificate))
            .find(|certificate| self.list_certified_keys(certificate).contains(&id.key))
    }

    /// Call this when other signatures may count or be required.
    pub fn notify_signer_change(&self) {
        self.signers_changed.notify_one();
    }

    pub async fn wait_for_signer_change(&self) {
        self.signers_changed.notified().await;
    }

    /// The boxes that holders ask in turn, any of which may thus advertise the template.
    pub fn select_advertisers(&self, anchor: KeyHash) -> Vec<NodeId> {
        let mut boxes = self.select_verifiers(anchor);
        boxes.truncate(ASKED_VERIFIER_COUNT);
        boxes
    }

    pub fn is_blocked(&self, id: &NodeId) -> bool {
        self.blocklist.contains_box(id)
    }
}
