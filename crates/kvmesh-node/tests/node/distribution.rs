//! The files of rollouts spread between boxes.

use std::collections::BTreeMap;

use bytes::Bytes;
use kvmesh_core::file::{FILE_DIRECTORY, FileId};
use kvmesh_log::rollouts::{Rollout, RolloutFile, RolloutKind, Target};
use kvmesh_node::Policy;
use kvmesh_node::distribution::chunk::{CHUNK_BYTES, ChunkEncoder};
use kvmesh_node::distribution::{AddError, DEFAULT_AIRTIME_SHARE, FileState, FileStatus};
use kvmesh_sim::{DiskFaults, LinkFault, run_simulation};
use kvmesh_store::MAX_RESERVE_BYTES;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::Instant;

use crate::harness::{
    Settings, TestMesh, create_marked_request, create_operator, create_request, create_text,
    sleep_seconds,
};

/// The link model's class of blocks and chunks, with the classifier of [`TestFile::add_to_mesh`].
const TRANSFER_CLASS: usize = 1;
const COMPLETION_TIMEOUT_S: u64 = 1200;

struct TestFile {
    id: FileId,
    content: Vec<u8>,
}

impl TestFile {
    fn new(size_bytes: usize) -> Self {
        let mut content = vec![0; size_bytes];
        StdRng::seed_from_u64(size_bytes as u64).fill(&mut content[..]);
        let id = FileId::compute(&content[..]).unwrap();
        Self { id, content }
    }

    fn require(&self, mesh: &TestMesh, index: usize, airtime_share: f64) {
        (mesh.nodes[index].files()).set_required_files([(self.id, airtime_share)].into());
    }

    /// Requires the file on every box, and gives it to box 0.
    async fn add_to_mesh(&self, mesh: &TestMesh, airtime_share: f64) {
        use kvmesh_net::transport::{TrafficClass, classify_packet};
        (mesh.network)
            .set_classifier(|payload| usize::from(classify_packet(payload) == TrafficClass::Block));
        (0..mesh.nodes.len()).for_each(|index| self.require(mesh, index, airtime_share));
        mesh.nodes[0]
            .files()
            .add_content(&self.content)
            .await
            .unwrap();
    }

    fn get_status(&self, mesh: &TestMesh, index: usize) -> FileStatus {
        mesh.nodes[index].files().get_status(&self.id).unwrap()
    }

    async fn wait_until_complete(&self, mesh: &TestMesh, indexes: impl IntoIterator<Item = usize>) {
        let start_time = Instant::now();
        for index in indexes {
            while self.get_status(mesh, index).state != FileState::Complete {
                assert!(
                    start_time.elapsed().as_secs() < COMPLETION_TIMEOUT_S,
                    "box {index} has {:?}",
                    self.get_status(mesh, index)
                );
                sleep_seconds(1).await;
            }
            let files = mesh
                .network
                .get_disk(index)
                .list_durable_files(FILE_DIRECTORY);
            assert!(
                files.iter().any(|file| *file == self.content),
                "box {index}"
            );
        }
    }

    fn damage_chunk(&self, mesh: &TestMesh, index: usize, chunk_index: usize) {
        let mut content = self.content.clone();
        content[chunk_index * CHUNK_BYTES] ^= 1;
        (mesh.network.get_disk(index)).set_file(&self.id.get_path(), content.into());
    }
}

fn count_transferred_bytes(mesh: &TestMesh) -> usize {
    mesh.network.get_counters().sent[TRANSFER_CLASS].bytes as usize
}

#[test]
fn file_crosses_the_air_once_per_box_within_its_share() {
    for airtime_share in [DEFAULT_AIRTIME_SHARE, 0.4] {
        run_simulation(async {
            let (mesh, file) = (
                TestMesh::start(8, Settings::default()).await,
                TestFile::new(5_000_000),
            );
            let start_time = Instant::now();
            file.add_to_mesh(&mesh, airtime_share).await;
            file.wait_until_complete(&mesh, 0..8).await;
            let copy_count = count_transferred_bytes(&mesh) as f64 / file.content.len() as f64;
            assert!(
                (7.0..8.0).contains(&copy_count),
                "copy_count is {copy_count}"
            );
            let airtime = mesh.network.get_counters().airtime[TRANSFER_CLASS];
            let actual_share = airtime.div_duration_f64(start_time.elapsed());
            assert!(
                (0.5 * airtime_share..airtime_share).contains(&actual_share),
                "actual_share is {actual_share}, airtime_share {airtime_share}"
            );
        });
    }
}

