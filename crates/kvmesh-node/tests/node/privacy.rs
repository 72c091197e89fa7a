//! A member that guesses private text.

use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::key::{BlockKey, Scope};
use kvmesh_core::trace::Event;
use kvmesh_node::Policy;
use kvmesh_sim::{DiskFaults, run_simulation};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::harness::*;

#[test]
fn private_prompt_changes_no_packet_of_the_mesh() {
    let record_packets = async |has_prompt: bool| {
        let mesh = TestMesh::start(3, Settings::default()).await;
        let text = create_text_with_verifier(2, 900);
        mesh.ask(0, create_marked_request(&text)).await;
        sleep_seconds(120).await;
        let (packets, start_time) = (Arc::new(Mutex::new(Vec::new())), Instant::now());
        let recorder = packets.clone();
        mesh.network.set_packet_filter(move |packet| {
            let path = (packet.source, packet.destination);
            (recorder.lock()).push((start_time.elapsed(), path, packet.payload.len()));
            true
        });
        if has_prompt {
            mesh.ask(1, create_request(&text, 0)).await;
        }
        tokio::time::sleep_until(start_time + Duration::from_secs(300)).await;
        std::mem::take(&mut *packets.lock())
    };
    let expected_packets = run_simulation(record_packets(false));
    assert!(!expected_packets.is_empty());
    assert_eq!(run_simulation(record_packets(true)), expected_packets);
}

#[test]
fn correct_guess_of_a_private_prompt_observes_nothing() {
    run_simulation(async {
        let mesh = TestMesh::start(3, Settings::default()).await;
        let text = create_text_with_verifier(2, 900);
        mesh.ask(0, create_marked_request(&text)).await;
        sleep_seconds(120).await;
        let shared_block_count = mesh.nodes[1].get_status().shared_block_count;
        mesh.network.take_counters();
        mesh.network.take_events();
        let initial_count = mesh.count_periodic_packets();

        assert_eq!(
            mesh.ask(1, create_request(&text, 0))
                .await
                .sources
                .fetched_tokens,
            0
        );
        sleep_seconds(120).await;
        assert_eq!(
            mesh.network.take_counters().count_packets(),
            mesh.count_periodic_packets() - initial_count
        );
        assert!(
            !mesh
                .network
                .take_events()
                .iter()
                .any(|traced| matches!(traced.event, Event::LookupReceived { .. }))
        );
        assert_eq!(
            mesh.nodes[1].get_status().shared_block_count,
            shared_block_count
        );
    });
}

/// Has node 0 advertise `text` as trending, although no box used it.
fn advertise_as_trending(mesh: &TestMesh, text: String) {
    let state_reuse = &mesh.nodes[0].model_info().state_reuse;
    let advertisement =
        create_aligned_advertisement(&text, true, state_reuse.get_alignment_tokens());
    publish_advertisement(mesh.get_mesh(0), 0, &advertisement);
}

async fn check_equal_background_times(mesh: &TestMesh, text: String) {
    advertise_as_trending(mesh, text);
    sleep_seconds(120).await;
    let [matching_s, other_s] =
        [1, 2].map(|index| mesh.nodes[index].get_status().background_compute_s);
    assert!(
        other_s > 20.0 && (matching_s - other_s).abs() < 0.1,
        "{matching_s} s and {other_s} s"
    );
}

/// Other boxes see when a background job ends, from the summary delta of its blocks.
#[test]
fn background_job_takes_no_less_time_after_a_matching_private_prompt() {
    run_simulation(async {
        let mesh = TestMesh::start(3, Settings::default()).await;
        let text = create_text("secret", 900);
        mesh.ask(1, create_request(&text, 0)).await;
        check_equal_background_times(&mesh, text).await;
    });
}

const POLICY_WITH_PASTED_TEMPLATES: Policy = Policy {
    reuses_pasted_templates: true,
    ..Policy::DEFAULT
};

