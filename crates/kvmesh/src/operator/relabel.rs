//! `kvmesh relabel`: has an invitation sign another label for the box's key.

use std::path::PathBuf;
use std::time::UNIX_EPOCH;

use anyhow::{Context, ensure};
use clap::Args;
use kvmesh_net::mesh::{Credentials, load_view};
use kvmesh_platform::os::OsDisk;
use serde_json::json;

use super::invitation::InvitationFile;
use crate::config_options::ConfigOptions;
use crate::data_directory::DirectoryLock;
use crate::label::parse_label;
use crate::terminal::Output;

#[derive(Args)]
#[command(after_help = "Example: sudo kvmesh relabel 2B --invitation /media/usb/invitation")]
pub struct RelabelOptions {
    /// The new label
    label: String,
    /// The invitation that enrolled this box, even if it is closed, or an open one
    #[arg(long, value_name = "FILE")]
    invitation: PathBuf,
    #[command(flatten)]
    config_options: ConfigOptions,
}

pub async fn relabel_box(options: RelabelOptions, output: Output) -> anyhow::Result<()> {
    let label = parse_label(&options.label)?;
    let invitation = InvitationFile::load(&options.invitation)?.invitation;
    let data_directory = options.config_options.load_config()?.data_directory;
    let _lock = DirectoryLock::acquire(&data_directory)?;
    let disk = OsDisk::new(&data_directory);
    let credentials = (Credentials::load(&disk).await?)
        .context("this box is not enrolled; run `kvmesh join` with --label")?;
    let (id, path) = (
        credentials.key_pair.public_key(),
        options.invitation.display(),
    );
    ensure!(
        invitation.operator() == credentials.operator(),
        "nothing was changed: {path} is from the operator {:?}, but this box belongs to {:?}",
        invitation.operator(),
        credentials.operator()
    );
    ensure!(
        invitation.zone == credentials.zone(),
        "nothing was changed: {path} is for another zone; `kvmesh join --replace` moves this box there"
    );
    let view = load_view(&disk, &credentials).await?;
    ensure!(
        view.is_admitted(&id, &invitation.id()),
        "nothing was changed: {path} was closed without this box, or the box is revoked; ask the operator for a new invitation"
    );
    let old_label = credentials.label().to_owned();
    #[expect(
        clippy::disallowed_methods,
        reason = "only orders relabelings on an old disk"
    )]
    let unix_time_s = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    (credentials.relabel_box(&disk, &view, &invitation, &label, unix_time_s)).await?;
    output.print_result(
        json!({"id": id, "label": label}),
        &format!("Relabeled the box {id:?} from {old_label:?} to {label:?}. The others learn it when it starts."),
    )
}
