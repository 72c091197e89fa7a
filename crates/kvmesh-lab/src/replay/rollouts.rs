//! Starts a workload's rollout, and restarts each node with another model in its turn.

use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use tokio::time::{sleep, timeout_at};

use super::{Phase, Task};
use crate::workload::{Fault, FaultAction, RolloutEvent};

impl<'a> Phase<'a> {
    pub(super) fn start_rollout(self, line: usize, event: &'a RolloutEvent) -> Task<'a> {
        let record = self.add_timestamp(event.clone());
        self.replay.evidence.borrow_mut().rollouts.push(record);
        Box::pin(async move {
            self.cluster.start_rollout(event).await?;
            if let Some(load_time) = event.load_time_s.map(Duration::from_secs_f64) {
                let nodes = 0..self.replay.workload.scenario.node_count;
                try_join_all(nodes.map(|node| self.switch_node(line, node, load_time))).await?;
            }
            Ok(())
        })
    }

    async fn switch_node(self, line: usize, node: usize, load_time: Duration) -> Result<()> {
        let end_time = self.get_instant(self.replay.workload.scenario.duration_s);
        let Ok(result) = timeout_at(end_time, self.cluster.wait_for_turn(node)).await else {
            return Ok(());
        };
        result?;
        let apply_fault = |action| {
            let nodes = vec![node];
            self.start_fault(line, &Fault { action, nodes })
        };
        apply_fault(FaultAction::Kill).await?;
        apply_fault(FaultAction::ChangeModel).await?;
        sleep(load_time).await;
        apply_fault(FaultAction::Start).await?;
        self.cluster.report_switch(node, load_time).await
    }
}
