//! A handshake selects the highest protocol version that both ends speak.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kvmesh_core::identity::{KeyPair, NodeId};
use kvmesh_sim::{LinkConfig, SimNetwork, get_node_address, run_simulation};

use crate::transport::version::VersionRange;
use crate::transport::{PeerDirectory, Transport};

/// Lists every peer at one address.
struct Directory(SocketAddr);

impl PeerDirectory for Directory {
    fn get_credential(&self) -> Bytes {
        Bytes::new()
    }

    fn authorize_peer(&self, _: &NodeId, _: &[u8]) -> bool {
        true
    }

    fn get_address(&self, _: &NodeId) -> Option<SocketAddr> {
        Some(self.0)
    }
}

#[test]
fn handshake_selects_the_highest_common_version_or_fails() {
    for (ranges, expected_version) in [
        ([(2, 2), (2, 5)], Some(2)),
        ([(2, 4), (3, 5)], Some(4)),
        ([(2, 2), (3, 5)], None),
        ([(3, 5), (2, 2)], None),
    ] {
        run_simulation(async move {
            let network = SimNetwork::new(LinkConfig::flat(2));
            let key_pairs = [1, 2].map(|seed| KeyPair::from_seed([seed; 32]));
            let transports = [0, 1].map(|index| {
                let directory = Arc::new(Directory(get_node_address(1 - index)));
                let transport =
                    Transport::start(&network.start_node(index), &key_pairs[index], directory);
                let (min_version, max_version) = ranges[index];
                transport.datagrams.sessions.lock().versions = VersionRange {
                    min_version,
                    max_version,
                };
                transport
            });
            let ids = key_pairs.map(|key_pair| key_pair.public_key());
            let ping = transports[0].time_ping(ids[1], Duration::from_secs(5));
            assert_eq!(ping.await.is_some(), expected_version.is_some());
            for index in [0, 1] {
                let version = transports[index].get_protocol_version(&ids[1 - index]);
                assert_eq!(version, expected_version);
            }
        });
    }
}
