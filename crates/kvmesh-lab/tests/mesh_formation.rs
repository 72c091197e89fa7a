//! The simulator takes no shortcut while a mesh forms.

use kvmesh_lab::cluster::{Cluster, ClusterSettings};
use kvmesh_lab::links::Routing;
use kvmesh_lab::policy::LabPolicy;
use kvmesh_lab::simulation::SimulatedCluster;
use kvmesh_lab::workload::{Publication, Topology, parse_workload};
use kvmesh_sim::run_simulation;

const SCENARIO: &str = r#"{"type":"scenario","name":"formation","nodes":8,"topology":"building","link_mbps":[2,8],"loss":0.02,"flash_mb":48,"duration_s":1,"seed":1}"#;
const LATE_NODE: usize = 7;

#[test]
fn simulated_mesh_forms_with_path_discovery_and_without_prewritten_records() {
    run_simulation(async {
        let scenario = parse_workload(SCENARIO.as_bytes()).unwrap().scenario;
        let mut settings = ClusterSettings::new(scenario, LabPolicy::Default);
        settings.routing = Routing::Hwmp;
        let start = SimulatedCluster::start_without(&settings, true, &[LATE_NODE], None, None);
        let cluster = start.await.unwrap();
        assert!(cluster.network().get_counters().path_floods > 0);
        let late_disk = cluster.network().get_disk(LATE_NODE);
        assert!(late_disk.copy_files("records/").is_empty());
    });
}

fn create_settings(node_count: usize, topology: Topology) -> ClusterSettings {
    let mut scenario = parse_workload(SCENARIO.as_bytes()).unwrap().scenario;
    scenario.node_count = node_count;
    scenario.topology = topology;
    ClusterSettings::new(scenario, LabPolicy::Default)
}

#[test]
fn only_an_estate_may_exceed_the_member_limit() {
    let error = create_settings(5000, Topology::Building)
        .validate()
        .unwrap_err();
    assert!(error.to_string().contains("`estate`"), "{error}");
    create_settings(5000, Topology::Estate).validate().unwrap();
}

#[test]
fn zones_have_their_own_members_and_get_a_publication_over_the_cable() {
    let mut settings = create_settings(16, Topology::Estate);
    settings.scenario.zone_size = Some(6);
    let simulate = async |cluster: &SimulatedCluster| {
        let publication = Publication {
            node: 7,
            name: "house".into(),
            text: "rules".into(),
        };
        cluster.publish_template(&publication).await?;
        tokio::time::sleep(std::time::Duration::from_secs(60)).await;
        for node in 0..16 {
            let mesh = cluster.get_mesh(node)?;
            assert_eq!(mesh.get_members().len(), if node < 12 { 6 } else { 4 });
            assert_eq!(mesh.get_published_templates().len(), 1, "node {node}");
        }
        Ok(())
    };
    SimulatedCluster::run(&settings, true, simulate).unwrap();
}

#[test]
fn large_mesh_has_several_invitations() {
    let closures = create_settings(3000, Topology::Building).sign_invitation_closures(0);
    assert_eq!(closures.unwrap().len(), 3);
}

#[test]
fn further_zones_cost_a_box_no_packets_and_only_their_directory_entries() {
    const ZONE_SIZE: usize = 5;
    let [small, large] = [2, 10].map(|zone_count| {
        let mut settings = create_settings(zone_count * ZONE_SIZE, Topology::Estate);
        settings.scenario.zone_size = Some(ZONE_SIZE);
        run_simulation(async {
            let cluster = SimulatedCluster::start(&settings, true).await.unwrap();
            // A gateway, and an ordinary box.
            let count_packets = || {
                [0, 1].map(|node| {
                    cluster
                        .get_mesh(node)
                        .unwrap()
                        .transport()
                        .get_traffic()
                        .control
                        .sent_packets
                })
            };
            let initial_counts = count_packets();
            tokio::time::sleep(std::time::Duration::from_secs(3600)).await;
            let counts = count_packets();
            let files = cluster.network().get_disk(1).copy_files("records/");
            let size_bytes: usize = files.iter().map(|(_, content)| content.len()).sum();
            let result = (
                counts[0] - initial_counts[0],
                counts[1] - initial_counts[1],
                size_bytes,
            );
            println!("{zone_count} zones: packets of a gateway and a box, and bytes: {result:?}");
            result
        })
    });
    assert!(
        large.0 < small.0 * 3 / 2 && large.1 < small.1 * 5 / 4,
        "{small:?} {large:?}"
    );
    assert!(large.2 < small.2 + 8 * 1024, "{small:?} {large:?}");
}
