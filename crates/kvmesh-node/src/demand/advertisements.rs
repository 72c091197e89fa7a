//! The advertisements of all rendezvous boxes, indexed by template.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;
use std::sync::Arc;

use derive_new::new;
use kvmesh_core::attestation::ASKED_VERIFIER_COUNT;
use kvmesh_core::codec::decode;
use kvmesh_core::identity::NodeId;
use kvmesh_core::key::KeyHash;
use kvmesh_core::template::{
    Advertisement, MAX_USE_COUNT, TemplateId, TemplateText, TemplateVersion,
};
use kvmesh_core::trace::LookupId;
use kvmesh_net::mesh::MemberRecord;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::cache::BlockCache;
use crate::environment::Environment;
use crate::templates::TemplateRegistry;
use crate::templates::published::PublishedText;
use crate::trust::Trust;

/// Gives a count within about 12 %.
const SAMPLE_SIZE: u64 = 64;
/// With flash for this share of the templates' tokens, a box lacks about one block of each.
const MIN_FLASH_COVERAGE: f64 = 0.75;

#[derive(Default)]
pub struct AdvertisementIndex {
    by_slot: BTreeMap<(NodeId, u16), Arc<Advertisement>>,
    /// If several boxes advertise a template, as during a partition, the latest of its rendezvous
    /// boxes counts.
    by_template: BTreeMap<TemplateVersion, ((NodeId, u16), Arc<Advertisement>)>,
    /// The slots whose advertisements came with a trending text.
    trending_slots: BTreeSet<(NodeId, u16)>,
    /// Each block of `by_template`, in that order. A scan of it follows no pointers.
    blocks: Vec<(KeyHash, Arc<Advertisement>)>,
    /// The sum over `by_template`, with each signer limited to [`MAX_USE_COUNT`].
    pub total_use_count: f64,
    /// The tokens of the marked templates, after their bases.
    pub marked_token_count: usize,
    pub change_count: u64,
}

impl AdvertisementIndex {
    /// The advertisement, and the box that has its text.
    pub fn get(&self, version: &TemplateVersion) -> Option<(NodeId, Arc<Advertisement>)> {
        self.by_template
            .get(version)
            .map(|((signer, _), advertisement)| (*signer, advertisement.clone()))
    }

    /// Whether the current advertisement has brought its text to every box.
    pub fn is_trending(&self, version: &TemplateVersion) -> bool {
        (self.by_template.get(version)).is_some_and(|(slot, _)| self.trending_slots.contains(slot))
    }

    /// Any version of the template `id`. The versions of two boxes differ while an edit spreads.
    pub fn find_by_id(&self, id: TemplateId) -> Option<(NodeId, Arc<Advertisement>)> {
        let anchor = KeyHash([0; 8]);
        let (version, _) = (self.by_template.range(TemplateVersion { id, anchor }..)).next()?;
        self.get(version).filter(|_| version.id == id)
    }

    /// Without published prefixes. One member's false lengths would dominate a mean.
    pub fn compute_median_token_count(&self) -> Option<f64> {
        let mut token_counts: Vec<_> = (self.by_template.values())
            .map(|(_, template)| template.token_count - template.published_token_count)
            .collect();
        let index = token_counts.len() / 2;
        (!token_counts.is_empty()).then(|| f64::from(*token_counts.select_nth_unstable(index).1))
    }

    /// The templates that `member` advertises or sponsors.
    pub fn list_by_member(&self, member: &NodeId) -> Vec<Arc<Advertisement>> {
        (self.by_template.values())
            .filter(|((signer, _), template)| signer == member || template.sponsor == Some(*member))
            .filter(|(_, template)| template.is_marked())
            .map(|(_, template)| template.clone())
            .collect()
    }

    /// For each of `texts`: its uses in any version, and the templates that extend it, plus one.
    pub fn sum_demands(&self, texts: &[Arc<PublishedText>]) -> Vec<f64> {
        let (mut own_counts, mut extension_counts): (FxHashMap<_, f32>, FxHashMap<_, f32>) =
            (texts.iter())
                .map(|text| ((text.template_id, 0.0), (Some(text.get_anchor()), 0.0)))
                .unzip();
        for (_, template) in self.by_template.values().take_while(|_| texts.len() > 1) {
            if !template.is_marked() {
                if let Some(count) = own_counts.get_mut(&template.version.id) {
                    *count = template.use_count.max(*count);
                }
            } else if let Some(count) = extension_counts.get_mut(&template.base) {
                *count += template.use_count;
            }
        }
        let sum_demand = |text: &Arc<PublishedText>| {
            1.0 + f64::from(
                own_counts[&text.template_id] + extension_counts[&Some(text.get_anchor())],
            )
        };
        texts.iter().map(sum_demand).collect()
    }

