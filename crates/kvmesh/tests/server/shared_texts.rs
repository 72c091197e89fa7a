//! A household's text goes only where its resident chose.

use serde_json::{Value, json};

use crate::building_view::start_member_beside;
use crate::harness::{TestBox, create_text, wait_until};

fn share_text(test_box: &TestBox, file_name: &str, text: &str) -> String {
    let path = test_box.write_file(file_name, text);
    test_box.run_json_command(&["template", "share", &path, "--yes"]);
    path
}

fn list_names(test_box: &TestBox) -> Value {
    test_box.run_json_command(&["status"])["shared_texts"].take()
}

#[test]
fn unshare_removes_every_name_of_the_text_and_reports_what_still_shares_it() {
    let test_box = TestBox::start_default();
    let path = share_text(&test_box, "prompt.txt", "The code is 4711.");
    share_text(&test_box, "kitchen.txt", "The code is 4711.\r\n");
    share_text(&test_box, "longer.txt", "The code is 4711. Be brief.");
    let (message, _) = test_box.run_text_command(&["template", "unshare", &path]);
    assert_eq!(list_names(&test_box), json!(["longer"]));
    assert!(
        message.contains("longer") && !message.contains("private"),
        "{message}"
    );
    let (message, _) = test_box.run_text_command(&["template", "unshare", "longer"]);
    assert!(message.contains("private"), "{message}");
}

#[test]
fn repeated_unshare_removes_no_other_text() {
    let test_box = TestBox::start_default();
    share_text(&test_box, "recipes.txt", "The first text.");
    share_text(&test_box, "recipes.v2.txt", "The second text.");
    test_box.run_json_command(&["template", "unshare", "recipes.v2"]);
    let other_path = test_box.write_file("recipes.md", "The third text.");
    for argument in ["recipes.v2", &other_path] {
        test_box.assert_failure(
            &["template", "unshare", argument],
            "no shared text is named",
        );
    }
    assert_eq!(list_names(&test_box), json!(["recipes"]));
}

#[test]
fn status_has_shared_texts_only_for_the_owner_and_the_dashboard_link() {
    let test_box = TestBox::start_member("1A", None);
    let text = create_text("secret", 300);
    share_text(&test_box, "rules.txt", &text);
    test_box.check_answer(&text, "question", false);
    let status = test_box.get_json("/status");
    assert_eq!(
        (&status["marked_texts"], &status["hidden_text_count"]),
        (&json!([]), &json!(1))
    );
    assert_eq!(
        test_box.run_json_command(&["status"])["marked_texts"],
        json!([text])
    );

    let link = test_box.run_json_command(&["dashboard"]);
    let (_, token) = link["url"].as_str().unwrap().split_once("&token=").unwrap();
    let headers = [("Authorization", &*format!("Bearer {token}"))];
    let send_request = |path| test_box.send_request("GET", path, &headers, "");
    assert_eq!(
        send_request("/status").parse_json()["marked_texts"],
        json!([text])
    );
    assert_eq!(send_request("/admin/shared-texts").status, 403);
}

#[test]
fn box_with_sharing_off_does_not_report_which_templates_it_has_cached() {
    let office = TestBox::start_member("office", None);
    let resident = TestBox::start_with(|test_box| {
        test_box.enrol_box("1B", Some(&office));
        test_box.config.mesh.sharing = false;
    });
    office.wait_for_members(2);
    let text = create_text("rule", 300);
    office.publish_text(&text, &[&office.write_operator_key()]);
    wait_until("the resident's box has cached the template", || {
        let template = &resident.get_json("/status")["report"]["templates"][0];
        (template["is_cached"] == true).then_some(())
    });
    let view = wait_until("both boxes have reported the template", || {
        Some(office.run_json_command(&["status", "--building"]))
            .filter(|view| view["templates"][0]["received_count"] == 2)
    });
    let mut boxes = view["boxes"].as_array().unwrap().iter();
    let status = boxes.find(|status| status["label"] == "1B").unwrap();
    assert_eq!(status["cached_template_count"], 0);
}

#[test]
fn box_with_sharing_off_is_no_candidate_for_verification() {
    let (test_box, mesh, _runtime) = start_member_beside(TestBox::start_with(|test_box| {
        test_box.enrol_box("1A", None);
        test_box.config.mesh.sharing = false;
    }));
    let fingerprint = &test_box.get_json("/status")["report"]["fingerprint"];
    assert!(fingerprint.is_string());
    assert!(
        mesh.get_members()
            .iter()
            .all(|member| json!(member.fingerprint) != *fingerprint)
    );
}

#[test]
fn failed_unshare_can_be_repeated() {
    let mut test_box = TestBox::start_member("1A", None);
    let text = create_text("secret", 300);
    share_text(&test_box, "rules.txt", &text);
    test_box.check_answer(&text, "question", false);
    test_box.wait_until_saved(256);
    let arguments = ["template", "unshare", "rules"];
    test_box.run_without_directory("templates", |test_box| {
        test_box.assert_failure(&arguments, "cannot write")
    });
    test_box.run_json_command(&arguments);
    assert_eq!(
        test_box.run_json_command(&["status"])["marked_texts"],
        json!([])
    );
}

#[test]
fn view_through_a_box_with_sharing_off_omits_which_templates_it_has_cached() {
    let test_box = TestBox::start_with(|test_box| {
        test_box.enrol_box("1A", None);
        test_box.config.mesh.sharing = false;
    });
    test_box.publish_text(&create_text("rule", 300), &[&test_box.write_operator_key()]);
    wait_until("the box has cached the template", || {
        let template = &test_box.get_json("/status")["report"]["templates"][0];
        (template["is_cached"] == true).then_some(())
    });
    let view = test_box.run_json_command(&["status", "--building"]);
    assert_eq!(view["boxes"][0]["cached_template_count"], 0);
}
