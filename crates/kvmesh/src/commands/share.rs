//! `kvmesh template share` and `kvmesh template unshare`.

use std::path::PathBuf;

use clap::Args;
use serde_json::json;

use crate::client::ClientOptions;
use crate::shared_texts::{SHARED_TEXTS_PATH, SharedTextChange, TextRemoval, TextsByName};
use crate::template_file::{choose_template_name, read_template_file};
use crate::terminal::{Confirmation, Output, sanitize_line};

#[derive(Args)]
pub struct ShareOptions {
    /// A text file with the start of your system message
    file: PathBuf,
    /// The name in `kvmesh template list`; an earlier text of this name is replaced [default: the file's name]
    #[arg(long)]
    name: Option<String>,
    #[command(flatten)]
    confirmation: Confirmation,
    #[command(flatten)]
    client_options: ClientOptions,
}

#[derive(Args)]
pub struct UnshareOptions {
    /// The text's name in `kvmesh template list`, or the file that you shared
    name: String,
    #[command(flatten)]
    client_options: ClientOptions,
}

pub fn share_text(options: ShareOptions, output: Output) -> anyhow::Result<()> {
    let text = read_template_file(&options.file)?;
    let name = choose_template_name(options.name, &options.file);
    let client = options.client_options.connect()?;
    confirm_sharing(&text, options.confirmation)?;
    let change = SharedTextChange {
        name: name.clone(),
        text: Some(text),
    };
    client.post_json(SHARED_TEXTS_PATH, &change)?;
    if !client.fetch_status()?.report.is_sharing {
        eprintln!("warning: this has no effect until the box is enrolled and mesh.sharing is true");
    }
    output.print_result(
        json!({"name": name, "is_shared": true}),
        &format!("Shared {name:?}. Prompts whose system message starts with it may use the neighbors' state. \
             It is not a model name: your application still sends the text. `kvmesh template list` lists it."),
    )
}

pub(super) fn confirm_sharing(text: &str, confirmation: Confirmation) -> anyhow::Result<()> {
    if !confirmation.is_given {
        // A control character could hide part of the text from the preview.
        for line in text.lines() {
            eprintln!("{}", sanitize_line(line));
        }
        eprintln!(
            "\nEvery member of the building will be able to read these {} bytes, and to keep a copy.",
            text.len()
        );
    }
    confirmation.require_answer("Share this text?")
}

/// A file is matched by its content, because its stem may be the name of another text.
fn find_shared_name(argument: &str, texts: TextsByName) -> Option<String> {
    if texts.contains_key(argument) {
        return Some(argument.to_owned());
    }
    let file_text = read_template_file(argument.as_ref()).ok()?;
    texts
        .into_iter()
        .find_map(|(name, text)| (text == file_text).then_some(name))
}

pub fn unshare_text(options: UnshareOptions, output: Output) -> anyhow::Result<()> {
    let texts = fetch_shared_texts(&options.client_options)?;
    let name = find_shared_name(&options.name, texts).unwrap_or(options.name);
    let change = SharedTextChange {
        name: name.clone(),
        text: None,
    };
    let mut response = options
        .client_options
        .connect()?
        .post_json(SHARED_TEXTS_PATH, &change)?;
    let TextRemoval {
        removed_names,
        overlapping_names,
    } = response.read_json()?;
    let mut message = match overlapping_names.is_empty() {
        true => {
            format!("Later prompts treat {name:?} as private, unless your application marks it.")
        }
        false => format!(
            "Removed {name:?}, but its text, or the start of it, is still shared as {overlapping_names:?}."
        ),
    };
    if removed_names.len() > 1 {
        message += &format!(" All names of that text were removed: {removed_names:?}.");
    }
    output.print_result(
        json!({
            "name": name,
            "is_shared": !overlapping_names.is_empty(),
            "removed_names": removed_names,
            "overlapping_names": overlapping_names,
        }),
        &format!("{message} What was already shared cannot be recalled."),
    )
}

/// Returns no texts with `--url`, because only the box's owner may read them.
pub fn fetch_shared_texts(options: &ClientOptions) -> anyhow::Result<TextsByName> {
    match options.url {
        Some(_) => Ok(TextsByName::new()),
        None => options.connect()?.get_json(SHARED_TEXTS_PATH),
    }
}
