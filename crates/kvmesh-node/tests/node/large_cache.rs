//! A restart with more blocks than an SD card reads within the promised 30 s.

use std::time::Duration;

use bytes::Bytes;
use kvmesh_core::block::{VerifiedBlock, count_slices};
use kvmesh_core::filter::BloomFilter;
use kvmesh_core::identity::KeyPair;
use kvmesh_core::key::{BLOCK_TOKENS, BlockId, BlockKey, Scope};
use kvmesh_core::trace::Event;
use kvmesh_sim::{DiskFaults, run_simulation};
use tokio::time::{Instant, sleep, sleep_until};

use crate::harness::*;

const HOLDER: usize = 1;
/// A block of 1 MB at 20 MB/s. Every other disk operation takes as long.
const BLOCK_READ_TIME: Duration = Duration::from_millis(50);
/// Nearly 32 GB, on a box with 24 neighbors.
const BLOCK_COUNT: u32 = 30_000;
const NODE_COUNT: usize = 25;
const PROMISED_DELAY: Duration = Duration::from_secs(30);

struct Scenario {
    mesh: TestMesh,
    /// Of the template that the holder's prompts used.
    used_keys: Vec<BlockKey>,
    unused_keys: Vec<BlockKey>,
    restart_time: Instant,
}

impl Scenario {
    async fn restart_holder(node_count: usize, unused_block_count: u32) -> Self {
        let settings = Settings {
            cache_budget_bytes: 32_000_000_000,
            // A preload or a decoded block would spare the measured prompts their flash reads.
            policy: kvmesh_node::Policy {
                preloads_prefix: false,
                keeps_decoded_blocks: false,
                // The blocks of `save_block` belong to no template, and so have no certificate.
                attests: false,
                ..kvmesh_node::Policy::DEFAULT
            },
            ..Settings::default()
        };
        let mut mesh = TestMesh::start(node_count, settings).await;
        for name in ["used", "other"] {
            let text = create_text(name, 2000);
            let shared_prefix_bytes = if name == "used" { text.len() } else { 0 };
            (mesh.ask(HOLDER, create_request(&text, shared_prefix_bytes))).await;
        }
        sleep_seconds(5).await;
        let used_keys = (mesh.nodes[HOLDER].store().list_blocks().iter())
            .filter(|block| block.id.scope == Scope::Shared)
            .map(|block| block.id.key)
            .collect();
        let mut unused_keys = Vec::new();
        for number in 0..unused_block_count {
            unused_keys.push(save_block(&mesh, number).await);
        }
        sleep_seconds(60).await;
        mesh.nodes[HOLDER].flush().await;

        let disk = mesh.network.get_disk(HOLDER);
        disk.set_faults(DiskFaults {
            latency: BLOCK_READ_TIME,
            ..DiskFaults::default()
        });
        mesh.network.take_events();
        mesh.network.take_counters();
        let restart_time = Instant::now();
        mesh.restart_node(HOLDER).await;
        // Without a stale summary of its own, box 0 gets every batch of verified blocks.
        mesh.network.power_off_node(0);
        mesh.network.get_disk(0).delete_files("state/catalog");
        mesh.start_node_again(0).await;
        Self {
            mesh,
            used_keys,
            unused_keys,
            restart_time,
        }
    }

    /// The lowest count of `keys` in any other box's copy of the holder's summary.
    fn count_advertised_keys(&self, keys: &[BlockKey]) -> usize {
        let holder_id = self.mesh.nodes[HOLDER].mesh().unwrap().local_id();
        let count_keys = |index: usize| {
            let summaries = self.mesh.nodes[index].summaries().unwrap();
            (keys.iter())
                .filter(|key| {
                    summaries
                        .find_holders(key.to_key_hash())
                        .contains(&holder_id)
                })
                .count()
        };
        let indexes = (0..self.mesh.nodes.len()).filter(|index| *index != HOLDER);
        indexes.map(count_keys).min().unwrap()
    }

    /// Returns the time until every other box's catalog has a block that the holder saves now.
    async fn measure_catalog_delay(&self, number: u32) -> Duration {
        let key = save_block(&self.mesh, number).await;
        let save_time = Instant::now();
        while self.count_advertised_keys(&[key]) == 0 && save_time.elapsed() < 2 * PROMISED_DELAY {
            sleep(Duration::from_millis(100)).await;
        }
        save_time.elapsed()
    }

