//! Gateways that fail, move, or are replaced.

use kvmesh_core::identity::NodeId;
use kvmesh_net::operator::{fetch_blob, find_working_route, move_gateways};
use kvmesh_sim::DiskFaults;

use super::*;

/// Drops the packets between the box `index` and each of `peers`.
fn block_links(cluster: &Cluster, index: usize, peers: &'static [usize]) {
    cluster.network.set_packet_filter(move |packet| {
        let ends = [packet.source, packet.destination];
        !(ends.contains(&index) && ends.iter().any(|end| peers.contains(end)))
    });
}

async fn move_east_gateways(cluster: &Cluster, indices: &[usize]) -> Result<Zone, ChangeError> {
    let session = DirectSession::new(&cluster.operator, &cluster.meshes[OFFICE]);
    let addresses = Vec::from_iter(indices.iter().copied().map(get_node_address));
    move_gateways(&session, get_zone_id(EAST.start), &addresses).await
}

async fn close_east_invitation(cluster: &Cluster) {
    let (operator, mesh) = (&cluster.operator, &cluster.meshes[6]);
    let view = operator.read_members(mesh).await.unwrap();
    let closure = operator.sign_invitation_closure(&view, create_invitation(cluster, 6).id());
    (operator.submit_site_change(mesh, &closure.unwrap()).await).unwrap();
    sleep_seconds(20).await;
    assert!(
        get_east_zone(&cluster.meshes[OFFICE])
            .invitations
            .is_empty()
    );
}

fn list_east_gateway_ids(cluster: &Cluster) -> Vec<NodeId> {
    Vec::from_iter(get_east_zone(&cluster.meshes[OFFICE]).iter_gateway_ids())
}

/// Bug S582.
#[test]
fn edit_avoids_a_gateway_without_its_radio() {
    run_with_seeds(async |seed| {
        let cluster = start_site(seed).await;
        for (index, peers) in [(4, &[5, 6, 7]), (5, &[4, 6, 7])] {
            block_links(&cluster, index, peers);
            sleep_seconds(60).await;
            let start_time = cluster.network.get_elapsed_time();
            (cluster.publish_template(OFFICE, &index.to_string()).await).unwrap();
            assert!((cluster.network.get_elapsed_time() - start_time).as_secs() < 30);
            // A set of three would need the next isolated gateway.
            block_links(&cluster, index, &[]);
            sleep_seconds(60).await;
            cluster.publish_template(OFFICE, "third").await.unwrap();
        }
    });
}

#[test]
fn zone_without_a_quorum_is_reached_through_the_gateway_with_the_most_peers() {
    run_with_seeds(async |seed| {
        let cluster = start_site(seed).await;
        cluster.network.power_off_node(7);
        for (index, peers) in [(4, &[5, 6]), (5, &[4, 6])] {
            block_links(&cluster, index, peers);
            let office = &cluster.meshes[OFFICE];
            let route = find_working_route(office, get_zone_id(index), &[]).await;
            assert_eq!(route.unwrap().gateway_id, cluster.get_id(peers[0]));
        }
    });
}

#[test]
fn edit_avoids_a_gateway_that_cannot_write() {
    run_with_seeds(async |seed| {
        for index in [4, 5] {
            let cluster = start_site(seed).await;
            cluster.network.get_disk(index).set_faults(DiskFaults {
                write_error_share: 1.0,
                ..DiskFaults::default()
            });
            cluster.publish_template(OFFICE, "third").await.unwrap();
        }
    });
}

/// Bug P596.
#[test]
fn gateway_that_is_off_during_the_closure_is_listed() {
    run_with_seeds(async |seed| {
        let cluster = start_unlinked_site(seed).await;
        wait_for_text(&cluster, EAST, "first").await;
        sleep_seconds(10).await;
        cluster.network.power_off_node(5);
        close_east_invitation(&cluster).await;
        assert_eq!(
            list_east_gateway_ids(&cluster),
            [4, 5].map(|index| cluster.get_id(index))
        );
    });
}

/// Bug P597.
#[test]
fn move_keeps_the_former_gateways_until_a_new_one_responds() {
    run_with_seeds(async |seed| {
        let cluster = start_site(seed).await;
        close_east_invitation(&cluster).await;
        // It responds within its zone, but has no cable.
        block_links(&cluster, 7, &[0, 1, 2, 3]);
        for indices in [&[7][..], &[7], &[BOX_COUNT], &[20, 21, 22, 23]] {
            let result = move_east_gateways(&cluster, indices).await;
            assert!(
                matches!(result, Err(ChangeError::Unconfirmed(_))),
                "{result:?}"
            );
            cluster.publish_template(OFFICE, "third").await.unwrap();
        }
        move_east_gateways(&cluster, &[6]).await.unwrap();
        assert_eq!(list_east_gateway_ids(&cluster), [cluster.get_id(6)]);
        cluster.publish_template(OFFICE, "fourth").await.unwrap();
    });
}

