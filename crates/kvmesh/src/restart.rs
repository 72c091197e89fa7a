//! Replaces the process with a new one. It keeps its ID, so no service manager notices, and its
//! HTTP socket, so new connections wait instead of being refused.

use std::fs::File;
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use tokio::net::TcpListener;

use crate::rollout::{SWITCH_VARIABLE, Switch};

/// Set if standard input is the HTTP socket, as with inetd.
const LISTENER_VARIABLE: &str = "KVMESH_INHERITS_LISTENER";

pub struct Restarter {
    pub program_path: PathBuf,
}

impl Restarter {
    /// Call at the start. After an upgrade, the path would be that of the deleted file.
    pub fn new() -> Self {
        let first_argument = || std::env::args_os().next().unwrap_or_default().into();
        Self {
            program_path: std::env::current_exe().unwrap_or_else(|_| first_argument()),
        }
    }

    /// Returns only after an error. The new process makes `switch`.
    pub fn replace_process(&self, listener: OwnedFd, switch: Option<Switch>) -> io::Result<()> {
        let error = Command::new(&self.program_path)
            .args(std::env::args_os().skip(1))
            .stdin(listener)
            .env(LISTENER_VARIABLE, "1")
            .env(
                SWITCH_VARIABLE,
                switch.map(Switch::format_variable).unwrap_or_default(),
            )
            .exec();
        Err(error)
    }
}

/// Whether [`Restarter::replace_process`] has started this process.
pub fn is_replacement_process() -> bool {
    std::env::var_os(LISTENER_VARIABLE).is_some()
}

/// Returns the previous process's socket, unless the configuration now has another `address`.
pub fn take_inherited_listener(address: SocketAddr) -> Option<TcpListener> {
    is_replacement_process().then_some(())?;
    let listener = std::net::TcpListener::from(io::stdin().as_fd().try_clone_to_owned().ok()?);
    rustix::stdio::dup2_stdin(File::open("/dev/null").ok()?).ok()?;
    let bound_address = listener.local_addr().ok()?;
    let is_same =
        bound_address.ip() == address.ip() && [0, bound_address.port()].contains(&address.port());
    is_same.then(|| TcpListener::from_std(listener).ok())?
}
