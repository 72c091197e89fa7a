//! Simulates each zone of an estate on a runtime of its own, so that zones can run in parallel.
//! See journal/large-simulations.md.
//!
//! Time advances in windows of a cable's latency, so no packet reaches another zone in the window
//! in which it was sent. In each window, the caller's future runs first. Its calls take effect in
//! the zones at their exact times, but it gets their results only in the next window. Results do
//! not depend on the number of threads.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use rayon::ThreadPoolBuilder;
use tokio::runtime::Runtime;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::link::{CABLE_LATENCY, CablePacket, Counters, LinkConfig};
use crate::memo::{Memo, swap_memo};
use crate::network::SimNetwork;
use crate::runtime::{create_simulation_runtime, run_simulation};
use crate::trace::TracedEvent;

/// The latency to the router until [`Site::use_exact_cables`]. A window of this length has enough
/// work to outweigh waiting for the slowest thread, and is shorter than any protocol's timeout.
const RELAXED_CABLE_LATENCY: Duration = Duration::from_millis(200);

type Call = Box<dyn FnOnce(&SimNetwork) + Send>;
type Reply = Box<dyn FnOnce() + Send>;

#[derive(Default)]
struct Mailbox {
    /// In order of time.
    calls: Vec<(Duration, Call)>,
    /// Threads would wake the caller's tasks in a random order.
    replies: Vec<Reply>,
}

#[derive(Clone)]
struct Zone {
    network: SimNetwork,
    /// `None` if the network is on the caller's runtime.
    mailbox: Option<Arc<Mutex<Mailbox>>>,
}

/// The networks of all zones. Clones share them.
#[derive(Clone)]
pub struct Site {
    zones: Vec<Zone>,
    zone_size: usize,
    epoch: Instant,
    has_exact_cables: Arc<AtomicBool>,
}

impl Site {
    /// Has one network for all nodes, on the caller's runtime. See [`SimNetwork::with_port`].
    pub fn new(config: LinkConfig, port: u16) -> Self {
        Self {
            zone_size: config.node_count,
            zones: vec![Zone {
                network: SimNetwork::with_port(config, port),
                mailbox: None,
            }],
            epoch: Instant::now(),
            has_exact_cables: Arc::default(),
        }
    }

    /// Runs `simulate` in virtual time, on a site with one network for each zone of `config`.
    pub fn run<T>(config: LinkConfig, port: u16, simulate: impl AsyncFnOnce(Self) -> T) -> T {
        let zone_size = config.get_zone_size();
        if config.node_count <= zone_size {
            return run_simulation(async { simulate(Self::new(config, port)).await });
        }
        let mut runners: Vec<_> = (0..config.node_count.div_ceil(zone_size))
            .map(|zone_index| ZoneRunner::new(&config, port, zone_index))
            .collect();
        let runtime = create_simulation_runtime();
        let zones = runners.iter().map(|runner| Zone {
            network: runner.network.clone(),
            mailbox: Some(runner.mailbox.clone()),
        });
        let site = Self {
            zones: zones.collect(),
            zone_size,
            epoch: runtime.block_on(async { Instant::now() }),
            has_exact_cables: Arc::default(),
        };
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let zones_per_thread = runners.len().div_ceil(core_count);
        let pool = ThreadPoolBuilder::new()
            .num_threads(runners.len().div_ceil(zones_per_thread))
            .build()
            .expect("cannot start the threads of the zones");
        let mut future = std::pin::pin!(simulate(site.clone()));
        let mut end = Duration::ZERO;
        loop {
            let is_exact = site.has_exact_cables.load(Ordering::Relaxed);
            let latency = if is_exact {
                CABLE_LATENCY
            } else {
                RELAXED_CABLE_LATENCY
            };
            end += latency;
            if let Ok(output) =
                runtime.block_on(async { timeout_at(site.epoch + end, &mut future).await })
            {
                return output;
            }
            let run_window = |runner: &mut ZoneRunner| runner.run_until(end);
            let sent_packets: Vec<_> = if is_exact {
                runners.iter_mut().map(run_window).collect()
            } else {
                // A zone stays on one thread, whose CPU cache and allocator have its memory.
                let groups: Vec<_> = runners
                    .chunks_mut(zones_per_thread)
                    .map(Mutex::new)
                    .collect();
                pool.broadcast(|context| {
                    groups[context.index()]
                        .lock()
                        .iter_mut()
                        .flat_map(run_window)
                        .collect()
                })
            };
            for mut sent in sent_packets.into_iter().flatten() {
                sent.arrival_time += latency - CABLE_LATENCY;
                runners[sent.packet.destination / zone_size]
                    .incoming_packets
                    .push(sent);
            }
            for runner in &runners {
                let replies = std::mem::take(&mut runner.mailbox.lock().replies);
                replies.into_iter().for_each(|reply| reply());
            }
        }
    }

