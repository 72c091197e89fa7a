//! The receiver's rate limits, at their stated values.

use kvmesh_sim::run_simulation;

use super::*;

/// The sender's own limit is the same, so it restarts before it reaches that.
const MESSAGES_PER_START: usize = 500;
const MESSAGE_INTERVAL: Duration = Duration::from_millis(1);

async fn send_messages(network: &SimNetwork, service: Service, message_count: usize) {
    for start_index in (0..message_count).step_by(MESSAGES_PER_START) {
        let sender = TestNode::start_in_pair(network, 0);
        sender.call_echo(1, b"").await.unwrap();
        for _ in start_index..message_count.min(start_index + MESSAGES_PER_START) {
            sender.transport.send(get_id(1), service, b"");
            sleep(MESSAGE_INTERVAL).await;
        }
        sleep(50 * MESSAGE_INTERVAL).await;
    }
}

#[test]
fn service_gets_its_burst_and_then_its_rate() {
    for (service, burst, refill_per_s) in [
        (Service::Records, 6000, 10),
        (Service::Summaries, 2000, 5),
        (Service::Rendezvous, 1000, 2),
    ] {
        run_simulation(async {
            let (network, _, receiver) = start_pair(LinkConfig::flat(2));
            let mut datagrams = receiver.transport.receive_datagrams(service);
            let received_count = Arc::new(Mutex::new(0));
            let task_count = received_count.clone();
            tokio::spawn(async move {
                while datagrams.recv().await.is_some() {
                    *task_count.lock() += 1;
                }
            });
            send_messages(&network, service, burst).await;
            assert_eq!(*received_count.lock(), burst, "{service:?}");
            sleep(100 * SECOND).await;
            send_messages(&network, service, 1500).await;
            let refill_count = *received_count.lock() - burst;
            let expected = refill_per_s as f64 * network.get_elapsed_time().as_secs_f64();
            assert!(
                (refill_count as f64 - expected).abs() < 3.0,
                "{service:?}: {refill_count}, expected {expected}"
            );
        });
    }
}

#[test]
fn stream_past_the_limit_of_a_connection_waits() {
    run_simulation(async {
        let (_network, client, _server) = start_pair(LinkConfig::flat(2));
        let open_stream = || {
            client
                .transport
                .open_stream(get_id(1), Service::Extension, SECOND)
        };
        let mut streams = Vec::new();
        for _ in 0..32 {
            streams.push(open_stream().await.unwrap());
        }
        assert!(matches!(
            open_stream().await,
            Err(TransportError::Timeout { .. })
        ));
    });
}
