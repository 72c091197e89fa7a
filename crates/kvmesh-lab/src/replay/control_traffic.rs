//! Records control traffic over time and by message type.

use std::collections::VecDeque;
use std::iter::zip;
use std::time::Duration;

use tokio::time::{Instant, timeout};

use super::Phase;
use crate::evidence::{CONTROL_WINDOW_S, CONTROL_WINDOW_TOLERANCE_S, ControlInterval};
use crate::links::MessageTypes;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(5);

/// The control airtime around each node in the last five minutes.
#[derive(Default)]
pub(super) struct AirtimeWindow {
    /// The duration of each interval, and its airtime by node index.
    intervals: VecDeque<(f64, Vec<f64>)>,
    /// By node index.
    totals_s: Vec<f64>,
}

impl AirtimeWindow {
    /// Returns the largest total of any node.
    fn add_interval(&mut self, duration_s: f64, airtimes_s: Vec<f64>) -> f64 {
        self.totals_s.resize(airtimes_s.len(), 0.0);
        zip(&mut self.totals_s, &airtimes_s).for_each(|(total_s, added_s)| *total_s += added_s);
        self.intervals.push_back((duration_s, airtimes_s));
        while self
            .intervals
            .iter()
            .map(|interval| interval.0)
            .sum::<f64>()
            > CONTROL_WINDOW_S + CONTROL_WINDOW_TOLERANCE_S
            && let Some((_, expired_s)) = self.intervals.pop_front()
        {
            zip(&mut self.totals_s, expired_s)
                .for_each(|(total_s, expired_s)| *total_s -= expired_s);
        }
        self.totals_s.iter().copied().fold(0.0, f64::max)
    }
}

impl Phase<'_> {
    /// Adds to `control_intervals` while `future` runs. Returns its output, and the traffic of that time.
    pub(super) async fn record_control_traffic<T>(
        self,
        future: impl Future<Output = T>,
    ) -> (T, MessageTypes) {
        let mut traffic = self.cluster.get_traffic();
        let start_types = traffic.message_types.clone();
        self.add_mean_airtime(0.0);
        let mut future = std::pin::pin!(future);
        let output = loop {
            let start_time = Instant::now();
            let result = timeout(SAMPLE_INTERVAL, &mut future).await;
            let previous = std::mem::replace(&mut traffic, self.cluster.get_traffic());
            let duration_s = start_time.elapsed().as_secs_f64();
            self.add_mean_airtime(
                traffic.compute_mean_airtime_s() - previous.compute_mean_airtime_s(),
            );
            let airtimes_s = zip(&traffic.nodes, &previous.nodes)
                .map(|(end, start)| end.control_airtime_s - start.control_airtime_s);
            let mut window = self.replay.airtime_window.borrow_mut();
            let interval = self.add_timestamp(ControlInterval {
                duration_s,
                packet_count: traffic.control_packets - previous.control_packets,
                window_airtime_s: window.add_interval(duration_s, airtimes_s.collect()),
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
        for (name, total) in &mut traffic.message_types {
            let start = start_types.get(name).copied().unwrap_or_default();
            total.packets -= start.packets;
            total.airtime_s -= start.airtime_s;
        }
        (output, traffic.message_types)
    }

    fn add_mean_airtime(self, added_s: f64) {
        let samples = &mut self.replay.evidence.borrow_mut().mean_airtime_samples;
        let total_s = samples.last().map_or(0.0, |sample| sample.value) + added_s;
        samples.push(self.add_timestamp(total_s));
    }
}

#[test]
fn window_sums_five_minutes_for_each_node_separately() {
    let mut window = AirtimeWindow::default();
    let maxima_s = [[4.0, 0.0], [0.0, 3.0], [1.0, 1.0], [0.0, 0.0], [0.0, 0.0]]
        .map(|airtimes_s| window.add_interval(100.0, airtimes_s.into()));
    assert_eq!(maxima_s, [4.0, 4.0, 5.0, 4.0, 1.0]);
}
