//! The cost and the speed of spreading records. `--nocapture` prints the figures.

use bytes::Bytes;
use kvmesh_net::mesh::{MemberTopic, Urgency};
use kvmesh_sim::{LinkConfig, run_simulation};

use crate::cluster::{Cluster, has_template_text, sleep_seconds};

const TOPIC: MemberTopic = MemberTopic::TemplateAdvertisement;

async fn measure_mesh(config: LinkConfig, box_count: usize) {
    let cluster = Cluster::start(config, box_count).await;
    let count_packets = || cluster.network.take_counters().count_packets() as usize;
    println!(
        "{box_count} boxes joined in {:.0?} with {} packets",
        cluster.network.get_elapsed_time(),
        count_packets()
    );
    cluster.set_nearby_groups(20);
    sleep_seconds(300).await;

    count_packets();
    sleep_seconds(3600).await;
    let idle_packets_per_s = count_packets() as f64 / 3600.0;
    println!("idle: {idle_packets_per_s:.2} packets/s");
    assert!(idle_packets_per_s < box_count as f64 / 300.0);

    let record_count = 20;
    for index in 0..record_count {
        cluster.meshes[index]
            .publish_record(TOPIC, 0, Bytes::from(vec![7; 200]), Urgency::Normal)
            .unwrap();
        sleep_seconds(50).await;
    }
    cluster
        .wait_until(0..box_count, 0, |mesh| {
            mesh.get_records(TOPIC).len() == record_count
        })
        .await;
    let packets_per_record = count_packets() / record_count;
    println!("200 B record: {packets_per_record} packets");
    assert!(packets_per_record < 4 * box_count);

    cluster.meshes[1]
        .publish_record(TOPIC, 1, Bytes::from(vec![7; 7000]), Urgency::Immediate)
        .unwrap();
    let duration = cluster
        .wait_until(0..box_count, 20, |mesh| {
            mesh.get_records(TOPIC).len() > record_count
        })
        .await;
    println!("7 KB record: {duration:.1?}, {} packets", count_packets());

    for index in (4..box_count).step_by(5) {
        cluster.network.power_off_node(index);
    }
    sleep_seconds(10).await;
    cluster
        .publish_template(0, "after the failure")
        .await
        .unwrap();
    let running = (0..box_count).filter(|index| index % 5 != 4);
    let duration = cluster
        .wait_until(running, 60, |mesh| {
            has_template_text(mesh, "after the failure")
        })
        .await;
    sleep_seconds(300).await;
    count_packets();
    sleep_seconds(600).await;
    println!(
        "20 % down: operator change in {duration:.1?}, then {:.1} packets/s",
        count_packets() as f64 / 600.0
    );
}

#[test]
fn mesh_of_100_boxes_meets_traffic_budgets() {
    run_simulation(async { measure_mesh(LinkConfig::building(100), 100).await });
}

#[test]
#[ignore = "a benchmark of a few minutes"]
fn full_size_meshes_meet_traffic_budgets() {
    for (name, config, box_count) in [
        ("building", LinkConfig::building(600), 600),
        ("flat", LinkConfig::flat(600), 600),
        ("building", LinkConfig::building(1000), 1000),
    ] {
        println!("{name}:");
        run_simulation(measure_mesh(config, box_count));
    }
}
