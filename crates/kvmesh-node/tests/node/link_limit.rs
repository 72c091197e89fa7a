//! Fetches against the limit that the link and the engine set, in virtual time.
//! tests/test_shaped_links.py does the same between processes, behind the kernel's token bucket.

use std::time::Duration;

use kvmesh_node::Policy;
use kvmesh_sim::{DeliveryFaults, LinkFault, MacConfig, run_simulation};

use crate::fetching::iter_texts;
use crate::harness::*;

const PREFILL_TOKENS_PER_S: f64 = 256.0 / 6.0;
const STATE_BYTES_PER_TOKEN: f64 = 4096.0;

/// Box 1 is the requester. Its full frames take as long as on an Ethernet link of `mbps`, although
/// the model adds 200 µs to each. Unlike there, ACKs take time from the data.
async fn start_mesh(mbps: f64) -> TestMesh {
    let mut settings = Settings {
        policy: Policy::NO_REPLICATION,
        ..Settings::default()
    };
    settings.engine.decode_time = Duration::ZERO;
    let mesh = TestMesh::start(3, settings).await;
    mesh.network.apply_fault(&LinkFault::Degrade {
        nodes: vec![1],
        mbps: 1500.0 * 8.0 / (1514.0 * 8.0 / mbps - 200.0),
        loss: 0.0,
        corruption: 0.0,
    });
    mesh
}

/// Returns the TTFT of box 1 for a new text, relative to its limit.
async fn measure_ttft_ratio(mesh: &TestMesh, mbps: f64, token_count: usize) -> f64 {
    let text = iter_texts(token_count).nth(token_count % 100).unwrap();
    mesh.ask(0, create_marked_request(&text)).await;
    sleep_seconds(30).await;
    let Answer {
        sources, ttft_s, ..
    } = mesh.ask(1, create_marked_request(&text)).await;
    let template_tokens = token_count - sources.local_tokens;
    let question_tokens = sources.fetched_tokens + sources.computed_tokens - template_tokens;
    let max_tokens_per_s = PREFILL_TOKENS_PER_S + mbps * 1e6 / 8.0 / STATE_BYTES_PER_TOKEN;
    // The question is private, and can be computed only after the template.
    let limit_s =
        template_tokens as f64 / max_tokens_per_s + question_tokens as f64 / PREFILL_TOKENS_PER_S;
    ttft_s / limit_s
}

#[test]
fn ttft_is_within_15_percent_of_its_limit() {
    for mbps in [2.0, 8.0] {
        // The two fronts meet at every phase of an engine step and of a slice.
        let measure_length = |token_count| {
            run_simulation(async {
                measure_ttft_ratio(&start_mesh(mbps).await, mbps, token_count).await
            })
        };
        let ratios: Vec<_> = (600..660).step_by(5).map(measure_length).collect();
        println!("at {mbps} Mbps, ratios are {ratios:.3?}");
        assert!(ratios.iter().all(|ratio| (1.0..1.15).contains(ratio)));
    }
}

#[test]
fn link_estimate_is_within_25_percent_under_aggregation_delay_and_jitter() {
    check_link_estimates(&[(2.0, true, 40), (8.0, true, 0)]);
}

#[test]
#[should_panic(expected = "at 8 Mbps and max_delay_ms 20")]
fn known_issue_transfer_fills_a_fast_link_that_reorders_packets() {
    check_link_estimates(&[(8.0, false, 20), (8.0, true, 20)]);
}

fn check_link_estimates(cases: &[(f64, bool, u64)]) {
    for &(mbps, has_aggregation, max_delay_ms) in cases {
        run_simulation(async {
            let mesh = start_mesh(mbps).await;
            let config = MacConfig {
                has_retries: true,
                has_aggregation,
            };
            mesh.network
                .access_model(|model| model.set_mac_config(config));
            mesh.network.set_delivery_faults(DeliveryFaults {
                duplicate_share: 0.0,
                reorder_share: 1.0,
                max_delay: Duration::from_millis(max_delay_ms),
            });
            for token_count in [600, 620, 640] {
                measure_ttft_ratio(&mesh, mbps, token_count).await;
            }
            let neighbors = mesh.nodes[1].neighbors().unwrap().get_neighbors();
            let estimated_mbps = neighbors[0].path.bytes_per_s * 8e-6;
            assert!(
                (estimated_mbps / mbps - 1.0).abs() < 0.25,
                "estimated_mbps is {estimated_mbps} at {mbps} Mbps and max_delay_ms {max_delay_ms}"
            );
        });
    }
}
