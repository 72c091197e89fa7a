//! A box serves the blocks that it advertises.

use std::time::Duration;

use kvmesh_core::trace::Event;
use kvmesh_node::{CompletionRequest, Policy};
use kvmesh_sim::{LinkFault, run_simulation};

use crate::harness::*;

const NODE_COUNT: usize = 12;
const REQUESTER: usize = NODE_COUNT - 1;

/// `REQUESTER` is off, and makes no copies once it runs.
async fn start_without_requester(policy: Policy) -> TestMesh {
    let mesh = TestMesh::start(
        NODE_COUNT,
        Settings {
            policy,
            ..Settings::default()
        },
    )
    .await;
    mesh.nodes[REQUESTER].flush().await;
    mesh.network.kill_node(REQUESTER);
    mesh
}

/// Starts `REQUESTER`, and stops all other boxes except `holder`.
async fn assert_served(mesh: &mut TestMesh, holder: usize, request: CompletionRequest) {
    mesh.settings.policy = Policy {
        uses_rendezvous: false,
        ..Policy::NO_REPLICATION
    };
    for index in (0..REQUESTER).filter(|index| *index != holder).skip(1) {
        mesh.network.kill_node(index);
    }
    // A third box lets the requester catch up.
    mesh.start_node_again(REQUESTER).await;
    sleep_seconds(40).await;
    mesh.network.kill_node(usize::from(holder == 0));
    let answer = mesh.ask(REQUESTER, request).await;
    assert!(answer.sources.fetched_tokens > 600, "{answer:?}");
}

/// A text of which neither `REQUESTER` nor boxes 0 to 2 are verifiers.
fn create_text_without_roles() -> String {
    (0..)
        .map(|number| create_text(&format!("w{number}x"), 1200))
        .find(|text| {
            rank_verifier_indexes(NODE_COUNT, text)
                .iter()
                .all(|index| (3..REQUESTER).contains(index))
        })
        .unwrap()
}

#[test]
fn activated_text_is_served() {
    run_simulation(async {
        let (mut mesh, text) = (
            start_without_requester(Policy::DEFAULT).await,
            create_text("word", 1200),
        );
        mesh.publish_template("house", "the previous text").await;
        mesh.stage_template("house", &text).await;
        sleep_seconds(120).await;
        mesh.publish_template("house", &text).await;
        sleep_seconds(5).await;
        assert_served(&mut mesh, 2, create_request(&text, 0)).await;
    });
}

#[test]
fn marked_text_is_served_after_it_is_staged() {
    run_simulation(async {
        let (mut mesh, text) = (
            start_without_requester(Policy::DEFAULT).await,
            create_text_without_roles(),
        );
        mesh.ask(2, create_marked_request(&text)).await;
        sleep_seconds(600).await;
        mesh.stage_template("house", &text).await;
        sleep_seconds(60).await;
        assert_served(&mut mesh, 2, create_marked_request(&text)).await;
    });
}

#[test]
fn published_text_is_served_after_an_early_restart_of_its_origin() {
    run_simulation(async {
        let (mut mesh, text) = (
            start_without_requester(Policy::DEFAULT).await,
            create_text("word", 1200),
        );
        mesh.publish_template("house", &text).await;
        sleep_seconds(2).await;
        mesh.restart_node(0).await;
        sleep_seconds(60).await;
        assert_served(&mut mesh, 2, create_request(&text, 0)).await;
    });
}

#[test]
fn published_text_is_served_after_its_origin_is_replaced() {
    run_simulation(async {
        let (mut mesh, text) = (
            start_without_requester(Policy::DEFAULT).await,
            create_text("word", 1200),
        );
        let operator = create_operator();
        operator
            .publish_template(mesh.get_mesh(1), "house", &text)
            .await
            .unwrap();
        sleep_seconds(120).await;
        mesh.revoke_node(1, 0).await;
        mesh.publish_template("house", &text).await;
        sleep_seconds(60).await;
        assert_served(&mut mesh, 2, create_request(&text, 0)).await;
    });
}