/// What happens around the unmarked prompt of box 1.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Probe {
    /// Box 2 fetches a template of which box 1 is the only holder.
    Upload,
    /// Box 1 names a template, and box 0 publishes one, which needs the flash of box 1.
    RecordWrite,
    /// The block files of box 1 are damaged.
    CorruptBlocks,
    /// The client sends a marked prompt as soon as it has the answer.
    FollowUp,
    /// The previous prompt selected the guess, which is still in the engine.
    GuessSelectedBefore,
    /// The next prompt selects a guess that no box holds.
    GuessSelectedAfter,
}

/// Box 1 has slow flash, holds the template "guess", and gets a prompt with the unmarked text `name`.
/// Returns the exact time of each packet in the mesh, and of the end of `probe`.
fn record_observable_times(name: &'static str, probe: Probe, policy: Policy) -> Vec<Duration> {
    run_simulation(async move {
        let settings = Settings {
            policy,
            ..Settings::with_realistic_engine()
        };
        let mesh = TestMesh::start(3, settings).await;
        let create_marked = |name| create_marked_request(&create_text(name, 900));
        if probe != Probe::GuessSelectedAfter {
            mesh.ask(0, create_marked("guess")).await;
        }
        for name in ["upload", "last"] {
            mesh.ask(0, create_marked(name)).await;
            sleep_seconds(3600).await;
        }
        let disk = mesh.network.get_disk(1);
        match probe {
            Probe::Upload => {
                for store in [0, 2].map(|index| mesh.nodes[index].store()) {
                    for block in store.list_blocks() {
                        store.remove(&block.id.key).await;
                    }
                }
            }
            Probe::CorruptBlocks => {
                for (path, content) in disk.copy_files("blocks/") {
                    disk.set_file(&path, content.slice(1..));
                }
            }
            Probe::GuessSelectedBefore => drop(mesh.ask(1, create_marked("guess")).await),
            _ => {}
        }
        disk.set_faults(DiskFaults {
            latency: Duration::from_millis(150),
            ..DiskFaults::default()
        });
        let (times, start_time) = (Arc::new(Mutex::new(Vec::new())), Instant::now());
        let packet_times = times.clone();
        mesh.network.set_packet_filter(move |_| {
            packet_times.lock().push(start_time.elapsed());
            true
        });
        let send_prompts = async {
            let request = create_request(&create_text(name, 900), 0);
            mesh.ask(1, request).await;
            match probe {
                Probe::FollowUp | Probe::GuessSelectedBefore => {
                    mesh.ask(1, create_marked("new")).await;
                }
                Probe::GuessSelectedAfter => drop(mesh.ask(1, create_marked("guess")).await),
                _ => {}
            }
        };
        let run_probe = async {
            tokio::time::sleep(Duration::from_millis(50)).await;
            match probe {
                Probe::Upload => {
                    let answer = mesh.ask(2, create_marked("upload")).await;
                    assert!(answer.sources.fetched_tokens > 0, "{answer:?}");
                }
                Probe::RecordWrite => {
                    let naming = mesh.name_text(1, "a named text");
                    let publication = mesh.publish_template("house", "a published text");
                    futures::join!(naming, publication);
                }
                _ => {}
            }
            times.lock().push(start_time.elapsed());
        };
        futures::join!(send_prompts, run_probe, sleep_seconds(300));
        times.lock().clone()
    })
}

#[test]
fn packet_times_do_not_depend_on_whether_private_text_matches_a_template() {
    let list_leaking_probes = |policy, probes: &[Probe]| {
        Vec::from_iter(probes.iter().copied().filter(|probe| {
            record_observable_times("guess", *probe, policy)
                != record_observable_times("other", *probe, policy)
        }))
    };
    let probes = [
        Probe::Upload,
        Probe::RecordWrite,
        Probe::CorruptBlocks,
        Probe::FollowUp,
        Probe::GuessSelectedBefore,
        Probe::GuessSelectedAfter,
    ];
    assert_eq!(list_leaking_probes(Policy::DEFAULT, &probes), []);
    // The probes of flash and of the client's timing do detect an import.
    assert_eq!(
        list_leaking_probes(POLICY_WITH_PASTED_TEMPLATES, &probes[..4]),
        probes[..4]
    );
}