    /// Gives the cables their specified latency. Zones then take turns on one thread, because
    /// their windows are too short to share.
    pub fn use_exact_cables(&self) {
        self.has_exact_cables.store(true, Ordering::Relaxed);
    }

    pub fn get_elapsed_time(&self) -> Duration {
        self.epoch.elapsed()
    }

    /// The time on the caller's clock from which all networks count their elapsed time.
    pub fn epoch(&self) -> Instant {
        self.epoch
    }

    /// Unless the site has one network, only methods that need no clock may be called on it.
    pub fn get_network(&self, node: usize) -> &SimNetwork {
        &self.zones[node / self.zone_size].network
    }

    /// The first node of each network.
    pub fn list_first_nodes(&self) -> impl Iterator<Item = usize> {
        (0..self.zones.len()).map(|zone_index| zone_index * self.zone_size)
    }

    /// Calls `action` on the runtime of the network of `node`, at the current time.
    pub fn call_in_zone(&self, node: usize, action: impl FnOnce(&SimNetwork) + Send + 'static) {
        let zone = &self.zones[node / self.zone_size];
        match &zone.mailbox {
            Some(mailbox) => mailbox
                .lock()
                .calls
                .push((self.get_elapsed_time(), Box::new(action))),
            None => action(&zone.network),
        }
    }

    /// Like [`Self::call_in_zone`] for a future. Dropping the returned future cancels it.
    pub async fn run_in_zone<T, F>(
        &self,
        node: usize,
        create_future: impl FnOnce(SimNetwork) -> F + Send + 'static,
    ) -> T
    where
        T: Send + 'static,
        F: Future<Output = T> + Send + 'static,
    {
        let zone = self.zones[node / self.zone_size].clone();
        let Some(mailbox) = zone.mailbox else {
            return create_future(zone.network).await;
        };
        let (mut sender, receiver) = oneshot::channel();
        self.call_in_zone(node, move |network| {
            let future = create_future(network.clone());
            tokio::spawn(async move {
                let output = tokio::select! {
                    biased;
                    output = future => output,
                    () = sender.closed() => return,
                };
                mailbox
                    .lock()
                    .replies
                    .push(Box::new(move || drop(sender.send(output))));
            });
        });
        receiver.await.expect("a task in a zone has panicked")
    }

    /// The traffic of all zones, up to the start of the current window.
    pub fn get_counters(&self) -> Counters {
        let mut total = self.zones[0].network.get_counters();
        for zone in &self.zones[1..] {
            total.add_counters(&zone.network.get_counters());
        }
        total
    }

    /// Returns the events since the previous call. Those of one node are in order of time.
    pub fn take_events(&self) -> impl Iterator<Item = TracedEvent> {
        self.zones
            .iter()
            .flat_map(|zone| zone.network.take_events())
    }
}

struct ZoneRunner {
    runtime: Runtime,
    epoch: Instant,
    network: SimNetwork,
    mailbox: Arc<Mutex<Mailbox>>,
    /// Belongs to the thread that runs the zone, while it does.
    memo: Option<Memo>,
    incoming_packets: Vec<CablePacket>,
}

impl ZoneRunner {
    fn new(config: &LinkConfig, port: u16, zone_index: usize) -> Self {
        let runtime = create_simulation_runtime();
        let (network, epoch) = runtime.block_on(async {
            (
                SimNetwork::create(config.clone(), port, Some(zone_index)),
                Instant::now(),
            )
        });
        let mut memo = None;
        swap_memo(&mut memo);
        Self {
            runtime,
            epoch,
            network,
            mailbox: Arc::default(),
            memo,
            incoming_packets: Vec::new(),
        }
    }

    /// Returns the packets for other zones.
    fn run_until(&mut self, end: Duration) -> Vec<CablePacket> {
        let calls = std::mem::take(&mut self.mailbox.lock().calls);
        swap_memo(&mut self.memo);
        let sent_packets = self.runtime.block_on(async {
            for packet in self.incoming_packets.drain(..) {
                self.network
                    .access_model(|model| model.import_cable_packet(packet));
            }
            for (time, call) in calls {
                sleep_until(self.epoch + time).await;
                call(&self.network);
            }
            sleep_until(self.epoch + end).await;
            self.network
                .access_model(|model| model.take_cable_packets())
        });
        swap_memo(&mut self.memo);
        sent_packets
    }
}
