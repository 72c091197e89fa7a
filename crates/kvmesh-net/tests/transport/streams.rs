use kvmesh_sim::run_simulation;
use tokio::time::{Instant, timeout};

use super::*;

const SERVICES: [Service; 2] = [Service::Blocks, Service::Texts];

#[test]
fn transfer_uses_most_of_an_idle_link() {
    for (mbps, loss) in [(2.0, 0.0), (8.0, 0.0), (2.0, 0.02), (8.0, 0.02)] {
        run_simulation(async {
            let config = LinkConfig {
                link_mbps: [mbps; 2],
                loss,
                ..LinkConfig::flat(2)
            };
            let (network, client, _server) = start_pair(config);
            let start = Instant::now();
            client.fetch_slices(1, Service::Blocks, 16).await.unwrap();
            let elapsed = start.elapsed();
            let share = (16 * SLICE_BYTES * 8) as f64 / elapsed.as_secs_f64() / (mbps * 1e6);
            let packet_count = count_packets(&network).await;
            println!(
                "{mbps} Mbps, loss {loss}: {elapsed:?}, share {share:.3}, {packet_count} packets"
            );
            assert!(
                share >= if loss == 0.0 { 0.8 } else { 0.75 },
                "share {share}"
            );
            assert_eq!(client.transport.get_traffic().control, Default::default());
        });
    }
}

#[test]
fn short_exchanges_reuse_the_connection() {
    for service in SERVICES {
        run_simulation(async {
            let (network, client, _server) = start_pair(LinkConfig::flat(2));
            let mut packet_counts = Vec::new();
            for _ in 0..3 {
                client.fetch_slices(1, service, 0).await.unwrap();
                packet_counts.push(count_packets(&network).await);
            }
            println!("{service:?}: {packet_counts:?} packets");
            assert!(
                packet_counts[0] <= 18 && packet_counts[2] <= 8,
                "{packet_counts:?}"
            );
        });
    }
}

#[test]
fn idle_connections_expire_without_a_packet() {
    run_simulation(async {
        let (network, client, _server) = start_pair(LinkConfig::flat(2));
        client.fetch_slices(1, Service::Blocks, 0).await.unwrap();
        let handshake_packet_count = count_packets(&network).await;
        sleep(3600 * SECOND).await;
        assert_eq!(count_packets(&network).await, 0);
        client.fetch_slices(1, Service::Blocks, 0).await.unwrap();
        let packet_count = count_packets(&network).await;
        assert!(packet_count.abs_diff(handshake_packet_count) <= 1);
    });
}

#[test]
fn concurrent_transfers_survive_loss_and_corruption() {
    for (seed, service) in (0..10).zip(SERVICES.into_iter().cycle()) {
        run_simulation(async {
            let (network, first, second) = start_pair(LinkConfig {
                seed,
                ..LinkConfig::flat(2)
            });
            degrade_links(&network, 0.05, 0.03);
            let fetch =
                async |node: &TestNode, peer| node.fetch_slices(peer, service, 4).await.unwrap();
            tokio::join!(biased; fetch(&first, 1), fetch(&first, 1), fetch(&second, 0));
        });
    }
}

#[test]
fn first_stream_succeeds_after_either_side_restarts() {
    for service in SERVICES {
        run_simulation(async {
            let (network, mut client, _server) = start_pair(LinkConfig::flat(2));
            client.fetch_slices(1, service, 1).await.unwrap();
            for node in [1, 1, 0, 0, 0, 1] {
                network.kill_node(node);
                sleep(SECOND).await;
                let restarted_node = TestNode::start_in_pair(&network, node);
                if node == 0 {
                    client = restarted_node;
                }
                let start = Instant::now();
                client.fetch_slices(1, service, 1).await.unwrap();
                assert!(start.elapsed() < SECOND / 5, "{:?}", start.elapsed());
            }
        });
    }
}

#[test]
fn dropped_stream_stops_the_sender() {
    // With two slices, the sender is in `finish` when the stream is dropped.
    for slice_count in [2, 100] {
        run_simulation(async {
            let (_network, client, server) = start_pair(LinkConfig::flat(2));
            let mut stream = client
                .request_slices(1, Service::Blocks, slice_count)
                .await
                .unwrap();
            stream.read_frame(SLICE_BYTES, SECOND).await.unwrap();
            let bytes_before = client.transport.get_traffic().block.received_bytes;
            drop(stream);
            sleep(SECOND).await;
            let late_bytes = client.transport.get_traffic().block.received_bytes - bytes_before;
            println!("{late_bytes} bytes arrived after the cancellation");
            assert!(late_bytes < 30_000, "{late_bytes} bytes");
            assert_eq!(server.upload_results.lock().len(), 1);
        });
    }
}

