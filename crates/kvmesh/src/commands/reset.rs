//! `kvmesh reset`: erases what a box has learned from its resident.

use anyhow::ensure;
use clap::Args;
use kvmesh_net::neighbors::NEIGHBOR_PATHS;

use crate::config_options::ConfigOptions;
use crate::data_directory::{
    DirectoryLock, FORMER_NAMES_DIRECTORY, STATE_DIRECTORY, erase_directories,
};
use crate::shared_texts::RESIDENT_DIRECTORY;
use crate::terminal::{Confirmation, Output, run_with_progress};

/// Shared blocks and statistics are included, because they reveal which templates were used.
const ERASED_DIRECTORIES: [&str; 6] = [
    kvmesh_store::KEY_DIRECTORY,
    kvmesh_store::BLOCK_DIRECTORY,
    kvmesh_node::TEMPLATE_DIRECTORY,
    STATE_DIRECTORY,
    RESIDENT_DIRECTORY,
    FORMER_NAMES_DIRECTORY,
];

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
    run_with_progress("Erasing", || {
        erase_directories(&data_directory, &ERASED_DIRECTORIES, &NEIGHBOR_PATHS)
    })?;
    if config.http.api_key.is_some() {
        eprintln!(
            "warning: the former resident may know the API key; replace it with `kvmesh config set http.api_key=-`"
        );
    }
    output.print_result(
        serde_json::json!({"erased_directories": ERASED_DIRECTORIES}),
        "Erased the cache, statistics and shared texts. The box keeps its enrolment and its named templates.",
    )
}
