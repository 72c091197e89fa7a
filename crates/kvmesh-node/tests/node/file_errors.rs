//! A file that cannot be read or written costs only that file.

use bytes::Bytes;
use kvmesh_core::key::BlockId;
use kvmesh_node::{CompletionRequest, Policy};
use kvmesh_sim::{ReadFault, SimDisk, run_simulation};

use crate::harness::*;

const FAULTS: [ReadFault; 2] = [ReadFault::Error, ReadFault::Hang];

fn create_private_request(name: &str) -> CompletionRequest {
    create_request(&create_text(name, 1200), 0)
}

#[test]
fn private_blocks_stay_reachable_after_a_fault_on_the_key() {
    for fault in FAULTS {
        run_simulation(async move {
            let mut mesh = TestMesh::start(1, Settings::default()).await;
            let disk = mesh.network.get_disk(0);
            let [before, during, after] = ["before", "during", "after"].map(create_private_request);
            mesh.ask(0, before.clone()).await;
            sleep_seconds(5).await;
            let saved_paths = disk.list_paths("blocks/");
            disk.set_read_fault("keys/", Some(fault));
            mesh.restart_node(0).await;
            mesh.ask(0, during).await;
            disk.set_read_fault("keys/", None);
            sleep_seconds(120).await;
            assert!(saved_paths.iter().all(|path| disk.get_file(path).is_some()));
            assert!(mesh.ask(0, before).await.sources.local_tokens >= 1200);
            mesh.ask(0, after.clone()).await;
            sleep_seconds(5).await;
            mesh.restart_node(0).await;
            assert!(mesh.ask(0, after).await.sources.local_tokens >= 1200);
            let blocks = mesh.nodes[0].store().list_blocks();
            assert!(blocks.iter().all(|block| !block.id.is_provisional()));
        });
    }
}

/// Uses one text before and one after a restart with `fault` on `path`, and returns its final plaintext.
async fn use_texts_across_restart(path: &str, fault: Option<ReadFault>) -> (Bytes, Vec<BlockId>) {
    let mut mesh = TestMesh::start(1, Settings::default()).await;
    let disk = mesh.network.get_disk(0);
    let ask_twice = async |mesh: &TestMesh, name| {
        for _ in 0..2 {
            mesh.ask(0, create_private_request(name)).await;
        }
        sleep_seconds(5).await;
        mesh.nodes[0].flush().await;
    };
    ask_twice(&mesh, "old").await;
    let content = disk.get_file(path).unwrap();
    disk.set_read_fault(path, fault);
    mesh.restart_node(0).await;
    ask_twice(&mesh, "new").await;
    assert_eq!(
        disk.get_file(path).unwrap() == content,
        fault.is_some(),
        "{path}"
    );
    disk.set_read_fault(path, None);
    sleep_seconds(10).await;
    mesh.nodes[0].flush().await;
    let store = mesh.nodes[0].store();
    let ids = store.list_blocks().into_iter().map(|block| block.id);
    let plaintext = store.read_private_file(path).await.unwrap().unwrap();
    (plaintext, ids.filter(BlockId::is_full).collect())
}

#[test]
fn unreadable_statistics_and_prefixes_are_kept_and_merged() {
    let contains_bytes =
        |content: &[u8], part: &[u8]| content.windows(part.len()).any(|window| window == part);
    for fault in [None, Some(ReadFault::Error), Some(ReadFault::Hang)] {
        let (content, ids) = run_simulation(use_texts_across_restart("state/node", fault));
        // Each text has 4 full blocks.
        assert_eq!(ids.len(), 8);
        for id in ids {
            assert!(
                contains_bytes(&content, &id.key.to_key_hash().0),
                "{fault:?}"
            );
        }
        let (content, _) = run_simulation(use_texts_across_restart("state/household", fault));
        for name in ["old", "new"] {
            assert!(
                contains_bytes(&content, create_text(name, 1200).as_bytes()),
                "{fault:?}"
            );
        }
    }
}

