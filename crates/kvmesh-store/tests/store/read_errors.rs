use std::time::Duration;

use kvmesh_platform::{Disk, ReadPriority};
use kvmesh_sim::{DiskFaults, ReadFault, run_simulation};
use kvmesh_store::{Store, StoreConfig};
use tokio::time::{Instant, sleep};

use crate::{CONFIG, Host, create_block, get_path, list_announced_blocks};

const MINUTE: Duration = Duration::from_secs(60);

/// Returns a full store whose only block, number 0, has failed a read. Reads keep failing.
async fn open_store_with_read_error(host: &Host) -> Store {
    let blocks = host.save_blocks(1).await;
    let config = StoreConfig {
        budget_bytes: host.count_file_bytes(),
        ..CONFIG
    };
    let store = host.open_store(config).await;
    store.wait_until_verified().await;
    host.set_error_shares(1.0, 0.0);
    assert!(store.read(&blocks[0].id().key).await.is_none());
    store
}

#[test]
fn transient_read_error_hides_a_block_until_it_is_readable() {
    run_simulation(async {
        let (host, id) = (Host::new(1), *create_block(0).id());
        let store = open_store_with_read_error(&host).await;
        assert_eq!(list_announced_blocks(&store), []);
        assert_eq!(store.get(&id.key), None);
        let start_time = Instant::now();
        let result = (store.read_with_priority(&id.key, ReadPriority::Prompt)).await;
        assert!(result.is_none() && start_time.elapsed().is_zero());

        sleep(10 * MINUTE).await;
        assert_eq!(store.get_used_bytes(), host.count_file_bytes());
        host.set_error_shares(0.0, 0.0);
        sleep(10 * MINUTE).await;
        assert_eq!(list_announced_blocks(&store), [id]);
        assert!(store.read(&id.key).await.is_some());
    });
}

#[test]
fn resumed_block_is_durable_even_if_an_earlier_process_did_not_sync_it() {
    run_simulation(async {
        for seed in 0..8 {
            let host = Host::new(seed);
            let block = host.save_blocks(1).await.remove(0);
            let (key, path) = (block.id().key, get_path(&block));
            let content = host.disk.get_file(&path).unwrap();
            host.disk.delete_files(&path);
            host.disk.write(&path, vec![content], false).await.unwrap();
            let store = host.open_store(CONFIG).await;
            store.wait_until_verified().await;
            host.set_error_shares(1.0, 0.0);
            assert!(store.read(&key).await.is_none());
            host.set_error_shares(0.0, 0.0);
            sleep(MINUTE).await;
            host.disk.lose_power();
            assert!(store.read(&key).await.is_some(), "seed is {seed}");
        }
    });
}

#[test]
fn block_returns_after_a_day_of_read_errors() {
    run_simulation(async {
        let host = Host::new(1);
        let store = open_store_with_read_error(&host).await;
        sleep(24 * 60 * MINUTE).await;
        assert_eq!(list_announced_blocks(&store), []);
        host.set_error_shares(0.0, 0.0);
        sleep(5 * MINUTE).await;
        assert_eq!(list_announced_blocks(&store), [*create_block(0).id()]);
    });
}

#[test]
fn missing_file_removes_a_block_at_once() {
    run_simulation(async {
        let host = Host::new(1);
        let blocks = host.save_blocks(1).await;
        let store = host.open_store(CONFIG).await;
        host.disk.delete_files("");
        assert!(store.read(&blocks[0].id().key).await.is_none());
        assert_eq!(store.list_blocks(), []);
    });
}

#[test]
fn suspended_block_can_be_evicted() {
    run_simulation(async {
        let host = Host::new(1);
        let store = open_store_with_read_error(&host).await;
        store.remove(&store.list_blocks()[0].id.key).await;
        host.set_error_shares(0.0, 0.0);
        sleep(MINUTE).await;
        assert_eq!(list_announced_blocks(&store), []);
        assert_eq!((store.get_used_bytes(), host.count_file_bytes()), (0, 0));
    });
}

#[test]
fn save_replaces_a_suspended_block_in_a_full_store() {
    run_simulation(async {
        let (host, block) = (Host::new(1), create_block(0));
        let store = open_store_with_read_error(&host).await;
        store.save(&block).await.unwrap();
        sleep(120 * MINUTE).await;
        assert_eq!(list_announced_blocks(&store), [*block.id()]);
        assert_eq!(store.get_used_bytes(), host.count_file_bytes());
    });
}

