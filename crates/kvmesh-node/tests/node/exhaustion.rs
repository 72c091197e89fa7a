//! What one member's advertisements and block requests can cost the others.

use std::time::Duration;

use kvmesh_core::codec::{decode, encode};
use kvmesh_core::identity::PublicKey;
use kvmesh_core::key::BlockKey;
use kvmesh_core::template::Advertisement;
use kvmesh_net::mesh::MemberTopic;
use kvmesh_net::transport::{Service, Stream};
use kvmesh_node::{Node, Policy};
use kvmesh_sim::run_simulation;

use crate::harness::*;

const DISHONEST: usize = 0;
const LAST_SLOT: u16 = MemberTopic::TemplateAdvertisement.get_slot_count() - 1;

/// Has the dishonest box advertise `text`, which no other box used, with the highest count.
fn advertise_text(mesh: &TestMesh, slot: u16, text: &str, is_trending: bool) {
    let advertisement = Advertisement {
        use_count: 1e9,
        ..create_advertisement(text, is_trending)
    };
    publish_advertisement(mesh.get_mesh(DISHONEST), slot, &advertisement);
}

#[test]
fn false_trending_templates_take_a_bounded_share_of_the_background_budget() {
    run_simulation(async {
        let mesh = TestMesh::start(16, Settings::default()).await;
        for index in 0..100 {
            advertise_text(&mesh, 0, &format!("{index} {}", "a ".repeat(2000)), true);
            sleep_seconds(120).await;
        }
        // Without a share it would be 2,340 s.
        let compute_s = mesh.nodes[1].get_status().background_compute_s;
        println!("background compute: {compute_s:.0} s");
        assert!((100.0..740.0).contains(&compute_s));

        let request = create_marked_request(&create_text("word", 1200));
        futures::future::join_all((1..6).map(|index| mesh.ask(index, request.clone()))).await;
        sleep_seconds(30).await;
        assert!(mesh.ask(9, request).await.sources.local_tokens >= 1200);
    });
}

#[test]
fn false_trending_templates_leave_budget_for_attestations() {
    run_simulation(async {
        let mesh = TestMesh::start(3, Settings::default()).await;
        let text = create_text("word", 1200);
        let ranked_indexes = rank_verifier_indexes(3, &text);
        for index in 0..60 {
            let mut advertisement =
                create_advertisement(&format!("{index} {}", "a ".repeat(8000)), true);
            // With an unknown base, no attempt to copy it spends the advertiser's share.
            advertisement.base = Some(kvmesh_core::key::KeyHash([0; 8]));
            // Each member's share alone is too small to reach the limit.
            publish_advertisement(
                mesh.get_mesh(ranked_indexes[index % 2 * 2]),
                (index / 2 % 4) as u16,
                &advertisement,
            );
            sleep_seconds(200).await;
        }
        let durations_s: Vec<_> = mesh
            .nodes
            .iter()
            .map(|node| node.get_status().background_compute_s)
            .collect();
        assert!(
            durations_s.iter().all(|duration_s| *duration_s > 5700.0),
            "{durations_s:?}"
        );

        mesh.ask(ranked_indexes[1], create_marked_request(&text))
            .await;
        sleep_seconds(5).await;
        let answer = mesh
            .ask(ranked_indexes[2], create_marked_request(&text))
            .await;
        assert!(answer.sources.fetched_tokens > 600, "{answer:?}");
    });
}

#[test]
fn one_off_templates_of_one_member_take_a_bounded_share_of_the_background_budget() {
    run_simulation(async {
        let settings = Settings {
            cache_budget_bytes: 1_000_000_000,
            ..Settings::default()
        };
        let mesh = TestMesh::start(16, settings).await;
        // Together they take 11,700 s to compute.
        for index in 0..250 {
            let text = format!("{index} {}", "a ".repeat(2000));
            mesh.ask(DISHONEST, create_marked_request(&text)).await;
            sleep_seconds(1).await;
        }
        for node in &mesh.nodes[1..] {
            let compute_s = node.get_status().background_compute_s;
            assert!(
                (100.0..740.0).contains(&compute_s),
                "compute_s is {compute_s}"
            );
        }
    });
}

#[test]
fn false_advertisements_reserve_no_writes() {
    run_simulation(async {
        let settings = Settings {
            cache_budget_bytes: 1_000_000_000,
            ..Settings::default()
        };
        let mesh = TestMesh::start(16, settings).await;
        // No box has these texts, whose state would take 2 GB.
        for slot in 0..16 {
            let text = format!("{slot} {}", "a ".repeat(30_000));
            advertise_text(&mesh, LAST_SLOT - slot, &text, false);
        }
        sleep_seconds(600).await;
        let request = create_marked_request(&create_text("word", 700));
        mesh.ask(1, request.clone()).await;
        sleep_seconds(600).await;
        for index in 2..16 {
            let answer = mesh.ask(index, request.clone()).await;
            assert!(
                answer.sources.local_tokens >= 700,
                "node {index}: {answer:?}"
            );
        }
    });
}

