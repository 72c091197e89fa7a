//! Runs today's binary on the files that each release wrote. A directory beside this file holds
//! one release's files, as recorded by `scripts/record-release-fixture.sh`. Never edit them.

#[path = "../common/mod.rs"]
mod common;
mod real_model;

use std::fs;
use std::net::{Ipv4Addr, UdpSocket};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use kvmesh::config::Config;
use kvmesh::data_directory::Endpoint;
use kvmesh_core::block::VerifiedBlock;
use kvmesh_platform::os::OsDisk;
use kvmesh_store::{Cipher, ENCRYPTED_MAGIC, verify_block_file};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde::Deserialize;
use serde_json::{Value, json};
use tempfile::TempDir;

use common::{wait_for_server, wait_until};

const BOX_NAMES: [&str; 3] = ["standalone", "office", "flat"];

/// A line of `commands.jsonl`: what the release itself printed for its files.
#[derive(Deserialize)]
struct RecordedCommand {
    #[serde(rename = "box")]
    box_name: String,
    arguments: Vec<String>,
    output: Value,
}

/// A temporary copy of one release's files, and the boxes that run on it.
struct Building {
    directory: TempDir,
    /// Replaces the recorded port in every packet's destination, so that tests can run in parallel.
    mesh_port: u16,
    /// Keeps other tests off `mesh_port` while no box runs.
    _port_reservation: UdpSocket,
    servers: Vec<Child>,
}

impl Building {
    fn copy_fixture(fixture_directory: &Path) -> Self {
        let directory = TempDir::new().unwrap();
        let status = Command::new("cp")
            .arg("-R")
            .args([&fixture_directory.join("."), directory.path()])
            .status();
        assert!(status.unwrap().success());
        let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        Self {
            directory,
            mesh_port: socket.local_addr().unwrap().port(),
            _port_reservation: socket,
            servers: Vec::new(),
        }
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn get_log_path(&self, box_name: &str) -> PathBuf {
        self.get_path(&format!("{box_name}.log"))
    }

    fn create_command(&self, box_name: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_kvmesh"));
        command
            .env_clear()
            .env("HOME", self.directory.path())
            .env("KVMESH_CONFIG", format!("{box_name}.toml"))
            .env("KVMESH_OPERATOR_KEY", "operator.key")
            .current_dir(self.directory.path());
        command
    }

    fn edit_config(&self, box_name: &str, edit: impl FnOnce(&mut Config)) {
        let config_path = self.get_path(&format!("{box_name}.toml"));
        let mut config = Config::load(&config_path).unwrap();
        edit(&mut config);
        fs::write(config_path, config.to_toml().unwrap()).unwrap();
    }

    fn start_box(&mut self, box_name: &str) {
        self.edit_config(box_name, |config| {
            config.mesh.listen_address.set_port(self.mesh_port);
            config.lab.relay_port = Some(self.mesh_port);
            // Most boxes run alone, and would delay their first template by a minute.
            config.lab.isolation_timeout_s = Some(0);
        });
        let mut command = self.create_command(box_name);
        command.stderr(fs::File::create(self.get_log_path(box_name)).unwrap());
        let server = command.args(["serve", "--log-level", "warn"]).spawn();
        self.servers.push(server.unwrap());
        let data_directory = self.get_path(box_name);
        wait_for_server(self.servers.last_mut().unwrap(), &data_directory);
    }

    fn assert_no_warning(&self, box_name: &str) {
        assert_eq!(
            fs::read_to_string(self.get_log_path(box_name)).unwrap(),
            "",
            "log of {box_name}"
        );
    }

    fn kill_boxes(&mut self) {
        for mut server in self.servers.drain(..) {
            let _ = server.kill();
            server.wait().unwrap();
        }
    }

    fn run_command(&self, box_name: &str, arguments: &[impl AsRef<str>]) -> Value {
        let mut command = self.create_command(box_name);
        command.args(arguments.iter().map(AsRef::as_ref));
        let output = command.arg("--json").output().unwrap();
        let error = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success(), "{command:?}: {error}");
        assert!(!error.contains("warning: ignoring"), "{command:?}: {error}");
        serde_json::from_slice(&output.stdout).unwrap()
    }

    fn list_labels(&self, box_name: &str) -> Vec<String> {
        let members = self.run_command(box_name, &["members"]);
        let get_label = |member: &Value| member["label"].as_str().unwrap().to_owned();
        members.as_array().unwrap().iter().map(get_label).collect()
    }
}

