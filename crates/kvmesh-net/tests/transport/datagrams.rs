use kvmesh_net::transport::MAX_DATAGRAM_BYTES;
use kvmesh_sim::{DeliveryFaults, run_simulation};
use rand::{Rng, RngExt};

use super::*;

#[test]
fn handshake_carries_the_first_request_and_response() {
    run_simulation(async {
        let (network, client, server) = start_pair(LinkConfig::flat(2));
        assert_eq!(client.call_echo(1, b"first").await.unwrap(), &b"first"[..]);
        assert_eq!(count_packets(&network).await, 2);
        server.transport.send(get_id(0), Service::Status, &[1; 100]);
        sleep(SECOND).await;
        assert_eq!(network.take_counters().count_packets(), 1);
        assert_eq!(*client.received_payloads.lock(), [&[1; 100][..]]);

        let (client_traffic, server_traffic) = (
            client.transport.get_traffic(),
            server.transport.get_traffic(),
        );
        assert_eq!(client_traffic.control.received_packets, 2);
        assert_eq!(
            client_traffic.control.received_bytes,
            server_traffic.control.sent_bytes
        );
        assert_eq!(client_traffic.block, Default::default());
    });
}

#[test]
fn payloads_up_to_the_limit_survive_a_handshake() {
    for length in (1080..1140).chain(1330..=MAX_DATAGRAM_BYTES) {
        run_simulation(async {
            let (network, client, _server) = start_pair(LinkConfig::flat(2));
            let payload = vec![9; length];
            assert_eq!(client.call_echo(1, &payload).await.unwrap(), payload);
            let result = client.call_echo(1, &[0; MAX_DATAGRAM_BYTES + 1]).await;
            assert!(matches!(result, Err(TransportError::Failed { .. })));
            assert_eq!(network.take_counters().oversized_packets, 0);
        });
    }
}

#[test]
fn simultaneous_handshakes_succeed() {
    run_simulation(async {
        let (network, first, second) = start_pair(LinkConfig::flat(2));
        for _ in 0..2 {
            let (left, right) =
                tokio::join!(biased; first.call_echo(1, b"a"), second.call_echo(0, b"b"));
            assert_eq!([left.unwrap(), right.unwrap()], [&b"a"[..], b"b"]);
            assert_eq!(count_packets(&network).await, 4);
        }
    });
}

#[test]
fn one_attempt_suffices_after_either_side_restarts() {
    run_simulation(async {
        let (network, client, _server) = start_pair(LinkConfig::flat(2));
        client.call_echo(1, b"").await.unwrap();

        network.kill_node(1);
        let server = TestNode::start_in_pair(&network, 1);
        for index in 0..10 {
            client.transport.send(get_id(1), Service::Status, &[index]);
        }
        client.call_echo(1, b"").await.unwrap();
        assert_eq!(
            server.received_payloads.lock().concat(),
            Vec::from_iter(0..10)
        );

        network.kill_node(0);
        let client = TestNode::start_in_pair(&network, 0);
        client.call_echo(1, b"").await.unwrap();
        server.call_echo(0, b"").await.unwrap();
    });
}

#[test]
fn faulty_links_cause_no_duplicate_or_damaged_delivery() {
    for seed in 0..10 {
        run_simulation(async {
            let (network, client, server) = start_pair(LinkConfig {
                seed,
                ..LinkConfig::flat(2)
            });
            degrade_links(&network, 0.15, 0.1);
            let max_delay = SECOND / 10;
            network.set_delivery_faults(DeliveryFaults {
                duplicate_share: 0.3,
                reorder_share: 0.3,
                max_delay,
            });
            for index in 0..100 {
                let payload = [index; 200];
                client.transport.send(get_id(1), Service::Status, &payload);
                let response =
                    server
                        .transport
                        .call(get_id(0), Service::Status, &payload, 20, 5 * SECOND);
                assert_eq!(response.await.unwrap(), &payload[..]);
            }
            let payloads = server.received_payloads.lock();
            assert!(payloads.len() > 50, "{} payloads arrived", payloads.len());
            assert_eq!(BTreeSet::from_iter(payloads.iter()).len(), payloads.len());
            assert!(
                payloads
                    .iter()
                    .all(|payload| *payload == [payload[0]; 200][..])
            );
        });
    }
}

