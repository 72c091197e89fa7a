//! The box's side of a schema process.

use std::io::{self, BufRead, BufReader, ErrorKind};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use kvmesh_engine::{EngineError, OutputFormat, ToolSchema};
use serde::de::DeserializeOwned;
use serde_json::json;
use tokio_util::sync::CancellationToken;

use crate::SchemaError;
use crate::child::ROLE_VARIABLE;
use crate::grammar::INVALID_PREFIX_MESSAGE;
use crate::protocol::{Request, read_message, write_message};

const CANCELLATION_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// For a process that uses no CPU time, because it is stopped or waits for the card.
const REPLY_TIMEOUT: Duration = Duration::from_secs(60);

/// Every method blocks. After an error other than [`SchemaError::Invalid`], the next call starts a
/// new process, in which nothing is loaded.
#[derive(Default)]
pub struct SchemaProcess {
    connection: Option<Connection>,
    cancellation: CancellationToken,
}

impl SchemaProcess {
    /// `cancellation` fails the current call and all later ones.
    pub fn new(cancellation: CancellationToken) -> Self {
        Self {
            connection: None,
            cancellation,
        }
    }

    pub fn load_validator(&mut self, schema: &str) -> Result<(), SchemaError> {
        self.send_request(Request::LoadValidator(schema.into()))
    }

    /// Describes how `json` violates the schema of [`Self::load_validator`].
    pub fn find_violation(&mut self, json: &str) -> Result<Option<String>, SchemaError> {
        self.send_request(Request::FindViolation(json.into()))
    }

    /// Applies the conversions of the manual's table to a call's `arguments`. Returns `None` if an
    /// object repeats a key.
    pub fn convert_arguments(
        &mut self,
        schema: &str,
        arguments: &str,
    ) -> Result<Option<String>, SchemaError> {
        self.send_request(Request::ConvertArguments {
            schema: schema.into(),
            arguments: arguments.into(),
        })
    }

    /// Refuses a `prefix` that [`crate::Grammar::new`] refuses, or follows only past the limits:
    /// each of its values can cost a whole expansion. Unloads the validator.
    pub fn check_prefix(
        &mut self,
        format: &OutputFormat,
        tools: &[ToolSchema],
        prefix: &str,
    ) -> Result<(), EngineError> {
        if prefix.is_empty() {
            return Ok(());
        }
        let request = Request::CheckPrefix {
            schemas_json: json!([format, tools]).to_string(),
            prefix: prefix.into(),
        };
        match self.send_request(request) {
            Ok(true) => Ok(()),
            Ok(false) => Err(EngineError::InvalidRequest(INVALID_PREFIX_MESSAGE.into())),
            Err(error) => Err(error.into_engine_error("the final assistant message")),
        }
    }

    fn send_request<T: DeserializeOwned>(&mut self, request: Request) -> Result<T, SchemaError> {
        let mut connection = self.connection.take().map_or_else(Connection::spawn, Ok)?;
        match connection.exchange_messages::<Result<T, String>>(&request, &self.cancellation) {
            Ok(reply) => {
                self.connection = Some(connection);
                reply.map_err(SchemaError::Invalid)
            }
            Err(error) => Err(match connection.stop_child() {
                Some(libc::SIGPROF) => SchemaError::TimeLimit,
                // A failed allocation aborts.
                Some(libc::SIGABRT | libc::SIGSEGV) => SchemaError::MemoryLimit,
                _ => error.into(),
            }),
        }
    }
}

struct Connection {
    child: Child,
    socket: BufReader<UnixStream>,
}

impl Connection {
    fn spawn() -> io::Result<Self> {
        let (socket, child_socket) = UnixStream::pair()?;
        socket.set_read_timeout(Some(CANCELLATION_POLL_INTERVAL))?;
        socket.set_write_timeout(Some(REPLY_TIMEOUT))?;
        // This link stays valid after a package upgrade has replaced the file.
        let child = Command::new("/proc/self/exe")
            .arg0("kvmesh-schema")
            .env(ROLE_VARIABLE, "1")
            .env_remove("RUST_BACKTRACE")
            .stdin(OwnedFd::from(child_socket))
            // A panic's message could quote private text.
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()?;
        Ok(Self {
            child,
            socket: BufReader::new(socket),
        })
    }

    fn exchange_messages<T: DeserializeOwned>(
        &mut self,
        request: &Request,
        cancellation: &CancellationToken,
    ) -> io::Result<T> {
        write_message(self.socket.get_ref(), request)?;
        // Unlike a deadline, a count excludes the time for which this process itself is paused.
        for _ in 0..REPLY_TIMEOUT.as_millis() / CANCELLATION_POLL_INTERVAL.as_millis() {
            if cancellation.is_cancelled() {
                return Err(io::Error::other("the request was cancelled"));
            }
            match self.socket.fill_buf().map_err(|error| error.kind()) {
                Err(ErrorKind::WouldBlock | ErrorKind::Interrupted) => {}
                _ => {
                    self.socket
                        .get_ref()
                        .set_read_timeout(Some(REPLY_TIMEOUT))?;
                    let reply = read_message(&mut self.socket);
                    self.socket
                        .get_ref()
                        .set_read_timeout(Some(CANCELLATION_POLL_INTERVAL))?;
                    return reply;
                }
            }
        }
        Err(ErrorKind::TimedOut.into())
    }

    /// Returns the signal that ended the child.
    fn stop_child(&mut self) -> Option<i32> {
        let _ = self.child.kill();
        self.child.wait().ok()?.signal()
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.stop_child();
    }
}
