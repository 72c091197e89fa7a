//! Template adoption in the building view, with a large library.

use futures::executor::block_on;
use kvmesh_log::Change;
use kvmesh_log::templates::TemplateEdit;
use kvmesh_net::operator::fetch_snapshot;
use serde_json::Value;

use crate::harness::{TestBox, create_operator, wait_until};

const TEMPLATE_COUNT: usize = 140;

fn create_name(index: usize) -> String {
    format!("text{index:03}")
}

fn start_box_with_library() -> TestBox {
    let test_box = TestBox::start_member("1A", None);
    let snapshot = block_on(fetch_snapshot(&test_box)).unwrap();
    let (operator, mut library) = (create_operator(), Change::default());
    for name in (0..TEMPLATE_COUNT).map(create_name) {
        let edit = TemplateEdit::Publish(format!("{name} has these few rules").into());
        let change = operator.sign_edit(&snapshot, &name, edit).unwrap();
        library.entries.extend(change.entries);
        library.blobs.extend(change.blobs);
    }
    test_box.submit_change(&library, None).unwrap();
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
