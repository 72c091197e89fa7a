//! Files that a user writes or copies, and those of a data directory that have no checksum.

use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use kvmesh::config::Config;
use kvmesh::data_directory::Endpoint;
use kvmesh::operator::{KeyOptions, enrol_from_image, load_join_addresses};
use kvmesh::template_file::read_template_file;
use kvmesh_core::digest::Digest;
use kvmesh_net::mesh::Credentials;
use kvmesh_platform::os::OsDisk;
use tempfile::TempDir;
use tokio::runtime::Runtime;

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    tokio::runtime::Builder::new_current_thread()
        .enable_time()
        .build()
        .unwrap()
});

fn write_file(directory: &TempDir, name: &str, content: impl AsRef<[u8]>) -> PathBuf {
    let path = directory.path().join(name);
    std::fs::create_dir_all(path.parent().unwrap()).unwrap();
    std::fs::write(&path, content).unwrap();
    path
}

/// A valid configuration must survive being written and read again.
pub fn check_configuration(input: &[u8]) {
    let directory = TempDir::new().unwrap();
    match Config::load(&write_file(&directory, "input.toml", input))
        .and_then(|config| config.validate().map(|()| config))
    {
        Ok(config) => {
            let path = write_file(&directory, "output.toml", config.to_toml().unwrap());
            assert_eq!(Config::load(&path).unwrap(), config);
        }
        Err(error) => assert!(!format!("{error:#}").is_empty()),
    }
}

/// `input` is a configuration, a form feed, and one assignment of `kvmesh config set` per line. An
/// accepted change must give a file that a box loads, and repeating it must change no value.
pub fn check_configuration_edits(input: &[u8]) {
    let input = String::from_utf8_lossy(input);
    let (text, lines) = input.split_once('\x0c').unwrap_or(("", &input));
    let assignments: Vec<String> = lines.lines().map(Into::into).collect();
    let Ok(edited_text) = kvmesh::apply_assignments(text, &assignments) else {
        return;
    };
    let directory = TempDir::new().unwrap();
    let load_config = |text| Config::load(&write_file(&directory, "kvmesh.toml", text)).unwrap();
    let repeated_text = kvmesh::apply_assignments(&edited_text, &assignments).unwrap();
    assert_eq!(load_config(repeated_text), load_config(edited_text));
}

/// The first byte selects the file.
pub fn check_local_files(input: &[u8]) {
    let Some((selector, content)) = input.split_first() else {
        return;
    };
    let directory = TempDir::new().unwrap();
    let disk = OsDisk::new(directory.path());
    // A secret file with a valid checksum reaches the decoder.
    let encode_secret = |header: &str| match selector / 8 % 2 {
        0 => content.to_vec(),
        _ => format!(
            "{header} {}{}\n",
            hex::encode(content),
            hex::encode(&Digest::compute(content).0[..4])
        )
        .into_bytes(),
    };
    match selector % 8 {
        0 => check_template_file(&directory, content),
        1 => {
            let path = write_file(
                &directory,
                "operator.key",
                encode_secret("kvmesh-operator-key-1"),
            );
            let options = KeyOptions {
                operator_key: Some(path),
            };
            let _ = options.load_operator();
        }
        2 => {
            write_file(
                &directory,
                "invitation",
                encode_secret("kvmesh-invitation-1"),
            );
            check_enrolment(directory.path(), &disk);
        }
        3 => {
            let invitation =
                include_bytes!("../../../crates/kvmesh/tests/compatibility/0.1.0/open-invitation");
            write_file(&directory, "invitation", invitation);
            write_file(&directory, "label", content);
            check_enrolment(directory.path(), &disk);
        }
        4 => {
            write_file(&directory, "identity/credentials", content);
            let _ = RUNTIME.block_on(Credentials::load(&disk));
        }
        _ => {
            write_file(&directory, "endpoint.json", content);
            write_file(&directory, "identity/join-addresses.json", content);
            let _ = Endpoint::load(directory.path());
            RUNTIME.block_on(load_join_addresses(&disk)).unwrap();
        }
    }
}

/// A box is enrolled exactly if enrolment reports success.
fn check_enrolment(data_directory: &Path, disk: &OsDisk) {
    RUNTIME.block_on(async {
        let result = enrol_from_image(data_directory).await;
        assert_eq!(
            Credentials::load(disk).await.unwrap().is_some(),
            result.is_ok()
        );
    });
}

/// CRLF, a BOM and a final newline must not change a template.
fn check_template_file(directory: &TempDir, content: &[u8]) {
    let read_template =
        |content: &[u8]| read_template_file(&write_file(directory, "template.txt", content)).ok();
    let expected = read_template(content);
    if let Ok(text) = str::from_utf8(content)
        && !text.contains(['\r', '\u{feff}'])
    {
        let variant = format!("\u{feff}{text}\n").replace('\n', "\r\n");
        assert_eq!(read_template(variant.as_bytes()), expected);
    }
}
