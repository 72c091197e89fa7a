//! `demo`: one answer computed on one box, fetched on another, and served locally.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, ensure};
use kvmesh_core::trace::Event;
use tokio::time::{Instant, sleep};

use super::outcome::to_exit_code;
use super::signals::StopSignals;
use super::up::{MeshOptions, start_mesh};
use crate::cluster::{Answer, ChatRequest, Cluster, ModelVariant};

/// The last box joins late, because a running box would compute its own copy while idle.
const NODE_COUNT: usize = 3;
/// The instructions have about 1,000 tokens.
const RULE_COUNT: usize = 60;
/// New blocks appear in neighbors' catalogs within this time.
const CATALOG_DELAY: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

pub async fn run_demo(mut options: MeshOptions) -> Result<ExitCode> {
    // A PC computes state faster than the link carries it, and would fetch little or nothing.
    if let Some(rate) = options.limit_model_to_reference_rate() {
        println!("The model is limited to the {rate:.0} tokens/s of a small box.");
    }
    StopSignals::new()?
        .fail_on_signal(compare_sources(&options))
        .await
}

async fn compare_sources(options: &MeshOptions) -> Result<ExitCode> {
    println!(
        "Starting boxes 0 and 1, each a process, on emulated {} Mbps links.",
        options.link_mbps
    );
    if options.model.is_none() {
        println!(
            "They run the stand-in engine, whose answers are meaningless but depend on every byte of state."
        );
    }
    let directory = tempfile::Builder::new().prefix("kvmesh-demo-").tempdir()?;
    let (cluster, _port) =
        start_mesh(options, NODE_COUNT, NODE_COUNT - 1, directory.path()).await?;
    let request = create_request();

    println!("\n1. Box 0 has never seen the instructions, and computes their state.");
    let start_time = Instant::now();
    let computed = send_and_print(&cluster, 0, &request).await?;
    // The verifier takes as long as box 0 did.
    let delay = CATALOG_DELAY.max(start_time.elapsed().mul_f64(1.25));
    println!(
        "\nWaiting {} s. Fetched state needs the signatures of two boxes that each computed it,\n\
         so box 1 gets the text and computes it too, as the verifier.",
        delay.as_secs()
    );
    sleep(delay).await;
    println!(
        "\n2. Box 2 joins. It is asked before it has computed a copy while idle, so it fetches state."
    );
    cluster.start_node(2, ModelVariant::default()).await?;
    wait_for_summary(&cluster, 2).await?;
    let fetched = send_and_print(&cluster, 2, &request).await?;
    println!("\n3. Box 2 now has the state in its cache.");
    let cached = send_and_print(&cluster, 2, &request).await?;
    println!("\n4. Box 1 is asked for the first time, and uses what it computed while idle.");
    let precomputed = send_and_print(&cluster, 1, &request).await?;

    if [&fetched, &cached, &precomputed]
        .iter()
        .any(|answer| answer.text != computed.text)
    {
        println!("\nThe answers differ: promise 1 was violated.");
        return Ok(to_exit_code(false));
    }
    println!("\nThe four answers are identical.");
    ensure!(
        fetched.sources.fetched_tokens > 0,
        "box 2 fetched nothing: the policy does not fetch, or computing is faster (see --prefill-tokens-per-s)"
    );
    Ok(ExitCode::SUCCESS)
}

/// Waits, for at most [`CATALOG_DELAY`], until `node` has the summary of a neighbor's blocks.
async fn wait_for_summary(cluster: &dyn Cluster, node: usize) -> Result<()> {
    let deadline = Instant::now() + CATALOG_DELAY;
    let is_summary = |(_, event): &(Instant, Event)| matches!(event, Event::SummaryUpdated { .. });
    while Instant::now() < deadline && !cluster.take_trace_events(node)?.iter().any(is_summary) {
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

fn create_request() -> ChatRequest {
    let format_rule = |flat: usize| {
        format!(
            "Residents of flat {flat} may use the laundry room on day {} of the week until {}:00.\n",
            flat % 7 + 1,
            flat % 5 + 17
        )
    };
    let system_text: String = (1..=RULE_COUNT).map(format_rule).collect();
    ChatRequest {
        template_name: None,
        shared_prefix_bytes: system_text.len(),
        system_text: system_text.into(),
        client: None,
        turns: vec!["When may flat 12 use the laundry room?".into()],
        max_tokens: 12,
    }
}

async fn send_and_print(
    cluster: &dyn Cluster,
    node: usize,
    request: &ChatRequest,
) -> Result<Answer> {
    let start_time = Instant::now();
    let answer = cluster.send_prompt(node, request).await?;
    println!(
        "   Time to first token: {:.2} s (tokens: {} computed, {} fetched, {} local)\n   Answer: {}",
        (answer.first_token_time - start_time).as_secs_f64(),
        answer.sources.computed_tokens,
        answer.sources.fetched_tokens,
        answer.sources.local_tokens,
        answer.text.trim(),
    );
    Ok(answer)
}
