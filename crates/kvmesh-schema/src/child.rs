//! The schema process itself: answers requests on its standard input, which is a socket.

use std::io::{self, BufReader};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::panic::{AssertUnwindSafe, catch_unwind};

use kvmesh_engine::{OutputFormat, ToolSchema};

use crate::Grammar;
use crate::grammar::convert_arguments;
use crate::limits::{limit_memory, restart_cpu_timer};
use crate::protocol::{Request, read_message, write_message};
use crate::validation::{Validator, create_validator, find_violation};

/// The environment variable that makes a program a schema process.
pub const ROLE_VARIABLE: &str = "KVMESH_SCHEMA_PROCESS";

/// Runs before `main`, so that every program that links this crate can be its own schema process.
#[ctor::ctor(unsafe)]
fn run_if_requested() {
    if std::env::var_os(ROLE_VARIABLE).is_some() {
        let _ = serve_requests();
        std::process::exit(1);
    }
}

/// Ends with an error when the parent closes the socket.
fn serve_requests() -> io::Result<()> {
    let socket = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    let mut reader = BufReader::new(&socket);
    let mut validator = None;
    std::panic::set_hook(Box::new(|_| {}));
    limit_memory()?;
    loop {
        let request = read_message(&mut reader)?;
        restart_cpu_timer()?;
        catch_unwind(AssertUnwindSafe(|| {
            answer_request(request, &mut validator, &socket)
        }))
        .unwrap_or_else(|_| write_message(&socket, &Err::<(), _>("the validator fails on it")))?;
    }
}

fn answer_request(
    request: Request,
    validator: &mut Option<Validator>,
    socket: &UnixStream,
) -> io::Result<()> {
    match request {
        Request::LoadValidator(schema) => {
            *validator = None;
            let result = serde_json::from_str(&schema)
                .map_err(|error| error.to_string())
                .and_then(create_validator);
            write_message(socket, &result.map(|loaded| *validator = Some(loaded)))
        }
        Request::CheckPrefix {
            schemas_json,
            prefix,
        } => {
            *validator = None;
            let result = serde_json::from_str::<(OutputFormat, Vec<ToolSchema>)>(&schemas_json)
                .map(|(format, tools)| Grammar::new(&format, &tools, &prefix).is_ok());
            write_message(socket, &result.map_err(|error| error.to_string()))
        }
        Request::ConvertArguments { schema, arguments } => {
            let result =
                serde_json::from_str(&schema).map(|schema| convert_arguments(&schema, &arguments));
            write_message(socket, &result.map_err(|error| error.to_string()))
        }
        Request::FindViolation(json) => {
            let validator = validator.as_ref().ok_or("no validator is loaded");
            write_message(
                socket,
                &validator.map(|validator| find_violation(validator, &json)),
            )
        }
    }
}
