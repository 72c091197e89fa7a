use std::time::Duration;

use kvmesh_core::codec::encode;
use kvmesh_core::digest::{Digest, Fingerprint};
use kvmesh_core::identity::KeyPair;
use kvmesh_records::{
    Credentials, Header, MemberTopic, MembershipBody, Record, RecordKey, Topic, Urgency,
};
use kvmesh_sim::{
    CountingAllocator, LinkConfig, SimNetwork, get_heap_bytes, get_node_address, run_simulation,
};

use super::{Mesh, MeshConfig};

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

fn create_operator() -> super::Operator {
    super::Operator::new(KeyPair::from_seed([1; 32]))
}

fn create_credentials(index: usize) -> Credentials {
    let key_pair = KeyPair::from_seed(Digest::compute(&index.to_le_bytes()).0);
    Credentials::enrol(
        &create_operator().create_invitation([2; 32]),
        key_pair,
        "flat",
    )
}

async fn start_box(network: &SimNetwork, index: usize) -> Mesh {
    let config = MeshConfig {
        credentials: create_credentials(index),
        join_addresses: vec![get_node_address(0)],
        fingerprint: Fingerprint::default(),
    };
    Mesh::start(&network.start_node(index), config)
        .await
        .unwrap()
}

/// Gives `mesh` the membership of box `index`, and advertisements and evidence up to its quotas.
fn receive_full_quota(mesh: &Mesh, index: usize) {
    let Credentials {
        key_pair,
        operator,
        certificate,
        ..
    } = create_credentials(index);
    let signer = key_pair.public_key();
    let receive_record = |topic, slot, body: Vec<u8>| {
        let header = Header {
            key: RecordKey {
                topic,
                signer,
                slot,
            },
            version: 1,
            urgency: Urgency::Lazy,
        };
        let record = Record::sign(&operator, &key_pair, header, body.into()).unwrap();
        mesh.lock_state().receive_records(signer, &record.encoded);
    };
    let membership = MembershipBody {
        certificate,
        address: get_node_address(2),
        fingerprint: Fingerprint::default(),
        protocol_version: 2,
    };
    receive_record(Topic::Membership, 0, encode(&membership));
    for topic in [MemberTopic::TemplateAdvertisement, MemberTopic::Evidence] {
        let limits = topic.get_limits();
        for slot in 0..limits.slot_count {
            let body = vec![0; limits.member_bytes / limits.slot_count as usize];
            receive_record(Topic::Member(topic), slot, body);
        }
    }
}

#[test]
fn full_quotas_of_1000_members_take_bounded_memory_and_flash() {
    const MEMBER_COUNT: usize = 1000;
    run_simulation(async {
        let network = SimNetwork::new(LinkConfig::flat(3));
        let mesh = start_box(&network, 0).await;
        (create_operator()
            .publish_template(&mesh, "house", "text")
            .await)
            .unwrap();
        let topic = MemberTopic::TemplateAdvertisement;
        for slot in 0..8 {
            mesh.publish_record(topic, slot, vec![1; 200].into(), Urgency::Lazy)
                .unwrap();
        }
        let disk = network.get_disk(0);
        let (mut peak_heap_bytes, mut peak_flash_bytes) = (0, 0);
        for index in 2..MEMBER_COUNT {
            let receiver = mesh.clone();
            network
                .run_on_node(0, async move { receive_full_quota(&receiver, index) })
                .await
                .unwrap();
            peak_heap_bytes = peak_heap_bytes.max(get_heap_bytes(0));
            if index % 50 == 49 {
                mesh.flush().await;
                let paths = disk.list_paths("records/");
                let sizes = paths.iter().map(|path| disk.get_file(path).unwrap().len());
                peak_flash_bytes = peak_flash_bytes.max(sizes.sum());
            }
        }
        println!(
            "flash: {peak_flash_bytes} B, {} B written",
            disk.get_written_bytes()
        );
        assert!(peak_flash_bytes < 32 << 20);
        // The simulated disk keeps evicted records in this heap until their segment is deleted.
        println!("heap: {peak_heap_bytes} B");
        assert!((8 << 20..32 << 20).contains(&peak_heap_bytes));
        assert_eq!(mesh.get_published_templates().len(), 1);
        let records = mesh.get_records(topic);
        let own_records = records
            .iter()
            .filter(|record| record.signer == mesh.local_id());
        assert_eq!(own_records.count(), 8);

        let joining_mesh = start_box(&network, 1).await;
        let compute_digest = |mesh: &Mesh| mesh.lock_state().records.compute_digest();
        while compute_digest(&joining_mesh) != compute_digest(&mesh) {
            assert!(network.get_elapsed_time() < Duration::from_secs(3600));
            tokio::time::sleep(Duration::from_secs(10)).await;
        }
        println!(
            "a new box has them after {:.0?}",
            network.get_elapsed_time()
        );
    });
}
