//! Prints how many frames the link model schedules per second of CPU time, with 1,000 nodes.

use std::time::{Duration, Instant};

use bytes::Bytes;
use kvmesh_sim::{LinkConfig, LinkModel, Topology, get_node_ip};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

const NODE_COUNT: usize = 1000;
const PACKET_COUNT: u32 = 500_000;

fn main() {
    for topology in [Topology::Flat, Topology::Building] {
        for packets_per_s in [200, 2_000, 50_000] {
            let mut model = LinkModel::new(&LinkConfig {
                topology,
                ..LinkConfig::building(NODE_COUNT)
            });
            let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
            let start_time = Instant::now();
            for index in 0..PACKET_COUNT {
                model.advance_to(Duration::from_secs(index.into()) / packets_per_s);
                let [source, destination] = [(); 2].map(|()| rng.random_range(0..NODE_COUNT));
                model.send_packet(
                    source,
                    get_node_ip(destination).into(),
                    0,
                    Bytes::from_static(&[0; 100]),
                );
                while model.pop_delivery().is_some() {}
            }
            let elapsed_s = start_time.elapsed().as_secs_f64();
            let counters = model.get_counters();
            println!(
                "{topology:?}, {packets_per_s} packets/s offered: {:.0} frames per model second, {:.2} million frames per CPU second",
                counters.frames as f64 / counters.span.as_secs_f64(),
                counters.frames as f64 / elapsed_s / 1e6,
            );
        }
    }
}
