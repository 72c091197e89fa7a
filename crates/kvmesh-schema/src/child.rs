//! The schema process itself: answers requests on its standard input, which is a socket.

use std::io::{self, BufReader};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use serde_json::Value;

use crate::grammar::GrammarState;
use crate::limits::{Limits, limit_memory, remove_heap_limit, replace_cpu_timer};
use crate::protocol::{PreparedSchema, Request, read_message, write_message};
use crate::schema_defaults::{apply_defaults, check_constants};
use crate::schema_size::count_expanded_nodes;
use crate::validation::{Validator, create_validator, find_violation};

/// The environment variable that makes a program a schema process.
pub const ROLE_VARIABLE: &str = "KVMESH_SCHEMA_PROCESS";
/// Refills the CPU timer during generation. An ordinary mask takes about 1 ms on a server.
const CPU_TIME_PER_TOKEN: Duration = Duration::from_millis(100);

/// Runs before `main`, so that every program that links this crate can be its own schema process.
#[ctor::ctor(unsafe)]
fn run_if_requested() {
    if std::env::var_os(ROLE_VARIABLE).is_some() {
        let _ = serve_requests();
        std::process::exit(1);
    }
}

struct State {
    limits: Limits,
    grammar: GrammarState,
    validator: Option<Validator>,
}

/// Ends with an error when the parent closes the socket.
fn serve_requests() -> io::Result<()> {
    let socket = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    let mut reader = BufReader::new(&socket);
    let mut state = State {
        limits: Limits::CHECK,
        grammar: GrammarState::default(),
        validator: None,
    };
    // llguidance's first call installs a hook that resolves a backtrace. If that exhausts the heap,
    // the allocation error deadlocks on the backtrace's lock.
    let _ = llguidance::panic_utils::catch_unwind(|| Ok(()));
    std::panic::set_hook(Box::new(|_| {}));
    limit_memory(state.limits.heap_bytes)?;
    loop {
        let request = read_message(&mut reader)?;
        let remaining_time = replace_cpu_timer(Duration::ZERO)?;
        replace_cpu_timer(match request {
            // Its size is the operator's choice, not a client's.
            Request::LoadVocabulary { .. } => Duration::ZERO,
            Request::ComputeMask(_) => state
                .limits
                .cpu_time
                .min(remaining_time + CPU_TIME_PER_TOKEN),
            _ => state.limits.cpu_time,
        })?;
        catch_unwind(AssertUnwindSafe(|| state.answer_request(request, &socket))).unwrap_or_else(
            |_| write_message(&socket, &Err::<(), _>("the compiler fails on it")),
        )?;
    }
}

impl State {
    fn answer_request(&mut self, request: Request, socket: &UnixStream) -> io::Result<()> {
        match request {
            Request::PrepareSchema(schema) => {
                self.validator = None;
                self.grammar.discard_grammar();
                write_message(socket, &prepare_schema(&schema))
            }
            Request::LoadVocabulary {
                token_bytes,
                eos_token,
            } => {
                remove_heap_limit()?;
                let result = self.grammar.load_vocabulary(token_bytes, eos_token);
                self.limits = Limits::GENERATION;
                limit_memory(self.limits.heap_bytes)?;
                write_message(socket, &result)
            }
            Request::CompileGrammar(source) => {
                write_message(socket, &self.grammar.compile_grammar(source))
            }
            Request::StartAnswer(prefix) => {
                write_message(socket, &self.grammar.start_answer(&prefix))
            }
            Request::ComputeMask(tokens) => {
                write_message(socket, &self.grammar.compute_mask(&tokens))
            }
            Request::LoadValidator(schema) => {
                self.validator = None;
                self.grammar.discard_grammar();
                let result = parse_schema(&schema).and_then(create_validator);
                write_message(
                    socket,
                    &result.map(|validator| self.validator = Some(validator)),
                )
            }
            Request::FindViolation(json) => {
                let validator = self.validator.as_ref().ok_or("no validator is loaded");
                write_message(
                    socket,
                    &validator.map(|validator| find_violation(validator, &json)),
                )
            }
        }
    }
}

fn parse_schema(json: &str) -> Result<Value, String> {
    serde_json::from_str(json).map_err(|error| error.to_string())
}

fn prepare_schema(json: &str) -> Result<PreparedSchema, String> {
    let schema = parse_schema(json)?;
    let count_nodes =
        |schema| count_expanded_nodes(schema).map_err(|reason| format!("it {reason}"));
    count_nodes(&schema)?;
    check_constants(&schema)?;
    let schema = apply_defaults(&schema);
    Ok(PreparedSchema {
        node_count: count_nodes(&schema)?,
        json: schema.to_string(),
    })
}
