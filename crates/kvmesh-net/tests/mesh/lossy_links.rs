//! Texts on boxes behind a lossy or slow link.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use kvmesh_core::budget::BudgetLimit;
use kvmesh_log::templates::TemplateEdit;
use kvmesh_net::mesh::Mesh;
use kvmesh_platform::Socket;
use kvmesh_platform::rate_limiter::RateLimiter;
use kvmesh_sim::get_node_address;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::{Instant, sleep_until};

use crate::cluster::create_random_text;
use crate::cluster::{Cluster, has_template_text, run_with_seeds, sleep_seconds};
use crate::delivery::start_idle_cluster;
use crate::requests::{Response, request_model};

/// Drops the share `loss` of the packets between `group` and the other boxes.
fn set_uplink_loss(cluster: &Cluster, seed: u64, group: Range<usize>, loss: f64) {
    let mut rng = StdRng::seed_from_u64(seed);
    cluster.network.set_packet_filter(move |packet| {
        group.contains(&packet.source) == group.contains(&packet.destination)
            || !rng.random_bool(loss)
    });
}

/// Lets listings reach the boxes from `first_index` on, but no chunk of a long text.
fn block_downloads(cluster: &Cluster, first_index: usize) {
    cluster.network.set_packet_filter(move |packet| {
        packet.source >= first_index
            || packet.destination < first_index
            || packet.payload.len() < 1000
    });
}

#[test]
fn running_box_gets_a_long_edit_over_a_lossy_link() {
    run_with_seeds(async |seed| {
        let cluster = start_idle_cluster(seed, 5).await;
        set_uplink_loss(&cluster, seed, 4..5, 0.5);
        let text = create_random_text(60_000);
        cluster.publish_template(0, &text).await.unwrap();
        let delay = (cluster.wait_until([4], 60, |mesh| has_template_text(mesh, &text))).await;
        println!("delay is {delay:?}");
    });
}

#[test]
fn running_box_refuses_requests_while_it_cannot_download_an_edit() {
    run_with_seeds(async |seed| {
        let cluster = start_idle_cluster(seed, 5).await;
        block_downloads(&cluster, 4);
        let text = create_random_text(7000);
        cluster.publish_template(0, &text).await.unwrap();
        for delay_s in [50, 0, 300] {
            sleep_seconds(delay_s).await;
            assert_eq!(
                request_model(&cluster.meshes[4], "house").await,
                Response::Refused
            );
        }
        cluster.network.set_packet_filter(|_| true);
        assert_eq!(
            request_model(&cluster.meshes[4], "house").await,
            Response::Current
        );
        assert!(has_template_text(&cluster.meshes[4], &text));
    });
}

#[test]
fn group_that_starts_behind_a_lossy_link_gets_the_edit_that_it_missed() {
    run_with_seeds(async |seed| {
        let mut cluster = start_idle_cluster(seed, 8).await;
        (5..8).for_each(|index| cluster.network.kill_node(index));
        let text = create_random_text(7000);
        cluster.publish_template(0, &text).await.unwrap();
        set_uplink_loss(&cluster, seed, 5..8, 0.7);
        for index in 5..8 {
            cluster.start_box(index).await;
        }
        let requests = cluster.meshes[5..].iter().map(async |mesh| {
            assert_eq!(request_model(mesh, "house").await, Response::Current);
            assert!(has_template_text(mesh, &text));
        });
        join_all(requests).await;
    });
}

#[test]
fn group_that_cannot_download_a_missed_edit_refuses_requests() {
    for (box_count, holder_count) in [(8, 5), (14, 8)] {
        run_with_seeds(async |seed| {
            let mut cluster = start_idle_cluster(seed, box_count).await;
            (holder_count..box_count).for_each(|index| cluster.network.kill_node(index));
            (cluster.publish_template(0, &create_random_text(7000)).await).unwrap();
            block_downloads(&cluster, holder_count);
            for index in holder_count..box_count {
                cluster.start_box(index).await;
            }
            for _ in 0..3 {
                sleep_seconds(45).await;
                assert_eq!(
                    request_model(&cluster.meshes[box_count - 1], "house").await,
                    Response::Refused
                );
            }
        });
    }
}

