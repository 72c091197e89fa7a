//! An enrolled member sends arbitrary packets, messages, frames and records to one box.

use std::time::Duration;

use arbitrary::{Result, Unstructured};
use bytes::Bytes;
use kvmesh_net::mesh::{MemberTopic, Mesh, Urgency};
use kvmesh_net::transport::Service;
use kvmesh_platform::Platform;
use kvmesh_sim::get_node_address;

use crate::simulated_mesh::{
    SimulatedBox, create_key_pair, create_text, run_on_network, sleep_seconds, start_mesh,
};

const SERVICES: [Service; 11] = [
    Service::Records,
    Service::Join,
    Service::Neighbors,
    Service::Summaries,
    Service::Blocks,
    Service::Rendezvous,
    Service::Texts,
    Service::Status,
    Service::Extension,
    Service::Log,
    Service::Gateway,
];
const TIMEOUT: Duration = Duration::from_secs(1);
const MAX_ACTION_COUNT: usize = 64;

pub fn check_member_traffic(input: &[u8]) {
    run_on_network(2, async |network| {
        let receiver = SimulatedBox::start(network.start_node(0), 0).await;
        let platform = network.start_node(1);
        let mesh = start_mesh(&platform, 1).await;
        let text = create_text("garden", 40);
        receiver.check_answer(&text).await;
        sleep_seconds(5).await;
        // Other messages can name this key and these IDs, which a fuzzer would not guess.
        let blocks = receiver.node.store().list_blocks();
        let identifiers = [
            blocks[0].id.key.0,
            receiver.mesh.local_id().0,
            mesh.local_id().0,
        ];
        let mut input = Unstructured::new(input);
        for _ in 0..MAX_ACTION_COUNT {
            if input.is_empty()
                || send_traffic(&platform, &mesh, &identifiers, &mut input)
                    .await
                    .is_err()
            {
                break;
            }
        }
        sleep_seconds(60).await;
        receiver.check_answer(&text).await;
        receiver.check_status_pages().await;
    });
}

/// An action is its kind, its service, a 16-bit length and a payload.
async fn send_traffic(
    platform: &Platform,
    mesh: &Mesh,
    identifiers: &[[u8; 32]],
    input: &mut Unstructured<'_>,
) -> Result<()> {
    let (kind, selector, length): (u8, u8, u16) = input.arbitrary()?;
    let payload = expand_identifiers(input.bytes(input.len().min(length.into()))?, identifiers);
    let (transport, peer) = (mesh.transport(), create_key_pair(0).public_key());
    let service = SERVICES[usize::from(selector) % SERVICES.len()];
    match kind % 6 {
        0 => platform.socket.send(get_node_address(0), payload),
        1 => transport.send(peer, service, &payload),
        2 => drop(transport.call(peer, service, &payload, 1, TIMEOUT).await),
        3 => {
            if let Ok(mut stream) = transport.open_stream(peer, service, TIMEOUT).await
                && stream.write_frame(payload).await.is_ok()
            {
                while let Ok(Some(_)) = stream.read_frame(1 << 20, TIMEOUT).await {}
            }
        }
        4 => {
            let topics = [
                MemberTopic::DigestList,
                MemberTopic::TemplateAdvertisement,
                MemberTopic::Evidence,
                MemberTopic::Rollout,
            ];
            let (topic, slot) = (topics[usize::from(selector % 4)], selector / 4);
            let _ = mesh.publish_record(topic, slot.into(), payload, Urgency::Immediate);
        }
        _ => sleep_seconds(selector.into()).await,
    }
    Ok(())
}

/// Replaces the byte `0xe0 + index` with `identifiers[index]`.
fn expand_identifiers(payload: &[u8], identifiers: &[[u8; 32]]) -> Bytes {
    let expand_byte = |byte: &u8| {
        let identifier = identifiers.get(usize::from(byte.wrapping_sub(0xe0)));
        identifier.map_or_else(|| vec![*byte], |identifier| identifier.to_vec())
    };
    payload.iter().flat_map(expand_byte).collect()
}
