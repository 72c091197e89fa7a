//! What one member, or a sender without a key, can cost the others. `--show-output` prints it.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kvmesh_control::protocol::{
    CompareResponse, Digests, ListResponse, Request, decode_message, encode_message,
};
use kvmesh_core::digest::Fingerprint;
use kvmesh_core::identity::NodeId;
use kvmesh_log::sync::{Listing, MAX_CHUNK_BYTES, Offer};
use kvmesh_net::mesh::{
    Credentials, MAX_BOXES_PER_OPEN_INVITATION, MAX_RECORD_BYTES, MemberTopic, Mesh, MeshConfig,
    Urgency,
};
use kvmesh_net::transport::{PeerDirectory, Service, Transport};
use kvmesh_records::{Header, Record, RecordId, RecordKey, SetKind, Topic};
use kvmesh_sim::{
    CountingAllocator, LinkConfig, LinkFault, get_heap_bytes, get_node_address, run_simulation,
};
use tokio::time::sleep;

use crate::addresses::start_wildcard_box;
use crate::cluster::{Cluster, create_key_pair, has_template_text, sleep_seconds};

const BOX_COUNT: usize = 6;
const VICTIM: usize = 1;
const DISHONEST: usize = BOX_COUNT - 1;
const SECOND: Duration = Duration::from_secs(1);
const MAX_HEAP_BYTES: u64 = 1 << 20;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

/// Runs `test` on a mesh with one spare node, and checks the heap of the honest boxes meanwhile.
fn run_with_bounded_heap(max_heap_bytes: u64, test: impl AsyncFnOnce(&mut Cluster)) {
    run_simulation(async {
        let mut cluster = Cluster::start(LinkConfig::flat(BOX_COUNT + 1), BOX_COUNT).await;
        sleep_seconds(60).await;
        cluster.network.take_counters();
        let mut peak_bytes = 0;
        let sample_heaps = async {
            loop {
                peak_bytes = (0..DISHONEST)
                    .map(get_heap_bytes)
                    .fold(peak_bytes, u64::max);
                sleep(SECOND / 10).await;
            }
        };
        tokio::select! {
            biased;
            () = sample_heaps => {}
            () = test(&mut cluster) => {}
        }
        println!("largest heap: {peak_bytes} B");
        assert!((1..max_heap_bytes).contains(&peak_bytes));
    });
}

fn count_sent_bytes(cluster: &Cluster, index: usize) -> u64 {
    let counters = cluster.network.get_counters();
    let sent_bytes = counters.nodes[index]
        .sent
        .iter()
        .map(|sent| sent.bytes)
        .sum();
    println!("box {index} sent {sent_bytes} B");
    sent_bytes
}

struct VictimDirectory;

impl PeerDirectory for VictimDirectory {
    fn get_credential(&self) -> Bytes {
        Bytes::new()
    }

    fn authorize_peer(&self, peer: &NodeId, _: &[u8]) -> bool {
        *peer == create_key_pair(VICTIM).public_key()
    }

    fn get_address(&self, _: &NodeId) -> Option<SocketAddr> {
        Some(get_node_address(VICTIM))
    }
}

/// Replaces the dishonest box with a bare transport, whose own rate limits start afresh.
fn start_bare_transport(cluster: &Cluster) -> Transport {
    let platform = cluster.network.start_node(DISHONEST);
    Transport::start(
        &platform,
        &create_key_pair(DISHONEST),
        Arc::new(VictimDirectory),
    )
}