    fn iter_signed_by(&self, signer: NodeId) -> impl Iterator<Item = &Advertisement> {
        let slots = self.by_slot.range((signer, 0)..=(signer, u16::MAX));
        slots.filter_map(|(slot, entry)| {
            let (owner, advertisement) = self.by_template.get(&entry.version)?;
            (owner == slot).then_some(&**advertisement)
        })
    }

    fn sum_use_counts(&self, signer: NodeId) -> f64 {
        let use_counts =
            (self.iter_signed_by(signer)).map(|template| f64::from(template.use_count));
        use_counts.sum::<f64>().min(MAX_USE_COUNT.into())
    }

    fn update_blocks(&mut self, version: TemplateVersion) {
        let start = (self.blocks).partition_point(|(_, template)| template.version < version);
        let old_count = (self.blocks[start..].iter())
            .take_while(|(_, template)| template.version == version)
            .count();
        let new_blocks: Vec<_> = (self.by_template.get(&version).iter())
            .flat_map(|(_, template)| {
                (template.key_hashes.iter()).map(|key_hash| (*key_hash, template.clone()))
            })
            .collect();
        self.blocks.splice(start..start + old_count, new_blocks);
    }

    fn set_slot(&mut self, slot: (NodeId, u16), advertisement: Option<Advertisement>) {
        let previous_signer = (advertisement.as_ref())
            .and_then(|advertisement| self.get(&advertisement.version))
            .map(|(signer, _)| signer);
        let signers: BTreeSet<_> = previous_signer.into_iter().chain([slot.0]).collect();
        let sum_signers = |this: &Self| -> f64 {
            signers
                .iter()
                .map(|signer| this.sum_use_counts(*signer))
                .sum()
        };
        self.total_use_count -= sum_signers(self);
        self.change_count += 1;
        let count_tokens = |template: &Advertisement| {
            usize::from(template.is_marked())
                * (template.token_count - template.published_token_count) as usize
        };
        self.trending_slots.remove(&slot);
        let mut replaced = Vec::new();
        let old_version = self.by_slot.remove(&slot).map(|old| old.version);
        if let Some(old_id) = old_version
            && (self.by_template.get(&old_id)).is_some_and(|(owner, _)| *owner == slot)
        {
            replaced.extend(self.by_template.remove(&old_id));
            self.update_blocks(old_id);
        }
        if let Some(advertisement) = advertisement.map(Arc::new) {
            self.by_slot.insert(slot, advertisement.clone());
            self.marked_token_count += count_tokens(&advertisement);
            let version = advertisement.version;
            replaced.extend((self.by_template).insert(version, (slot, advertisement)));
            self.update_blocks(version);
        }
        self.marked_token_count -= replaced
            .iter()
            .map(|(_, template)| count_tokens(template))
            .sum::<usize>();
        self.total_use_count += sum_signers(self);
        // Another box may still advertise the template, and does not repeat that (P1020).
        if let Some(version) = old_version.filter(|old| !self.by_template.contains_key(old))
            && let Some((other_slot, other)) =
                (self.by_slot.iter()).find(|(_, other)| other.version == version)
        {
            self.set_slot(*other_slot, Some((**other).clone()));
        }
    }
}

/// Validates advertisements against the texts and members that this box knows.
#[derive(new)]
pub struct Advertisements {
    env: Arc<Environment>,
    templates: Arc<TemplateRegistry>,
    trust: Arc<Trust>,
    cache: Arc<BlockCache>,
    #[new(default)]
    index: Mutex<AdvertisementIndex>,
}

impl Advertisements {
    /// Whether this box has the same text of the template's base.
    pub fn is_current(&self, template: &Advertisement) -> bool {
        template.base.is_none_or(|base| {
            !self
                .templates
                .get_published_index()
                .find_by_anchor(base)
                .is_empty()
        })
    }

