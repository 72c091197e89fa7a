//! The command line.

use std::ffi::OsString;
use std::io::Write;
use std::process::ExitCode;

use clap::builder::{PathBufValueParser, TypedValueParser, ValueParser};
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use kvmesh_net::operator::ChangeError;

use crate::client::{ClientOptions, UnconfirmedError};
use crate::commands::{ask, certificate, config, dashboard, doctor, model, reset, status};
use crate::home_directory::expand_home_directory;
use crate::operator;
use crate::rollout::health_check::run_requested_check;
use crate::serve::{Customization, ServeOptions, run_server};
use crate::terminal::Output;
use crate::viewer::ViewerOptions;

/// Of a change that is saved but not confirmed. Other errors have 1, and usage errors 2.
const UNCONFIRMED_EXIT_STATUS: u8 = 3;
const GETTING_STARTED: &str = "\
One box:     kvmesh serve --model FILE.gguf, and then kvmesh ask
A building:  kvmesh init and kvmesh invite on your computer, and then kvmesh join on each box
The operator's guide, operator-guide.md, has every step.";

/// Serves a language model, and shares the state of common prompts with neighboring boxes.
#[derive(Parser)]
#[command(name = "kvmesh", version, after_help = GETTING_STARTED)]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    output: Output,
}

#[derive(Subcommand)]
enum Command {
    /// Run this box until SIGINT or SIGTERM
    Serve(ServeOptions),
    /// Ask this box a question
    Ask(ask::AskOptions),
    /// Show what this box has cached and saved, or the state of the building
    Status(status::StatusOptions),
    /// Check neighbors, link rates, fingerprints and flash; exits with 1 if it finds a problem
    Doctor(ClientOptions),
    /// Print a link to the dashboard; with the operator's key, the building view includes usage
    Dashboard(ViewerOptions),
    /// Print the TLS certificate of this box, for a client that should trust it
    Certificate(ClientOptions),
    /// Erase the cache and all other traces of use from a stopped box, as at a move-out
    Reset(reset::ResetOptions),
    /// Show or change the configuration of this box
    #[command(subcommand)]
    Config(config::Command),
    /// Prepare a model file for boxes
    #[command(subcommand)]
    Model(model::Command),
    #[command(flatten)]
    Operator(operator::Command),
}

/// Runs the command that the process's arguments name.
pub fn run_main(customization: Customization) -> ExitCode {
    run_main_from(std::env::args_os(), customization)
}

/// Like [`run_main`]. The first of `arguments` is the program's name.
pub fn run_main_from(
    arguments: impl IntoIterator<Item = impl Into<OsString> + Clone>,
    customization: Customization,
) -> ExitCode {
    kvmesh_llama::configure_allocator();
    run_requested_check();
    let CommandLine { command, output } =
        parse_command_line(arguments.into_iter().map(Into::into).collect());
    let result = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()
        .map_err(anyhow::Error::from)
        .and_then(|runtime| {
            let result = runtime.block_on(run_command(command, output, customization));
            // Dropping the runtime would wait for a read that hangs.
            runtime.shutdown_background();
            result
        });
    result.unwrap_or_else(|error| {
        let _ = writeln!(std::io::stderr(), "error: {error:#}");
        if output.is_json {
            let _ = output.print_result(serde_json::json!({"error": format!("{error:#}")}), "");
        }
        match error.downcast_ref() {
            Some(ChangeError::Unconfirmed(_)) => ExitCode::from(UNCONFIRMED_EXIT_STATUS),
            _ if error.is::<UnconfirmedError>() => ExitCode::from(UNCONFIRMED_EXIT_STATUS),
            _ => ExitCode::FAILURE,
        }
    })
}

/// Exits after `--help`, `--version` or an error.
fn parse_command_line(arguments: Vec<OsString>) -> CommandLine {
    let matches = expand_path_arguments(CommandLine::command()).try_get_matches_from(&arguments);
    let result = matches.and_then(|matches| CommandLine::from_arg_matches(&matches));
    result.unwrap_or_else(|error| {
        let mut options = arguments.iter().take_while(|argument| *argument != "--");
        if error.use_stderr() && options.any(|option| option == "--json") {
            // Later paragraphs have the usage.
            let text = error.to_string();
            let message = text.trim_start_matches("error: ").split("\n\n").next();
            let _ =
                Output { is_json: true }.print_result(serde_json::json!({"error": message}), "");
        }
        error.exit()
    })
}

/// Makes every path argument of `command` and of its subcommands expand a leading `~`.
fn expand_path_arguments(command: clap::Command) -> clap::Command {
    let path_type = ValueParser::path_buf().type_id();
    command
        .mut_subcommands(expand_path_arguments)
        .mut_args(|argument| {
            if argument.get_value_parser().type_id() != path_type {
                return argument;
            }
            argument.value_parser(PathBufValueParser::new().try_map(expand_home_directory))
        })
}

async fn run_command(
    command: Command,
    output: Output,
    customization: Customization,
) -> anyhow::Result<ExitCode> {
    match command {
        Command::Serve(options) => run_server(options, output, customization).await?,
        Command::Ask(options) => ask::ask_question(options, output)?,
        Command::Status(options) => return status::print_status(options, output),
        Command::Doctor(options) => return doctor::diagnose_box(&options, output),
        Command::Dashboard(options) => dashboard::print_link(&options, output)?,
        Command::Certificate(options) => certificate::print_certificate(&options, output)?,
        Command::Reset(options) => reset::reset_box(options, output)?,
        Command::Config(command) => config::run_command(command, output).await?,
        Command::Model(command) => model::run_command(command, output)?,
        Command::Operator(command) => operator::run_command(command, output).await?,
    }
    Ok(ExitCode::SUCCESS)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_command_has_json_and_describes_itself_and_its_arguments() {
        let mut root = CommandLine::command();
        root.build();
        let mut commands = vec![&root];
        while let Some(command) = commands.pop() {
            let name = command.get_name();
            assert!(command.get_about().is_some(), "{name}");
            assert!(
                command
                    .get_arguments()
                    .all(|argument| argument.get_help().is_some()),
                "{name}"
            );
            assert!(
                command
                    .get_arguments()
                    .any(|argument| argument.get_long() == Some("json")),
                "{name}"
            );
            commands.extend(
                command
                    .get_subcommands()
                    .filter(|command| command.get_name() != "help"),
            );
        }
    }
}
