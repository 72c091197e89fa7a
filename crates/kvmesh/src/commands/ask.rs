//! `kvmesh ask`: sends one prompt and prints the answer as it arrives.

use std::io::{self, BufRead, BufReader, IsTerminal, Read};
use std::path::PathBuf;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use clap::Args;
use kvmesh_core::template::normalize_text;
use kvmesh_engine::PromptChange;
use kvmesh_node::{PromptProgress, TokenSources, WaitCause};
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::client::ClientOptions;
use crate::status::waits::{Wait, describe_cause};
use crate::terminal::{Output, print_text, run_with_progress, run_with_progress_details};
use crate::text_file::read_text_file;

/// The server's limit for a request's body.
const MAX_TEXT_BYTES: u64 = 1 << 20;
/// A box sends a keep-alive at least every 4 s.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Args)]
pub struct AskOptions {
    /// The question [default: read from standard input, because sudo logs its arguments]
    prompt: Vec<String>,
    /// The name of a published or named template to put before the question
    #[arg(long, value_name = "NAME")]
    template: Option<String>,
    /// A system message; sudo logs it, unlike that of --system-file
    #[arg(long, value_name = "TEXT")]
    system: Option<String>,
    /// A file with a private system message
    #[arg(long, value_name = "FILE", conflicts_with = "system")]
    system_file: Option<PathBuf>,
    /// End the answer after this many tokens
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
    max_tokens: Option<u32>,
    #[command(flatten)]
    client_options: ClientOptions,
}

pub fn ask_question(options: AskOptions, output: Output) -> anyhow::Result<()> {
    let client = options.client_options.connect()?;
    let system = match &options.system_file {
        Some(path) => Some(read_text_file(path, MAX_TEXT_BYTES)?.trim_end().to_owned()),
        None => options.system,
    };
    let question = match &options.prompt[..] {
        [] => read_question()?,
        words => words.join(" "),
    };
    let request = json!({
        "model": options.template,
        "system": system,
        "prompt": question,
        "options": {"num_predict": options.max_tokens},
        "kvmesh_progress": true,
    });
    let start_time = Instant::now();
    let response = run_with_progress("Waiting for the box", || {
        client.post_json("/api/generate", &request)
    })?;
    let read_line = create_line_reader(response.into_reader(), IDLE_TIMEOUT);
    let progress = Mutex::new(None);
    // Skips the events that only keep the connection alive.
    let read_event = || loop {
        let event: Value = serde_json::from_str(&read_line()?)?;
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
        let description = describe_cause(cause);
        Some(match cause {
            WaitCause::Sync => format!(". {description}"),
            _ => format!(". {description}: {ready_tokens} of {prompt_tokens} tokens"),
        })
    };
    let mut event =
        run_with_progress_details("Waiting for the answer", describe_progress, read_event)?;
    let ttft_s = start_time.elapsed().as_secs_f64();
    let mut answer = String::new();
    loop {
        let text = event["response"].as_str().unwrap_or_default();
        answer += text;
        if !output.is_json {
            print_answer(text)?;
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
        json!({"answer": answer, "done_reason": event["done_reason"], "prefill_time_s": ttft_s, "kvmesh": event["kvmesh"], "kvmesh_wait": wait}),
        "",
    )?;
    if !output.is_json {
        if event["done_reason"] == "length" {
            eprintln!(
                "warning: the answer is cut off: it reached --max-tokens or the end of the context, or kept repeating itself."
            );
        }
        if options.template.is_some() && event["kvmesh"]["is_template_current"] == false {
            eprintln!(
                "warning: the template may be outdated, because the box could not check for a newer one; run `kvmesh doctor`."
            );
        }
        let changes = Vec::deserialize(&event["kvmesh"]["prompt_changes"]);
        for change in changes.unwrap_or_default() {
            eprintln!("warning: {}.", describe_change(change));
        }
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

fn describe_change(change: PromptChange) -> &'static str {
    match change {
        PromptChange::ToolsShortened => {
            "the model read one line for each tool, because the definitions did not fit the context"
        }
        PromptChange::ControlCharactersReplaced => {
            "the model read symbols instead of control characters that its vocabulary lacks"
        }
    }
}

/// Another box's template can dictate the answer, which therefore must not control a terminal.
fn print_answer(text: &str) -> anyhow::Result<()> {
    if !io::stdout().is_terminal() {
        return print_text(text);
    }
    let is_unsafe = |character: char| character.is_control() && !matches!(character, '\n' | '\t');
    print_text(&text.replace('\r', "").replace(is_unsafe, "\u{fffd}"))
}

/// Reads one line from a terminal, and all of any other input.
fn read_question() -> anyhow::Result<String> {
    let (mut input, mut text) = (io::stdin().lock().take(MAX_TEXT_BYTES + 1), String::new());
    let result = if io::stdin().is_terminal() {
        eprint!("Question: ");
        input.read_line(&mut text)
    } else {
        input.read_to_string(&mut text)
    };
    ensure!(
        input.limit() > 0,
        "the question exceeds the limit of {MAX_TEXT_BYTES} bytes"
    );
    result.context("cannot read the question from standard input")?;
    Ok(normalize_text(&text).trim_end().to_owned())
}

/// ureq has a timeout only for a whole body, so another thread reads.
fn create_line_reader(
    body: impl Read + Send + 'static,
    idle_timeout: Duration,
) -> impl Fn() -> anyhow::Result<String> {
    let (sender, receiver) = mpsc::sync_channel(1);
    std::thread::spawn(move || {
        BufReader::new(body)
            .lines()
            .try_for_each(|line| sender.send(line))
    });
    move || match receiver.recv_timeout(idle_timeout) {
        Ok(line) => line.context("the connection failed before the answer was complete"),
        Err(RecvTimeoutError::Timeout) => {
            bail!("the box has sent nothing for {idle_timeout:?}, so the answer is incomplete")
        }
        Err(RecvTimeoutError::Disconnected) => {
            bail!("the box closed the connection before the answer was complete")
        }
    }
}

#[test]
fn silent_stream_times_out() {
    let (reader, _writer) = io::pipe().unwrap();
    let error = create_line_reader(reader, Duration::from_millis(1))().unwrap_err();
    assert!(error.to_string().contains("has sent nothing"), "{error}");
}