    pub fn is_published_version(&self, version: TemplateVersion) -> bool {
        let published = self.templates.get_published_index();
        published
            .find_by_anchor(version.anchor)
            .iter()
            .any(|text| text.get_version() == version)
    }

    /// Whether `template` describes a published text, and not just claims to.
    pub fn is_published_advertisement(&self, template: &Advertisement) -> bool {
        (self
            .templates
            .get_published_index()
            .find_by_anchor(template.version.anchor)
            .iter())
        .any(|text| {
            text.get_version().id == template.version.id
                && (text.blocks.iter().map(|id| id.key.to_key_hash()))
                    .eq(template.key_hashes.iter().copied())
        })
    }

    /// The blocks of the advertised templates whose base was edited. Call this before rebasing them.
    pub fn list_superseded_blocks(&self) -> BTreeSet<KeyHash> {
        let entries: Vec<_> = self.index.lock().by_template.values().cloned().collect();
        (entries.iter())
            .filter(|(_, template)| !self.is_current(template))
            .flat_map(|(_, template)| template.key_hashes.iter().copied())
            .collect()
    }

    /// After an edit of `names`, moves the advertisements of the texts that this box has to the new base.
    /// It can then recompute its copies at once, while the new advertisements wait for airtime.
    /// Returns the new versions.
    pub async fn rebase_advertisements(&self, names: &BTreeSet<String>) -> Vec<TemplateVersion> {
        let mut versions = Vec::new();
        let entries: Vec<_> = self.index.lock().by_template.values().cloned().collect();
        for (slot, previous) in entries {
            if previous.is_marked()
                && let Some(text) = self.templates.library().get_text(&previous.version.id)
                // An edit of the base's last tokens keeps its anchor.
                && (!self.is_current(&previous) || text.base_name.iter().any(|name| names.contains(name)))
                && let Some(template) = self.templates.resolve_in_background(text).await
                && { (self.index.lock().by_slot.get(&slot)).is_some_and(|entry| entry.version == previous.version) }
                && self.get_advertisement(&template.version).is_none()
            {
                let advertisement = Advertisement {
                    use_count: previous.use_count,
                    sponsor: previous.sponsor,
                    ..Advertisement::new(template.version, template.base, &template.layout)
                };
                self.index.lock().set_slot(slot, Some(advertisement));
                versions.push(template.version);
            }
        }
        versions
    }

    /// `signer` ends its advertisement once this box has responded to its handover, so this box's own
    /// must replace it.
    pub fn handle_handover(&self, version: TemplateVersion, signer: NodeId) {
        let mut index = self.index.lock();
        if let Some((slot, advertisement)) = index.by_template.get(&version).cloned()
            && slot.0 == signer
            && signer != self.env.local_id()
            && !advertisement.attestations.is_empty()
        {
            index.set_slot(slot, None);
        }
    }

    /// A current advertisement, and its signer.
    pub fn get_advertisement(
        &self,
        version: &TemplateVersion,
    ) -> Option<(NodeId, Arc<Advertisement>)> {
        let entry = self.index.lock().get(version);
        entry.filter(|(_, template)| self.is_current(template))
    }

    /// The current advertisements that satisfy `is_selected`.
    pub fn list_advertisements(
        &self,
        is_selected: impl Fn(&Advertisement) -> bool,
    ) -> Vec<Arc<Advertisement>> {
        let mut templates: Vec<_> = (self.index.lock().by_template.values())
            .filter(|(_, template)| is_selected(template))
            .map(|(_, template)| template.clone())
            .collect();
        templates.retain(|template| self.is_current(template));
        templates
    }

    /// The current advertisements with a block that satisfies `is_selected`.
    pub fn list_by_block(&self, is_selected: impl Fn(&KeyHash) -> bool) -> Vec<Arc<Advertisement>> {
        let index = self.index.lock();
        let mut templates: Vec<_> = (index.blocks.iter())
            .filter_map(|(key_hash, template)| is_selected(key_hash).then_some(template))
            .collect();
        templates.dedup_by_key(|template| Arc::as_ptr(template));
        (templates.into_iter())
            .filter(|template| self.is_current(template))
            .cloned()
            .collect()
    }

