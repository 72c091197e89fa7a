//! Faults of simulated processes and disks.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use kvmesh_platform::{Disk, commit_file};
use kvmesh_sim::{DiskFaults, LinkConfig, SimDisk, SimNetwork, run_simulation};
use tokio::time::sleep;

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
