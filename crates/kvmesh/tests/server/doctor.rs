//! `kvmesh doctor` names the cause of a fault.

use rustix::process::Signal;
use serde_json::Value;

use crate::common::tiny_model::TinyModel;
use crate::harness::{TestBox, wait_until};

fn list_problems(test_box: &TestBox) -> Vec<Value> {
    let output = test_box.run_command(&["doctor", "--json"]);
    let result: Value = serde_json::from_slice(&output.stdout).unwrap();
    result["problems"].as_array().unwrap().clone()
}

#[test]
fn revoked_box_does_not_blame_the_network() {
    let first_box = TestBox::start_member("1A", None);
    let boxes = ["1B", "1C"].map(|label| TestBox::start_member(label, Some(&first_box)));
    first_box.wait_for_members(3);
    wait_until("1C has a neighbor", || {
        boxes[1].get_json("/status")["neighbors"].get(0).cloned()
    });
    first_box.run_json_command(&["revoke", "1C", "--yes", &first_box.write_operator_key()]);
    let problems = wait_until("1C is refused", || {
        Some(list_problems(&boxes[1])).filter(|problems| !problems.is_empty())
    });
    let codes: Vec<_> = problems.iter().map(|problem| &problem["code"]).collect();
    assert_eq!(codes, ["not_admitted"]);
}

#[test]
fn metadata_that_fails_an_assertion_is_reported_with_its_file() {
    let mut test_box = TestBox::new();
    let path = test_box.directory.path().join("damaged.gguf");
    TinyModel::new(1).write_file(&path);
    let mut content = std::fs::read(&path).unwrap();
    let offset = content.windows(6).position(|text| text == b"<0x41>");
    content[offset.unwrap()..][..6].copy_from_slice(b"<0x40>");
    std::fs::write(&path, content).unwrap();
    (test_box.config.lab.stand_in, test_box.config.model.path) = (None, Some(path));
    assert_eq!(test_box.run_command(&["serve"]).status.code(), Some(1));
    test_box.assert_failure(&["serve"], "damaged.gguf");
    let summary = list_problems(&test_box)[0]["summary"].to_string();
    assert!(summary.contains("damaged.gguf"), "{summary}");
}

#[test]
#[ignore = "requires scripts/get-model.sh"]
fn truncated_model_file_is_reported() {
    let mut test_box = TestBox::start_with(|test_box| {
        test_box.use_real_model();
        let path = test_box.directory.path().join("model.gguf");
        std::fs::copy(
            test_box.config.model.path.replace(path.clone()).unwrap(),
            path,
        )
        .unwrap();
    });
    assert!(list_problems(&test_box).is_empty());
    let file = std::fs::File::options()
        .write(true)
        .open(test_box.directory.path().join("model.gguf"));
    file.unwrap().set_len(100_000_000).unwrap();
    assert_eq!(list_problems(&test_box)[0]["code"], "model_file_changed");

    test_box.stop_process(Signal::TERM);
    let summary = list_problems(&test_box)[0]["summary"].to_string();
    assert!(summary.contains("cannot use the model file"), "{summary}");
}
