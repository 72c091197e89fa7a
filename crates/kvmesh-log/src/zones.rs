//! The directory of a site's zones, and the entries that pass between them. See journal/zones.md.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::sync::Arc;

use kvmesh_core::digest::Digest;
use kvmesh_core::identity::{KeyPair, NodeId, PublicKey};
use kvmesh_records::Member;
use serde::{Deserialize, Serialize};

pub use crate::values::{DeferredRevocation, GatewayListing, Zone};
use crate::{BlobRef, Entry, EntryBody, EntryError, EntryId, Key, Register, Value, ZoneId};

pub const MAX_ZONE_COUNT: usize = 64;
pub const MAX_GATEWAY_COUNT: usize = 4;
pub const MAX_ZONE_NAME_BYTES: usize = 32;
/// Of a zone's invitations and of its excluded boxes. The oldest are dropped.
const MAX_ID_COUNT: usize = 64;
/// Marks an entry of [`sign_receipt_requirement`], because 0.8.0 refuses a further field.
const RECEIPTS_NONCE: [u8; 16] = [1; 16];
const DIRECTORY_KEYS: RangeInclusive<Key> = Key::Zone(ZoneId::FIRST)..=Key::Zone(ZoneId(u32::MAX));

impl Zone {
    /// Returns the first zone, without gateways.
    pub fn create_first() -> Self {
        Self {
            name: ZoneId::FIRST_NAME.to_owned(),
            is_linked: true,
            ..Self::default()
        }
    }

    /// Merges concurrent entries, so that none undoes a removal, an exclusion, a link or a move.
    pub fn from_register(register: &Register, id: ZoneId) -> Option<Self> {
        let heads = register.list_heads(&Key::Zone(id));
        match heads {
            [head] => get_listing(head).cloned(),
            _ if heads.iter().any(|head| get_listing(head).is_none()) => None,
            _ => merge_listings(register, heads),
        }
    }

    /// Returns the gateways and exclusions that the removed zone `id` had last. It has missed changes,
    /// so it is not linked, and its invitations may have been closed since.
    pub fn from_removed(register: &Register, id: ZoneId) -> Option<Self> {
        let entries = register.list_entries(&Key::Zone(id)).iter();
        let listings = entries.filter(|entry| get_listing(entry).is_some());
        let listings: Register = listings.cloned().collect();
        Some(Self {
            is_linked: false,
            invitations: Vec::new(),
            ..Self::from_register(&listings, id)?
        })
    }

    /// Whether changes wait for the zone. Its boxes can run before any command has reached them.
    pub fn may_have_boxes(&self) -> bool {
        self.is_linked || !self.gateways.is_empty()
    }

    pub fn iter_gateway_ids(&self) -> impl Iterator<Item = NodeId> {
        self.gateways.iter().filter_map(|gateway| gateway.id)
    }

    pub fn list_addresses(&self) -> Vec<SocketAddr> {
        self.gateways
            .iter()
            .map(|gateway| gateway.address)
            .collect()
    }

    /// Lists the only one of `members` that has each gateway's address, unless a box is listed there.
    pub fn assign_members(&mut self, members: &[Arc<Member>]) {
        let mut claims = self.list_address_claims(members);
        claims.retain(|&(address, _)| {
            self.gateways
                .contains(&GatewayListing { address, id: None })
        });
        self.assign_responders(&claims);
    }

    /// Returns the gateways' addresses that exactly one of `members` has in its record. A box with a
    /// new key shares its address with its former key.
    pub fn list_address_claims(&self, members: &[Arc<Member>]) -> Vec<(SocketAddr, NodeId)> {
        let find_claim = |gateway: &GatewayListing| {
            let mut claimants = members.iter().filter(|member| {
                member.address == gateway.address && !self.excluded_ids.contains(&member.id)
            });
            let member = claimants.next().filter(|_| claimants.next().is_none())?;
            Some((gateway.address, member.id))
        };
        self.gateways.iter().filter_map(find_claim).collect()
    }