    /// Any box may be a rendezvous box under an older member list, but must not replace another's
    /// advertisement: it could withdraw the most popular templates that way.
    fn may_advertise(&self, signer: NodeId, version: &TemplateVersion) -> bool {
        let current = self.index.lock().get(version);
        current.is_none_or(|(current_signer, _)| current_signer == signer)
            || self
                .trust
                .select_advertisers(version.anchor)
                .contains(&signer)
    }

    /// Completes this box's certificate with the signatures in the template's advertisement.
    pub fn apply_advertised_attestations(&self, version: TemplateVersion) -> Option<()> {
        let (_, advertisement) = self.index.lock().get(&version)?;
        // Counting first saves ranking the verifiers in the usual case.
        let attestation_count = self
            .templates
            .library()
            .get_certificate(version)?
            .attestations()
            .len();
        if attestation_count < ASKED_VERIFIER_COUNT + 1 || !self.trust.is_attested(version) {
            self.trust
                .store_attestations(version, &advertisement.attestations);
        }
        Some(())
    }

    /// Returns the advertised template, and its text if it is trending.
    pub fn load_advertisement(
        &self,
        record: &MemberRecord,
    ) -> Option<(TemplateVersion, Option<TemplateText>)> {
        let signer = self.env.mesh.as_ref()?.get_member(&record.signer);
        let is_compatible =
            signer.is_none_or(|signer| signer.fingerprint == self.env.key_space.fingerprint);
        let mut advertisement = decode::<Advertisement>(&record.body)
            .ok()
            .filter(|advertisement| is_compatible && advertisement.is_well_formed())
            .filter(|advertisement| self.may_advertise(record.signer, &advertisement.version));
        let result = advertisement.as_mut().map(|advertisement| {
            advertisement.use_count = advertisement.use_count.min(MAX_USE_COUNT);
            (advertisement.version, advertisement.trending_text.take())
        });
        let (mut index, slot) = (self.index.lock(), (record.signer, record.slot));
        index.set_slot(slot, advertisement);
        if matches!(result, Some((_, Some(_)))) {
            index.trending_slots.insert(slot);
        }
        result
    }

    /// Holds a lock until the result is dropped.
    pub fn get_index(&self) -> impl Deref<Target = AdvertisementIndex> {
        self.index.lock()
    }

    /// Whether a box cannot keep most of every known template, so that neighbors must divide them.
    pub fn is_flash_scarce(&self) -> bool {
        let token_count = self.index.lock().marked_token_count
            + self.templates.get_published_index().count_tokens();
        MIN_FLASH_COVERAGE * token_count as f64
            > self.env.convert_to_tokens(self.cache.budget_bytes() as f64)
    }

    /// The number of uses that one stands for. Those of a popular template are sampled by their
    /// `lookup_id`, so that its rendezvous box gets no more reports than any other.
    pub fn get_sample_weight(&self, version: TemplateVersion, lookup_id: LookupId) -> u64 {
        let advertisement = self.index.lock().get(&version);
        let use_count = advertisement.map_or(0, |(_, template)| template.use_count as u64);
        let period = (use_count / SAMPLE_SIZE).max(1);
        if lookup_id.is_multiple_of(period) {
            period
        } else {
            0
        }
    }
}

#[test]
fn withdrawal_by_one_of_two_advertisers_leaves_the_other_advertisement() {
    let slots = [1, 2].map(|byte| (kvmesh_core::identity::PublicKey([byte; 32]), 0));
    let version = TemplateVersion {
        id: kvmesh_core::digest::Digest([1; 32]),
        anchor: KeyHash([1; 8]),
    };
    let advertisement = Advertisement {
        version,
        base: None,
        use_count: 3.0,
        sponsor: None,
        published_token_count: 0,
        token_count: 100,
        key_hashes: vec![version.anchor],
        attestations: Vec::new(),
        trending_text: None,
    };
    let mut index = AdvertisementIndex::default();
    for slot in slots {
        index.set_slot(slot, Some(advertisement.clone()));
    }
    index.set_slot(slots[1], None);
    assert_eq!(index.get(&version).map(|(id, _)| id), Some(slots[0].0));
    assert_eq!(
        (index.total_use_count, index.marked_token_count),
        (3.0, 100)
    );
    index.set_slot(slots[0], None);
    assert!(index.get(&version).is_none() && index.blocks.is_empty());
}
