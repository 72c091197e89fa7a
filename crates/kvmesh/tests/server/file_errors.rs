//! A file that cannot be read or written costs no data.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::{Command, Stdio};

use kvmesh::config::Config;
use rustix::fs::{CWD, Mode, mkfifoat};
use rustix::process::Signal;

use crate::harness::*;

const API_KEY: &str = "1234567890123456";

#[test]
fn unwritable_log_stops_no_task() {
    let mut test_box = TestBox::new();
    let mut command = test_box.create_command(&["serve"]);
    command.stderr(File::options().write(true).open("/dev/full").unwrap());
    test_box.start_command(command);
    test_box.check_answer(&create_text("word", 300), "question", false);
    test_box.wait_until_saved(300);
    test_box.stop_process(Signal::TERM);
}

#[test]
fn box_answers_without_its_identity_or_records_and_joins_once_they_return() {
    for name in ["identity", "records"] {
        let mut test_box = TestBox::start_member("1A", None);
        test_box.stop_process(Signal::TERM);
        let endpoint_path = test_box.config.data_directory.join("endpoint.json");
        let mut endpoint = Vec::new();
        let program_directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        test_box.run_without_directory(name, |test_box| {
            // An upgrade replaces the program while the box runs.
            let command = test_box.create_command(&[]);
            let program_path = program_directory.path().join("kvmesh");
            fs::hard_link(command.get_program(), &program_path).unwrap();
            let mut linked_command = Command::new(&program_path);
            let variables = command
                .get_envs()
                .filter_map(|(key, value)| Some((key, value?)));
            linked_command.arg("serve").env_clear().envs(variables);
            test_box.start_command(linked_command);
            fs::remove_file(&program_path).unwrap();
            fs::hard_link(command.get_program(), &program_path).unwrap();
            test_box.check_answer("text", "question", false);
            let status = test_box.get_json("/status");
            assert_eq!(status["problems"][0]["code"], "unreadable_files");
            endpoint = fs::read(&endpoint_path).unwrap();
        });
        wait_until("the box has restarted", || {
            (fs::read(&endpoint_path).unwrap() != endpoint).then_some(())
        });
        let data_directory = &test_box.config.data_directory;
        test_box.url = kvmesh::data_directory::Endpoint::load(data_directory)
            .unwrap()
            .url;
        assert_eq!(test_box.get_json("/status")["membership"]["label"], "1A");
    }
}

#[test]
fn box_without_its_identity_or_records_names_them_as_the_cause_of_a_refusal() {
    for name in ["identity", "records"] {
        let mut test_box = TestBox::start_member("1A", None);
        test_box.stop_process(Signal::TERM);
        test_box.run_without_directory(name, |test_box| {
            test_box.start_process();
            let mut request = create_chat_request("text", "question");
            request["model"] = "house".into();
            let response = test_box.post_json(CHAT_PATH, &request);
            assert!(
                response.status == 503 && response.text.contains(name),
                "{}",
                response.text
            );
            test_box.assert_failure(&["members"], "cannot read");
        });
    }
}

#[test]
fn open_request_delays_the_restart_but_later_requests_do_not() {
    let mut test_box = TestBox::start_member("1A", None);
    test_box.stop_process(Signal::TERM);
    let body = create_chat_request("text", "question").to_string();
    let mut stream = None;
    test_box.run_without_directory("identity", |test_box| {
        test_box.start_process();
        let address = test_box.url.trim_start_matches("http://");
        let stream = stream.insert(TcpStream::connect(address).unwrap());
        let headers = format!("Content-Length: {}\r\nExpect: 100-continue\r\nConnection: close", body.len());
        write!(stream, "POST {CHAT_PATH} HTTP/1.1\r\nHost: {address}\r\nContent-Type: application/json\r\n{headers}\r\n\r\n").unwrap();
        stream.read_exact(&mut [0; "HTTP/1.1 100".len()]).unwrap();
    });
    wait_until("the box refuses new requests", || {
        (test_box.send_request("GET", "/v1/models", &[], "").status == 503).then_some(())
    });
    let mut stream = stream.unwrap();
    stream.write_all(body.as_bytes()).unwrap();
    let response = std::io::read_to_string(stream).unwrap();
    assert!(response.contains("HTTP/1.1 200"), "{response}");
}

