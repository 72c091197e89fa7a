//! Faults of simulated processes and disks.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use kvmesh_platform::{Disk, commit_file};
use kvmesh_sim::{DiskFaults, LinkConfig, SimDisk, SimNetwork, run_simulation};
use tokio::time::{Instant, sleep, timeout};

const PATH: &str = "blocks/file";

#[test]
fn a_paused_task_continues_on_resume_and_a_killed_one_never() {
    run_simulation(async {
        let network = SimNetwork::new(LinkConfig::flat(2));
        let [paused, killed] = [0, 1].map(|node| {
            network.start_node(node);
            let clock = network.clone();
            network.run_on_node(node, async move {
                sleep(Duration::from_secs(2)).await;
                clock.get_elapsed_time()
            })
        });
        sleep(Duration::from_secs(1)).await;
        network.pause_node(0);
        network.kill_node(1);
        sleep(Duration::from_secs(9)).await;
        network.resume_node(0);
        assert_eq!(
            (paused.await, killed.await),
            (Some(Duration::from_secs(10)), None)
        );
    });
}

/// The contents that a power loss leaves of a file replaced by rename, over many seeds.
fn collect_outcomes(syncs_file: bool, syncs_directory: bool) -> BTreeSet<Option<Bytes>> {
    let replace_file = |seed| async move {
        let disk = SimDisk::new(seed);
        commit_file(&disk, PATH, vec!["old".into()]).await.unwrap();
        disk.write("blocks/next", vec!["ne".into(), "w".into()], syncs_file)
            .await
            .unwrap();
        disk.rename("blocks/next", PATH).await.unwrap();
        if syncs_directory {
            disk.sync_directory("blocks").await.unwrap();
        }
        disk.lose_power();
        disk.get_file(PATH)
    };
    (0..64)
        .map(|seed| run_simulation(replace_file(seed)))
        .collect()
}

#[test]
fn a_power_loss_exposes_each_missing_sync() {
    let [old, new, torn] = ["old", "new", "n"].map(|content| Some(Bytes::from(content)));
    assert_eq!(collect_outcomes(true, true), [new.clone()].into());
    assert_eq!(collect_outcomes(true, false), [old, new].into());
    assert!(collect_outcomes(false, true).contains(&torn));
}

#[test]
fn injected_errors_fail_a_commit_and_keep_the_old_content() {
    let failing = DiskFaults {
        write_error_share: 1.0,
        ..DiskFaults::default()
    };
    let full = DiskFaults {
        capacity_bytes: Some(5),
        ..DiskFaults::default()
    };
    for faults in [failing, full] {
        run_simulation(async {
            let disk = SimDisk::new(1);
            disk.set_file(PATH, "old".into());
            disk.set_faults(faults);
            assert!(commit_file(&disk, PATH, vec!["new".into()]).await.is_err());
            assert_eq!(disk.read(PATH).await.unwrap(), "old");
        });
    }
}

const LATENCY: Duration = Duration::from_millis(100);

fn set_faults(disk: &SimDisk, write_error_share: f64) {
    disk.set_faults(DiskFaults {
        latency: LATENCY,
        write_error_share,
        ..DiskFaults::default()
    });
}

#[test]
fn operations_wait_for_each_other() {
    run_simulation(async {
        let disk = SimDisk::new(1);
        set_faults(&disk, 0.0);
        let start_time = Instant::now();
        let write = disk.write(PATH, vec!["new".into()], true);
        let (_, _, content) = futures::join!(write, disk.list("blocks"), disk.read(PATH));
        assert_eq!(content.unwrap(), "new");
        assert_eq!(start_time.elapsed(), 3 * LATENCY);
    });
}

#[test]
fn a_power_loss_tears_the_write_in_flight_but_not_a_queued_one() {
    let interrupt_writes = |seed| async move {
        let disk = SimDisk::new(seed);
        let paths = [PATH, "blocks/queued"];
        paths
            .iter()
            .for_each(|path| disk.set_file(path, "old".into()));
        set_faults(&disk, 0.0);
        let writes = join_all(paths.map(|path| disk.write(path, vec!["new".into()], true)));
        assert!(timeout(LATENCY / 2, writes).await.is_err());
        disk.lose_power();
        let start_time = Instant::now();
        assert_eq!(disk.read(paths[1]).await.unwrap(), "old");
        assert_eq!(start_time.elapsed(), LATENCY);
        disk.get_file(PATH).unwrap()
    };
    let actual: BTreeSet<_> = (0..200)
        .map(|seed| run_simulation(interrupt_writes(seed)))
        .collect();
    let expected = ["", "n", "ne", "new", "\0\0\0", "n\0\0", "ne\0"];
    assert_eq!(actual, expected.map(Bytes::from).into());
}

#[test]
fn a_failed_fsync_can_leave_content_that_is_intact_until_a_power_loss() {
    let is_lost_later = |seed| async move {
        let disk = SimDisk::new(seed);
        disk.set_file(PATH, "old".into());
        set_faults(&disk, 1.0);
        let content = Bytes::from(vec![1; 1000]);
        assert!(disk.write(PATH, vec![content.clone()], true).await.is_err());
        let was_intact = disk.read(PATH).await.unwrap() == content;
        disk.lose_power();
        was_intact && disk.get_file(PATH) != Some(content)
    };
    assert!((0..8).any(|seed| run_simulation(is_lost_later(seed))));
}

#[test]
fn after_a_failed_directory_sync_only_a_new_change_becomes_durable() {
    run_simulation(async {
        let disk = SimDisk::new(1);
        disk.write(PATH, vec!["first".into()], true).await.unwrap();
        set_faults(&disk, 1.0);
        assert!(disk.sync_directory("blocks").await.is_err());
        set_faults(&disk, 0.0);
        disk.sync_directory("blocks").await.unwrap();
        assert!(disk.list_durable_files("").is_empty());
        commit_file(&disk, PATH, vec!["second".into()])
            .await
            .unwrap();
        assert_eq!(disk.list_durable_files(""), ["second"]);
    });
}
