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
use kvmesh_net::mesh::{Mesh, TemplateEdit, ViewScope};
use kvmesh_platform::Socket;
use kvmesh_platform::rate_limiter::RateLimiter;
use kvmesh_sim::get_node_address;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::{Instant, sleep_until};

use crate::cluster::{Cluster, has_template_text, run_with_seeds, sleep_seconds};
use crate::delivery::start_idle_cluster;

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
            || packet.payload.len() < 1200
    });
}

#[test]
fn running_box_gets_a_long_edit_over_a_lossy_link() {
    run_with_seeds(async |seed| {
        let cluster = start_idle_cluster(seed, 5).await;
        set_uplink_loss(&cluster, seed, 4..5, 0.5);
        let text = "a".repeat(60_000);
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
        let text = "a".repeat(7000);
        cluster.publish_template(0, &text).await.unwrap();
        for delay_s in [50, 0, 300] {
            sleep_seconds(delay_s).await;
            assert!(!cluster.meshes[4].wait_for_first_sync().await);
        }
        cluster.network.set_packet_filter(|_| true);
        assert!(cluster.meshes[4].wait_for_first_sync().await);
        assert!(has_template_text(&cluster.meshes[4], &text));
    });
}

#[test]
fn group_that_starts_behind_a_lossy_link_gets_the_edit_that_it_missed() {
    run_with_seeds(async |seed| {
        let mut cluster = start_idle_cluster(seed, 7).await;
        (4..7).for_each(|index| cluster.network.kill_node(index));
        let text = "a".repeat(7000);
        cluster.publish_template(0, &text).await.unwrap();
        set_uplink_loss(&cluster, seed, 4..7, 0.7);
        for index in 4..7 {
            cluster.start_box(index).await;
        }
        let requests = cluster.meshes[4..].iter().map(async |mesh| {
            assert!(mesh.wait_for_first_sync().await);
            assert!(has_template_text(mesh, &text));
        });
        join_all(requests).await;
    });
}

#[test]
fn group_that_cannot_download_a_missed_edit_does_not_become_current() {
    for box_count in [7, 10] {
        run_with_seeds(async |seed| {
            let mut cluster = start_idle_cluster(seed, box_count).await;
            (4..box_count).for_each(|index| cluster.network.kill_node(index));
            (cluster.publish_template(0, &"a".repeat(7000)).await).unwrap();
            block_downloads(&cluster, 4);
            for index in 4..box_count {
                cluster.start_box(index).await;
            }
            for _ in 0..3 {
                sleep_seconds(45).await;
                assert!(!cluster.meshes[6].wait_for_first_sync().await);
            }
        });
    }
}

