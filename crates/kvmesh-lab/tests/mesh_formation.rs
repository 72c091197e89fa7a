//! The simulator takes no shortcut while a mesh forms.

use kvmesh_lab::cluster::ClusterSettings;
use kvmesh_lab::links::Routing;
use kvmesh_lab::policy::LabPolicy;
use kvmesh_lab::simulation::SimulatedCluster;
use kvmesh_lab::workload::parse_workload;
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