#[test]
fn partition_times_out_both_sides_and_heals() {
    run_simulation(async {
        let (network, client, server) = start_pair(LinkConfig::flat(2));
        let mut stream = client
            .request_slices(1, Service::Blocks, 100)
            .await
            .unwrap();
        stream.read_frame(SLICE_BYTES, SECOND).await.unwrap();
        network.apply_fault(&LinkFault::Partition(vec![1]));
        let start = Instant::now();
        // Each cancelled read counts towards the stall timeout.
        let result = loop {
            if let Ok(result) = timeout(SECOND / 10, stream.read_frame(SLICE_BYTES, SECOND)).await {
                break result;
            }
        };
        assert!(matches!(result, Err(TransportError::Timeout { .. })));
        assert!(
            (SECOND..SECOND * 11 / 10).contains(&start.elapsed()),
            "{:?}",
            start.elapsed()
        );
        sleep(150 * SECOND).await;
        assert!(matches!(
            server.upload_results.lock()[..],
            [Err(TransportError::Timeout { .. })]
        ));
        network.apply_fault(&LinkFault::Heal);
        sleep(10 * SECOND).await;
        client.fetch_slices(1, Service::Blocks, 1).await.unwrap();
    });
}

#[test]
fn cancelled_reads_lose_no_data_and_oversized_frames_fail() {
    run_simulation(async {
        let (_network, client, _server) = start_pair(LinkConfig::flat(2));
        let mut stream = client.request_slices(1, Service::Blocks, 2).await.unwrap();
        let frame = loop {
            if let Ok(result) = timeout(SECOND / 300, stream.read_frame(SLICE_BYTES, SECOND)).await
            {
                break result.unwrap();
            }
        };
        assert!(frame == Some(create_slice(0)));
        let error = stream
            .read_frame(SLICE_BYTES - 1, SECOND)
            .await
            .unwrap_err();
        assert!(error.to_string().contains("exceeds max_bytes"), "{error}");
    });
}

#[test]
fn connection_to_a_different_identity_fails() {
    run_simulation(async {
        let network = SimNetwork::new(LinkConfig::flat(2));
        let _server = TestNode::start_in_pair(&network, 1);
        let members = vec![(get_id(2), get_node_address(1))];
        let directory = Arc::new(Directory {
            members,
            credential: CREDENTIAL,
            revoked: Mutex::default(),
        });
        let transport = Transport::start(&network.start_node(0), &get_key_pair(0), directory);
        let result = transport
            .open_stream(get_id(2), Service::Blocks, SECOND)
            .await;
        assert!(matches!(result, Err(TransportError::Failed { .. })));
    });
}

#[test]
fn evicted_connections_reconnect() {
    run_simulation(async {
        let members = Vec::from_iter(0..80);
        let network = SimNetwork::new(LinkConfig::flat(members.len()));
        let nodes = Vec::from_iter(
            members
                .iter()
                .map(|&node| TestNode::start(&network, node, &members, CREDENTIAL)),
        );
        let mut received_bytes = Vec::new();
        for _ in 0..2 {
            for node in &nodes[1..] {
                node.fetch_slices(0, Service::Texts, 0).await.unwrap();
            }
            received_bytes.push(nodes[1].transport.get_traffic().control.received_bytes);
        }
        // Only a second handshake makes the second round as large as the first.
        assert!(
            received_bytes[1] > received_bytes[0] * 3 / 2,
            "{received_bytes:?}"
        );
    });
}

#[test]
fn packet_times_and_sizes_repeat_for_a_seed() {
    let record_trace = |seed| {
        run_simulation(async {
            let (network, client, _server) = start_pair(LinkConfig {
                seed,
                loss: 0.05,
                ..LinkConfig::flat(2)
            });
            let trace = Arc::new(Mutex::new(Vec::new()));
            let (recorded_trace, start) = (trace.clone(), Instant::now());
            network.set_packet_filter(move |packet| {
                recorded_trace
                    .lock()
                    .push((start.elapsed(), packet.source, packet.payload.len()));
                true
            });
            for service in SERVICES.repeat(3) {
                let _ = client.call_echo(1, b"").await;
                client.fetch_slices(1, service, 4).await.unwrap();
                network.kill_node(1);
                sleep(2 * SECOND).await;
                TestNode::start_in_pair(&network, 1);
            }
            trace.lock().clone()
        })
    };
    assert!(record_trace(1) == record_trace(1));
    assert!(record_trace(1) != record_trace(2));
}