#[test]
fn box_that_joins_at_90_percent_loss_gets_the_templates_and_the_members() {
    run_with_seeds(async |seed| {
        let mut cluster = start_idle_cluster(seed, 6).await;
        let text = create_random_text(7000);
        cluster.publish_template(0, &text).await.unwrap();
        set_uplink_loss(&cluster, seed, 6..7, 0.9);
        cluster.start_box(6).await;
        let has_joined =
            |mesh: &Mesh| has_template_text(mesh, &text) && mesh.get_members().len() == 7;
        let delay = cluster.wait_until([6], 120, has_joined).await;
        println!("delay is {delay:?}");
    });
}

#[test]
fn request_does_not_wait_for_an_obsolete_text_of_slow_peers() {
    run_with_seeds(async |seed| {
        let mut cluster = start_idle_cluster(seed, 8).await;
        (cluster
            .publish_template(0, &create_random_text(60_000))
            .await)
            .unwrap();
        sleep_seconds(30).await;
        (5..8).for_each(|index| cluster.network.kill_node(index));
        for version in 0..12 {
            (cluster
                .publish_template(0, &(format!("{version:2}") + &create_random_text(59_998)))
                .await)
                .unwrap();
        }
        // One chunk in five seconds crosses each path between an outdated box and a current one.
        let mut send_times = BTreeMap::new();
        cluster.network.set_packet_filter(move |packet| {
            let path = (packet.source, packet.destination);
            if (packet.source < 5) == (packet.destination < 5) || packet.payload.len() < 1000 {
                return true;
            }
            let is_due =
                (send_times.get(&path)).is_none_or(|time: &Instant| time.elapsed().as_secs() >= 5);
            send_times.extend(is_due.then(|| (path, Instant::now())));
            is_due
        });
        for index in 0..8 {
            cluster.start_box(index).await;
        }
        assert_eq!(
            request_model(&cluster.meshes[0], "house").await,
            Response::Current
        );
    });
}

#[derive(Clone, Copy, Debug)]
enum Uplink {
    /// Passes no chunk of a long text.
    Blocked,
    /// Drops what exceeds 10 kbit/s. Slow radios would instead take the airtime of all boxes.
    Slow,
    /// Like `Slow`, with 5 kbit/s. A minute passes 45.5 KB, and the tests' text has 49 KB of entropy.
    HalfRate,
    Lossy,
}

/// Limits the link between `holders` and the other boxes.
fn set_uplink(cluster: &Cluster, seed: u64, holders: &[usize], uplink: Uplink) {
    let holders = holders.to_vec();
    let mut rng = StdRng::seed_from_u64(seed);
    let mut limiter = RateLimiter::new(BudgetLimit {
        burst: 8000.0,
        refill_per_s: match uplink {
            Uplink::HalfRate => 5000.0 / 8.0,
            _ => 10_000.0 / 8.0,
        },
    });
    cluster.network.set_packet_filter(move |packet| {
        let [is_from_holder, is_to_holder] =
            [packet.source, packet.destination].map(|index| holders.contains(&index));
        let size_bytes = packet.payload.len();
        is_from_holder == is_to_holder
            || match uplink {
                Uplink::Blocked => is_to_holder || size_bytes < 1000,
                Uplink::Slow | Uplink::HalfRate => {
                    is_to_holder || limiter.try_spend((), size_bytes as f64)
                }
                Uplink::Lossy => !rng.random_bool(0.7),
            }
    });
}

/// Confirms `edit` on a write quorum, which then serves its text over `uplink` for a minute.
/// Returns that quorum and the other boxes.
async fn edit_behind_uplink(
    cluster: &Cluster,
    seed: u64,
    edit: TemplateEdit,
    uplink: Uplink,
) -> (Vec<usize>, Vec<usize>) {
    let (holders, other_indices) = cluster.split_write_quorum();
    set_uplink(cluster, seed, &holders, Uplink::Blocked);
    let mesh = &cluster.meshes[holders[0]];
    cluster
        .operator
        .edit_template(mesh, "house", edit)
        .await
        .unwrap();
    set_uplink(cluster, seed, &holders, uplink);
    sleep_seconds(60).await;
    (holders, other_indices)
}