#[test]
fn replayed_packets_are_not_delivered_again() {
    run_simulation(async {
        let (network, client, server) = start_pair(LinkConfig::flat(2));
        let packets = record_packets(&network);
        for index in 0..3 {
            client.transport.send(get_id(1), Service::Status, &[index]);
            sleep(SECOND).await;
        }
        // Restarts of the sender displace the recorded session.
        for _ in 0..3 {
            network.kill_node(0);
            TestNode::start_in_pair(&network, 0)
                .call_echo(1, b"")
                .await
                .unwrap();
        }
        network.kill_node(0);
        let socket = network.start_node(0).socket;
        for (_, payload) in packets.lock().clone() {
            socket.send(get_node_address(1), payload);
        }
        sleep(SECOND).await;
        assert_eq!(server.received_payloads.lock().concat(), [0, 1, 2]);
    });
}

#[test]
fn unreachable_peer_costs_one_packet_per_attempt() {
    run_simulation(async {
        let (network, client, _server) = start_pair(LinkConfig::flat(2));
        network.kill_node(1);
        let result = client
            .transport
            .call(get_id(1), Service::Status, b"", 3, 3 * SECOND)
            .await;
        assert!(matches!(result, Err(TransportError::Timeout { .. })));
        assert_eq!(count_packets(&network).await, 3);
    });
}

#[test]
fn unlisted_members_authenticate_with_credentials() {
    for service in [None, Some(Service::Texts)] {
        run_simulation(async {
            let network = SimNetwork::new(LinkConfig::flat(2));
            let [client, _server] =
                [0, 1].map(|node| TestNode::start(&network, node, &[], CREDENTIAL));
            assert_eq!(
                client
                    .transport
                    .identify_peer(get_node_address(1), SECOND)
                    .await,
                Some(get_id(1))
            );
            match service {
                None => assert_eq!(client.call_echo(1, b"join").await.unwrap(), &b"join"[..]),
                Some(service) => client.fetch_slices(1, service, 1).await.unwrap(),
            }
        });
    }
}

#[test]
fn non_member_gets_no_data_in_either_direction() {
    run_simulation(async {
        let network = SimNetwork::new(LinkConfig::flat(2));
        let member = TestNode::start(&network, 0, &[0], CREDENTIAL);
        let non_member = TestNode::start(&network, 1, &[0, 1], b"invalid");
        assert!(non_member.call_echo(0, b"").await.is_err());
        assert_eq!(member.transport.get_traffic().control.sent_packets, 0);
        for service in [Service::Blocks, Service::Texts] {
            assert!(non_member.fetch_slices(0, service, 1).await.is_err());
        }
        assert!(member.upload_results.lock().is_empty());

        member
            .transport
            .identify_peer(get_node_address(1), SECOND)
            .await
            .unwrap();
        member.transport.send(get_id(1), Service::Status, b"secret");
        assert!(member.fetch_slices(1, Service::Texts, 1).await.is_err());
        assert!(non_member.received_payloads.lock().is_empty());
        assert!(non_member.upload_results.lock().is_empty());
    });
}

#[test]
fn revoked_peer_loses_its_session_and_connections() {
    run_simulation(async {
        let (_network, client, server) = start_pair(LinkConfig::flat(2));
        client.call_echo(1, b"").await.unwrap();
        client.fetch_slices(1, Service::Blocks, 1).await.unwrap();
        server.directory.revoked.lock().insert(get_id(0));
        server.transport.disconnect_peer(&get_id(0));
        assert!(client.call_echo(1, b"").await.is_err());
        assert!(client.fetch_slices(1, Service::Blocks, 1).await.is_err());
    });
}

#[test]
fn malformed_packets_do_not_disturb_members() {
    run_simulation(async {
        let (network, client, server) = start_pair(LinkConfig::flat(3));
        let packets = record_packets(&network);
        client.call_echo(1, b"").await.unwrap();
        client.fetch_slices(1, Service::Blocks, 1).await.unwrap();
        let valid_packets = packets.lock().clone();
        let sender = network.start_node(2);
        let mut rng = sender.fork_rng();
        for round in 0..4000 {
            let mut payload = valid_packets[round % valid_packets.len()].1.to_vec();
            match round % 3 {
                0 => payload.truncate(rng.random_range(0..payload.len())),
                1 => rng.fill_bytes(&mut payload[1..]),
                _ => payload[0] = rng.random_range(0x0e..0x1a),
            }
            sender
                .socket
                .send(get_node_address(round / 3 % 2), payload.into());
            sleep(SECOND / 200).await;
        }
        assert!(server.received_payloads.lock().is_empty());
        client.call_echo(1, b"").await.unwrap();
        client.fetch_slices(1, Service::Blocks, 1).await.unwrap();
    });
}

