//! A simulated cluster with the faults that the workload format cannot express.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use async_trait::async_trait;
use bytes::Bytes;
use kvmesh_core::trace::Event;
use kvmesh_platform::Disk;
use kvmesh_sim::{DeliveryFaults, DiskFaults};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::{Instant, timeout};

use super::publications::PublicationLog;
use crate::cluster::{
    Answer, ChatRequest, Cluster, ClusterSettings, ModelVariant, TrafficCounters,
};
use crate::simulation::SimulatedCluster;
use crate::workload::{LinkFault, Publication};

const PUBLICATION_TIMEOUT: Duration = Duration::from_secs(60);
/// The directories that are emptied, or return to an earlier state, on the node with an old disk.
const RESTORED_PREFIXES: [&str; 2] = ["records/", "state/"];

pub struct FaultyCluster {
    inner: SimulatedCluster,
    node_count: usize,
    ignores_sync: bool,
    rng: RefCell<StdRng>,
    /// One node only: a publication is confirmed by three disks, which must not all be lost.
    old_disk_node: usize,
    old_disk_files: Vec<(String, Bytes)>,
    publications: RefCell<PublicationLog>,
    record_failures: RefCell<Vec<String>>,
}

impl FaultyCluster {
    pub async fn start(settings: &ClusterSettings, ignores_sync: bool) -> Result<Self> {
        let inner = SimulatedCluster::start(settings, true).await?;
        let node_count = settings.scenario.node_count;
        let mut rng = StdRng::from_seed(settings.derive_seed("fuzz"));
        if rng.random() {
            inner.network().set_delivery_faults(DeliveryFaults {
                duplicate_share: rng.random_range(0.0..0.1),
                reorder_share: rng.random_range(0.0..0.05),
                max_delay: Duration::from_secs_f64(10f64.powf(rng.random_range(-2.0..0.7))),
            });
        }
        let old_disk_node = rng.random_range(0..node_count);
        let disk = inner.network().get_disk(old_disk_node);
        let paths = RESTORED_PREFIXES
            .iter()
            .flat_map(|prefix| disk.list_paths(prefix));
        let cluster = Self {
            old_disk_files: paths
                .filter_map(|path| Some((path.clone(), disk.get_file(&path)?)))
                .collect(),
            inner,
            node_count,
            ignores_sync,
            rng: RefCell::new(rng),
            old_disk_node,
            publications: RefCell::default(),
            record_failures: RefCell::default(),
        };
        for node in 0..node_count {
            cluster
                .inner
                .network()
                .get_disk(node)
                .set_faults(cluster.draw_disk_faults());
        }
        Ok(cluster)
    }

    /// Describes the confirmed publications that a node lacked when the measurement ended.
    pub fn take_record_failures(&self) -> Vec<String> {
        self.record_failures.take()
    }

    fn draw_disk_faults(&self) -> DiskFaults {
        let mut rng = self.rng.borrow_mut();
        // Slow flash widens the window in which a power loss finds unsynced writes.
        let max_latency_ms = if rng.random_bool(0.25) { 200 } else { 10 };
        let mut faults = DiskFaults {
            latency: Duration::from_millis(rng.random_range(0..max_latency_ms)),
            ignores_sync: self.ignores_sync,
            ..DiskFaults::default()
        };
        match rng.random_range(0..20) {
            0 => faults.write_error_share = 1.0,
            1 | 2 => faults.write_error_share = rng.random_range(0.0..0.3),
            3 | 4 => faults.read_error_share = rng.random_range(0.0..0.3),
            5 => faults.capacity_bytes = Some(rng.random_range(0..100_000)),
            _ => {}
        }
        faults
    }
}

#[async_trait(?Send)]
impl Cluster for FaultyCluster {
    async fn send_prompt(&self, node: usize, request: &ChatRequest) -> Result<Answer> {
        self.inner.send_prompt(node, request).await
    }

    /// A publication may fail under faults. It may then take effect or not.
    async fn publish_template(&self, publication: &Publication) -> Result<()> {
        let index = self.publications.borrow_mut().record_start(publication);
        let result = timeout(
            PUBLICATION_TIMEOUT,
            self.inner.publish_template(publication),
        )
        .await;
        if let Ok(Ok(())) = result {
            self.publications.borrow_mut().record_confirmation(index);
        }
        Ok(())
    }

    async fn stop_node(&self, node: usize, is_power_off: bool) -> Result<()> {
        self.inner.stop_node(node, is_power_off).await
    }

    async fn start_node(&self, node: usize, variant: ModelVariant) -> Result<()> {
        let disk = self.inner.network().get_disk(node);
        if node == self.old_disk_node && self.rng.borrow_mut().random() {
            RESTORED_PREFIXES
                .iter()
                .for_each(|prefix| disk.delete_files(prefix));
            let is_empty = self.rng.borrow_mut().random_bool(0.25);
            for (path, content) in self.old_disk_files.iter().filter(|_| !is_empty) {
                disk.set_file(path, content.clone());
            }
        }
        // A box that cannot read its identity rightly refuses to start.
        let faults = self.draw_disk_faults();
        disk.set_faults(DiskFaults {
            read_error_share: 0.0,
            ..faults
        });
        self.inner.start_node(node, variant).await?;
        disk.set_faults(faults);
        Ok(())
    }

    fn set_paused(&self, node: usize, is_paused: bool) -> Result<()> {
        self.inner.set_paused(node, is_paused)
    }

    fn apply_link_fault(&self, fault: LinkFault, nodes: &[usize]) {
        if fault == LinkFault::Partition && self.rng.borrow_mut().random() {
            let inverts_sides: bool = self.rng.borrow_mut().random();
            let senders = (0..self.node_count).filter(|node| nodes.contains(node) != inverts_sides);
            self.inner
                .network()
                .apply_fault(&kvmesh_sim::LinkFault::OneWayPartition(senders.collect()));
        } else {
            self.inner.apply_link_fault(fault, nodes);
        }
    }

    fn get_disk(&self, node: usize) -> Arc<dyn Disk> {
        self.inner.get_disk(node)
    }

    fn get_traffic(&self) -> TrafficCounters {
        self.inner.get_traffic()
    }

    fn take_trace_events(&self, node: usize) -> Result<Vec<(Instant, Event)>> {
        self.inner.take_trace_events(node)
    }

    fn end_history(&self) {
        self.inner.end_history();
    }

    fn end_measurement(&self) {
        let list_templates = |node| {
            Some((
                node,
                self.inner
                    .get_node(node)
                    .ok()?
                    .mesh()?
                    .get_published_templates(),
            ))
        };
        let templates: Vec<_> = (0..self.node_count).filter_map(list_templates).collect();
        self.record_failures.replace(
            self.publications
                .borrow()
                .find_lost_publications(&templates),
        );
    }
}
