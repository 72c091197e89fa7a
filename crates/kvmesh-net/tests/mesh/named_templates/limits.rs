//! The quotas and rate limits of names.

use kvmesh_log::names::NameCommand;
use kvmesh_net::mesh::{MemberTopic, Urgency};

use super::*;

const TOPIC: MemberTopic = MemberTopic::TemplateAdvertisement;

/// Names `text` on the box `index`, without its rate limit and without a confirmation.
async fn append_naming(cluster: &Cluster, index: usize, text: &str) -> NamedTemplate {
    let template = NamedTemplate::new("large", text).unwrap();
    append_command(cluster, index, |command| {
        command.sign_naming(&template, &[]).unwrap()
    })
    .await;
    template
}

async fn append_command(cluster: &Cluster, index: usize, sign: impl FnOnce(NameCommand) -> Change) {
    let log = cluster.meshes[index].log();
    let change = log.read(|register| {
        sign(NameCommand {
            operator: &cluster.operator.public_key(),
            key_pair: &create_key_pair(index),
            register,
            issued_unix_ms: get_client_time_ms(),
            nonce: [0; 16],
            has_read_quorum: true,
        })
    });
    log.append(&change.entries, &change.blobs).await.unwrap();
}

#[test]
fn quota_refuses_a_name_and_neither_evicts_nor_yields_to_advertisements() {
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(3), 3).await;
        let mesh = &cluster.meshes[0];
        let name = name_text(mesh, "large", &"a".repeat(60_000)).await;
        assert_refused(mesh, "second", &"b".repeat(6000), "65536 bytes").await;
        for index in 0..7 {
            name_text(mesh, "small", &index.to_string()).await;
        }
        assert_refused(mesh, "ninth", "text", "at most 8 texts").await;
        // A repeated request needs no further space.
        name_text(mesh, "small", "0").await;
        for slot in 0..2 {
            (mesh.publish_record(TOPIC, slot, vec![1; 64 << 10].into(), Urgency::Immediate))
                .unwrap();
        }
        cluster
            .wait_until(0..3, 60, |mesh| mesh.get_records(TOPIC).len() == 2)
            .await;
        wait_for_entries(&cluster, 8).await;

        assert!(withdraw_name(&cluster.meshes[1], &name).await.is_err());
        withdraw_name(mesh, &name).await.unwrap();
        wait_for_entries(&cluster, 7).await;
        name_text(mesh, "ninth", "text").await;
        wait_for_entries(&cluster, 8).await;
    });
}

#[test]
fn full_building_refuses_a_name_and_keeps_the_others() {
    const TEXT_COUNT: usize = 127;
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(3 + TEXT_COUNT), 3).await;
        cluster.set_nearby_groups(3);
        let text = "a".repeat(65_000);
        for text_count in 1..=TEXT_COUNT {
            let index = 2 + text_count;
            cluster.start_box(index).await;
            cluster
                .wait_until([index], 600, |mesh| {
                    mesh.get_member(&mesh.local_id()).is_some()
                })
                .await;
            append_naming(&cluster, index, &text).await;
            cluster
                .wait_until([0], 600, |mesh| {
                    mesh.names().list_names().len() == text_count
                })
                .await;
            // Copies on all boxes would take 1 GB of packets.
            cluster.network.kill_node(index);
        }
        assert_refused(&cluster.meshes[0], "last", &text, "the building's").await;
        assert_eq!(cluster.meshes[0].names().list_names().len(), TEXT_COUNT);
    });
}

#[test]
fn naming_is_refused_before_the_rate_limit_of_its_receivers() {
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(4), 4).await;
        let mesh = &cluster.meshes[0];
        for index in 0..40 {
            let text = format!("{index}{}", "a".repeat(59_000));
            match try_name_text(mesh, "recipes", &text).await {
                Ok(template) => {
                    wait_for_entries(&cluster, 1).await;
                    withdraw_name(mesh, template.name()).await.unwrap();
                    wait_for_entries(&cluster, 0).await;
                }
                Err(error) => {
                    assert!(
                        index > 10 && error.to_string().contains("rate limit"),
                        "{error}"
                    );
                    return wait_for_entries(&cluster, 0).await;
                }
            }
        }
        panic!("expected a refusal");
    });
}

#[test]
fn advertisements_do_not_use_the_rate_limit_of_names() {
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(3), 3).await;
        let mesh = &cluster.meshes[0];
        let name = name_text(mesh, "recipes", "soup").await;
        for index in 0..20 {
            let body = vec![index; 64 << 10].into();
            (mesh.publish_record(TOPIC, 0, body, Urgency::Immediate)).unwrap();
            sleep_seconds(2).await;
        }
        withdraw_name(mesh, &name).await.unwrap();
        wait_for_entries(&cluster, 0).await;
        name_text(mesh, "recipes", "cake").await;
        wait_for_entries(&cluster, 1).await;
    });
}

#[test]
fn restarts_renew_no_budget_for_namings_that_running_boxes_would_drop() {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(7), 7).await;
        sleep_seconds(30).await;
        let mut indexes = Vec::from_iter(0..7);
        indexes.sort_by_key(|index| cluster.get_id(*index));
        for draft_index in 0..60 {
            if draft_index % 15 == 14 {
                for index in &indexes[..4] {
                    cluster.start_box(*index).await;
                }
            }
            let mesh = &cluster.meshes[indexes[0]];
            let text = format!("{draft_index}{}", "a".repeat(59_000));
            match try_name_text(mesh, "notes", &text).await {
                Ok(template) => {
                    wait_for_entries(&cluster, 1).await;
                    withdraw_name(mesh, template.name()).await.unwrap();
                    wait_for_entries(&cluster, 0).await;
                }
                Err(error) => assert!(error.to_string().contains("rate limit"), "{error}"),
            }
        }
        // The saved debt expires too.
        sleep_seconds(11 * 3600).await;
        cluster.start_box(indexes[0]).await;
        for draft_index in 0..10 {
            let (mesh, text) = (
                &cluster.meshes[indexes[0]],
                format!("{draft_index}").repeat(59_000),
            );
            let name = name_text(mesh, "notes", &text).await;
            withdraw_name(mesh, &name).await.unwrap();
        }
    });
}

