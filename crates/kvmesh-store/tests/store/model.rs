//! Random overlapping operations must leave the index, the announcements and the files in agreement.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use kvmesh_sim::run_simulation;
use kvmesh_store::{Store, StoreChange, StoreConfig, StoreError};
use proptest::collection::vec;
use proptest::prelude::*;
use tokio::time::sleep;

use crate::{CONFIG, Host, concatenate_slices, create_block, create_block_of_length, get_path};

const BLOCK_COUNT: u8 = 5;

#[derive(Clone, Copy, Debug)]
enum Operation {
    Save,
    Read,
    Remove,
    Truncate,
}

/// An operation, its block, and its start time in milliseconds.
type Step = (Operation, u8, u64);

fn generate_step() -> impl Strategy<Value = Step> {
    let operation = prop_oneof![
        3 => Just(Operation::Save),
        2 => Just(Operation::Read),
        2 => Just(Operation::Remove),
        1 => Just(Operation::Truncate),
    ];
    (operation, 0..BLOCK_COUNT, 0..20_u64)
}

async fn run_step(host: &Host, store: &Store, budget_bytes: u64, step: Step) {
    let (operation, number, start_ms) = step;
    let block = create_block(number);
    sleep(Duration::from_millis(start_ms)).await;
    match operation {
        Operation::Save => assert!(!matches!(store.save(&block).await, Err(StoreError::Io(_)))),
        Operation::Read => {
            if let Some(actual) = store.read(&block.id().key).await {
                assert_eq!(concatenate_slices(&actual), concatenate_slices(&block));
            }
        }
        Operation::Remove => store.remove(&block.id().key).await,
        Operation::Truncate if store.get(&block.id().key).is_some() => host.truncate_file(&block),
        Operation::Truncate => {}
    }
    assert!(store.get_used_bytes() <= budget_bytes);
}

async fn check_steps(steps: Vec<Step>) {
    let host = Host::new(1);
    // The steps also overlap the recovery, and the deletion of two of these blocks.
    let blocks = host.save_blocks(BLOCK_COUNT).await;
    let budget_bytes = host.count_file_bytes() * 3 / u64::from(BLOCK_COUNT);
    let store = host
        .open_store(StoreConfig {
            budget_bytes,
            ..CONFIG
        })
        .await;
    crate::start_eviction(&store, &blocks[3..]);
    let mut changes = store.subscribe();
    join_all(
        steps
            .into_iter()
            .map(|step| run_step(&host, &store, budget_bytes, step)),
    )
    .await;
    store.wait_until_verified().await;

    let (mut readable_ids, mut expected_paths) = (BTreeSet::new(), BTreeSet::new());
    for block in &blocks {
        let is_readable = store.read(&block.id().key).await.is_some();
        assert_eq!(store.get(&block.id().key).is_some(), is_readable);
        if is_readable {
            readable_ids.insert(*block.id());
            expected_paths.insert(get_path(block));
        }
    }
    let mut announced_ids = BTreeSet::new();
    while let Ok(change) = changes.try_recv() {
        match change {
            StoreChange::Added(id) => assert!(announced_ids.insert(id)),
            StoreChange::Removed(id) => assert!(announced_ids.remove(&id)),
        }
    }
    assert_eq!(announced_ids, readable_ids);
    assert_eq!(
        BTreeSet::from_iter(host.list_paths_except_key()),
        expected_paths
    );
    assert_eq!(store.get_used_bytes(), host.count_file_bytes());
}

#[test]
fn each_token_count_of_the_children_is_listed_once() {
    run_simulation(async {
        let host = Host::new(1);
        let store = host.open_store(CONFIG).await;
        for (number, token_count) in [(0, 256), (1, 256), (0, 7), (1, 8), (2, 9)] {
            store
                .save(&create_block_of_length(number, token_count))
                .await
                .unwrap();
        }
        assert_eq!(
            store.list_child_token_counts(&create_block(0).id().parent),
            [7, 8, 256]
        );
        store.remove(&create_block_of_length(0, 7).id().key).await;
        assert_eq!(
            store.list_child_token_counts(&create_block(0).id().parent),
            [8, 256]
        );
    });
}

proptest! {
    #[test]
    fn overlapping_operations_keep_the_store_consistent(steps in vec(generate_step(), 1..40)) {
        run_simulation(check_steps(steps));
    }
}