#[test]
fn hung_read_adds_at_most_5_seconds_to_a_read_error() {
    let [error_ttft_s, hang_ttft_s] = FAULTS.map(|fault| {
        run_simulation(async move {
            let mut mesh = TestMesh::start(1, Settings::default()).await;
            let (disk, request) = (mesh.network.get_disk(0), create_private_request("text"));
            mesh.ask(0, request.clone()).await;
            sleep_seconds(5).await;
            mesh.restart_node(0).await;
            sleep_seconds(5).await;
            let mut paths = disk.list_paths("blocks/").into_iter();
            let path = paths.find(|path| path.contains("-private-0-")).unwrap();
            disk.set_read_fault(&path, Some(fault));
            mesh.ask(0, request).await.ttft_s
        })
    });
    assert!(hang_ttft_s <= error_ttft_s + 5.0, "{hang_ttft_s} s");
}

#[test]
fn fault_on_the_blocklist_neither_unblocks_signers_nor_deletes_blocks() {
    use kvmesh_core::attestation::Provenance;
    use kvmesh_platform::{HeaderOrder, StateFile};

    const FILE: StateFile = StateFile {
        path: "state/blocklist",
        header_order: HeaderOrder::ChecksumFirst,
        max_read_count: 1,
    };
    for fault in [Some(ReadFault::Error), Some(ReadFault::Hang), None] {
        run_simulation(async move {
            let settings = Settings {
                policy: Policy::NO_REPLICATION,
                ..Settings::default()
            };
            let mut mesh = TestMesh::start(3, settings).await;
            let disk = mesh.network.get_disk(2);
            let request = create_marked_request(&create_text_with_verifier(1, 1200));
            mesh.ask(0, request.clone()).await;
            sleep_seconds(120).await;
            assert!(mesh.ask(2, request.clone()).await.sources.fetched_tokens > 0);
            sleep_seconds(2).await;

            let saved_files = disk.copy_files("blocks/");
            disk.set_read_fault(FILE.path, fault);
            mesh.restart_node(2).await;
            mesh.ask(2, request.clone()).await;
            sleep_seconds(5).await;
            let files = disk.copy_files("blocks/");
            assert!(saved_files.iter().all(|file| files.contains(file)));

            // Release 0.6.0 wrote only this file.
            let sources = Provenance {
                signers: [mesh.get_id(0), mesh.get_id(1)].into(),
                has_unrecorded_source: false,
            };
            disk.set_file(FILE.path, FILE.encode_content(&sources).into());
            disk.set_read_fault(FILE.path, None);
            mesh.restart_node(2).await;
            sleep_seconds(5).await;
            match fault {
                Some(_) => disk.set_read_fault(FILE.path, fault),
                None => disk.set_file(FILE.path, "damaged".into()),
            }
            disk.delete_files("blocks/");
            mesh.restart_node(2).await;
            sleep_seconds(60).await;
            assert_eq!(mesh.ask(2, request).await.sources.fetched_tokens, 0);
            disk.set_read_fault(FILE.path, None);
            sleep_seconds(20).await;
            assert_eq!(FILE.try_load(&disk).await.unwrap(), Some(sources));
        });
    }
}

#[test]
fn block_of_an_unknown_signer_keeps_its_file() {
    run_simulation(async {
        let settings = Settings {
            policy: Policy::NO_REPLICATION,
            ..Settings::default()
        };
        let mut mesh = TestMesh::start(3, settings).await;
        let disk = mesh.network.get_disk(2);
        let request = create_marked_request(&create_text_with_verifier(1, 1200));
        mesh.ask(0, request.clone()).await;
        sleep_seconds(120).await;
        assert!(mesh.ask(2, request.clone()).await.sources.fetched_tokens > 0);
        sleep_seconds(2).await;
        let saved_paths = disk.list_paths("blocks/");
        (0..2).for_each(|index| mesh.network.kill_node(index));
        disk.set_read_fault("records/", Some(ReadFault::Error));
        mesh.restart_node(2).await;
        let _completion = mesh.nodes[2].submit(request).unwrap();
        sleep_seconds(3).await;
        assert_eq!(disk.list_paths("blocks/"), saved_paths);
    });
}

