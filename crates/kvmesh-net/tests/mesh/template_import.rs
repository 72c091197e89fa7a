//! The first starts of a box whose disk has the template records of releases up to 0.7.0.

use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::codec::encode;
use kvmesh_log::NameHash;
use kvmesh_log::templates::TemplateHistory;
use kvmesh_net::mesh::{MemberTopic, Mesh, Urgency};
use kvmesh_records::{
    Header, Record, RecordKey, Topic, commit_record_file, derive_slot, format_segment_path,
};
use kvmesh_sim::{DiskFaults, LinkConfig, run_simulation};
use tokio::time::sleep;

use crate::cluster::{Cluster, has_template_text, sleep_seconds};

const VERSION_COUNT: u64 = 9;
const OLD_SEGMENT_INDEX: u64 = 100;

fn create_text(version: u64) -> String {
    format!("text {version} ").repeat(100)
}

/// Cuts the power of box 0, and gives its disk the versions of "house" in one segment.
async fn add_old_records(cluster: &Cluster) {
    let signer = cluster.operator.public_key();
    let key = RecordKey {
        topic: Topic::Template,
        signer,
        slot: derive_slot("house"),
    };
    let sign_version = |version| {
        let header = Header {
            key,
            version,
            urgency: Urgency::Immediate,
        };
        let body = (
            "house",
            version,
            Some(create_text(version)),
            None::<String>,
            vec![signer],
        );
        Record::sign(
            &signer,
            cluster.operator.key_pair(),
            header,
            encode(&body).into(),
        )
        .unwrap()
    };
    let records: Vec<Arc<Record>> = (1..=VERSION_COUNT).map(sign_version).collect();
    cluster.network.power_off_node(0);
    let path = format_segment_path(OLD_SEGMENT_INDEX);
    commit_record_file(&cluster.network.get_disk(0), &path, &records)
        .await
        .unwrap();
}

async fn assert_whole_history(mesh: &Mesh) {
    assert!(has_template_text(mesh, &create_text(VERSION_COUNT)));
    for version in 1..=VERSION_COUNT {
        let entry = mesh.log().read(|register| {
            let history = TemplateHistory::new(register, NameHash::compute("house"));
            history.find_text(version.into()).cloned()
        });
        let entry = entry.unwrap();
        let blob = mesh.log().read_blob(&entry.blob().unwrap()).await.unwrap();
        let text = entry
            .decode_text(&mesh.operator_key(), &blob.unwrap())
            .unwrap()
            .text;
        assert_eq!(*text, create_text(version));
    }
}

/// Makes the box save and compact its records.
async fn rewrite_records(mesh: &Mesh, round: u32) {
    let body = round.to_le_bytes().repeat(1000).into();
    mesh.publish_record(MemberTopic::TemplateAdvertisement, 0, body, Urgency::Normal)
        .unwrap();
    mesh.flush().await;
}

#[test]
fn history_survives_a_power_cut_and_write_errors_at_any_time_of_its_import() {
    const LATENCY: Duration = Duration::from_millis(10);
    for write_error_share in [0.0, 0.2] {
        let mut completed_count = 0;
        for step_count in 0..80 {
            run_simulation(async {
                let mut cluster = Cluster::start(LinkConfig::flat(1), 1).await;
                add_old_records(&cluster).await;
                let disk = cluster.network.get_disk(0);
                disk.set_faults(DiskFaults {
                    latency: LATENCY,
                    write_error_share,
                    ..DiskFaults::default()
                });
                cluster.start_box(0).await;
                let mesh = cluster.meshes[0].clone();
                let compact_segments = async move {
                    for round in 0.. {
                        rewrite_records(&mesh, round).await;
                        sleep(LATENCY).await;
                    }
                };
                tokio::select! {
                    biased;
                    () = sleep(step_count * LATENCY * 3 / 2) => {}
                    _ = cluster.network.run_on_node(0, compact_segments) => {}
                }
                cluster.network.power_off_node(0);
                let old_segment = disk.get_file(&format_segment_path(OLD_SEGMENT_INDEX));
                completed_count += u32::from(old_segment.is_none());
                disk.set_faults(DiskFaults::default());
                cluster.start_box(0).await;
                assert_whole_history(&cluster.meshes[0]).await;
            });
        }
        // The power cuts must fall both before and after the deletion of the old segment.
        println!("completed_count is {completed_count}");
        assert!(write_error_share > 0.0 || (1..70).contains(&completed_count));
    }
}

#[test]
fn imported_history_reaches_a_box_without_it_and_precedes_a_new_edit() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(3), 3).await;
        sleep_seconds(20).await;
        add_old_records(&cluster).await;
        cluster.start_box(0).await;
        sleep_seconds(60).await;
        assert_whole_history(&cluster.meshes[2]).await;
        cluster.publish_template(2, "new text").await.unwrap();
        let has_edit = |mesh: &Mesh| {
            has_template_text(mesh, "new text")
                && mesh.get_published_templates()[0].version == VERSION_COUNT + 1
        };
        cluster.wait_until(0..3, 30, has_edit).await;
    });
}
