//! Applies a workload's fault actions.

use anyhow::{Context, Result};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio_util::sync::CancellationToken;

use super::{Phase, Task, disk};
use crate::evidence::{CorruptedFile, DiskListing, Timed};
use crate::workload::{EventKind, Fault, FaultAction};

impl<'a> Phase<'a> {
    /// Changes the nodes' states at once, and returns the task that carries the fault out.
    pub(super) fn start_fault(self, line: usize, fault: &Fault) -> Task<'a> {
        self.record_fault(fault.clone());
        if let FaultAction::Link(link_fault) = fault.action {
            self.cluster.apply_link_fault(link_fault, &fault.nodes);
        }
        let start_for_node = |&node| self.start_node_fault(line, node, fault.action);
        let tasks: Vec<_> = fault.nodes.iter().filter_map(start_for_node).collect();
        Box::pin(async { try_join_all(tasks).await.map(drop) })
    }

    /// Returns `None` if the action leaves the node's process and disk unchanged.
    fn start_node_fault(self, line: usize, node: usize, action: FaultAction) -> Option<Task<'a>> {
        let state = &mut self.replay.nodes.borrow_mut()[node];
        match action {
            FaultAction::Kill | FaultAction::PowerOff => {
                (state.is_stopped, state.is_paused) = (true, false);
                state.is_powered_off |= action == FaultAction::PowerOff;
            }
            FaultAction::Start if state.is_stopped => {
                (state.is_stopped, state.is_powered_off) = (false, false)
            }
            FaultAction::Pause | FaultAction::Resume if !state.is_stopped => {
                state.is_paused = action == FaultAction::Pause;
            }
            FaultAction::ChangeModel => state.variant.model_version = 1,
            FaultAction::ChangeTokenizer => state.variant.tokenizer_version = 1,
            FaultAction::Wipe | FaultAction::Corrupt => {}
            _ => return None,
        }
        if state.is_stopped || state.is_paused {
            state.outage.cancel();
        } else if state.outage.is_cancelled() {
            state.outage = CancellationToken::new();
        }
        let (variant, fault_lock) = (state.variant, state.fault_lock.clone());
        // Locking before the first poll keeps a prompt that is due at the same time behind the fault.
        let guard = fault_lock.clone().try_lock_owned();
        Some(Box::pin(async move {
            let _guard = match guard {
                Ok(guard) => guard,
                Err(_) => fault_lock.lock_owned().await,
            };
            let result = match action {
                FaultAction::Kill | FaultAction::PowerOff => {
                    self.cluster
                        .stop_node(node, action == FaultAction::PowerOff)
                        .await?;
                    self.record_disk_listing(node).await
                }
                FaultAction::Start => self.cluster.start_node(node, variant).await,
                FaultAction::Pause => self.cluster.set_paused(node, true),
                FaultAction::Resume => self.cluster.set_paused(node, false),
                FaultAction::Wipe => disk::wipe_cache(&*self.cluster.get_disk(node)).await,
                FaultAction::Corrupt => self.corrupt_node(line, node).await,
                _ => Ok(()),
            };
            result.with_context(|| format!("{action:?} of node {node}"))
        }))
    }

    async fn corrupt_node(self, line: usize, node: usize) -> Result<()> {
        let seed =
            self.replay.workload.scenario.seed ^ ((line as u64) << 32) ^ ((node as u64) << 16);
        let time_s = self.get_time_s();
        let files =
            disk::corrupt_blocks(&*self.cluster.get_disk(node), StdRng::seed_from_u64(seed))
                .await?;
        let records = files.into_iter().map(|file| Timed {
            time_s,
            value: CorruptedFile { node, file },
        });
        self.replay
            .evidence
            .borrow_mut()
            .corrupted_files
            .extend(records);
        Ok(())
    }

    pub(super) async fn record_disk_listing(self, node: usize) -> Result<()> {
        let time_s = self.get_time_s();
        let files = disk::inspect_blocks(&*self.cluster.get_disk(node)).await?;
        let listing = DiskListing {
            node,
            time_s,
            files,
        };
        self.replay
            .evidence
            .borrow_mut()
            .disk_listings
            .push(listing);
        Ok(())
    }

    fn record_fault(self, fault: Fault) {
        let record = self.add_timestamp(fault);
        self.replay.evidence.borrow_mut().faults.push(record);
    }

    fn select_nodes(self, predicate: impl Fn(&super::NodeState) -> bool) -> Vec<usize> {
        let states = self.replay.nodes.borrow();
        (0..states.len())
            .filter(|&node| predicate(&states[node]))
            .collect()
    }

    /// The checker sees a change of cluster as a power cut of every running node.
    pub(super) fn record_power_cut(self) {
        let nodes = self.select_nodes(|state| !state.is_stopped);
        self.record_fault(Fault {
            action: FaultAction::PowerOff,
            nodes,
        });
    }

    /// Starts the nodes that ran at the end of the history, and repeats the faults still in effect.
    pub(super) async fn restore_faults(self) -> Result<()> {
        for event in self.replay.workload.split_history().0 {
            if let EventKind::Fault(Fault {
                action: FaultAction::Link(link_fault),
                nodes,
            }) = &event.kind
            {
                self.cluster.apply_link_fault(*link_fault, nodes);
            }
        }
        for node in self.select_nodes(|state| state.is_powered_off) {
            self.cluster.stop_node(node, true).await?;
        }
        let nodes = self.select_nodes(|state| !state.is_stopped);
        let start_node = async |node: usize| {
            // The checker attributes events before this record to the previous process.
            self.record_fault(Fault {
                action: FaultAction::Start,
                nodes: vec![node],
            });
            let variant = self.replay.nodes.borrow()[node].variant;
            self.cluster.start_node(node, variant).await
        };
        // A box has a CPU of its own. Processes that share one while they start miss deadlines.
        let cpu_count = std::thread::available_parallelism()?.get();
        (stream::iter(nodes).map(Ok))
            .try_for_each_concurrent(cpu_count, start_node)
            .await?;
        let nodes = self.select_nodes(|state| state.is_paused);
        for &node in &nodes {
            self.cluster.set_paused(node, true)?;
        }
        if !nodes.is_empty() {
            self.record_fault(Fault {
                action: FaultAction::Pause,
                nodes,
            });
        }
        Ok(())
    }
}
