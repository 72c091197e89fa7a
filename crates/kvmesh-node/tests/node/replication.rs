//! Computing templates ahead of demand.

use std::collections::BTreeSet;
use std::time::Duration;

use kvmesh_core::budget::Budget;
use kvmesh_core::codec::decode;
use kvmesh_core::key::Scope;
use kvmesh_core::template::Advertisement;
use kvmesh_core::trace::Event;
use kvmesh_net::mesh::MemberTopic;
use kvmesh_net::transport::Service;
use kvmesh_platform::{HeaderOrder, StateFile};
use kvmesh_sim::{DiskFaults, run_simulation};

use crate::harness::*;

#[test]
fn template_spreads_from_its_first_use() {
    run_simulation(async {
        let mesh = TestMesh::start(6, Settings::default()).await;
        let request = create_marked_request(&create_text("word", 1500));
        mesh.ask(0, request.clone()).await;
        sleep_seconds(600).await;
        mesh.network.kill_node(0);
        for index in 1..6 {
            let answer = mesh.ask(index, request.clone()).await;
            assert!(answer.sources.count_cached_tokens() > 750, "{answer:?}");
        }
    });
}

#[test]
fn first_copy_is_served_before_it_is_saved() {
    run_simulation(async {
        let settings = Settings {
            cache_budget_bytes: 4_500_000,
            neighbor_count: 2,
            ..Settings::default()
        };
        let node_count = 12;
        let mut mesh = TestMesh::start(node_count, settings).await;
        let text = create_text("word", 1200);
        let [.., origin, requester] = rank_verifier_indexes(node_count, &text)[..] else {
            unreachable!("node_count is at least 2");
        };
        let other_indexes = (0..node_count).filter(|index| ![origin, requester].contains(index));
        for index in other_indexes.clone() {
            mesh.network.get_disk(index).set_faults(DiskFaults {
                latency: Duration::from_secs(3600),
                ..DiskFaults::default()
            });
        }
        mesh.network.kill_node(requester);
        mesh.ask(origin, create_marked_request(&text)).await;
        sleep_seconds(300).await;
        mesh.network.kill_node(origin);
        mesh.start_node_again(requester).await;
        let answer = mesh.ask(requester, create_marked_request(&text)).await;
        assert!(answer.sources.fetched_tokens > 600, "{answer:?}");
        for index in other_indexes {
            assert_eq!(mesh.nodes[index].get_status().shared_block_count, 0);
        }
    });
}

#[test]
fn trending_template_is_ready_on_boxes_that_never_used_it() {
    run_simulation(async {
        let mesh = TestMesh::start(12, Settings::default()).await;
        let request = create_marked_request(&create_text("word", 1200));
        futures::future::join_all((0..5).map(|index| mesh.ask(index, request.clone()))).await;
        sleep_seconds(2).await;
        for answer in
            futures::future::join_all((5..12).map(|index| mesh.ask(index, request.clone()))).await
        {
            assert!(answer.sources.local_tokens >= 1200, "{answer:?}");
        }
    });
}

#[test]
fn edit_recomputes_the_templates_that_extend_it() {
    run_simulation(async {
        let mesh = TestMesh::start(4, Settings::default()).await;
        let (old_text, new_text, suffix) = (
            create_text("old", 600),
            create_text("new", 600),
            create_text("suffix", 900),
        );
        mesh.publish_template("house", &old_text).await;
        sleep_seconds(60).await;
        for index in 0..2 {
            mesh.ask(index, create_marked_request(&format!("{old_text}{suffix}")))
                .await;
        }
        sleep_seconds(300).await;
        mesh.publish_template("house", &new_text).await;
        sleep_seconds(300).await;
        let answer = mesh
            .ask(3, create_marked_request(&format!("{new_text}{suffix}")))
            .await;
        assert!(answer.sources.count_cached_tokens() > 1100, "{answer:?}");
    });
}

/// Starts large caches that all hold `suffixes` on the house text.
async fn start_mesh_with_library(
    node_count: usize,
    house_text: &str,
    suffixes: &[String],
) -> TestMesh {
    let settings = Settings {
        cache_budget_bytes: 1_000_000_000,
        ..Settings::default()
    };
    let mesh = TestMesh::start(node_count, settings).await;
    mesh.publish_template("house", house_text).await;
    sleep_seconds(60).await;
    let prompts = (suffixes.iter().enumerate()).map(|(index, suffix)| {
        mesh.ask(
            index % node_count,
            create_marked_request(&format!("{house_text}{suffix}")),
        )
    });
    futures::future::join_all(prompts).await;
    sleep_seconds(2400).await;
    mesh
}

