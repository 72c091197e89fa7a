//! Records control packets over time and by service.

use std::time::Duration;

use tokio::time::{Instant, timeout};

use super::Phase;
use crate::cluster::ServicePackets;
use crate::evidence::ControlInterval;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(5);

impl Phase<'_> {
    /// Adds to `control_intervals` while `future` runs. Returns its output, and the packets of that time.
    pub(super) async fn record_control_traffic<T>(
        self,
        future: impl Future<Output = T>,
    ) -> (T, Option<ServicePackets>) {
        let start_counts = self.cluster.count_service_packets().unwrap_or_default();
        let mut future = std::pin::pin!(future);
        let output = loop {
            let (start_time, start_count) = (Instant::now(), self.cluster.count_control_packets());
            let result = timeout(SAMPLE_INTERVAL, &mut future).await;
            let interval = self.add_timestamp(ControlInterval {
                duration_s: start_time.elapsed().as_secs_f64(),
                packet_count: self.cluster.count_control_packets() - start_count,
            });
            if interval.value.packet_count > 0 {
                self.replay
                    .evidence
                    .borrow_mut()
                    .control_intervals
                    .push(interval);
            }
            if let Ok(output) = result {
                break output;
            }
        };
        let mut counts = self.cluster.count_service_packets();
        for (name, count) in counts.iter_mut().flatten() {
            *count -= start_counts.get(name).unwrap_or(&0);
        }
        (output, counts)
    }
}
