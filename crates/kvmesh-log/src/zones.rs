//! The directory of a site's zones, and the entries that pass between them. See journal/zones.md.

use std::collections::BTreeSet;
use std::net::SocketAddr;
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

impl Zone {
    /// Merges concurrent entries, so that none undoes an exclusion or the link of another.
    pub fn from_register(register: &Register, id: ZoneId) -> Option<Self> {
        let heads = register.list_heads(&Key::Zone(id)).iter();
        let mut zones = heads.filter_map(|entry| match &entry.body().value {
            Value::Zone(zone) => Some(&**zone),
            _ => None,
        });
        let mut merged = zones.next()?.clone();
        for zone in zones {
            merged.is_linked |= zone.is_linked;
            if merged.gateways.is_empty() {
                merged.gateways.clone_from(&zone.gateways);
            }
            for invitation in &zone.invitations {
                merged.add_invitation(*invitation);
            }
            for id in &zone.excluded_ids {
                push_id(&mut merged.excluded_ids, *id);
            }
        }
        for gateway in &mut merged.gateways {
            gateway.id.take_if(|id| merged.excluded_ids.contains(id));
        }
        Some(merged)
    }

    /// Returns the gateways and exclusions that the removed zone `id` had last. It has missed changes,
    /// so it is not linked, and its invitations may have been closed since.
    pub fn from_removed(register: &Register, id: ZoneId) -> Option<Self> {
        let entries = register.list_entries(&Key::Zone(id)).iter();
        let listings = entries.filter(|entry| entry.body().value != Value::Removed);
        let last_listing = listings.max_by_key(|entry| entry.body().version)?;
        Some(Self {
            is_linked: false,
            invitations: Vec::new(),
            ..Self::from_register(&Register::from_iter([last_listing.clone()]), id)?
        })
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

    /// Lists the one of `members` that has each gateway's address, unless a box is listed there.
    pub fn assign_members(&mut self, members: &[Arc<Member>]) {
        for gateway in &mut self.gateways {
            let is_at_address = |member: &&Arc<Member>| {
                member.address == gateway.address && !self.excluded_ids.contains(&member.id)
            };
            let id = members.iter().find(is_at_address).map(|member| member.id);
            gateway.id = gateway.id.or(id);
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

    pub(crate) fn validate(&self, id: ZoneId) -> Result<(), EntryError> {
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
    let keys = register.iter_keys(Key::Zone(ZoneId::FIRST)..=Key::Zone(ZoneId(u32::MAX)));
    let mut zones: Vec<_> = keys
        .filter_map(|key| match *key {
            Key::Zone(id) => Some((id, Zone::from_register(register, id)?)),
            _ => None,
        })
        .collect();
    zones.sort_by(|(_, left), (_, right)| left.name.cmp(&right.name));
    zones
}

/// Whether every confirmed change of the site has been confirmed in `zone` too.
pub fn is_zone_linked(register: &Register, zone: ZoneId) -> bool {
    zone == ZoneId::FIRST || Zone::from_register(register, zone).is_some_and(|zone| zone.is_linked)
}

/// Signs the successor of the entries of the zone `id`. `None` removes the zone. Every head counts,
/// so the entry needs no time, and a repeated command gives the same entry.
pub fn sign_zone(
    key_pair: &KeyPair,
    register: &Register,
    id: ZoneId,
    zone: Option<Zone>,
) -> Result<Arc<Entry>, EntryError> {
    let key = Key::Zone(id);
    let heads = register.list_heads(&key).iter();
    let body = EntryBody {
        key,
        value: zone.map_or(Value::Removed, |zone| Value::Zone(zone.into())),
        version: heads.map(|head| head.body().version).max().unwrap_or(0) + 1,
        supersedes: register.list_seen_ids(&key),
        issued_unix_ms: 0,
        nonce: [0; 16],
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

    #[test]
    fn zone_name_is_validated() {
        for name in ["", "a/b", "-a", "a b", "a\n", &"x".repeat(33)] {
            assert!(validate_zone_name(name).is_err(), "{name:?}");
        }
        validate_zone_name("Süd-2").unwrap();
    }
}
