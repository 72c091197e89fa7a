//! A power cut after which all boxes but one have a new address.

use std::time::Duration;

use kvmesh_net::mesh::Mesh;
use kvmesh_sim::{LinkConfig, get_node_address};

use crate::addresses::start_wildcard_box;
use crate::cluster::{Cluster, has_revocation, has_template_text, run_with_seeds, sleep_seconds};

/// The network has a second, unused node for each box.
async fn start_cluster(seed: u64, box_count: usize) -> Cluster {
    let config = LinkConfig {
        seed,
        ..LinkConfig::flat(2 * box_count)
    };
    let mut cluster = Cluster::start(config, 0).await;
    for index in 0..box_count {
        let mesh = start_wildcard_box(&cluster, index, index).await;
        cluster.meshes.push(mesh);
    }
    sleep_seconds(120).await;
    cluster.set_nearby_groups(10);
    sleep_seconds(60).await;
    cluster
}

/// Starts the box `index` with its records, at the address of its second node.
async fn start_at_new_address(cluster: &mut Cluster, index: usize) {
    let node_index = cluster.meshes.len() + index;
    let [old_disk, new_disk] = [index, node_index].map(|node| cluster.network.get_disk(node));
    for path in old_disk.list_paths("") {
        new_disk.set_file(&path, old_disk.get_file(&path).unwrap());
    }
    cluster.meshes[index] = start_wildcard_box(cluster, index, node_index).await;
}

/// The box `fixed_index` keeps its address, and starts `delay_s` after the others. Returns the time
/// from then until every box lists every address.
async fn measure_recovery(
    seed: u64,
    box_count: usize,
    fixed_index: usize,
    delay_s: u64,
) -> Duration {
    let mut cluster = start_cluster(seed, box_count).await;
    (0..box_count).for_each(|index| cluster.network.power_off_node(index));
    let moved_indices = || (0..box_count).filter(|index| *index != fixed_index);
    for index in moved_indices() {
        start_at_new_address(&mut cluster, index).await;
    }
    cluster.set_nearby_groups(10);
    sleep_seconds(delay_s).await;
    cluster.meshes[fixed_index] = start_wildcard_box(&cluster, fixed_index, fixed_index).await;
    cluster.set_nearby_groups(10);
    let has_all_addresses = |mesh: &Mesh| {
        moved_indices().all(|index| {
            let member = mesh.get_member(&cluster.get_id(index)).unwrap();
            member.address == get_node_address(box_count + index)
        })
    };
    let delay = cluster
        .wait_until(0..box_count, 600, has_all_addresses)
        .await;
    println!("box_count {box_count}, delay_s {delay_s}: the mesh formed after {delay:?}");
    cluster.publish_template(1, "first").await.unwrap();
    cluster
        .wait_until(0..box_count, 30, |mesh| has_template_text(mesh, "first"))
        .await;
    delay
}

#[test]
fn join_address_is_enough_to_form_the_mesh_again() {
    for (box_count, delay_s) in [(3, 0), (8, 0), (8, 300), (30, 0), (30, 300), (100, 0)] {
        run_with_seeds(async |seed| {
            let delay = measure_recovery(seed, box_count, 0, delay_s).await;
            assert!(delay < Duration::from_secs(90), "delay is {delay:?}");
        });
    }
}

#[test]
fn address_of_any_member_is_enough_to_form_the_mesh_again() {
    for (box_count, delay_s) in [(8, 0), (30, 0), (30, 300)] {
        run_with_seeds(async |seed| {
            let delay = measure_recovery(seed, box_count, 5, delay_s).await;
            assert!(delay < Duration::from_secs(180), "delay is {delay:?}");
        });
    }
}

#[test]
fn revoked_box_with_a_new_address_gets_no_record_from_boxes_that_missed_its_revocation() {
    const BOX_COUNT: usize = 8;
    const REVOKED: usize = 7;
    run_with_seeds(async |seed| {
        let mut cluster = start_cluster(seed, BOX_COUNT).await;
        cluster.network.power_off_node(REVOKED);
        cluster.publish_template(0, "for members").await.unwrap();
        sleep_seconds(30).await;
        (4..REVOKED).for_each(|index| cluster.network.power_off_node(index));
        cluster.revoke_box_without_quorum(0, REVOKED).await;
        (0..4).for_each(|index| cluster.network.power_off_node(index));
        cluster.meshes[0] = start_wildcard_box(&cluster, 0, 0).await;
        for index in 1..BOX_COUNT {
            start_at_new_address(&mut cluster, index).await;
        }
        cluster.wait_until(0..REVOKED, 30, has_revocation).await;
        sleep_seconds(300).await;
        assert!(!has_template_text(&cluster.meshes[REVOKED], "for members"));
        cluster.publish_template(5, "second").await.unwrap();
    });
}
