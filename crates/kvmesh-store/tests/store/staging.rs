//! Staged blocks are readable at once, and announced only when they are durable.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use kvmesh_core::block::VerifiedBlock;
use kvmesh_core::trace::Event;
use kvmesh_platform::ReadPriority;
use kvmesh_sim::{ReadFault, run_simulation};
use kvmesh_store::{Store, StoreConfig, StoreError};
use tokio::time::sleep;

use crate::{CONFIG, Host, concatenate_slices, create_block, get_path, list_announced_blocks};

async fn stage_blocks(store: &Store) -> [VerifiedBlock; 3] {
    let blocks = [0, 2, 4].map(create_block);
    for block in &blocks {
        store.stage(block).await.unwrap();
    }
    blocks
}

#[test]
fn staged_blocks_are_readable_and_announced_only_by_their_save() {
    run_simulation(async {
        let host = Host::new(1);
        let store = host.open_store(CONFIG).await;
        let blocks = stage_blocks(&store).await;
        for block in &blocks {
            let actual = store.read(&block.id().key).await.unwrap();
            assert_eq!(concatenate_slices(&actual), concatenate_slices(block));
        }
        assert_eq!(list_announced_blocks(&store), []);

        let written_bytes = host.disk.get_written_bytes();
        store.save_staged_blocks().await.unwrap();
        assert_eq!(host.disk.get_written_bytes(), written_bytes);
        assert_eq!(
            list_announced_blocks(&store),
            blocks.each_ref().map(|block| *block.id())
        );
        assert_eq!(
            host.list_paths_except_key(),
            blocks.each_ref().map(get_path)
        );
        assert_eq!(store.list_staged_blocks(), []);
    });
}

#[test]
fn prompt_reads_a_renamed_block_with_one_operation() {
    run_simulation(async {
        let host = Host::new(1);
        let store = host.open_store(CONFIG).await;
        let blocks = stage_blocks(&store).await;
        let read_blocks = async {
            while (blocks.iter()).any(|block| host.disk.get_file(&get_path(block)).is_none()) {
                sleep(Duration::from_millis(1)).await;
            }
            assert_eq!(store.list_staged_blocks().len(), blocks.len());
            let staging_path = format!("{}.", get_path(&blocks[0]));
            (host.disk).set_read_fault(&staging_path, Some(ReadFault::Error));
            (store.read_with_priority(&blocks[0].id().key, ReadPriority::Prompt)).await
        };
        let (result, block) = futures::join!(store.save_staged_blocks(), read_blocks);
        result.unwrap();
        assert!(block.is_some());
    });
}

#[test]
fn restart_keeps_staged_blocks_and_saves_only_the_intact_ones() {
    run_simulation(async {
        let host = Host::new(1);
        let [damaged, intact @ ..] = stage_blocks(&host.open_store(CONFIG).await).await;
        host.disk.set_file(
            &host.disk.list_paths(&get_path(&damaged))[0],
            "damaged".into(),
        );
        let store = host.open_store(CONFIG).await;
        store.wait_until_verified().await;
        assert!(store.read(&intact[0].id().key).await.is_some());
        assert_eq!(list_announced_blocks(&store), []);
        store.save_staged_blocks().await.unwrap();
        assert_eq!(
            list_announced_blocks(&store),
            intact.each_ref().map(|block| *block.id())
        );
        assert_eq!(
            host.list_paths_except_key(),
            intact.each_ref().map(get_path)
        );
    });
}

#[test]
fn staged_blocks_count_against_the_budget() {
    run_simulation(async {
        let host = Host::new(1);
        stage_blocks(&host.open_store(CONFIG).await).await;
        let budget_bytes = host.count_file_bytes();
        let store = (Host::new(2).open_store(StoreConfig {
            budget_bytes,
            ..CONFIG
        }))
        .await;
        stage_blocks(&store).await;
        let result = store.stage(&create_block(6)).await;
        assert!(matches!(result, Err(StoreError::BudgetExceeded { .. })));
    });
}

#[test]
fn sweep_after_a_failed_write_keeps_the_staged_blocks() {
    run_simulation(async {
        let host = Host::new(1);
        let store = host.open_store(CONFIG).await;
        let blocks = stage_blocks(&store).await;
        host.set_error_shares(0.0, 1.0);
        store.stage(&create_block(6)).await.unwrap_err();
        host.set_error_shares(0.0, 0.0);
        sleep(Duration::from_secs(3600)).await;
        store.save_staged_blocks().await.unwrap();
        assert_eq!(
            host.list_paths_except_key(),
            blocks.each_ref().map(get_path)
        );
    });
}

#[test]
fn read_or_removal_during_the_save_affects_no_other_block() {
    for (read_ms, removal_ms) in (0..8).flat_map(|left| (0..8).map(move |right| (left, right))) {
        run_simulation(async {
            let host = Host::new(1);
            let store = host.open_store(CONFIG).await;
            let [removed, kept @ ..] = stage_blocks(&store).await;
            let read_block = async |block: &VerifiedBlock| {
                sleep(Duration::from_millis(read_ms)).await;
                store.read(&block.id().key).await.unwrap();
            };
            let remove_block = async {
                sleep(Duration::from_millis(removal_ms)).await;
                store.remove(&removed.id().key).await;
            };
            let reads = join_all(kept.iter().map(read_block));
            (futures::join!(store.save_staged_blocks(), reads, remove_block).0).unwrap();
            assert_eq!(
                list_announced_blocks(&store),
                kept.each_ref().map(|block| *block.id())
            );
            assert_eq!(host.list_paths_except_key(), kept.each_ref().map(get_path));
            assert_eq!(store.get_used_bytes(), host.count_file_bytes());
        });
    }
}

/// Cuts the power within every disk operation, in half of the trials with failing ones.
#[test]
fn power_cut_keeps_the_blocks_reported_saved() {
    let run_trial = async |seed: u64| {
        let host = Host::new(seed);
        let store = host.open_store(CONFIG).await;
        host.set_error_shares(0.0, if seed.is_multiple_of(2) { 0.0 } else { 0.2 });
        drop(host.network.run_on_node(0, async move {
            for number in (0..12).step_by(2) {
                let _ = store.stage(&create_block(number)).await;
                if number % 6 == 4 {
                    let _ = store.save_staged_blocks().await;
                }
            }
        }));
        sleep(Duration::from_millis(seed / 2 % 30)).await;
        host.network.power_off_node(0);
        host.set_error_shares(0.0, 0.0);
        let saved_ids =
            BTreeSet::from_iter(host.network.take_events().into_iter().filter_map(|traced| {
                match traced.event {
                    Event::BlockSaved { id } => Some(id),
                    Event::BlockStaged { .. } | Event::StagedBlockRemoved { .. } => None,
                    event => panic!("unexpected {event:?}"),
                }
            }));
        let store = host.open_store(CONFIG).await;
        store.wait_until_verified().await;
        store.save_staged_blocks().await.unwrap();
        let announced_ids = BTreeSet::from_iter(list_announced_blocks(&store));
        assert!(saved_ids.is_subset(&announced_ids), "seed {seed}");
        assert_eq!(
            host.list_paths_except_key().len(),
            announced_ids.len(),
            "seed {seed}"
        );
        saved_ids.len()
    };
    let saved_count: usize = (0..400).map(|seed| run_simulation(run_trial(seed))).sum();
    assert!(saved_count > 400, "saved_count is {saved_count}");
}