    /// Lists each of `responders` at its address, unless it is excluded.
    pub fn assign_responders(&mut self, responders: &[(SocketAddr, NodeId)]) {
        for gateway in &mut self.gateways {
            let is_at_address = |(address, id): &&(SocketAddr, NodeId)| {
                *address == gateway.address && !self.excluded_ids.contains(id)
            };
            let id = responders.iter().rfind(is_at_address).map(|(_, id)| *id);
            gateway.id = id.or(gateway.id);
        }
    }

    /// Lists as many of `addresses` as fit beside one present gateway, preferably `working_id`. A box
    /// that loses its address takes a new one, because it may be the box that has moved there.
    pub fn add_successors(&mut self, addresses: &[SocketAddr], working_id: NodeId) {
        let mut former_gateways = self.gateways.clone();
        former_gateways
            .sort_by_key(|gateway| (gateway.id != Some(working_id), gateway.id.is_none()));
        let former_addresses =
            Vec::from_iter(former_gateways.iter().map(|gateway| gateway.address));
        let (first, others) = former_addresses.split_at(former_addresses.len().min(1));
        self.set_addresses(&[first, addresses, others].concat());
        self.gateways.truncate(MAX_GATEWAY_COUNT);
        for id in former_gateways.iter().filter_map(|gateway| gateway.id) {
            if !self.has_gateway(&id)
                && let Some(gateway) = (self.gateways.iter_mut()).find(|other| other.id.is_none())
            {
                gateway.id = Some(id);
            }
        }
    }

    /// Whether the box `id` may send requests to other zones.
    pub fn has_gateway(&self, id: &NodeId) -> bool {
        self.iter_gateway_ids().any(|other| other == *id)
    }

    /// Whether the box `id`, which has responded at a gateway's address, may be sent texts.
    pub fn admits_box(&self, id: &NodeId, invitation: &PublicKey) -> bool {
        self.has_gateway(id)
            || (self.invitations.contains(invitation) && !self.excluded_ids.contains(id))
    }

    pub fn add_invitation(&mut self, invitation: PublicKey) {
        push_id(&mut self.invitations, invitation);
    }

    /// Has no effect on a box that no other zone could admit.
    pub fn exclude_box(&mut self, id: NodeId) {
        if self.has_gateway(&id) || !self.invitations.is_empty() {
            push_id(&mut self.excluded_ids, id);
        }
        for gateway in &mut self.gateways {
            gateway.id.take_if(|other| *other == id);
        }
    }

    /// Keeps the IDs of the addresses that stay.
    pub fn set_addresses(&mut self, addresses: &[SocketAddr]) {
        let previous = std::mem::take(&mut self.gateways);
        for &address in addresses {
            if self.gateways.iter().all(|other| other.address != address) {
                let known = previous.iter().find(|other| other.address == address);
                let id = known.and_then(|gateway| gateway.id);
                self.gateways.push(GatewayListing { address, id });
            }
        }
    }

    pub fn validate(&self, id: ZoneId) -> Result<(), EntryError> {
        validate_zone_name(&self.name).map_err(EntryError::Invalid)?;
        if self.gateways.len() > MAX_GATEWAY_COUNT {
            return Err(EntryError::Invalid(format!(
                "the zone {:?} has {} gateways; the limit is {MAX_GATEWAY_COUNT}",
                self.name,
                self.gateways.len()
            )));
        }
        match ZoneId::from_name(&self.name) == id {
            true => Ok(()),
            false => Err(EntryError::Invalid(format!(
                "the zone {:?} cannot have {id:?}",
                self.name
            ))),
        }
    }
}

/// Returns `None` for a removal.
fn get_listing(entry: &Entry) -> Option<&Zone> {
    match &entry.body().value {
        Value::Zone(zone) => Some(zone),
        _ => None,
    }
}