#[test]
fn transfer_resumes_after_power_cuts_and_failed_writes() {
    run_simulation(async {
        let (mut mesh, file) = (
            TestMesh::start(3, Settings::default()).await,
            TestFile::new(8_000_000),
        );
        mesh.network.get_disk(1).set_faults(DiskFaults {
            latency: std::time::Duration::from_millis(400),
            ..DiskFaults::default()
        });
        mesh.network.get_disk(2).set_faults(DiskFaults {
            write_error_share: 0.1,
            ..DiskFaults::default()
        });
        file.add_to_mesh(&mesh, DEFAULT_AIRTIME_SHARE).await;
        for index in [1, 0, 1, 1] {
            sleep_seconds(71).await;
            assert_ne!(file.get_status(&mesh, 1).state, FileState::Complete);
            mesh.restart_node(index).await;
            file.require(&mesh, index, DEFAULT_AIRTIME_SHARE);
        }
        file.wait_until_complete(&mesh, 0..3).await;
        let copy_count = count_transferred_bytes(&mesh) as f64 / file.content.len() as f64;
        assert!(copy_count < 2.35, "copy_count is {copy_count}");
    });
}

/// Returns the simulated time in which box 1 obtains a file, if its only holder lacks it for `outage_s`.
fn measure_download_with_outage(outage_s: u64) -> f64 {
    run_simulation(async {
        let settings = Settings {
            policy: Policy::LOCAL_PRECOMPUTE,
            ..Settings::default()
        };
        let (mut mesh, file) = (
            TestMesh::start(2, settings).await,
            TestFile::new(10_000_000),
        );
        let start_time = Instant::now();
        file.add_to_mesh(&mesh, 1.0).await;
        sleep_seconds(10).await;
        if outage_s > 0 {
            mesh.restart_node(0).await;
            sleep_seconds(outage_s).await;
            file.require(&mesh, 0, 1.0);
        }
        file.wait_until_complete(&mesh, [1]).await;
        start_time.elapsed().as_secs_f64()
    })
}

#[test]
fn download_continues_soon_after_a_restart_of_its_only_holder() {
    let [expected_s, actual_s] = [0, 4].map(measure_download_with_outage);
    assert!(
        actual_s < expected_s + 12.0,
        "{actual_s} s against {expected_s} s"
    );
}

#[test]
fn holders_repair_only_their_damaged_chunks() {
    run_simulation(async {
        let (mesh, file) = (
            TestMesh::start(3, Settings::default()).await,
            TestFile::new(3_000_000),
        );
        file.add_to_mesh(&mesh, 1.0).await;
        file.wait_until_complete(&mesh, 0..3).await;
        // No copy is intact. Requests reveal the damage.
        mesh.nodes[2].files().set_required_files(BTreeMap::new());
        sleep_seconds(1).await;
        assert_eq!(mesh.network.get_disk(2).list_paths(FILE_DIRECTORY), [""; 0]);
        file.damage_chunk(&mesh, 0, 3);
        file.damage_chunk(&mesh, 1, 9);
        file.require(&mesh, 2, 1.0);
        file.wait_until_complete(&mesh, [2]).await;
        // Without a request, the daily verification does.
        file.damage_chunk(&mesh, 2, 20);
        let previous_bytes = count_transferred_bytes(&mesh);
        sleep_seconds(36 * 3600).await;
        file.wait_until_complete(&mesh, 0..3).await;
        assert!(count_transferred_bytes(&mesh) - previous_bytes < 4 * CHUNK_BYTES);
    });
}

#[test]
fn files_that_the_log_does_not_list_are_deleted_after_a_week() {
    run_simulation(async {
        let (mut mesh, file) = (
            TestMesh::start(1, Settings::default()).await,
            TestFile::new(200_000),
        );
        file.add_to_mesh(&mesh, 1.0).await;
        file.wait_until_complete(&mesh, [0]).await;
        mesh.restart_node(0).await;
        for (day_count, expected_file_count) in [(6, 2), (2, 0)] {
            sleep_seconds(day_count * 86_400).await;
            let paths = mesh.network.get_disk(0).list_paths(FILE_DIRECTORY);
            assert_eq!(paths.len(), expected_file_count, "{paths:?}");
        }
    });
}