#[test]
fn neighbors_compute_different_templates_first_after_an_edit() {
    const NODE_COUNT: usize = 20;
    run_simulation(async {
        let suffixes = Vec::from_iter((0..20).map(|index| create_text(&format!("s{index}x"), 800)));
        let mesh = start_mesh_with_library(NODE_COUNT, &create_text("old", 256), &suffixes).await;
        let house_text = create_text("new", 256);
        mesh.publish_template("house", &house_text).await;
        // Each box computes 7 of the 20 templates in this time.
        sleep_seconds(140).await;
        let prompts = (suffixes.iter().enumerate()).map(|(index, suffix)| {
            let (mesh, request) = (
                &mesh,
                create_marked_request(&format!("{house_text}{suffix}")),
            );
            async move {
                sleep_seconds(3 * index as u64).await;
                mesh.ask(NODE_COUNT - 1 - index, request)
                    .await
                    .sources
                    .computed_tokens
            }
        });
        let computed_counts = futures::future::join_all(prompts).await;
        assert!(
            computed_counts.iter().all(|count| *count < 400),
            "computed_counts is {computed_counts:?}"
        );
    });
}

#[test]
fn designated_neighbor_serves_a_copy_that_no_summary_or_rendezvous_box_shows() {
    const NODE_COUNT: usize = 20;
    run_simulation(async {
        let suffixes = Vec::from_iter((0..4).map(|index| create_text(&format!("s{index}x"), 800)));
        let mut mesh =
            start_mesh_with_library(NODE_COUNT, &create_text("old", 256), &suffixes).await;
        let house_text = create_text("new", 256);
        mesh.publish_template("house", &house_text).await;
        sleep_seconds(5).await;
        let requester = NODE_COUNT - 1;
        mesh.network.kill_node(requester);
        for index in 0..requester {
            mesh.network.get_disk(index).set_faults(DiskFaults {
                latency: Duration::from_secs(3600),
                ..DiskFaults::default()
            });
        }
        sleep_seconds(200).await;
        mesh.start_node_again(requester).await;
        for suffix in &suffixes {
            let request = create_marked_request(&format!("{house_text}{suffix}"));
            let answer = mesh.ask(requester, request).await;
            assert!(answer.sources.fetched_tokens > 400, "{answer:?}");
        }
    });
}

#[test]
fn wiped_boxes_refill_at_the_speed_of_their_engines_although_their_neighbors_are_wiped_too() {
    const NODE_COUNT: usize = 60;
    run_simulation(async {
        let suffixes = Vec::from_iter((0..40).map(|index| create_text(&format!("s{index}x"), 500)));
        let mut mesh =
            start_mesh_with_library(NODE_COUNT, &create_text("old", 256), &suffixes).await;
        let wiped_indexes = NODE_COUNT / 5..NODE_COUNT;
        for index in wiped_indexes.clone() {
            mesh.network.kill_node(index);
            for directory in ["blocks/", "templates/", "state/"] {
                mesh.network.get_disk(index).delete_files(directory);
            }
            mesh.start_node_again(index).await;
        }
        sleep_seconds(200).await;
        let compute_times_s = Vec::from_iter(
            wiped_indexes.map(|index| mesh.nodes[index].get_status().background_compute_s.round()),
        );
        assert!(
            compute_times_s.iter().all(|time_s| *time_s > 170.0),
            "compute_times_s is {compute_times_s:?}"
        );
    });
}

#[test]
fn background_work_yields_to_a_prompt() {
    run_simulation(async {
        let mesh = TestMesh::start(3, Settings::default()).await;
        let idle_ttft_s = mesh.ask(1, create_request("first", 0)).await.ttft_s;
        mesh.publish_template("house", &create_text("word", 3000))
            .await;
        sleep_seconds(10).await;
        assert!(mesh.ask(1, create_request("second", 0)).await.ttft_s <= idle_ttft_s + 0.2);
        assert!(mesh.nodes[1].get_status().background_compute_s > 5.0);
    });
}