/// Returns the IDs of the entries that `entry` succeeds, directly or not.
fn collect_ancestors(register: &Register, entry: &Entry) -> BTreeSet<EntryId> {
    let (mut ids, mut pending_ids) = (BTreeSet::new(), entry.body().supersedes.clone());
    while let Some(id) = pending_ids.pop() {
        if ids.insert(id)
            && let Some(ancestor) = register.get(&id)
        {
            pending_ids.extend(&ancestor.body().supersedes);
        }
    }
    ids
}

/// A three-way merge of the concurrent `heads`, because entries of the directory have no time.
fn merge_listings(register: &Register, heads: &[Arc<Entry>]) -> Option<Zone> {
    let entries = register.list_entries(&heads.first()?.body().key);
    let ancestors = Vec::from_iter(heads.iter().map(|head| collect_ancestors(register, head)));
    let common_listings = (entries.iter())
        .filter(|entry| ancestors.iter().all(|ids| ids.contains(&entry.id())))
        .filter_map(|entry| Some(((entry.body().version, entry.id()), get_listing(entry)?)));
    let base = common_listings.max_by_key(|(rank, _)| *rank);
    let base_gateways = base.map_or(&[][..], |(_, zone)| &zone.gateways);
    let zones = Vec::from_iter(heads.iter().filter_map(|head| get_listing(head)));
    let mut merged = Zone {
        name: zones.first()?.name.clone(),
        ..Zone::default()
    };
    // An entry that has yet to arrive may be a removal.
    let mut removal_ids = BTreeSet::from_iter(ancestors.iter().flatten());
    removal_ids.retain(|id| {
        register
            .get(id)
            .and_then(|entry| get_listing(entry))
            .is_none()
    });
    for (zone, ancestor_ids) in std::iter::zip(&zones, &ancestors) {
        // A link from before a removal does not cover the changes since.
        merged.is_linked |=
            zone.is_linked && removal_ids.iter().all(|id| ancestor_ids.contains(id));
        for invitation in &zone.invitations {
            merged.add_invitation(*invitation);
        }
        for id in &zone.excluded_ids {
            push_id(&mut merged.excluded_ids, *id);
        }
    }
    let mut gateways = Vec::from_iter(zones.iter().flat_map(|zone| zone.gateways.clone()));
    for gateway in &mut gateways {
        gateway.id.take_if(|id| merged.excluded_ids.contains(id));
    }
    let is_dropped = |address: &SocketAddr| {
        let has_address =
            |list: &[GatewayListing]| list.iter().any(|other| other.address == *address);
        has_address(base_gateways) && !zones.iter().all(|zone| has_address(&zone.gateways))
    };
    let mut addresses = Vec::from_iter(gateways.iter().map(|gateway| gateway.address));
    // Two entries that each drop the other's gateways must not disconnect the zone.
    if !addresses.iter().all(is_dropped) {
        addresses.retain(|address| !is_dropped(address));
    }
    // At each address, a newly identified box is preferred.
    gateways.sort_by_key(|gateway| (gateway.id.is_none(), base_gateways.contains(gateway)));
    merged.gateways = gateways;
    merged.set_addresses(&addresses);
    merged.gateways.truncate(MAX_GATEWAY_COUNT);
    Some(merged)
}

fn push_id(ids: &mut Vec<PublicKey>, id: PublicKey) {
    if !ids.contains(&id) {
        ids.push(id);
        ids.drain(..ids.len().saturating_sub(MAX_ID_COUNT));
    }
}

pub fn validate_zone_name(name: &str) -> Result<(), String> {
    let is_valid = (1..=MAX_ZONE_NAME_BYTES).contains(&name.len())
        && name.starts_with(char::is_alphanumeric)
        && (name.chars()).all(|character| character.is_alphanumeric() || "-_.".contains(character));
    is_valid.then_some(()).ok_or_else(|| {
        format!(
            "the zone name {name:?} must have 1 to {MAX_ZONE_NAME_BYTES} bytes of letters, digits, '-', '_' or '.', and start with a letter or digit"
        )
    })
}

