//! `kvmesh invite` and `kvmesh join`, and the enrolment of a box that starts from an SD image.

use std::net::{SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use clap::Args;
use kvmesh_core::identity::{KeyPair, PublicKey};
use kvmesh_net::mesh::{Credentials, Invitation, MAX_LABEL_BYTES, ViewScope};
use kvmesh_platform::os::OsDisk;
use kvmesh_platform::{Disk, commit_file};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::key_file::{KeyOptions, read_secret_file, write_secret_file};
use super::{fetch_current_view, print_result, submit_interactively};
use crate::cli::ConfigOptions;
use crate::client::ClientOptions;
use crate::commands::require_confirmation;
use crate::config::{DEFAULT_MESH_PORT, read_text_file};
use crate::data_directory::DirectoryLock;

const INVITATION_HEADER: &str = "kvmesh-invitation-1";
const JOIN_ADDRESSES_PATH: &str = "identity/join-addresses.json";
/// In the data directory of an SD image.
const IMAGE_INVITATION_FILE_NAME: &str = "invitation";
const IMAGE_LABEL_FILE_NAME: &str = "label";
const MAX_LABEL_FILE_BYTES: u64 = 1024;

#[derive(Serialize, Deserialize)]
struct InvitationFile {
    invitation: Invitation,
    join_addresses: Vec<SocketAddr>,
}

#[derive(Args)]
pub struct InviteOptions {
    /// The invitation file to create
    #[arg(required_unless_present = "close")]
    file: Option<PathBuf>,
    /// A box with a fixed address that new boxes contact first; may be repeated [default port: 11436]
    #[arg(long, value_name = "HOST[:PORT]", value_parser = parse_join_address)]
    join_address: Vec<SocketAddr>,
    /// Close an invitation: the boxes that have joined with it stay, and no others can join
    #[arg(long, value_name = "FILE_OR_ID", conflicts_with_all = ["file", "join_address"])]
    close: Option<String>,
    /// Do not ask for confirmation
    #[arg(long)]
    yes: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    key_options: KeyOptions,
    #[command(flatten)]
    client_options: ClientOptions,
}

#[derive(Args)]
pub struct JoinOptions {
    /// The invitation file; it is deleted afterwards
    file: PathBuf,
    /// Names the flat in lists and in `kvmesh revoke` [default: box- and the start of the box's ID]
    #[arg(long)]
    label: Option<String>,
    /// Do not delete the invitation file, because other boxes need this copy
    #[arg(long)]
    keep_invitation: bool,
    /// Replace an earlier enrolment with a new key, as after a revocation
    #[arg(long)]
    replace: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    config_options: ConfigOptions,
}

fn parse_join_address(text: &str) -> anyhow::Result<SocketAddr> {
    let addresses = text
        .to_socket_addrs()
        .or_else(|_| (text, DEFAULT_MESH_PORT).to_socket_addrs())?;
    // Boxes listen on IPv4 by default.
    addresses
        .min_by_key(SocketAddr::is_ipv6)
        .context("the host has no address")
}

pub fn run_invite(options: InviteOptions) -> anyhow::Result<()> {
    let Some(path) = &options.file else {
        return close_invitation(&options);
    };
    let invitation = options
        .key_options
        .load_operator()?
        .create_invitation(rand::random());
    let id = invitation.id();
    if options.join_address.is_empty() {
        eprintln!(
            "warning: without --join-address, each box needs mesh.join_addresses in its configuration"
        );
    }
    write_secret_file(
        path,
        INVITATION_HEADER,
        &InvitationFile {
            invitation,
            join_addresses: options.join_address,
        },
    )?;
    let text = format!(
        "Wrote the invitation {id} to {}.\n\
         Anyone with this file can enrol a box until you run `kvmesh invite --close {id}`.",
        path.display()
    );
    print_result(options.json, json!({"invitation": id, "file": path}), &text);
    Ok(())
}

fn close_invitation(options: &InviteOptions) -> anyhow::Result<()> {
    let argument = options.close.as_deref().unwrap_or_default();
    let id = match argument.parse::<PublicKey>() {
        Ok(id) => id,
        Err(_) => read_secret_file::<InvitationFile>(argument.as_ref(), INVITATION_HEADER)?
            .invitation
            .id(),
    };
    let operator = options.key_options.load_operator()?;
    let client = options.client_options.connect()?;
    let view = fetch_current_view(&client, &operator, ViewScope::Members)?;
    let box_count = view
        .get_members()
        .iter()
        .filter(|member| member.invitation == id)
        .count();
    let question = format!("{box_count} boxes have joined with this invitation. Admit no others?");
    require_confirmation(&question, options.yes)?;
    submit_interactively(&client, &operator.sign_invitation_closure(&view, id)?)?;
    let text = format!("Closed the invitation {id:?}. It admits {box_count} boxes.");
    print_result(
        options.json,
        json!({"invitation": id, "admitted_box_count": box_count}),
        &text,
    );
    Ok(())
}

pub async fn join_mesh(options: JoinOptions) -> anyhow::Result<()> {
    let data_directory = options.config_options.load_config()?.data_directory;
    let _lock = DirectoryLock::acquire(&data_directory)?;
    let disk = OsDisk::new(data_directory);
    if !options.replace
        && let Some(credentials) = Credentials::load(&disk).await?
    {
        bail!(
            "this box is already enrolled as {:?}; pass --replace to enrol it with a new key",
            credentials.label()
        );
    }
    let credentials = enrol_box(&disk, &options.file, options.label).await?;
    let (id, label) = (credentials.key_pair.public_key(), credentials.label());
    let mut text = format!(
        "Enrolled the box {id:?} as {label:?}. It joins the mesh when `kvmesh serve` starts."
    );
    if !options.keep_invitation {
        delete_invitation(&options.file)?;
        text += &format!("\nDeleted {}.", options.file.display());
    }
    print_result(
        options.json,
        json!({"id": id, "label": label, "operator": credentials.operator()}),
        &text,
    );
    Ok(())
}

/// Enrols the box if its data directory contains an invitation, and deletes the invitation.
pub async fn enrol_from_image(data_directory: &Path) -> anyhow::Result<()> {
    let invitation_path = data_directory.join(IMAGE_INVITATION_FILE_NAME);
    if !invitation_path.exists() {
        return Ok(());
    }
    let disk = OsDisk::new(data_directory.to_owned());
    if Credentials::load(&disk).await?.is_none() {
        let label_path = data_directory.join(IMAGE_LABEL_FILE_NAME);
        let label = label_path
            .exists()
            .then(|| read_text_file(&label_path, MAX_LABEL_FILE_BYTES))
            .transpose()?;
        let credentials = enrol_box(&disk, &invitation_path, label).await?;
        tracing::info!("enrolled as {:?}", credentials.label());
    }
    delete_invitation(&invitation_path)
}

async fn enrol_box(
    disk: &dyn Disk,
    invitation_path: &Path,
    label: Option<String>,
) -> anyhow::Result<Credentials> {
    let file: InvitationFile = read_secret_file(invitation_path, INVITATION_HEADER)?;
    ensure!(
        file.invitation.is_valid(),
        "{} has an invalid signature",
        invitation_path.display()
    );
    let key_pair = KeyPair::from_seed(rand::random());
    let label = label.unwrap_or_else(|| format!("box-{:?}", key_pair.public_key()));
    let label = label.trim_start_matches('\u{feff}').trim();
    ensure!(
        (1..=MAX_LABEL_BYTES).contains(&label.len()) && !label.contains(char::is_control),
        "the label {label:?} must have 1 to {MAX_LABEL_BYTES} bytes and no control characters"
    );
    commit_file(
        disk,
        JOIN_ADDRESSES_PATH,
        vec![serde_json::to_vec(&file.join_addresses)?.into()],
    )
    .await?;
    let credentials = Credentials::enrol(&file.invitation, key_pair, label);
    credentials.save(disk).await?;
    Ok(credentials)
}

fn delete_invitation(path: &Path) -> anyhow::Result<()> {
    std::fs::remove_file(path)
        .with_context(|| format!("the box is enrolled, but cannot delete {}", path.display()))
}

/// The addresses of the invitation that enrolled this box. A box that has joined needs none.
pub async fn load_join_addresses(disk: &dyn Disk) -> Vec<SocketAddr> {
    let content = disk.read(JOIN_ADDRESSES_PATH).await.unwrap_or_default();
    serde_json::from_slice(&content).unwrap_or_default()
}
