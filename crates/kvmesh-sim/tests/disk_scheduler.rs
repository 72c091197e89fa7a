//! The platform's disk scheduler, on a simulated card.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use kvmesh_platform::{Disk, DiskScheduler, ReadPriority, commit_file};
use kvmesh_sim::{DiskFaults, LinkConfig, SimDisk, SimNetwork, run_simulation};
use tokio::time::{Instant, sleep, timeout};

const PATH: &str = "blocks/file";
const LATENCY: Duration = Duration::from_millis(100);

fn start_scheduler(write_error_share: f64) -> (Arc<DiskScheduler>, SimDisk) {
    let network = SimNetwork::new(LinkConfig::flat(1));
    let device = network.get_disk(0);
    device.set_file(PATH, "content".into());
    device.set_faults(DiskFaults {
        latency: LATENCY,
        write_error_share,
        ..DiskFaults::default()
    });
    (network.start_node(0).disk, device)
}

#[test]
fn prompt_waits_only_for_one_upload_read_and_one_background_operation() {
    run_simulation(async {
        let (disk, _) = start_scheduler(0.0);
        let start_time = Instant::now();
        let reads = join_all((0..10).map(|_| disk.read(PATH)));
        let upload_reads =
            join_all((0..10).map(|_| disk.read_with_priority(PATH, ReadPriority::Upload)));
        let writes = join_all((0..10).map(|_| disk.write("state/file", Vec::new(), true)));
        let prompt_reads = async {
            let _deferral = disk.defer_queued_operations();
            for _ in 0..8 {
                disk.read_with_priority(PATH, ReadPriority::Prompt)
                    .await
                    .unwrap();
            }
            assert_eq!(start_time.elapsed(), (2 + 8) * LATENCY);
        };
        futures::join!(reads, upload_reads, writes, prompt_reads);
        assert_eq!(start_time.elapsed(), (30 + 8) * LATENCY);
    });
}

#[test]
fn cancelled_operations_do_not_accumulate_on_the_card() {
    run_simulation(async {
        let (disk, _) = start_scheduler(0.0);
        let start_time = Instant::now();
        for _ in 0..5 {
            assert!(timeout(LATENCY / 10, disk.read(PATH)).await.is_err());
        }
        disk.read_with_priority(PATH, ReadPriority::Prompt)
            .await
            .unwrap();
        assert_eq!(start_time.elapsed(), 2 * LATENCY);
        disk.read(PATH).await.unwrap();
    });
}

#[test]
fn a_deferral_delays_an_operation_by_at_most_3_s() {
    run_simulation(async {
        let (disk, _) = start_scheduler(0.0);
        let start_time = Instant::now();
        let _deferral = disk.defer_queued_operations();
        disk.remove(PATH).await.unwrap();
        assert_eq!(start_time.elapsed(), Duration::from_secs(3) + LATENCY);
    });
}

#[test]
fn a_successful_commit_is_durable_although_concurrent_syncs_fail() {
    run_simulation(async {
        let (disk, device) = &start_scheduler(0.2);
        let commit = async |index: u32| {
            sleep(index * LATENCY).await;
            let path = format!("state/{index:03}");
            let result = commit_file(&**disk, &path, vec!["new".into()]).await;
            if result.is_ok() {
                assert_eq!(device.list_durable_files(&path), ["new"], "{path}");
            }
            result.is_ok()
        };
        let results = join_all((0..200).map(commit)).await;
        assert!(results.contains(&true) && results.contains(&false));
    });
}
