//! Under 802.11s, what silent peers and hundreds of requesters cost the catalogs.

use std::time::Duration;

use futures::future::join_all;
use kvmesh_sim::{HwmpConfig, LinkConfig, LinkFault, run_simulation};
use tokio::time::sleep;

use crate::cluster::{Cluster, PROMISED_DELAY_S, sleep_seconds};

const BOX_COUNT: usize = 200;

fn has_block_of(cluster: &Cluster, index: usize, holder: usize) -> bool {
    let key = cluster.nodes[holder].store.list_blocks()[0].id.key;
    cluster.is_in_catalog(index, holder, &key)
}

/// Floods use the slowest rate, so at 0.5 Mbps these boxes fill the channel as 600 do at 2 Mbps.
#[test]
fn retries_to_boxes_that_are_off_leave_the_channel_to_the_others() {
    run_simulation(async {
        let config = LinkConfig {
            link_mbps: [0.5, 8.0],
            ..LinkConfig::building(BOX_COUNT)
        };
        let mut cluster = Cluster::new(config, 24);
        cluster.start_nodes(0..BOX_COUNT).await;
        cluster.wait_until_settled(1200).await;
        (cluster.network).enable_path_discovery(HwmpConfig::PRESCRIBED);
        sleep_seconds(120).await;
        let is_running = |index: &usize| index % 4 != 3;
        for index in 0..BOX_COUNT {
            match is_running(&index) {
                true => drop(cluster.save_blocks(index, 0..1, None).await),
                false => cluster.network.power_off_node(index),
            }
        }
        let count_missing_blocks = || {
            let list_holders = |index| cluster.list_neighbors(index).into_iter().filter(is_running);
            ((0..BOX_COUNT).filter(is_running))
                .flat_map(|index| list_holders(index).map(move |holder| (index, holder)))
                .filter(|(index, holder)| !has_block_of(&cluster, *index, *holder))
                .count()
        };
        // Most paths are unknown, as after a power cut, which has this deadline.
        cluster.wait_until(60, || count_missing_blocks() == 0).await;
    });
}

/// Each response needs a path discovery, of which a radio starts one a second.
#[test]
fn starting_box_that_all_others_ask_finds_its_neighbors_first() {
    const SERVER: usize = 0;
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::building(BOX_COUNT), 24).await;
        let neighbors = cluster.list_neighbors(SERVER);
        let server_id = cluster.get_id(SERVER);
        cluster.network.power_off_node(SERVER);
        for index in &neighbors {
            cluster.save_blocks(*index, 0..1, None).await;
        }
        sleep_seconds(60).await;
        (cluster.network).enable_path_discovery(HwmpConfig::PRESCRIBED);
        cluster.start_nodes([SERVER]).await;
        let cluster = &cluster;
        let ping_server = async |index: usize| {
            sleep(Duration::from_millis(10) * index as u32).await;
            let transport = cluster.nodes[index].mesh.transport();
            transport.time_ping(server_id, Duration::from_secs(1)).await
        };
        let clients = (1..BOX_COUNT).filter(|index| !neighbors.contains(index));
        let has_blocks = || (neighbors.iter()).all(|index| has_block_of(cluster, SERVER, *index));
        let (_, delay) = futures::join!(
            join_all(clients.map(ping_server)),
            cluster.wait_until(PROMISED_DELAY_S, has_blocks)
        );
        println!("delay is {delay:?}");
    });
}

#[test]
fn box_that_receives_nothing_sends_summaries_to_its_only_reachable_neighbor() {
    const HOLDER: usize = 55;
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::building(BOX_COUNT), 24).await;
        sleep_seconds(60).await;
        let farthest = *cluster.list_neighbors(HOLDER).last().unwrap();
        (cluster.network).apply_fault(&LinkFault::Partition(vec![HOLDER]));
        let transport = cluster.nodes[HOLDER].mesh.transport();
        let is_tripped = || transport.is_breaker_tripped();
        cluster.wait_until(60, is_tripped).await;
        (cluster.network).apply_fault(&LinkFault::Partition(vec![HOLDER, farthest]));
        cluster.save_blocks(HOLDER, 0..1, None).await;
        let has_block = || has_block_of(&cluster, farthest, HOLDER);
        // A tripped breaker pings a random member every 8 s, and never its other neighbors.
        cluster.wait_until(PROMISED_DELAY_S, has_block).await;
    });
}
