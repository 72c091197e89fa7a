//! A handshake's epoch shows whether the peer runs a release before 0.5.0.

use std::time::Duration;

use kvmesh_core::identity::KeyPair;
use kvmesh_sim::{LinkConfig, SimNetwork, get_node_address, run_simulation};

use crate::mesh::{Credentials, Mesh, MeshConfig, MeshError, Operator};

const BOX_COUNT: usize = 4;

/// Returns the first box. The last `legacy_count` boxes show it the epoch of 0.4.0.
async fn start_mesh(network: &SimNetwork, operator: &Operator, legacy_count: usize) -> Mesh {
    let invitation = operator.create_invitation([9; 32]);
    let mut meshes: Vec<Mesh> = Vec::new();
    for index in 0..BOX_COUNT {
        let config = MeshConfig {
            credentials: Credentials::enrol(
                &invitation,
                KeyPair::from_seed([index as u8; 32]),
                "flat",
            ),
            join_addresses: vec![get_node_address(0)],
            fingerprint: Default::default(),
        };
        let mesh = Mesh::start(&network.start_node(index), config)
            .await
            .unwrap();
        if index >= BOX_COUNT - legacy_count {
            let mut sessions = mesh.transport().datagrams.sessions.lock();
            sessions
                .get_or_insert_peer(meshes[0].local_id())
                .local_epoch = 1;
        }
        meshes.push(mesh);
    }
    tokio::time::sleep(Duration::from_secs(60)).await;
    meshes.swap_remove(0)
}

#[test]
fn edit_needs_three_boxes_that_retain_earlier_texts() {
    for legacy_count in [1, 2] {
        run_simulation(async move {
            let network = SimNetwork::new(LinkConfig::flat(BOX_COUNT));
            let operator = Operator::new(KeyPair::from_seed([8; 32]));
            let mesh = start_mesh(&network, &operator, legacy_count).await;
            (operator.publish_template(&mesh, "house", "first").await).unwrap();
            for result in [
                mesh.check_revision_quorum().await,
                operator.publish_template(&mesh, "house", "second").await,
            ] {
                match legacy_count {
                    1 => result.unwrap(),
                    _ => assert!(
                        matches!(result, Err(MeshError::NoQuorum { .. })),
                        "{result:?}"
                    ),
                }
            }
        });
    }
}