#[test]
fn author_beyond_its_rate_limit_is_deferred_and_delays_no_other() {
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(4), 4).await;
        let mut received_count = 0;
        for index in 0..100 {
            let template = append_naming(&cluster, 0, &create_random_text(59_000 + index)).await;
            sleep_seconds(5).await;
            received_count += usize::from(is_listed(&cluster.meshes[1], template.name()));
            let sign_withdrawal =
                |command: NameCommand| command.sign_withdrawal(template.name(), || true).unwrap();
            append_command(&cluster, 0, sign_withdrawal).await;
        }
        assert!(
            (40..60).contains(&received_count),
            "received_count is {received_count}"
        );
        let name = name_text(&cluster.meshes[1], "recipes", "soup").await;
        cluster
            .wait_until(0..4, 5, |mesh| is_listed(mesh, &name))
            .await;
        let template = append_naming(&cluster, 0, "last").await;
        cluster
            .wait_until(0..4, 3600, |mesh| is_listed(mesh, template.name()))
            .await;
        wait_for_entries(&cluster, 2).await;
    });
}

#[test]
fn flash_of_every_box_stays_bounded_while_a_resident_names_and_withdraws() {
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(4), 4).await;
        let kept_name = name_text(&cluster.meshes[0], "recipes", "soup").await;
        for index in 0..400 {
            let name = name_text(&cluster.meshes[0], "draft", &format!("secret {index}")).await;
            withdraw_name(&cluster.meshes[0], &name).await.unwrap();
        }
        sleep_seconds(60).await;
        for (index, mesh) in cluster.meshes.iter().enumerate() {
            assert_eq!(find_text(mesh, &kept_name).await.unwrap(), "soup");
            let files = cluster.network.get_disk(index).copy_files("records/");
            let size_bytes: usize = files.iter().map(|(_, file)| file.len()).sum();
            assert!(size_bytes < 40_000, "size_bytes is {size_bytes}");
            let has_text = |file: &Bytes| String::from_utf8_lossy(file).contains("secret");
            assert!(!files.iter().any(|(_, file)| has_text(file)));
        }
    });
}

#[test]
fn withdrawn_texts_cost_a_returning_box_no_budget() {
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(4), 4).await;
        cluster.publish_template(0, "first").await.unwrap();
        sleep_seconds(60).await;
        // The texts of each round would cost a fifth of the budget, but no box downloads them.
        for round in 0..12 {
            cluster.network.apply_fault(&LinkFault::Partition(vec![0]));
            for index in 0..10 {
                let text = format!("{round} {index} {}", "a".repeat(60_000));
                let template = append_naming(&cluster, 0, &text).await;
                append_command(&cluster, 0, |command| {
                    command.sign_withdrawal(template.name(), || true).unwrap()
                })
                .await;
            }
            cluster.network.apply_fault(&LinkFault::Heal);
            let log = cluster.meshes[3].log();
            log.merge_with(cluster.get_id(0)).await.unwrap();
        }
        let template = append_naming(&cluster, 0, "last").await;
        cluster
            .wait_until([3], 30, |mesh| is_listed(mesh, template.name()))
            .await;
    });
}

#[test]
fn deferred_name_is_not_reported_as_absent() {
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(4), 4).await;
        cluster.publish_template(0, "first").await.unwrap();
        let mut deferred_count = 0;
        for index in 0..60 {
            let template = append_naming(&cluster, 0, &create_random_text(59_000 + index)).await;
            sleep_seconds(5).await;
            let mesh = &cluster.meshes[1];
            if !mesh.names().has_name(template.name()) {
                deferred_count += 1;
                let response = request_model(mesh, template.name()).await;
                let is_known = mesh.names().has_name(template.name());
                assert!(is_known || response != Response::Current);
            }
            let sign_withdrawal =
                |command: NameCommand| command.sign_withdrawal(template.name(), || true).unwrap();
            append_command(&cluster, 0, sign_withdrawal).await;
        }
        assert!(deferred_count > 0);
        let response = request_model(&cluster.meshes[1], "other:0").await;
        assert_eq!(response, Response::Current);
    });
}

#[test]
fn name_beyond_its_authors_space_is_not_reported_as_absent() {
    run_simulation(async {
        let cluster = Cluster::start(LinkConfig::flat(4), 4).await;
        cluster.publish_template(0, "first").await.unwrap();
        let mut templates = Vec::new();
        for index in 0..5 {
            let template = NamedTemplate::new("large", &index.to_string().repeat(60_000)).unwrap();
            append_command(&cluster, 0, |command| {
                // A blank card does not see its earlier names.
                let register = &Default::default();
                let command = NameCommand {
                    register,
                    ..command
                };
                command.sign_naming(&template, &[]).unwrap()
            })
            .await;
            templates.push(template);
        }
        sleep_seconds(60).await;
        let (mesh, name) = (&cluster.meshes[1], templates[4].name());
        assert!(!mesh.names().has_name(name));
        assert_ne!(request_model(mesh, name).await, Response::Current);

        withdraw_name(&cluster.meshes[0], name).await.unwrap();
        sleep_seconds(60).await;
        assert_eq!(request_model(mesh, name).await, Response::Current);
    });
}