#[test]
fn false_advertisements_take_at_most_half_of_the_flash() {
    run_simulation(async {
        let settings = Settings::default();
        let budget_bytes = settings.cache_budget_bytes;
        let mesh = TestMesh::start(4, settings).await;
        for slot in 0..16 {
            let text = create_text(&format!("false{slot}x"), 1500);
            // The dishonest box can then serve the text.
            mesh.ask(DISHONEST, create_marked_request(&text)).await;
            // Its node uses the lower slots as a rendezvous box.
            advertise_text(&mesh, LAST_SLOT - slot, &text, false);
            sleep_seconds(3600).await;
        }
        for node in &mesh.nodes[1..] {
            let status = node.get_status();
            println!(
                "{} B stored, {} B written",
                status.shared_bytes, status.flash_written_bytes
            );
            assert!((1..=budget_bytes / 2).contains(&status.shared_bytes));
        }
    });
}

/// Starts 3 boxes, of which box 1 holds `text`. Returns its ID and the keys of its shared blocks.
async fn start_with_holder(text: &str) -> (TestMesh, PublicKey, Vec<BlockKey>) {
    let settings = Settings {
        policy: Policy::NO_REPLICATION,
        ..Settings::default()
    };
    let mesh = TestMesh::start(3, settings).await;
    mesh.ask(1, create_marked_request(text)).await;
    sleep_seconds(60).await;
    let holder = &mesh.nodes[1];
    let keys = (holder.store().list_blocks().iter())
        .filter(|block| block.id.token_count == 256)
        .map(|block| block.id.key)
        .collect();
    let holder_id = holder.mesh().unwrap().local_id();
    (mesh, holder_id, keys)
}

/// Has the dishonest box request the first `slice_count` slices of each of `keys`.
async fn request_slices(
    mesh: &TestMesh,
    holder: PublicKey,
    keys: &[BlockKey],
    slice_count: u8,
) -> Stream {
    let transport = mesh.nodes[DISHONEST].mesh().unwrap().transport();
    let open = transport.open_stream(holder, Service::Blocks, Duration::from_secs(5));
    let mut stream = open.await.unwrap();
    let ranges: Vec<_> = keys.iter().map(|key| (key, 0u8, slice_count)).collect();
    let (version_index, lookup_id, max_upload_count) = (0u8, 0u64, u8::MAX);
    let request = encode(&(version_index, lookup_id, max_upload_count, ranges));
    stream.write_frame(request.into()).await.unwrap();
    stream
}

#[test]
fn requester_that_does_not_read_leaves_an_upload_for_others() {
    run_simulation(async {
        let text = create_text_with_verifier(0, 1200);
        let (mesh, holder, keys) = start_with_holder(&text).await;
        let mut streams = Vec::new();
        for _ in 0..20 {
            streams.push(request_slices(&mesh, holder, &keys, 16).await);
        }
        sleep_seconds(2).await;
        assert!(mesh.nodes[1].get_status().uploaded_bytes > 0);
        let answer = mesh.ask(2, create_marked_request(&text)).await;
        assert!(answer.sources.fetched_tokens > 600, "{answer:?}");
    });
}

#[test]
fn requests_for_empty_ranges_cause_a_bounded_number_of_block_reads() {
    run_simulation(async {
        let (mesh, holder, keys) = start_with_holder(&create_text("word", 300)).await;
        let mut header_count = 0;
        for _ in 0..200 {
            let mut stream = request_slices(&mesh, holder, &[keys[0]; 100], 0).await;
            while let Some(frame) = stream
                .read_frame(1024, Duration::from_secs(5))
                .await
                .unwrap()
            {
                header_count += usize::from(frame.len() > 100);
            }
        }
        println!("{header_count} of 20000 blocks read");
        assert!((4000..4300).contains(&header_count));
    });
}

/// Each link displaces an honest neighbor, which then exchanges summaries again.
#[test]
fn member_that_links_and_unlinks_causes_little_traffic_and_few_writes() {
    run_simulation(async {
        let settings = Settings {
            neighbor_count: 6,
            ..Settings::default()
        };
        let mesh = TestMesh::start(24, settings).await;
        let transport = mesh.nodes[DISHONEST].mesh().unwrap().transport();
        let victim_id = mesh.nodes[1].mesh().unwrap().local_id();
        let (version, link, unlink, probe_us) = (1u8, 2u8, 3u8, 1u32);
        let messages = [
            encode(&(version, link, probe_us, Some(probe_us), false)),
            encode(&(version, unlink)),
        ];
        mesh.network.take_counters();
        let disk = mesh.network.get_disk(1);
        let initial_bytes = disk.get_written_bytes();
        let initial_count = mesh.count_periodic_packets();
        for message in messages.iter().cycle().take(3600) {
            transport.send(victim_id, Service::Neighbors, message);
            sleep_seconds(2).await;
        }
        let packet_count = mesh.network.take_counters().count_packets()
            - (mesh.count_periodic_packets() - initial_count).min(24 * (7200 / 8 + 2))
            - 3600;
        let written_bytes = disk.get_written_bytes() - initial_bytes;
        println!("{packet_count} honest packets, {written_bytes} B written");
        assert!((1..2500).contains(&packet_count) && written_bytes < 100_000);
    });
}