/// What other boxes can see of box 1 after a prompt. Times are in tenths of a second.
#[derive(Debug)]
struct PasteObservation {
    packet_count: u64,
    /// When a packet was sent after 1 s without one.
    send_times: Vec<u32>,
    /// When the job that waited for the prompt ended.
    job_end_time: u32,
    upload_read_time: u32,
    shared_keys: Vec<BlockKey>,
}

/// Box 1 holds the template "guess", and gets a prompt with the house text and the unmarked text `name`.
/// A trending guess is left in the engine and in memory instead of on flash.
fn observe_paste(
    name: &str,
    cache_budget_bytes: u64,
    is_trending: bool,
    reuses_whole_slices: bool,
) -> (Answer, PasteObservation) {
    let name = name.to_owned();
    run_simulation(async move {
        let mut settings = Settings {
            cache_budget_bytes,
            policy: POLICY_WITH_PASTED_TEMPLATES,
            ..Settings::with_realistic_engine()
        };
        settings.engine.profile.reuses_whole_slices = reuses_whole_slices;
        settings.engine.profile.reuses_generated_state = reuses_whole_slices;
        let mesh = TestMesh::start(3, settings).await;
        let house = create_text("house", if is_trending { 0 } else { 300 });
        if !is_trending {
            mesh.publish_template("house", &house).await;
        }
        sleep_seconds(60).await;
        let guess = house.clone() + &create_text("guess", 900);
        if is_trending {
            advertise_as_trending(&mesh, guess);
            sleep_seconds(120).await;
        } else {
            mesh.ask(0, create_marked_request(&guess)).await;
            sleep_seconds(3600).await;
        }
        mesh.network.take_counters();

        let request = create_request(&(house + &create_text(&name, 900)), 0);
        let observe = async {
            let time_upload_read = async {
                tokio::time::sleep(Duration::from_millis(500)).await;
                let (store, start_time) = (mesh.nodes[1].store(), tokio::time::Instant::now());
                let mut ids = store.list_blocks().into_iter().map(|block| block.id);
                let id = ids.find(|id| id.scope == Scope::Shared).unwrap();
                store.read(&id.key).await.unwrap();
                start_time.elapsed().as_millis() as u32 / 100
            };
            let (upload_read_time, ()) = futures::join!(time_upload_read, sleep_seconds(1));
            mesh.publish_template("other", &create_text("other", 100))
                .await;
            let get_compute_s = || mesh.nodes[1].get_status().background_compute_s;
            let (mut compute_s, mut job_end_time) = (get_compute_s(), 0);
            let (mut packet_count, mut send_times, mut last_time) = (0, Vec::new(), 0);
            for time in 0..1200 {
                tokio::time::sleep(Duration::from_millis(100)).await;
                let count = mesh.network.take_counters().count_packets();
                packet_count += count;
                if count > 0 && time > std::mem::replace(&mut last_time, time) + 10 {
                    send_times.push(time);
                }
                if std::mem::replace(&mut compute_s, get_compute_s()) < compute_s {
                    job_end_time = time;
                }
            }
            let mut blocks = mesh.nodes[1].store().list_blocks();
            blocks.retain(|block| block.id.scope == Scope::Shared);
            PasteObservation {
                upload_read_time,
                packet_count,
                send_times,
                job_end_time,
                shared_keys: blocks.iter().map(|block| block.id.key).collect(),
            }
        };
        futures::join!(mesh.ask(1, request), observe)
    })
}

/// Other boxes see when a prompt ends: from the report of a use, a delta, or the job that follows.
/// In the small cache, the prompt's private blocks compete with shared ones.
#[test]
fn reuse_of_pasted_templates_pads_the_saved_time() {
    check_padding_of_pasted_templates(false);
}

/// As on kvmesh's own backend.
#[test]
fn reuse_of_pasted_templates_in_whole_slices_pads_the_saved_time() {
    check_padding_of_pasted_templates(true);
}

