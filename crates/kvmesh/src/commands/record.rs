//! `kvmesh client record`.

use std::fs::{DirBuilder, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use clap::Args;
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};

use crate::admin_messages::{
    MAX_RECORDING_DURATION_S, RECORDING_PATH, RecordingRequest, RecordingResponse,
};
use crate::client::ClientOptions;
use crate::terminal::Output;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Args)]
pub struct RecordOptions {
    /// Where to save each request as a file; existing files are kept
    #[arg(long, value_name = "DIRECTORY")]
    output_directory: PathBuf,
    /// Stop after this many requests
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u16).range(1..))]
    count: u16,
    /// Stop after this many seconds
    #[arg(long, default_value_t = 900, value_parser = clap::value_parser!(u32).range(1..=i64::from(MAX_RECORDING_DURATION_S)))]
    duration_s: u32,
    /// Has no effect; lets a script pass the same options to all client commands
    #[arg(long, hide = true)]
    operator_key: Option<PathBuf>,
    /// Has no effect, like --operator-key
    #[arg(long, hide = true)]
    yes: bool,
    #[command(flatten)]
    client_options: ClientOptions,
}

pub async fn record_requests(options: RecordOptions, output: Output) -> anyhow::Result<()> {
    let (directory, client) = (&options.output_directory, options.client_options.connect()?);
    let describe_failure = || format!("cannot write to {}", directory.display());
    (DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(directory))
    .and_then(|()| tempfile::tempfile_in(directory))
    .with_context(describe_failure)?;
    let (mut interrupt, mut termination) = (
        signal(SignalKind::interrupt())?,
        signal(SignalKind::terminate())?,
    );
    let send_request =
        |request| client.exchange_json::<RecordingResponse>(RECORDING_PATH, &request);
    let (id, duration_s) = (rand::random(), options.duration_s);
    let mut response = send_request(RecordingRequest::Start { id, duration_s })?;
    eprintln!(
        "Recording the system text and tools of each request, without the conversation, for at most {duration_s} s. Press Ctrl-C to stop."
    );
    let (mut paths, max_count) = (Vec::new(), usize::from(options.count));
    while response.is_active {
        let is_final = paths.len() >= max_count
            || tokio::select! {
                biased;
                _ = interrupt.recv() => true,
                _ = termination.recv() => true,
                () = tokio::time::sleep(POLL_INTERVAL) => false,
            };
        response = send_request(match is_final {
            true => RecordingRequest::Stop { id },
            false => RecordingRequest::Poll { id },
        })?;
        for body in response.request_bodies.iter().take(max_count - paths.len()) {
            let path = save_request(directory, body).with_context(describe_failure)?;
            eprintln!("Saved {}", path.display());
            paths.push(path);
        }
    }
    let text = format!("The recording has ended. Requests saved: {}.", paths.len());
    output.print_result(json!({"files": paths}), &text)
}

/// Uses the first free number. Only the user can read the file, which lists a home's devices.
fn save_request(directory: &Path, body: &str) -> io::Result<PathBuf> {
    let mut number = 0;
    loop {
        number += 1;
        let path = directory.join(format!("request-{number:03}.json"));
        match File::options()
            .write(true)
            .create_new(true)
            .mode(0o600)
            .open(&path)
        {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            file => return file?.write_all(body.as_bytes()).map(|()| path),
        }
    }
}
