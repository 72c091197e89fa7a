//! The building view as another member experiences it. That member runs in the test's process.

use std::net::Ipv4Addr;
use std::time::Duration;

use kvmesh_core::block::VerifiedBlock;
use kvmesh_core::codec::{encode, encode_versioned};
use kvmesh_core::digest::{Digest, Fingerprint};
use kvmesh_core::identity::{NodeId, Signature};
use kvmesh_core::key::{BlockId, BlockKey, Scope};
use kvmesh_net::mesh::{MemberTopic, Mesh, MeshConfig, Urgency};
use kvmesh_net::transport::Service;
use kvmesh_node::Evidence;
use kvmesh_platform::os::{OsConfig, create_platform};
use tokio::runtime::Runtime;

use crate::harness::{TestBox, create_credentials, create_operator, wait_until};

/// Returns the box "1A", and the member "1B" with its runtime.
fn start_box_and_member() -> (TestBox, Mesh, Runtime) {
    let test_box = TestBox::start_with(|test_box| test_box.enrol_box("1A", None));
    let runtime = Runtime::new().unwrap();
    let mesh = runtime.block_on(async {
        let platform = create_platform(OsConfig {
            data_directory: test_box.directory.path().join("member"),
            listen_address: (Ipv4Addr::LOCALHOST, 0).into(),
            relay_port: None,
            trace_file: None,
        });
        let config = MeshConfig {
            credentials: create_credentials("1B"),
            join_addresses: vec![test_box.config.mesh.listen_address],
            fingerprint: Fingerprint::default(),
        };
        Mesh::start(&platform.unwrap(), config).await.unwrap()
    });
    wait_until("the member has joined", || {
        (mesh.get_members().len() == 2
            && test_box.get_json("/status")["membership"]["member_count"] == 2)
            .then_some(())
    });
    (test_box, mesh, runtime)
}

fn get_box_id() -> NodeId {
    create_credentials("1A").key_pair.public_key()
}

#[test]
fn members_are_polled_only_while_someone_views() {
    let (test_box, mesh, runtime) = start_box_and_member();
    let mut requests = mesh.transport().receive_datagrams(Service::Status);
    std::thread::sleep(Duration::from_secs(2));
    assert!(requests.try_recv().is_err());

    let responder = runtime.spawn(async move {
        let mut request_count = 0;
        // Longer than the poll interval, so this ends only once polling has stopped.
        while let Ok(Some(request)) =
            tokio::time::timeout(Duration::from_secs(8), requests.recv()).await
        {
            request.responder.unwrap().respond(&[u8::MAX]);
            request_count += 1;
        }
        request_count
    });
    let status = test_box.run_json_command(&["status", "--building"]);
    assert_eq!(status["boxes"][1]["problems"][0]["code"], "incompatible");
    wait_until("polling stops", || responder.is_finished().then_some(()));
    assert!(runtime.block_on(responder).unwrap() >= 1);
}

#[test]
fn usage_is_released_only_against_the_operators_signature_for_the_requester() {
    let (_test_box, mesh, runtime) = start_box_and_member();
    let sign_grant = |viewer| {
        Some(
            create_operator()
                .key_pair()
                .sign("building view polling", &viewer),
        )
    };
    let cases: [(Option<Signature>, bool); 3] = [
        (None, false),
        (sign_grant(get_box_id()), false),
        (sign_grant(mesh.local_id()), true),
    ];
    let response_sizes = cases.map(|(signature, _)| {
        let request = encode_versioned(1, &signature);
        let response = mesh.transport().call(
            get_box_id(),
            Service::Status,
            &request,
            30,
            Duration::from_secs(45),
        );
        runtime.block_on(response).unwrap().len()
    });
    // The usage figures take at least 15 bytes. Other fields vary by a byte or two.
    assert_eq!(
        response_sizes.map(|size| size >= response_sizes[0] + 10),
        cases.map(|(_, has_usage)| has_usage)
    );
}

#[test]
fn evidence_is_shown_only_if_its_producer_signed_the_state() {
    let (test_box, mesh, runtime) = start_box_and_member();
    let _guard = runtime.enter();
    let id = BlockId {
        key: BlockKey::default(),
        parent: BlockKey::default(),
        index: 0,
        token_count: 1,
        scope: Scope::Shared,
    };
    let block = VerifiedBlock::sign(
        Fingerprint::default(),
        id,
        vec![vec![1].into()],
        &create_credentials("1A").key_pair,
    );
    for (slot, producer) in [(0, mesh.local_id()), (1, get_box_id())] {
        let mut header = (**block.header()).clone();
        header.producer = producer;
        let body = encode(&Evidence {
            header,
            expected_digest: Digest::default(),
        });
        mesh.publish_record(MemberTopic::Evidence, slot, body.into(), Urgency::Immediate)
            .unwrap();
    }
    let status = wait_until("the evidence arrives", || {
        Some(test_box.run_json_command(&["status", "--building"]))
            .filter(|status| status.to_string().contains("wrong_state"))
    });
    assert!(
        status["boxes"][0]["problems"][0]["message"]
            .as_str()
            .unwrap()
            .contains("recomputation by: 1B.")
    );
    assert!(!status["boxes"][1].to_string().contains("wrong_state"));
}
