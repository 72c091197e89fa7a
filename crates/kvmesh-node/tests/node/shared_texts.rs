//! A marked text leaves its box only while the resident shares it, and is listed when it does.

use std::time::Duration;

use kvmesh_core::codec::decode;
use kvmesh_core::template::Advertisement;
use kvmesh_net::mesh::MemberTopic;
use kvmesh_sim::{DiskFaults, ReadFault, run_simulation};

use crate::harness::*;

const CANARY: &str = "door-code-4711";

/// Whether another box than box 1 has saved a text with [`CANARY`].
fn has_text_left(mesh: &TestMesh) -> bool {
    (0..mesh.nodes.len())
        .filter(|index| *index != 1)
        .flat_map(|index| mesh.network.get_disk(index).copy_files("templates/"))
        .any(|(_, content)| String::from_utf8_lossy(&content).contains(CANARY))
}

#[test]
fn unshared_text_stays_on_the_box_if_its_withdrawal_is_unreadable_or_damaged() {
    for is_damaged in [false, true] {
        run_simulation(async {
            let mut mesh = TestMesh::start(3, Settings::default()).await;
            let text = create_text_with_verifier(1, 600) + CANARY + " ";
            for index in [0, 2] {
                mesh.nodes[index].flush().await;
                mesh.network.kill_node(index);
            }
            (mesh.nodes[1].set_resident_templates(std::slice::from_ref(&text))).unwrap();
            mesh.ask(1, create_request(&text, 0)).await;
            sleep_seconds(60).await;
            mesh.nodes[1].flush().await;
            mesh.nodes[1].set_resident_templates(&[]).unwrap();
            assert!(mesh.nodes[1].save_templates().await);
            mesh.network.power_off_node(1);
            let disk = mesh.network.get_disk(1);
            if is_damaged {
                for (path, content) in disk.copy_files("templates/") {
                    disk.set_file(&path, content.slice(1..));
                }
            } else {
                disk.set_read_fault("templates/", Some(ReadFault::Error));
            }
            for index in 0..3 {
                mesh.start_node_again(index).await;
            }
            sleep_seconds(3600).await;
            assert!(!has_text_left(&mesh), "is_damaged is {is_damaged}");
        });
    }
}

#[test]
fn marked_text_is_listed_again_once_its_file_is_readable() {
    run_simulation(async {
        let mut mesh = TestMesh::start(3, Settings::default()).await;
        let texts = ["first", "second"].map(|name| create_text(name, 300));
        for text in &texts {
            mesh.ask(1, create_marked_request(text)).await;
        }
        sleep_seconds(60).await;
        let disk = mesh.network.get_disk(1);
        disk.set_read_fault("templates/", Some(ReadFault::Error));
        mesh.restart_node(1).await;
        mesh.nodes[1].withdraw_text(&texts[1]);
        assert!(mesh.nodes[1].save_templates().await);
        sleep_seconds(600).await;
        disk.set_read_fault("templates/", None);
        sleep_seconds(10).await;
        assert_eq!(
            mesh.nodes[1].list_marked_texts(&[]),
            [texts[0].as_str().into()]
        );
    });
}

#[test]
fn text_leaves_only_after_its_mark_is_saved() {
    run_simulation(async {
        let mut mesh = TestMesh::start(3, Settings::default()).await;
        let text = create_text_with_verifier(2, 300) + CANARY + " ";
        let disk = mesh.network.get_disk(1);
        disk.set_faults(DiskFaults {
            write_error_share: 1.0,
            ..DiskFaults::default()
        });
        mesh.ask(1, create_marked_request(&text)).await;
        sleep_seconds(600).await;
        assert!(!has_text_left(&mesh));

        disk.set_faults(DiskFaults::default());
        mesh.restart_node(1).await;
        sleep_seconds(60).await;
        let _completion = mesh.nodes[1].submit(create_marked_request(&text));
        tokio::time::sleep(Duration::from_millis(2500)).await;
        mesh.restart_node(1).await;
        sleep_seconds(60).await;
        assert!(has_text_left(&mesh));
        assert_eq!(mesh.nodes[1].list_marked_texts(&[]), [text.into()]);
    });
}

#[test]
fn registered_text_stays_on_the_box_until_its_first_use() {
    run_simulation(async {
        let mesh = TestMesh::start(3, Settings::default()).await;
        // A template's blocks omit its last word.
        let common_text = create_text("word", 600);
        mesh.ask(0, create_marked_request(&format!("{common_text}CODE")))
            .await;
        sleep_seconds(3600).await;
        (mesh.nodes[1].set_resident_templates(&[common_text + CANARY])).unwrap();
        sleep_seconds(3600).await;
        assert!(!has_text_left(&mesh));
    });
}