/// Returns the zones that are not removed, in name order. Empty for a site that never had a second.
pub fn list_zones(register: &Register) -> Vec<(ZoneId, Zone)> {
    let mut zones: Vec<_> = (register.iter_keys(DIRECTORY_KEYS))
        .filter_map(|key| match *key {
            Key::Zone(id) => Some((id, Zone::from_register(register, id)?)),
            _ => None,
        })
        .collect();
    zones.sort_by(|(_, left), (_, right)| left.name.cmp(&right.name));
    zones
}

/// Includes the superseded ones, which the merge of concurrent entries needs.
pub fn iter_directory_entries(register: &Register) -> impl Iterator<Item = &Arc<Entry>> {
    (register.iter_keys(DIRECTORY_KEYS)).flat_map(|key| register.list_entries(key))
}

/// Whether every confirmed change of the site has been confirmed in `zone` too.
pub fn is_zone_linked(register: &Register, zone: ZoneId) -> bool {
    zone == ZoneId::FIRST || Zone::from_register(register, zone).is_some_and(|zone| zone.is_linked)
}

/// Whether `zone` is linked, or was before a removal. It then has a quorum, and may have revocations.
pub fn has_been_linked(register: &Register, zone: ZoneId) -> bool {
    let mut entries = register.list_entries(&Key::Zone(zone)).iter();
    zone == ZoneId::FIRST
        || entries.any(|entry| get_listing(entry).is_some_and(|zone| zone.is_linked))
}

/// Returns the last address of each box that has been a gateway of `zone`, those of its first
/// invitation first.
pub fn list_gateway_history(register: &Register, zone: ZoneId) -> Vec<SocketAddr> {
    let mut entries = register.list_entries(&Key::Zone(zone)).to_vec();
    entries.sort_by_key(|entry| entry.body().version);
    let listings = entries.iter().filter_map(|entry| get_listing(entry));
    let mut history = Vec::<GatewayListing>::new();
    for gateway in listings.flat_map(|zone| &zone.gateways) {
        match history.iter_mut().find(|other| other.id == gateway.id) {
            Some(other) => other.address = gateway.address,
            None => history.extend(gateway.id.map(|_| *gateway)),
        }
    }
    history.iter().map(|gateway| gateway.address).collect()
}

/// Signs the successor of the entries of the zone `id`. `None` removes the zone. Every head counts,
/// so the entry needs no time, and a repeated command gives the same entry.
pub fn sign_zone(
    key_pair: &KeyPair,
    register: &Register,
    id: ZoneId,
    zone: Option<Zone>,
) -> Result<Arc<Entry>, EntryError> {
    sign_with_nonce(key_pair, register, id, zone, [0; 16])
}

/// Like [`sign_zone`], and records permanently that every box of `zone` can sign receipts.
pub fn sign_receipt_requirement(
    key_pair: &KeyPair,
    register: &Register,
    id: ZoneId,
    zone: Zone,
) -> Result<Arc<Entry>, EntryError> {
    sign_with_nonce(key_pair, register, id, Some(zone), RECEIPTS_NONCE)
}

/// The member list cannot tell, because a gateway could present old records.
pub fn requires_receipts(register: &Register, zone: ZoneId) -> bool {
    let mut entries = register.list_entries(&Key::Zone(zone)).iter();
    entries.any(|entry| entry.body().nonce == RECEIPTS_NONCE)
}

