//! A confirmed record is kept, and later commands see it.

mod relabeling;

use kvmesh_sim::{LinkConfig, LinkFault, run_simulation};

use crate::cluster::{Cluster, create_random_text, get_template_version, sleep_seconds};
use crate::scale::set_nearest_peers;

#[test]
fn catch_up_sees_an_edit_that_was_just_confirmed_far_away() {
    const BOX_COUNT: usize = 150;
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::building(BOX_COUNT), BOX_COUNT).await;
        set_nearest_peers(&cluster);
        cluster.network.apply_fault(&LinkFault::Degrade {
            nodes: (0..BOX_COUNT).collect(),
            mbps: 2.0,
            loss: 0.0,
            corruption: 0.0,
        });
        for version in 1..=5 {
            sleep_seconds(300).await;
            let text = create_random_text(20_000 + version);
            cluster.publish_template(0, &text).await.unwrap();
            let reader = &cluster.meshes[BOX_COUNT - version];
            reader.catch_up().await.unwrap();
            assert_eq!(get_template_version(reader, "house"), version as u64);
        }
    });
}

#[test]
fn change_finds_the_few_running_boxes_of_a_large_mesh() {
    const BOX_COUNT: usize = 202;
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(BOX_COUNT), BOX_COUNT).await;
        cluster.set_nearby_groups(20);
        sleep_seconds(60).await;
        // Neither is nearby, and they are the last in ID order.
        let mut indices: Vec<_> = (1..BOX_COUNT).collect();
        indices.sort_by_key(|index| (*index >= 20, cluster.get_id(*index)));
        for index in &indices[..BOX_COUNT - 3] {
            cluster.network.kill_node(*index);
        }
        cluster.publish_template(0, "text").await.unwrap();
    });
}

#[test]
fn context_size_of_a_stopped_box_is_known_and_follows_its_configuration() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(3), 3).await;
        for context_tokens in [4096, 8192] {
            cluster.start_box(2).await;
            let task = tokio::spawn(
                cluster.meshes[2]
                    .clone()
                    .publish_context_size(context_tokens),
            );
            sleep_seconds(60).await;
            task.abort();
            cluster.meshes[2].flush().await;
            cluster.network.kill_node(2);
            for (member, actual_tokens) in cluster.meshes[0].list_context_sizes() {
                assert_eq!(
                    actual_tokens,
                    if member.id == cluster.get_id(2) {
                        context_tokens
                    } else {
                        8192
                    }
                );
            }
        }
    });
}
