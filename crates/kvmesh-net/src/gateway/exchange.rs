//! Replicates the site-wide entries between gateways.
//!
//! A box stores whatever the operator has signed, but sends texts only to a box that its own
//! directory admits. So the side that knows the other pushes, and a blank gateway needs no trust.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::identity::NodeId;
use kvmesh_log::currency::WithAges;
use kvmesh_log::zones::SiteInventory;
use kvmesh_log::{Change, Entry, Key, Register, Value, ZoneId};
use kvmesh_platform::Platform;
use kvmesh_platform::timing::add_jitter;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::Gateway;
use super::messages::{CALL_TIMEOUT, MAX_REQUEST_BYTES, Message};
use crate::operator::{ChangeError, EncodedChange};

/// Between the comparisons that one gateway starts, for any number of zones.
const COMPARISON_INTERVAL: Duration = Duration::from_secs(10);
/// Lets the entries of one command, and their texts, arrive first.
const CHANGE_DELAY: Duration = Duration::from_secs(1);
/// A round tries this many gateways, until one responds.
const MAX_ATTEMPT_COUNT: usize = 3;
/// Leaves room for the largest blob.
const BATCH_BYTES: usize = MAX_REQUEST_BYTES / 2;

impl Gateway {
    /// Compares with the other gateways in turn, and at once after a change.
    pub(super) async fn run_exchanges(self, platform: Platform) {
        let mut changes = self.mesh.log().subscribe();
        let mut rng = None;
        let mut queues = [Vec::new(), Vec::new()];
        loop {
            if !self.is_listed() {
                _ = changes.changed().await;
                continue;
            }
            let rng = rng.get_or_insert_with(|| platform.fork_rng());
            let mut deadline = Instant::now() + add_jitter(COMPARISON_INTERVAL, rng);
            let digest = self.create_inventory().compute_digest();
            // An old card could list a gateway that was revoked since.
            self.mesh.currency().wait_until_current().await;
            if self.mesh.currency().is_current() {
                // A zone that is not linked has no gateway that could start a comparison.
                for (queue, is_linked) in std::iter::zip(&mut queues, [true, false]) {
                    self.run_round(queue, is_linked, rng).await;
                }
            }
            deadline = deadline.max(Instant::now() + CHANGE_DELAY);
            while timeout_at(deadline, changes.changed()).await.is_ok() {
                sleep(CHANGE_DELAY).await;
                if self.create_inventory().compute_digest() != digest {
                    break;
                }
            }
        }
    }

    async fn run_round(
        &self,
        queue: &mut Vec<(ZoneId, SocketAddr)>,
        is_linked: bool,
        rng: &mut StdRng,
    ) {
        if queue.is_empty() {
            for (id, zone) in self.list_zones() {
                if id != self.get_local_zone_id() && zone.is_linked == is_linked {
                    queue.extend(zone.gateways.iter().map(|gateway| (id, gateway.address)));
                }
            }
            queue.shuffle(rng);
        }
        for _ in 0..if is_linked { MAX_ATTEMPT_COUNT } else { 1 } {
            let Some((zone, address)) = queue.pop() else {
                return;
            };
            if let Some(peer) = self.identify_gateway(zone, address).await {
                match timeout(CALL_TIMEOUT, self.exchange_entries(peer)).await {
                    Ok(Ok(())) => return,
                    result => tracing::debug!(?peer, ?result, "cannot exchange entries"),
                }
            }
        }
    }

    async fn exchange_entries(&self, peer: NodeId) -> Result<(), ChangeError> {
        let request_time = Instant::now().into_std();
        let WithAges { response, ages } = self.push_entries(peer).await?;
        if let Some(peer_inventory) = response {
            self.fetch_entries(peer, &peer_inventory).await?;
        }
        (self.mesh.currency())
            .update_freshness(|freshness| freshness.record_gateway_ages(ages, request_time));
        Ok(())
    }

    async fn fetch_entries(
        &self,
        peer: NodeId,
        peer_inventory: &SiteInventory,
    ) -> Result<(), ChangeError> {
        let mut inventory = self.create_inventory();
        while !(peer_inventory.ids.is_subset(&inventory.ids) && inventory.missing_blobs.is_empty())
        {
            let message = Message::Fetch(inventory.clone());
            let Some(change) = self.call_peer(peer, &message).await? else {
                break;
            };
            self.store_change(change).await?;
            let previous = std::mem::replace(&mut inventory, self.create_inventory());
            if previous == inventory {
                break;
            }
        }
        Ok(())
    }