impl Drop for Building {
    fn drop(&mut self) {
        self.kill_boxes();
    }
}

fn list_fixture_directories() -> Vec<PathBuf> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/compatibility");
    let paths = fs::read_dir(root)
        .unwrap()
        .map(|entry| entry.unwrap().path());
    let directories: Vec<_> = paths.filter(|path| path.is_dir()).collect();
    assert!(!directories.is_empty());
    directories
}

/// A later version may add fields to an object. Only a member's address may change.
fn contains_value(actual: &Value, expected: &Value) -> bool {
    match (actual, expected) {
        (Value::Object(actual), Value::Object(expected)) => expected.iter().all(|(key, value)| {
            (actual.get(key)).is_some_and(|other| key == "address" || contains_value(other, value))
        }),
        (Value::Array(actual), Value::Array(expected)) => {
            actual.len() == expected.len()
                && (actual.iter().zip(expected)).all(|(left, right)| contains_value(left, right))
        }
        _ => actual == expected,
    }
}

/// Each box runs alone, so its members, templates and cache hits can only come from its own files.
#[test]
fn data_directories_keep_identity_records_and_blocks() {
    for fixture_directory in list_fixture_directories() {
        check_recorded_commands(&fixture_directory);
    }
}

fn check_recorded_commands(fixture_directory: &Path) {
    let mut building = Building::copy_fixture(fixture_directory);
    let lines = fs::read_to_string(building.get_path("commands.jsonl")).unwrap();
    let commands: Vec<RecordedCommand> = (lines.lines())
        .map(|line| serde_json::from_str(line).unwrap())
        .collect();
    for box_name in BOX_NAMES {
        let is_recomputing = box_name != "standalone" && has_version_1_blocks(fixture_directory);
        // Any other box stays too slow to replace an unreadable block before the prompt.
        if is_recomputing {
            building.edit_config(box_name, |config| {
                config.lab.stand_in.as_mut().unwrap().prefill_tokens_per_s = Some(0.0);
            });
        }
        building.start_box(box_name);
        let box_commands = commands.iter().filter(|other| other.box_name == box_name);
        if is_recomputing {
            recompute_legacy_blocks(&building, box_name, box_commands.clone());
        }
        for command in box_commands {
            let actual = building.run_command(box_name, &command.arguments);
            assert!(
                contains_value(&actual, &command.output),
                "{}, {box_name}: expected {}, actual {actual}",
                fixture_directory.display(),
                command.output
            );
        }
        building.kill_boxes();
        building.assert_no_warning(box_name);
    }
    // The block of the resident's registered text is shared, so its hit proves the registration.
    let cached_answers = (commands.iter())
        .filter(|command| command.output["kvmesh"]["local_tokens"].as_u64() >= Some(300));
    assert_eq!(cached_answers.count(), 5);
}

fn has_version_1_blocks(fixture_directory: &Path) -> bool {
    (list_files(&fixture_directory.join("office/blocks")).iter())
        .any(|path| fs::read(path).unwrap().starts_with(b"KVMB\x01\x00"))
}

/// An enrolled box uses a block of format version 1 only after computing it again. The
/// counts prove that it opened the recorded files, and found the same keys and the same state.
fn recompute_legacy_blocks<'a>(
    building: &Building,
    box_name: &str,
    mut commands: impl Iterator<Item = &'a RecordedCommand>,
) {
    let wait_for_audits = |expected_count| {
        wait_until("the recorded blocks are recomputed", || {
            let status = &building.run_command(box_name, &["status"])["node"];
            assert_eq!(status["failed_audit_count"], 0);
            (status["audited_block_count"].as_u64() >= Some(expected_count)).then_some(())
        });
    };
    // `house` has 3 blocks, and `laundry` 1 for each of its texts. The registered text has 2.
    let shared_block_count = if box_name == "flat" { 7 } else { 5 };
    wait_for_audits(shared_block_count);
    // These releases stored no private tokens, so only a prompt can supply them.
    let is_private = |argument: &String| argument.starts_with("devices1 ");
    if let Some(command) = commands.find(|command| command.arguments.iter().any(is_private)) {
        let arguments: Vec<_> = (command.arguments.iter())
            .map(|argument| argument.replace("Second question", "Third question"))
            .collect();
        let answer = building.run_command(box_name, &arguments);
        assert!(answer["kvmesh"]["computed_tokens"].as_u64() >= Some(300));
        wait_for_audits(shared_block_count + 2);
    }
}

