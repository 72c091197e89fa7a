//! `kvmesh join`, and the enrolment of a box that starts from an SD image.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use clap::Args;
use kvmesh_core::identity::{KeyPair, PublicKey};
use kvmesh_net::mesh::{Credentials, MeshView};
use kvmesh_platform::os::OsDisk;
use kvmesh_platform::{Disk, commit_file};
use serde_json::json;

use super::invitation::InvitationFile;
use crate::cli::ConfigOptions;
use crate::data_directory::{DirectoryLock, STATE_DIRECTORY, erase_directories};
use crate::label::parse_label;
use crate::terminal::Output;
use crate::text_file::read_text_file;

const IDENTITY_DIRECTORY: &str = "identity";
const FORMER_OPERATORS_PATH: &str = "identity/former-operators.json";
const JOIN_ADDRESSES_PATH: &str = "identity/join-addresses.json";
/// In the data directory of an SD image.
const IMAGE_INVITATION_FILE_NAME: &str = "invitation";
const IMAGE_LABEL_FILE_NAME: &str = "label";
const MAX_LABEL_FILE_BYTES: u64 = 1024;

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

pub async fn join_mesh(options: JoinOptions, output: Output) -> anyhow::Result<()> {
    let file = InvitationFile::load(&options.file)?;
    let data_directory = options.config_options.load_config()?.data_directory;
    let _lock = DirectoryLock::acquire(&data_directory)?;
    let disk = OsDisk::new(&data_directory);
    let earlier_credentials = match Credentials::load(&disk).await {
        Ok(Some(credentials)) if !options.replace => bail!(
            "this box is already enrolled as {:?}; run `kvmesh relabel` to change that, or pass --replace to enrol it with a new key",
            credentials.label()
        ),
        Err(error) if !options.replace => return Err(error.into()),
        result => result.ok().flatten(),
    };
    if let Some(credentials) = &earlier_credentials {
        ensure!(
            !MeshView::load(&disk, credentials)
                .await?
                .is_invitation_closed(&file.invitation.id()),
            "{} is closed, so nothing was changed; ask the operator for a new invitation",
            options.file.display()
        );
    }
    let earlier_label = earlier_credentials
        .as_ref()
        .map(|credentials| credentials.label().to_owned());
    let credentials = enrol_box(&data_directory, &file, options.label.or(earlier_label)).await?;
    let (id, label) = (credentials.key_pair.public_key(), credentials.label());
    let mut text = format!(
        "Enrolled the box {id:?} as {label:?}. It joins the mesh when it starts from {}.",
        data_directory.display()
    );
    if let Some(earlier) =
        earlier_credentials.filter(|earlier| earlier.operator() == credentials.operator())
    {
        text += &format!(
            "\nUnless its old key is already revoked, the operator runs: kvmesh revoke {}",
            earlier.key_pair.public_key()
        );
    } else if label == format!("box-{id:?}") {
        text += "\nIt has no flat's name. `kvmesh relabel` gives it one.";
    }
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
    let file = InvitationFile::load(&invitation_path)?;
    let disk = OsDisk::new(data_directory);
    let label_path = data_directory.join(IMAGE_LABEL_FILE_NAME);
    let label = match Credentials::load(&disk).await? {
        Some(credentials) if credentials.operator() == file.invitation.operator() => {
            tracing::warn!(
                "ignoring the invitation, because the box is enrolled; `kvmesh relabel` changes its label, and `kvmesh join --replace` its key"
            );
            return delete_invitation(&invitation_path);
        }
        Some(credentials) => {
            let (old_operator, new_operator) = (credentials.operator(), file.invitation.operator());
            let content = disk.read(FORMER_OPERATORS_PATH).await.unwrap_or_default();
            let mut former_operators: Vec<PublicKey> =
                serde_json::from_slice(&content).unwrap_or_default();
            // A key is replaced because it was lost or leaked, so an old invitation is a mistake.
            ensure!(
                !former_operators.contains(&new_operator),
                "it is from the former operator {new_operator:?}; delete it, or run `kvmesh join --replace` to return to that mesh"
            );
            former_operators.push(old_operator);
            commit_file(
                &disk,
                FORMER_OPERATORS_PATH,
                vec![serde_json::to_vec(&former_operators)?.into()],
            )
            .await?;
            tracing::warn!(
                "leaving the mesh of the operator {old_operator:?} for that of {new_operator:?}, and erasing the cache"
            );
            Some(credentials.label().to_owned())
        }
        None if label_path.exists() => Some(read_label_file(&label_path)?),
        None => {
            tracing::warn!(
                "{} does not exist, so the box is named after its ID",
                label_path.display()
            );
            None
        }
    };
    let credentials = enrol_box(data_directory, &file, label).await?;
    tracing::info!("enrolled as {:?}", credentials.label());
    delete_invitation(&invitation_path)
}

/// Fails if the invitation or the label file in `data_directory` prevents [`enrol_from_image`].
pub fn check_image_files(data_directory: &Path) -> anyhow::Result<()> {
    let invitation_path = data_directory.join(IMAGE_INVITATION_FILE_NAME);
    let label_path = data_directory.join(IMAGE_LABEL_FILE_NAME);
    if invitation_path.exists() {
        InvitationFile::load(&invitation_path)?;
        if label_path.exists() {
            read_label_file(&label_path)?;
        }
    }
    Ok(())
}

fn read_label_file(path: &Path) -> anyhow::Result<String> {
    let text = read_text_file(path, MAX_LABEL_FILE_BYTES)?;
    let label = parse_label(&text).with_context(|| {
        format!(
            "{} must have one line with the flat's label",
            path.display()
        )
    })?;
    Ok(label.to_owned())
}

async fn enrol_box(
    data_directory: &Path,
    file: &InvitationFile,
    label: Option<String>,
) -> anyhow::Result<Credentials> {
    let key_pair = KeyPair::from_seed(rand::random());
    let label = label.unwrap_or_else(|| format!("box-{:?}", key_pair.public_key()));
    let label = parse_label(&label)?;
    // Whoever had a leaked operator key could have enrolled the signers of wrong state.
    // The saved neighbors are those of the old key.
    if data_directory.join(IDENTITY_DIRECTORY).exists() {
        erase_directories(
            data_directory,
            &[
                kvmesh_store::KEY_DIRECTORY,
                kvmesh_store::BLOCK_DIRECTORY,
                kvmesh_node::TEMPLATE_DIRECTORY,
                STATE_DIRECTORY,
            ],
        )?;
    }
    let disk = &OsDisk::new(data_directory);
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
    let Ok(content) = disk.read(JOIN_ADDRESSES_PATH).await else {
        return Vec::new();
    };
    serde_json::from_slice(&content)
        .inspect_err(|error| tracing::warn!("ignoring {JOIN_ADDRESSES_PATH}: {error}"))
        .unwrap_or_default()
}
