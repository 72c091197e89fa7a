//! `kvmesh reset`: erases what a box has learned from its resident.

use std::fs::File;
use std::io::ErrorKind;

use anyhow::{Context, ensure};
use clap::Args;

use crate::cli::ConfigOptions;
use crate::data_directory::DirectoryLock;
use crate::shared_texts::RESIDENT_DIRECTORY;
use crate::terminal::{Confirmation, Output, run_with_progress};

/// Shared blocks and statistics are included, because they reveal which templates were used.
const ERASED_DIRECTORIES: [&str; 3] = [kvmesh_store::BLOCK_DIRECTORY, "state", RESIDENT_DIRECTORY];

#[derive(Args)]
pub struct ResetOptions {
    #[command(flatten)]
    confirmation: Confirmation,
    #[command(flatten)]
    config_options: ConfigOptions,
}

pub fn reset_box(options: ResetOptions, output: Output) -> anyhow::Result<()> {
    let config = options.config_options.load_config()?;
    let data_directory = config.data_directory;
    // A mistyped path must not cost another program its `state` directory.
    ensure!(
        DirectoryLock::is_present(&data_directory),
        "no box has run in {}; pass --data-directory",
        data_directory.display()
    );
    let _lock = DirectoryLock::acquire(&data_directory)?;
    let question = format!(
        "Erase the cache, statistics and shared texts in {}?",
        data_directory.display()
    );
    options.confirmation.require_answer(&question)?;
    for name in ERASED_DIRECTORIES {
        let path = data_directory.join(name);
        match run_with_progress("Erasing", || std::fs::remove_dir_all(&path)) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            result => result.with_context(|| format!("cannot delete {}", path.display()))?,
        }
    }
    File::open(&data_directory)?.sync_all()?;
    if config.http.api_key.is_some() {
        eprintln!(
            "warning: the former resident may know the API key; replace it with `kvmesh config set http.api_key=NEW_KEY`"
        );
    }
    output.print_result(
        serde_json::json!({"erased_directories": ERASED_DIRECTORIES}),
        "Erased the cache, statistics and shared texts. The box keeps its enrolment.",
    )
}