#[test]
fn only_a_rendezvous_box_replaces_an_advertisement() {
    run_simulation(async {
        let mesh = TestMesh::start(6, Settings::default()).await;
        let get_mesh = |index: usize| mesh.nodes[index].mesh().unwrap();
        let text = create_text("word", 1500);
        let request = create_marked_request(&text);
        mesh.ask(0, request.clone()).await;
        // Busy boxes postpone their copies.
        mesh.publish_template("house", &create_text("rule", 4000))
            .await;
        mesh.ask(1, request).await;
        let topic = MemberTopic::TemplateAdvertisement;
        let mut advertisement = (get_mesh(0).get_records(topic).iter())
            .map(|record| decode::<Advertisement>(&record.body).unwrap())
            .find(|advertisement| advertisement.base.is_none())
            .unwrap();
        advertisement.use_count = 1e-9;
        publish_advertisement(
            get_mesh(rank_verifier_indexes(6, &text)[5]),
            LAST_SLOT,
            &advertisement,
        );
        sleep_seconds(600).await;
        let has_copy = |node: &Node| {
            let blocks = node.store().list_blocks();
            (blocks.iter()).any(|block| {
                advertisement
                    .key_hashes
                    .contains(&block.id.key.to_key_hash())
            })
        };
        assert!(mesh.nodes[2..].iter().any(has_copy));
    });
}

#[test]
fn block_request_is_served_up_to_its_size_limit() {
    run_simulation(async {
        let (mesh, holder, keys) = start_with_holder(&create_text("word", 300)).await;
        // The requests have 4,663 and 4,697 bytes.
        for (range_count, is_served) in [(137, true), (138, false)] {
            let mut stream = request_slices(&mesh, holder, &vec![keys[0]; range_count], 0).await;
            let header = stream.read_frame(1024, Duration::from_secs(5)).await;
            assert_eq!(matches!(header, Ok(Some(_))), is_served, "{header:?}");
        }
    });
}

#[test]
fn copies_of_withdrawn_advertisements_count_after_a_restart_and_after_days() {
    run_simulation(async {
        let settings = Settings::default();
        let budget_bytes = settings.cache_budget_bytes;
        let mut mesh = TestMesh::start(4, settings).await;
        for index in 0..7 {
            let text = create_text(&format!("text{index}x"), 1500);
            mesh.ask(DISHONEST, create_marked_request(&text)).await;
            sleep_seconds(600).await;
            mesh.nodes[DISHONEST].withdraw_text(&text);
            sleep_seconds(if index == 3 { 90_000 } else { 120 }).await;
            mesh.restart_node(1).await;
            sleep_seconds(60).await;
        }
        for node in &mesh.nodes[1..] {
            let size_bytes = node.get_status().shared_bytes;
            assert!(
                (1..=budget_bytes / 2).contains(&size_bytes),
                "size_bytes is {size_bytes}"
            );
        }
    });
}

#[test]
fn member_that_shares_and_withdraws_repeatedly_causes_few_advertisements() {
    run_simulation(async {
        let mesh = TestMesh::start(
            16,
            Settings {
                policy: Policy::NO_REPLICATION,
                ..Settings::default()
            },
        )
        .await;
        let text = create_text("word", 100);
        let [advertiser, _, _, member, ..] = rank_verifier_indexes(16, &text)[..] else {
            unreachable!()
        };
        let mut changes = mesh.get_mesh(advertiser).subscribe();
        for _ in 0..200 {
            mesh.ask(member, create_marked_request(&text)).await;
            sleep_seconds(2).await;
            mesh.nodes[member].withdraw_text(&text);
            sleep_seconds(1).await;
        }
        let record_count = std::iter::from_fn(|| changes.try_recv().ok()).count();
        // The share of 600 s pays for 60 cycles of two records.
        assert!(
            (2..=130).contains(&record_count),
            "record_count is {record_count}"
        );
    });
}

#[test]
fn copies_of_withdrawn_advertisements_count_after_the_loss_of_their_file() {
    for is_deleted in [false, true] {
        run_simulation(async move {
            let settings = Settings::default();
            let budget_bytes = settings.cache_budget_bytes;
            let mut mesh = TestMesh::start(4, settings).await;
            let disk = mesh.network.get_disk(1);
            for index in 0..7 {
                let text = create_text(&format!("text{index}x"), 1500);
                mesh.ask(DISHONEST, create_marked_request(&text)).await;
                sleep_seconds(600).await;
                mesh.nodes[DISHONEST].withdraw_text(&text);
                sleep_seconds(120).await;
                match (index, is_deleted) {
                    (0, true) => disk.delete_files("state/member-shares"),
                    (0, false) => disk.set_file("state/member-shares", "damaged".into()),
                    _ => {}
                }
                mesh.restart_node(1).await;
                sleep_seconds(60).await;
            }
            let size_bytes = mesh.nodes[1].get_status().shared_bytes;
            assert!(
                (1..=budget_bytes / 2).contains(&size_bytes),
                "size_bytes is {size_bytes}"
            );
        });
    }
}