#[test]
fn large_caches_get_every_template_of_both_kinds_and_then_fall_silent() {
    run_simulation(async {
        let settings = Settings {
            cache_budget_bytes: 1_000_000_000,
            ..Settings::default()
        };
        let mesh = TestMesh::start(12, settings).await;
        let mut requests = Vec::new();
        for index in 0..12 {
            let text = create_text(&format!("p{index}x"), 700);
            mesh.publish_template(&format!("name-{index}"), &text).await;
            let marked_request = create_marked_request(&create_text(&format!("m{index}x"), 700));
            mesh.ask(index, marked_request.clone()).await;
            requests.extend([create_request(&text, 0), marked_request]);
        }
        sleep_seconds(900).await;
        mesh.network.take_events();
        sleep_seconds(600).await;
        assert!(mesh.network.take_events().is_empty());
        for (index, request) in requests.into_iter().enumerate() {
            let answer = mesh.ask((index + 5) % 12, request).await;
            assert!(
                answer.sources.local_tokens >= 700,
                "request {index}: {answer:?}"
            );
        }
    });
}

#[test]
fn small_caches_divide_a_published_library() {
    run_simulation(async {
        let settings = Settings {
            cache_budget_bytes: 12_000_000,
            ..Settings::default()
        };
        let mesh = TestMesh::start(16, settings).await;
        let texts: Vec<_> = (0..20)
            .map(|index| create_text(&format!("p{index}x"), 1000))
            .collect();
        for (index, text) in texts.iter().enumerate() {
            mesh.publish_template(&format!("name-{index}"), text).await;
        }
        sleep_seconds(3600).await;
        for (index, text) in texts.iter().enumerate() {
            let answer = mesh.ask(index % 16, create_request(text, 0)).await;
            assert!(
                answer.sources.count_cached_tokens() > 450,
                "text {index}: {answer:?}"
            );
        }
    });
}

#[test]
fn copies_share_summary_deltas() {
    run_simulation(async {
        let settings = Settings {
            cache_budget_bytes: 1_000_000_000,
            ..Settings::default()
        };
        let mesh = TestMesh::start(50, settings).await;
        mesh.network.take_events();
        let ask_node = |index| {
            mesh.ask(
                index,
                create_marked_request(&create_text(&format!("m{index}x"), 300)),
            )
        };
        futures::future::join_all((0..40).map(ask_node)).await;
        sleep_seconds(1200).await;
        assert!(
            mesh.nodes
                .iter()
                .all(|node| node.get_status().shared_block_count == 80)
        );
        let update_count = (mesh.network.take_events().iter())
            .filter(|traced| matches!(traced.event, Event::SummaryUpdated { .. }))
            .count();
        assert!(
            update_count < 50 * 24 * 40 / 4,
            "update_count is {update_count}"
        );
    });
}

#[test]
fn copies_beyond_the_memory_tier_share_summary_deltas() {
    run_simulation(async {
        let mut settings = Settings {
            cache_budget_bytes: 1_000_000_000,
            ..Settings::default()
        };
        // Holds one short text, and no long one.
        settings.engine.profile.max_unsaved_bytes = 2 << 20;
        let mesh = TestMesh::start(50, settings).await;
        mesh.network.take_events();
        let create_request = |index: usize| {
            create_marked_request(&create_text(&format!("m{index}x"), [300, 700][index % 2]))
        };
        futures::future::join_all((0..20).map(|index| mesh.ask(index, create_request(index))))
            .await;
        sleep_seconds(900).await;
        let (mut saved_count, mut update_count) = (0, 0);
        for traced in mesh.network.take_events() {
            saved_count += usize::from(
                matches!(traced.event, Event::BlockSaved { id } if id.scope == Scope::Shared),
            );
            update_count += usize::from(matches!(traced.event, Event::SummaryUpdated { .. }));
        }
        assert_eq!(saved_count, 50 * 50);
        assert!(
            update_count < 50 * 24 * 20 / 2,
            "update_count is {update_count}"
        );
    });
}