#[test]
fn background_job_suspends_no_block_of_an_unknown_signer() {
    run_simulation(async {
        let settings = Settings {
            policy: Policy::NO_REPLICATION,
            ..Settings::default()
        };
        let mesh = TestMesh::start(3, settings).await;
        let (text, store) = (create_text_with_verifier(1, 1200), mesh.nodes[2].store());
        mesh.ask(0, create_marked_request(&text)).await;
        sleep_seconds(120).await;
        let provenance = kvmesh_core::attestation::Provenance {
            signers: [kvmesh_core::identity::KeyPair::from_seed([99; 32]).public_key()].into(),
            has_unrecorded_source: false,
        };
        let mut ids = Vec::from_iter(
            mesh.nodes[0]
                .store()
                .list_blocks()
                .iter()
                .map(|block| block.id),
        );
        ids.retain(|id| id.scope == kvmesh_core::key::Scope::Shared);
        for id in &ids {
            let block = mesh.nodes[0].store().read(&id.key).await.unwrap();
            store
                .save(&block.with_provenance(provenance.clone()))
                .await
                .unwrap();
        }
        let operator = create_operator();
        operator
            .publish_template(mesh.get_mesh(2), "house", &text)
            .await
            .unwrap();
        for time_s in 0..120 {
            sleep_seconds(1).await;
            assert!(
                ids.iter().all(|id| store.get(&id.key).is_some()),
                "at {time_s} s"
            );
        }
        for id in &ids {
            assert!(store.read(&id.key).await.unwrap().provenance().is_local());
        }
    });
}

fn count_block_bytes(disk: &SimDisk) -> usize {
    (disk.copy_files("blocks/").iter())
        .map(|(_, content)| content.len())
        .sum()
}

/// Sends prompts with 50 MB of state.
async fn fill_cache(mesh: &TestMesh) {
    for index in 0..10 {
        mesh.ask(0, create_private_request(&format!("once{index}x")))
            .await;
        sleep_seconds(5).await;
    }
}

#[test]
fn cache_leaves_a_quarter_of_a_small_disk_free() {
    run_simulation(async {
        let settings = Settings {
            is_compact: false,
            ..Settings::default()
        };
        let mut mesh = TestMesh::start(1, settings).await;
        let disk = mesh.network.get_disk(0);
        disk.set_reported_size(40_000_000);
        mesh.restart_node(0).await;
        fill_cache(&mesh).await;
        assert!((25_000_000..30_000_000).contains(&count_block_bytes(&disk)));
        disk.set_file("other/file", vec![0; 10_000_000].into());
        sleep_seconds(15).await;
        assert!((20_000_000..22_500_000).contains(&count_block_bytes(&disk)));
    });
}

#[test]
fn undeleted_files_count_against_the_budget() {
    run_simulation(async {
        let settings = Settings {
            policy: Policy::LOCAL_ONLY,
            is_compact: false,
            cache_budget_bytes: 12_000_000,
            ..Settings::default()
        };
        let mesh = TestMesh::start(1, settings).await;
        let disk = mesh.network.get_disk(0);
        disk.set_removal_failure(true);
        fill_cache(&mesh).await;
        assert!(count_block_bytes(&disk) <= 12_000_000);
        let failed_save_count = mesh.nodes[0].get_status().failed_save_count;
        assert!(failed_save_count > 0);
        disk.set_removal_failure(false);
        fill_cache(&mesh).await;
        assert_eq!(
            mesh.nodes[0].get_status().failed_save_count,
            failed_save_count
        );
    });
}