/// Every box that accepts a request must have `text`.
async fn count_refusals(meshes: &[Mesh], text: &str) -> usize {
    let requests = meshes.iter().enumerate().map(async |(index, mesh)| {
        let is_refused = request_model(mesh, "house").await == Response::Refused;
        assert!(
            is_refused || has_template_text(mesh, text),
            "box {index} inserts a replaced text"
        );
        usize::from(is_refused)
    });
    join_all(requests).await.into_iter().sum()
}

#[test]
fn running_group_behind_a_slow_link_inserts_no_replaced_text() {
    for (box_count, uplink) in [
        (9, Uplink::Slow),
        (30, Uplink::Slow),
        (9, Uplink::HalfRate),
        (30, Uplink::HalfRate),
        (9, Uplink::Lossy),
        (30, Uplink::Lossy),
    ] {
        println!("box_count is {box_count}, uplink is {uplink:?}");
        run_with_seeds(async |seed| {
            let mut cluster = start_idle_cluster(seed, box_count).await;
            let text = create_random_text(60_000);
            let edit = TemplateEdit::Publish(text.as_str().into());
            let (_, other_indices) = edit_behind_uplink(&cluster, seed, edit, uplink).await;
            cluster.start_box(other_indices[1]).await;
            cluster.set_nearby_groups(10);
            // Over the other uplinks, the text may have crossed by now.
            let has_text = has_template_text(&cluster.meshes[other_indices[0]], &text);
            assert!(!has_text || !matches!(uplink, Uplink::HalfRate));
            count_refusals(&cluster.meshes, &text).await;
            cluster.network.set_packet_filter(|_| true);
            assert_eq!(count_refusals(&cluster.meshes, &text).await, 0);
        });
    }
}

/// Bug W405.
#[test]
fn unconfirmed_edit_whose_text_is_lost_refuses_no_request() {
    run_with_seeds(async |seed| {
        let cluster = start_idle_cluster(seed, 30).await;
        let log = cluster.meshes[0].log();
        let snapshot = kvmesh_net::operator::fetch_snapshot(&cluster.meshes[0])
            .await
            .unwrap();
        let edit = TemplateEdit::Publish(create_random_text(60_000).as_str().into());
        let change = cluster
            .operator
            .sign_edit(&snapshot, "house", edit)
            .unwrap();
        set_uplink(&cluster, seed, &[0], Uplink::Blocked);
        log.append(&change.entries, &change.blobs).await.unwrap();
        let has_entry = |mesh: &Mesh| mesh.log().get_pending_text("house").is_some();
        cluster.wait_until(1..30, 60, has_entry).await;
        cluster.kill_boxes(&[0]);
        for max_wait_s in [50, 1] {
            let requests = cluster.meshes[1..]
                .iter()
                .map(crate::requests::time_request);
            for (response, wait) in join_all(requests).await {
                assert_eq!(response, Response::NotCurrent);
                assert!(wait.as_secs() <= max_wait_s, "wait is {wait:?}");
            }
        }
    });
}

#[test]
fn pending_edit_blocks_only_its_template_and_only_while_a_box_holds_it() {
    run_with_seeds(async |seed| {
        let cluster = start_idle_cluster(seed, 30).await;
        cluster
            .operator
            .publish_template(&cluster.meshes[0], "other", "text")
            .await
            .unwrap();
        sleep_seconds(30).await;
        let text = create_random_text(60_000);
        let edit = TemplateEdit::Publish(text.as_str().into());
        let (holders, other_indices) =
            edit_behind_uplink(&cluster, seed, edit, Uplink::Blocked).await;
        for _ in 0..10 {
            assert_eq!(
                count_refusals(&cluster.meshes, &text).await,
                other_indices.len()
            );
        }
        cluster.kill_boxes(&holders);
        for (name, delay_s, expected) in [
            ("other", 120, Response::Current),
            ("house", 125, Response::NotCurrent),
        ] {
            sleep_seconds(delay_s).await;
            let start_time = Instant::now();
            for index in &other_indices {
                assert_eq!(request_model(&cluster.meshes[*index], name).await, expected);
            }
            assert_eq!(start_time.elapsed(), Duration::ZERO);
        }
    });
}