#[test]
fn published_template_survives_a_crash_before_its_group_is_saved() {
    run_simulation(async {
        let mut mesh = TestMesh::start(50, Settings::default()).await;
        let text = create_text("house", 600);
        mesh.publish_template("house", &text).await;
        sleep_seconds(30).await;
        let is_staged = |index: &usize| !mesh.nodes[*index].store().list_staged_blocks().is_empty();
        let index = (0..50).find(is_staged).unwrap();
        mesh.network.kill_node(index);
        mesh.start_node_again(index).await;
        let answer = mesh.ask(index, create_request(&text, 0)).await;
        assert!(answer.sources.local_tokens >= 600, "{answer:?}");
    });
}

#[test]
fn edited_text_reaches_flash_while_its_group_waits_for_the_airtime_budget() {
    const NODE_COUNT: usize = 60;
    run_simulation(async {
        let settings = Settings {
            cache_budget_bytes: 8_000_000,
            ..Settings::default()
        };
        let mesh = TestMesh::start(NODE_COUNT, settings).await;
        mesh.publish_template("house", &create_text("old", 600))
            .await;
        // With scarce flash, a block that no neighbor holds makes its group wait for a delta.
        for index in 0..4 {
            let text = create_text(&format!("m{index}x"), 700);
            mesh.ask(index, create_marked_request(&text)).await;
        }
        sleep_seconds(900).await;
        mesh.network.take_events();
        mesh.publish_template("house", &create_text("new", 200))
            .await;
        // Computing takes 5 s, and the write waits 5 s for further edits.
        sleep_seconds(14).await;
        let writer_indexes: BTreeSet<_> = (mesh.network.take_events().iter())
            .filter(|traced| {
                matches!(
                    traced.event,
                    Event::BlockStaged { .. } | Event::BlockSaved { .. }
                )
            })
            .map(|traced| traced.node)
            .collect();
        assert_eq!(writer_indexes.len(), NODE_COUNT);
    });
}

#[test]
fn edit_drops_the_unsaved_copies_of_its_old_text() {
    run_simulation(async {
        let settings = Settings {
            cache_budget_bytes: 1_000_000_000,
            ..Settings::default()
        };
        let mesh = TestMesh::start(50, settings).await;
        let old_text = create_text("old", 512);
        mesh.publish_template("house", &old_text).await;
        sleep_seconds(600).await;
        let request = create_marked_request(&(old_text + &create_text("suffix", 256)));
        mesh.ask(0, request).await;
        sleep_seconds(30).await;
        // The house text takes 12 s and has 3 blocks. Its extension adds 6 s and 2 blocks.
        let mut uninformed_nodes: Vec<_> = (mesh.nodes.iter())
            .filter(|node| node.get_status().background_compute_s > 17.0)
            .collect();
        // A box may save its group while the edit is on its way.
        let mut staging_nodes = Vec::new();
        let sample_nodes = async {
            while !uninformed_nodes.is_empty() {
                let informed_nodes = uninformed_nodes.extract_if(.., |node| {
                    node.get_status().published_templates[0].version > 1
                });
                staging_nodes.extend(
                    informed_nodes.filter(|node| node.get_status().shared_block_count == 3),
                );
                tokio::time::sleep(std::time::Duration::from_millis(10)).await;
            }
        };
        let new_text = create_text("new", 512);
        let sampling = tokio::time::timeout(std::time::Duration::from_secs(60), sample_nodes);
        futures::join!(sampling, mesh.publish_template("house", &new_text))
            .0
            .unwrap();
        assert!(staging_nodes.len() >= 10, "{}", staging_nodes.len());
        sleep_seconds(600).await;
        let block_counts: Vec<_> = (staging_nodes.iter())
            .map(|node| node.get_status().shared_block_count)
            .collect();
        assert!(
            block_counts.iter().all(|count| *count == 3 + 5),
            "block_counts is {block_counts:?}"
        );
    });
}

