//! Downloads the templates that the peers of one check list, each from few of them.

use std::collections::BTreeMap;
use std::time::Duration;

use kvmesh_control::freshness::POLL_INTERVAL;
use kvmesh_control::protocol::{Announcement, ListResponse, Request, WITHHELD_SIZE_BYTES};
use kvmesh_core::identity::NodeId;
use kvmesh_records::RecordId;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::calls::RetryPolicy;
use super::handle::Mesh;

/// How long one stalled holder keeps the box from downloading the same template from another.
const LOCK_TIMEOUT: Duration = Duration::from_secs(5);
/// Per record. Every stale peer lists the same outdated version, which this box does not store.
const MAX_DOWNLOAD_COUNT: usize = 2;

pub struct TemplateDownloader {
    policy: RetryPolicy,
    /// For distant holders, and for neighbors, which need not wait for those.
    locks: [tokio::sync::Mutex<()>; 2],
    download_counts: Mutex<BTreeMap<RecordId, usize>>,
}

impl TemplateDownloader {
    pub fn new(policy: RetryPolicy) -> Self {
        Self {
            policy: policy.with_urgency(true),
            locks: Default::default(),
            download_counts: Mutex::default(),
        }
    }

    /// Downloads the missing records of `page` and of the later pages. Returns `None` if `peer` fails.
    pub async fn download_pages(
        &self,
        mesh: &Mesh,
        peer: NodeId,
        mut page: ListResponse,
    ) -> Option<()> {
        let first_id = page.announcements.first().map(|item| item.id);
        let is_complete = || mesh.lock_state().lists_all_changes(peer, first_id);
        // Without the revocations of `peer`, this box would push its records to revoked boxes.
        if !is_complete()
            && (page.announcements.iter()).any(|item| mesh.lock_state().needs_record(&item.id))
        {
            mesh.fetch_small_revocations(peer, self.policy).await?;
        }
        loop {
            if mesh.lock_state().lacks_withheld_template(&page) {
                mesh.lock_state().freshness.newer_peers.insert(peer);
                return None;
            }
            (page.announcements).retain(|item| item.size_bytes != WITHHELD_SIZE_BYTES);
            mesh.watch_announcements(peer, &page.announcements);
            for announcement in page.announcements {
                self.download_record(mesh, peer, announcement).await?;
            }
            let cursor @ Some(_) = page.next_cursor else {
                break;
            };
            page = (mesh.call_peer(peer, &Request::ListTemplates { cursor }, self.policy)).await?;
        }
        mesh.lock_state().freshness.newer_peers.remove(&peer);
        if !is_complete() {
            mesh.sync_with_peer(peer, RetryPolicy::NORMAL).await?;
        }
        Some(())
    }

    async fn download_record(
        &self,
        mesh: &Mesh,
        peer: NodeId,
        announcement: Announcement,
    ) -> Option<()> {
        let id = announcement.id;
        let is_missing = || {
            self.download_counts.lock().get(&id) < Some(&MAX_DOWNLOAD_COUNT)
                && mesh.lock_state().lacks_change(peer, id)
        };
        let wait_until_present = async {
            while is_missing() {
                sleep(POLL_INTERVAL).await;
            }
        };
        let download = async {
            let is_neighbor = (mesh.lock_state().link_table.nearby_peers()).contains(&peer);
            let _guard = loop {
                let guard =
                    timeout(LOCK_TIMEOUT, self.locks[usize::from(is_neighbor)].lock()).await;
                if guard.is_ok() || !mesh.lock_state().freshness.is_download_progressing() {
                    break guard;
                }
            };
            if is_missing() {
                mesh.lock_state().freshness.newer_peers.insert(peer);
                mesh.download_urgently(peer, announcement, self.policy)
                    .await?;
                *self.download_counts.lock().entry(id).or_default() += 1;
            }
            Some(())
        };
        tokio::select! {
            biased;
            () = wait_until_present => Some(()),
            result = download => result,
        }
    }
}
