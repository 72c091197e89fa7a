//! Trace events as JSON lines.

use std::fs::{File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use kvmesh_core::trace::Event;
use serde::{Deserialize, Serialize};

use super::add_path;
use crate::Observer;

/// One line of a trace file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TraceRecord {
    pub unix_time_s: f64,
    #[serde(flatten)]
    pub event: Event,
}

/// Discards events if it has no file.
pub(super) struct TraceFile(Option<File>);

impl TraceFile {
    pub(super) fn open(path: Option<&Path>) -> io::Result<Self> {
        let open_file = |path: &Path| {
            let mut options = OpenOptions::new();
            let result = options.append(true).create(true).mode(0o600).open(path);
            result.map_err(|error| add_path(error, path))
        };
        path.map(open_file).transpose().map(Self)
    }
}

impl Observer for TraceFile {
    fn record_event(&self, event: Event) {
        let Some(mut file) = self.0.as_ref() else {
            return;
        };
        #[expect(clippy::disallowed_methods, reason = "only the lab reads a trace")]
        let unix_time_s = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64();
        if let Ok(mut line) = serde_json::to_vec(&TraceRecord { unix_time_s, event }) {
            line.push(b'\n');
            // One unbuffered write per line survives SIGKILL. A failed trace must not stop the node.
            let _ = file.write_all(&line);
        }
    }
}
