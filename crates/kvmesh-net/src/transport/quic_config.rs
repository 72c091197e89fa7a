//! The QUIC settings of each traffic class.

use std::any::Any;
use std::sync::Arc;
use std::time::{Duration, Instant};

use aws_lc_rs::hmac;
use kvmesh_core::identity::KeyPair;
use kvmesh_platform::{MAX_UDP_PAYLOAD_BYTES, SAFE_UDP_PAYLOAD_BYTES};
use quinn::congestion::{Controller, ControllerFactory};
use quinn::{AckFrequencyConfig, EndpointConfig, MtuDiscoveryConfig, Side, TransportConfig};
use quinn_proto::{HashedConnectionIdGenerator, RttEstimator};

use super::packet::TrafficClass;
use super::pool::CONNECTION_IDLE_TIMEOUT;

/// The packet kind takes one byte.
const MTU: u16 = MAX_UDP_PAYLOAD_BYTES as u16 - 1;
const INITIAL_MTU: u16 = SAFE_UDP_PAYLOAD_BYTES as u16 - 1;
/// Relative to an IPv4 header.
const IPV6_EXTRA_HEADER_BYTES: u16 = 20;
/// Three such windows fit a link's queue of 64 frames.
const BLOCK_WINDOW_BYTES: u64 = 21 * MTU as u64;
/// A full window crosses an idle building in about 0.35 s. Beyond this, it only fills a slow link's queue.
const MAX_FULL_WINDOW_ROUND_TRIP: Duration = Duration::from_millis(500);
const MIN_WINDOW_SHARE: f64 = 0.2;
const MAX_STREAMS_PER_CONNECTION: u32 = 32;
pub(super) const RECEIVE_WINDOW_BYTES: u32 = 1 << 20;
/// The unread data that a server buffers for a client whose credential it has not checked, and for
/// a block connection, whose client sends only requests.
pub(super) const REQUEST_WINDOW_BYTES: u32 = 16 << 10;

/// Both keys derive from `key_pair`, so that a restarted box resets its old connections at once.
pub(super) fn create_endpoint_config(key_pair: &KeyPair, rng_seed: [u8; 32]) -> EndpointConfig {
    let reset_key = hmac::Key::new(
        hmac::HMAC_SHA256,
        &key_pair.derive_secret("kvmesh QUIC reset key 1"),
    );
    let id_secret = key_pair.derive_secret("kvmesh QUIC connection ID key 1");
    let id_key = u64::from_le_bytes(std::array::from_fn(|index| id_secret[index]));
    let mut config = EndpointConfig::new(Arc::new(reset_key));
    config
        .cid_generator(move || Box::new(HashedConnectionIdGenerator::from_key(id_key)))
        .rng_seed(Some(rng_seed))
        .min_reset_interval(Duration::from_millis(2))
        .max_udp_payload_size(MTU)
        .expect("MTU is within QUIC's limits");
    config
}

/// Probes only Ethernet's MTU, because a search would double the packets of a new connection.
fn create_mtu_discovery_config(is_ipv6: bool) -> MtuDiscoveryConfig {
    let upper_bound = MTU - u16::from(is_ipv6) * IPV6_EXTRA_HEADER_BYTES;
    let mut config = MtuDiscoveryConfig::default();
    config
        .upper_bound(upper_bound)
        .minimum_change(upper_bound - INITIAL_MTU)
        // Bursts of radio loss also look like a black hole.
        .black_hole_cooldown(Duration::ZERO);
    config
}

pub(super) fn create_transport_config(
    class: TrafficClass,
    side: Side,
    is_ipv6: bool,
) -> TransportConfig {
    let idle_timeout =
        (CONNECTION_IDLE_TIMEOUT.try_into()).expect("the timeout is within QUIC's limit");
    let sends_only_requests = (class, side) == (TrafficClass::Block, Side::Client);
    let mut config = TransportConfig::default();
    config
        .max_idle_timeout(Some(idle_timeout))
        .keep_alive_interval(None)
        .mtu_discovery_config((!sends_only_requests).then(|| create_mtu_discovery_config(is_ipv6)))
        .initial_mtu(INITIAL_MTU)
        .min_mtu(INITIAL_MTU)
        .initial_rtt(Duration::from_millis(50))
        .max_concurrent_bidi_streams(MAX_STREAMS_PER_CONNECTION.into())
        .max_concurrent_uni_streams(MAX_STREAMS_PER_CONNECTION.into())
        .stream_receive_window((512u32 << 10).into())
        .receive_window(RECEIVE_WINDOW_BYTES.into())
        // Datagrams are only stall probes, which nothing reads.
        .datagram_receive_buffer_size(Some(256))
        .datagram_send_buffer_size(256);
    match class {
        // Nothing caps the number of control streams, so they keep Cubic, which backs off. The
        // send window bounds the queue that one connection can build.
        TrafficClass::Control => config.send_window(32 << 10),
        TrafficClass::Block => {
            let mut ack_frequency = AckFrequencyConfig::default();
            // On a long path every ACK costs airtime on each hop, so a loss triggers no extra one.
            ack_frequency
                .ack_eliciting_threshold(9u32.into())
                .reordering_threshold(0u32.into())
                .max_ack_delay(Some(Duration::from_millis(60)));
            // The buffer keeps the window full while lost packets await their retransmission.
            config
                .send_window(192 << 10)
                .ack_frequency_config(Some(ack_frequency))
                .congestion_controller_factory(Arc::new(BlockWindow::FULL))
        }
    };
    config
}

/// Radio loss is not congestion, so the window ignores it, and shrinks only with the round trip.
#[derive(Clone)]
struct BlockWindow {
    window_bytes: u64,
}

impl BlockWindow {
    const FULL: Self = Self {
        window_bytes: BLOCK_WINDOW_BYTES,
    };
}

impl ControllerFactory for BlockWindow {
    fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> {
        Box::new(Self::FULL)
    }
}

impl Controller for BlockWindow {
    fn on_congestion_event(&mut self, _: Instant, _: Instant, _: bool, _: u64) {}

    fn on_mtu_update(&mut self, _: u16) {}

    fn on_ack(&mut self, _: Instant, _: Instant, _: u64, _: bool, round_trip: &RttEstimator) {
        let ratio = MAX_FULL_WINDOW_ROUND_TRIP.div_duration_f64(round_trip.get());
        let share = ratio.powi(2).clamp(MIN_WINDOW_SHARE, 1.0);
        self.window_bytes = (BLOCK_WINDOW_BYTES as f64 * share) as u64;
    }

    fn window(&self) -> u64 {
        self.window_bytes
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        BLOCK_WINDOW_BYTES
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}
