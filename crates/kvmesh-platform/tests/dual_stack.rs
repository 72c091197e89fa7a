//! IPv4 peers of a socket that also accepts IPv6.

use std::future::poll_fn;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use kvmesh_platform::os::{OsConfig, create_platform};

#[tokio::test]
async fn ipv4_mapped_addresses_are_reachable_and_never_reported() {
    let directory = tempfile::tempdir().unwrap();
    let addresses = ["127.0.0.1:0", "[::ffff:127.0.0.1]:0"].into_iter();
    // A kernel without IPv6 leaves the first socket, which sends to itself.
    let sockets: Vec<_> = (addresses.filter_map(|address| {
        let config = OsConfig {
            data_directory: directory.path().to_owned(),
            listen_address: address.parse().unwrap(),
            relay_port: None,
            trace_file: None,
        };
        Some(create_platform(config).ok()?.socket)
    }))
    .collect();
    let sender = &sockets[0];
    for receiver in &sockets {
        let port = receiver.local_address().port();
        let destination = SocketAddr::from((Ipv4Addr::LOCALHOST.to_ipv6_mapped(), port));
        sender.send(destination, "payload".into());
        let receive = poll_fn(|context| receiver.poll_receive(context));
        let result = tokio::time::timeout(Duration::from_secs(30), receive).await;
        assert_eq!(result.unwrap().unwrap().0, sender.local_address());
    }
}

#[tokio::test]
async fn wildcard_socket_reports_the_source_of_its_route() {
    let directory = tempfile::tempdir().unwrap();
    let config = OsConfig {
        data_directory: directory.path().to_owned(),
        listen_address: (Ipv4Addr::UNSPECIFIED, 0).into(),
        relay_port: None,
        trace_file: None,
    };
    let socket = create_platform(config).unwrap().socket;
    let port = socket.local_address().port();
    let source_ip = socket.find_source_ip((Ipv4Addr::LOCALHOST.to_ipv6_mapped(), port).into());
    assert_eq!(source_ip, Some(Ipv4Addr::LOCALHOST.into()));
}