#[test]
fn signal_during_the_flush_before_a_restart_stops_the_box() {
    let mut test_box = TestBox::start_member("1A", None);
    test_box.stop_process(Signal::TERM);
    // The flush blocks until the FIFO has a reader.
    let fifo_path = test_box.config.data_directory.join("state/node.tmp");
    mkfifoat(CWD, &fifo_path, Mode::RWXU).unwrap();
    let (log_reader, log_writer) = std::io::pipe().unwrap();
    let mut lines = BufReader::new(log_reader).lines().map(Result::unwrap);
    test_box.run_without_directory("identity", |test_box| {
        let mut command = test_box.create_command(&["serve"]);
        command.stderr(log_writer);
        test_box.start_command(command);
    });
    assert!(lines.any(|line| line.contains("restarting")));
    test_box.send_signal(Signal::TERM);
    let _fifo = File::options().read(true).write(true).open(fifo_path);
    assert!(!lines.any(|line| line.contains("loading and checking the model")));
}

#[test]
fn reset_empties_a_relocated_cache_and_continues_after_an_error() {
    let mut test_box = TestBox::new();
    let data_directory = test_box.config.data_directory.clone();
    let [drive_path, unmounted_path] =
        ["drive", "unmounted"].map(|name| test_box.directory.path().join(name));
    for path in [&data_directory, &drive_path] {
        fs::create_dir(path).unwrap();
    }
    std::os::unix::fs::symlink(&drive_path, data_directory.join("blocks")).unwrap();
    fs::write(drive_path.join("hosts.blocklist"), "not the cache's").unwrap();
    test_box.start_process();
    test_box.check_answer(&create_text("word", 300), "question", true);
    test_box.wait_until_saved(300);
    test_box.stop_process(Signal::TERM);

    let foreign_path = data_directory.join("templates/backups");
    fs::create_dir_all(&foreign_path).unwrap();
    fs::rename(&drive_path, &unmounted_path).unwrap();
    test_box.assert_failure(&["reset", "--yes"], "cannot delete");
    assert!(!data_directory.join("state").exists() && foreign_path.exists());
    fs::rename(&unmounted_path, &drive_path).unwrap();
    test_box.run_json_command(&["reset", "--yes"]);
    assert_eq!(
        test_box.list_block_files(),
        [data_directory.join("blocks/hosts.blocklist")]
    );
}

#[test]
fn configuration_errors_omit_the_api_key() {
    let test_box = TestBox::new();
    for text in [
        format!("[http]\napi_key = {API_KEY}"),
        format!("[http]\napi_key = x{API_KEY}"),
        format!("[http]\napi_key = \"{API_KEY}"),
        format!("[http]\napi_key {API_KEY}"),
        format!("[mesh]\napi_key = \"{API_KEY}\""),
        format!("\nhttp = \"{API_KEY}\""),
    ] {
        let option = format!("--config={}", test_box.write_file("invalid.toml", &text));
        for arguments in [
            &["serve"][..],
            &["config", "show"],
            &["config", "set", "model.name=a"],
        ] {
            let output = test_box.run_command(&[arguments, &[&option]].concat());
            let stderr = String::from_utf8(output.stderr).unwrap();
            assert!(
                stderr.contains("line 2") && !stderr.contains(API_KEY),
                "{stderr}"
            );
        }
    }
}

