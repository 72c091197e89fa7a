//! `kvmesh template name` and `kvmesh template withdraw`.

use std::path::PathBuf;

use clap::Args;
use kvmesh_net::log::names::NAME_SEPARATOR;
use serde::Deserialize;
use serde_json::json;

use super::share::confirm_sharing;
use crate::api::named_templates::{
    NAMED_TEMPLATES_PATH, NamedTemplateSummary, NamingRequest, TemplateName, WITHDRAWAL_PATH,
    WithdrawalRequest,
};
use crate::client::{Client, ClientOptions};
use crate::clock::get_unix_time_ms;
use crate::template_file::{choose_template_name, read_template_file};
use crate::terminal::{Confirmation, Output, run_with_progress, sanitize_line};

const SAVE_MESSAGE: &str = "Waiting up to 70 s until the quorum has saved the change";

#[derive(Args)]
pub struct NameOptions {
    /// A plain text file of at most 60 KB
    file: PathBuf,
    /// Up to 31 letters, digits, '-', '_' or '.'; a digest of the text is appended [default: the file's name]
    #[arg(long)]
    name: Option<String>,
    #[command(flatten)]
    confirmation: Confirmation,
    #[command(flatten)]
    client_options: ClientOptions,
}

#[derive(Args)]
pub struct WithdrawOptions {
    /// The whole name, as `kvmesh template list` prints it
    name: String,
    #[command(flatten)]
    client_options: ClientOptions,
}

pub fn name_template(options: NameOptions, output: Output) -> anyhow::Result<()> {
    let has_title = options.name.is_some();
    let mut request = NamingRequest {
        text: read_template_file(&options.file)?,
        title: choose_template_name(options.name, &options.file),
        issued_unix_ms: 0,
    };
    // The files in `former-names/` have whole names.
    if !has_title && let Some(index) = request.title.find(NAME_SEPARATOR) {
        request.title.truncate(index);
    }
    let client = options.client_options.connect()?;
    confirm_sharing(&request.text, options.confirmation)?;
    request.issued_unix_ms = get_unix_time_ms();
    let response: TemplateName = run_with_progress(SAVE_MESSAGE, || {
        client.exchange_json(NAMED_TEMPLATES_PATH, &request)
    })?;
    let message = format!(
        "Every box will list the text as the model {}",
        response.name
    );
    output.print_result(response, &message)
}

pub fn withdraw_template(options: WithdrawOptions, output: Output) -> anyhow::Result<()> {
    let request = WithdrawalRequest {
        name: options.name,
        issued_unix_ms: get_unix_time_ms(),
    };
    let client = options.client_options.connect()?;
    run_with_progress(SAVE_MESSAGE, || client.post_json(WITHDRAWAL_PATH, &request))?;
    let message = format!(
        "Withdrew {}. What was already shared cannot be recalled.",
        request.name
    );
    output.print_result(TemplateName { name: request.name }, &message)
}

pub fn show_template(name: &str, options: &ClientOptions, output: Output) -> anyhow::Result<()> {
    #[derive(Deserialize)]
    struct Model {
        system: String,
    }
    let model: Model = (options.connect()?).exchange_json("/api/show", &json!({"model": name}))?;
    // Another resident's text must not control the terminal.
    let lines: Vec<_> = model.system.lines().map(sanitize_line).collect();
    output.print_result(
        json!({"name": name, "text": model.system}),
        &lines.join("\n"),
    )
}

pub fn fetch_templates(client: &Client) -> anyhow::Result<Vec<NamedTemplateSummary>> {
    client.get_json(NAMED_TEMPLATES_PATH)
}
