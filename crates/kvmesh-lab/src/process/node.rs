//! One node's process and files.

use std::cell::{Cell, RefCell};
use std::fs::File;
use std::io::{BufRead, BufReader, Seek, SeekFrom};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use kvmesh::data_directory::Endpoint;
use kvmesh_core::trace::Event;
use kvmesh_platform::os::TraceRecord;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio::time::{Instant, sleep};

use crate::files::create_directory;
use crate::resources::read_memory_field;

/// Allows for loading and checking a real model on a busy machine.
const START_TIMEOUT: Duration = Duration::from_secs(600);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const LOG_EXCERPT_LINE_COUNT: usize = 10;

/// Dropping it kills the process.
pub struct NodeProcess {
    directory: PathBuf,
    child: RefCell<Option<Child>>,
    url: RefCell<String>,
    trace_offset: Cell<u64>,
    peak_rss_bytes: Cell<u64>,
}

impl NodeProcess {
    pub fn new(directory: PathBuf) -> Result<Self> {
        create_directory(&directory)?;
        Ok(Self {
            directory,
            child: RefCell::default(),
            url: RefCell::default(),
            trace_offset: Cell::default(),
            peak_rss_bytes: Cell::default(),
        })
    }

    pub fn get_data_directory(&self) -> PathBuf {
        self.directory.join("data")
    }

    pub fn get_config_path(&self) -> PathBuf {
        self.directory.join("kvmesh.toml")
    }

    pub fn get_trace_path(&self) -> PathBuf {
        self.directory.join("trace.jsonl")
    }

    fn get_log_path(&self) -> PathBuf {
        self.directory.join("kvmesh.log")
    }

    pub fn get_url(&self) -> String {
        self.url.borrow().clone()
    }

    pub fn get_pid(&self) -> Option<u32> {
        self.child.borrow().as_ref().map(Child::id)
    }

    /// Of the processes that `stop` has ended.
    pub fn get_peak_rss_bytes(&self) -> u64 {
        self.peak_rss_bytes.get()
    }

    /// Resolves once the node accepts requests. The process dies with the calling thread.
    pub async fn start(&self, command: &[String]) -> Result<()> {
        let log = File::options()
            .create(true)
            .append(true)
            .open(self.get_log_path())?;
        let child = Command::new("/proc/self/exe")
            .args(["launch", &std::process::id().to_string(), "--"])
            .args(command)
            .env_remove("KVMESH_DATA_DIRECTORY")
            // Ctrl-C must reach the lab alone, which then stops the nodes.
            .process_group(0)
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .stderr(log)
            .spawn()
            .context("cannot start a process")?;
        let pid = child.id();
        self.child.replace(Some(child));
        let start_time = Instant::now();
        loop {
            sleep(POLL_INTERVAL).await;
            if let Ok(endpoint) = Endpoint::load(&self.get_data_directory())
                && endpoint.pid == pid
            {
                self.url.replace(endpoint.url);
                return Ok(());
            }
            if let Some(status) = self.reap() {
                bail!(
                    "the process ended with {status}:\n{}",
                    self.read_log_excerpt()
                );
            }
            ensure!(
                start_time.elapsed() < START_TIMEOUT,
                "the process was not ready within {START_TIMEOUT:?}"
            );
        }
    }

    /// Kills the process, if any. Returns a description if it had already ended by itself.
    pub async fn stop(&self) -> Result<Option<String>> {
        if let Some(status) = self.reap() {
            return Ok(Some(format!("{status}:\n{}", self.read_log_excerpt())));
        }
        if let Some(pid) = self.get_pid() {
            let rss_bytes = read_memory_field(&format!("/proc/{pid}/status"), "VmHWM").unwrap_or(0);
            self.peak_rss_bytes
                .update(|peak_bytes| peak_bytes.max(rss_bytes));
            self.send_signal(Signal::SIGKILL)?;
        }
        while self.reap().is_none() && self.get_pid().is_some() {
            sleep(POLL_INTERVAL).await;
        }
        Ok(None)
    }

    /// Does nothing if the process has been reaped, because its PID may have been reused.
    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        if let Some(child) = &*self.child.borrow() {
            kill(Pid::from_raw(child.id().cast_signed()), signal)?;
        }
        Ok(())
    }

    /// Returns the exit status, once, if the process has ended.
    pub fn reap(&self) -> Option<ExitStatus> {
        let mut child = self.child.borrow_mut();
        let status = child.as_mut()?.try_wait().ok()??;
        *child = None;
        Some(status)
    }

    /// Returns the events that the trace file has gained since the previous call.
    pub fn take_trace_events(&self) -> Result<Vec<(SystemTime, Event)>> {
        let Ok(mut file) = File::open(self.get_trace_path()) else {
            return Ok(Vec::new());
        };
        file.seek(SeekFrom::Start(self.trace_offset.get()))?;
        let (mut reader, mut line, mut events) = (BufReader::new(file), String::new(), Vec::new());
        while reader.read_line(&mut line)? > 0 && line.ends_with('\n') {
            self.trace_offset
                .update(|offset| offset + line.len() as u64);
            let TraceRecord { unix_time_s, event } = serde_json::from_str(&line)
                .with_context(|| format!("invalid trace line {line}"))?;
            events.push((
                SystemTime::UNIX_EPOCH + Duration::from_secs_f64(unix_time_s),
                event,
            ));
            line.clear();
        }
        Ok(events)
    }

    fn read_log_excerpt(&self) -> String {
        let log = std::fs::read_to_string(self.get_log_path()).unwrap_or_default();
        let lines: Vec<&str> = log.lines().collect();
        lines[lines.len().saturating_sub(LOG_EXCERPT_LINE_COUNT)..].join("\n")
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        if let Some(child) = self.child.get_mut() {
            // Both calls fail only if the process is already gone.
            let _ = child.kill();
            let _ = child.wait();
        }
    }
}