/// Bug P598.
#[test]
fn move_finds_a_gateway_at_its_new_address() {
    run_with_seeds(async |seed| {
        let mut cluster = start_site(seed).await;
        close_east_invitation(&cluster).await;
        move_east_gateways(&cluster, &[4]).await.unwrap();
        cluster.network.power_off_node(4);
        for (path, content) in cluster.network.get_disk(4).copy_files("") {
            cluster.network.get_disk(BOX_COUNT).set_file(&path, content);
        }
        let config = MeshConfig {
            credentials: Credentials::enrol(
                &create_invitation(&cluster, 4),
                create_key_pair(4),
                "4",
            ),
            join_addresses: vec![get_node_address(5)],
            fingerprint: Fingerprint::default(),
        };
        let platform = cluster.network.start_node(BOX_COUNT);
        cluster.meshes[4] = Mesh::start(&platform, config).await.unwrap();
        sleep_seconds(60).await;
        let zone = move_east_gateways(&cluster, &[BOX_COUNT]).await.unwrap();
        assert_eq!(zone.list_addresses(), [get_node_address(BOX_COUNT)]);
        assert_eq!(list_east_gateway_ids(&cluster), [cluster.get_id(4)]);
        cluster.publish_template(OFFICE, "third").await.unwrap();
    });
}

/// Bug S583.
#[test]
fn blank_gateway_sends_no_text_to_a_revoked_box() {
    run_with_seeds(async |seed| {
        let mut cluster = start_site(seed).await;
        let (invitation, revoked_indices) = (create_invitation(&cluster, 4), [7, BOX_COUNT]);
        let mesh = start_mesh(&cluster, BOX_COUNT, &invitation, 4).await;
        cluster.meshes.push(mesh);
        wait_for_text(&cluster, [BOX_COUNT], "second").await;
        sleep_seconds(60).await;
        // Neither learns of the other's revocation, so together they open the gateway's gate.
        let mut revocations = Change::default();
        for index in revoked_indices {
            let revocation = cluster.operator.sign_revocation(cluster.get_id(index));
            revocations.records.extend(revocation.unwrap().encoded);
        }
        (cluster
            .operator
            .submit_site_change(&cluster.meshes[6], &revocations)
            .await)
            .unwrap();
        let has_leaked = |cluster: &Cluster| {
            (revoked_indices.iter())
                .any(|index| has_template_text(&cluster.meshes[*index], "third"))
        };
        cluster.publish_template(OFFICE, "third").await.unwrap();
        cluster.network.power_off_node(4);
        cluster.network.get_disk(4).delete_files("");
        block_links(&cluster, 4, &[5, 6]);
        // The second start has the text on flash.
        for _ in 0..2 {
            cluster.meshes[4] = start_mesh(&cluster, 4, &invitation, 3).await;
            sleep_seconds(200).await;
            assert!(has_template_text(&cluster.meshes[4], "third"));
            assert!(!has_leaked(&cluster));
        }
        // Now only that gateway can deliver a text.
        block_links(&cluster, 5, &[0, 1, 2, 3, 8, 9]);
        sleep_seconds(60).await;
        cluster.publish_template(OFFICE, "fourth").await.unwrap();
        assert!(!has_leaked(&cluster));
    });
}

/// Bug S840.
#[test]
fn restarted_gateway_sends_no_text_to_other_zones_before_its_read() {
    run_with_seeds(async |seed| {
        let mut cluster = start_site(seed).await;
        cluster
            .network
            .apply_fault(&LinkFault::Partition(EAST.collect()));
        assert_unconfirmed(cluster.publish_template(OFFICE, "third").await, "east");
        wait_for_text(&cluster, [0], "third").await;
        // It cannot know whether the gateways of the zone "east" were revoked meanwhile.
        (cluster.network).apply_fault(&LinkFault::Partition(vec![0, 4, 5, 6, 7]));
        start_zone_box(&mut cluster, 0).await;
        sleep_seconds(120).await;
        let gateway = &cluster.meshes[0];
        find_route(gateway, get_zone_id(4), &[]).await.unwrap();
        let route = find_route(&cluster.meshes[4], ZoneId::FIRST, &[])
            .await
            .unwrap();
        let target = ZoneTarget {
            target: &cluster.meshes[4],
            route,
        };
        let blob = gateway
            .log()
            .read(|register| register.list_required_blobs())
            .pop_first();
        assert!(fetch_blob(&target, &blob.unwrap()).await.is_err());
        wait_for_text(&cluster, EAST, "second").await;
        cluster.network.apply_fault(&LinkFault::Heal);
        wait_for_text(&cluster, EAST, "third").await;
    });
}

/// Bug P591.
#[test]
fn box_of_another_zone_at_a_join_address_is_no_refusal() {
    run_with_seeds(async |seed| {
        let mut cluster = start_site(seed).await;
        cluster.network.power_off_node(7);
        // Its join addresses are those of a box in the first zone, and of its own gateway.
        cluster.meshes[7] = start_mesh(&cluster, 7, &create_invitation(&cluster, 7), 3).await;
        for _ in 0..300 {
            sleep_seconds(1).await;
            assert_eq!(cluster.meshes[7].find_refusing_join_address(), None);
        }
    });
}