fn sign_with_nonce(
    key_pair: &KeyPair,
    register: &Register,
    id: ZoneId,
    zone: Option<Zone>,
    nonce: [u8; 16],
) -> Result<Arc<Entry>, EntryError> {
    let key = Key::Zone(id);
    let heads = register.list_heads(&key).iter();
    let body = EntryBody {
        key,
        value: zone.map_or(Value::Removed, |zone| Value::Zone(zone.into())),
        version: heads.map(|head| head.body().version).max().unwrap_or(0) + 1,
        supersedes: register.list_seen_ids(&key),
        issued_unix_ms: 0,
        nonce,
    };
    Entry::sign(&key_pair.public_key(), key_pair, body)
}

/// Signs the entry that carries the `revocation` of the box `id` to its `zone`.
pub fn sign_deferred_revocation(
    key_pair: &KeyPair,
    zone: ZoneId,
    id: NodeId,
    revocation: DeferredRevocation,
) -> Result<Arc<Entry>, EntryError> {
    let body = EntryBody {
        key: Key::DeferredRevocation(zone, id),
        value: Value::DeferredRevocation(revocation.into()),
        version: 1,
        supersedes: Vec::new(),
        issued_unix_ms: 0,
        nonce: [0; 16],
    };
    Entry::sign(&key_pair.public_key(), key_pair, body)
}

/// Returns those for the boxes of `zone`.
pub fn list_deferred_revocations(
    register: &Register,
    zone: ZoneId,
) -> Vec<(NodeId, DeferredRevocation)> {
    let create_key = |byte| Key::DeferredRevocation(zone, PublicKey([byte; 32]));
    let keys = register.iter_keys(create_key(0)..=create_key(u8::MAX));
    keys.flat_map(|key| register.list_heads(key))
        .filter_map(|entry| match (entry.body().key, &entry.body().value) {
            (Key::DeferredRevocation(_, id), Value::DeferredRevocation(revocation)) => {
                Some((id, (**revocation).clone()))
            }
            _ => None,
        })
        .collect()
}

/// What a replica has of the entries that pass between zones.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiteInventory {
    pub ids: BTreeSet<EntryId>,
    /// Those that the entries require.
    pub missing_blobs: BTreeSet<BlobRef>,
}

impl SiteInventory {
    /// `missing_blobs` may include those of other entries.
    pub fn new(register: &Register, missing_blobs: &BTreeSet<BlobRef>) -> Self {
        let entries = register.iter();
        let entries = entries.filter(|entry| entry.body().key.is_site_wide());
        let mut inventory = Self::default();
        for entry in entries {
            inventory.ids.insert(entry.id());
            let blob = entry.blob().filter(|blob| missing_blobs.contains(blob));
            inventory.missing_blobs.extend(blob);
        }
        inventory
    }

    pub fn compute_digest(&self) -> Digest {
        Digest::compute(&kvmesh_core::codec::encode(self))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ADDRESS: SocketAddr =
        SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 1);

    #[test]
    fn concurrent_entry_does_not_readmit_an_excluded_gateway() {
        let key_pair = KeyPair::from_seed([1; 32]);
        let (id, invitation) = (ZoneId::from_name("east"), PublicKey([9; 32]));
        // Each gateway ID gives the two entries another order.
        for gateway_id in (0..8).map(|byte| PublicKey([byte; 32])) {
            let zone = Zone {
                name: "East".into(),
                gateways: vec![GatewayListing {
                    address: ADDRESS,
                    id: Some(gateway_id),
                }],
                ..Zone::default()
            };
            let (mut excluding, mut inviting) = (zone.clone(), zone);
            excluding.exclude_box(gateway_id);
            inviting.add_invitation(invitation);
            let sign = |zone| sign_zone(&key_pair, &Register::default(), id, Some(zone)).unwrap();
            let register = Register::from_iter([excluding, inviting].map(sign));
            let merged = Zone::from_register(&register, id).unwrap();
            assert!(!merged.admits_box(&gateway_id, &invitation));
            assert!(merged.admits_box(&PublicKey([8; 32]), &invitation));
        }
    }

