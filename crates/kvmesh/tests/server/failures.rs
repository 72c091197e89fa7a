//! The operator learns of requests that fail.

use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{CHAT_PATH, TestBox, create_chat_request, create_text, wait_until};

fn read_metrics(test_box: &TestBox, path: &str) -> String {
    test_box.send_request("GET", path, &[], "").text
}

fn list_problem_codes(view: &Value) -> Vec<&str> {
    let groups = view["problem_groups"].as_array().unwrap().iter();
    groups.filter_map(|group| group["code"].as_str()).collect()
}

#[test]
fn repeated_refusals_are_counted_by_cause_and_shown_only_to_the_owner_and_the_operator() {
    let office = TestBox::start_member("office", None);
    let flat = TestBox::start_member("1A", Some(&office));
    office.wait_for_members(2);
    let mut request = create_chat_request(&create_text("device", 9000), "Hello");
    for (path, is_streamed) in [(CHAT_PATH, false), (CHAT_PATH, true), ("/api/chat", true)] {
        request["stream"] = is_streamed.into();
        assert_eq!(flat.post_json(path, &request).status, 400);
    }
    assert_eq!(
        flat.send_request(
            "POST",
            CHAT_PATH,
            &[("origin", "http://other.example")],
            "{"
        )
        .status,
        403
    );
    flat.check_answer("Rules", "Hello", false);

    let metrics = read_metrics(&flat, "/metrics");
    for (cause, count) in [
        ("context_length_exceeded", 3),
        ("unauthorized", 1),
        ("internal", 0),
    ] {
        let line = format!("kvmesh_failed_requests_total{{cause=\"{cause}\"}} {count}\n");
        assert!(metrics.contains(&line), "{metrics}");
    }
    let expected_text = "requests failed, most often because the prompt exceeds the context";
    let key_option = office.write_operator_key();
    let resident_view = office.run_json_command(&["status", "--building"]);
    assert!(!list_problem_codes(&resident_view).contains(&"failed_requests"));
    for output in [
        flat.run_command(&["doctor"]),
        office.run_command(&["status", "--building", &key_option]),
    ] {
        let text = String::from_utf8(output.stdout).unwrap();
        assert!(text.contains(expected_text), "{text}");
        assert_eq!(output.status.code(), Some(1));
    }
}

#[test]
fn office_box_exports_the_number_of_unreachable_boxes() {
    let office = TestBox::start_member("office", None);
    let mut flat = TestBox::start_member("Flat 1A", Some(&office));
    office.wait_for_members(2);
    flat.stop_process(Signal::KILL);
    let metrics = wait_until("the poll has timed out", || {
        Some(read_metrics(&office, "/metrics/building"))
            .filter(|text| text.contains("kvmesh_building_problems{code=\"unreachable\"} 1\n"))
    });
    assert!(metrics.contains("kvmesh_building_boxes 2\n"), "{metrics}");
    assert!(!metrics.contains("Flat 1A"), "{metrics}");
}
