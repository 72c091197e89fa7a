use kvmesh_core::digest::Fingerprint;
use kvmesh_sim::run_simulation;
use kvmesh_store::{Store, StoreConfig, StoreError};

use crate::{CONFIG, Host, create_block, get_path, list_announced_blocks, start_eviction};

#[test]
fn blocks_are_readable_at_once_but_announced_only_when_verified() {
    run_simulation(async {
        let host = Host::new(1);
        let blocks = host.save_blocks(3).await;
        host.truncate_file(&blocks[0]);

        let store = host.open_store(CONFIG).await;
        assert_eq!(store.list_blocks().len(), 3);
        assert_eq!(list_announced_blocks(&store), []);
        assert!(store.read(&blocks[1].id().key).await.is_some());
        store.wait_until_verified().await;
        assert_eq!(
            list_announced_blocks(&store),
            [*blocks[1].id(), *blocks[2].id()]
        );
        assert_eq!(host.disk.get_file(&get_path(&blocks[0])), None);
    });
}

#[test]
fn incomplete_writes_and_other_models_blocks_are_deleted() {
    run_simulation(async {
        let host = Host::new(1);
        host.save_blocks(2).await;
        host.disk.set_file(
            &format!("{}.tmp", get_path(&create_block(5))),
            "torn".into(),
        );
        host.disk
            .set_file("blocks/notes.txt", "not the store's".into());

        let fingerprint = Fingerprint([9; 32]);
        let store = host
            .open_store(StoreConfig {
                fingerprint,
                ..CONFIG
            })
            .await;
        assert_eq!(store.list_blocks(), []);
        store.wait_until_verified().await;
        assert_eq!(host.disk.list_paths("blocks/"), ["blocks/notes.txt"]);
    });
}

#[test]
fn retained_blocks_of_another_model_keep_their_files_and_their_part_of_the_budget() {
    run_simulation(async {
        let host = Host::new(1);
        host.save_blocks(2).await;
        let config = StoreConfig {
            fingerprint: Fingerprint([9; 32]),
            budget_bytes: host.count_file_bytes() + 100,
            ..CONFIG
        };
        host.network.kill_node(0);
        let store = Store::open_retaining_other_models(&host.network.start_node(0), config).await;
        store.wait_until_verified().await;
        assert_eq!(store.list_blocks(), []);
        assert_eq!(store.get_eviction_budget_bytes(), 100);
        assert_eq!(host.open_store(CONFIG).await.list_blocks().len(), 2);
    });
}

#[test]
fn a_lowered_budget_leaves_the_choice_of_blocks_to_the_owner() {
    run_simulation(async {
        let host = Host::new(1);
        let blocks = host.save_blocks(4).await;
        let budget_bytes = host.count_file_bytes() / 2;

        let store = host
            .open_store(StoreConfig {
                budget_bytes,
                ..CONFIG
            })
            .await;
        store.wait_for_exceeded_budget().await;
        assert_eq!(store.list_blocks().len(), 4);
        assert!(store.save(&create_block(4)).await.is_err());
        for block in &blocks[2..] {
            store.remove(&block.id().key).await;
        }
        assert_eq!(store.get_used_bytes(), budget_bytes);
        store.wait_until_verified().await;
        assert_eq!(
            list_announced_blocks(&store),
            [*blocks[0].id(), *blocks[1].id()]
        );
        assert_eq!(host.count_file_bytes(), budget_bytes);
    });
}

#[test]
fn recovery_keeps_a_block_that_was_dropped_and_saved_again() {
    run_simulation(async {
        let host = Host::new(1);
        let blocks = host.save_blocks(20).await;
        let budget_bytes = host.disk.get_file(&get_path(&blocks[19])).unwrap().len() as u64;

        let store = host
            .open_store(StoreConfig {
                budget_bytes,
                ..CONFIG
            })
            .await;
        start_eviction(&store, &blocks);
        store.save(&blocks[19]).await.unwrap();
        store.wait_until_verified().await;
        assert_eq!(host.disk.list_paths("blocks/"), [get_path(&blocks[19])]);
    });
}

#[test]
fn padding_is_charged_before_and_after_a_restart() {
    run_simulation(async {
        let host = Host::new(1);
        let config = StoreConfig {
            padding_bytes_per_token: 1000,
            ..CONFIG
        };
        let store = host.open_store(config.clone()).await;
        store.save(&create_block(0)).await.unwrap();
        let expected = host.count_file_bytes() + 40 * 1000;
        assert_eq!(store.get_used_bytes(), expected);
        assert_eq!(host.open_store(config).await.get_used_bytes(), expected);
    });
}

#[test]
fn an_unusable_disk_is_an_empty_store() {
    run_simulation(async {
        let host = Host::new(1);
        let blocks = host.save_blocks(1).await;
        host.set_error_shares(1.0, 1.0);

        let store = host.open_store(CONFIG).await;
        store.wait_until_verified().await;
        assert!(store.read(&blocks[0].id().key).await.is_none());
        assert!(matches!(
            store.save(&blocks[0]).await,
            Err(StoreError::Io(_))
        ));
        assert_eq!(store.get_used_bytes(), 0);
    });
}

/// A hard link keeps the sectors of each deleted file readable.
#[tokio::test]
async fn discarded_plaintext_private_files_are_overwritten() {
    use kvmesh_platform::os::{OsConfig, create_platform};
    use std::fs;

    let (directory, block) = (tempfile::TempDir::new().unwrap(), create_block(1));
    let root = directory.path();
    let content = kvmesh_store::format::encode_block_file(&block).concat();
    let other_model_path =
        kvmesh_store::format::FileName::new(&Fingerprint([9; 32]), *block.id()).to_path();
    let paths = [
        get_path(&block),
        format!("{}.tmp", get_path(&block)),
        other_model_path,
    ];
    fs::create_dir(root.join("blocks")).unwrap();
    for (index, path) in paths.iter().enumerate() {
        fs::write(root.join(path), &content).unwrap();
        fs::hard_link(root.join(path), root.join(index.to_string())).unwrap();
    }
    let platform = create_platform(OsConfig {
        data_directory: root.to_owned(),
        listen_address: (std::net::Ipv4Addr::LOCALHOST, 0).into(),
        relay_port: None,
        trace_file: None,
    });
    let config = StoreConfig {
        budget_bytes: 0,
        ..CONFIG
    };
    let store = Store::open(&platform.unwrap(), config).await;
    store.remove(&block.id().key).await;
    store.wait_until_verified().await;
    for (index, path) in paths.iter().enumerate() {
        assert!(!root.join(path).exists(), "{path}");
        let sectors = fs::read(root.join(index.to_string())).unwrap();
        assert!(sectors == vec![0; content.len()], "{path}");
    }
}