#[test]
fn marked_text_is_served_after_a_power_cut_just_after_its_save() {
    run_simulation(async {
        let (mut mesh, text) = (
            start_without_requester(Policy::NO_REPLICATION).await,
            create_text_without_roles(),
        );
        let _completion = mesh.nodes[2].submit(create_marked_request(&text));
        while mesh.nodes[2].get_status().shared_block_count < 5 {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        mesh.restart_node(2).await;
        sleep_seconds(30).await;
        assert_served(&mut mesh, 2, create_marked_request(&text)).await;
    });
}

#[test]
fn marked_text_is_served_while_five_of_its_verifiers_are_off() {
    run_simulation(async {
        let (mut mesh, text) = (
            start_without_requester(Policy::NO_REPLICATION).await,
            create_text_without_roles(),
        );
        for index in &rank_verifier_indexes(NODE_COUNT, &text)[..5] {
            mesh.network.kill_node(*index);
        }
        mesh.ask(2, create_marked_request(&text)).await;
        sleep_seconds(90).await;
        assert_served(&mut mesh, 2, create_marked_request(&text)).await;
    });
}

#[test]
fn pause_of_the_origin_is_not_charged_as_compute() {
    run_simulation(async {
        let mesh = TestMesh::start(3, Settings::default()).await;
        mesh.publish_template("house", &create_text("word", 1200))
            .await;
        sleep_seconds(10).await;
        mesh.network.pause_node(0);
        sleep_seconds(3 * 3600).await;
        mesh.network.resume_node(0);
        sleep_seconds(120).await;
        mesh.publish_template("house", &create_text("edited", 1200))
            .await;
        sleep_seconds(120).await;
        let template = &mesh.nodes[0].get_status().published_templates[0];
        assert_eq!(template.saved_token_count, template.token_count);
    });
}

#[test]
fn second_rendezvous_box_is_asked_after_a_restart_of_the_first() {
    run_simulation(async {
        let settings = Settings {
            policy: Policy::NO_REPLICATION,
            neighbor_count: 4,
            ..Settings::default()
        };
        let (mut mesh, text) = (
            TestMesh::start(40, settings).await,
            create_text("word", 1200),
        );
        let verifiers = rank_verifier_indexes(40, &text);
        let find_distant_box = |mesh: &TestMesh, indexes: &[usize]| {
            (0..40)
                .filter(|index| !verifiers.contains(index) && !indexes.contains(index))
                .find(|index| {
                    let neighbors = mesh.nodes[*index].neighbors().unwrap().get_neighbors();
                    indexes.iter().all(|other| {
                        neighbors
                            .iter()
                            .all(|neighbor| neighbor.id != mesh.get_id(*other))
                    })
                })
                .unwrap()
        };
        let holder = find_distant_box(&mesh, &verifiers[..1]);
        mesh.ask(holder, create_marked_request(&text)).await;
        sleep_seconds(120).await;
        mesh.restart_node(verifiers[0]).await;
        sleep_seconds(60).await;
        let answer = mesh
            .ask(
                find_distant_box(&mesh, &[holder]),
                create_marked_request(&text),
            )
            .await;
        assert!(answer.sources.fetched_tokens > 500, "{answer:?}");
    });
}

#[test]
fn boxes_of_an_open_invitation_displace_no_verifier() {
    run_simulation(async {
        let settings = Settings {
            policy: Policy::NO_REPLICATION,
            first_batch_size: 4,
            ..Settings::default()
        };
        let mesh = TestMesh::start_with_open_invitation(20, settings).await;
        mesh.close_invitation(0..4).await;
        sleep_seconds(60).await;
        let text = (0..)
            .map(|number| create_text(&format!("w{number}x"), 1200))
            .find(|text| {
                rank_verifier_indexes(20, text)
                    .iter()
                    .all(|index| *index >= 4)
            })
            .unwrap();
        mesh.ask(0, create_marked_request(&text)).await;
        sleep_seconds(120).await;
        let mut fetched_token_count = 0;
        for index in 1..4 {
            fetched_token_count += mesh
                .ask(index, create_marked_request(&text))
                .await
                .sources
                .fetched_tokens;
        }
        assert!(
            fetched_token_count > 1200,
            "fetched_token_count is {fetched_token_count}"
        );
    });
}

#[test]
fn repeated_short_text_is_not_tokenized_again_by_its_rendezvous_box() {
    run_simulation(async {
        let mesh = TestMesh::start(3, Settings::default()).await;
        let request = create_marked_request(&create_text_with_verifier(2, 20));
        for _ in 0..200 {
            mesh.ask(1, request.clone()).await;
        }
        let call_count =
            mesh.template_encoding_counts[2].load(std::sync::atomic::Ordering::Relaxed);
        assert_eq!(call_count, 1);
        assert_eq!(
            mesh.get_mesh(2)
                .get_records(kvmesh_net::mesh::MemberTopic::TemplateAdvertisement)
                .len(),
            1
        );
    });
}

#[test]
fn origin_asks_again_when_a_verifier_with_its_model_appears() {
    run_simulation(async {
        let (mut mesh, text) = (
            start_without_requester(Policy::DEFAULT).await,
            create_text("word", 1200),
        );
        let model_version = mesh.settings.engine.model_version;
        mesh.settings.engine.model_version += 1;
        for index in 1..REQUESTER {
            mesh.restart_node(index).await;
        }
        sleep_seconds(700).await;
        mesh.publish_template("house", &text).await;
        sleep_seconds(60).await;
        mesh.settings.engine.model_version = model_version;
        for index in 1..REQUESTER {
            mesh.restart_node(index).await;
        }
        sleep_seconds(60).await;
        assert_served(&mut mesh, 2, create_request(&text, 0)).await;
    });
}

#[test]
fn lookup_sends_packets_to_at_most_three_dead_holders() {
    run_simulation(async {
        let (mut mesh, text) = (
            start_without_requester(Policy::DEFAULT).await,
            create_text("word", 1200),
        );
        mesh.publish_template("house", &text).await;
        sleep_seconds(120).await;
        mesh.settings.policy = Policy::NO_REPLICATION;
        mesh.start_node_again(REQUESTER).await;
        sleep_seconds(600).await;
        // The next periodic exchange of records must not fall into the measurement.
        let packet_count = mesh.get_mesh(REQUESTER).count_periodic_packets();
        for _ in 0..120 {
            if mesh.get_mesh(REQUESTER).count_periodic_packets() == packet_count {
                sleep_seconds(1).await;
            }
        }
        sleep_seconds(1).await;
        (0..REQUESTER).for_each(|index| mesh.network.kill_node(index));
        let (sender, receiver) = std::sync::mpsc::channel();
        mesh.network.set_packet_filter(move |packet| {
            let _ = sender.send(packet.destination);
            true
        });
        let _completion = mesh.nodes[REQUESTER].submit(create_request(&text, 0));
        let mut destinations = std::collections::BTreeSet::new();
        // Records have a second periodic exchange, which the wait above does not exclude.
        let mut periodic_count = mesh.get_mesh(REQUESTER).count_periodic_packets();
        let initial_count = periodic_count;
        for _ in 0..4000 {
            tokio::time::sleep(std::time::Duration::from_millis(1)).await;
            for destination in receiver.try_iter() {
                if periodic_count < mesh.get_mesh(REQUESTER).count_periodic_packets() {
                    periodic_count += 1;
                } else {
                    destinations.insert(destination);
                }
            }
        }
        let excused_count = periodic_count - initial_count;
        assert!(excused_count <= 4, "excused_count is {excused_count}");
        assert!((1..=3).contains(&destinations.len()), "{destinations:?}");
    });
}

#[test]
fn block_is_advertised_only_after_its_second_signature() {
    run_simulation(async {
        let (mesh, text) = (
            start_without_requester(Policy::NO_REPLICATION).await,
            create_text_without_roles(),
        );
        for index in rank_verifier_indexes(NODE_COUNT, &text) {
            mesh.network.kill_node(index);
        }
        mesh.ask(2, create_marked_request(&text)).await;
        sleep_seconds(30).await;
        let key_hash = create_advertisement(&text, false).key_hashes[0];
        let holders = mesh.nodes[1].summaries().unwrap().find_holders(key_hash);
        let answer = mesh.ask(1, create_marked_request(&text)).await;
        assert!(
            holders.is_empty() || answer.sources.fetched_tokens > 0,
            "advertised but not served"
        );
    });
}

fn is_advertised(mesh: &TestMesh, holder: usize, receiver: usize, text: &str) -> bool {
    let summaries = mesh.nodes[receiver].summaries().unwrap();
    (create_advertisement(text, false).key_hashes.iter()).all(|key_hash| {
        summaries
            .find_holders(*key_hash)
            .contains(&mesh.get_id(holder))
    })
}

#[test]
fn block_is_advertised_soon_after_its_verifiers_become_reachable() {
    run_simulation(async {
        let (mesh, text) = (
            start_without_requester(Policy::NO_REPLICATION).await,
            create_text_without_roles(),
        );
        let verifiers = rank_verifier_indexes(NODE_COUNT, &text);
        mesh.network.apply_fault(&LinkFault::Partition(verifiers));
        mesh.ask(2, create_marked_request(&text)).await;
        sleep_seconds(1000).await;
        assert!(!is_advertised(&mesh, 2, 1, &text));
        mesh.network.apply_fault(&LinkFault::Heal);
        sleep_seconds(90).await;
        assert!(is_advertised(&mesh, 2, 1, &text));
    });
}

#[test]
fn summary_follows_a_closure_and_the_revocation_of_an_origin() {
    run_simulation(async {
        let mesh = TestMesh::start_with_open_invitation(5, Settings::default()).await;
        let text = create_text("word", 1200);
        mesh.publish_template("house", &text).await;
        sleep_seconds(300).await;
        assert_eq!(mesh.nodes[2].get_status().shared_block_count, 5);
        assert!(!is_advertised(&mesh, 2, 1, &text));
        mesh.close_invitation(0..5).await;
        sleep_seconds(30).await;
        assert!(is_advertised(&mesh, 2, 1, &text));
        mesh.revoke_node(0, 1).await;
        sleep_seconds(30).await;
        assert!(!is_advertised(&mesh, 2, 1, &text));
    });
}

#[test]
fn signed_blocks_are_advertised_in_time_after_a_restart_on_a_slow_card() {
    run_simulation(async {
        let settings = Settings {
            policy: Policy::NO_REPLICATION,
            cache_budget_bytes: 1_000_000_000,
            ..Settings::default()
        };
        let mut mesh = TestMesh::start(3, settings).await;
        let texts = Vec::from_iter((0..60).map(|number| create_text(&format!("w{number}x"), 1200)));
        for text in &texts {
            mesh.ask(1, create_marked_request(text)).await;
            sleep_seconds(3600).await;
        }
        mesh.network.get_disk(1).set_faults(kvmesh_sim::DiskFaults {
            latency: Duration::from_millis(50),
            ..Default::default()
        });
        let deadline = tokio::time::Instant::now() + Duration::from_secs(30);
        mesh.restart_node(1).await;
        tokio::time::sleep_until(deadline).await;
        assert!(texts.iter().all(|text| is_advertised(&mesh, 1, 0, text)));
    });
}

#[test]
fn use_reports_and_signature_requests_share_the_contacts_of_their_prompt() {
    run_simulation(async {
        let mesh = TestMesh::start(
            NODE_COUNT,
            Settings {
                policy: Policy::NO_REPLICATION,
                ..Settings::default()
            },
        )
        .await;
        let text = create_text_without_roles();
        for holder in 0..2 {
            mesh.ask(holder, create_marked_request(&text)).await;
            sleep_seconds(60).await;
        }
        (0..REQUESTER).for_each(|index| mesh.network.kill_node(index));
        mesh.network.take_events();
        mesh.ask(REQUESTER, create_marked_request(&text)).await;
        sleep_seconds(25).await;
        let destinations: Vec<_> = (mesh.network.take_events().into_iter())
            .filter_map(|traced| match traced.event {
                Event::LookupPacketSent { destination, .. } => Some(destination),
                _ => None,
            })
            .collect();
        assert_eq!(destinations.len(), 3, "{destinations:?}");
    });
}

#[test]
fn with_half_of_the_boxes_off_exactly_the_texts_with_a_running_verifier_are_advertised() {
    run_simulation(async {
        let mut settings = Settings {
            cache_budget_bytes: 1_000_000_000,
            ..Settings::default()
        };
        settings.engine = settings.engine.without_delay();
        let mesh = TestMesh::start(16, settings).await;
        (7..16).for_each(|index| mesh.network.kill_node(index));
        // The rank of the first running verifier, or `None` without one.
        let ranks = (0..6).map(Some).chain([None]);
        let find_text = |rank| {
            (0..)
                .map(|number| create_text(&format!("w{number}x"), 400))
                .find(|text| {
                    rank_verifier_indexes(16, text)
                        .iter()
                        .position(|index| *index < 7)
                        == rank
                })
        };
        for (rank, text) in ranks.map(|rank| (rank, find_text(rank).unwrap())) {
            for holder in 0..7 {
                mesh.ask(holder, create_marked_request(&text)).await;
            }
            sleep_seconds(60).await;
            let holder_count = (0..7)
                .filter(|holder| is_advertised(&mesh, *holder, (holder + 1) % 7, &text))
                .count();
            assert_eq!(holder_count, rank.map_or(0, |_| 7), "rank is {rank:?}");
        }
    });
}

#[test]
fn edit_that_keeps_leading_blocks_causes_no_delta_on_every_box() {
    run_simulation(async {
        let (mesh, front) = (
            TestMesh::start(60, Settings::default()).await,
            create_text("front", 300),
        );
        for (name, duration_s) in [("old", 600), ("new", 20)] {
            mesh.network.take_events();
            mesh.publish_template("house", &(front.clone() + &create_text(name, 100)))
                .await;
            sleep_seconds(duration_s).await;
        }
        let senders: std::collections::BTreeSet<_> = (mesh.network.take_events().into_iter())
            .filter_map(|traced| match traced.event {
                Event::SummaryUpdated { neighbor, .. } => Some(neighbor),
                _ => None,
            })
            .collect();
        assert!((1..40).contains(&senders.len()), "{}", senders.len());
    });
}

/// Every box is still computing the long text when the operator restores the short one.
#[test]
fn late_job_for_a_replaced_text_keeps_the_signatures_of_the_current_one() {
    run_simulation(async {
        let mesh = TestMesh::start(5, Settings::default()).await;
        let text = create_text("short", 300);
        mesh.publish_template("house", &text).await;
        sleep_seconds(100).await;
        mesh.publish_template("house", &create_text("long", 1200))
            .await;
        sleep_seconds(5).await;
        mesh.publish_template("house", &text).await;
        sleep_seconds(15).await;
        mesh.network.take_events();
        sleep_seconds(200).await;
        let key_hashes = create_advertisement(&text, false).key_hashes;
        let mut events = mesh.network.take_events();
        events.retain(|traced| {
            matches!(traced.event, Event::BlockWithheld { key } if key_hashes.contains(&key.to_key_hash()))
        });
        assert_eq!(events.len(), 0);
        assert!((1..5).all(|holder| is_advertised(&mesh, holder, 0, &text)));
    });
}
