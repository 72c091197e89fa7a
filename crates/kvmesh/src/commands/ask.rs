//! `kvmesh ask`: sends one prompt and prints the answer as it arrives.

use std::io::{BufRead, BufReader};
use std::time::Instant;

use anyhow::{Context, bail};
use clap::Args;
use kvmesh_node::{PromptProgress, TokenSources};
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::client::ClientOptions;
use crate::status::waits::{Wait, describe_cause};
use crate::terminal::{Output, print_text, run_with_progress, run_with_progress_details};

#[derive(Args)]
pub struct AskOptions {
    /// The question
    #[arg(required = true)]
    prompt: Vec<String>,
    /// The name of a published or named template to put before the question
    #[arg(long, value_name = "NAME")]
    template: Option<String>,
    /// A private system message
    #[arg(long, value_name = "TEXT")]
    system: Option<String>,
    /// End the answer after this many tokens
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
    max_tokens: Option<u32>,
    #[command(flatten)]
    client_options: ClientOptions,
}

pub fn ask_question(options: AskOptions, output: Output) -> anyhow::Result<()> {
    let request = json!({
        "model": options.template,
        "system": options.system,
        "prompt": options.prompt.join(" "),
        "options": {"num_predict": options.max_tokens},
        "kvmesh_progress": true,
    });
    let client = options.client_options.connect()?;
    let start_time = Instant::now();
    let response = run_with_progress("Waiting for the box", || {
        client.post_json("/api/generate", &request)
    })?;
    let mut lines = BufReader::new(response.into_reader()).lines();
    let progress = Mutex::new(None);
    // Skips the events that only keep the connection alive.
    let mut read_event = || loop {
        let line = lines
            .next()
            .context("the box closed the connection before the answer was complete")??;
        let event: Value = serde_json::from_str(&line)?;
        if let Some(message) = event["error"].as_str() {
            bail!("{message}");
        }
        if event["response"] != "" || event["done"] == true {
            return Ok(event);
        }
        *progress.lock() = PromptProgress::deserialize(&event["kvmesh_progress"]).ok();
    };
    let describe_progress = || {
        let PromptProgress {
            cause,
            ready_tokens,
            prompt_tokens,
            ..
        } = (*progress.lock())?;
        Some(format!(
            ". {}: {ready_tokens} of {prompt_tokens} tokens",
            describe_cause(cause)
        ))
    };
    let mut event = run_with_progress_details(
        "The box is reading the prompt",
        describe_progress,
        &mut read_event,
    )?;
    let ttft_s = start_time.elapsed().as_secs_f64();
    let mut answer = String::new();
    loop {
        let text = event["response"].as_str().unwrap_or_default();
        answer += text;
        if !output.is_json {
            print_text(text)?;
        }
        if event["done"] == true {
            break;
        }
        event = read_event()?;
    }
    let sources = TokenSources::deserialize(&event["kvmesh"])
        .ok()
        .context("the question is empty")?;
    // Absent from the answer of a box with 0.4.0.
    let wait = Wait::deserialize(&event["kvmesh_wait"]).ok();
    output.print_result(
        json!({"answer": answer, "prefill_time_s": ttft_s, "kvmesh": sources, "kvmesh_wait": wait}),
        "",
    )?;
    if !output.is_json {
        let saving = (wait.filter(|wait| wait.saved_time_s >= 0.05))
            .map(|wait| format!(" The cache saved {:.1} s.", wait.saved_time_s))
            .unwrap_or_default();
        eprintln!(
            "Began after {ttft_s:.1} s.{saving} Prompt tokens: {} from this box, {} from neighbors, {} computed.",
            sources.local_tokens, sources.fetched_tokens, sources.computed_tokens
        );
    }
    Ok(())
}
