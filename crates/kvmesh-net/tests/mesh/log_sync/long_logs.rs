//! A new box catches up in a time that depends on the log's bytes, and not on round trips.

use std::net::SocketAddr;
use std::task::{Context, Poll};
use std::time::Duration;

use kvmesh_core::codec::encode;
use kvmesh_log::legacy::import_records;
use kvmesh_log::sync::MAX_CHUNK_BYTES;
use kvmesh_platform::{Platform, Socket};
use kvmesh_records::{Header, Record, RecordKey, Topic, Urgency, derive_slot};

use super::*;
use crate::cluster::create_key_pair;
use crate::roster::sign_old_closure;

const ROUND_TRIP_TIME: Duration = Duration::from_millis(140);
const LINK_MBPS: f64 = 4.0;
/// Of the simulated radio, without any header.
const FRAME_OVERHEAD_S: f64 = 200e-6;
const MEMBER_COUNT: usize = 5;
const TEMPLATE_COUNT: usize = 40;

/// Sends each datagram [`ROUND_TRIP_TIME`] later.
struct DelayedSocket(Platform);

impl Socket for DelayedSocket {
    fn local_address(&self) -> SocketAddr {
        self.0.socket.local_address()
    }

    fn send(&self, destination: SocketAddr, payload: Bytes) {
        let socket = self.0.socket.clone();
        self.0.spawn(async move {
            tokio::time::sleep(ROUND_TRIP_TIME).await;
            socket.send(destination, payload);
        });
    }

    fn poll_receive(&self, context: &mut Context) -> Poll<std::io::Result<(SocketAddr, Bytes)>> {
        self.0.socket.poll_receive(context)
    }
}

async fn start_building(seed: u64) -> Cluster {
    let config = LinkConfig {
        seed,
        link_mbps: [LINK_MBPS; 2],
        ..LinkConfig::flat(MEMBER_COUNT + 1)
    };
    let cluster = Cluster::start(config, MEMBER_COUNT).await;
    cluster.publish_template(0, "first").await.unwrap();
    cluster
}

/// Gives every box `entries` and `blobs`. Returns the time until a new box is current, and that
/// which their bytes take on the link.
async fn time_join(cluster: &Cluster, entries: &[Arc<Entry>], blobs: &[Bytes]) -> (f64, f64) {
    for mesh in &cluster.meshes {
        mesh.log().append(entries, blobs).await.unwrap();
    }
    sleep_seconds(120).await;
    let mut platform = cluster.network.start_node(MEMBER_COUNT);
    platform.socket = Arc::new(DelayedSocket(platform.clone()));
    let (start_time, wall_time) = (tokio::time::Instant::now(), std::time::Instant::now());
    let invitation = cluster.operator.create_invitation([4; 32]);
    let mesh = (cluster.start_on_platform(&platform, MEMBER_COUNT, &invitation)).await;
    while !mesh.currency().is_current() {
        mesh.currency().wait_until_current().await;
        tokio::time::sleep(Duration::from_millis(50)).await;
        assert!(start_time.elapsed().as_secs() < 3600);
    }
    assert!(entries.iter().all(|entry| has_entry(&mesh, entry)));
    let parts = entries.iter().map(|entry| entry.encoded()).chain(blobs);
    let size_bytes: usize = parts.map(Bytes::len).sum();
    let time_s = start_time.elapsed().as_secs_f64();
    let frame_count = size_bytes.div_ceil(MAX_CHUNK_BYTES) as f64;
    let link_time_s = size_bytes as f64 * 8.0 / (LINK_MBPS * 1e6) + frame_count * FRAME_OVERHEAD_S;
    println!(
        "{} entries, {size_bytes} bytes: {time_s:.1} s; link {link_time_s:.1} s; wall {:.1?}",
        entries.len(),
        wall_time.elapsed()
    );
    (time_s, link_time_s)
}

/// Each edit lists its 16 predecessors, like a command's. All have the same text.
fn sign_edits(cluster: &Cluster, entry_count: usize) -> (Vec<Arc<Entry>>, Vec<Bytes>) {
    let (mut entries, mut blobs) = (Vec::new(), Vec::new());
    for template_index in 0..TEMPLATE_COUNT {
        let (first, blob) = sign_text(cluster, 0, &template_index.to_string(), "text");
        let mut body = first.body().clone();
        for _ in 0..entry_count / TEMPLATE_COUNT {
            let operator = cluster.operator.key_pair();
            let entry = Entry::sign(&operator.public_key(), operator, body.clone()).unwrap();
            body.version += 1;
            body.supersedes.insert(0, entry.id());
            body.supersedes.truncate(16);
            entries.push(entry);
        }
        blobs.push(blob);
    }
    (entries, blobs)
}

#[test]
fn new_box_gets_a_long_log_within_twice_the_time_of_its_bytes() {
    run_simulation(async {
        let cluster = start_building(1).await;
        let (entries, blobs) = sign_edits(&cluster, 20_000);
        let (time_s, link_time_s) = time_join(&cluster, &entries, &blobs).await;
        assert!(time_s < 2.0 * link_time_s, "time_s is {time_s}");
    });
}

#[test]
#[ignore = "prints the figures of journal/catch-up-window.md"]
fn measure_joins_by_log_length() {
    for entry_count in [40, 1_840, 5_000, 10_000, 20_000, 40_000] {
        run_with_seeds(async |seed| {
            let cluster = start_building(seed).await;
            let (entries, blobs) = sign_edits(&cluster, entry_count);
            time_join(&cluster, &entries, &blobs).await;
        });
    }
}

fn import_history(cluster: &Cluster) -> (Vec<Arc<Entry>>, Vec<Bytes>) {
    let signer = cluster.operator.public_key();
    let sign_version = |index: usize| {
        let (name, version) = ((index / 9).to_string(), index as u64 % 9 + 1);
        let header = Header {
            key: RecordKey {
                topic: Topic::Template,
                signer,
                slot: derive_slot(&name),
            },
            version,
            urgency: Urgency::Immediate,
        };
        let text = Some(create_random_text(index as u64, 2000));
        let body = encode(&(name, version, text, None::<String>, vec![signer]));
        Record::sign(&signer, cluster.operator.key_pair(), header, body.into()).unwrap()
    };
    let mut records = Vec::from_iter((0..9 * TEMPLATE_COUNT).map(sign_version));
    // A box gets no other blob until it has that of the closure.
    let ids = Vec::from_iter((0..MEMBER_COUNT).map(|index| create_key_pair(index).public_key()));
    records.push(sign_old_closure(cluster, cluster.invitation.id(), &ids, 2));
    import_records(&signer, &records).unwrap()
}

#[test]
fn new_box_gets_imported_entries_in_less_than_a_round_trip_each() {
    run_with_seeds(async |seed| {
        let cluster = start_building(seed).await;
        let (entries, blobs) = import_history(&cluster);
        // The closure's page is lost until the merge has asked for other texts.
        let min_bytes = entries.last().unwrap().encoded().len();
        let mut lost_count = 0;
        cluster.network.set_packet_filter(move |packet| {
            let is_closure = packet.destination == MEMBER_COUNT
                && (min_bytes..min_bytes + 60).contains(&packet.payload.len());
            lost_count += usize::from(is_closure);
            !is_closure || lost_count > 5
        });
        let (time_s, _) = time_join(&cluster, &entries, &blobs).await;
        let serial_time_s = entries.len() as f64 * ROUND_TRIP_TIME.as_secs_f64();
        assert!(time_s < serial_time_s / 4.0, "time_s is {time_s}");
    });
}