    /// Sends `peer`, which the directory admits, what it lacks. Returns its inventory, unless that
    /// was equal.
    pub(super) async fn push_entries(
        &self,
        peer: NodeId,
    ) -> Result<WithAges<Option<SiteInventory>>, ChangeError> {
        let message = Message::Compare(self.create_inventory().compute_digest());
        let mut comparison: WithAges<Option<SiteInventory>> =
            self.call_peer(peer, &message).await?;
        while let Some(inventory) = &mut comparison.response
            && let Some(change) = self.collect_batch(inventory).await
        {
            self.call_peer::<()>(peer, &Message::Store(change)).await?;
        }
        Ok(comparison)
    }

    pub(super) fn create_inventory(&self) -> SiteInventory {
        let log = self.mesh.log();
        let mut blobs = log.read(|register| register.list_required_blobs());
        blobs.retain(|blob| !log.has_blob(blob));
        log.read(|register| SiteInventory::new(register, &blobs))
    }

    /// Returns some of what `inventory` lacks, and adds that to it.
    pub(super) async fn collect_batch(
        &self,
        inventory: &mut SiteInventory,
    ) -> Option<EncodedChange> {
        let may_send_texts = self.may_send_texts(false).await;
        self.collect_entries(inventory, may_send_texts).await
    }

    /// Like [`Self::collect_batch`], for a caller that decides whether the peer gets texts.
    pub(super) async fn collect_entries(
        &self,
        inventory: &mut SiteInventory,
        may_send_texts: bool,
    ) -> Option<EncodedChange> {
        let log = self.mesh.log();
        let mut items = log.read(|register| {
            let has_entry = |id: &_| inventory.ids.contains(id);
            register.list_missing_entries(has_entry, |blob| inventory.missing_blobs.contains(blob))
        });
        items.retain(|(entry, _)| entry.body().key.is_site_wide());
        // The directory tells a new zone that it has the site's log.
        items.sort_by_key(|(entry, _)| matches!(entry.body().key, Key::Zone(_)));
        let (mut change, mut size_bytes) = (Change::default(), 0);
        let mut added_blobs = BTreeSet::new();
        for (entry, blob) in items {
            if size_bytes >= BATCH_BYTES {
                break;
            }
            if let Some(blob) = blob.filter(|blob| may_send_texts && !added_blobs.contains(blob))
                && let Ok(Some(bytes)) = log.read_blob_for_sync(&blob).await
            {
                size_bytes += bytes.len();
                change.blobs.push(bytes);
                added_blobs.insert(blob);
                inventory.missing_blobs.remove(&blob);
            }
            let lacks_blob = (entry.blob()).is_some_and(|blob| !added_blobs.contains(&blob));
            if lacks_blob
                && (inventory.ids.contains(&entry.id()) || self.requires_blob(&entry, inventory))
            {
                continue;
            }
            size_bytes += entry.encoded().len();
            inventory.ids.insert(entry.id());
            change.entries.push(entry);
        }
        (!change.entries.is_empty()).then(|| (&change).into())
    }

    /// Without its text, an entry that would be in effect beside those of `inventory` would only make
    /// the template unavailable. Any other passes, because a power cut may have lost its text everywhere.
    fn requires_blob(&self, entry: &Arc<Entry>, inventory: &SiteInventory) -> bool {
        let would_be_effective = |register: &Register| {
            let history = register.list_history(&entry.body().key).into_iter();
            let mut newer_entries = history.take_while(|other| *other != entry);
            !newer_entries.any(|other| inventory.ids.contains(&other.id()))
        };
        entry.is_imported() || self.mesh.log().read(would_be_effective)
    }

    /// Returns the removal of the zone of `peer`, so that its boxes stop reporting their templates
    /// as current. No gateway contacts that zone, and a removal has no text.
    pub(super) fn collect_removal(&self, peer: &NodeId) -> Option<EncodedChange> {
        let key = Key::Zone(self.state.boundary.get_peer(peer)?.zone);
        let mut entries = (self.mesh.log()).read(|register| register.list_heads(&key).to_vec());
        entries.retain(|entry| entry.body().value == Value::Removed);
        let change = Change {
            entries,
            ..Change::default()
        };
        (!change.entries.is_empty()).then(|| (&change).into())
    }

    pub(super) async fn store_change(&self, change: EncodedChange) -> Result<(), ChangeError> {
        let log = self.mesh.log();
        let change = (change.verify(&log.operator_key())).map_err(ChangeError::create_refusal)?;
        let change = change.select_site_wide_part();
        if !change.blobs.is_empty() {
            self.withhold_texts();
        }
        (log.append(&change.entries, &change.blobs).await).map_err(ChangeError::create_failure)
    }
}