#[test]
fn box_that_joins_at_90_percent_loss_gets_the_templates_and_the_members() {
    run_with_seeds(async |seed| {
        let mut cluster = start_idle_cluster(seed, 6).await;
        let text = "a".repeat(7000);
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
        (cluster.publish_template(0, &"a".repeat(60_000)).await).unwrap();
        sleep_seconds(30).await;
        (5..8).for_each(|index| cluster.network.kill_node(index));
        for version in 0..12 {
            (cluster
                .publish_template(0, &format!("{version:2}").repeat(30_000))
                .await)
                .unwrap();
        }
        // One chunk in five seconds crosses each path between an outdated box and a current one.
        let mut send_times = BTreeMap::new();
        cluster.network.set_packet_filter(move |packet| {
            let path = (packet.source, packet.destination);
            if (packet.source < 5) == (packet.destination < 5) || packet.payload.len() < 1200 {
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
        assert!(cluster.meshes[0].wait_for_first_sync().await);
    });
}

/// Drops what the first three boxes send to the others beyond `mbps`. Slow radios would instead take
/// the airtime of all boxes.
fn limit_uplink_rate(cluster: &Cluster, mbps: f64) {
    let mut limiter = RateLimiter::new(BudgetLimit {
        burst: 8000.0,
        refill_per_s: mbps * 1e6 / 8.0,
    });
    cluster.network.set_packet_filter(move |packet| {
        packet.source >= 3
            || packet.destination < 3
            || limiter.try_spend((), packet.payload.len() as f64)
    });
}

#[derive(Clone, Copy, Debug)]
enum Uplink {
    Slow,
    Lossy,
}

/// Confirms `text` on the first three boxes, which then serve it over `uplink` for a minute.
async fn publish_behind_uplink(cluster: &Cluster, seed: u64, text: &str, uplink: Uplink) {
    block_downloads(cluster, 3);
    cluster.publish_template(0, text).await.unwrap();
    match uplink {
        Uplink::Slow => limit_uplink_rate(cluster, 0.01),
        Uplink::Lossy => set_uplink_loss(cluster, seed, 0..3, 0.7),
    }
    sleep_seconds(60).await;
}

/// Waits as a request for the template `name` does.
async fn accepts_request(mesh: &Mesh, name: &str) -> bool {
    let request_time = Instant::now();
    mesh.wait_for_first_sync().await && mesh.wait_for_pending_edit(name, request_time).await
}

/// Every box that accepts a request must have `text`.
async fn count_refusals(meshes: &[Mesh], text: &str) -> usize {
    let requests = meshes.iter().enumerate().map(async |(index, mesh)| {
        let is_refused = !accepts_request(mesh, "house").await;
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
        (9, Uplink::Lossy),
        (30, Uplink::Lossy),
    ] {
        println!("box_count is {box_count}, uplink is {uplink:?}");
        run_with_seeds(async |seed| {
            let mut cluster = start_idle_cluster(seed, box_count).await;
            let text = "a".repeat(60_000);
            publish_behind_uplink(&cluster, seed, &text, uplink).await;
            cluster.start_box(box_count - 1).await;
            cluster.set_nearby_groups(10);
            assert!(!has_template_text(&cluster.meshes[3], &text));
            count_refusals(&cluster.meshes, &text).await;
            set_uplink_loss(&cluster, seed, 0..3, 0.0);
            assert_eq!(count_refusals(&cluster.meshes, &text).await, 0);
        });
    }
}

#[test]
fn pending_edit_blocks_only_its_template_and_only_while_a_box_holds_it() {
    run_with_seeds(async |seed| {
        let cluster = start_idle_cluster(seed, 30).await;
        let text = "a".repeat(60_000);
        publish_behind_uplink(&cluster, seed, &text, Uplink::Lossy).await;
        block_downloads(&cluster, 3);
        for _ in 0..10 {
            assert_eq!(count_refusals(&cluster.meshes, &text).await, 27);
        }
        (0..3).for_each(|index| cluster.network.kill_node(index));
        for (name, delay_s) in [("other", 120), ("house", 125)] {
            sleep_seconds(delay_s).await;
            let start_time = Instant::now();
            for mesh in &cluster.meshes[3..] {
                assert!(mesh.wait_for_pending_edit(name, start_time).await);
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
        // A command asks the highest IDs last.
        let mut slow_indices = Vec::from_iter(0..BOX_COUNT);
        slow_indices.sort_by_key(|index| cluster.get_id(*index));
        let fast_indices = slow_indices.split_off(BOX_COUNT - 3);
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
        let (index, text) = (fast_indices[0], "a".repeat(60_000));
        cluster.publish_template(index, &text).await.unwrap();
        cluster.meshes[index].catch_up().await.unwrap();
        cluster.revoke_box(index, slow_indices[10]).await;
        assert!(!has_template_text(&cluster.meshes[slow_indices[0]], &text));
    });
}

#[test]
#[should_panic(expected = "text in effect is refused")]
fn known_issue_download_of_a_staged_text_refuses_no_request() {
    run_with_seeds(async |seed| {
        let cluster = start_idle_cluster(seed, 9).await;
        let (operator, office) = (&cluster.operator, &cluster.meshes[0]);
        let scope = ViewScope::Template("house".into());
        let view = operator.get_view(office, &scope).await.unwrap();
        let edit = TemplateEdit::Stage("a".repeat(60_000).into());
        let change = (operator.sign_template_edit(&view, "house", edit, 0)).unwrap();
        block_downloads(&cluster, 3);
        office.submit_change(&change.encoded).await.unwrap();
        limit_uplink_rate(&cluster, 0.01);
        sleep_seconds(60).await;
        let refusal_count = count_refusals(&cluster.meshes, "old").await;
        assert_eq!(refusal_count, 0, "text in effect is refused");
    });
}
