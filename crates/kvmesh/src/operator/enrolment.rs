//! `kvmesh join`, and the enrolment of a box that starts from an SD image.

use std::io::{self, ErrorKind, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use clap::Args;
use kvmesh_core::identity::{KeyPair, PublicKey};
use kvmesh_net::log::names::{FormerName, StoredNames, export_template};
use kvmesh_net::mesh::{Credentials, SEED_MEMBERS_PATH, load_view};
use kvmesh_platform::os::{OsDisk, open_disk};
use kvmesh_platform::{Disk, commit_file, read_optional_file};
use serde_json::json;

use super::invitation::InvitationFile;
use crate::config_options::ConfigOptions;
use crate::data_directory::{
    DirectoryLock, FORMER_NAMES_DIRECTORY, OPERATOR_PATH, STATE_DIRECTORY, erase_directories,
    sync_ancestors,
};
use crate::label::parse_label;
use crate::shared_texts::RESIDENT_DIRECTORY;
use crate::terminal::Output;
use crate::text_file::read_text_file;

const IDENTITY_DIRECTORY: &str = "identity";
const RECORDS_DIRECTORY: &str = "records";
const FORMER_OPERATORS_PATH: &str = "identity/former-operators.json";
const JOIN_ADDRESSES_PATH: &str = "identity/join-addresses.json";
/// In the data directory of an SD image.
const IMAGE_INVITATION_FILE_NAME: &str = "invitation";
const IMAGE_LABEL_FILE_NAME: &str = "label";
const MAX_LABEL_FILE_BYTES: u64 = 1024;
const UNSHARED_TEXTS_NOTICE: &str = "Texts that were shared with the former building are private again; `kvmesh template share` shares them with this one.";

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
    let mut lock = DirectoryLock::acquire(&data_directory)?;
    if let Some(error) = lock.sync_error.take() {
        return Err(error.context("nothing was changed"));
    }
    let disk = OsDisk::new(&data_directory);
    let earlier_credentials = match Credentials::load(&disk).await {
        Ok(Some(credentials)) if !options.replace => bail!(
            "this box is already enrolled as {:?}; run `kvmesh relabel` to change that, or pass --replace to enrol it with a new key",
            credentials.label()
        ),
        Err(error) if !options.replace || error.kind() != ErrorKind::InvalidData => {
            return Err(error.into());
        }
        result => result.ok().flatten(),
    };
    if let Some(credentials) = &earlier_credentials {
        ensure!(
            !load_view(&disk, credentials)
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
    if !invitation_path.try_exists()? {
        return Ok(());
    }
    let file = InvitationFile::load(&invitation_path)?;
    let disk = open_disk(data_directory);
    let label_path = data_directory.join(IMAGE_LABEL_FILE_NAME);
    let new_operator = file.invitation.operator();
    let label = match Credentials::load(&disk).await? {
        Some(credentials) if credentials.operator() == new_operator => {
            tracing::warn!(
                "ignoring the invitation, because the box is enrolled; `kvmesh relabel` changes its label, and `kvmesh join --replace` its key"
            );
            return delete_invitation(&invitation_path);
        }
        // A key is replaced because it was lost or leaked, so an old invitation is a mistake.
        _ if is_former_operator(&disk, new_operator).await? => bail!(
            "it is from the former operator {new_operator:?}; delete it, or run `kvmesh join --replace` to return to that mesh"
        ),
        Some(credentials) => {
            let old_operator = credentials.operator();
            tracing::warn!(
                "leaving the mesh of the operator {old_operator:?} for that of {new_operator:?}, and erasing the cache"
            );
            Some(credentials.label().to_owned())
        }
        None if label_path.try_exists()? => Some(read_label_file(&label_path)?),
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

/// Fails if the invitation or the label file in `data_directory` prevents [`enrol_from_image`],
/// or if the box runs without having used the invitation.
pub fn check_image_files(data_directory: &Path) -> anyhow::Result<()> {
    let invitation_path = data_directory.join(IMAGE_INVITATION_FILE_NAME);
    let label_path = data_directory.join(IMAGE_LABEL_FILE_NAME);
    if invitation_path.exists() {
        InvitationFile::load(&invitation_path)?;
        if label_path.exists() {
            read_label_file(&label_path)?;
        }
        ensure!(
            !DirectoryLock::is_held(data_directory),
            "{} is still unused; restart the box, and read its log if this remains",
            invitation_path.display()
        );
    }
    Ok(())
}

fn read_label_file(path: &Path) -> anyhow::Result<String> {
    let text = read_text_file(path, MAX_LABEL_FILE_BYTES)?;
    parse_label(&text).with_context(|| {
        format!(
            "{} must have one line with the flat's label",
            path.display()
        )
    })
}

async fn enrol_box(
    data_directory: &Path,
    file: &InvitationFile,
    label: Option<String>,
) -> anyhow::Result<Credentials> {
    let key_pair = KeyPair::from_seed(rand::random());
    let label = label.unwrap_or_else(|| format!("box-{:?}", key_pair.public_key()));
    let label = parse_label(&label)?;
    let credentials = Credentials::enrol(&file.invitation, key_pair, &label);
    let (disk, operator) = (&open_disk(data_directory), file.invitation.operator());
    // Records also show an earlier enrolment if the identity is lost.
    if data_directory.join(IDENTITY_DIRECTORY).try_exists()?
        || data_directory.join(RECORDS_DIRECTORY).try_exists()?
    {
        let earlier_operator = load_operator(disk).await?;
        export_named_templates(disk, data_directory, &credentials).await?;
        update_former_operators(disk, earlier_operator, operator).await?;
        // Whoever had a leaked operator key could have enrolled the signers of wrong state.
        // The saved neighbors are those of the old key.
        let mut names = vec![
            kvmesh_store::KEY_DIRECTORY,
            kvmesh_store::BLOCK_DIRECTORY,
            kvmesh_node::TEMPLATE_DIRECTORY,
            STATE_DIRECTORY,
        ];
        // Stored records are valid only under their own operator's key.
        let members = load_view(disk, &credentials).await?.get_members();
        let has_other_zone = (members.iter()).any(|member| member.zone != credentials.zone());
        if has_other_zone {
            names.push(RECORDS_DIRECTORY);
            match disk.remove(SEED_MEMBERS_PATH).await {
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(error.into()),
                _ => {}
            }
        }
        // The resident chose to share texts with one building only.
        let is_same_building = !has_other_zone
            && earlier_operator.map_or(!members.is_empty(), |earlier| earlier == operator);
        if !is_same_building && data_directory.join(RESIDENT_DIRECTORY).try_exists()? {
            names.push(RESIDENT_DIRECTORY);
            let _ = writeln!(io::stderr(), "warning: {UNSHARED_TEXTS_NOTICE}");
        }
        erase_directories(data_directory, &names, &[])?;
    }
    save_json_file(disk, JOIN_ADDRESSES_PATH, &file.join_addresses).await?;
    save_json_file(disk, OPERATOR_PATH, &operator).await?;
    credentials.save(disk).await?;
    Ok(credentials)
}

/// Keeps the texts that the box has named, whose entries belong to its old key. Under a new operator,
/// it names them again once it recognizes its building. Otherwise they stay under the old key, and only
/// the operator can remove them.
async fn export_named_templates(
    disk: &dyn Disk,
    data_directory: &Path,
    new_credentials: &Credentials,
) -> anyhow::Result<()> {
    let credentials = match Credentials::load(disk).await {
        Ok(Some(credentials)) => credentials,
        Err(error) if error.kind() != ErrorKind::InvalidData => return Err(error.into()),
        _ => return Ok(()),
    };
    let new_id = new_credentials.key_pair.public_key();
    let has_new_operator = credentials.operator() != new_credentials.operator();
    let names = StoredNames::load(disk, &credentials).await?;
    names.save_former_key(disk, &credentials, new_id).await?;
    if has_new_operator {
        names.save_former_names(disk).await?;
        let kept_templates = names.read_kept_names(disk).await;
        for template in &kept_templates {
            export_template(disk, template).await?;
        }
        if !kept_templates.is_empty() {
            let _ = writeln!(
                io::stderr(),
                "warning: {} has the texts of {} names whose boxes have left; if one does not return, run `kvmesh template name` with its file",
                data_directory.join(FORMER_NAMES_DIRECTORY).display(),
                kept_templates.len()
            );
        }
    }
    for template in names
        .own_names
        .iter()
        .filter_map(FormerName::decode_template)
    {
        let path = export_template(disk, &template).await?;
        let title = template.name().split(':').next().unwrap_or_default();
        let condition = match has_new_operator {
            true => "if the box has moved to another building",
            false => "once the box has joined",
        };
        // The log of a starting box may be unwritable, and `eprintln!` would then panic.
        let _ = writeln!(
            io::stderr(),
            "warning: to keep offering {}, run `kvmesh template name --name {title} {}` {condition}",
            template.name(),
            data_directory.join(path).display()
        );
    }
    Ok(())
}

/// Returns `None` if no intact file names the box's operator.
async fn load_operator(disk: &dyn Disk) -> io::Result<Option<PublicKey>> {
    match Credentials::load(disk).await {
        Ok(Some(credentials)) => Ok(Some(credentials.operator())),
        Err(error) if error.kind() != ErrorKind::InvalidData => Err(error),
        _ => {
            let content = read_optional_file(disk, OPERATOR_PATH).await?;
            Ok(content.and_then(|content| serde_json::from_slice(&content).ok()))
        }
    }
}

/// Returns `None` if the file is damaged.
async fn load_former_operators(disk: &dyn Disk) -> io::Result<Option<Vec<PublicKey>>> {
    let content = read_optional_file(disk, FORMER_OPERATORS_PATH).await?;
    Ok(serde_json::from_slice(content.as_deref().unwrap_or(b"[]")).ok())
}

async fn is_former_operator(disk: &dyn Disk, operator: PublicKey) -> anyhow::Result<bool> {
    let former_operators = load_former_operators(disk).await?.with_context(|| {
        format!(
            "{FORMER_OPERATORS_PATH} is damaged, so {operator:?} may be a former operator; run `kvmesh join --replace` to join its mesh"
        )
    })?;
    Ok(former_operators.contains(&operator))
}

async fn update_former_operators(
    disk: &dyn Disk,
    earlier_operator: Option<PublicKey>,
    new_operator: PublicKey,
) -> io::Result<()> {
    let mut former_operators = load_former_operators(disk).await?.unwrap_or_default();
    former_operators.extend(earlier_operator);
    former_operators.retain(|operator| *operator != new_operator);
    save_json_file(disk, FORMER_OPERATORS_PATH, &former_operators).await
}

async fn save_json_file(
    disk: &dyn Disk,
    path: &str,
    value: &impl serde::Serialize,
) -> io::Result<()> {
    commit_file(disk, path, vec![serde_json::to_vec(value)?.into()]).await
}

fn delete_invitation(path: &Path) -> anyhow::Result<()> {
    let delete = || {
        std::fs::remove_file(path)?;
        // Otherwise the file returns if its drive is unplugged.
        sync_ancestors(&std::path::absolute(path)?.with_file_name(""))
    };
    delete().with_context(|| format!("the box is enrolled, but cannot delete {}", path.display()))
}

/// The addresses of the invitation that enrolled this box. A box that has joined needs none.
pub async fn load_join_addresses(disk: &dyn Disk) -> io::Result<Vec<SocketAddr>> {
    let content = read_optional_file(disk, JOIN_ADDRESSES_PATH).await?;
    Ok(serde_json::from_slice(content.as_deref().unwrap_or(b"[]"))
        .inspect_err(|error| tracing::warn!("ignoring {JOIN_ADDRESSES_PATH}: {error}"))
        .unwrap_or_default())
}
