//! `kvmesh invite` and `kvmesh join`, and the enrolment of a box that starts from an SD image.

use std::net::{SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use clap::Args;
use kvmesh_core::identity::KeyPair;
use kvmesh_net::mesh::{Credentials, Invitation, MAX_LABEL_BYTES};
use kvmesh_platform::os::OsDisk;
use kvmesh_platform::{Disk, commit_file};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::ChangeOptions;
use super::key_file::{read_secret_file, write_secret_file};
use super::membership::close_invitation;
use crate::cli::ConfigOptions;
use crate::config::DEFAULT_MESH_PORT;
use crate::data_directory::DirectoryLock;
use crate::terminal::Output;
use crate::text_file::read_text_file;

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
#[command(after_help = "Examples:
  kvmesh invite /media/usb/invitation --join-address 192.0.2.1
  kvmesh invite --close /media/usb/invitation")]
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
    #[command(flatten)]
    change_options: ChangeOptions,
}

#[derive(Args)]
#[command(
    after_help = "Example: sudo kvmesh join /media/usb/invitation --label 1A --keep-invitation"
)]
pub struct JoinOptions {
    /// The invitation file; it is deleted afterwards
    file: PathBuf,
    /// Names the flat in lists and in `kvmesh revoke` [default: the earlier label, else box- and the start of the box's ID]
    #[arg(long)]
    label: Option<String>,
    /// Do not delete the invitation file, because other boxes need this copy
    #[arg(long)]
    keep_invitation: bool,
    /// Replace an earlier enrolment with a new key, as after a revocation
    #[arg(long)]
    replace: bool,
    #[command(flatten)]
    config_options: ConfigOptions,
}

fn parse_join_address(text: &str) -> anyhow::Result<SocketAddr> {
    let addresses = text
        .to_socket_addrs()
        .or_else(|_| (text, DEFAULT_MESH_PORT).to_socket_addrs())
        .map_err(|error| anyhow::anyhow!("{error}; expected an address such as 192.0.2.1"))?;
    // Boxes listen on IPv4 by default.
    addresses
        .min_by_key(SocketAddr::is_ipv6)
        .context("the host has no address")
}

pub fn run_invite(options: InviteOptions, output: Output) -> anyhow::Result<()> {
    let Some(path) = &options.file else {
        let argument = options.close.unwrap_or_default();
        let is_id =
            !Path::new(&argument).exists() && argument.bytes().all(|byte| byte.is_ascii_hexdigit());
        let id_prefix = if is_id {
            argument
        } else {
            read_invitation_file(argument.as_ref())?
                .invitation
                .id()
                .to_string()
        };
        return close_invitation(&id_prefix, &options.change_options, output);
    };
    ensure!(
        !path.exists(),
        "{} exists; use that invitation, or name another file",
        path.display()
    );
    let invitation = options
        .change_options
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
        "Wrote the invitation {id:?} to {}.\n\
         Anyone with this file can enrol a box until you run `kvmesh invite --close {id}`.",
        path.display()
    );
    output.print_result(json!({"invitation": id, "file": path}), &text)
}

fn read_invitation_file(path: &Path) -> anyhow::Result<InvitationFile> {
    let file: InvitationFile = read_secret_file(path, INVITATION_HEADER)?;
    ensure!(
        file.invitation.is_valid(),
        "{} has an invalid signature; ask the operator for another",
        path.display()
    );
    Ok(file)
}

pub async fn join_mesh(options: JoinOptions, output: Output) -> anyhow::Result<()> {
    let file = read_invitation_file(&options.file)?;
    let data_directory = options.config_options.load_config()?.data_directory;
    let _lock = DirectoryLock::acquire(&data_directory)?;
    let disk = OsDisk::new(&data_directory);
    let earlier_label = match Credentials::load(&disk).await {
        Ok(Some(credentials)) if !options.replace => bail!(
            "this box is already enrolled as {:?}; pass --replace to enrol it with a new key",
            credentials.label()
        ),
        Err(error) if !options.replace => return Err(error.into()),
        result => result
            .ok()
            .flatten()
            .map(|credentials| credentials.label().to_owned()),
    };
    let credentials = enrol_box(&disk, &file, options.label.or(earlier_label)).await?;
    let (id, label) = (credentials.key_pair.public_key(), credentials.label());
    let mut text = format!(
        "Enrolled the box {id:?} as {label:?}. It joins the mesh when it starts from {}.",
        data_directory.display()
    );
    if !options.keep_invitation {
        delete_invitation(&options.file)?;
        text += &format!("\nDeleted {}.", options.file.display());
    }
    output.print_result(
        json!({"id": id, "label": label, "operator": credentials.operator()}),
        &text,
    )
}

/// Enrols the box if its data directory contains an invitation, and deletes the invitation.
/// An enrolled box keeps its key, unless the invitation is another operator's.
pub async fn enrol_from_image(data_directory: &Path) -> anyhow::Result<()> {
    let invitation_path = data_directory.join(IMAGE_INVITATION_FILE_NAME);
    if !invitation_path.exists() {
        return Ok(());
    }
    let file = read_invitation_file(&invitation_path)?;
    let disk = OsDisk::new(data_directory);
    let label_path = data_directory.join(IMAGE_LABEL_FILE_NAME);
    let label = match Credentials::load(&disk).await? {
        Some(credentials) if credentials.operator() == file.invitation.operator() => {
            return delete_invitation(&invitation_path);
        }
        Some(credentials) => Some(credentials.label().to_owned()),
        None if label_path.exists() => Some(read_text_file(&label_path, MAX_LABEL_FILE_BYTES)?),
        None => None,
    };
    let credentials = enrol_box(&disk, &file, label).await?;
    tracing::info!("enrolled as {:?}", credentials.label());
    delete_invitation(&invitation_path)
}

async fn enrol_box(
    disk: &dyn Disk,
    file: &InvitationFile,
    label: Option<String>,
) -> anyhow::Result<Credentials> {
    let key_pair = KeyPair::from_seed(rand::random());
    let label = label.unwrap_or_else(|| format!("box-{:?}", key_pair.public_key()));
    let label = label.trim();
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