#[test]
fn excess_bytes_do_not_count_as_a_complete_file() {
    run_simulation(async {
        let (mesh, file) = (
            TestMesh::start(2, Settings::default()).await,
            TestFile::new(200_000),
        );
        let content = [&file.content[..], b"excess"].concat();
        (mesh.network.get_disk(1)).set_file(&file.id.get_path(), content.into());
        file.add_to_mesh(&mesh, 1.0).await;
        file.wait_until_complete(&mesh, [1]).await;
    });
}

#[test]
fn box_without_space_says_so_and_deletes_no_other_file() {
    run_simulation(async {
        let (mesh, file) = (
            TestMesh::start(2, Settings::default()).await,
            TestFile::new(3_000_000),
        );
        let (disk, notes_path) = (mesh.network.get_disk(1), format!("{FILE_DIRECTORY}/notes"));
        disk.set_file(&notes_path, "notes".into());
        disk.set_reported_size(MAX_RESERVE_BYTES + 1_000_000);
        let paths = disk.list_paths("");
        file.add_to_mesh(&mesh, 1.0).await;
        sleep_seconds(60).await;
        let state = file.get_status(&mesh, 1).state;
        assert!(
            matches!(
                state,
                FileState::NoSpace {
                    missing_bytes: 2_000_000..2_100_000
                }
            ),
            "{state:?}"
        );
        let result = mesh.nodes[1].files().add_content(&file.content).await;
        assert!(
            matches!(result, Err(AddError::NoSpace { .. })),
            "{result:?}"
        );
        assert_eq!(
            (disk.list_paths(""), count_transferred_bytes(&mesh)),
            (paths, 0)
        );
        disk.set_reported_size(MAX_RESERVE_BYTES + 4_000_000);
        file.wait_until_complete(&mesh, [1]).await;
        assert!(disk.get_file(&notes_path).is_some());
    });
}

#[test]
fn paused_box_downloads_nothing_and_accepts_only_valid_chunks_of_required_files() {
    run_simulation(async {
        let (mesh, file) = (
            TestMesh::start(2, Settings::default()).await,
            TestFile::new(1_000_000),
        );
        file.add_to_mesh(&mesh, 0.0).await;
        sleep_seconds(300).await;
        let files = mesh.nodes[1].files();
        let other_file = TestFile::new(1_000_001);
        let result = files.add_content(&other_file.content).await;
        assert!(
            matches!(result, Err(AddError::NotRequired(_))),
            "{result:?}"
        );
        let encoder = ChunkEncoder::new(&other_file.content[..], 1_000_000).unwrap();
        let other_chunk = encoder.encode_chunk(&other_file.content, 0).unwrap();
        for (index, encoded) in [
            (0, other_chunk),
            (0, Bytes::new()),
            (u64::MAX, Bytes::new()),
        ] {
            let result = files.add_chunk(file.id.hash, index, encoded).await;
            assert!(
                matches!(result, Err(AddError::InvalidChunk { .. })),
                "{result:?}"
            );
        }
        let status = file.get_status(&mesh, 1);
        assert_eq!(
            (status.state, status.verified_bytes),
            (FileState::Paused, 0)
        );
        file.require(&mesh, 1, DEFAULT_AIRTIME_SHARE);
        file.wait_until_complete(&mesh, [1]).await;
    });
}

#[test]
fn box_leaves_a_source_whose_link_has_degraded() {
    run_simulation(async {
        let (mesh, file) = (
            TestMesh::start(8, Settings::default()).await,
            TestFile::new(10_000_000),
        );
        file.add_to_mesh(&mesh, 0.0).await;
        for index in 1..7 {
            mesh.nodes[index]
                .files()
                .add_content(&file.content)
                .await
                .unwrap();
        }
        let neighbors = mesh.nodes[7].neighbors().unwrap().get_neighbors();
        let is_near = |index: &usize| {
            neighbors[..3]
                .iter()
                .any(|peer| peer.id == mesh.get_id(*index))
        };
        mesh.network.apply_fault(&LinkFault::Degrade {
            nodes: (0..7).filter(is_near).collect(),
            mbps: 0.2,
            loss: 0.0,
            corruption: 0.0,
        });
        file.require(&mesh, 7, 0.5);
        // All 77 chunks would take 6,400 s over those links.
        file.wait_until_complete(&mesh, [7]).await;
    });
}

