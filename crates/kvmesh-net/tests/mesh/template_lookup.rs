//! What a request for a template waits for.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use futures::future::join_all;
use kvmesh_log::currency::Currency;
use kvmesh_net::log::names::NamedTemplate;
use kvmesh_net::mesh::Mesh;
use kvmesh_sim::{LinkConfig, ReadFault, run_simulation};
use tokio::time::{Instant, timeout};

use crate::cluster::{Cluster, has_template_text, run_with_seeds, sleep_seconds};
use crate::requests::{Response, expect_current_text, request_model};
use crate::without_set::assert_saved_without_set;

async fn assert_lookups_succeed(
    cluster: &Cluster,
    name: &str,
    is_present: impl Fn(&Mesh) -> bool + Copy,
) {
    let lookups = cluster.meshes.iter().map(|mesh| async move {
        request_model(mesh, name).await;
        usize::from(!is_present(mesh))
    });
    let failure_count: usize = join_all(lookups).await.into_iter().sum();
    assert_eq!(failure_count, 0, "of {} boxes", cluster.meshes.len());
}

#[test]
fn request_finds_a_first_name_and_publication_in_a_large_mesh() {
    let box_count = 200;
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(box_count), box_count).await;
        cluster.set_nearby_groups(10);
        cluster.meshes[box_count - 1]
            .currency()
            .enable_eager_reads();
        sleep_seconds(300).await;
        let text: String = (0..40)
            .map(|part| blake3::hash(&[part]).to_string())
            .collect();
        let names = cluster.meshes[0].names();
        assert_saved_without_set(names.name_template("recipes", &text, 0).await);
        let template = NamedTemplate::new("recipes", &text).unwrap();
        assert_lookups_succeed(&cluster, template.name(), |mesh| {
            !mesh.names().list_names().is_empty()
        })
        .await;
        sleep_seconds(120).await;
        cluster.publish_template(0, &text).await.unwrap();
        assert_lookups_succeed(&cluster, "house", |mesh| has_template_text(mesh, &text)).await;
    });
}

#[test]
fn outdated_peer_with_many_withheld_templates_delays_no_later_request() {
    for template_count in [20, 240] {
        run_simulation(async {
            let mut cluster = Cluster::start(LinkConfig::flat(5), 5).await;
            for index in 0..template_count {
                let (mesh, name) = (&cluster.meshes[0], format!("template-{index}"));
                (cluster.operator.publish_template(mesh, &name, "old").await).unwrap();
            }
            sleep_seconds(60).await;
            cluster.network.kill_node(4);
            cluster.publish_template(0, "new").await.unwrap();
            (0..5).for_each(|index| cluster.network.kill_node(index));
            for index in [0, 4] {
                cluster.start_box(index).await;
            }
            assert_eq!(
                request_model(&cluster.meshes[0], "house").await,
                Response::NotCurrent
            );
            for _ in 0..10 {
                sleep_seconds(45).await;
                let start_time = Instant::now();
                assert_eq!(
                    request_model(&cluster.meshes[0], "house").await,
                    Response::NotCurrent
                );
                let delay = start_time.elapsed();
                assert!(
                    delay < Duration::from_secs(5),
                    "{template_count}: {delay:?}"
                );
            }
        });
    }
}

#[test]
fn request_to_a_successor_at_the_only_join_address_waits_for_the_merge() {
    run_with_seeds(async |seed| {
        let config = LinkConfig {
            seed,
            ..LinkConfig::flat(6)
        };
        let cluster = Cluster::start(config, 6).await;
        cluster.publish_template(0, "rules").await.unwrap();
        sleep_seconds(120).await;
        cluster.network.kill_node(0);
        cluster.network.get_disk(0).delete_files("");
        let platform = cluster.network.start_node(0);
        let mesh = (cluster.start_on_platform(&platform, 100, &cluster.invitation)).await;
        expect_current_text(&mesh, "rules").await;
    });
}

#[test]
fn transfer_rewrites_the_texts_of_an_earlier_process_while_it_reads_them() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(1), 1).await;
        for index in 0..30 {
            let (mesh, name) = (&cluster.meshes[0], format!("template-{index}"));
            let text = "a".repeat(60_000);
            (cluster.operator.publish_template(mesh, &name, &text).await).unwrap();
        }
        cluster.network.kill_node(0);
        cluster.start_box(0).await;
        sleep_seconds(60).await;
        // Blobs are read in the order of their names. Those that are read and not written are in memory.
        let disk = cluster.network.get_disk(0);
        let last_path = disk.list_paths("records/blob-").pop().unwrap();
        disk.set_read_fault(&last_path, Some(ReadFault::Hang));
        let (mesh, start_bytes) = (&cluster.meshes[0], disk.get_written_bytes());
        let transfer = mesh.log().store_all_on(mesh.local_id());
        assert!(timeout(Duration::from_secs(3), transfer).await.is_err());
        let written_bytes = disk.get_written_bytes() - start_bytes;
        assert!(written_bytes >= 24 * 60_000, "{written_bytes}");
    });
}

#[test]
fn box_with_sharing_off_proves_an_absence_only_with_a_read() {
    run_with_seeds(async |seed| {
        let config = LinkConfig {
            seed,
            ..LinkConfig::flat(5)
        };
        let cluster = Cluster::start(config, 5).await;
        let mesh = &cluster.meshes[4];
        mesh.currency().enable_eager_reads();
        cluster.publish_template(0, "rules").await.unwrap();
        sleep_seconds(60).await;
        assert_eq!(request_model(mesh, "absent").await, Response::Current);
        (cluster.network).set_packet_filter(|packet| packet.source != 4 && packet.destination != 4);
        assert_eq!(request_model(mesh, "absent").await, Response::NotCurrent);
    });
}

#[test]
fn forward_step_of_the_wall_clock_counts_as_a_pause() {
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(5), 5).await;
        cluster.publish_template(0, "rules").await.unwrap();
        let (mesh, wall_time_ms) = (&cluster.meshes[4], Arc::new(AtomicI64::new(0)));
        let clock = wall_time_ms.clone();
        (mesh.currency()).set_wall_clock(move || clock.load(Ordering::Relaxed));
        let _task = (cluster.network).run_on_node(4, mesh.currency().detect_short_pauses());
        sleep_seconds(60).await;
        for (step_ms, expected_currency) in
            [(-70_000, Currency::Current), (70_000, Currency::Resumed)]
        {
            wall_time_ms.fetch_add(step_ms, Ordering::Relaxed);
            assert_eq!(mesh.currency().get_currency(), expected_currency);
        }
        expect_current_text(mesh, "rules").await;
    });
}
