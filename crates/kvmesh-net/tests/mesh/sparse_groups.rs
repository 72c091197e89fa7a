//! Two small groups that reconnect while all other members are off.

use std::time::Duration;

use futures::future::join_all;
use kvmesh_log::templates::TemplateEdit;
use kvmesh_net::operator::fetch_snapshot;
use kvmesh_sim::{LinkConfig, run_simulation};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep_until};

use crate::cluster::{Cluster, has_template_text, sleep_seconds};

const TRIAL_COUNT: usize = 8;
const EDITING_BOX_COUNT: usize = 3;
const TRIAL_BOX_COUNT: usize = 5;

/// The trials run at once, and their boxes cannot reach those of another.
fn check_sparse_groups(box_count: usize, seed: u64) {
    run_simulation(async {
        let config = LinkConfig {
            seed,
            ..LinkConfig::flat(box_count)
        };
        let cluster = Cluster::start(config, box_count).await;
        cluster.set_nearby_groups(10);
        sleep_seconds(180).await;
        let mut indices = Vec::from_iter(0..box_count);
        indices.shuffle(&mut StdRng::seed_from_u64(seed));
        for index in indices.split_off(TRIAL_COUNT * TRIAL_BOX_COUNT) {
            cluster.network.power_off_node(index);
        }
        let separate_groups = |is_split: bool| {
            let mut groups = vec![None; box_count];
            for (position, index) in indices.iter().enumerate() {
                let is_cut_off = is_split && position % TRIAL_BOX_COUNT >= EDITING_BOX_COUNT;
                groups[*index] = Some((position / TRIAL_BOX_COUNT, is_cut_off));
            }
            (cluster.network).set_packet_filter(move |packet| {
                groups[packet.source] == groups[packet.destination]
            });
        };
        separate_groups(true);
        sleep_seconds(100).await;
        // No set is named, so the three boxes of a group confirm its edit, if they find each other.
        let reconnection_time = Instant::now() + Duration::from_secs(105);
        let confirm_edit = async |trial: &[usize]| {
            let mesh = &cluster.meshes[trial[0]];
            let snapshot = fetch_snapshot(mesh).await.unwrap();
            let edit = TemplateEdit::Publish("new".into());
            let change = cluster
                .operator
                .sign_edit(&snapshot, "house", edit)
                .unwrap();
            mesh.log()
                .append(&change.entries, &change.blobs)
                .await
                .unwrap();
            let ids: Vec<_> = change.entries.iter().map(|entry| entry.id()).collect();
            let result = mesh.log().confirm(&ids).await;
            result.is_err_and(|error| error.is_without_set() && error.reached_count >= 3)
        };
        let results = join_all(indices.chunks(TRIAL_BOX_COUNT).map(confirm_edit)).await;
        sleep_until(reconnection_time).await;
        let confirmed_trials = std::iter::zip(indices.chunks(TRIAL_BOX_COUNT), results)
            .filter_map(|(trial, is_confirmed)| is_confirmed.then_some(trial));
        let confirmed_indices = Vec::from_iter(confirmed_trials.flatten().copied());
        assert!(2 * confirmed_indices.len() > indices.len());
        separate_groups(false);
        sleep_seconds(30).await;
        for index in confirmed_indices {
            let mesh = &cluster.meshes[index];
            // A box with a tripped circuit breaker searches no further, and marks its answers.
            if box_count >= 200 && mesh.is_isolated() {
                assert!(!mesh.currency().is_current());
                continue;
            }
            assert!(
                has_template_text(mesh, "new"),
                "box {index} of {box_count} lacks the edit"
            );
        }
    });
}

#[test]
fn group_has_an_edit_within_30_s_of_reconnecting_while_most_boxes_are_off() {
    for (box_count, seed) in [(180, 1), (180, 2), (240, 1)] {
        check_sparse_groups(box_count, seed);
    }
}

#[test]
#[ignore = "takes minutes"]
fn group_of_a_large_mesh_has_an_edit_within_30_s_of_reconnecting() {
    (1..=2).for_each(|seed| check_sparse_groups(600, seed));
}

/// Only a write quorum and groups of four run. Returns each current group's delay from its reconnection to the
/// quorum until it has the confirmed edit. The groups never reach each other.
fn measure_delays_beside_a_quorum(box_count: usize, seed: u64) -> Vec<Duration> {
    const GROUP_COUNT: usize = 8;
    const GROUP_SIZE: usize = 4;
    run_simulation(async {
        let config = LinkConfig {
            seed,
            ..LinkConfig::flat(box_count)
        };
        let cluster = Cluster::start(config, box_count).await;
        cluster.set_nearby_groups(10);
        cluster.publish_template(0, "old").await.unwrap();
        sleep_seconds(180).await;
        let (holders, mut indices) = cluster.split_write_quorum();
        // Neighbors hear each other, and so notice no outage.
        let has_holder = |index: &usize| holders.iter().any(|other| other / 10 == index / 10);
        indices.retain(|index| index % 10 < GROUP_SIZE && !has_holder(index));
        (indices.as_chunks_mut::<GROUP_SIZE>().0).shuffle(&mut StdRng::seed_from_u64(seed));
        indices.truncate(GROUP_SIZE * GROUP_COUNT);
        for index in &indices {
            cluster.meshes[*index].currency().wait_until_current().await;
        }
        let is_off = |index: &usize| !holders.contains(index) && !indices.contains(index);
        cluster.kill_boxes(&Vec::from_iter((0..box_count).filter(is_off)));
        let mut groups = vec![None; box_count];
        for (position, index) in indices.iter().enumerate() {
            groups[*index] = Some(position / GROUP_SIZE);
        }
        let separate_groups = |is_split: bool| {
            let groups = groups.clone();
            cluster.network.set_packet_filter(move |packet| {
                let ends = [groups[packet.source], groups[packet.destination]];
                ends[0] == ends[1] || (!is_split && ends.contains(&None))
            });
        };
        separate_groups(true);
        sleep_seconds(100).await;
        cluster.publish_template(holders[0], "new").await.unwrap();
        sleep_seconds(105).await;
        separate_groups(false);
        let is_current = |index: &usize| cluster.meshes[*index].currency().are_templates_current();
        let mut groups = Vec::from_iter(indices.chunks(GROUP_SIZE));
        groups.retain(|group| group.iter().all(is_current));
        assert!(!groups.is_empty(), "every group has noticed its outage");
        let has_edit = |mesh: &kvmesh_net::mesh::Mesh| has_template_text(mesh, "new");
        let wait_for_group = |group: &[usize]| cluster.wait_until(group.to_vec(), 900, has_edit);
        join_all(groups.into_iter().map(wait_for_group)).await
    })
}

/// Bug W68. A box that flags its answers has no deadline.
#[test]
#[ignore = "takes minutes"]
fn current_groups_of_a_large_mesh_have_a_confirmed_edit_within_30_s_of_reconnecting() {
    let seed = std::env::var("SEED").map_or(1, |seed| seed.parse().unwrap());
    let delays = measure_delays_beside_a_quorum(600, seed);
    println!("delays are {delays:.1?}");
    assert!(
        delays.iter().all(|delay| delay.as_secs() < 30),
        "a group lacks the edit"
    );
}