    fn create_zone(ports: &[u16]) -> Zone {
        let mut zone = Zone {
            name: "east".into(),
            is_linked: true,
            ..Zone::default()
        };
        let addresses = ports
            .iter()
            .map(|port| SocketAddr::new(ADDRESS.ip(), *port));
        zone.set_addresses(&Vec::from_iter(addresses));
        zone
    }

    /// Merges two branches of entries after `base`. Each `seed` ranks their heads differently.
    fn merge_branches(seed: u8, base: &Zone, branches: [&[Option<Zone>]; 2]) -> Option<Zone> {
        let (key_pair, id) = (KeyPair::from_seed([seed; 32]), ZoneId::from_name("east"));
        let entries = branches.into_iter().flat_map(|branch| {
            let mut register = Register::default();
            for zone in [&[Some(base.clone())], branch].concat() {
                register.extend(sign_zone(&key_pair, &register, id, zone));
            }
            Vec::from_iter(register.iter().cloned())
        });
        Zone::from_register(&entries.collect(), id)
    }

    /// Bug L510.
    #[test]
    fn concurrent_entry_does_not_undo_a_removal_or_link_the_restored_zone() {
        let (base, concurrent) = (create_zone(&[1, 2]), [Some(create_zone(&[1]))]);
        let restored = Zone {
            is_linked: false,
            ..base.clone()
        };
        for seed in 0..8 {
            assert_eq!(merge_branches(seed, &base, [&[None], &concurrent]), None);
            let merged =
                merge_branches(seed, &base, [&[None, Some(restored.clone())], &concurrent]);
            assert!(!merged.unwrap().is_linked);
            let relinked = [None, Some(restored.clone()), Some(base.clone())];
            let merged = merge_branches(seed, &base, [&relinked, &concurrent]);
            assert!(merged.unwrap().is_linked);
        }
    }

    #[test]
    fn concurrent_entry_does_not_link_a_restored_zone_whose_removal_has_yet_to_arrive() {
        let (key_pair, id) = (KeyPair::from_seed([1; 32]), ZoneId::from_name("east"));
        let sign = |parent: &Arc<Entry>, zone| {
            sign_zone(&key_pair, &Register::from_iter([parent.clone()]), id, zone).unwrap()
        };
        let mut zone = create_zone(&[1]);
        let concurrent =
            sign_zone(&key_pair, &Register::default(), id, Some(zone.clone())).unwrap();
        let removal = sign_zone(&key_pair, &Register::default(), id, None).unwrap();
        zone.is_linked = false;
        let register = Register::from_iter([concurrent, sign(&removal, Some(zone))]);
        assert!(!is_zone_linked(&register, id));
    }

    /// Bug L510.
    #[test]
    fn concurrent_entry_does_not_undo_a_change_of_gateways() {
        for seed in 0..8 {
            let mut base = create_zone(&[1, 2]);
            base.gateways[0].id = Some(PublicKey([1; 32]));
            let (mut inviting, mut replacing) = (base.clone(), base.clone());
            inviting.add_invitation(PublicKey([seed; 32]));
            replacing.gateways[0].id = Some(PublicKey([2; 32]));
            for changed in [create_zone(&[3]), replacing] {
                let branches = [&[Some(changed.clone())][..], &[Some(inviting.clone())]];
                let merged = merge_branches(seed, &base, branches).unwrap();
                assert_eq!(merged.gateways, changed.gateways);
            }
            let branches = [&[Some(create_zone(&[1]))][..], &[Some(create_zone(&[2]))]];
            let merged = merge_branches(seed, &base, branches).unwrap();
            assert_eq!(merged.gateways.len(), 2);
        }
    }

    #[test]
    fn zone_name_is_validated() {
        for name in ["", "a/b", "-a", "a b", "a\n", &"x".repeat(33)] {
            assert!(validate_zone_name(name).is_err(), "{name:?}");
        }
        validate_zone_name("Süd-2").unwrap();
    }
}
