//! Transfers another zone's snapshot as its difference from the last one. A command reads several
//! of each zone, and all cross the radio links between its box and a gateway.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use kvmesh_core::codec::{decode, encode};
use kvmesh_core::digest::Digest;
use kvmesh_core::identity::NodeId;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::Gateway;
use crate::operator::{ChangeError, Request, Response, Route};

/// One bit of a `u64` each. Their digests fit one packet with the request.
const BUCKET_COUNT: usize = 64;
/// Exceeds the time between two commands of an import.
const CACHE_LIFETIME: Duration = Duration::from_secs(600);
/// Covers both gateways of nine zones of 500 boxes.
const MAX_CACHED_BYTES: usize = 6 << 20;

/// By gateway, with the time of its last use: an encoded [`Response::Snapshot`].
pub(super) type SnapshotCache = BTreeMap<NodeId, (Instant, Bytes)>;

#[derive(Debug, Serialize, Deserialize)]
pub struct SnapshotDigests {
    members_view: Digest,
    buckets: Vec<[u8; 8]>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct SnapshotChanges {
    changed_buckets: u64,
    /// An encoded [`Response::Snapshot`] with only the entries of those, and with an empty member
    /// list if that is unchanged.
    snapshot: Bytes,
}

fn get_parts(snapshot: &mut Response) -> Option<(&mut Bytes, &mut Vec<Bytes>)> {
    match snapshot {
        Response::Snapshot {
            members_view,
            entries,
            ..
        } => Some((members_view, entries)),
        _ => None,
    }
}

fn get_bucket_index(hash: &Digest) -> usize {
    usize::from(hash.0[0]) % BUCKET_COUNT
}

fn is_in_buckets(entry: &[u8], buckets: u64) -> bool {
    buckets >> get_bucket_index(&Digest::compute(entry)) & 1 == 1
}

impl SnapshotDigests {
    fn compute(members_view: &[u8], entries: &[Bytes]) -> Self {
        let mut hashes = Vec::from_iter(entries.iter().map(|entry| Digest::compute(entry)));
        hashes.sort();
        let mut hashers = vec![blake3::Hasher::new(); BUCKET_COUNT];
        for hash in hashes {
            hashers[get_bucket_index(&hash)].update(&hash.0);
        }
        let finalize = |hasher: &blake3::Hasher| {
            *(hasher.finalize().as_bytes().first_chunk()).expect("a digest has 32 bytes")
        };
        Self {
            members_view: Digest::compute(members_view),
            buckets: hashers.iter().map(finalize).collect(),
        }
    }

    /// Returns what `snapshot` has beyond the one with these digests.
    pub(crate) fn select_changes(&self, mut snapshot: Response) -> SnapshotChanges {
        let mut changed_buckets = 0;
        if let Some((members_view, entries)) = get_parts(&mut snapshot) {
            let current = Self::compute(members_view, entries);
            if current.members_view == self.members_view {
                members_view.clear();
            }
            for (index, digest) in current.buckets.iter().enumerate() {
                changed_buckets |= u64::from(self.buckets.get(index) != Some(digest)) << index;
            }
            entries.retain(|entry| is_in_buckets(entry, changed_buckets));
        }
        SnapshotChanges {
            changed_buckets,
            snapshot: encode(&snapshot).into(),
        }
    }
}

impl SnapshotChanges {
    fn apply(&self, old_view: &Bytes, old_entries: &[Bytes]) -> Option<Response> {
        let mut snapshot = decode(&self.snapshot).ok()?;
        let (members_view, entries) = get_parts(&mut snapshot)?;
        if members_view.is_empty() {
            *members_view = old_view.clone();
        }
        let is_unchanged = |entry: &&Bytes| !is_in_buckets(entry, self.changed_buckets);
        entries.extend(old_entries.iter().filter(is_unchanged).cloned());
        Some(snapshot)
    }
}

impl Gateway {
    /// Like [`Self::forward_request`], for the request of a command at this box.
    pub(crate) async fn forward_command(
        &self,
        route: Route,
        request: Bytes,
    ) -> Result<Response, ChangeError> {
        if !matches!(decode(&request), Ok(Request::GetSnapshot)) {
            return self.forward_request(route, request).await;
        }
        let snapshot = match self.fetch_snapshot_changes(route).await {
            Some(snapshot) => snapshot,
            None => self.forward_request(route, request).await?,
        };
        let mut cache = self.state.snapshots.lock();
        cache.insert(route.gateway_id, (Instant::now(), encode(&snapshot).into()));
        let size_bytes: usize = cache.values().map(|(_, bytes)| bytes.len()).sum();
        if size_bytes > MAX_CACHED_BYTES {
            cache.remove(&route.gateway_id);
        }
        self.state.snapshot_arrival.notify_one();
        Ok(snapshot)
    }

    /// Returns `None` without an earlier snapshot, or if a box of 0.8.0 is on `route`.
    async fn fetch_snapshot_changes(&self, route: Route) -> Option<Response> {
        let (_, encoded) = self.state.snapshots.lock().get(&route.gateway_id)?.clone();
        let mut snapshot = decode(&encoded).ok()?;
        let (members_view, entries) = get_parts(&mut snapshot)?;
        let request = Request::GetSnapshotChanges(SnapshotDigests::compute(members_view, entries));
        match self.forward_request(route, encode(&request).into()).await {
            Ok(Response::SnapshotChanges(changes)) => changes.apply(members_view, entries),
            _ => {
                self.state.snapshots.lock().remove(&route.gateway_id);
                None
            }
        }
    }

    pub(super) async fn expire_snapshots(self) {
        loop {
            self.state.snapshot_arrival.notified().await;
            sleep(CACHE_LIFETIME).await;
            (self.state.snapshots.lock()).retain(|_, (time, _)| time.elapsed() < CACHE_LIFETIME);
        }
    }
}

#[test]
fn changes_are_small_and_reproduce_added_and_removed_entries() {
    let create_snapshot = |members_view: &'static [u8], numbers: std::ops::Range<u16>| {
        let create_entry = |number: u16| number.to_le_bytes().repeat(100).into();
        Response::Snapshot {
            operator: kvmesh_core::identity::PublicKey([0; 32]),
            zone: kvmesh_log::ZoneId::FIRST,
            join_addresses: Vec::new(),
            members_view: members_view.into(),
            entries: numbers.map(create_entry).collect(),
            missing_blobs: Vec::new(),
        }
    };
    let mut old_snapshot = create_snapshot(&[1; 50_000], 0..400);
    let (old_view, old_entries) = get_parts(&mut old_snapshot).unwrap();
    let digests = SnapshotDigests::compute(old_view, old_entries);
    let cases: [(&[u8], _); 3] = [(&[1; 50_000], 1..401), (&[2], 0..400), (&[1; 50_000], 0..0)];
    for (members_view, numbers) in cases {
        let changes = digests.select_changes(create_snapshot(members_view, numbers.clone()));
        assert!(changes.snapshot.len() < 5000);
        let actual = changes.apply(old_view, old_entries).unwrap();
        let [actual, expected] =
            [actual, create_snapshot(members_view, numbers)].map(|mut snapshot| {
                get_parts(&mut snapshot).unwrap().1.sort();
                encode(&snapshot)
            });
        assert!(actual == expected);
    }
}
