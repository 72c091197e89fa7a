//! Copies a rollout's files to one box, from which they spread to the others.

use std::fs::File;
use std::io::BufReader;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, ensure};
use clap::Args;
use kvmesh_core::file::FileId;
use kvmesh_node::distribution::chunk::{CHUNK_BYTES, ChunkEncoder, count_chunks};

use crate::admin_messages::FILES_PATH;
use crate::client::{Client, ClientOptions};
use crate::terminal::{Output, format_bytes, run_with_progress, run_with_progress_details};

#[derive(Args)]
pub struct AddOptions {
    /// The files of the current rollout, under any name
    #[arg(required = true, value_name = "FILE")]
    paths: Vec<PathBuf>,
    #[command(flatten)]
    client_options: ClientOptions,
}

/// Needs no operator key, because a box accepts only what the operator has signed.
pub fn add_files(options: AddOptions, output: Output) -> anyhow::Result<()> {
    let client = options.client_options.connect()?;
    let ids = (options.paths.iter())
        .map(|path| upload_file(&client, path))
        .collect::<anyhow::Result<Vec<_>>>()?;
    let size_text = format_bytes(ids.iter().map(|id| id.size_bytes).sum());
    let text = format!("The box has the {size_text}, and passes them on to its neighbors.");
    output.print_result(serde_json::json!({ "files": ids }), &text)
}

/// Sends the chunks that the box lacks, so a repetition continues where an earlier call ended.
pub fn upload_file(client: &Client, path: &Path) -> anyhow::Result<FileId> {
    let hash_file = || {
        // Opening a pipe would block.
        let metadata = path.metadata()?;
        ensure!(metadata.is_file(), "it is not a regular file");
        let file = File::open(path)?;
        let reader = BufReader::with_capacity(CHUNK_BYTES, &file);
        let encoder = ChunkEncoder::new(reader, metadata.len())?;
        Ok((file, encoder))
    };
    let (file, encoder) = run_with_progress(&format!("Reading {}", path.display()), hash_file)
        .with_context(|| format!("cannot read {}", path.display()))?;
    let (id, next_index) = (encoder.get_file_id(), AtomicU64::new(0));
    let describe_progress = || {
        let percent = 100 * next_index.load(Ordering::Relaxed) / count_chunks(&id);
        Some(format!(": {percent} % of {}", format_bytes(id.size_bytes)))
    };
    let send_chunks = || {
        let mut index = 0;
        while index < count_chunks(&id) {
            let encoded = (encoder.encode_chunk(&file, index))
                .context("it has changed or become unreadable")?;
            index =
                client.exchange_bytes(&format!("{FILES_PATH}/{}/{index}", id.hash), &encoded)?;
            next_index.store(index.min(count_chunks(&id)), Ordering::Relaxed);
        }
        anyhow::Ok(id)
    };
    run_with_progress_details(
        &format!("Copying {}", path.display()),
        describe_progress,
        send_chunks,
    )
    .with_context(|| format!("cannot copy {} to the box", path.display()))
}