/// Becomes a link of the victim, and announces records that do not exist and then `real_ids`. It
/// answers every request slowly, lists more such records and reports a wrong address.
async fn start_stalling_link(cluster: &Cluster, real_ids: Vec<[u8; 8]>) {
    let transport = start_bare_transport(cluster);
    let ids: Vec<_> = (0..100)
        .map(|index| [index; 8])
        .chain(real_ids)
        .map(RecordId)
        .collect();
    let push = encode_message(&Request::Push {
        is_selected: true,
        set: SetKind::MemberRecords,
        offer: Offer::Ids(ids.clone()),
    });
    let mut requests = transport.receive_datagrams(Service::Records);
    tokio::spawn(async move {
        while let Some(request) = requests.recv().await {
            let response = match decode_message(&request.payload) {
                Some(Request::Compare { .. }) => encode_message(&CompareResponse {
                    observed_address: Some(get_node_address(BOX_COUNT)),
                    digests: Digests {
                        records: vec![0, 0, 9, 9],
                        ..Digests::default()
                    },
                    is_starting: false,
                }),
                Some(Request::List { .. }) => {
                    encode_message(&ListResponse(vec![Listing::Ids(ids.clone())]))
                }
                // Each page is the start of a record of the largest size.
                _ => encode_message(&Bytes::from(
                    kvmesh_core::codec::encode(&Some(vec![0u8; MAX_RECORD_BYTES]))
                        [..MAX_CHUNK_BYTES]
                        .to_vec(),
                )),
            };
            tokio::spawn(async move {
                sleep(SECOND).await;
                request
                    .responder
                    .into_iter()
                    .for_each(|responder| responder.respond(&response));
            });
        }
    });
    let call = transport.call(
        cluster.get_id(VICTIM),
        Service::Records,
        &push,
        3,
        3 * SECOND,
    );
    call.await.unwrap();
    cluster.meshes[VICTIM].report_peer_recovered(cluster.get_id(DISHONEST));
    sleep_seconds(10).await;
}

#[test]
fn request_flood_gets_few_responses() {
    run_with_bounded_heap(MAX_HEAP_BYTES, async |cluster| {
        // Its response has 1 KB.
        let set = SetKind::Members;
        let ranges = vec![Default::default(); 21];
        let request = encode_message(&Request::List { set, ranges });
        let victim_id = cluster.get_id(VICTIM);
        for _ in 0..12 {
            let transport = start_bare_transport(cluster);
            for _ in 0..5000 {
                let timeout = Duration::from_millis(10);
                let call = transport.call(victim_id, Service::Records, &request, 1, timeout);
                let _ = tokio::join!(call, sleep(timeout));
            }
        }
        // 60,000 requests in 600 s.
        assert!((6_000_000..14_000_000).contains(&count_sent_bytes(cluster, VICTIM)));
        cluster.publish_template(VICTIM, "first").await.unwrap();
    });
}

#[test]
fn packets_without_a_key_cost_little_and_let_a_new_box_join() {
    run_with_bounded_heap(MAX_HEAP_BYTES, async |cluster| {
        let socket = cluster.network.start_node(DISHONEST).socket;
        let listed_id = cluster.get_id(VICTIM).0;
        tokio::spawn(async move {
            for index in 0u32.. {
                let id = index.to_le_bytes();
                let data = [&[0x12], &id[..], &[0; 20]].concat();
                let initiation = [&[0x13], &id[..], &listed_id, &[9; 64]].concat();
                let identify_request = [&[0x16], &[0; 41][..]].concat();
                for packet in [data, initiation, identify_request] {
                    socket.send(get_node_address(0), packet.into());
                }
                sleep(Duration::from_millis(4)).await;
            }
        });
        sleep_seconds(120).await;
        // 90,000 packets arrived.
        assert!((10_000..100_000).contains(&count_sent_bytes(cluster, 0)));
        cluster.start_box(BOX_COUNT).await;
        let is_listed = |mesh: &Mesh| mesh.get_members().len() == BOX_COUNT + 1;
        cluster.wait_until([0, BOX_COUNT], 30, is_listed).await;
    });
}

#[test]
fn unread_block_streams_take_little_memory() {
    run_with_bounded_heap(MAX_HEAP_BYTES / 2, async |cluster| {
        let (transport, victim_id) = (start_bare_transport(cluster), cluster.get_id(VICTIM));
        let mut streams = Vec::new();
        for _ in 0..8 {
            let open = transport.open_stream(victim_id, Service::Blocks, 5 * SECOND);
            let mut stream = open.await.unwrap();
            let write = stream.write_frame(vec![0; 1 << 20].into());
            assert!(tokio::time::timeout(5 * SECOND, write).await.is_err());
            streams.push(stream);
        }
    });
}