    /// The summaries that box 0 has received from the holder since the restart or the last call.
    fn take_summary_updates(&self) -> Vec<BloomFilter> {
        let holder_id = self.mesh.nodes[HOLDER].mesh().unwrap().local_id();
        (self.mesh.network.take_events().into_iter())
            .filter(|traced| traced.node == 0)
            .filter_map(|traced| match traced.event {
                Event::SummaryUpdated { neighbor, summary } if neighbor == holder_id => {
                    Some(summary)
                }
                _ => None,
            })
            .collect()
    }
}

async fn save_block(mesh: &TestMesh, number: u32) -> BlockKey {
    let node = &mesh.nodes[HOLDER];
    let fingerprint = node.model_info().fingerprint;
    let root = BlockKey::derive_root(&fingerprint);
    let id = BlockId::derive(root, 0, &[number; BLOCK_TOKENS], None);
    let slices = vec![Bytes::from("state"); count_slices(&id)];
    let block = VerifiedBlock::sign(fingerprint, id, slices, &KeyPair::from_seed([9; 32]));
    node.store().save(&block).await.unwrap();
    id.key
}

#[test]
fn large_cache_is_advertised_by_value_at_the_speed_of_the_card() {
    run_simulation(async {
        let scenario = Scenario::restart_holder(NODE_COUNT, BLOCK_COUNT).await;
        sleep_until(scenario.restart_time + PROMISED_DELAY).await;
        let early_updates = scenario.take_summary_updates();
        let summary = early_updates.last().unwrap();
        let [used_count, early_count] = [&scenario.used_keys, &scenario.unused_keys].map(|keys| {
            keys.iter()
                .filter(|key| summary.contains(key.to_key_hash()))
                .count()
        });
        let store = scenario.mesh.nodes[HOLDER].store();
        store.wait_until_verified().await;
        let verification_time = scenario.restart_time.elapsed();
        sleep(PROMISED_DELAY).await;
        let update_count = early_updates.len() + scenario.take_summary_updates().len();
        println!(
            "{BLOCK_COUNT} blocks: {used_count} of {} used and {early_count} others advertised at 30 s, \
         verified in {verification_time:.0?}, {update_count} summary updates, {} packets",
            scenario.used_keys.len(),
            scenario.mesh.network.take_counters().count_packets(),
        );
        assert_eq!(used_count, scenario.used_keys.len());
        // The card reads 600 blocks in 30 s.
        assert!((350..600).contains(&early_count), "{early_count}");
        assert!(verification_time < (BLOCK_READ_TIME * BLOCK_COUNT).mul_f64(1.05));
        assert!(update_count <= 3 + (BLOCK_COUNT / 200).ilog2() as usize);
        let advertised_count = scenario.count_advertised_keys(&scenario.unused_keys);
        assert_eq!(advertised_count, BLOCK_COUNT as usize);
    });
}

#[test]
fn block_saved_during_verification_is_advertised_in_time() {
    run_simulation(async {
        let scenario = Scenario::restart_holder(NODE_COUNT, BLOCK_COUNT).await;
        sleep_seconds(5).await;
        let mut max_delay = Duration::ZERO;
        let mut number = BLOCK_COUNT;
        while scenario.restart_time.elapsed() < BLOCK_READ_TIME * BLOCK_COUNT + PROMISED_DELAY {
            max_delay = max_delay.max(scenario.measure_catalog_delay(number).await);
            number += 1;
        }
        let new_count = number - BLOCK_COUNT;
        println!("{BLOCK_COUNT} blocks: {new_count} new ones advertised within {max_delay:.1?}");
        assert!(max_delay < PROMISED_DELAY);
    });
}

#[test]
fn verification_delays_a_prompt_by_one_block_read_at_most() {
    run_simulation(async {
        let scenario = Scenario::restart_holder(1 + HOLDER, 1500).await;
        let measure_ttft_s = async || {
            // Replaces the engine's state, so that the long prompt reads flash.
            scenario.mesh.ask(HOLDER, create_request("short", 0)).await;
            sleep(Duration::from_millis(1010)).await;
            let request = create_request(&create_text("other", 2000), 0);
            let answer = scenario.mesh.ask(HOLDER, request).await;
            assert!(answer.sources.local_tokens >= 2000, "{answer:?}");
            answer.ttft_s
        };
        let early_ttft_s = measure_ttft_s().await;
        sleep_seconds(40).await;
        let late_ttft_s = measure_ttft_s().await;
        let store = scenario.mesh.nodes[HOLDER].store();
        store.wait_until_verified().await;
        let idle_ttft_s = measure_ttft_s().await;
        println!("TTFT: {early_ttft_s:.3} s, {late_ttft_s:.3} s, {idle_ttft_s:.3} s when verified");
        assert!(early_ttft_s.max(late_ttft_s) <= idle_ttft_s + BLOCK_READ_TIME.as_secs_f64());
    });
}
