//! `demo`: one answer computed on one box, fetched on another, and served locally.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::time::{Instant, sleep};

use super::outcome::to_exit_code;
use super::signals::StopSignals;
use super::up::{MeshOptions, start_mesh};
use crate::cluster::{Answer, ChatRequest, Cluster};

const NODE_COUNT: usize = 3;
/// The instructions have about 1,000 tokens.
const RULE_COUNT: usize = 60;
/// New blocks appear in neighbors' catalogs within this time.
const CATALOG_DELAY: Duration = Duration::from_secs(30);

pub async fn run_demo(options: MeshOptions) -> Result<ExitCode> {
    StopSignals::new()?
        .fail_on_signal(compare_sources(&options))
        .await
}

async fn compare_sources(options: &MeshOptions) -> Result<ExitCode> {
    println!(
        "Starting {NODE_COUNT} boxes, each a process, on emulated {} Mbps links.",
        options.link_mbps
    );
    if options.model.is_none() {
        println!(
            "They run the stand-in engine, whose answers are meaningless but depend on every byte of state."
        );
    }
    let directory = tempfile::Builder::new().prefix("kvmesh-demo-").tempdir()?;
    let (cluster, _port) = start_mesh(options, NODE_COUNT, directory.path()).await?;
    let request = create_request();

    println!("\n1. Box 0 has never seen the instructions, and computes their state.");
    let computed = send_and_print(&cluster, 0, &request).await?;
    println!(
        "\nWaiting {} s, within which the neighbors learn of box 0's new blocks.",
        CATALOG_DELAY.as_secs()
    );
    sleep(CATALOG_DELAY).await;
    println!("\n2. Box 1 has never seen them either, and fetches state from box 0.");
    let fetched = send_and_print(&cluster, 1, &request).await?;
    println!("\n3. Box 1 now has the state itself.");
    let local = send_and_print(&cluster, 1, &request).await?;

    if computed.text != fetched.text || computed.text != local.text {
        println!("\nThe answers differ: promise 1 was violated.");
        return Ok(to_exit_code(false));
    }
    println!("\nThe three answers are identical.");
    ensure!(
        fetched.sources.fetched_tokens > 0,
        "box 1 fetched nothing: the policy does not fetch, or computing is faster (see --prefill-tokens-per-s)"
    );
    Ok(ExitCode::SUCCESS)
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
        shared_prefix_bytes: system_text.len(),
        system_text: system_text.into(),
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