#[test]
fn revoked_box_gets_no_further_chunk() {
    run_simulation(async {
        let (mesh, file) = (
            TestMesh::start(5, Settings::default()).await,
            TestFile::new(5_000_000),
        );
        file.add_to_mesh(&mesh, DEFAULT_AIRTIME_SHARE).await;
        sleep_seconds(30).await;
        mesh.revoke_node(4, 0).await;
        sleep_seconds(10).await;
        let verified_bytes = file.get_status(&mesh, 4).verified_bytes;
        assert!((1..file.id.size_bytes).contains(&verified_bytes));
        file.wait_until_complete(&mesh, 0..4).await;
        sleep_seconds(600).await;
        assert_eq!(file.get_status(&mesh, 4).verified_bytes, verified_bytes);
    });
}

#[test]
fn file_spreads_between_boxes_without_neighbors() {
    run_simulation(async {
        let settings = Settings {
            policy: Policy::LOCAL_PRECOMPUTE,
            ..Settings::default()
        };
        let (mesh, file) = (
            TestMesh::start(12, settings).await,
            TestFile::new(1_000_000),
        );
        file.add_to_mesh(&mesh, DEFAULT_AIRTIME_SHARE).await;
        file.wait_until_complete(&mesh, 0..12).await;
    });
}

#[test]
fn chunks_yield_to_the_fetch_of_a_prompt() {
    let measure_ttft_s = |has_rollout: bool| {
        run_simulation(async {
            let settings = Settings {
                policy: Policy {
                    replicates: false,
                    attests: false,
                    ..Policy::DEFAULT
                },
                ..Settings::default()
            };
            let (mesh, file) = (
                TestMesh::start(2, settings).await,
                TestFile::new(20_000_000),
            );
            let text = create_text("garden", 2000);
            mesh.ask(0, create_marked_request(&text)).await;
            sleep_seconds(120).await;
            if has_rollout {
                file.add_to_mesh(&mesh, 1.0).await;
            }
            sleep_seconds(5).await;
            let answer = mesh.ask(1, create_marked_request(&text)).await;
            assert!(answer.sources.fetched_tokens > 1000, "{answer:?}");
            assert!(!has_rollout || file.get_status(&mesh, 1).state == FileState::Downloading);
            answer.ttft_s
        })
    };
    let [idle_ttft_s, actual_ttft_s] = [false, true].map(measure_ttft_s);
    assert!(
        actual_ttft_s < 1.05 * idle_ttft_s,
        "{actual_ttft_s} s against {idle_ttft_s} s"
    );
}

#[test]
fn prompts_do_not_delay_the_chunks_of_a_box_with_sharing_off() {
    let measure_duration = |has_prompts: bool| {
        run_simulation(async {
            let settings = Settings {
                policy: Policy::LOCAL_PRECOMPUTE,
                ..Settings::default()
            };
            let (mesh, file) = (TestMesh::start(2, settings).await, TestFile::new(1_000_000));
            let disks = (mesh.nodes.iter().map(|node| node.store().disk())).filter(|_| has_prompts);
            let _deferrals = Vec::from_iter(disks.map(|disk| disk.defer_queued_operations()));
            let start_time = Instant::now();
            file.add_to_mesh(&mesh, 1.0).await;
            file.wait_until_complete(&mesh, 0..2).await;
            start_time.elapsed()
        })
    };
    assert_eq!(measure_duration(true), measure_duration(false));
}

