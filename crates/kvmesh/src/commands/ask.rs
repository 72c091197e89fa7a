//! `kvmesh ask`: sends one prompt and prints the answer as it arrives.

use std::io::{BufRead, BufReader};

use anyhow::{Context, bail};
use clap::Args;
use kvmesh_node::TokenSources;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::client::ClientOptions;
use crate::terminal::{Output, print_text, run_with_progress};

#[derive(Args)]
pub struct AskOptions {
    /// The question
    #[arg(required = true)]
    prompt: Vec<String>,
    /// The name of a published template to put before the question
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
    });
    let client = options.client_options.connect()?;
    let mut lines =
        BufReader::new(client.post_json("/api/generate", &request)?.into_reader()).lines();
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
    };
    let mut event = run_with_progress("The box is reading the prompt", &mut read_event)?;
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
    let prefill_time_s = event["prompt_eval_duration"].as_f64().unwrap_or_default() / 1e9;
    output.print_result(
        json!({"answer": answer, "prefill_time_s": prefill_time_s, "kvmesh": sources}),
        "",
    )?;
    if !output.is_json {
        eprintln!(
            "Began after {prefill_time_s:.1} s. Prompt tokens: {} from this box, {} from neighbors, {} computed.",
            sources.local_tokens, sources.fetched_tokens, sources.computed_tokens
        );
    }
    Ok(())
}
