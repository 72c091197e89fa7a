//! Writes the texts of a former mesh's names to files, from which `kvmesh template name` restores them.

use std::io;

use kvmesh_log::names::NamedTemplate;
use kvmesh_platform::{Disk, commit_file};

/// Relative to the data directory.
pub const FORMER_NAMES_DIRECTORY: &str = "former-names";

fn format_path(template: &NamedTemplate) -> String {
    format!("{FORMER_NAMES_DIRECTORY}/{}.txt", template.name())
}

/// Returns the path of the text's file.
pub async fn export_template(disk: &dyn Disk, template: &NamedTemplate) -> io::Result<String> {
    let path = format_path(template);
    commit_file(disk, &path, vec![template.text().to_string().into()]).await?;
    Ok(path)
}

pub(super) async fn remove_export(disk: &dyn Disk, template: &NamedTemplate) -> io::Result<()> {
    let _guard = disk.lock_directory(FORMER_NAMES_DIRECTORY).await;
    match disk.remove(&format_path(template)).await {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        Err(error) => Err(error),
        Ok(()) => disk.sync_directory(FORMER_NAMES_DIRECTORY).await,
    }
}