#[test]
fn rewrites_spread_at_a_low_rate_and_the_last_one_arrives() {
    run_with_bounded_heap(MAX_HEAP_BYTES, async |cluster| {
        let topic = MemberTopic::TemplateAdvertisement;
        let disk = cluster.network.get_disk(VICTIM);
        let mut changes = cluster.meshes[VICTIM].subscribe();
        let mut body = Bytes::new();
        for index in 0..7200u32 {
            body = index.to_le_bytes().repeat(250).into();
            let slot = index as u16 % topic.get_slot_count();
            (cluster.meshes[DISHONEST].publish_record(
                topic,
                slot,
                body.clone(),
                Urgency::Immediate,
            ))
            .unwrap();
            sleep_seconds(1).await;
        }
        let accepted_count = std::iter::from_fn(|| changes.try_recv().ok()).count();
        println!(
            "{accepted_count} of 7200 accepted, {} B written",
            disk.get_written_bytes()
        );
        assert!((800..1200).contains(&accepted_count));
        assert!(disk.get_written_bytes() < 1_000_000);
        assert!(count_sent_bytes(cluster, VICTIM) < 8_000_000);
        let has_last = |mesh: &Mesh| {
            mesh.get_records(topic)
                .iter()
                .any(|record| record.body == body)
        };
        cluster.wait_until(0..BOX_COUNT, 3600, has_last).await;
    });
}

#[test]
fn holder_that_announces_first_cannot_withhold_a_record() {
    run_with_bounded_heap(MAX_HEAP_BYTES, async |cluster| {
        let (topic, urgency) = (MemberTopic::TemplateAdvertisement, Urgency::Immediate);
        let body = Bytes::from("rule ".repeat(2000));
        let key = RecordKey {
            topic: Topic::Member(topic),
            signer: cluster.get_id(0),
            slot: 0,
        };
        let header = Header {
            key,
            version: 1,
            urgency,
        };
        let record = Record::sign(
            &cluster.operator.public_key(),
            &create_key_pair(0),
            header,
            body.clone(),
        );
        cluster.meshes[VICTIM].set_nearby_peers(vec![cluster.get_id(DISHONEST)]);
        start_stalling_link(cluster, vec![record.unwrap().id.0]).await;
        cluster.meshes[0]
            .publish_record(topic, 0, body, urgency)
            .unwrap();
        let has_record = |mesh: &Mesh| !mesh.get_records(topic).is_empty();
        let honest_indices = (0..BOX_COUNT).filter(|index| ![VICTIM, DISHONEST].contains(index));
        cluster.wait_until(honest_indices, 30, has_record).await;
        assert!(!has_record(&cluster.meshes[VICTIM]));
        cluster.wait_until([VICTIM], 30, has_record).await;
    });
}

#[test]
fn link_that_stalls_a_sync_does_not_prevent_others() {
    run_with_bounded_heap(MAX_HEAP_BYTES, async |cluster| {
        start_stalling_link(cluster, Vec::new()).await;
        assert!(cluster.meshes[VICTIM].is_catching_up());
        (cluster.network).apply_fault(&LinkFault::Partition(vec![VICTIM, DISHONEST]));
        cluster.publish_template(0, "first").await.unwrap();
        sleep_seconds(40).await;
        cluster.network.apply_fault(&LinkFault::Heal);
        cluster.meshes[VICTIM].catch_up().await.unwrap();
        assert!(has_template_text(&cluster.meshes[VICTIM], "first"));
    });
}

