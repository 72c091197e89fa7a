//! What disseminating and confirming a record costs.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use kvmesh_log::templates::TemplateEdit;
use kvmesh_net::mesh::{MemberTopic, Mesh, Urgency};
use kvmesh_sim::{LinkConfig, LinkFault, run_simulation};

use crate::cluster::{Cluster, has_template_text, run_with_seeds, sleep_seconds};

const TOPIC: MemberTopic = MemberTopic::TemplateAdvertisement;

#[test]
fn gossip_reaches_most_boxes_at_once_and_the_rest_with_later_advertisements() {
    const BOX_COUNT: usize = 200;
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(BOX_COUNT), BOX_COUNT).await;
        cluster.set_nearby_groups(20);
        sleep_seconds(300).await;
        cluster.take_packet_count();
        let count_holders = || {
            let signer = cluster.get_id(0);
            let has_record = |mesh: &&Mesh| {
                (mesh.get_records(TOPIC).iter()).any(|record| record.signer == signer)
            };
            cluster.meshes.iter().filter(has_record).count()
        };
        let mut holder_counts = Vec::new();
        for mesh in &cluster.meshes[..8] {
            (mesh.publish_record(TOPIC, 0, vec![1; 200].into(), Urgency::Normal)).unwrap();
            sleep_seconds(30).await;
            holder_counts.push(count_holders());
        }
        let packets_per_record = cluster.take_packet_count() / 8;
        println!("holder_counts are {holder_counts:?}, packets_per_record is {packets_per_record}");
        assert!(holder_counts[0] >= BOX_COUNT / 2);
        assert_eq!(holder_counts[7], BOX_COUNT);
        assert!(packets_per_record < 5 * BOX_COUNT as u64 / 2);
    });
}

#[test]
fn change_that_loses_to_a_concurrent_edit_is_confirmed_without_polling() {
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(6), 6).await;
        let (operator, mesh) = (&cluster.operator, &cluster.meshes[0]);
        cluster.publish_template(1, "first").await.unwrap();
        let snapshot = operator.read_snapshot(mesh).await.unwrap();
        let change = operator
            .sign_edit(&snapshot, "house", TemplateEdit::Remove)
            .unwrap();
        cluster.network.apply_fault(&LinkFault::Partition(vec![0]));
        for text in ["second", "third"] {
            cluster.publish_template(1, text).await.unwrap();
        }
        sleep_seconds(60).await;
        cluster.network.apply_fault(&LinkFault::Heal);
        cluster.network.take_counters();
        operator.submit_change(mesh, &change, None).await.unwrap();
        let packet_count = cluster.network.take_counters().count_packets();
        assert!(packet_count < 200, "packet_count is {packet_count}");
        cluster
            .wait_until(0..6, 30, |mesh| has_template_text(mesh, "third"))
            .await;
    });
}

#[test]
fn immediate_record_of_1_kb_is_sent_to_each_box_once() {
    const BOX_COUNT: usize = 20;
    const BODY_BYTES: usize = 1000;
    run_with_seeds(async |seed| {
        let config = LinkConfig {
            seed,
            ..LinkConfig::flat(BOX_COUNT)
        };
        let cluster = Cluster::start(config, BOX_COUNT).await;
        cluster.set_nearby_groups(BOX_COUNT);
        sleep_seconds(120).await;
        let copy_count = Arc::new(AtomicUsize::new(0));
        let counter = copy_count.clone();
        cluster.network.set_packet_filter(move |packet| {
            let is_copy = packet.payload.len() >= BODY_BYTES;
            counter.fetch_add(usize::from(is_copy), Ordering::Relaxed);
            true
        });
        let body = vec![1; BODY_BYTES].into();
        (cluster.meshes[0].publish_record(TOPIC, 0, body, Urgency::Immediate)).unwrap();
        let has_record = |mesh: &Mesh| !mesh.get_records(TOPIC).is_empty();
        cluster.wait_until(0..BOX_COUNT, 5, has_record).await;
        sleep_seconds(30).await;
        assert_eq!(copy_count.load(Ordering::Relaxed), BOX_COUNT - 1);
    });
}
