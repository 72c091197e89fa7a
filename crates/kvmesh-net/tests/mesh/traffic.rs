//! What spreading a record costs.

use kvmesh_net::mesh::{MemberTopic, Mesh, Urgency};
use kvmesh_sim::{LinkConfig, run_simulation};

use crate::cluster::{Cluster, sleep_seconds};

const TOPIC: MemberTopic = MemberTopic::TemplateAdvertisement;

#[test]
fn gossip_reaches_most_boxes_at_once_and_the_rest_with_later_advertisements() {
    const BOX_COUNT: usize = 200;
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(BOX_COUNT), BOX_COUNT).await;
        cluster.set_nearby_groups(20);
        sleep_seconds(120).await;
        cluster.network.take_counters();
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
        let packets_per_record = cluster.network.take_counters().count_packets() / 8;
        println!("holder_counts are {holder_counts:?}, packets_per_record is {packets_per_record}");
        assert!(holder_counts[0] >= BOX_COUNT / 2);
        assert_eq!(holder_counts[7], BOX_COUNT);
        assert!(packets_per_record < 5 * BOX_COUNT as u64 / 2);
    });
}