#[test]
fn failed_save_keeps_the_file_of_a_suspended_or_unlisted_block() {
    for is_listing_failed in [false, true] {
        run_simulation(async move {
            let (host, block) = (Host::new(1), create_block(0));
            let mut store = open_store_with_read_error(&host).await;
            if is_listing_failed {
                store = host.open_store(CONFIG).await;
            }
            host.disk.set_faults(DiskFaults {
                read_error_share: 1.0,
                capacity_bytes: Some(0),
                ..DiskFaults::default()
            });
            assert!(store.save(&block).await.is_err());
            sleep(MINUTE).await;
            assert_eq!(host.disk.list_paths("blocks/"), [get_path(&block)]);
        });
    }
}

#[test]
fn read_errors_during_verification_lose_no_block() {
    run_simulation(async {
        let host = Host::new(1);
        let blocks = host.save_blocks(50).await;
        let store = host.open_store(CONFIG).await;
        host.set_error_shares(1.0, 0.0);
        store.wait_until_verified().await;
        assert_eq!(list_announced_blocks(&store), []);
        host.set_error_shares(0.0, 0.0);
        sleep(Duration::from_secs(2)).await;
        let expected: Vec<_> = blocks.iter().map(|block| *block.id()).collect();
        assert_eq!(list_announced_blocks(&store), expected);
    });
}

#[test]
fn failed_listing_is_repeated_and_nothing_is_saved_meanwhile() {
    for fault in [ReadFault::Error, ReadFault::Hang] {
        run_simulation(async move {
            let host = Host::new(1);
            let blocks = host.save_blocks(4).await;
            host.disk.set_read_fault("blocks", Some(fault));
            let store = host.open_store(CONFIG).await;
            assert!(store.save(&create_block(4)).await.is_err());
            sleep(10 * MINUTE).await;
            host.disk.set_read_fault("blocks", None);
            sleep(MINUTE).await;
            let expected: Vec<_> = blocks.iter().map(|block| *block.id()).collect();
            assert_eq!(list_announced_blocks(&store), expected);
            assert_eq!(store.get_used_bytes(), host.count_file_bytes());
        });
    }
}

#[test]
fn hung_read_costs_only_its_block() {
    run_simulation(async {
        let host = Host::new(1);
        let blocks = host.save_blocks(6).await;
        let ids: Vec<_> = blocks.iter().map(|block| *block.id()).collect();
        let path = get_path(&blocks[0]);
        host.disk.set_read_fault(&path, Some(ReadFault::Hang));
        let store = host.open_store(CONFIG).await;
        sleep(Duration::from_secs(5)).await;
        assert_eq!(list_announced_blocks(&store), ids[1..]);
        // The read is still in flight, so the replaced file is not read a second time.
        store.save(&blocks[0]).await.unwrap();
        let start_time = Instant::now();
        assert!(store.read(&ids[0].key).await.is_none() && start_time.elapsed().is_zero());
        host.disk.set_read_fault(&path, None);
        sleep(MINUTE).await;
        assert_eq!(list_announced_blocks(&store), ids);
    });
}

#[test]
fn replacement_neither_loses_a_block_nor_restores_a_removed_one() {
    run_simulation(async {
        let host = Host::new(1);
        let block = host.save_blocks(1).await.remove(0);
        let (store, key) = (host.open_store(CONFIG).await, block.id().key);
        let provenance = kvmesh_core::attestation::Provenance {
            signers: [block.header().producer].into(),
            has_unrecorded_source: false,
        };
        let replacement = block.with_provenance(provenance.clone());
        host.set_error_shares(0.0, 1.0);
        assert!(store.replace(&replacement).await.is_err());
        assert!(store.read(&key).await.unwrap().provenance().is_local());
        host.set_error_shares(0.0, 0.0);
        store.replace(&replacement).await.unwrap();
        assert_eq!(*store.read(&key).await.unwrap().provenance(), provenance);
        let (result, ()) = futures::join!(store.replace(&replacement), async {
            sleep(Duration::from_millis(1)).await;
            store.remove(&key).await;
        });
        result.unwrap();
        store.replace(&replacement).await.unwrap();
        assert_eq!((store.get_used_bytes(), host.count_file_bytes()), (0, 0));
    });
}
