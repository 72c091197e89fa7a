//! The peak and the composition of the control traffic, history included.
//!
//! Control traffic is all that is not a block transfer. In the counts by message type, `streams` covers
//! all control streams, and `other` covers pings, identification, handshakes without a message, second
//! fragments and repeated copies. With real processes, it covers everything.

use std::collections::BTreeMap;

use serde::Serialize;

use crate::evidence::{
    CONTROL_WINDOW_S, CONTROL_WINDOW_TOLERANCE_S, ControlInterval, Evidence, Timed,
};
use crate::links::{MessageTraffic, MessageTypes, TrafficCounters};

#[derive(Debug, Serialize)]
pub struct ControlTraffic {
    /// The largest share of the measured period for which any one radio waited for control frames.
    /// Such frames can overlap, so it can exceed 1.
    pub busiest_domain_control_share: f64,
    /// The same for the worst five minutes after the mesh has formed.
    pub max_five_minute_control_share: f64,
    /// In any five minutes after the mesh has formed.
    pub max_control_packets_per_s: f64,
    /// When those five minutes ended.
    pub max_control_window_end_s: f64,
    pub history_control_packets: BTreeMap<String, u64>,
    pub measured_control_packets: BTreeMap<String, u64>,
    /// Summed over all hops.
    pub history_control_airtime_s: BTreeMap<String, f64>,
    pub measured_control_airtime_s: BTreeMap<String, f64>,
}

impl ControlTraffic {
    /// `start` and `end` are the counts at the ends of the measured period.
    pub(super) fn new(
        evidence: &Evidence,
        start: &Timed<TrafficCounters>,
        end: &Timed<TrafficCounters>,
    ) -> Self {
        let (end_s, packets_per_s) = iterate_window_rates(&evidence.control_intervals)
            .max_by(|left, right| left.1.total_cmp(&right.1))
            .unwrap_or_default();
        let airtimes_s = std::iter::zip(&start.value.nodes, &end.value.nodes)
            .map(|(start, end)| end.control_airtime_s - start.control_airtime_s);
        let window_airtimes_s = evidence
            .control_intervals
            .iter()
            .map(|interval| interval.value.window_airtime_s);
        let history = &evidence.history_message_types;
        let measured = &evidence.measured_message_types;
        Self {
            busiest_domain_control_share: airtimes_s.fold(0.0, f64::max)
                / (end.time_s - start.time_s),
            max_five_minute_control_share: window_airtimes_s.fold(0.0, f64::max) / CONTROL_WINDOW_S,
            max_control_packets_per_s: packets_per_s,
            max_control_window_end_s: end_s,
            history_control_packets: select_field(history, |traffic| traffic.packets),
            measured_control_packets: select_field(measured, |traffic| traffic.packets),
            history_control_airtime_s: select_field(history, |traffic| traffic.airtime_s),
            measured_control_airtime_s: select_field(measured, |traffic| traffic.airtime_s),
        }
    }
}

fn select_field<T>(
    types: &MessageTypes,
    get_field: fn(&MessageTraffic) -> T,
) -> BTreeMap<String, T> {
    types
        .iter()
        .map(|(name, traffic)| (name.clone(), get_field(traffic)))
        .collect()
}

/// Yields the end of each interval, with the packets per second of the five minutes before it.
pub(super) fn iterate_window_rates(
    intervals: &[Timed<ControlInterval>],
) -> impl Iterator<Item = (f64, f64)> {
    intervals.iter().enumerate().map(|(index, last)| {
        let start_s = last.time_s - CONTROL_WINDOW_S - CONTROL_WINDOW_TOLERANCE_S;
        let packet_count: u64 = (intervals[..=index].iter().rev())
            .take_while(|interval| interval.time_s - interval.value.duration_s >= start_s)
            .map(|interval| interval.value.packet_count)
            .sum();
        (last.time_s, packet_count as f64 / CONTROL_WINDOW_S)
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
                window_airtime_s: 0.0,
            },
        });
    let rates: Vec<_> = iterate_window_rates(&intervals).collect();
    assert_eq!(rates, [(-200.0, 10.0), (95.0, 12.0), (100.0, 3.0)]);
}
