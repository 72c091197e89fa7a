//! Priorities and retransmissions on idle, lossy and congested channels.

use std::sync::atomic::{AtomicU64, Ordering};

use futures::future::join_all;
use kvmesh_net::transport::{Priority, RetryStep};
use kvmesh_sim::run_simulation;
use tokio::time::Instant;

use super::*;

const PEER_COUNT: usize = 4;
const DEAD_NODE: usize = PEER_COUNT + 1;
const PRIORITIES: [Priority; 7] = [
    Priority::Immediate,
    Priority::Deadline,
    Priority::Revocation,
    Priority::Expedited,
    Priority::Background,
    Priority::DistantExpedited,
    Priority::DistantBackground,
];

/// Returns node 0, which has exchanged a request with each of its peers.
async fn start_with_peers() -> (SimNetwork, TestNode) {
    let network = SimNetwork::new(LinkConfig::flat(DEAD_NODE + 1));
    let members: Vec<_> = (0..=DEAD_NODE).collect();
    let node = TestNode::start(&network, 0, &members, CREDENTIAL);
    for peer in 1..=PEER_COUNT {
        TestNode::start(&network, peer, &members, CREDENTIAL);
        node.call_echo(peer, &[]).await.unwrap();
    }
    (network, node)
}

/// Slows the links of `node` until its requests wait in queues for about 0.5 s, for 3 s.
async fn congest_channel(network: &SimNetwork, node: &TestNode) {
    let set_rate = |mbps| {
        network.apply_fault(&LinkFault::Degrade {
            nodes: vec![0],
            mbps,
            loss: 0.0,
            corruption: 0.0,
        });
    };
    set_rate(0.1);
    for _ in 0..5 {
        join_all((1..=PEER_COUNT).map(|peer| node.call_echo(peer, &[0; 1000]))).await;
    }
    set_rate(8.0);
    assert!(node.transport.is_congested());
}

/// Returns the time of two full-size requests to one peer.
async fn time_requests(node: &TestNode, priority: Priority) -> Duration {
    let start_time = Instant::now();
    for _ in 0..2 {
        let call = (node.transport).call_with_priority(
            get_id(1),
            Service::Status,
            &[0; 1300],
            1,
            SECOND,
            priority,
        );
        assert!(call.await.is_some());
    }
    start_time.elapsed()
}

/// Returns the attempts of `call_count` concurrent calls that each ask for 40 in 10 s.
async fn count_attempts(network: &SimNetwork, node: &TestNode, call_count: usize) -> u64 {
    let attempt_count = Arc::new(AtomicU64::new(0));
    let counter = attempt_count.clone();
    network.set_packet_filter(move |packet| {
        counter.fetch_add((packet.destination == DEAD_NODE).into(), Ordering::Relaxed);
        true
    });
    let calls = (0..call_count).map(|_| async {
        let permit = node
            .transport
            .acquire_permit(None, Priority::Immediate)
            .await;
        let choose_step = |_| RetryStep::RetryAfter(SECOND / 4);
        (node.transport)
            .call_with_retries(get_id(DEAD_NODE), Service::Status, &[], permit, choose_step)
            .await
    });
    assert!(
        tokio::time::timeout(Duration::from_millis(9900), join_all(calls))
            .await
            .is_err()
    );
    attempt_count.load(Ordering::Relaxed)
}

#[test]
fn idle_channel_delays_no_priority_and_no_retransmission() {
    run_simulation(async {
        let (network, node) = start_with_peers().await;
        for priority in PRIORITIES {
            let time = time_requests(&node, priority).await;
            assert!(time < SECOND / 20, "{priority:?} took {time:?}");
        }
        assert_eq!(count_attempts(&network, &node, 1).await, 40);
        assert!(!node.transport.is_congested(), "silence is no congestion");
    });
}

#[test]
fn congestion_delays_each_priority_more_than_the_one_above_and_then_ends() {
    run_simulation(async {
        let (network, node) = start_with_peers().await;
        congest_channel(&network, &node).await;
        let times = join_all(PRIORITIES.map(|priority| time_requests(&node, priority))).await;
        assert!(times.is_sorted(), "times are {times:?}");
        assert!(
            times[2] < SECOND && times[3] > 3 * SECOND,
            "times are {times:?}"
        );
        sleep(60 * SECOND).await;
        assert!(time_requests(&node, Priority::DistantBackground).await < SECOND / 20);
    });
}

#[test]
fn congestion_limits_the_retransmissions_of_all_calls_together() {
    run_simulation(async {
        let (network, node) = start_with_peers().await;
        // With a session, each attempt is one packet.
        let members: Vec<_> = (0..=DEAD_NODE).collect();
        TestNode::start(&network, DEAD_NODE, &members, CREDENTIAL);
        node.call_echo(DEAD_NODE, &[]).await.unwrap();
        network.kill_node(DEAD_NODE);
        congest_channel(&network, &node).await;
        let keep_congested = async {
            loop {
                congest_channel(&network, &node).await;
            }
        };
        let attempt_count = tokio::select! {
            attempt_count = count_attempts(&network, &node, 12) => attempt_count,
            () = keep_congested => unreachable!(),
        };
        assert!(
            (12..=18).contains(&attempt_count),
            "attempt_count is {attempt_count}"
        );
    });
}
