//! Template adoption in the building view, with a large library and with a box of 0.4.0.

use kvmesh_core::codec::{encode, encode_versioned};
use kvmesh_core::digest::{Digest, Fingerprint};
use kvmesh_log::templates::TemplateEdit;
use kvmesh_net::mesh::Mesh;
use kvmesh_net::transport::Service;
use serde_json::Value;

use crate::building_view::start_member_beside;
use crate::harness::{TestBox, wait_until};

const TEMPLATE_COUNT: usize = 140;
const UNPAGED_TEMPLATE_COUNT: usize = 128;

fn create_name(index: usize) -> String {
    format!("text{index:03}")
}

fn start_box_with_library() -> TestBox {
    let test_box = TestBox::start_member("1A", None);
    for name in (0..TEMPLATE_COUNT).map(create_name) {
        let edit = TemplateEdit::Publish(format!("{name} has these few rules").into());
        test_box
            .submit_change(&test_box.sign_edit(&name, edit).0, None)
            .unwrap();
    }
    test_box
}

fn wait_for_texts(test_box: &TestBox, text_count: usize) {
    wait_until("the box has loaded the texts", || {
        let status = test_box.get_json("/status");
        (status["node"]["published_templates"].as_array()?.len() == text_count).then_some(())
    });
}

fn count_templates(view: &Value, field: &str, value: usize) -> usize {
    let templates = view["templates"].as_array().unwrap().iter();
    templates
        .filter(|template| template[field] == value)
        .count()
}

#[test]
fn every_text_of_a_large_library_is_counted() {
    let test_box = start_box_with_library();
    let path = test_box.write_file("text139.txt", "The edited rules");
    let key_option = test_box.write_operator_key();
    test_box.run_json_command(&[
        "template",
        "publish",
        &path,
        "--stage",
        "--yes",
        &key_option,
    ]);
    let other_box = TestBox::start_member("1B", Some(&test_box));
    test_box.wait_for_members(2);
    wait_for_texts(&other_box, TEMPLATE_COUNT + 1);

    let view = test_box.run_json_command(&["status", "--building"]);
    assert_eq!(
        count_templates(&view, "received_count", 2),
        TEMPLATE_COUNT + 1
    );
    for arguments in [&["status"][..], &["status", "--building"]] {
        let text = test_box.run_text_command(arguments).0;
        assert!(text.lines().count() < 40, "{text}");
        assert!(
            text.contains("text139 (version 2, staged)") && text.contains("and 121 more"),
            "{text}"
        );
    }
}

/// Reads a grant only from a request of version 2, and truncates its list of templates.
async fn answer_as_version_0_4_0(mesh: Mesh) {
    let create_entry = |index| {
        let digest = Digest::compute(&encode(&(create_name(index), 1_u64, false)));
        (*digest.0.first_chunk::<6>().unwrap(), true)
    };
    let templates: Vec<_> = (0..UNPAGED_TEMPLATE_COUNT).map(create_entry).collect();
    let mut requests = mesh.transport().receive_datagrams(Service::Status);
    while let Some(request) = requests.recv().await {
        let has_grant = request.payload.starts_with(&[2, 1]);
        let usage = has_grant.then_some((7_u64, Some(1.5_f32), Some(30_f32), 60_f64, [0_u64; 4]));
        let identity = ("0.4.0", "stand-in", Fingerprint::default(), 0_u64);
        let health = (true, true, 0_u64, None::<u64>, [0_u64; 4]);
        let report = encode_versioned(1, &(identity, health, &templates, usage));
        request.responder.unwrap().respond(&report);
    }
}

#[test]
fn report_of_version_0_4_0_is_shown_and_its_omissions_are_unknown() {
    let (test_box, mesh, runtime) = start_member_beside(start_box_with_library());
    runtime.spawn(answer_as_version_0_4_0(mesh));
    wait_for_texts(&test_box, TEMPLATE_COUNT);
    let key_option = test_box.write_operator_key();
    let view = wait_until("the member is reachable", || {
        Some(test_box.run_json_command(&["status", "--building", &key_option]))
            .filter(|view| !view.to_string().contains("\"unreachable\""))
    });
    assert_eq!(view["totals"]["prompt_count"], 7);
    assert_eq!(view["slowest_boxes"][0]["label"], "1B");
    assert_eq!(view["slowest_boxes"][0]["waits"]["p99_s"], 30.0);
    assert_eq!(
        count_templates(&view, "received_count", 2),
        UNPAGED_TEMPLATE_COUNT
    );
    assert_eq!(
        count_templates(&view, "unknown_count", 1),
        TEMPLATE_COUNT - UNPAGED_TEMPLATE_COUNT
    );
}
