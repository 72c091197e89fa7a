//! The mesh emulator for real processes: the link model, driven in real time by one thread.
//!
//! A node sends to its peer's IP address at the relay's port. The relay passes the packet on to the
//! peer's own port, with the sender's IP address as its source.

mod lag;
mod socket;

use std::net::SocketAddrV4;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use kvmesh_sim::{Destination, LinkModel, get_node_ip, resolve_destination};
use parking_lot::{Mutex, MutexGuard};

use crate::cluster::ClusterSettings;
use crate::links::{
    TrafficCounters, convert_counters, convert_fault, create_link_config, get_packet_class,
};
use crate::workload::LinkFault;
use lag::LagStatistics;
use socket::RelaySocket;

/// Bounds how long the thread takes to notice a stop request.
const MAX_POLL_TIMEOUT: Duration = Duration::from_millis(50);
/// Keeps a flood of receptions from delaying deliveries.
const RECEIVE_BATCH_PACKETS: usize = 64;
const THREAD_NICENESS: i32 = -15;

struct State {
    model: LinkModel,
    lag: LagStatistics,
    overflow_count: u32,
}

struct RelayState {
    state: Mutex<State>,
    socket: RelaySocket,
    node_port: u16,
    epoch: Instant,
    is_stopping: AtomicBool,
}

/// Stops when dropped.
pub struct Relay {
    shared: Arc<RelayState>,
    port: u16,
    thread: Option<JoinHandle<()>>,
}

impl Relay {
    pub fn start(settings: &ClusterSettings) -> Result<Self> {
        let socket = RelaySocket::bind().context("cannot bind the relay's UDP socket on `lo`")?;
        let port = socket.get_port()?;
        let mut model = LinkModel::new(&create_link_config(&settings.scenario));
        model.set_mac_config(settings.mac_config);
        if let Some(config) = settings.routing.get_hwmp_config() {
            model.enable_path_discovery(config);
        }
        let shared = Arc::new(RelayState {
            state: Mutex::new(State {
                model,
                lag: LagStatistics::default(),
                overflow_count: 0,
            }),
            socket,
            node_port: settings.node_port,
            epoch: Instant::now(),
            is_stopping: AtomicBool::new(false),
        });
        let thread = std::thread::Builder::new().name("relay".into()).spawn({
            let shared = shared.clone();
            move || shared.forward_until_stopped()
        })?;
        Ok(Self {
            shared,
            port,
            thread: Some(thread),
        })
    }

    pub fn port(&self) -> u16 {
        self.port
    }

    pub fn apply_link_fault(&self, fault: LinkFault, nodes: &[usize]) {
        self.shared
            .lock_current_state()
            .model
            .apply_fault(&convert_fault(fault, nodes));
    }

    pub fn set_radio_power(&self, node: usize, is_on: bool) {
        let fault = match is_on {
            true => kvmesh_sim::LinkFault::PowerOn(vec![node]),
            false => kvmesh_sim::LinkFault::PowerOff(vec![node]),
        };
        self.shared.lock_current_state().model.apply_fault(&fault);
    }

    /// The counts since the start.
    pub fn get_traffic(&self) -> TrafficCounters {
        let counters = self.shared.lock_current_state().model.get_counters();
        convert_counters(&counters)
    }

    /// Fails if the relay fell behind real time since the previous call.
    pub fn check_lag(&self) -> Result<()> {
        let is_running = self
            .thread
            .as_ref()
            .is_some_and(|thread| !thread.is_finished());
        ensure!(is_running, "the emulator's thread has panicked");
        let lag = std::mem::take(&mut self.shared.state.lock().lag);
        ensure!(
            !lag.has_fallen_behind(),
            "the emulator fell behind real time: {lag}"
        );
        Ok(())
    }

    /// Describes the period since the last `check_lag`.
    pub fn describe_lag(&self) -> String {
        self.shared.state.lock().lag.to_string()
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        self.shared.is_stopping.store(true, Ordering::Relaxed);
        // `check_lag` reports a panic.
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

impl RelayState {
    fn lock_current_state(&self) -> MutexGuard<'_, State> {
        let mut state = self.state.lock();
        state.model.advance_to(self.epoch.elapsed());
        state
    }

    fn forward_until_stopped(&self) {
        raise_thread_priority();
        while !self.is_stopping.load(Ordering::Relaxed) {
            let mut state = self.state.lock();
            self.receive_packets(&mut state);
            self.deliver_packets(&mut state);
            let timeout = state
                .model
                .get_next_event_time()
                .map_or(MAX_POLL_TIMEOUT, |time| {
                    time.saturating_sub(self.epoch.elapsed())
                        .min(MAX_POLL_TIMEOUT)
                });
            drop(state);
            self.socket.wait_until_readable(timeout);
        }
    }

    fn receive_packets(&self, state: &mut State) {
        let datagrams = std::iter::from_fn(|| self.socket.receive_datagram());
        for datagram in datagrams.take(RECEIVE_BATCH_PACKETS) {
            let dropped_count = datagram.overflow_count.saturating_sub(state.overflow_count);
            state.lag.dropped_count += u64::from(dropped_count);
            state.overflow_count += dropped_count;
            // Other runs on this machine use the same IP addresses with another port.
            let source =
                resolve_destination((*datagram.source.ip()).into(), state.model.node_count());
            if let Destination::Node(source) = source
                && datagram.source.port() == self.node_port
            {
                state.lag.record_delay(datagram.queueing_delay);
                // The packet enters the model when it was sent, so that lateness does not add up.
                state
                    .model
                    .advance_to(self.epoch.elapsed().saturating_sub(datagram.queueing_delay));
                let class = get_packet_class(&datagram.payload);
                state.model.send_packet(
                    source,
                    datagram.destination.into(),
                    class,
                    datagram.payload,
                );
            }
        }
    }

    fn deliver_packets(&self, state: &mut State) {
        state.model.advance_to(self.epoch.elapsed());
        while let Some((arrival_time, packet)) = state.model.pop_delivery() {
            let destination = SocketAddrV4::new(get_node_ip(packet.destination), self.node_port);
            let result =
                self.socket
                    .send_datagram(get_node_ip(packet.source), destination, &packet.payload);
            state.lag.dropped_count += u64::from(result.is_err());
            state
                .lag
                .record_delay(self.epoch.elapsed().saturating_sub(arrival_time));
        }
    }
}

/// Best effort: without the privilege, the lag check still protects the results.
fn raise_thread_priority() {
    let _ = nix::sys::prctl::set_timerslack(1);
    // SAFETY: `setpriority` takes no pointers. On Linux, 0 names the calling thread alone.
    unsafe { libc::setpriority(libc::PRIO_PROCESS, 0, THREAD_NICENESS) };
}

#[cfg(test)]
mod tests;