fn check_padding_of_pasted_templates(reuses_whole_slices: bool) {
    for (cache_budget_bytes, is_trending) in [
        (100_000_000, false),
        (7_000_000, false),
        (100_000_000, true),
    ] {
        let [(slow_answer, expected), (fast_answer, actual)] = ["other", "guess"]
            .map(|name| observe_paste(name, cache_budget_bytes, is_trending, reuses_whole_slices));
        assert!(
            slow_answer.ttft_s > 20.0 && fast_answer.ttft_s < 2.0,
            "{slow_answer:?} and {fast_answer:?}"
        );
        let is_close = |left: &u32, right: &u32| left.abs_diff(*right) <= 1;
        assert!(
            expected.job_end_time > 200
                && is_close(&actual.job_end_time, &expected.job_end_time)
                && is_close(&actual.upload_read_time, &expected.upload_read_time)
                && actual.packet_count == expected.packet_count
                && actual.send_times.len() == expected.send_times.len()
                && std::iter::zip(&actual.send_times, &expected.send_times)
                    .all(|(left, right)| is_close(left, right))
                && actual.shared_keys == expected.shared_keys,
            "{actual:?} and {expected:?}"
        );
    }
}

struct Observation {
    packet_count: u64,
    /// Of each of box 1's shared blocks, in tenths of a second.
    save_times: Vec<u32>,
    /// Unlike the other fields, invisible to other boxes.
    private_block_count: usize,
}

fn observe_house_edit(rebuilds_prefixes: bool) -> Observation {
    run_simulation(async move {
        let policy = Policy {
            rebuilds_prefixes,
            ..Policy::DEFAULT
        };
        let mesh = TestMesh::start(
            3,
            Settings {
                policy,
                ..Settings::with_realistic_engine()
            },
        )
        .await;
        let private_text = create_text("secret", 3000);
        let house = create_text("house", 600);
        mesh.publish_template("house", &house).await;
        sleep_seconds(900).await;
        let send_prompts = async {
            for _ in 0..2 {
                mesh.ask(1, create_request(&(house.clone() + &private_text), 0))
                    .await;
            }
        };
        futures::join!(send_prompts, sleep_seconds(300));
        mesh.publish_template("house", &create_text("edited", 600))
            .await;
        let mut save_times = Vec::new();
        for time in 0..1500 {
            // Arrives during the rebuild, which must not delay it.
            if time == 200 {
                mesh.publish_template("other", &create_text("other", 300))
                    .await;
            }
            // The publications and their deltas have ended, and the rebuild has not.
            if time == 700 {
                mesh.network.take_counters();
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
            save_times.resize(mesh.nodes[1].get_status().shared_block_count, time);
        }
        Observation {
            packet_count: mesh.network.take_counters().count_packets(),
            save_times,
            private_block_count: mesh.nodes[1].get_status().private_block_count,
        }
    })
}

#[test]
fn rebuild_of_a_private_prefix_sends_nothing_and_delays_no_shared_block() {
    let expected = observe_house_edit(false);
    let actual = observe_house_edit(true);
    assert!(actual.private_block_count >= expected.private_block_count + 12);
    assert_eq!(actual.packet_count, expected.packet_count);
    assert_eq!(actual.save_times.len(), expected.save_times.len());
    for (actual_time, expected_time) in actual.save_times.into_iter().zip(expected.save_times) {
        // The engine finishes its step of 0.19 s.
        assert!(
            actual_time.abs_diff(expected_time) <= 2,
            "{actual_time} and {expected_time}"
        );
    }
}

/// The preload puts the private text back into the engine, where a matching job could find it.
#[test]
fn background_job_takes_no_less_time_after_a_matching_preload() {
    run_simulation(async {
        let mesh = TestMesh::start(3, Settings::default()).await;
        let text = create_text("secret", 900);
        for system_message in [&text, &text, "other"] {
            mesh.ask(1, create_request(system_message, 0)).await;
        }
        sleep_seconds(120).await;
        check_equal_background_times(&mesh, text).await;
    });
}

#[test]
fn recurring_prefix_reaches_flash_only_encrypted() {
    run_simulation(async {
        let mesh = TestMesh::start(1, Settings::default()).await;
        let text = create_text("secret", 100);
        mesh.ask(0, create_request(&text, 0)).await;
        mesh.ask(0, create_request(&text, 0)).await;
        sleep_seconds(10).await;
        let content = mesh
            .network
            .get_disk(0)
            .get_file("state/household")
            .unwrap();
        assert!(content.len() > text.len());
        assert!(!content.windows(6).any(|window| window == b"secret"));
    });
}
