//! `kvmesh template share` and `kvmesh template unshare`.

use std::path::PathBuf;

use clap::Args;
use serde_json::json;

use super::require_confirmation;
use crate::client::ClientOptions;
use crate::operator::read_template_file;
use crate::shared_texts::SharedTextChange;

const ROUTE: &str = "/admin/shared-texts";

#[derive(Args)]
pub struct ShareOptions {
    /// A text file with the start of your system message
    file: PathBuf,
    /// The name in `kvmesh status`; an earlier text of this name is replaced [default: the file's name]
    #[arg(long)]
    name: Option<String>,
    /// Do not ask for confirmation
    #[arg(long)]
    yes: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    client_options: ClientOptions,
}

#[derive(Args)]
pub struct UnshareOptions {
    /// The text's name in `kvmesh status`
    name: String,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    client_options: ClientOptions,
}

pub fn share_text(options: ShareOptions) -> anyhow::Result<()> {
    let text = read_template_file(&options.file)?;
    let name = options.name.unwrap_or_else(|| {
        options
            .file
            .file_stem()
            .unwrap_or_default()
            .to_string_lossy()
            .into_owned()
    });
    let client = options.client_options.connect()?;
    if !options.yes {
        eprintln!(
            "{text}\n\nEvery member of the building will be able to read these {} bytes, and to keep a copy.",
            text.len()
        );
    }
    require_confirmation("Share this text?", options.yes)?;
    client.post_json(
        ROUTE,
        &SharedTextChange {
            name: name.clone(),
            text: Some(text),
        },
    )?;
    if options.json {
        println!("{}", json!({"name": name, "is_shared": true}));
    } else {
        println!(
            "Shared {name:?}. Prompts whose system message starts with it may use the neighbors' state."
        );
    }
    Ok(())
}

pub fn unshare_text(options: UnshareOptions) -> anyhow::Result<()> {
    let name = options.name;
    options.client_options.connect()?.post_json(
        ROUTE,
        &SharedTextChange {
            name: name.clone(),
            text: None,
        },
    )?;
    if options.json {
        println!("{}", json!({"name": name, "is_shared": false}));
    } else {
        println!(
            "Later prompts treat {name:?} as private. What was already shared cannot be recalled."
        );
    }
    Ok(())
}
