//! Commands that publish faster than the mesh can carry their texts (H639).

use std::time::Duration;

use futures::future::{join, join_all};
use kvmesh_log::{Key, NameHash, TextBlob};
use kvmesh_net::mesh::Mesh;
use kvmesh_net::operator::{SlotWait, wait_for_slot};
use kvmesh_sim::{LinkConfig, run_simulation};
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, create_random_text, has_template_text, sleep_seconds};
use crate::scale::set_nearest_peers;

/// Five chunks, like a template of 1,500 tokens.
const TEXT_BYTES: usize = 6500;

/// Returns the time of the slot of `text` as the template `name` at the box `index`.
pub async fn wait_for_text_slot(
    cluster: &Cluster,
    index: usize,
    name: &str,
    text: &str,
) -> Instant {
    let (mesh, key) = (
        &cluster.meshes[index],
        Key::Template(NameHash::compute(name)),
    );
    let (name, text) = (name.into(), text.into());
    let blobs = vec![TextBlob { name, text }.encode()];
    let ticket = cluster.operator.request_ticket(mesh, key, blobs).await;
    let sleep = |wait: SlotWait| sleep(wait.poll_interval);
    wait_for_slot(mesh, ticket.unwrap(), sleep).await.unwrap();
    Instant::now()
}

/// Publishes a new template for each of `box_indices` at once. Returns their slots in ascending order.
pub async fn import_templates(
    cluster: &Cluster,
    box_indices: &[usize],
    text_bytes: usize,
) -> Vec<Instant> {
    let commands = box_indices.iter().enumerate().map(async |(number, index)| {
        let (name, text) = (
            format!("text-{number}"),
            create_random_text(text_bytes + number),
        );
        let slot_time = wait_for_text_slot(cluster, *index, &name, &text).await;
        let mesh = &cluster.meshes[*index];
        (cluster.operator.publish_template(mesh, &name, &text).await).unwrap();
        slot_time
    });
    let mut slot_times = join_all(commands).await;
    slot_times.sort();
    slot_times
}

#[test]
fn import_through_four_boxes_keeps_the_packet_rate_and_delays_no_edit() {
    const BOX_COUNT: usize = 200;
    const TEMPLATE_COUNT: usize = 24;
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::building(BOX_COUNT), BOX_COUNT).await;
        set_nearest_peers(&cluster);
        cluster.publish_template(0, "first").await.unwrap();
        sleep_seconds(320).await;
        cluster.network.take_counters();
        let start_time = Instant::now();
        let box_indices = Vec::from_iter((0..TEMPLATE_COUNT).map(|number| 50 * (number % 4)));
        let edit = async {
            sleep_seconds(150).await;
            let edit_time = Instant::now();
            wait_for_text_slot(&cluster, 50, "house", "second").await;
            cluster.publish_template(50, "second").await.unwrap();
            let has_edit = |mesh: &Mesh| has_template_text(mesh, "second");
            cluster.wait_until(0..BOX_COUNT, 10, has_edit).await;
            edit_time.elapsed()
        };
        let (_, edit_duration) =
            join(import_templates(&cluster, &box_indices, TEXT_BYTES), edit).await;
        let has_all_texts = |mesh: &Mesh| mesh.get_published_templates().len() > TEMPLATE_COUNT;
        cluster.wait_until(0..BOX_COUNT, 60, has_all_texts).await;
        let packet_count = cluster.network.take_counters().count_packets() as f64;
        let packets_per_s = packet_count / start_time.elapsed().as_secs_f64();
        let packets_per_text = packet_count / (BOX_COUNT * TEMPLATE_COUNT) as f64;
        println!(
            "{packets_per_s} packets/s, {packets_per_text} per box and text, {edit_duration:?}"
        );
        assert!((125.0..250.0).contains(&packets_per_s));
        assert!(packets_per_text < 11.5);
        assert!(edit_duration < Duration::from_secs(10));
    });
}

#[test]
fn boxes_share_one_schedule_while_a_scheduler_is_off() {
    const BOX_COUNT: usize = 12;
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(BOX_COUNT), BOX_COUNT).await;
        cluster.publish_template(0, "first").await.unwrap();
        let mut box_indices = Vec::from_iter(0..BOX_COUNT);
        box_indices.sort_by_key(|index| cluster.get_id(*index));
        cluster.network.power_off_node(box_indices.remove(0));
        // Each text takes 5 s of the budget, and each box alone could publish its two at once.
        let slot_times = import_templates(&cluster, &box_indices.repeat(2), 64_000).await;
        let duration = slot_times[21] - slot_times[0];
        assert!(
            duration > Duration::from_secs(60),
            "duration is {duration:?}"
        );
    });
}

#[test]
fn slots_of_interrupted_commands_do_not_block_a_publication() {
    const BOX_COUNT: usize = 12;
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(BOX_COUNT), BOX_COUNT).await;
        cluster.name_quorum_set().await;
        sleep_seconds(320).await;
        let text = create_random_text(64_000);
        for round in 0..4 {
            let commands =
                (0..BOX_COUNT).map(|index| wait_for_text_slot(&cluster, index, "new", &text));
            let result = tokio::time::timeout(Duration::from_secs(1), join_all(commands)).await;
            assert!(round == 0 || result.is_err());
            sleep_seconds(11).await;
        }
        let start_time = Instant::now();
        let delay = wait_for_text_slot(&cluster, 0, "new", &text).await - start_time;
        assert!((15..25).contains(&delay.as_secs()), "delay is {delay:?}");
    });
}
