//! The simulator takes no shortcut while a mesh forms.

use kvmesh_lab::cluster::ClusterSettings;
use kvmesh_lab::links::Routing;
use kvmesh_lab::policy::LabPolicy;
use kvmesh_lab::simulation::SimulatedCluster;
use kvmesh_lab::workload::{Topology, parse_workload};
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

fn create_estate_settings(node_count: usize, has_separate_zones: bool) -> ClusterSettings {
    let mut scenario = parse_workload(SCENARIO.as_bytes()).unwrap().scenario;
    scenario.node_count = node_count;
    scenario.topology = Topology::Estate;
    ClusterSettings {
        has_separate_zones,
        ..ClusterSettings::new(scenario, LabPolicy::Default)
    }
}

#[test]
fn estate_above_the_member_limit_needs_separate_zones() {
    let error = create_estate_settings(5000, false).validate().unwrap_err();
    assert!(error.to_string().contains("--separate-zones"), "{error}");
    create_estate_settings(5000, true).validate().unwrap();
}

#[test]
fn zones_form_one_mesh_over_the_cable_unless_they_are_separate() {
    let is_founding = |node: &usize| node % 500 < 4;
    let late_nodes: Vec<_> = (0..1004).filter(|node| !is_founding(node)).collect();
    for (has_separate_zones, expected_count) in [(false, 12), (true, 4)] {
        run_simulation(async {
            let settings = create_estate_settings(1004, has_separate_zones);
            let start = SimulatedCluster::start_without(&settings, true, &late_nodes, None, None);
            let cluster = start.await.unwrap();
            for node in (0..1004).filter(is_founding) {
                assert_eq!(
                    cluster.get_mesh(node).unwrap().get_members().len(),
                    expected_count
                );
            }
        });
    }
}

#[test]
fn large_mesh_has_several_invitations() {
    let closures = create_estate_settings(3000, false).sign_invitation_closures(0);
    assert_eq!(closures.unwrap().len(), 3);
}