#[test]
fn concurrent_configuration_changes_are_all_kept() {
    let test_box = TestBox::new();
    for _ in 0..10 {
        let path = test_box.write_file("changed.toml", "");
        let mut processes =
            ["mesh.sharing=-", "model.name=-", "http.api_key=-"].map(|assignment| {
                let mut command =
                    test_box.create_command(&["config", "set", assignment, "--config", &path]);
                command
                    .stdin(Stdio::piped())
                    .stdout(Stdio::null())
                    .spawn()
                    .unwrap()
            });
        for (process, value) in processes.iter_mut().zip(["false", "assistant", API_KEY]) {
            writeln!(process.stdin.take().unwrap(), "{value}").unwrap();
        }
        for mut process in processes {
            assert!(process.wait().unwrap().success());
        }
        let config = Config::load(path.as_ref()).unwrap();
        assert!(!config.mesh.sharing);
        assert_eq!(config.model.name.as_deref(), Some("assistant"));
        assert_eq!(config.http.api_key.as_deref(), Some(API_KEY));
    }
}

#[test]
fn box_with_a_member_list_needs_neither_its_seed_members_nor_its_join_addresses() {
    let first_box = TestBox::start_member("1A", None);
    let mut test_box = TestBox::start_member("1B", Some(&first_box));
    test_box.wait_for_members(2);
    test_box.stop_process(Signal::TERM);
    for path in ["identity/seed-members", "identity/join-addresses.json"] {
        // A file beyond the disk's size limit fails every read.
        let file = File::create(test_box.config.data_directory.join(path)).unwrap();
        file.set_len(1 << 30).unwrap();
    }
    test_box.start_process();
    assert_eq!(
        test_box.get_json("/status")["membership"]["member_count"],
        2
    );
    test_box.stop_process(Signal::KILL);
    fs::remove_dir_all(test_box.config.data_directory.join("records")).unwrap();
    fs::remove_file(test_box.config.data_directory.join("identity/seed-members")).unwrap();
    test_box.start_process();
    assert!(test_box.get_json("/status")["membership"].is_null());
}

#[test]
fn hung_read_or_write_of_the_endpoint_file_does_not_block_the_start() {
    for name in ["endpoint.json", "endpoint.tmp"] {
        let test_box = TestBox::new();
        fs::create_dir_all(&test_box.config.data_directory).unwrap();
        // Opening a FIFO blocks until its other end is opened.
        mkfifoat(CWD, test_box.config.data_directory.join(name), Mode::RWXU).unwrap();
        let mut command = test_box.create_command(&["serve", "--json"]);
        let mut process = command.stdout(Stdio::piped()).spawn().unwrap();
        let mut stdout = BufReader::new(process.stdout.take().unwrap());
        let (sender, receiver) = std::sync::mpsc::channel();
        std::thread::spawn(move || sender.send((&mut stdout).lines().next()));
        let line = receiver.recv_timeout(std::time::Duration::from_secs(120));
        process.kill().unwrap();
        process.wait().unwrap();
        assert!(line.unwrap().unwrap().unwrap().contains("url"), "{name}");
    }
}

#[test]
fn failed_write_of_the_endpoint_file_is_repeated() {
    let test_box = TestBox::new();
    let data_directory = &test_box.config.data_directory;
    fs::create_dir_all(data_directory.join("endpoint.tmp")).unwrap();
    let mut command = test_box.create_command(&["serve", "--json"]);
    let mut process = command.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(process.stdout.take().unwrap()).lines();
    lines.next().unwrap().unwrap();
    fs::remove_dir(data_directory.join("endpoint.tmp")).unwrap();
    let result = std::panic::catch_unwind(|| {
        wait_until("endpoint.json exists", || {
            data_directory.join("endpoint.json").exists().then_some(())
        })
    });
    process.kill().unwrap();
    process.wait().unwrap();
    result.unwrap();
}

#[test]
fn box_without_its_identity_or_records_flags_answers_of_the_base_model() {
    for name in ["identity", "records"] {
        let mut test_box = TestBox::start_member("1A", None);
        test_box.stop_process(Signal::TERM);
        test_box.run_without_directory(name, |test_box| {
            test_box.start_process();
            let response = test_box.post_json(CHAT_PATH, &create_chat_request("text", "question"));
            let summary = &response.parse_json()["kvmesh"];
            assert_eq!(summary["is_template_current"], false, "{summary}");
        });
    }
}
