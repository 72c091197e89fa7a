//! A member sends arbitrary chunks and requests to a box that obtains a rollout's file.

use std::time::Duration;

use arbitrary::Unstructured;
use bytes::Bytes;
use kvmesh_core::codec::encode;
use kvmesh_net::transport::Service;
use kvmesh_node::distribution::FileState;
use kvmesh_node::distribution::chunk::{CHUNK_BYTES, ChunkEncoder, verify_chunk};
use tokio::time::timeout;

use crate::simulated_mesh::{SimulatedBox, run_on_network, sleep_seconds, start_mesh};

const TIMEOUT: Duration = Duration::from_secs(1);
const MAX_ACTION_COUNT: usize = 8;

/// An action is its kind, an offset, an 8-bit length and a payload.
pub fn check_file_traffic(input: &[u8]) {
    let content = Vec::from_iter((0..2 * CHUNK_BYTES + 100).map(|offset| (offset % 251) as u8));
    let encoder = ChunkEncoder::new(&content[..], content.len() as u64).unwrap();
    let id = encoder.get_file_id();
    run_on_network(2, async |network| {
        let receiver = SimulatedBox::start(network.start_node(0), 0).await;
        let mesh = start_mesh(&network.start_node(1), 1).await;
        let (files, peer) = (receiver.node.files(), receiver.mesh.local_id());
        let transport = mesh.transport();
        let mut queries = transport.receive_datagrams(Service::Files);
        let mut streams = transport.accept_streams(Service::Files);
        sleep_seconds(5).await;
        files.set_required_files([(id, 1.0)].into());
        let mut input = Unstructured::new(input);
        for _ in 0..MAX_ACTION_COUNT {
            let (kind, offset, length): (u8, u8, u8) = input.arbitrary().unwrap_or_default();
            let payload = input.bytes(input.len().min(length.into())).unwrap();
            let (offset, message) = (usize::from(offset), [&id.hash.0, payload].concat());
            match kind % 4 {
                0 => transport.send(peer, Service::Files, &message),
                1 => {
                    let request = [&[offset as u8 % 3], &message[..]].concat();
                    if let Ok(mut stream) =
                        transport.open_stream(peer, Service::Files, TIMEOUT).await
                        && stream.write_frame(request.into()).await.is_ok()
                    {
                        while let Ok(Some(_)) = stream.read_frame(1 << 20, TIMEOUT).await {}
                    }
                }
                // Offers the next chunk, with `payload` in place of some of its bytes.
                2 => {
                    let index = files.get_status(&id).unwrap().verified_bytes / CHUNK_BYTES as u64;
                    let original = encoder.encode_chunk(&content, index).unwrap();
                    let mut chunk = original.to_vec();
                    let end = chunk.len().min(offset + payload.len());
                    chunk.splice(offset.min(end)..end, payload.iter().copied());
                    let chunk = Bytes::from(chunk);
                    assert_eq!(
                        verify_chunk(&id, index, chunk.clone()).is_some(),
                        chunk == original
                    );
                    transport.send(peer, Service::Files, &encode(&(id.hash, u64::MAX)));
                    while let Ok(Some(query)) = timeout(TIMEOUT, queries.recv()).await {
                        if let Some(responder) = query.responder {
                            responder.respond(&encode(&u64::MAX));
                        }
                    }
                    if let Ok(Some(mut stream)) = timeout(TIMEOUT, streams.recv()).await {
                        _ = stream.write_frame(Bytes::from_static(&[1])).await;
                        _ = stream.write_frame(chunk).await;
                        _ = stream.finish().await;
                    }
                }
                _ => {
                    _ = files
                        .add_chunk(id.hash, offset as u64, payload.to_vec().into())
                        .await
                }
            }
            sleep_seconds(1).await;
        }
        files.add_content(&content).await.unwrap();
        sleep_seconds(60).await;
        assert_eq!(files.get_status(&id).unwrap().state, FileState::Complete);
        assert!(network.get_disk(0).get_file(&id.get_path()).unwrap() == content);
    });
}