#[test]
fn few_undeletable_files_do_not_stop_saves() {
    run_simulation(async {
        let settings = Settings {
            policy: Policy::LOCAL_ONLY,
            cache_budget_bytes: 24_000_000,
            ..Settings::default()
        };
        let mesh = TestMesh::start(1, settings).await;
        let disk = mesh.network.get_disk(0);
        mesh.ask(0, create_private_request("first")).await;
        sleep_seconds(5).await;
        disk.set_undeletable_paths(disk.list_paths("blocks/"));
        fill_cache(&mesh).await;
        let failed_save_count = mesh.nodes[0].get_status().failed_save_count;
        fill_cache(&mesh).await;
        assert_eq!(
            mesh.nodes[0].get_status().failed_save_count,
            failed_save_count
        );
    });
}

#[test]
fn file_that_became_deletable_displaces_no_block() {
    run_simulation(async {
        let settings = Settings {
            policy: Policy::LOCAL_ONLY,
            cache_budget_bytes: 12_000_000,
            ..Settings::default()
        };
        let mesh = TestMesh::start(1, settings).await;
        let (disk, store) = (mesh.network.get_disk(0), mesh.nodes[0].store());
        // Each prompt has 5 MB of state.
        let cache_prompt = async |name| {
            mesh.ask(0, create_private_request(name)).await;
            sleep_seconds(5).await;
            store.list_blocks()
        };
        disk.set_removal_failure(true);
        for block in cache_prompt("removed").await {
            store.remove(&block.id.key).await;
        }
        let saved_blocks = cache_prompt("first").await;
        disk.set_removal_failure(false);
        assert_eq!(cache_prompt("second").await.len(), 2 * saved_blocks.len());
        assert!(saved_blocks.len() >= 4);
    });
}

/// Returns the engine time that the node counts as spent after five short jobs.
async fn measure_compute_debt_s(crashes_after_each_job: bool) -> f64 {
    let mut mesh = TestMesh::start(1, Settings::default()).await;
    for index in 0..5 {
        let name = format!("text{index}x");
        mesh.publish_template(&name, &create_text(&name, 1000))
            .await;
        sleep_seconds(100).await;
        if crashes_after_each_job {
            mesh.network.kill_node(0);
            mesh.start_node_again(0).await;
        }
    }
    mesh.nodes[0].flush().await;
    let content = mesh.nodes[0].store().read_private_file("state/node").await;
    // The version, checksum, uptime and empty usage table precede the debt.
    f64::from_le_bytes(content.unwrap().unwrap()[43..51].try_into().unwrap())
}

#[test]
fn crash_loop_forgets_no_finished_job() {
    let [expected_s, actual_s] =
        [false, true].map(|crashes| run_simulation(measure_compute_debt_s(crashes)));
    assert!(
        expected_s > 90.0 && actual_s >= expected_s - 1.0,
        "{actual_s} of {expected_s} s"
    );
}

#[test]
fn flush_saves_the_spending_for_its_staged_copies() {
    run_simulation(async {
        let mesh = TestMesh::start(8, Settings::default()).await;
        mesh.publish_template("house", &create_text("house", 1000))
            .await;
        let mut staged_count = 0;
        for (index, node) in mesh.nodes.iter().enumerate().cycle().take(1000) {
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
            let disk = mesh.network.get_disk(index);
            disk.set_faults(kvmesh_sim::DiskFaults {
                latency: std::time::Duration::from_millis(10),
                ..Default::default()
            });
            let used_bytes = node.store().get_used_bytes();
            node.flush().await;
            staged_count += usize::from(node.store().get_used_bytes() > used_bytes);
            let file = kvmesh_platform::StateFile {
                path: "state/spending",
                header_order: kvmesh_platform::HeaderOrder::ChecksumFirst,
                max_read_count: 1,
            };
            let (_, _, writes): (f64, kvmesh_core::budget::Budget, Vec<(f64, f64)>) =
                file.try_load(&disk).await.unwrap().unwrap_or_default();
            let saved_bytes: f64 = writes.iter().map(|(size_bytes, _)| size_bytes).sum();
            assert_eq!(saved_bytes as u64, node.store().get_used_bytes());
        }
        assert!(staged_count > 0);
    });
}