#[test]
fn withdrawal_follows_an_edited_base_and_spares_a_text_with_the_same_end() {
    run_simulation(async {
        let mut mesh = TestMesh::start(3, Settings::default()).await;
        let [house, recipes, style] =
            ["house", "recipes", "style"].map(|name| create_text(name, 300));
        mesh.publish_template("house", &house).await;
        sleep_seconds(60).await;
        let text = house + &style;
        mesh.ask(1, create_marked_request(&text)).await;
        mesh.publish_template("house", &create_text("edited", 300))
            .await;
        sleep_seconds(60).await;
        mesh.restart_node(1).await;
        sleep_seconds(10).await;
        mesh.nodes[1].withdraw_text(&(recipes + &style));
        assert_eq!(mesh.nodes[1].list_marked_texts(&[]).len(), 1);
        assert_eq!(
            mesh.nodes[1].list_marked_texts(std::slice::from_ref(&text)),
            []
        );
        mesh.nodes[1].withdraw_text(&text);
        assert_eq!(mesh.nodes[1].list_marked_texts(&[]), []);
    });
}

#[test]
fn named_text_of_a_neighbor_is_not_listed_as_marked_here() {
    run_simulation(async {
        let mesh = TestMesh::start(3, Settings::default()).await;
        let text = create_text("word", 300) + "end";
        mesh.name_text(0, &text).await;
        sleep_seconds(60).await;
        for index in [0, 1] {
            mesh.ask(index, create_marked_request(&text)).await;
            assert_eq!(mesh.nodes[index].list_marked_texts(&[]).len(), 1 - index);
        }
    });
}

#[test]
fn advertisements_omit_the_prompt_count_of_a_sole_user() {
    run_simulation(async {
        let mesh = TestMesh::start(3, Settings::default()).await;
        let request = create_marked_request(&create_text("word", 300));
        for index in [1, 1, 1, 1, 1, 1, 1, 1, 2] {
            mesh.ask(index, request.clone()).await;
            sleep_seconds(60).await;
            for record in (0..3).flat_map(|index| {
                mesh.get_mesh(index)
                    .get_records(MemberTopic::TemplateAdvertisement)
            }) {
                let advertisement: Advertisement = decode(&record.body).unwrap();
                assert_eq!(advertisement.use_count, 1.0);
            }
        }
        assert_eq!(
            mesh.get_mesh(0)
                .get_records(MemberTopic::TemplateAdvertisement)
                .len(),
            1
        );
    });
}

#[test]
fn text_whose_registration_ended_between_two_starts_is_withdrawn() {
    run_simulation(async {
        let mut mesh = TestMesh::start(3, Settings::default()).await;
        let texts = ["kept", "removed", "header"].map(|name| create_text(name, 300));
        mesh.nodes[1].set_resident_templates(&texts[..2]).unwrap();
        for text in &texts {
            mesh.ask(1, create_marked_request(text)).await;
        }
        mesh.restart_node(1).await;
        mesh.nodes[1].set_resident_templates(&texts[..1]).unwrap();
        sleep_seconds(2).await;
        let mut actual_texts = mesh.nodes[1].list_marked_texts(&[]);
        actual_texts.sort();
        assert_eq!(
            actual_texts,
            [texts[2].as_str().into(), texts[0].as_str().into()]
        );
    });
}

#[test]
fn withdrawal_also_removes_the_text_that_another_model_has_marked() {
    for is_unreadable in [false, true] {
        run_simulation(async {
            let mut mesh = TestMesh::start(1, Settings::default()).await;
            let texts = ["kept", "withdrawn"].map(|name| create_text(name, 300));
            mesh.nodes[0].set_resident_templates(&texts[..1]).unwrap();
            mesh.ask(0, create_request(&texts[0], 0)).await;
            mesh.ask(0, create_marked_request(&texts[1])).await;
            sleep_seconds(60).await;
            let disk = mesh.network.get_disk(0);
            disk.set_read_fault("templates/", is_unreadable.then_some(ReadFault::Error));
            mesh.settings.engine.model_version += 1;
            mesh.restart_node(0).await;
            mesh.nodes[0].set_resident_templates(&texts[..1]).unwrap();
            sleep_seconds(10).await;
            mesh.nodes[0].withdraw_text(&texts[1]);
            disk.set_read_fault("templates/", None);
            sleep_seconds(20).await;
            mesh.restart_node(0).await;
            sleep_seconds(10).await;
            assert_eq!(
                mesh.nodes[0].list_marked_texts(&[]),
                [texts[0].as_str().into()]
            );
        });
    }
}
