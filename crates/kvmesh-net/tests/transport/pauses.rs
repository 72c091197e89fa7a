//! What happens to the packets that queue up while a process is paused.

use kvmesh_sim::run_simulation;

use super::*;

const QUEUED_REQUEST_COUNT: u64 = 150;

#[test]
fn requests_that_queued_up_during_a_long_pause_get_no_response() {
    run_simulation(async {
        let (network, client, _server) = start_pair(LinkConfig::flat(2));
        client.call_echo(1, b"before").await.unwrap();
        network.pause_node(1);
        for _ in 0..QUEUED_REQUEST_COUNT {
            client.call_echo(1, b"stale").await.unwrap_err();
        }
        network.take_counters();
        network.resume_node(1);
        assert_eq!(count_packets(&network).await, 0);
        assert_eq!(client.call_echo(1, b"after").await.unwrap(), &b"after"[..]);
    });
}

#[test]
fn short_pause_discards_nothing_however_long_the_socket_was_idle() {
    run_simulation(async {
        let (network, client, server) = start_pair(LinkConfig::flat(2));
        client.call_echo(1, b"before").await.unwrap();
        for idle_ms in (0..12_000).step_by(400) {
            sleep(Duration::from_millis(idle_ms)).await;
            network.pause_node(1);
            client.transport.send(get_id(1), Service::Status, b"queued");
            sleep(Duration::from_millis(2900)).await;
            network.resume_node(1);
            sleep(SECOND / 100).await;
            let payloads = std::mem::take(&mut *server.received_payloads.lock());
            assert_eq!(payloads, [&b"queued"[..]], "idle_ms is {idle_ms}");
        }
    });
}