/// Queues the packets between `fast_addresses` and all others at 30 kbit/s, once `transmit_times` is set.
struct QueueingSocket {
    socket: Arc<dyn Socket>,
    fast_addresses: Vec<SocketAddr>,
    /// Per direction, when the link has sent its queue.
    transmit_times: Arc<Mutex<Option<[Instant; 2]>>>,
}

impl Socket for QueueingSocket {
    fn local_address(&self) -> SocketAddr {
        self.socket.local_address()
    }

    fn send(&self, destination: SocketAddr, payload: Bytes) {
        const BYTES_PER_S: f64 = 30_000.0 / 8.0;
        const MAX_QUEUE_DELAY: Duration = Duration::from_secs(8);
        let is_downlink = self.fast_addresses.contains(&self.local_address());
        let is_local = is_downlink == self.fast_addresses.contains(&destination);
        let mut times = self.transmit_times.lock();
        let Some(times) = times.as_mut().filter(|_| !is_local) else {
            return self.socket.send(destination, payload);
        };
        let (time, now) = (&mut times[usize::from(is_downlink)], Instant::now());
        if *time < now + MAX_QUEUE_DELAY {
            *time = now.max(*time) + Duration::from_secs_f64(payload.len() as f64 / BYTES_PER_S);
            let (socket, time) = (self.socket.clone(), *time);
            tokio::spawn(async move {
                sleep_until(time).await;
                socket.send(destination, payload);
            });
        }
    }

    fn poll_receive(&self, context: &mut Context<'_>) -> Poll<io::Result<(SocketAddr, Bytes)>> {
        self.socket.poll_receive(context)
    }
}

#[test]
fn revocation_is_confirmed_while_a_slow_group_downloads_a_long_edit() {
    const BOX_COUNT: usize = 30;
    run_with_seeds(async |seed| {
        let mut cluster = start_idle_cluster(seed, BOX_COUNT).await;
        let (fast_indices, slow_indices) = cluster.split_write_quorum();
        let transmit_times = Arc::default();
        for index in 0..BOX_COUNT {
            let mut platform = cluster.network.start_node(index);
            platform.socket = Arc::new(QueueingSocket {
                socket: platform.socket,
                fast_addresses: fast_indices.iter().copied().map(get_node_address).collect(),
                transmit_times: Arc::clone(&transmit_times),
            });
            cluster.meshes[index] =
                (cluster.start_on_platform(&platform, index, &cluster.invitation)).await;
        }
        cluster.set_nearby_groups(25);
        sleep_seconds(120).await;
        *transmit_times.lock() = Some([Instant::now(); 2]);
        let (index, text) = (fast_indices[0], create_random_text(60_000));
        cluster.publish_template(index, &text).await.unwrap();
        cluster.meshes[index].catch_up().await.unwrap();
        cluster.revoke_box(index, slow_indices[10]).await;
        assert!(!has_template_text(&cluster.meshes[slow_indices[0]], &text));
    });
}

#[test]
fn download_of_a_staged_text_refuses_no_request() {
    run_with_seeds(async |seed| {
        let cluster = start_idle_cluster(seed, 9).await;
        let edit = TemplateEdit::Stage(create_random_text(60_000).into());
        edit_behind_uplink(&cluster, seed, edit, Uplink::Slow).await;
        let start_time = Instant::now();
        assert_eq!(
            count_refusals(&cluster.meshes, "old").await,
            0,
            "text in effect is refused"
        );
        assert_eq!(start_time.elapsed(), Duration::ZERO);
    });
}
