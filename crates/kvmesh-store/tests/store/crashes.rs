use std::collections::BTreeSet;
use std::time::Duration;

use kvmesh_core::trace::Event;
use kvmesh_sim::run_simulation;
use kvmesh_store::{BLOCK_DIRECTORY, Cipher, verify_block_file};
use tokio::time::{sleep, timeout};

use crate::{CONFIG, Host, create_block, list_announced_blocks};

const TRIAL_COUNT: u64 = 600;

/// Cuts the power within every disk operation of overlapping saves and removals, in half of
/// the trials with failing writes, renames and syncs.
#[test]
fn every_block_reported_saved_survives_a_power_cut() {
    let mut saved_block_count = 0;
    for seed in 0..TRIAL_COUNT {
        saved_block_count += run_simulation(run_power_cut_trial(seed));
    }
    assert!(
        saved_block_count as u64 > TRIAL_COUNT,
        "{saved_block_count} blocks"
    );
}

/// Returns the number of blocks that had to survive.
async fn run_power_cut_trial(seed: u64) -> usize {
    let host = Host::new(seed);
    let store = host.open_store(CONFIG).await;
    host.set_error_shares(0.0, if seed.is_multiple_of(2) { 0.0 } else { 0.2 });
    for task_index in 0..3 {
        let store = store.clone();
        drop(host.network.run_on_node(0, async move {
            for number in task_index..task_index + 4 {
                let _ = store.save(&create_block(number)).await;
                if number % 3 == 2 {
                    store.remove(&create_block(number - 1).id().key).await;
                }
            }
        }));
    }
    sleep(Duration::from_millis(seed / 2 % 30)).await;
    host.network.power_off_node(0);
    host.set_error_shares(0.0, 0.0);

    let mut saved_keys = BTreeSet::new();
    for traced in host.network.take_events() {
        match traced.event {
            Event::BlockSaved { id } => saved_keys.insert(id.key),
            Event::BlockRemoved { key } => saved_keys.remove(&key),
            event => panic!("unexpected {event:?}"),
        };
    }
    let store = host.open_store(CONFIG).await;
    store.wait_until_verified().await;
    let announced_keys: BTreeSet<_> = list_announced_blocks(&store)
        .iter()
        .map(|id| id.key)
        .collect();
    assert!(saved_keys.is_subset(&announced_keys), "seed {seed}");
    for path in host.list_paths_except_key() {
        assert!(path.starts_with(BLOCK_DIRECTORY), "seed {seed}: {path}");
        let name = &path[BLOCK_DIRECTORY.len() + 1..];
        let mut content = host.disk.get_file(&path).unwrap();
        if name.contains("-private-") {
            content = store.decrypt(&content).await.unwrap().into();
        }
        let block = verify_block_file(name, content);
        assert!(
            announced_keys.contains(&block.unwrap().id().key),
            "seed {seed}"
        );
    }
    assert_eq!(
        store.get_used_bytes(),
        host.count_file_bytes(),
        "seed {seed}"
    );
    saved_keys.len()
}

#[test]
fn a_cancelled_save_still_completes() {
    run_simulation(async {
        let host = Host::new(1);
        let (store, block) = (host.open_store(CONFIG).await, create_block(0));
        assert!(
            timeout(Duration::from_millis(1), store.save(&block))
                .await
                .is_err()
        );
        sleep(Duration::from_secs(1)).await;
        assert_eq!(list_announced_blocks(&store), [*block.id()]);
        assert_eq!(store.get_used_bytes(), host.count_file_bytes());
    });
}

#[test]
fn failed_encryptions_keep_a_used_key_that_no_saved_block_proves() {
    for seed in 0..200 {
        run_simulation(async {
            let host = Host::new(seed);
            let mut ciphertexts = Vec::new();
            for start_index in 0..8 {
                let store = host.open_store(CONFIG).await;
                host.set_error_shares(0.0, 0.3);
                ciphertexts.extend(store.encrypt(b"private").await);
                host.network.kill_node(0);
                if start_index % 2 == 1 {
                    host.disk.lose_power();
                }
                host.set_error_shares(0.0, 0.0);
            }
            let store = host.open_store(CONFIG).await;
            store.encrypt(b"private").await.unwrap();
            let cipher = Cipher::load(&host.disk).await.unwrap().unwrap();
            for parts in ciphertexts {
                assert!(cipher.decrypt(&parts.concat()).is_some(), "seed is {seed}");
            }
            let mut paths = host.disk.list_paths("keys/");
            paths.retain(|path| !path.ends_with(".tmp"));
            assert!(paths.len() <= 2, "paths are {paths:?}");
        });
    }
}

#[test]
fn failed_encryption_before_the_verification_keeps_the_key_of_saved_blocks() {
    for seed in 0..100 {
        run_simulation(async {
            let host = Host::new(seed);
            let blocks = host.save_blocks(2).await;
            let store = host.open_store(CONFIG).await;
            host.set_error_shares(0.0, 0.5);
            let _ = store.encrypt(b"private").await;
            host.network.kill_node(0);
            host.disk.lose_power();
            host.set_error_shares(0.0, 0.0);
            let store = host.open_store(CONFIG).await;
            store.wait_until_verified().await;
            assert_eq!(list_announced_blocks(&store).len(), blocks.len(), "{seed}");
        });
    }
}
