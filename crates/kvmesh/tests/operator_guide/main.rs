//! Follows the operator's guide command by command, on real processes.

mod building;
#[path = "../common/mod.rs"]
mod common;
mod mistakes;

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::time::Instant;

use building::Building;
use common::tiny_model::TinyModel;

const GUIDE: &str = include_str!("../../../../docs/operator-guide.md");

#[test]
fn guide_works_on_real_processes() {
    let mut building = Building::new();
    let mut steps: Vec<(&str, &str, Vec<&str>)> = Vec::new();
    for block in GUIDE.split("```console\n").skip(1) {
        for line in block.lines().take_while(|line| *line != "```") {
            match line.split_once("$ ") {
                Some((machine_name, script)) => steps.push((machine_name, script, Vec::new())),
                None => steps.last_mut().unwrap().2.push(line),
            }
        }
    }
    assert!(steps.len() > 70);
    for drive in ["usb", "backup"] {
        fs::create_dir(building.directory.path().join(drive)).unwrap();
    }
    TinyModel::new(1).write_file(&building.directory.path().join("usb/new-model.gguf"));
    for (machine_name, script, expected_lines) in steps {
        let start_time = Instant::now();
        building.follow_step(machine_name, script, &expected_lines);
        println!(
            "{:5.1} s  {machine_name}$ {script}",
            start_time.elapsed().as_secs_f64()
        );
    }

    let data_directory = &building.machines["box2"].config.data_directory;
    assert!(!data_directory.join("invitation").exists());
    let key_path = building.machines["laptop"]
        .home_directory
        .join(".config/kvmesh/operator.key");
    for path in [key_path, data_directory.join("identity/credentials")] {
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }
    let members = building
        .run_script("laptop", "kvmesh members --json")
        .unwrap();
    assert_eq!(
        serde_json::from_str::<Vec<serde_json::Value>>(&members)
            .unwrap()
            .len(),
        2
    );
}
