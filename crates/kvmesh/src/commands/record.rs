//! `kvmesh client record`.

use std::fs::{DirBuilder, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Context;
use clap::Args;
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};

use crate::admin_messages::{
    MAX_RECORDING_DURATION_S, RECORDING_PATH, RecordingRequest, RecordingResponse,
};
use crate::client::{Client, ClientOptions, ConflictError};
use crate::terminal::Output;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Covers a restart that loads another model.
const RECONNECTION_TIMEOUT: Duration = Duration::from_secs(60);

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
    let duration_s = options.duration_s;
    let mut session = RecordingSession {
        client,
        id: rand::random(),
        deadline: Instant::now() + Duration::from_secs(duration_s.into()),
        first_failure_time: None,
    };
    let mut response = session.start_recording()?;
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
        response = session.collect_requests(&options.client_options, is_final)?;
        for body in response.request_bodies.iter().take(max_count - paths.len()) {
            let path = save_request(directory, body).with_context(describe_failure)?;
            eprintln!("Saved {}", path.display());
            paths.push(path);
        }
    }
    let text = format!("The recording has ended. Requests saved: {}.", paths.len());
    output.print_result(json!({"files": paths}), &text)
}

struct RecordingSession {
    client: Client,
    id: u64,
    deadline: Instant,
    /// Since the last response.
    first_failure_time: Option<Instant>,
}

impl RecordingSession {
    fn start_recording(&self) -> anyhow::Result<RecordingResponse> {
        let remaining_time = self.deadline.saturating_duration_since(Instant::now());
        let (id, duration_s) = (self.id, remaining_time.as_secs_f64().ceil() as u32);
        (self.client).exchange_json(RECORDING_PATH, &RecordingRequest::Start { id, duration_s })
    }

    /// Continues after a restart of the box, such as a rollout's. The new process has no recording.
    fn collect_requests(
        &mut self,
        client_options: &ClientOptions,
        is_final: bool,
    ) -> anyhow::Result<RecordingResponse> {
        let request = match is_final {
            true => RecordingRequest::Stop { id: self.id },
            false => RecordingRequest::Poll { id: self.id },
        };
        let mut result = self.client.exchange_json(RECORDING_PATH, &request);
        if result.is_err()
            && !is_final
            && let Ok(client) = client_options.connect()
            && (&client.token, client.start_id) != (&self.client.token, self.client.start_id)
        {
            let previous_client = std::mem::replace(&mut self.client, client);
            result = self.start_recording();
            match result {
                Ok(_) => eprintln!(
                    "The box has restarted, and the recording continues. Repeat any request that was not saved."
                ),
                // The next call must start the recording again.
                Err(_) => self.client = previous_client,
            }
        }
        let Err(error) = result else {
            self.first_failure_time = None;
            return result;
        };
        let first_failure_time = *self.first_failure_time.get_or_insert_with(Instant::now);
        if error.is::<ConflictError>() || first_failure_time.elapsed() > RECONNECTION_TIMEOUT {
            return Err(error);
        }
        Ok(RecordingResponse {
            request_bodies: Vec::new(),
            is_active: !is_final,
        })
    }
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