#[test]
fn cache_shrinks_to_make_space_for_a_file() {
    run_simulation(async {
        let settings = Settings {
            cache_budget_bytes: 1_000_000_000,
            is_compact: false,
            ..Settings::default()
        };
        let mut mesh = TestMesh::start(1, settings).await;
        let disk = mesh.network.get_disk(0);
        disk.set_reported_size(MAX_RESERVE_BYTES + 42_000_000);
        mesh.restart_node(0).await;
        let (store, file) = (mesh.nodes[0].store(), TestFile::new(40_000_000));
        mesh.ask(0, create_marked_request(&create_text("garden", 2000)))
            .await;
        sleep_seconds(60).await;
        let budget_bytes = store.get_budget_bytes();
        // The file fits only because the cache's blocks can be evicted.
        assert!(store.get_used_bytes() > 4_000_000);
        file.add_to_mesh(&mesh, 1.0).await;
        file.wait_until_complete(&mesh, [0]).await;
        sleep_seconds(20).await;
        assert!(store.get_budget_bytes() < budget_bytes - 25_000_000);
    });
}

#[test]
fn fast_copy_waits_for_the_eviction_of_a_full_cache() {
    run_simulation(async {
        let settings = Settings {
            policy: Policy::LOCAL_ONLY,
            is_compact: false,
            cache_budget_bytes: 1 << 30,
            ..Settings::default()
        };
        let (mesh, file) = (TestMesh::start(1, settings).await, TestFile::new(300_000));
        let (store, mut index) = (mesh.nodes[0].store(), 0);
        while store.get_used_bytes() < MAX_RESERVE_BYTES + 1_000_000 {
            index += 1;
            let text = create_text(&index.to_string(), 2000);
            mesh.ask_unchecked(0, create_request(&text, 0)).await;
            sleep_seconds(5).await;
        }
        // As after a copy that has taken the reserve since the store's last check.
        (mesh.network.get_disk(0)).set_reported_size(store.get_used_bytes() + 2_000_000);
        file.add_to_mesh(&mesh, 1.0).await;
        file.wait_until_complete(&mesh, [0]).await;
    });
}

#[test]
fn log_that_has_lost_an_entry_deletes_no_download_until_it_is_current() {
    run_simulation(async {
        let mut mesh = TestMesh::start(5, Settings::default()).await;
        let (disk, files) = (
            mesh.network.get_disk(4),
            [1000, 2000, 3000].map(TestFile::new),
        );
        let publish_file = async |mesh: &TestMesh, file: &TestFile| {
            let (name, id) = ("model".to_owned(), file.id);
            let target = Target {
                files: vec![RolloutFile { name, id }],
                ..Target::default()
            };
            let rollout = Rollout::new(id.size_bytes, target, Target::default());
            let operator = create_operator();
            let result = operator.publish_rollout(mesh.get_mesh(0), RolloutKind::Model, rollout);
            result.await.unwrap();
            sleep_seconds(60).await;
        };
        publish_file(&mesh, &files[0]).await;
        let old_records = disk.copy_files("records/");
        publish_file(&mesh, &files[1]).await;
        (mesh.nodes[4].files().add_content(&files[1].content).await).unwrap();
        (0..5).for_each(|index| mesh.network.kill_node(index));
        disk.delete_files("records/");
        for (path, content) in old_records {
            disk.set_file(&path, content);
        }
        for index in (0..5).rev() {
            mesh.start_node_again(index).await;
            sleep_seconds(60).await;
        }
        let path = files[1].id.get_path();
        assert!(disk.get_file(&path).is_some());
        publish_file(&mesh, &files[2]).await;
        assert_eq!(disk.get_file(&path), None);
    });
}

/// After a power cut, the chunks of all boxes starved the relays of the summaries (P267).
#[test]
fn restarted_box_downloads_no_chunk_before_its_first_summaries_are_exchanged() {
    run_simulation(async {
        let mut mesh = TestMesh::start(3, Settings::default()).await;
        let file = TestFile::new(CHUNK_BYTES);
        file.require(&mesh, 0, DEFAULT_AIRTIME_SHARE);
        (mesh.nodes[0].files().add_content(&file.content).await).unwrap();
        let summary_label = kvmesh_net::transport::Service::Summaries as u8;
        (mesh.network).set_packet_filter(move |packet| packet.label != summary_label);
        mesh.restart_node(1).await;
        file.require(&mesh, 1, DEFAULT_AIRTIME_SHARE);
        sleep_seconds(15).await;
        assert_ne!(file.get_status(&mesh, 1).state, FileState::Complete);
        mesh.network.set_packet_filter(|_| true);
        sleep_seconds(15).await;
        assert_eq!(file.get_status(&mesh, 1).state, FileState::Complete);
    });
}