/// Such requests first omit the credential. A power cut can cost the receiver the sender's record.
#[test]
fn summary_request_reaches_a_peer_that_does_not_list_its_sender() {
    run_simulation(async {
        let network = SimNetwork::new(LinkConfig::flat(2));
        let sender = TestNode::start_in_pair(&network, 0);
        let receiver = TestNode::start(&network, 1, &[1], CREDENTIAL);
        let mut requests = receiver.transport.receive_datagrams(Service::Summaries);
        let call = (sender.transport).call(get_id(1), Service::Summaries, b"delta", 3, 3 * SECOND);
        assert!(call.await.is_err(), "nothing responds");
        assert_eq!(requests.try_recv().unwrap().payload, &b"delta"[..]);
    });
}

#[test]
fn idle_session_expires_at_no_cost_in_packets() {
    run_simulation(async {
        let network = SimNetwork::new(LinkConfig::flat(3));
        let nodes = [0, 1, 2].map(|node| TestNode::start(&network, node, &[0, 1, 2], CREDENTIAL));
        nodes[0].call_echo(1, b"first").await.unwrap();
        sleep(3 * 86_400 * SECOND).await;
        nodes[2].call_echo(1, b"new peer").await.unwrap();
        assert!(!nodes[1].transport.has_session(&get_id(0)));
        count_packets(&network).await;
        assert_eq!(nodes[0].call_echo(1, b"again").await.unwrap(), "again");
        assert_eq!(count_packets(&network).await, 2);
    });
}

#[test]
fn replayed_handshake_is_not_delivered_after_a_restart() {
    run_simulation(async {
        let (network, client, _server) = start_pair(LinkConfig::flat(2));
        let packets = record_packets(&network);
        client.transport.send(get_id(1), Service::Status, &[1]);
        sleep(SECOND).await;
        network.kill_node(0);
        network.kill_node(1);
        let server = TestNode::start_in_pair(&network, 1);
        let socket = network.start_node(0).socket;
        let handshake = packets.lock()[0].1.clone();
        socket.send(get_node_address(1), handshake);
        sleep(SECOND).await;
        assert!(
            server.received_payloads.lock().is_empty(),
            "the message is delivered again"
        );
    });
}

/// Box 0 sends a message from each of `epoch_count` processes. Box 1 loses power `delay` after the
/// last, and then gets all their initiations again. Returns the number of messages that it delivers.
async fn count_replayed_messages(epoch_count: usize, delay: std::time::Duration) -> usize {
    let (network, _client, server) = start_pair(LinkConfig::flat(2));
    let mut handshakes = Vec::new();
    for _ in 0..epoch_count {
        let packets = record_packets(&network);
        let client = TestNode::start_in_pair(&network, 0);
        client.transport.send(get_id(1), Service::Status, &[1]);
        sleep(SECOND / 10).await;
        handshakes.push(packets.lock()[0].1.clone());
    }
    assert_eq!(server.received_payloads.lock().len(), epoch_count);
    sleep(delay).await;
    network.power_off_node(1);
    let server = TestNode::start_in_pair(&network, 1);
    let socket = network.start_node(0).socket;
    for handshake in handshakes {
        socket.send(get_node_address(1), handshake);
        sleep(SECOND).await;
    }
    server.received_payloads.lock().len()
}

#[test]
fn handshakes_of_many_epochs_are_not_delivered_after_a_power_cut() {
    assert_eq!(run_simulation(count_replayed_messages(8, 2 * SECOND)), 0);
}

#[test]
fn handshake_just_before_a_crash_is_not_delivered_again() {
    let message_count = run_simulation(count_replayed_messages(2, SECOND / 10));
    assert_eq!(message_count, 0, "the message is delivered again");
}

#[test]
fn initiation_carries_only_an_idempotent_request() {
    for (payload, expected_packet_count) in [(b"get", 2), (b"put", 4)] {
        run_simulation(async {
            let (network, client, _server) = start_pair(LinkConfig::flat(2));
            (client.transport).set_idempotence_check(Service::Status, |payload| payload == b"get");
            // The second call is repeated after the server has reported an unknown session.
            for extra_packet_count in [0, 2] {
                assert_eq!(client.call_echo(1, payload).await.unwrap(), &payload[..]);
                let packet_count = count_packets(&network).await;
                assert_eq!(packet_count, expected_packet_count + extra_packet_count);
                TestNode::start_in_pair(&network, 1);
            }
        });
    }
}
