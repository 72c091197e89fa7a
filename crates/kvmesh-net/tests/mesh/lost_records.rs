//! The box with the join address loses its member list.

use kvmesh_net::mesh::{ChangeError, KnownMembers, MeshError, MeshView};
use kvmesh_sim::{LinkConfig, LinkFault, run_simulation};

use crate::cluster::{Cluster, sleep_seconds};

/// Restarts box 0 in a partition, without its files under `prefix`.
async fn isolate_first_box(cluster: &mut Cluster, prefix: &str) {
    sleep_seconds(30).await;
    cluster.network.power_off_node(0);
    cluster.network.get_disk(0).delete_files(prefix);
    cluster.network.apply_fault(&LinkFault::Partition(vec![0]));
    cluster.start_box(0).await;
    sleep_seconds(10).await;
}

fn get_member_view(cluster: &Cluster, index: usize) -> MeshView {
    let encoded = cluster.meshes[index].export_view();
    MeshView::decode(cluster.operator.public_key(), &encoded).unwrap()
}

#[test]
fn box_without_its_records_still_needs_a_quorum_and_rejoins() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(8), 8).await;
        isolate_first_box(&mut cluster, "records/").await;
        let result = cluster.publish_template(0, "alone").await;
        assert!(
            matches!(result, Err(ChangeError::NoQuorum(_))),
            "{result:?}"
        );
        cluster.network.apply_fault(&LinkFault::Heal);
        cluster.publish_template(0, "together").await.unwrap();
        assert_eq!(cluster.meshes[0].get_members().len(), 8);
    });
}

#[test]
fn operator_refuses_a_box_with_a_new_disk_but_not_a_mesh_that_has_shrunk() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(3), 3).await;
        let (mut known_members, invitation) = (KnownMembers::default(), cluster.invitation.id());
        known_members.update(&get_member_view(&cluster, 1));
        cluster.revoke_box(1, 2).await;
        let view = get_member_view(&cluster, 1);
        known_members.check_quorum(&view).unwrap();
        known_members.check_closure(&view, &invitation).unwrap();

        isolate_first_box(&mut cluster, "").await;
        let view = get_member_view(&cluster, 0);
        known_members.update(&view);
        for result in [
            known_members.check_quorum(&view),
            known_members.check_closure(&view, &invitation),
        ] {
            assert!(
                matches!(result, Err(MeshError::UnlistedMember(_))),
                "{result:?}"
            );
        }
    });
}