#[test]
fn operator_key_and_invitation_keep_working() {
    for fixture_directory in list_fixture_directories() {
        check_operator_files(&fixture_directory);
    }
}

fn check_operator_files(fixture_directory: &Path) {
    let mut building = Building::copy_fixture(fixture_directory);
    building.start_box("office");
    building.start_box("flat");
    building.run_command("office", &["invite", "--list"]);
    building.run_command(
        "standalone",
        &[
            "join",
            "closed-invitation",
            "--label=late",
            "--data-directory=late",
        ],
    );
    building.run_command("standalone", &["join", "open-invitation", "--label", "new"]);
    building.start_box("standalone");
    wait_until("the new box is listed", || {
        (building.list_labels("office") == ["flat", "new", "office"]).then_some(())
    });

    // Version 2 is staged, and these releases stored no index that says so.
    let template = building.run_command("office", &["template", "show", "laundry", "--at", "1"]);
    assert!(template["text"].as_str().unwrap().starts_with("washer1 "));
    building.run_command("office", &["template", "rollback", "garden", "--yes"]);
    let expected_template = json!({"name": "garden", "version": 3});
    wait_until("the template is restored", || {
        let templates = building.run_command("flat", &["template", "list"]);
        contains_value(&templates[0], &expected_template).then_some(())
    });

    // A republication copies the texts of imported entries.
    let show_texts = |box_name| {
        let template = building.run_command(box_name, &["template", "show", "laundry"]);
        json!([
            template["version"],
            template["text"],
            template["staged_text"]
        ])
    };
    let mut expected_texts = show_texts("office");
    expected_texts[0] = json!(3);
    building.run_command("office", &["template", "republish", "--yes"]);
    wait_until("the republication has arrived", || {
        (show_texts("standalone") == expected_texts).then_some(())
    });

    // Only a naming reads this file.
    fs::write(building.get_path("soup.txt"), "A recipe for soup").unwrap();
    building.run_command("flat", &["template", "name", "soup.txt", "--yes"]);
    let log = fs::read_to_string(building.get_log_path("flat")).unwrap();
    assert!(!log.contains("naming-debt"), "{log}");
}

#[test]
fn operator_replica_restores_every_text() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR"));
    check_recovery(&root.join("tests/compatibility/0.8.0"));
}

/// Reads the texts from a box's own files, and then from the replica, after all boxes have lost them.
fn check_recovery(fixture_directory: &Path) {
    let mut building = Building::copy_fixture(fixture_directory);
    let assert_texts = |building: &Building| {
        for (name, version, first_word) in [
            ("house", "1", "old1 "),
            ("house", "2", "rule1 "),
            ("garden", "1", "plant1 "),
            ("laundry", "1", "washer1 "),
        ] {
            let template =
                building.run_command("office", &["template", "show", name, "--at", version]);
            assert!(template.to_string().contains(first_word), "{template}");
        }
        let template = building.run_command("office", &["template", "show", "laundry"]);
        assert!(template.to_string().contains("dryer1 "), "{template}");
        let profile = building.run_command("office", &["client", "show", "assistant"]);
        assert!(profile.to_string().contains("client1 "), "{profile}");
    };
    building.start_box("office");
    assert_texts(&building);
    building.kill_boxes();
    for box_name in ["office", "flat"] {
        fs::remove_dir_all(building.get_path(box_name).join("records")).unwrap();
        building.start_box(box_name);
    }
    wait_until("the boxes have met", || {
        building
            .list_labels("office")
            .contains(&"flat".into())
            .then_some(())
    });
    building.run_command(
        "office",
        &["quorum", "recover", "--accept-members", "--yes"],
    );
    assert_texts(&building);
}

#[test]
fn name_of_an_earlier_release_is_listed_with_the_digest_of_its_text() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR"));
    let mut building = Building::copy_fixture(&root.join("tests/compatibility/0.7.0"));
    building.start_box("flat");
    let templates = building.run_command("flat", &["template", "list", "--named"]);
    let mut names = templates
        .as_array()
        .unwrap()
        .iter()
        .map(|template| template["name"].as_str().unwrap());
    let name = names.find(|name| name.starts_with("chores:")).unwrap();
    let words = Vec::from_iter((1..=20).map(|index| format!("chore{index}")));
    let digest = kvmesh_core::digest::Digest::compute(words.join(" ").as_bytes());
    assert_eq!(name, format!("chores:{}", &digest.to_string()[..32]));
}

#[test]
fn every_file_loads_without_a_warning() {
    for fixture_directory in list_fixture_directories() {
        check_loading(&fixture_directory);
    }
}

