use std::time::Duration;

use futures::future::join_all;
use kvmesh_core::block::VerifiedBlock;
use kvmesh_platform::ReadPriority;
use kvmesh_sim::{DiskFaults, run_simulation};
use kvmesh_store::Store;
use tokio::time::{sleep, timeout};

use crate::{CONFIG, Host, create_block, get_path, list_announced_blocks};

const SECOND: Duration = Duration::from_secs(1);

/// Reopens a store of `block_count` blocks, of which the disk reads one per second.
async fn open_slow_store(host: &Host, block_count: u8) -> (Store, Vec<VerifiedBlock>) {
    let blocks = host.save_blocks(block_count).await;
    host.disk.set_faults(DiskFaults {
        latency: SECOND,
        ..DiskFaults::default()
    });
    (host.open_store(CONFIG).await, blocks)
}

#[test]
fn prioritized_shared_blocks_are_verified_first() {
    run_simulation(async {
        let host = Host::new(1);
        let (store, blocks) = open_slow_store(&host, 10).await;
        // Block 9 is private.
        store.prioritize_verification(&[9, 8, 4, 6].map(|number| blocks[number].id().key));
        sleep(3 * SECOND).await;
        let expected = [*blocks[4].id(), *blocks[8].id()];
        assert_eq!(list_announced_blocks(&store), expected);
    });
}

#[test]
fn block_removed_before_its_batch_is_not_announced() {
    run_simulation(async {
        let host = Host::new(1);
        let (store, blocks) = open_slow_store(&host, 10).await;
        sleep(SECOND.mul_f64(1.2)).await;
        store.remove(&blocks[0].id().key).await;
        store.wait_until_verified().await;
        let expected: Vec<_> = blocks[1..].iter().map(|block| *block.id()).collect();
        assert_eq!(list_announced_blocks(&store), expected);
    });
}

#[test]
fn deferral_stops_verification_only_after_60_s_of_reads() {
    run_simulation(async {
        let host = Host::new(1);
        let (store, _) = open_slow_store(&host, 100).await;
        let deferral = store.defer_verification();
        sleep(200 * SECOND).await;
        assert_eq!(list_announced_blocks(&store).len(), 60);
        drop(deferral);
        let verification = timeout(41 * SECOND, store.wait_until_verified());
        assert!(verification.await.is_ok());
    });
}

#[test]
fn pause_during_verification_does_not_delay_the_remaining_blocks() {
    run_simulation(async {
        let host = Host::new(1);
        host.save_blocks(4).await;
        let store = host.open_store(CONFIG).await;
        let _deferral = store.defer_verification();
        tokio::task::yield_now().await;
        host.network.pause_node(0);
        sleep(100 * SECOND).await;
        host.network.resume_node(0);
        assert!(timeout(SECOND, store.wait_until_verified()).await.is_ok());
    });
}

#[test]
fn removing_a_damaged_block_waits_for_no_save_of_another() {
    run_simulation(async {
        let host = Host::new(1);
        let (store, blocks) = open_slow_store(&host, 1).await;
        store.wait_until_verified().await;
        host.truncate_file(&blocks[0]);
        let other_blocks: Vec<_> = (1..=u8::MAX).map(create_block).collect();
        let saves = join_all(other_blocks.iter().map(|block| store.save(block)));
        let key = blocks[0].id().key;
        let read = async {
            sleep(SECOND / 10).await;
            // The write in flight and one read, whereas a save takes three operations.
            let result = timeout(
                2 * SECOND,
                store.read_with_priority(&key, ReadPriority::Prompt),
            )
            .await;
            assert!(matches!(result, Ok(None)) && store.get(&key).is_none());
        };
        tokio::join!(saves, read);
        assert!(host.disk.get_file(&get_path(&blocks[0])).is_none());
    });
}