#[test]
fn one_link_cannot_change_the_listed_address() {
    run_with_bounded_heap(MAX_HEAP_BYTES, async |cluster| {
        cluster.meshes[VICTIM] = start_wildcard_box(cluster, VICTIM, VICTIM).await;
        sleep_seconds(60).await;
        let mut changes = cluster.meshes[VICTIM].subscribe();
        start_stalling_link(cluster, Vec::new()).await;
        assert!(cluster.meshes[VICTIM].is_catching_up());
        assert!(changes.try_recv().is_err());
    });
}

#[test]
fn open_invitation_enrols_a_bounded_number_and_a_closure_expels_them() {
    run_with_bounded_heap(8 << 20, async |cluster| {
        let invitation = cluster.operator.create_invitation([4; 32]);
        for index in 0..MAX_BOXES_PER_OPEN_INVITATION + 100 {
            let config = MeshConfig {
                credentials: Credentials::enrol(&invitation, create_key_pair(100 + index), "false"),
                join_addresses: vec![get_node_address(0)],
                fingerprint: Fingerprint::default(),
            };
            Mesh::start(&cluster.network.start_node(BOX_COUNT), config)
                .await
                .unwrap();
            sleep(SECOND / 4).await;
            cluster.network.kill_node(BOX_COUNT);
        }
        let count_members = |cluster: &Cluster| cluster.meshes[0].get_members().len();
        let member_count = count_members(cluster);
        assert!((1400..=BOX_COUNT + MAX_BOXES_PER_OPEN_INVITATION).contains(&member_count));
        sleep_seconds(30).await;
        let transport = cluster.meshes[1].transport();
        let identification = transport.request_identification(get_node_address(0), 3 * SECOND);
        assert!(identification.await.unwrap().is_full);
        cluster.network.get_disk(BOX_COUNT).delete_files("records/");
        cluster.start_box(BOX_COUNT).await;
        let new_id = cluster.get_id(BOX_COUNT);
        cluster
            .wait_until([0], 30, |mesh| mesh.get_member(&new_id).is_some())
            .await;

        let (operator, mesh) = (&cluster.operator, &cluster.meshes[0]);
        let view = operator.read_members(mesh).await.unwrap();
        let change = operator.sign_selective_closure(&view, invitation.id(), |_| false);
        mesh.confirm_change(&change.unwrap(), None).await.unwrap();
        cluster
            .wait_until(0..BOX_COUNT, 60, |mesh| {
                mesh.get_members().len() == BOX_COUNT + 1
            })
            .await;
    });
}

#[test]
fn revocation_ends_open_streams_and_sessions() {
    run_with_bounded_heap(MAX_HEAP_BYTES, async |cluster| {
        let [victim, revoked] = [VICTIM, DISHONEST].map(|index| cluster.meshes[index].transport());
        let (victim_id, revoked_id) = (cluster.get_id(VICTIM), cluster.get_id(DISHONEST));
        let mut requests = victim.receive_datagrams(Service::Status);
        let mut accepted_streams = victim.accept_streams(Service::Blocks);
        let open_stream = async || {
            let mut stream = revoked
                .open_stream(victim_id, Service::Blocks, SECOND)
                .await?;
            stream.write_frame(Bytes::new()).await.map(|()| stream)
        };
        let mut download = open_stream().await.unwrap();
        let mut upload = accepted_streams.recv().await.unwrap();
        revoked.send(victim_id, Service::Status, b"before");
        requests.recv().await.unwrap();

        let change = cluster.operator.sign_revocation(revoked_id).unwrap();
        cluster.meshes[0]
            .submit_change(&change.encoded)
            .await
            .unwrap();
        sleep_seconds(5).await;
        assert!(upload.write_frame("state".into()).await.is_err());
        assert!(download.read_frame(100, SECOND).await.is_err());
        let _stream = open_stream().await;
        assert!(
            revoked
                .call(victim_id, Service::Status, b"after", 5, 5 * SECOND)
                .await
                .is_err()
        );
        assert!(accepted_streams.is_empty() && requests.is_empty());
        assert!(!victim.has_session(&revoked_id));
    });
}