#[test]
#[ignore = "takes 25 s"]
fn transfers_across_the_building_rarely_stall() {
    const NODE_COUNT: usize = 250;
    const TRANSFER_COUNT: usize = 2500;
    run_simulation(async {
        let network = SimNetwork::new(LinkConfig::building(NODE_COUNT));
        let members = Vec::from_iter(0..NODE_COUNT);
        let start_node = |&node| TestNode::start(&network, node, &members, CREDENTIAL);
        let nodes = Vec::from_iter(members.iter().map(start_node));
        let mut failure_count = 0;
        for index in 0..TRANSFER_COUNT {
            let client = index % NODE_COUNT;
            let server = (client + 1 + (index * 7919 / NODE_COUNT + index * 31) % (NODE_COUNT - 1))
                % NODE_COUNT;
            let transfer = async {
                let mut stream = nodes[client]
                    .request_slices(server, Service::Blocks, 8)
                    .await?;
                for _ in 0..8 {
                    stream.read_frame(SLICE_BYTES, SECOND).await?;
                }
                Ok::<_, TransportError>(())
            };
            failure_count += usize::from(transfer.await.is_err());
            sleep(30 * SECOND).await;
        }
        let packet_count = count_packets(&network).await;
        println!("{failure_count} of {TRANSFER_COUNT} transfers failed, {packet_count} packets");
        assert!(failure_count < TRANSFER_COUNT / 40);
    });
}

/// Prints the goodput of one block transfer at a time, by the airtime of its path.
#[test]
#[ignore = "a benchmark"]
fn measure_goodput_by_path_airtime() {
    const NODE_COUNT: usize = 600;
    const SLICE_COUNT: u8 = 24;
    const AIRTIME_LIMITS_MS: [f64; 8] = [2.0, 3.0, 6.5, 10.0, 16.0, 24.0, 32.0, 64.0];
    run_simulation(async {
        let config = LinkConfig::building(NODE_COUNT);
        let mut model = kvmesh_sim::link::LinkModel::new(&config);
        let network = SimNetwork::new(config);
        let members = Vec::from_iter(0..NODE_COUNT);
        let start_node = |&node| TestNode::start(&network, node, &members, CREDENTIAL);
        let nodes = Vec::from_iter(members.iter().map(start_node));
        let mut lower_ms = 0.0;
        for upper_ms in AIRTIME_LIMITS_MS {
            let (mut received_bytes, mut time_s, mut failure_count) = (0, 0.0, 0);
            for client in (0..NODE_COUNT).step_by(7) {
                let is_in_range = |server: &usize| {
                    let airtime = model.compute_path_airtime(*server, client).unwrap();
                    *server != client
                        && (lower_ms..upper_ms).contains(&(airtime.as_secs_f64() * 1e3))
                };
                let mut servers = (0..NODE_COUNT).map(|index| (client + index * 277) % NODE_COUNT);
                let Some(server) = servers.find(is_in_range) else {
                    continue;
                };
                let started_at = tokio::time::Instant::now();
                let transfer = async {
                    let mut stream = nodes[client]
                        .request_slices(server, Service::Blocks, SLICE_COUNT)
                        .await?;
                    for _ in 0..SLICE_COUNT {
                        stream.read_frame(SLICE_BYTES, SECOND).await?;
                        received_bytes += SLICE_BYTES;
                    }
                    Ok::<_, TransportError>(())
                };
                failure_count += usize::from(transfer.await.is_err());
                time_s += started_at.elapsed().as_secs_f64();
                sleep(30 * SECOND).await;
            }
            let counters = network.take_counters();
            let airtime: Duration = counters.airtime.iter().sum();
            let token_count = received_bytes as f64 / 4096.0;
            println!(
                "path of {lower_ms} to {upper_ms} ms: {:.1} tokens/s, {:.1} ms of airtime per token, {failure_count} failures",
                token_count / time_s,
                airtime.as_secs_f64() * 1e3 / token_count
            );
            assert!(failure_count < 20);
            lower_ms = upper_ms;
        }
    });
}

#[test]
fn read_without_timeout_sends_no_probes_and_next_call_completes_a_cancelled_write() {
    run_simulation(async {
        let (network, client, server) = start_pair(LinkConfig::flat(2));
        let mut streams = server.transport.accept_streams(Service::Extension);
        let mut client_stream = client
            .request_slices(1, Service::Extension, 0)
            .await
            .unwrap();
        let mut server_stream = streams.recv().await.unwrap();
        assert_eq!(server_stream.peer(), get_id(0));
        server_stream.read_frame(1, Duration::MAX).await.unwrap();
        count_packets(&network).await;
        let read = server_stream.read_frame(1, Duration::MAX);
        assert!(timeout(60 * SECOND, read).await.is_err());
        assert_eq!(count_packets(&network).await, 0);

        let write = server_stream.write_frame(create_slice(1));
        assert!(timeout(SECOND / 1000, write).await.is_err());
        client_stream.write_frame(Bytes::new()).await.unwrap();
        let frame = server_stream.read_frame(0, Duration::MAX).await.unwrap();
        assert_eq!(frame, Some(Bytes::new()));
        server_stream.finish().await.unwrap();
        let frame = client_stream.read_frame(SLICE_BYTES, SECOND).await.unwrap();
        assert!(frame == Some(create_slice(1)));
        drop(client_stream);
        assert!(server_stream.read_frame(0, Duration::MAX).await.is_err());
    });
}