#[test]
fn text_that_ends_with_the_current_minute_is_advertised_once() {
    run_simulation(async {
        let mesh = TestMesh::start(6, Settings::default()).await;
        for minute in 0..20 {
            let text = format!("{}minute{minute} ", create_text("word", 700));
            for index in [minute % 6, (minute + 3) % 6] {
                mesh.ask(index, create_marked_request(&text)).await;
                sleep_seconds(20).await;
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

/// Each edit moves the template to another rendezvous box, which must not count that as a use.
#[test]
fn unused_template_loses_its_advertisement_despite_daily_edits_of_its_base() {
    // The text selects the verifiers, and with them which boxes ask for signatures.
    for name in ["extension", "second", "third", "fourth"] {
        assert_advertisement_expires(name);
    }
}

fn assert_advertisement_expires(name: &str) {
    use kvmesh_core::codec::decode;
    use kvmesh_core::template::Advertisement;
    use kvmesh_net::mesh::MemberTopic;

    run_simulation(async {
        let mesh = TestMesh::start(8, Settings::default()).await;
        let house = create_text("house", 100);
        mesh.publish_template("house", &house).await;
        sleep_seconds(60).await;
        let request = create_marked_request(&(house + &create_text(name, 900)));
        for index in 0..8 {
            mesh.ask(index, request.clone()).await;
        }
        for edit_count in 1..=5 {
            let house = create_text(&format!("edit{edit_count}x"), 100);
            mesh.publish_template("house", &house).await;
            sleep_seconds(20 * 3600).await;
            let records = mesh
                .get_mesh(0)
                .get_records(MemberTopic::TemplateAdvertisement);
            let is_advertised = (records.iter())
                .filter_map(|record| decode::<Advertisement>(&record.body).ok())
                .any(|advertisement| advertisement.key_hashes.len() > 1);
            assert_eq!(is_advertised, edit_count <= 3, "edit_count is {edit_count}");
        }
    });
}

#[test]
fn copy_that_prompts_interrupted_for_hours_is_made_once_the_box_is_idle() {
    run_simulation(async {
        let mesh = TestMesh::start(3, Settings::default()).await;
        let request = create_marked_request(&create_text_with_verifier(1, 1200));
        let _completion = mesh.nodes[0].submit(request);
        for _ in 0..1500 {
            mesh.ask(2, create_request("short", 0)).await;
            sleep_seconds(2).await;
        }
        assert_eq!(mesh.nodes[2].get_status().shared_block_count, 0);
        sleep_seconds(900).await;
        assert_eq!(mesh.nodes[2].get_status().shared_block_count, 5);
    });
}

#[test]
fn interrupted_copies_do_not_spend_their_members_share() {
    run_simulation(async {
        let mesh = TestMesh::start(16, Settings::default()).await;
        let mark_texts = async {
            for index in 0..4 {
                let text = create_text(&format!("text{index}x"), 1200);
                mesh.ask(0, create_marked_request(&text)).await;
            }
        };
        let interrupt_copies = async {
            for _ in 0..1500 {
                mesh.ask(2, create_request("short", 0)).await;
                sleep_seconds(2).await;
            }
        };
        futures::join!(mark_texts, interrupt_copies);
        assert_eq!(mesh.nodes[2].get_status().shared_block_count, 0);
        sleep_seconds(1200).await;
        assert_eq!(mesh.nodes[2].get_status().shared_block_count, 20);
    });
}

fn count_text_packets(mesh: &TestMesh, index: usize) -> u64 {
    let traffic = mesh.get_mesh(index).transport().get_service_traffic();
    (traffic.iter_datagram_packets())
        .find_map(|(service, count)| (service == Service::Texts).then_some(count))
        .unwrap()
}

/// 200 boxes have a tree, and 40 have none.
#[test]
fn text_spreads_from_box_to_box_instead_of_from_its_advertiser() {
    for node_count in [40, 200] {
        run_simulation(async {
            let settings = Settings {
                neighbor_count: 6,
                ..Settings::default()
            };
            let mesh = TestMesh::start(node_count, settings).await;
            // Fits one chunk, so that the advertiser sends one packet per box that asks it.
            let text = create_text("w", 280);
            let advertiser = rank_verifier_indexes(node_count, &text)[0];
            let origin = (advertiser + 1) % node_count;
            mesh.ask(origin, create_marked_request(&text)).await;
            sleep_seconds(300).await;
            let packet_count = count_text_packets(&mesh, advertiser) as usize;
            assert!(
                packet_count < node_count / 2,
                "packet_count is {packet_count} with node_count {node_count}"
            );
            for index in 0..node_count {
                let answer = mesh.ask(index, create_marked_request(&text)).await;
                assert!(
                    answer.sources.local_tokens >= 280,
                    "node {index}: {answer:?}"
                );
            }
        });
    }
}

#[test]
fn idle_box_finds_damaged_blocks_and_computes_them_again() {
    run_simulation(async {
        let mesh = TestMesh::start(4, Settings::default()).await;
        let texts = ["first", "second", "third"].map(|name| create_text(name, 1000));
        for text in &texts {
            mesh.ask(0, create_marked_request(text)).await;
        }
        sleep_seconds(600).await;
        let disk = mesh.network.get_disk(1);
        let paths = disk.list_paths("blocks/");
        assert_eq!(paths.len(), 12);
        for path in paths.iter().step_by(2) {
            disk.set_file(path, "damaged".into());
        }
        sleep_seconds(900).await;
        for text in &texts {
            let answer = mesh.ask(1, create_marked_request(text)).await;
            assert!(answer.sources.local_tokens >= 1000, "{answer:?}");
        }
    });
}

#[test]
fn copies_after_an_edit_leave_write_budget_for_the_next_edit() {
    const NODE_COUNT: usize = 8;
    const REMAINING_BYTES: f64 = 90e6;
    run_simulation(async {
        let settings = Settings {
            cache_budget_bytes: 1_000_000_000,
            ..Settings::default()
        };
        let mut mesh = TestMesh::start(NODE_COUNT, settings).await;
        let file = StateFile {
            path: "state/spending",
            header_order: HeaderOrder::ChecksumFirst,
            max_read_count: 1,
        };
        let spending = (1e3, Budget::default(), vec![(900e6 - REMAINING_BYTES, 1e3)]);
        for index in 0..NODE_COUNT {
            mesh.network.kill_node(index);
            (file.save(&mesh.network.get_disk(index), &spending).await).unwrap();
            mesh.start_node_again(index).await;
        }
        sleep_seconds(120).await;
        // 42 MB, so the budget covers them once and after the first edit.
        let suffixes = Vec::from_iter((0..16).map(|index| create_text(&format!("s{index}x"), 640)));
        let house_texts = ["old", "new", "newer"].map(|name| create_text(name, 256));
        let create_extension =
            |house_text: &str, suffix| create_marked_request(&format!("{house_text}{suffix}"));
        mesh.publish_template("house", &house_texts[0]).await;
        sleep_seconds(60).await;
        for (index, suffix) in suffixes.iter().enumerate() {
            (mesh.ask(
                index % NODE_COUNT,
                create_extension(&house_texts[0], suffix),
            ))
            .await;
        }
        sleep_seconds(1800).await;
        let sum_written_bytes = || -> u64 {
            (mesh
                .nodes
                .iter()
                .map(|node| node.get_status().flash_written_bytes))
            .sum()
        };
        for text in &house_texts[1..] {
            let initial_bytes = sum_written_bytes();
            mesh.publish_template("house", text).await;
            sleep_seconds(1800).await;
            let mean_bytes = (sum_written_bytes() - initial_bytes) / NODE_COUNT as u64;
            assert!(
                (5_000_000..35_000_000).contains(&mean_bytes),
                "mean_bytes is {mean_bytes}"
            );
        }
        for (index, suffix) in suffixes.iter().enumerate() {
            let answer = (mesh.ask(
                (index + 3) % NODE_COUNT,
                create_extension(&house_texts[2], suffix),
            ))
            .await;
            assert!(
                answer.sources.computed_tokens < 320,
                "suffix {index}: {answer:?}"
            );
        }
    });
}

#[test]
fn write_budget_below_the_library_leaves_a_short_gap_in_each_template() {
    const NODE_COUNT: usize = 25;
    run_simulation(async {
        let settings = Settings {
            cache_budget_bytes: 1_000_000_000,
            ..Settings::default()
        };
        let mut mesh = TestMesh::start(NODE_COUNT, settings).await;
        let file = StateFile {
            path: "state/spending",
            header_order: HeaderOrder::ChecksumFirst,
            max_read_count: 1,
        };
        // The templates take 100 MB.
        let spending = (1e3, Budget::default(), vec![(900e6 - 82e6, 1e3)]);
        for index in 0..NODE_COUNT {
            mesh.network.kill_node(index);
            (file.save(&mesh.network.get_disk(index), &spending).await).unwrap();
            mesh.start_node_again(index).await;
        }
        sleep_seconds(120).await;
        let requests = Vec::from_iter(
            (0..20).map(|index| create_marked_request(&create_text(&format!("t{index}x"), 1220))),
        );
        for (index, request) in requests.iter().enumerate() {
            mesh.ask(index, request.clone()).await;
        }
        sleep_seconds(7200).await;
        for (index, request) in requests.iter().enumerate() {
            let answer = mesh.ask(NODE_COUNT - 1 - index % 5, request.clone()).await;
            assert!(
                answer.sources.local_tokens >= 700,
                "request {index}: {answer:?}"
            );
            assert!(
                answer.sources.computed_tokens < 200,
                "request {index}: {answer:?}"
            );
        }
    });
}

#[test]
fn trend_that_another_box_has_broadcast_is_not_broadcast_again() {
    run_simulation(async {
        let mesh = TestMesh::start(12, Settings::default()).await;
        let text = create_text("word", 1200);
        let ranked_indexes = rank_verifier_indexes(12, &text);
        let second_box = mesh.get_mesh(ranked_indexes[1]);
        publish_advertisement(second_box, 0, &create_advertisement(&text, true));
        sleep_seconds(1).await;
        let prompts = (0..12).map(|index| mesh.ask(index, create_marked_request(&text)));
        let count_trends = async {
            sleep_seconds(10).await;
            let records = second_box.get_records(MemberTopic::TemplateAdvertisement);
            (records.iter())
                .filter_map(|record| decode::<Advertisement>(&record.body).ok()?.trending_text)
                .count()
        };
        let (_, trend_count) = futures::join!(futures::future::join_all(prompts), count_trends);
        assert_eq!(trend_count, 1);
    });
}

#[test]
fn few_boxes_call_the_verifiers_after_an_edit() {
    const NODE_COUNT: usize = 100;
    const TEMPLATE_COUNT: usize = 3;
    run_simulation(async {
        let settings = Settings {
            cache_budget_bytes: 1_000_000_000,
            ..Settings::default()
        };
        let mesh = TestMesh::start(NODE_COUNT, settings).await;
        let old_text = create_text("old", 300);
        mesh.publish_template("house", &old_text).await;
        sleep_seconds(60).await;
        for index in 0..TEMPLATE_COUNT {
            let suffix = create_text(&format!("suffix{index}"), 300);
            mesh.ask(index, create_marked_request(&format!("{old_text}{suffix}")))
                .await;
        }
        sleep_seconds(900).await;
        // Without their handovers, no advertisement precedes the calls.
        let records = (mesh.get_mesh(0)).get_records(MemberTopic::TemplateAdvertisement);
        for index in 1..NODE_COUNT {
            if (records.iter()).any(|record| record.signer == mesh.get_id(index)) {
                mesh.network.kill_node(index);
            }
        }
        let count_packets = || -> u64 {
            (0..NODE_COUNT)
                .flat_map(|index| {
                    let traffic = mesh.get_mesh(index).transport().get_service_traffic();
                    Vec::from_iter(traffic.iter_datagram_packets())
                })
                .filter_map(|(service, count)| (service == Service::Rendezvous).then_some(count))
                .sum()
        };
        let start_count = count_packets();
        mesh.publish_template("house", &create_text("new", 300))
            .await;
        sleep_seconds(900).await;
        let packet_count = (count_packets() - start_count) as usize;
        assert!(packet_count < NODE_COUNT, "packet_count is {packet_count}");
    });
}

#[test]
fn later_blocks_do_not_displace_a_trending_template_from_memory() {
    run_simulation(async {
        // Flash admits no full block, and the memory tier holds 2,048 tokens.
        let mut settings = Settings {
            cache_budget_bytes: 100_000,
            ..Settings::default()
        };
        settings.engine.profile.max_unsaved_bytes = 8 << 20;
        let mesh = TestMesh::start(3, settings).await;
        let text = create_text("trend", 800);
        publish_advertisement(mesh.get_mesh(0), 0, &create_advertisement(&text, true));
        sleep_seconds(30).await;
        let other_request = create_marked_request(&create_text("other", 1900));
        mesh.ask(1, other_request).await;
        let answer = mesh.ask(1, create_marked_request(&text)).await;
        assert!(answer.sources.local_tokens >= 800, "{answer:?}");
    });
}
