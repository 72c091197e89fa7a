//! What the commands answer when an operator departs from the guide.

use crate::building::Building;

#[test]
fn online_commands_refuse_bad_input() {
    let mut building = Building::start_boxes(2);
    building.follow_step(
        "laptop",
        "echo Rules > house.txt; kvmesh template publish house.txt --yes --accept-members",
        &[],
    );
    for (script, expected_message) in [
        (
            "echo Edited > edit.txt; kvmesh template publish edit.txt --name house",
            "pass --yes",
        ),
        (
            "kvmesh template publish house.txt --name 'a b' --yes",
            "ASCII letters",
        ),
        (
            ": > empty.txt; kvmesh template publish empty.txt --yes",
            "contains no text",
        ),
        (
            "kvmesh template publish house.txt --name House --yes",
            "only in case",
        ),
        ("kvmesh template activate house --yes", "no staged text"),
        (
            "kvmesh template remove house --yes; kvmesh template rollback house --to 99 --yes",
            "stored versions",
        ),
        (
            "kvmesh template remove garden --yes",
            "no template is named",
        ),
        (
            r#"echo '{"house":7}' > .config/kvmesh/operator.key.versions; kvmesh template rollback house --yes"#,
            "signed version 7",
        ),
        (
            "seq 9000 > long.txt; kvmesh template publish long.txt --yes",
            "model.context_tokens",
        ),
        (
            "kvmesh template publish house.txt --name stand-in --yes",
            "name of the model",
        ),
        ("kvmesh invite --close 0123abcd --yes", "invite --list"),
        (
            "kvmesh template publish .config/kvmesh/operator.key --yes",
            "must stay secret",
        ),
        ("kvmesh revoke BOX2 --yes", "did you mean"),
        ("kvmesh revoke 9Z --json", r#"{"error":"no box"#),
        ("kvmesh revoke 9Z --yes", "no box has the label"),
        ("kvmesh revoke box1 --yes", "another box"),
        (
            "kvmesh init --operator-key other.key; kvmesh revoke box2 --yes --operator-key other.key",
            "belongs to the operator",
        ),
    ] {
        building.assert_failure("laptop", script, expected_message);
    }
}

#[test]
fn offline_commands_refuse_bad_input() {
    let mut building = Building::new();
    building.assert_failure("box1", "kvmesh invite first", "kvmesh init");
    building
        .run_script(
            "box1",
            "kvmesh init && kvmesh init --backup copy && cmp copy .config/kvmesh/operator.key && kvmesh invite first && kvmesh invite second",
        )
        .unwrap();
    for (script, expected_message) in [
        ("kvmesh init", "never overwritten"),
        ("kvmesh init --backup first", "never overwritten"),
        ("kvmesh invite first", "first exists"),
        ("kvmesh doctor", "No box is running"),
        ("head -c 100 first > short; kvmesh join short", "is damaged"),
        (
            "kvmesh join .config/kvmesh/operator.key",
            "is the operator's key",
        ),
        ("kvmesh join kvmesh.toml", "does not start with"),
        ("kvmesh init --backup unmounted/copy", "is mounted"),
        ("kvmesh join first --label ''", "the label"),
        (
            "kvmesh join first && test ! -e first && kvmesh join second",
            "already enrolled",
        ),
        ("kvmesh members", "kvmesh serve"),
    ] {
        building.assert_failure("box1", script, expected_message);
    }
}

#[test]
fn first_box_with_a_new_card_confirms_no_change() {
    let mut building = Building::start_boxes(3);
    for name in ["box1", "box2", "box3"] {
        building.follow_step(name, "systemctl stop kvmesh", &[]);
    }
    building.follow_step("box1", "rm -r /var/lib/kvmesh", &[]);
    building.enrol_box("box1");
    let script =
        "kvmesh init && rm .config/kvmesh/operator.key && kvmesh init --restore ../laptop/key";
    building.follow_step("new-laptop", script, &[]);
    for name in ["laptop", "new-laptop"] {
        building.follow_step(name, "export KVMESH_URL=http://192.0.2.1:11435", &[]);
        building.follow_step(name, "kvmesh members", &["Boxes: 1"]);
        for script in [
            "echo Rules > house.txt; kvmesh template publish house.txt --yes",
            "kvmesh invite --close /media/invitation --yes",
        ] {
            building.assert_failure(name, script, "--accept-members");
        }
    }
    building.follow_step(
        "laptop",
        "kvmesh template publish house.txt --yes --accept-members",
        &["copies of this change: only 1"],
    );
}

#[test]
fn unused_computer_with_a_backup_confirms_no_change_on_a_blank_card() {
    for init_script in [
        "kvmesh init --backup key",
        "kvmesh init && kvmesh init --backup key",
        // The files of 0.6.0, which do not show whether a backup exists.
        "kvmesh init && rm -f .config/kvmesh/operator.key.* && echo {} > .config/kvmesh/operator.key.members",
    ] {
        let mut building = Building::new();
        building.follow_step("laptop", init_script, &[]);
        let invite = "kvmesh invite /media/invitation --join-address 192.0.2.1";
        building.follow_step("laptop", invite, &[]);
        building.enrol_box("box1");
        building.follow_step("laptop", "export KVMESH_URL=http://192.0.2.1:11435", &[]);
        building.follow_step("laptop", "kvmesh members", &["Boxes: 1"]);
        let publish = "echo Rules >> house.txt; kvmesh template publish house.txt --yes";
        building.assert_failure("laptop", publish, "--accept-members");
        building.follow_step("laptop", &format!("{publish} --accept-members"), &[]);
        building.follow_step("laptop", publish, &["in effect as of version 2"]);
    }
}

#[test]
fn first_edit_on_a_blank_card_is_in_effect_after_the_merge_with_the_building() {
    let mut building = Building::new();
    building.follow_step(
        "laptop",
        "kvmesh init && cp .config/kvmesh/operator.key key",
        &[],
    );
    // A copy of the key installs the building, and gives the template a longer history.
    let install = "kvmesh init --restore ../laptop/key && kvmesh invite /media/invitation --join-address 192.0.2.2";
    building.follow_step("new-laptop", install, &[]);
    for name in ["box2", "box3", "box4"] {
        building.enrol_box(name);
    }
    building.follow_step(
        "new-laptop",
        "export KVMESH_URL=http://192.0.2.2:11435",
        &[],
    );
    building.follow_step("new-laptop", "kvmesh members", &["Boxes: 3"]);
    for version in 1..=3 {
        let publish = format!(
            "echo Old rules {version} > house.txt; kvmesh template publish house.txt --yes --accept-members"
        );
        building.follow_step(
            "new-laptop",
            &publish,
            &[&format!("in effect as of version {version}")],
        );
    }
    building.follow_step(
        "laptop",
        "rm /media/invitation && kvmesh invite /media/invitation --join-address 192.0.2.1",
        &[],
    );
    building.enrol_box("box1");
    building.follow_step("laptop", "export KVMESH_URL=http://192.0.2.1:11435", &[]);
    building.follow_step("laptop", "kvmesh members", &["Boxes: 1"]);
    let publish = "echo New rules > house.txt; kvmesh template publish house.txt --yes";
    building.follow_step("laptop", publish, &["in effect as of version 1"]);

    building.follow_step(
        "box1",
        "kvmesh config set mesh.join_addresses=192.0.2.2",
        &[],
    );
    building.follow_step("box1", "systemctl restart kvmesh", &[]);
    for name in ["box1", "box2", "box3", "box4"] {
        let expected_lines = [
            "New rules",
            "warning: ... concurrent edits",
            "3. ... published 11 bytes",
        ];
        building.follow_step(name, "kvmesh template show house", &expected_lines);
        building.follow_step(name, "kvmesh template show house --at 3", &["Old rules 3"]);
    }
}

#[test]
fn restored_computer_names_a_quorum_for_its_edit_on_a_batch_of_new_cards() {
    let mut building = Building::start_boxes(3);
    let restore = "mv .config/kvmesh old && kvmesh init --restore old/operator.key";
    building.follow_step("laptop", restore, &[]);
    building.follow_step("laptop", "kvmesh members", &["Boxes: 3"]);
    let publish = "echo Rules >> house.txt; kvmesh template publish house.txt --yes";
    building.follow_step("laptop", publish, &["in effect as of version 1"]);
    building.follow_step("laptop", "kvmesh quorum show", &["Responding: 3 of 3"]);
    building.follow_step("laptop", publish, &["in effect as of version 2"]);
}

#[test]
fn restored_computer_confirms_an_edit_on_new_cards_whose_invitation_it_has_closed() {
    let mut building = Building::start_boxes(3);
    let restore = "mv .config/kvmesh old && kvmesh init --restore old/operator.key";
    building.follow_step("laptop", restore, &[]);
    let close = "kvmesh invite --close /media/invitation --yes";
    building.follow_step("laptop", close, &["Boxes admitted: 3"]);
    let publish = "echo Rules >> house.txt; kvmesh template publish house.txt --yes";
    building.follow_step("laptop", "kvmesh quorum show", &["Responding: 3 of 3"]);
    building.follow_step("laptop", publish, &["in effect as of version 1"]);
}

#[test]
fn computer_that_installed_with_an_earlier_release_publishes_the_first_template() {
    let mut building = Building::start_boxes(3);
    let close = "kvmesh invite --close /media/invitation --yes";
    building.follow_step("laptop", close, &["Boxes admitted: 3"]);
    // Release 0.6.0 wrote none of these.
    let script = "(cd .config/kvmesh && rm -f *.created *.single-copy *.closures)";
    building.follow_step("laptop", script, &[]);
    let publish = "echo Rules > house.txt; kvmesh template publish house.txt --yes";
    building.follow_step("laptop", publish, &["in effect as of version 1"]);
}

#[test]
fn computer_with_a_copied_key_confirms_an_edit_on_a_batch_of_new_cards() {
    let mut building = Building::start_boxes(3);
    building.follow_step("laptop", "mv .config/kvmesh old", &[]);
    for (copy_script, version) in [
        // Also the files that `init --restore` of 0.6.0 leaves.
        (
            "mkdir .config/kvmesh && cp -p old/operator.key .config/kvmesh/",
            1,
        ),
        ("rm -r .config/kvmesh && cp -a old .config/kvmesh", 2),
    ] {
        building.follow_step("laptop", copy_script, &[]);
        building.follow_step("laptop", "kvmesh members", &["Boxes: 3"]);
        let publish = "echo Rules >> house.txt; kvmesh template publish house.txt --yes";
        building.follow_step(
            "laptop",
            publish,
            &[&format!("in effect as of version {version}")],
        );
    }
}

#[test]
fn unused_computer_confirms_no_edit_on_fewer_than_three_cards_that_another_has_invited() {
    let mut building = Building::new();
    building.follow_step(
        "laptop",
        "kvmesh init && cp -p .config/kvmesh/operator.key key",
        &[],
    );
    let invite = "kvmesh invite /media/invitation --join-address 192.0.2.1 --operator-key key";
    building.follow_step("laptop", invite, &[]);
    for box_count in 1..=3 {
        building.enrol_box(&format!("box{box_count}"));
        building.follow_step("laptop", "export KVMESH_URL=http://192.0.2.1:11435", &[]);
        building.follow_step(
            "laptop",
            "kvmesh members",
            &[&format!("Boxes: {box_count}")],
        );
        let publish = "echo Rules > house.txt; kvmesh template publish house.txt --yes";
        if box_count < 3 {
            building.assert_failure("laptop", publish, "--accept-members");
        } else {
            building.follow_step("laptop", publish, &["in effect as of version 1"]);
        }
    }
}

#[test]
fn restored_computer_remembers_the_boxes_of_an_open_invitation() {
    let mut building = Building::start_boxes(3);
    let restore = "mv .config/kvmesh old && kvmesh init --restore old/operator.key";
    building.follow_step("laptop", restore, &[]);
    building.follow_step("laptop", "kvmesh members", &["Boxes: 3"]);
    for name in ["box1", "box2", "box3"] {
        building.follow_step(name, "systemctl stop kvmesh", &[]);
    }
    building.follow_step(
        "box1",
        "rm -r /var/lib/kvmesh/records /var/lib/kvmesh/identity/seed-members",
        &[],
    );
    building.follow_step("box1", "systemctl start kvmesh", &[]);
    let close = "kvmesh invite --close /media/invitation --yes";
    building.assert_failure("laptop", close, "does not list");
}

#[test]
fn closure_keeps_only_the_listed_boxes_and_doctor_tells_the_others() {
    let mut building = Building::start_boxes(3);
    let script = "printf 'box1\\r\\nbox2\\r\\n' > flats; kvmesh invite --close /media/invitation --keep flats";
    building.follow_step(
        "laptop",
        script,
        &["expelled: box3", "... permanently? [y/N] y"],
    );
    building.follow_step("laptop", "kvmesh members", &["Boxes: 2"]);
    building.enrol_box("box4");
    building.assert_failure("box4", "kvmesh doctor", "have never admitted this one");
    building.follow_step("box2", "systemctl stop kvmesh", &[]);
    building.assert_failure(
        "box2",
        "kvmesh join /media/invitation --replace",
        "is closed, so nothing was changed",
    );
}

#[test]
fn doctor_tells_a_revoked_box_that_it_was_admitted_before() {
    let mut building = Building::start_boxes(3);
    building.follow_step("box3", "kvmesh status", &["2 of 2 neighbors reachable"]);
    building.follow_step("box3", "systemctl stop kvmesh", &[]);
    building.follow_step("laptop", "kvmesh revoke box3 --yes", &[]);
    building.follow_step("box3", "systemctl start kvmesh", &[]);
    building.assert_failure("box3", "kvmesh doctor", "no longer admit this one");
}

#[test]
fn relabeling_needs_an_invitation_that_admits_the_box() {
    let mut building = Building::start_boxes(2);
    for script in [
        "kvmesh invite /media/closed && kvmesh invite --close /media/closed --allow-empty --yes --accept-members",
        "kvmesh init --operator-key other.key && kvmesh invite /media/foreign --operator-key other.key",
        "kvmesh invite --close /media/invitation --yes && kvmesh invite /media/open",
    ] {
        building.follow_step("laptop", script, &[]);
    }
    let relabel = |invitation| format!("kvmesh relabel 2B --invitation /media/{invitation}");
    building.assert_failure("box2", &relabel("open"), "stop it first");
    building.assert_failure("box3", &relabel("open"), "not enrolled");
    building.follow_step("box2", "systemctl stop kvmesh", &[]);
    building.assert_failure("box2", &relabel("closed"), "closed without this box");
    building.assert_failure("box2", &relabel("foreign"), "is from the operator");
    building.follow_step("box2", &relabel("open"), &[r#"from "box2" to "2B""#]);
    building.follow_step("box2", "systemctl start kvmesh", &[]);
    building.follow_step("laptop", "kvmesh members", &["2B ... (open)", "Boxes: 2"]);
}

#[test]
fn doctor_reports_a_missing_third_box_until_it_is_revoked() {
    let mut building = Building::start_boxes(3);
    for name in ["box1", "box2"] {
        building.follow_step(name, "kvmesh status", &["2 of 2 neighbors reachable"]);
    }
    building.follow_step("box3", "systemctl stop kvmesh", &[]);
    building.follow_step("box2", "systemctl restart kvmesh", &[]);
    for name in ["box1", "box2"] {
        let output = building.run_script(name, "kvmesh doctor").unwrap_err();
        assert!(
            output.contains("no third box") && !output.contains("admit"),
            "{name}: {output}"
        );
    }
    building.follow_step("laptop", "kvmesh revoke box3 --yes", &[]);
    building.follow_step("box2", "kvmesh doctor", &["no problems found"]);
}
