//! The peak and the composition of the control traffic, history included.
//!
//! Control traffic is all that is not a block transfer. In the counts by service, `streams` covers
//! all control streams, and `other` covers pings, identification, handshakes without a message, and
//! repeated copies.

use serde::Serialize;

use crate::cluster::ServicePackets;
use crate::evidence::{ControlInterval, Evidence, Timed};

const WINDOW_S: f64 = 300.0;
/// Keeps an interval in a window despite rounding errors and a real timer's delays.
const WINDOW_TOLERANCE_S: f64 = 0.5;

#[derive(Debug, Serialize)]
pub struct ControlTraffic {
    /// In any five minutes after the mesh has formed.
    pub max_control_packets_per_s: f64,
    /// When those five minutes ended.
    pub max_control_window_end_s: f64,
    pub history_control_packets: Option<ServicePackets>,
    /// `None` with real processes.
    pub measured_control_packets: Option<ServicePackets>,
}

impl ControlTraffic {
    pub(super) fn new(evidence: &Evidence) -> Self {
        let (end_s, packets_per_s) = iterate_window_rates(&evidence.control_intervals)
            .max_by(|left, right| left.1.total_cmp(&right.1))
            .unwrap_or_default();
        Self {
            max_control_packets_per_s: packets_per_s,
            max_control_window_end_s: end_s,
            history_control_packets: evidence.history_service_packets.clone(),
            measured_control_packets: evidence.measured_service_packets.clone(),
        }
    }
}

/// Yields the end of each interval, with the packets per second of the five minutes before it.
pub(super) fn iterate_window_rates(
    intervals: &[Timed<ControlInterval>],
) -> impl Iterator<Item = (f64, f64)> {
    intervals.iter().enumerate().map(|(index, last)| {
        let start_s = last.time_s - WINDOW_S - WINDOW_TOLERANCE_S;
        let packet_count: u64 = (intervals[..=index].iter().rev())
            .take_while(|interval| interval.time_s - interval.value.duration_s >= start_s)
            .map(|interval| interval.value.packet_count)
            .sum();
        (last.time_s, packet_count as f64 / WINDOW_S)
    })
}

#[test]
fn window_covers_five_minutes_across_silence_and_time_zero() {
    let intervals =
        [(-200.0, 3000), (95.0, 600), (100.0, 300)].map(|(time_s, packet_count)| Timed {
            time_s,
            value: ControlInterval {
                duration_s: 5.0,
                packet_count,
            },
        });
    let rates: Vec<_> = iterate_window_rates(&intervals).collect();
    assert_eq!(rates, [(-200.0, 10.0), (95.0, 12.0), (100.0, 3.0)]);
}
