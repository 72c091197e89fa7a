//! Loss probes and repeated packets, and their limits.

use kvmesh_net::transport::{IdentifySchedule, PathLoad};
use kvmesh_sim::run_simulation;

use super::*;

const PROBE_SCHEDULE: IdentifySchedule = IdentifySchedule {
    duration: Duration::from_secs(6),
    request_count: 0,
    probe_count: 1,
};

fn count_sent_packets(node: &TestNode) -> u64 {
    node.transport.get_traffic().control.sent_packets
}

#[test]
fn copy_count_follows_the_share_of_responses_that_arrive() {
    for (arrival_interval, expected_count) in [(1, 1), (2, 3), (4, 6), (16, 16)] {
        run_simulation(async {
            let (network, client, server) = start_pair(LinkConfig::flat(2));
            let mut response_count = 0;
            network.set_packet_filter(move |packet| {
                response_count += packet.source;
                response_count % arrival_interval == 0
            });
            let identify =
                (client.transport).identify_on_schedule(get_node_address(1), PROBE_SCHEDULE);
            let identification = identify.await.unwrap();
            assert_eq!(identification.id, get_id(1));
            assert_eq!(identification.copy_count, expected_count);
            sleep(SECOND).await;
            let traffic = server.transport.get_traffic().control;
            assert!(
                traffic.sent_bytes <= 3 * traffic.received_bytes,
                "traffic is {traffic:?}"
            );
        });
    }
}

#[test]
fn slow_path_gets_no_copies_however_lossy() {
    run_simulation(async {
        // A probe takes 1 s.
        let config = LinkConfig {
            link_mbps: [0.002; 2],
            ..LinkConfig::flat(2)
        };
        let (network, client, _server) = start_pair(config);
        let mut packet_count = 0;
        network.set_packet_filter(move |_| {
            packet_count += 1;
            packet_count <= 2
        });
        let identify = (client.transport).identify_on_schedule(get_node_address(1), PROBE_SCHEDULE);
        let identification = identify.await.unwrap();
        assert_eq!(identification.path_load, PathLoad::Congested);
        assert_eq!(identification.copy_count, 1);
    });
}

#[test]
fn only_the_first_probes_of_an_address_get_copies() {
    run_simulation(async {
        let (_network, client, server) = start_pair(LinkConfig::flat(2));
        let probe = Bytes::from([&[0x16], &[0; 230][..]].concat());
        for _ in 0..50 {
            (client.platform.socket).send(get_node_address(1), probe.clone());
        }
        sleep(SECOND).await;
        // The budget refills a little while the probes arrive, which admits a thirteenth.
        assert_eq!(count_sent_packets(&server), 13 * 16 + 37);
    });
}

#[test]
fn repeated_request_is_handled_once_and_its_reply_is_repeated() {
    run_simulation(async {
        let (_network, client, server) = start_pair(LinkConfig::flat(2));
        let repetition = client.transport.repeat_packets(get_node_address(1), 4);
        client.call_echo(1, b"").await.unwrap();
        client.transport.send(get_id(1), Service::Status, b"once");
        sleep(SECOND).await;
        assert_eq!(*server.received_payloads.lock(), [&b"once"[..]]);
        assert_eq!([&client, &server].map(count_sent_packets), [8, 4]);

        drop(repetition);
        client.call_echo(1, b"").await.unwrap();
        sleep(SECOND).await;
        assert_eq!([&client, &server].map(count_sent_packets), [9, 5]);
    });
}

#[test]
fn repeated_packet_without_a_key_causes_no_copies() {
    run_simulation(async {
        let (_network, client, server) = start_pair(LinkConfig::flat(2));
        let inner_packets: [&[u8]; 5] = [&[], &[0x13; 200], &[0x14; 200], &[0x18; 9], &[0x16; 42]];
        for inner_packet in inner_packets {
            let packet = [&[0x18, 16], inner_packet].concat();
            (client.platform.socket).send(get_node_address(1), packet.into());
        }
        client.call_echo(1, b"").await.unwrap();
        sleep(SECOND).await;
        assert_eq!(count_sent_packets(&server), 1);
    });
}

#[test]
fn copies_of_replies_to_one_member_are_limited() {
    run_simulation(async {
        let (_network, client, server) = start_pair(LinkConfig::flat(2));
        let _repetition = client
            .transport
            .repeat_packets(get_node_address(1), u8::MAX);
        let mut requests = server.transport.receive_datagrams(Service::Rendezvous);
        tokio::spawn(async move {
            while let Some(request) = requests.recv().await {
                request.responder.unwrap().respond(&[0; 1000]);
            }
        });
        for _ in 0..20 {
            let call = (client.transport).call(get_id(1), Service::Rendezvous, b"", 1, SECOND);
            call.await.unwrap();
            sleep(SECOND / 2).await;
        }
        let sent_bytes = server.transport.get_traffic().control.sent_bytes;
        assert!(
            (200_000..250_000).contains(&sent_bytes),
            "sent_bytes is {sent_bytes}"
        );
    });
}

#[test]
fn box_that_hundreds_join_through_reports_overload_and_sends_no_copies() {
    run_simulation(async {
        let (_network, client, server) = start_pair(LinkConfig::flat(2));
        let address = get_node_address(1);
        for _ in 0..200 {
            client
                .transport
                .identify_peer(address, SECOND)
                .await
                .unwrap();
        }
        for expected_load in [PathLoad::Overloaded, PathLoad::Normal] {
            let identification = client
                .transport
                .identify_on_schedule(address, PROBE_SCHEDULE);
            assert_eq!(identification.await.unwrap().path_load, expected_load);
            sleep(10 * SECOND).await;
        }
        assert_eq!(count_sent_packets(&server), 200 + 1 + 16);
    });
}

#[test]
fn maximized_repetition_gets_twice_as_many_copies_of_the_reply() {
    run_simulation(async {
        let (_network, client, server) = start_pair(LinkConfig::flat(2));
        let repetition = client.transport.repeat_packets(get_node_address(1), 4);
        repetition.maximize_copy_counts();
        client.call_echo(1, b"").await.unwrap();
        sleep(SECOND).await;
        assert_eq!([&client, &server].map(count_sent_packets), [16, 32]);
    });
}

#[test]
fn loss_probes_keep_their_rate_only_on_a_fast_channel() {
    let schedule = IdentifySchedule {
        probe_count: 144,
        ..PROBE_SCHEDULE
    };
    for (mbps, expected_counts) in [(8.0, 140..=144), (0.5, 20..=48)] {
        run_simulation(async {
            let (network, client, _server) = start_pair(LinkConfig {
                link_mbps: [mbps; 2],
                ..LinkConfig::flat(2)
            });
            network.set_packet_filter(|_| false);
            let identify = (client.transport).identify_on_schedule(get_node_address(1), schedule);
            assert_eq!(identify.await, None);
            let probe_count = count_sent_packets(&client);
            assert!(
                expected_counts.contains(&probe_count),
                "probe_count is {probe_count} at {mbps} Mbps"
            );
        });
    }
}
