//! Holders that fail during a transfer delay a prompt by at most 0.5 s against computing locally.

use std::time::Duration;

use kvmesh_core::trace::Event;
use kvmesh_lab::checker::MAX_FETCH_DELAY_S;
use kvmesh_lab::cluster::{Answer, ChatRequest, Cluster, ClusterSettings};
use kvmesh_lab::policy::LabPolicy;
use kvmesh_lab::simulation::SimulatedCluster;
use kvmesh_lab::workload::{Scenario, Topology, generate_text};
use kvmesh_sim::{DiskFaults, LinkFault, SimNetwork, run_simulation};
use tokio::time::{Instant, sleep};

const ORIGIN: usize = 0;

struct Roles {
    /// The origin and its verifier. Both fail, so that the requester has no other source.
    holders: [usize; 2],
    requester: usize,
}

type ApplyFault = fn(&SimNetwork, &Roles);

fn degrade_holders(network: &SimNetwork, roles: &Roles, mbps: f64, loss: f64, corruption: f64) {
    network.apply_fault(&LinkFault::Degrade {
        nodes: roles.holders.into(),
        mbps,
        loss,
        corruption,
    });
}

const FAULTS: [(&str, ApplyFault); 10] = [
    ("kill", |network, roles| {
        (roles.holders.iter()).for_each(|node| network.kill_node(*node))
    }),
    ("power-off", |network, roles| {
        (roles.holders.iter()).for_each(|node| network.power_off_node(*node))
    }),
    ("pause", |network, roles| {
        (roles.holders.iter()).for_each(|node| network.pause_node(*node))
    }),
    ("partition", |network, roles| {
        network.apply_fault(&LinkFault::Partition(roles.holders.into()))
    }),
    ("lost responses", |network, roles| {
        network.apply_fault(&LinkFault::OneWayPartition(roles.holders.into()))
    }),
    ("lost requests", |network, roles| {
        network.apply_fault(&LinkFault::OneWayPartition(vec![roles.requester]))
    }),
    ("slow link", |network, roles| {
        degrade_holders(network, roles, 0.05, 0.0, 0.0)
    }),
    ("lossy link", |network, roles| {
        degrade_holders(network, roles, 5.0, 0.6, 0.0)
    }),
    ("corruption", |network, roles| {
        degrade_holders(network, roles, 5.0, 0.0, 1.0)
    }),
    ("stalled flash", |network, roles| {
        for node in roles.holders {
            network.get_disk(node).set_faults(DiskFaults {
                latency: Duration::from_secs(100),
                ..DiskFaults::default()
            });
        }
    }),
];

struct Trial {
    answer: Answer,
    ttft_s: f64,
    has_abandoned_fetch: bool,
}

/// The holders compute a template, and fail `fault_delay` after the requester's prompt for it.
fn run_trial(
    policy: LabPolicy,
    template_tokens: usize,
    fault_delay: Duration,
    apply_fault: ApplyFault,
) -> Trial {
    let settings = ClusterSettings::new(
        Scenario {
            name: "holder-failure".into(),
            node_count: 3,
            topology: Topology::Flat,
            zone_size: None,
            link_mbps: [2.0, 8.0],
            loss: 0.02,
            flash_mb: 48.0,
            duration_s: 1.0,
            seed: fault_delay.as_millis() as u64,
        },
        policy,
    );
    let system_text = generate_text(0, "template", template_tokens);
    let request = ChatRequest {
        template_name: None,
        shared_prefix_bytes: system_text.len(),
        system_text: system_text.into(),
        client: None,
        turns: vec![generate_text(0, "question", 10)],
        max_tokens: 4,
    };
    run_simulation(async {
        let cluster = SimulatedCluster::start(&settings, true).await.unwrap();
        cluster.send_prompt(ORIGIN, &request).await.unwrap();
        // The verifier computes beside the origin, so the catalogs are due after 30 s.
        sleep(Duration::from_secs(30)).await;
        let is_verifier = (cluster.take_trace_events(1).unwrap().iter())
            .any(|(_, event)| matches!(event, Event::BackgroundCompute { .. }));
        let (verifier, requester) = if is_verifier { (1, 2) } else { (2, 1) };
        let roles = Roles {
            holders: [ORIGIN, verifier],
            requester,
        };
        let start_time = Instant::now();
        let (answer, ()) = futures::join!(cluster.send_prompt(requester, &request), async {
            sleep(fault_delay).await;
            apply_fault(cluster.network(), &roles);
        });
        let answer = answer.unwrap();
        assert_eq!(answer.sources.local_tokens, 0);
        let events = cluster.take_trace_events(requester).unwrap();
        Trial {
            ttft_s: (answer.first_token_time - start_time).as_secs_f64(),
            answer,
            has_abandoned_fetch: events
                .iter()
                .any(|(_, event)| matches!(event, Event::FetchAbandoned { .. })),
        }
    })
}

#[test]
fn failing_holder_delays_a_prompt_by_at_most_half_a_second() {
    let (mut trial_count, mut interrupted_count, mut max_delay_s) = (0, 0, f64::MIN);
    for template_tokens in [100, 300, 1200] {
        let local = run_trial(
            LabPolicy::LocalOnly,
            template_tokens,
            Duration::ZERO,
            |_, _| {},
        );
        assert_eq!(local.answer.sources.fetched_tokens, 0);
        let fetch_s = run_trial(
            LabPolicy::NoReplication,
            template_tokens,
            Duration::ZERO,
            |_, _| {},
        )
        .ttft_s;
        assert!(fetch_s < local.ttft_s);
        // Fault times are dense during the handshake, and then cover the whole transfer.
        for share in (0..12).map(|step| (f64::from(step) / 12.0).powi(2)) {
            let fault_delay = Duration::from_secs_f64(share * fetch_s);
            for (name, apply_fault) in FAULTS {
                let trial = run_trial(
                    LabPolicy::NoReplication,
                    template_tokens,
                    fault_delay,
                    apply_fault,
                );
                let delay_s = trial.ttft_s - local.ttft_s;
                let description = format!("{name} after {fault_delay:?}, {template_tokens} tokens");
                assert_eq!(trial.answer.text, local.answer.text, "{description}");
                assert!(delay_s <= MAX_FETCH_DELAY_S, "{description}: {delay_s} s");
                trial_count += 1;
                interrupted_count += usize::from(
                    trial.has_abandoned_fetch && trial.answer.sources.fetched_tokens > 0,
                );
                max_delay_s = max_delay_s.max(delay_s);
            }
        }
    }
    println!(
        "{trial_count} trials, {interrupted_count} abandoned in mid-transfer, largest delay {max_delay_s:.3} s"
    );
    assert!(
        interrupted_count > trial_count / 5,
        "{interrupted_count} of {trial_count}"
    );
}
