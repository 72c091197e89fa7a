//! `kvmesh ask`: sends one prompt and prints the answer as it arrives.

use std::io::{BufRead, BufReader, Write};

use anyhow::bail;
use clap::Args;
use kvmesh_node::TokenSources;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::client::ClientOptions;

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
    /// Print one JSON object when the answer is complete
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    client_options: ClientOptions,
}

pub fn ask_question(options: AskOptions) -> anyhow::Result<()> {
    let request = json!({
        "model": options.template,
        "system": options.system,
        "prompt": options.prompt.join(" "),
        "options": {"num_predict": options.max_tokens},
    });
    let body = options
        .client_options
        .connect()?
        .post_json("/api/generate", &request)?;
    let mut output = std::io::stdout();
    let mut answer = String::new();
    for line in BufReader::new(body.into_reader()).lines() {
        let event: Value = serde_json::from_str(&line?)?;
        if let Some(message) = event["error"].as_str() {
            bail!("{message}");
        }
        let text = event["response"].as_str().unwrap_or_default();
        answer += text;
        if !options.json {
            write!(output, "{text}")?;
            output.flush()?;
        }
        if event["done"] != true {
            continue;
        }
        let Ok(sources) = TokenSources::deserialize(&event["kvmesh"]) else {
            bail!("the question is empty");
        };
        let prefill_time_s = event["prompt_eval_duration"].as_f64().unwrap_or_default() / 1e9;
        if options.json {
            writeln!(
                output,
                "{}",
                json!({"answer": answer, "prefill_time_s": prefill_time_s, "kvmesh": sources})
            )?;
        } else {
            writeln!(output)?;
            eprintln!(
                "Began after {prefill_time_s:.1} s. Prompt tokens: {} from this box, {} from neighbors, {} computed.",
                sources.local_tokens, sources.fetched_tokens, sources.computed_tokens
            );
        }
        return Ok(());
    }
    bail!("the box closed the connection before the answer was complete")
}