/// Covers the files that no recorded command needs, such as soft state and redundant records.
fn check_loading(fixture_directory: &Path) {
    for path in list_files(fixture_directory) {
        if path.extension() == Some("block".as_ref()) {
            read_block(&path);
        }
    }
    let mut building = Building::copy_fixture(fixture_directory);
    for box_name in BOX_NAMES {
        Endpoint::load(&building.get_path(box_name)).unwrap();
        building.start_box(box_name);
        building.run_command(box_name, &["status"]);
        building.kill_boxes();
        building.assert_no_warning(box_name);
    }
}

fn read_block(path: &Path) -> VerifiedBlock {
    let name = path.file_name().unwrap().to_str().unwrap();
    let mut content = fs::read(path).unwrap();
    if content.starts_with(&ENCRYPTED_MAGIC) {
        let disk = OsDisk::new(path.ancestors().nth(2).unwrap());
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let cipher = runtime.block_on(Cipher::load(&disk)).unwrap().unwrap();
        content = cipher.decrypt(&content).unwrap();
    }
    verify_block_file(name, content.into()).unwrap()
}

fn list_files(path: &Path) -> Vec<PathBuf> {
    if path.is_file() {
        return vec![path.to_owned()];
    }
    (fs::read_dir(path).unwrap())
        .flat_map(|entry| list_files(&entry.unwrap().path()))
        .collect()
}

/// Proves that the other tests would notice a file that today's binary can no longer read.
#[test]
fn random_bytes_in_any_one_file_fail_the_checks() {
    let mut directories = list_fixture_directories();
    directories.sort();
    let latest = directories.last().unwrap();
    let mut paths: Vec<_> = (list_files(latest).iter())
        .map(|path| path.strip_prefix(latest).unwrap().to_owned())
        .collect();
    // A lock file has no content.
    paths.retain(|path| !path.ends_with("kvmesh.lock"));
    // Only the existence of the first counts. The others served guards that the log has replaced.
    let unread_extensions = ["single-copy", "closures", "revisions", "unchecked-labels"];
    paths.retain(|path| {
        let mut extensions = unread_extensions.iter();
        !extensions.any(|extension| path.ends_with(format!("operator.key.{extension}")))
    });
    // A handshake now carries nothing that needs a guard against replays (S29).
    paths.retain(|path| !path.ends_with("state/handshakes"));
    paths.sort();
    retain_undetected_paths(latest, &mut paths);
    // Any 32 bytes are a key, and only the blocks up to 0.4.0 depend on this one.
    assert_eq!(paths, [Path::new("standalone/state/local-key.v1")]);
    retain_undetected_paths(&latest.with_file_name("0.4.0"), &mut paths);
    assert_eq!(paths, Vec::<PathBuf>::new());
}

/// Keeps those of the relative `paths` that can hold random bytes without failing a check.
fn retain_undetected_paths(fixture_directory: &Path, paths: &mut Vec<PathBuf>) {
    let core_count = std::thread::available_parallelism().unwrap().get();
    let chunk_length = paths.len().div_ceil(core_count.div_ceil(4)).max(1);
    *paths = std::thread::scope(|scope| {
        let spawn_thread =
            |chunk| scope.spawn(move || list_undetected_paths(fixture_directory, chunk));
        let threads = Vec::from_iter(paths.chunks(chunk_length).map(spawn_thread));
        (threads
            .into_iter()
            .flat_map(|thread| thread.join().unwrap()))
        .collect()
    });
}

fn list_undetected_paths(fixture_directory: &Path, paths: &[PathBuf]) -> Vec<PathBuf> {
    let copy = Building::copy_fixture(fixture_directory);
    let directory = copy.directory.path();
    let run_checks = || {
        check_loading(directory);
        check_operator_files(directory);
        check_recorded_commands(directory);
        if directory.join("operator.key.replica").exists() {
            check_recovery(directory);
        }
    };
    run_checks();
    let is_undetected = |path: &&PathBuf| {
        let mut rng = StdRng::seed_from_u64(1);
        let path = directory.join(path);
        let content = fs::read(&path).unwrap();
        let random_bytes = Vec::from_iter(content.iter().map(|_| rng.random::<u8>()));
        fs::write(&path, random_bytes).unwrap();
        let is_undetected = std::panic::catch_unwind(run_checks).is_ok();
        fs::write(&path, content).unwrap();
        is_undetected
    };
    paths.iter().filter(is_undetected).cloned().collect()
}
