//! The building view as another member experiences it. That member runs in the test's process.

use std::time::Duration;

use kvmesh_core::block::VerifiedBlock;
use kvmesh_core::codec::{decode_versioned, encode, encode_versioned};
use kvmesh_core::digest::{Digest, Fingerprint};
use kvmesh_core::identity::{NodeId, Signature};
use kvmesh_core::key::{BlockId, BlockKey, Scope};
use kvmesh_net::mesh::{MemberTopic, Mesh, MeshConfig, Urgency};
use kvmesh_net::transport::Service;
use kvmesh_node::Evidence;
use kvmesh_platform::os::{OsConfig, create_platform};
use rustix::process::Signal;
use tokio::runtime::Runtime;

use crate::harness::{TestBox, create_credentials, create_operator, wait_until};

/// Returns the box "1A", and the member "1B" with its runtime.
fn start_box_and_member() -> (TestBox, Mesh, Runtime) {
    start_member_beside(TestBox::start_member("1A", None))
}

pub fn start_member_beside(test_box: TestBox) -> (TestBox, Mesh, Runtime) {
    let runtime = Runtime::new().unwrap();
    let mesh = runtime.block_on(async {
        let platform = create_platform(OsConfig {
            data_directory: test_box.directory.path().join("member"),
            listen_address: crate::harness::find_free_udp_address(),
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
    assert_eq!(status["boxes"][0]["problems"][0]["code"], "incompatible");
    wait_until("polling stops", || responder.is_finished().then_some(()));
    assert!(runtime.block_on(responder).unwrap() >= 1);
}

/// The fields of a report, in their order on the wire. The box under test has no template and no rollout.
#[derive(Debug, serde::Deserialize)]
struct WireReport {
    _identity: (String, String, Fingerprint),
    _uptime_s: u64,
    _settings: (bool, bool, u64),
    flash_free_bytes: Option<u64>,
    _counts: [u64; 6],
    usage: Option<WireUsage>,
}

type WireUsage = (u64, [Option<f32>; 2], f64, [u64; 4], Option<[u8; 3]>);

fn sign_grant(viewer: NodeId, serial_number: i64) -> Option<(i64, Signature)> {
    let message = (viewer, serial_number);
    let signature = create_operator()
        .key_pair()
        .sign("building view polling 2", &message);
    Some((serial_number, signature))
}

fn request_usage(
    mesh: &Mesh,
    runtime: &Runtime,
    grant: Option<(i64, Signature)>,
) -> Option<WireUsage> {
    let request = encode_versioned(2, &grant);
    let response = mesh.transport().call(
        get_box_id(),
        Service::Status,
        &request,
        30,
        Duration::from_secs(45),
    );
    let report: WireReport = decode_versioned(1, &runtime.block_on(response).unwrap()).unwrap();
    assert_eq!(report.flash_free_bytes > Some(0), report.usage.is_some());
    report.usage
}

#[test]
fn no_usage_leaves_a_box_with_sharing_off() {
    let (test_box, mesh, runtime) = start_member_beside(TestBox::start_with(|test_box| {
        test_box.enrol_box("1A", None);
        test_box.config.mesh.sharing = false;
    }));
    assert_eq!(
        request_usage(&mesh, &runtime, sign_grant(mesh.local_id(), 1)),
        None
    );

    // The operator can also view the building through this box.
    let view = test_box.run_json_command(&["status", "--building", &test_box.write_operator_key()]);
    assert_eq!(view["includes_usage"], true);
    assert_eq!(view["totals"]["usage_box_count"], 0);
    assert!(test_box.get_json("/status")["report"]["usage"].is_object());
}

#[test]
fn usage_and_free_flash_need_an_unexpired_grant_for_the_requester() {
    let (mut test_box, mesh, runtime) = start_box_and_member();
    let is_usage_released = |grant| request_usage(&mesh, &runtime, grant).is_some();
    assert!(!is_usage_released(None));
    assert!(!is_usage_released(sign_grant(get_box_id(), 1)));
    assert!(is_usage_released(sign_grant(mesh.local_id(), 1)));
    test_box.stop_process(Signal::KILL);
    test_box.start_process();
    assert!(!is_usage_released(sign_grant(mesh.local_id(), 1)));
    assert!(is_usage_released(sign_grant(mesh.local_id(), 2)));
}

#[test]
fn dashboard_link_expires_when_its_box_restarts() {
    let mut test_box = TestBox::start_member("1A", None);
    let link = test_box.run_json_command(&["dashboard", &test_box.write_operator_key()]);
    let token = link["url"]
        .as_str()
        .unwrap()
        .split_once("&token=")
        .unwrap()
        .1;
    let headers = [("Authorization", &*format!("Bearer {token}"))];
    let request_view =
        |test_box: &TestBox| test_box.send_request("GET", "/admin/building", &headers, "");
    assert_eq!(request_view(&test_box).parse_json()["includes_usage"], true);
    test_box.stop_process(Signal::TERM);
    test_box.run_json_command(&["reset", "--yes"]);
    test_box.start_process();
    let response = request_view(&test_box);
    assert_eq!(response.status, 403);
    assert!(response.text.contains("expired"));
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

#[test]
fn expired_link_stays_expired_without_the_ledger() {
    let mut test_box = TestBox::start_member("1A", None);
    let key_option = test_box.write_operator_key();
    let create_header = |test_box: &TestBox| {
        let link = test_box.run_json_command(&["dashboard", &key_option]);
        let (_, token) = link["url"].as_str().unwrap().split_once("&token=").unwrap();
        format!("Bearer {token}")
    };
    let expired_header = create_header(&test_box);
    test_box.stop_process(Signal::TERM);
    std::fs::write(
        test_box.config.data_directory.join("identity/used-grants"),
        "",
    )
    .unwrap();
    test_box.start_process();
    for (header, expected_status) in [(expired_header, 403), (create_header(&test_box), 200)] {
        let response =
            test_box.send_request("GET", "/admin/building", &[("Authorization", &header)], "");
        assert_eq!(response.status, expected_status);
    }
}

#[test]
fn view_counts_neither_a_dead_box_as_ready_nor_a_selection_as_a_prompt() {
    let office = TestBox::start_member("office", None);
    let mut resident = TestBox::start_member("1B", Some(&office));
    office.wait_for_members(2);
    office.publish_text("Be brief and kind.", &[&office.write_operator_key()]);
    let request = serde_json::json!({"model": "house", "max_tokens": 0, "messages": [{"role": "user", "content": "question"}]});
    assert_eq!(
        office.post_json(crate::harness::CHAT_PATH, &request).status,
        200
    );
    assert_eq!(office.get_json("/status")["node"]["prompt_count"], 0);
    let wait_for_ready_count = |expected_count: usize| {
        wait_until("the view has the number of ready boxes", || {
            Some(office.run_json_command(&["status", "--building"]))
                .filter(|view| view["templates"][0]["cached_count"] == expected_count)
        })
    };
    // Without a grant, every box that responds omits its usage.
    assert_eq!(
        wait_for_ready_count(2)["totals"]["missing_usage_box_count"],
        2
    );
    resident.stop_process(Signal::KILL);
    assert_eq!(
        wait_for_ready_count(1)["totals"]["missing_usage_box_count"],
        1
    );
}
