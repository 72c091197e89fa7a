//! `kvmesh rollout`, with tiny real models.

use std::collections::BTreeMap;
use std::io::Write;
use std::net::TcpStream;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use kvmesh::config::Config;
use kvmesh::data_directory::Endpoint;
use kvmesh_core::file::{FILE_DIRECTORY, FileId};
use kvmesh_engine::{Message, Prompt, Role, generate_uncached};
use rustix::fs::{Mode, OFlags};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::common::TIMEOUT;
use crate::common::tiny_model::TinyModel;
use crate::harness::{
    ANSWER_TOKENS, CHAT_PATH, TestBox, create_chat_request, create_text, run_future, wait_until,
};

const BUDGET_KEY: &str = "cache.budget_bytes";
const LOG_FILE_NAME: &str = "kvmesh.log";
/// llama.cpp aborts at more than 512 layers.
const ABORTING_MODEL: TinyModel = TinyModel {
    layer_count: 513,
    head_count: 1,
    ..TinyModel::new(1)
};

struct Building {
    boxes: Vec<TestBox>,
    key_option: String,
}

impl Building {
    fn start(box_count: usize, configure: impl Fn(usize, &mut Config)) -> Self {
        let labels = Vec::from_iter((0..box_count).map(|index| format!("{index}A")));
        let mut boxes: Vec<TestBox> = Vec::new();
        for (index, label) in labels.iter().enumerate() {
            let mut test_box = TestBox::new();
            test_box.enrol_box(label, boxes.first());
            test_box.config.model.thread_count = Some(1);
            test_box.config.mark_settings_as_presets();
            configure(index, &mut test_box.config);
            start_with_log(&mut test_box);
            boxes.push(test_box);
        }
        for test_box in &boxes {
            test_box.wait_for_members(box_count);
        }
        boxes[0].close_invitation(&Vec::from_iter(labels.iter().map(String::as_str)));
        let key_option = boxes[0].write_operator_key();
        Self { boxes, key_option }
    }

    #[track_caller]
    fn run_rollout(&self, arguments: &[&str]) -> Value {
        let arguments = [&["rollout"], arguments, &["--yes", &self.key_option]].concat();
        self.boxes[0].run_json_command(&arguments)
    }

    #[track_caller]
    fn wait_for_state(&self, state: &str) -> Value {
        wait_until(state, || {
            let arguments = ["rollout", "status", "--json", &self.key_option];
            let output = self.boxes[0].run_command(&arguments);
            let mut status: Value = serde_json::from_slice(&output.stdout).unwrap();
            (status["rollouts"][0]["state"] == state).then(|| status["rollouts"][0].take())
        })
    }

    fn write_model(&self, name: &str, model: TinyModel) -> String {
        let path = self.boxes[0].directory.path().join(name);
        model.write_file(&path);
        path.display().to_string()
    }
}

fn start_with_log(test_box: &mut TestBox) {
    start_logging_command(test_box, create_logging_command(test_box));
}

/// The endpoint file precedes the log line of the start.
fn start_logging_command(test_box: &mut TestBox, command: Command) {
    test_box.start_command(command);
    wait_until("the start is logged", || {
        (count_log_lines(test_box, "serving ") > 0).then_some(())
    });
}

fn create_logging_command(test_box: &TestBox) -> Command {
    let mut command = test_box.create_command(&["serve"]);
    let log = std::fs::File::create(test_box.directory.path().join(LOG_FILE_NAME));
    command.stderr(log.unwrap());
    command
}

/// Since the last [`start_with_log`].
fn count_log_lines(test_box: &TestBox, text: &str) -> usize {
    let log = std::fs::read_to_string(test_box.directory.path().join(LOG_FILE_NAME));
    log.unwrap().matches(text).count()
}

/// Returns `None` if a switch has closed the connection.
fn try_request(url: &str, body: Option<Value>) -> Option<Value> {
    let config = ureq::Agent::config_builder().proxy(None);
    let agent = config.timeout_global(Some(TIMEOUT)).build().new_agent();
    let response = match body {
        Some(body) => agent.post(url).send_json(body),
        None => agent.get(url).call(),
    };
    response.ok()?.body_mut().read_json().ok()
}

#[track_caller]
fn wait_for_report(test_box: &TestBox, pointer: &str, expected: impl Into<Value>) -> Value {
    let expected = expected.into();
    wait_until(&format!("{pointer} is {expected}"), || {
        let status = try_request(&format!("{}/status", test_box.url), None)?;
        (status["report"].pointer(pointer) == Some(&expected)).then_some(status)
    })
}

fn copy_directory(source: &Path, destination: &Path) {
    let _ = std::fs::remove_dir_all(destination);
    let status = Command::new("cp")
        .arg("-a")
        .args([source, destination])
        .status();
    assert!(status.unwrap().success());
}

#[test]
fn setting_reaches_every_box_unless_its_resident_has_chosen_it() {
    let mut building = Building::start(4, |index, config| {
        if index == 1 {
            config.cache.budget_bytes = 7_000_000;
        }
        config.mesh.sharing = index != 2;
    });
    building.boxes[3].stop_process(Signal::TERM);
    let process_id = Endpoint::load(&building.boxes[2].config.data_directory)
        .unwrap()
        .pid;
    let assignment = format!("{BUDGET_KEY}=5_000_000");
    assert_eq!(building.run_rollout(&["config", &assignment])["version"], 1);
    assert_eq!(
        building.run_rollout(&["config", &assignment])["is_changed"],
        false
    );
    start_with_log(&mut building.boxes[3]);
    for index in [0, 2, 3] {
        wait_for_report(&building.boxes[index], "/cache_budget_bytes", 5_000_000);
    }
    assert_eq!(building.wait_for_state("finished")["done_count"], 3);

    let status = wait_for_report(&building.boxes[2], "/rollouts/0/phase", "done");
    assert_eq!(status["report"]["is_sharing"], false);
    let change =
        format!("The operator's config rollout 1 changed {BUDGET_KEY} from 1000000000 to 5000000.");
    assert_eq!(status["rollouts"]["changes"], json!([change]));
    assert_eq!(
        Endpoint::load(&building.boxes[2].config.data_directory)
            .unwrap()
            .pid,
        process_id
    );
    let config = building.boxes[2].run_json_command(&["config", "show"]);
    assert_eq!(config["cache"]["budget_bytes"], 5_000_000);
    let status = wait_for_report(&building.boxes[1], "/rollouts/0/phase", "declined");
    assert_eq!(status["report"]["cache_budget_bytes"], 7_000_000);
    assert_eq!(count_log_lines(&building.boxes[1], "restarting"), 0);

    building.run_rollout(&["rollback"]);
    assert_eq!(building.run_rollout(&["rollback"])["is_changed"], false);
    for index in [0, 2, 3] {
        wait_for_report(&building.boxes[index], "/cache_budget_bytes", 1_000_000_000);
    }
}

#[test]
fn box_that_has_missed_a_pause_does_not_switch() {
    let mut building = Building::start(4, |_, _| {});
    let assignment = format!("{BUDGET_KEY}=5000000");
    building.run_rollout(&["config", &assignment, "--wave-time=3600"]);
    let has_switched = |test_box: &TestBox| count_log_lines(test_box, "trying the config") > 0;
    let progress = wait_until("the first wave has switched", || {
        Some(building.wait_for_state("running")).filter(|progress| progress["done_count"] == 2)
    });
    assert!((3500..3700).contains(&progress["remaining_time_s"].as_u64().unwrap()));
    let index = (1..4)
        .find(|index| !has_switched(&building.boxes[*index]))
        .unwrap();

    // The box's turn comes, but it cannot save its attempt.
    let state_path = building.boxes[index]
        .config
        .data_directory
        .join("rollout-state");
    std::fs::write(&state_path, "").unwrap();
    building.run_rollout(&["config", &assignment, "--wave-time=0"]);
    wait_for_report(&building.boxes[index], "/rollouts/0/phase", "disk_error");
    building.boxes[index].stop_process(Signal::TERM);
    std::fs::remove_file(state_path).unwrap();
    assert_eq!(building.run_rollout(&["pause"])["is_paused"], true);
    building.wait_for_state("paused");
    let arguments = [
        "rollout",
        "config",
        "model.thread_count=2",
        "--yes",
        &building.key_option,
    ];
    building.boxes[0].assert_failure(&arguments, "would also spread cache.budget_bytes");

    let others = Vec::from_iter((0..4).filter(|other| *other != index));
    for other in &others {
        building.boxes[*other].send_signal(Signal::STOP);
    }
    start_with_log(&mut building.boxes[index]);
    // Longer than a wave and the idle time.
    std::thread::sleep(Duration::from_secs(8));
    for other in &others {
        building.boxes[*other].send_signal(Signal::CONT);
    }
    wait_for_report(
        &building.boxes[index],
        "/rollouts/0/remaining_time_s",
        Value::Null,
    );
    assert!(!has_switched(&building.boxes[index]));
    building.run_rollout(&["resume"]);
    for test_box in &building.boxes {
        wait_for_report(test_box, "/cache_budget_bytes", 5_000_000);
    }
}

#[test]
fn box_with_sharing_off_finishes_its_answer_before_it_switches() {
    let building = Building::start(1, |_, config| {
        config.mesh.sharing = false;
        config.lab.stand_in.as_mut().unwrap().decode_time_s = Some(0.5);
    });
    let test_box = &building.boxes[0];
    building.run_rollout(&["config", "http.queue_capacity=9", "--accept-members"]);
    while count_log_lines(test_box, "trying the config") == 0 {
        test_box.check_answer("rules", "question", false);
    }
}

#[test]
fn client_recording_continues_after_a_switch() {
    let building = Building::start(1, |_, _| {});
    let test_box = &building.boxes[0];
    let directory = test_box.directory.path().join("recordings");
    let directory_option = format!("--output-directory={}", directory.display());
    let arguments = ["client", "record", &directory_option, "--count=1"];
    let mut recorder = test_box.create_command(&arguments).spawn().unwrap();
    let wait_until_recording = || {
        wait_until("the box is recording", || {
            try_request(&format!("{}/status", test_box.url), None)?["recording_time_s"].as_u64()
        })
    };
    wait_until_recording();
    building.run_rollout(&["config", "http.queue_capacity=9", "--accept-members"]);
    wait_for_report(test_box, "/rollouts/0/phase", "done");
    wait_until_recording();
    test_box.check_answer("rules", "question", false);
    assert!(recorder.wait().unwrap().success());
    assert!(directory.join("request-001.json").exists());
}

#[test]
fn busy_box_keeps_accepting_requests_until_a_gap() {
    let building = Building::start(1, |_, _| {});
    let test_box = &building.boxes[0];
    let mut stream = TcpStream::connect(test_box.url.trim_start_matches("http://")).unwrap();
    write!(
        stream,
        "POST {CHAT_PATH} HTTP/1.1\r\nContent-Length: 2\r\n\r\n{{"
    )
    .unwrap();
    building.run_rollout(&["config", "http.queue_capacity=9", "--accept-members"]);
    // Between the ends of the first and the second deferral.
    std::thread::sleep(Duration::from_secs(12));
    assert_eq!(count_log_lines(test_box, "restarting"), 0);
    drop(stream);
    wait_for_report(test_box, "/rollouts/0/phase", "done");
}

#[test]
fn prompt_does_not_wait_behind_an_open_request_before_a_switch() {
    let building = Building::start(1, |_, config| {
        config.mesh.sharing = false;
        // The first answer below outlasts the test, unless its client hangs up.
        config.lab.stand_in.as_mut().unwrap().decode_time_s = Some(0.5);
    });
    let test_box = &building.boxes[0];
    let mut request = create_chat_request("rules", "Tell a long story");
    (request["max_tokens"], request["stream"]) = (json!(4000), json!(true));
    let body = request.to_string();
    let mut stream = TcpStream::connect(test_box.url.trim_start_matches("http://")).unwrap();
    let length = body.len();
    write!(
        stream,
        "POST {CHAT_PATH} HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: {length}\r\n\r\n{body}"
    )
    .unwrap();
    building.run_rollout(&["config", "http.queue_capacity=9", "--accept-members"]);
    wait_until("the box has saved its attempt", || {
        let texts = ["waiting for a gap", "restarting for"];
        (texts.iter().any(|text| count_log_lines(test_box, text) > 0)).then_some(())
    });
    test_box.check_answer("rules", "question", false);
    assert_eq!(count_log_lines(test_box, "restarting for"), 0);
    drop(stream);
    wait_for_report(test_box, "/rollouts/0/phase", "done");
}

#[test]
fn log_that_has_lost_the_latest_entry_does_not_undo_it() {
    let mut building = Building::start(1, |_, _| {});
    let records_path = building.boxes[0].config.data_directory.join("records");
    let backup_path = building.boxes[0].directory.path().join("backup");
    for (budget_bytes, source, destination) in [
        (5_000_000, &records_path, &backup_path),
        (6_000_000, &backup_path, &records_path),
    ] {
        let assignment = format!("{BUDGET_KEY}={budget_bytes}");
        building.run_rollout(&["config", &assignment, "--accept-members"]);
        wait_for_report(&building.boxes[0], "/cache_budget_bytes", budget_bytes);
        building.boxes[0].stop_process(Signal::TERM);
        copy_directory(source, destination);
        start_with_log(&mut building.boxes[0]);
    }
    let report = &building.boxes[0].get_json("/status")["report"];
    assert_eq!(report["cache_budget_bytes"], 6_000_000);
    assert_eq!(report["rollouts"], json!([]));
}

#[test]
fn damaged_model_is_downloaded_again_while_the_box_uses_its_own() {
    let mut building = Building::start(3, |_, _| {});
    building.run_rollout(&[
        "model",
        &building.write_model("tiny.gguf", TinyModel::new(1)),
    ]);
    let test_box = &mut building.boxes[2];
    wait_for_report(test_box, "/model_name", "tiny");
    test_box.stop_process(Signal::TERM);
    let endpoint = std::fs::read(test_box.config.data_directory.join("endpoint.json")).unwrap();
    let fingerprint = serde_json::from_slice::<Value>(&endpoint).unwrap()["fingerprint"].take();
    for entry in std::fs::read_dir(test_box.config.data_directory.join("rollout")).unwrap() {
        let file = std::fs::File::options()
            .write(true)
            .open(entry.unwrap().path());
        file.unwrap().write_all_at(b"damage", 100_000).unwrap();
    }
    start_with_log(test_box);
    assert_eq!(count_log_lines(test_box, "tiny.gguf is damaged"), 1);
    wait_for_report(test_box, "/fingerprint", fingerprint);
    assert_eq!(count_log_lines(test_box, "serving stand-in"), 1);
}

#[test]
fn transient_read_error_at_a_start_keeps_the_rolled_out_model() {
    let mut building = Building::start(1, |_, _| {});
    let path = building.write_model("tiny.gguf", TinyModel::new(1));
    building.run_rollout(&["model", &path, "--accept-members"]);
    let test_box = &mut building.boxes[0];
    wait_for_report(test_box, "/model_name", "tiny");
    for (file_name, failure_count) in [("tiny.gguf", 1), ("selections", 3)] {
        test_box.stop_process(Signal::TERM);
        let source = format!(
            "#include <errno.h>\n#include <fcntl.h>\n#include <string.h>\n#include <unistd.h>\n\
             int open64(const char *path, int flags, int mode) {{ static int count;\n\
             if (!strstr(path, \"{file_name}\") || count++ >= {failure_count})\n\
             return openat(AT_FDCWD, path, flags, mode);\n\
             write(2, \"injected EIO\\n\", 13); errno = EIO; return -1; }}"
        );
        let source_path = test_box.write_file("open.c", &source);
        let library_path = format!("{source_path}.so");
        let options = ["-shared", "-fPIC", &source_path, "-o", &library_path];
        assert!(Command::new("cc").args(options).status().unwrap().success());
        let mut command = create_logging_command(test_box);
        command.env("LD_PRELOAD", library_path);
        start_logging_command(test_box, command);
        assert_eq!(count_log_lines(test_box, "injected EIO"), failure_count);
        assert_eq!(count_log_lines(test_box, "serving tiny"), 1, "{file_name}");
    }
}

/// Starts the box so that, after `success_count` successes, opening a path that contains one of
/// `names` fails with EIO. Deleting the returned file ends the errors.
fn start_with_read_errors(test_box: &mut TestBox, names: &[&str], success_count: usize) -> String {
    let flag_path = test_box.write_file("read-errors", "");
    let condition = Vec::from_iter(names.iter().map(|name| format!("strstr(path, {name:?})")));
    let condition = condition.join(" || ");
    let source = format!(
        "#include <errno.h>\n#include <fcntl.h>\n#include <string.h>\n#include <unistd.h>\n\
         int open64(const char *path, int flags, int mode) {{ static int count;\n\
         if (!({condition}) || count++ < {success_count} || access({flag_path:?}, F_OK))\n\
         return openat(AT_FDCWD, path, flags, mode);\n\
         errno = EIO; return -1; }}"
    );
    let source_path = test_box.write_file("open.c", &source);
    let library_path = format!("{source_path}.so");
    let options = ["-shared", "-fPIC", &source_path, "-o", &library_path];
    assert!(Command::new("cc").args(options).status().unwrap().success());
    let mut command = create_logging_command(test_box);
    command.env("LD_PRELOAD", library_path);
    start_logging_command(test_box, command);
    flag_path
}

/// Sends the same long prompt at each call.
fn count_reused_tokens(test_box: &TestBox) -> u64 {
    let mut request = create_chat_request(&create_text("rule", 60), "Hello");
    request["model"] = json!("tiny");
    let response = test_box.post_json(CHAT_PATH, &request).parse_json();
    (response["kvmesh"]["local_tokens"].as_u64()).unwrap_or_else(|| panic!("{response}"))
}

/// Returns a box that has saved blocks of the rolled-out model `tiny`, and their files.
fn start_building_with_rolled_out_cache() -> (Building, Vec<PathBuf>) {
    let mut building = Building::start(1, |_, _| {});
    let path = building.write_model("tiny.gguf", TinyModel::new(1));
    building.run_rollout(&["model", &path, "--accept-members"]);
    wait_for_report(&building.boxes[0], "/model_name", "tiny");
    // The box must not depend on another attempt, which the pause forbids.
    building.run_rollout(&["pause"]);
    let test_box = &mut building.boxes[0];
    assert_eq!(count_reused_tokens(test_box), 0);
    test_box.wait_until_saved(256);
    test_box.stop_process(Signal::TERM);
    let mut paths = test_box.list_block_files();
    paths.retain(|path| path.extension() == Some("block".as_ref()));
    assert!(!paths.is_empty());
    (building, paths)
}

#[track_caller]
fn assert_fallback_keeps_files(test_box: &TestBox, block_paths: &[PathBuf]) {
    assert_eq!(count_log_lines(test_box, "serving stand-in"), 1);
    test_box.check_answer(&create_text("garden", 300), "question", false);
    wait_until("the fallback has saved a block", || {
        let paths = test_box.list_block_files();
        (paths.iter().any(|path| !block_paths.contains(path))).then_some(())
    });
    assert!(block_paths.iter().all(|path| path.exists()));
}

#[track_caller]
fn assert_return_reuses_cache(test_box: &TestBox, block_paths: &[PathBuf]) {
    wait_for_report(test_box, "/model_name", "tiny");
    assert!(count_reused_tokens(test_box) >= 256);
    let get_fingerprint_tag =
        |path: &PathBuf| path.file_name().unwrap().to_str().unwrap()[..16].to_owned();
    let expected_tag = get_fingerprint_tag(&block_paths[0]);
    wait_until("the fallback's blocks are deleted", || {
        let paths = test_box.list_block_files();
        (paths
            .iter()
            .all(|path| get_fingerprint_tag(path) == expected_tag))
        .then_some(())
    });
}

#[test]
fn long_read_error_at_a_start_keeps_the_cache_and_ends_with_the_rolled_out_model() {
    let (mut building, block_paths) = start_building_with_rolled_out_cache();
    let test_box = &mut building.boxes[0];
    for (names, success_count) in [
        (&["tiny.gguf"][..], 0),
        // The errors begin between the verification and the load.
        (&["tiny.gguf"], 1),
        (&["selections"], 0),
    ] {
        let flag_path = start_with_read_errors(test_box, names, success_count);
        assert_fallback_keeps_files(test_box, &block_paths);
        std::fs::remove_file(flag_path).unwrap();
        assert_return_reuses_cache(test_box, &block_paths);
        test_box.stop_process(Signal::TERM);
    }
}

#[test]
fn wrong_bytes_in_the_selections_keep_the_cache_and_the_rolled_out_model() {
    let (mut building, block_paths) = start_building_with_rolled_out_cache();
    let test_box = &mut building.boxes[0];
    let path = (test_box.config.data_directory).join("rollout-state/selections");
    let content = std::fs::read(&path).unwrap();
    std::fs::write(&path, "damage").unwrap();
    start_with_log(test_box);
    assert_fallback_keeps_files(test_box, &block_paths);
    std::fs::write(&path, content).unwrap();
    assert_return_reuses_cache(test_box, &block_paths);
}

#[test]
fn config_rollout_during_a_fallback_does_not_give_up_the_rolled_out_model() {
    let (mut building, block_paths) = start_building_with_rolled_out_cache();
    let flag_path = start_with_read_errors(&mut building.boxes[0], &["tiny.gguf"], 0);
    building.run_rollout(&["config", &format!("{BUDGET_KEY}=500000000")]);
    let test_box = &building.boxes[0];
    wait_for_report(test_box, "/rollouts/1/phase", "disk_error");
    assert_fallback_keeps_files(test_box, &block_paths);
    std::fs::remove_file(flag_path).unwrap();
    wait_for_report(test_box, "/cache_budget_bytes", 500_000_000);
    assert_return_reuses_cache(test_box, &block_paths);
}

#[test]
fn model_that_crashes_a_later_start_is_given_up_at_the_next() {
    let mut building = Building::start(1, |_, _| {});
    let path = building.write_model("tiny.gguf", TinyModel::new(1));
    building.run_rollout(&["model", &path, "--accept-members"]);
    let test_box = &mut building.boxes[0];
    wait_for_report(test_box, "/model_name", "tiny");
    test_box.stop_process(Signal::TERM);
    // Whichever process loads the model blocks at this file, and is killed there.
    let directories = std::fs::read_dir(test_box.config.data_directory.join("rollout-models"));
    let fifo_path =
        (directories.unwrap().next().unwrap().unwrap().path()).join("tiny.gguf.calibration");
    rustix::fs::mkfifoat(rustix::fs::CWD, &fifo_path, Mode::RWXU).unwrap();
    let open_fifo = || {
        let flags = OFlags::WRONLY | OFlags::NONBLOCK | OFlags::CLOEXEC;
        wait_until("the load blocks", || {
            rustix::fs::open(&fifo_path, flags, Mode::empty()).ok()
        })
    };
    let process = KillOnDrop(create_logging_command(test_box).spawn().unwrap());
    let fifo = open_fifo();
    drop((process, fifo));

    let process = KillOnDrop(create_logging_command(test_box).spawn().unwrap());
    let _fifo = open_fifo();
    let tasks = std::fs::read_dir(format!("/proc/{}/task", process.0.id())).unwrap();
    let child_id = tasks
        .filter_map(|task| std::fs::read_to_string(task.ok()?.path().join("children")).ok())
        .find_map(|text| Pid::from_raw(text.trim().parse().ok()?));
    kill_process(child_id.expect("a child checks the model"), Signal::KILL).unwrap();
    wait_until("the box serves its own model", || {
        (count_log_lines(test_box, "serving stand-in") == 1).then_some(())
    });
}

struct KillOnDrop(Child);

impl Drop for KillOnDrop {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

#[test]
fn context_that_is_too_short_for_a_published_template_is_not_adopted() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("tiny.gguf");
    TinyModel::new(1).write_file(&path);
    let building = Building::start(3, |_, config| {
        (config.model.path, config.lab.stand_in) = (Some(path.clone()), None);
    });
    building.boxes[0].publish_text(&create_text("rule", 60), &[&building.key_option]);
    // Otherwise the box may see the other one's failure before its own attempt.
    building.run_rollout(&["config", "model.context_tokens=256", "--pause-percent=100"]);
    wait_for_report(
        &building.boxes[0],
        "/rollouts/0/phase/failed",
        "unusable_template",
    );
    let body = json!({"model": "house", "messages": [{"role": "user", "content": "Hello"}], "max_tokens": 1});
    assert_eq!(building.boxes[0].post_json(CHAT_PATH, &body).status, 200);
    building.wait_for_state("paused_by_failures");
}

#[test]
fn context_that_is_too_short_for_a_client_profile_is_not_adopted() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("tiny.gguf");
    TinyModel::new(1).write_file(&path);
    let building = Building::start(1, |_, config| {
        (config.model.path, config.lab.stand_in) = (Some(path.clone()), None);
    });
    let (test_box, key_option) = (&building.boxes[0], &building.key_option);
    test_box.publish_text("rules", &[key_option, "--accept-members"]);
    let [first_path, second_path] = ["lamp", "fan"].map(|device| {
        let text = format!("{}\n\n{device}", create_text("rule", 40));
        test_box.write_file(device, &create_chat_request(&text, "Hello").to_string())
    });
    let options = [
        &first_path,
        &second_path,
        "--distinct-homes",
        "--yes",
        key_option,
    ];
    test_box.run_json_command(&[&["client", "publish", "voice"], &options[..]].concat());
    building.run_rollout(&["config", "model.context_tokens=256"]);
    let status = wait_for_report(test_box, "/rollouts/0/phase/failed", "unusable_template");
    assert!(
        status["rollouts"]["notes"].to_string().contains("voice"),
        "{status}"
    );
}

#[test]
fn context_that_is_too_short_for_a_named_template_is_reported() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("tiny.gguf");
    TinyModel::new(1).write_file(&path);
    let building = Building::start(1, |_, config| {
        (config.model.path, config.lab.stand_in) = (Some(path.clone()), None);
    });
    let test_box = &building.boxes[0];
    for (title, word_count) in [("recipes", 60), ("greeting", 2)] {
        let path = test_box.write_file(&format!("{title}.txt"), &create_text("rule", word_count));
        test_box.run_json_command(&["template", "name", &path, "--yes"]);
    }
    building.run_rollout(&["config", "model.context_tokens=256", "--accept-members"]);
    let status = wait_for_report(test_box, "/rollouts/0/phase", "done_with_short_context");
    let notes = status["rollouts"]["notes"].to_string();
    assert!(
        notes.contains("recipes:") && !notes.contains("greeting"),
        "{notes}"
    );
    let progress = building.wait_for_state("finished");
    assert_eq!(progress["done_count"], 1);
    assert_eq!(progress["phases"][0]["phase"], "done_with_short_context");
    building.run_rollout(&["rollback"]);
    wait_for_report(test_box, "/rollouts/0/phase", "done");
}

#[test]
fn calibration_travels_with_its_model_and_a_resident_may_decline_both() {
    let building = Building::start(3, |index, config| config.model.follow_rollouts = index != 1);
    let path = building.write_model("tiny.gguf", TinyModel::new(1));
    building.boxes[0].run_json_command(&["model", "calibrate", &path, "--thread-count=1"]);
    building.run_rollout(&["model", &path, "--airtime-percent=100"]);
    let status = wait_for_report(&building.boxes[2], "/model_name", "tiny");
    assert_eq!(status["uncoded_state_reason"], Value::Null);
    assert_eq!(building.wait_for_state("finished")["done_count"], 2);
    building.boxes[1].check_answer("rules", "question", false);
}

#[test]
fn bad_input_changes_nothing() {
    let building = Building::start(1, |_, _| {});
    let test_box = &building.boxes[0];
    let text_path = test_box.write_file("text.gguf", "no model");
    let model_path = building.write_model("tiny.gguf", TinyModel::new(1));
    let aborting_path = building.write_model("aborting.gguf", ABORTING_MODEL);
    test_box.write_file("tiny.gguf.calibration", "no calibration");
    for (arguments, expected_message) in [
        (
            &["config", "mesh.sharing=true"][..],
            "cannot set \"mesh.sharing\"",
        ),
        (
            &["config", "cache.reuse_pasted_templates=true"],
            "cannot set",
        ),
        (&["config", "model.thread_count"], "KEY=VALUE"),
        (&["config", "model.thread_count=0"], "from 1 to 256"),
        (&["config", "cache.budget_bytes=1GB"], "not a valid number"),
        (
            &["config", "cache.budget_bytes=2"],
            "would empty every cache",
        ),
        (&["config", "model.state_format=f32"], "expected one of"),
        (
            &["config", "model.thread_count="],
            "no setting has been rolled out",
        ),
        (
            &["model", "absent.gguf"],
            "cannot read the model file absent.gguf",
        ),
        (&["model", "/"], "is not a file"),
        (&["model", &text_path], "the model fails on this computer"),
        (
            &["model", &aborting_path],
            "the model fails on this computer",
        ),
        (&["model", &model_path], "the calibration is unusable"),
        (
            &["model", &model_path, "--pause-percent=0"],
            "0 is not in 1..=100",
        ),
        (&["pause"], "there is no such rollout"),
        (&["rollback", "model"], "there is no such rollout"),
    ] {
        let options = ["--yes", "--accept-members", &building.key_option];
        test_box.assert_failure(
            &[&["rollout"], arguments, &options].concat(),
            expected_message,
        );
    }
    assert_eq!(building.run_rollout(&["status"])["rollouts"], json!([]));
}

#[test]
fn unusable_model_stops_at_the_first_wave_and_leaves_its_boxes_working() {
    const CONTEXT_TOKENS: u32 = 1 << 20;
    let building = Building::start(4, |_, config| {
        config.model.context_tokens = Some(CONTEXT_TOKENS as usize);
    });
    let truncated_path = building.write_model("truncated.gguf", TinyModel::new(1));
    let file = std::fs::File::options().write(true).open(&truncated_path);
    file.unwrap().set_len(50_000).unwrap();
    let machine = rustix::system::sysinfo();
    let token_bytes = machine.totalram * u64::from(machine.mem_unit) / u64::from(CONTEXT_TOKENS);
    let large_model = TinyModel {
        layer_count: (token_bytes / (128 * 128) + 1) as u32,
        head_count: 128,
        context_tokens: CONTEXT_TOKENS,
        seed: 1,
    };
    for (path, cause) in [
        (truncated_path, "invalid_model"),
        (
            building.write_model("large.gguf", large_model),
            "insufficient_memory",
        ),
        (
            building.write_model("aborting.gguf", ABORTING_MODEL),
            "crashed",
        ),
    ] {
        let result =
            building.run_rollout(&["model", &path, "--skip-check", "--airtime-percent=100"]);
        let attempt_line = format!("trying the model rollout {}", result["version"]);
        let progress = wait_until("a failure is listed", || {
            let progress = building.wait_for_state("paused_by_failures");
            (progress["failed_count"] != 0).then_some(progress)
        });
        let phases = progress["phases"].as_array().unwrap();
        assert!(
            phases.iter().any(|group| group["phase"]["failed"] == cause),
            "{progress}"
        );
        let mut attempt_count = 0;
        for test_box in &building.boxes {
            test_box.check_answer("rules", "question", false);
            attempt_count += count_log_lines(test_box, &attempt_line);
        }
        assert!((1..=2).contains(&attempt_count), "{attempt_count}");
    }
    let arguments = ["status", "--building", &building.key_option];
    let output = building.boxes[0].run_command(&arguments);
    let text = String::from_utf8(output.stdout).unwrap();
    assert!(
        !output.status.success() && text.contains("Rollout failed"),
        "{text}"
    );
    assert_eq!(
        building.run_rollout(&["rollback"])["target"],
        "each box's own model"
    );
    assert_eq!(building.wait_for_state("finished")["done_count"], 4);
}

/// Returns the model's fingerprint, and its answers to `questions` without a cache.
fn compute_answers(path: PathBuf, house_text: &str, questions: &[String]) -> (String, Vec<String>) {
    let mut config = Config::default();
    (config.model.path, config.model.thread_count) = (Some(path), Some(1));
    let mut model = kvmesh::load_model(&config).unwrap();
    let answers = Vec::from_iter(questions.iter().map(|question| {
        let messages = vec![
            Message::new(Role::System, house_text),
            Message::new(Role::User, question),
        ];
        let prompt = Prompt::Chat {
            messages,
            tools: Vec::new(),
        };
        run_future(generate_uncached(&mut model, &prompt, ANSWER_TOKENS)).unwrap()
    }));
    (model.info.fingerprint.to_string(), answers)
}

/// Stops the clients also after a panic.
struct StopOnDrop<'a>(&'a AtomicBool);

impl Drop for StopOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

#[test]
fn mesh_moves_to_another_model_and_back_under_load_and_kills() {
    let directory = tempfile::tempdir().unwrap();
    let paths = ["old.gguf", "new.gguf"].map(|name| directory.path().join(name));
    let house_text = create_text("rule", 60);
    let questions = Vec::from_iter((0..4).map(|index| format!("Question {index}?")));
    let mut expected_answers = BTreeMap::new();
    for (seed, path) in (0..).zip(&paths) {
        TinyModel::new(seed).write_file(path);
        let (fingerprint, answers) = compute_answers(path.clone(), &house_text, &questions);
        assert!(expected_answers.values().all(|other| *other != answers));
        expected_answers.insert(fingerprint, answers);
    }
    let mut building = Building::start(4, |index, config| {
        config.mesh.sharing = index != 3;
        (config.model.path, config.lab.stand_in) = (Some(paths[0].clone()), None);
    });
    building.boxes[0].publish_text(&house_text, &[&building.key_option]);
    let urls = Vec::from_iter(
        building
            .boxes
            .iter()
            .map(|test_box| format!("{}{CHAT_PATH}", test_box.url)),
    );
    let should_stop = AtomicBool::new(false);
    // Returns the fingerprint of each answer, and `None` for each failure.
    let run_client = |url: &str| {
        let mut fingerprints = Vec::new();
        for (index, question) in questions.iter().enumerate().cycle() {
            let messages = json!([{"role": "user", "content": question}]);
            let body = json!({"model": "house", "messages": messages, "max_tokens": ANSWER_TOKENS});
            fingerprints.push(try_request(url, Some(body)).map(|response| {
                let fingerprint = response["kvmesh"]["model_fingerprint"].as_str().unwrap();
                let answer = &response["choices"][0]["message"]["content"];
                assert_eq!(*answer, expected_answers[fingerprint][index]);
                fingerprint.to_owned()
            }));
            if should_stop.load(Ordering::Relaxed) {
                break;
            }
            // Box 0 is never idle.
            let delay_ms = if url == urls[0] || index < 3 {
                50
            } else {
                1500
            };
            std::thread::sleep(Duration::from_millis(delay_ms));
        }
        fingerprints
    };
    std::thread::scope(|scope| {
        let stop_guard = StopOnDrop(&should_stop);
        let clients = Vec::from_iter(urls.iter().map(|url| scope.spawn(|| run_client(url))));
        let old_disk = directory.path().join("old-disk");
        for (arguments, name) in [
            (&["model", paths[1].to_str().unwrap()][..], "new"),
            (&["rollback"], "old"),
        ] {
            // During the download or the wait, the drain, and the check.
            let phases = ["", "restarting for", "trying the model"];
            let counts =
                [0, 1, 2].map(|index| count_log_lines(&building.boxes[index + 1], phases[index]));
            building.run_rollout(arguments);
            std::thread::scope(|scope| {
                for ((test_box, text), count) in
                    building.boxes[1..].iter_mut().zip(phases).zip(counts)
                {
                    scope.spawn(move || {
                        wait_until(text, || {
                            (text.is_empty() || count_log_lines(test_box, text) > count)
                                .then_some(())
                        });
                        test_box.stop_process(Signal::KILL);
                        start_with_log(test_box);
                    });
                }
            });
            for test_box in &building.boxes {
                wait_for_report(test_box, "/model_name", name);
            }
            if name == "new" {
                building.boxes[1].stop_process(Signal::KILL);
                copy_directory(&building.boxes[1].config.data_directory, &old_disk);
                start_with_log(&mut building.boxes[1]);
                wait_for_report(&building.boxes[1], "/model_name", name);
                assert_eq!(count_log_lines(&building.boxes[1], "trying the model"), 0);
            }
        }
        building.boxes[1].stop_process(Signal::KILL);
        copy_directory(&old_disk, &building.boxes[1].config.data_directory);
        start_with_log(&mut building.boxes[1]);
        wait_for_report(&building.boxes[1], "/model_name", "old");
        drop(stop_guard);
        for (index, client) in clients.into_iter().enumerate() {
            let mut fingerprints = client.join().unwrap();
            fingerprints.dedup();
            // A switch alone fails no request.
            assert!(
                index > 0 || (fingerprints.len() == 3 && !fingerprints.contains(&None)),
                "{fingerprints:?}"
            );
        }
    });
}

#[test]
fn file_that_is_added_at_any_box_spreads_from_there() {
    let building = Building::start(3, |_, _| {});
    let [path, other_path] =
        [1, 2].map(|seed| building.write_model(&format!("{seed}.gguf"), TinyModel::new(seed)));
    let [first_box, second_box, third_box] = &building.boxes[..] else {
        unreachable!()
    };
    // The command's own box cannot store the file.
    std::fs::write(first_box.config.data_directory.join(FILE_DIRECTORY), "").unwrap();
    let arguments = [
        "rollout",
        "model",
        &path,
        "--skip-check",
        "--yes",
        &building.key_option,
    ];
    first_box.assert_failure(&arguments, "the rollout is confirmed, but the box lacks");
    for test_box in [second_box, third_box] {
        wait_for_report(test_box, "/rollouts/0/phase", "no_source");
    }
    second_box.assert_failure(
        &["rollout", "add", &other_path],
        "no rollout that this box knows",
    );
    second_box.assert_failure(&["rollout", "add", "/"], "not a regular file");
    std::fs::rename(&path, &other_path).unwrap();
    second_box.run_json_command(&["rollout", "add", &other_path]);
    let content = std::fs::read(&other_path).unwrap();
    let id = FileId::compute(&content[..]).unwrap();
    wait_until("the third box has the file", || {
        let copy = std::fs::read(third_box.config.data_directory.join(id.get_path())).ok()?;
        (copy == content).then_some(())
    });
}

/// Keeps the box busy until the result is dropped.
fn open_request(test_box: &TestBox) -> TcpStream {
    let mut request = create_chat_request("rules", "Tell a long story");
    (request["max_tokens"], request["stream"]) = (json!(4000), json!(true));
    let (body, address) = (
        request.to_string(),
        test_box.url.trim_start_matches("http://"),
    );
    let mut stream = TcpStream::connect(address).unwrap();
    let header = format!("Host: localhost\r\nContent-Length: {}", body.len());
    write!(
        stream,
        "POST {CHAT_PATH} HTTP/1.1\r\n{header}\r\n\r\n{body}"
    )
    .unwrap();
    stream
}

#[test]
fn busy_box_follows_a_rollback_that_skips_a_model_which_no_box_ran() {
    let building = Building::start(1, |_, config| {
        config.mesh.sharing = false;
        config.lab.stand_in.as_mut().unwrap().decode_time_s = Some(0.5);
    });
    let test_box = &building.boxes[0];
    let stream = open_request(test_box);
    for (seed, name) in [(1, "mistaken.gguf"), (2, "faulty.gguf")] {
        let path = building.write_model(name, TinyModel::new(seed));
        building.run_rollout(&["model", &path, "--skip-check", "--accept-members"]);
    }
    wait_until("the switch is due", || {
        (count_log_lines(test_box, "waiting for a gap") > 0).then_some(())
    });
    let result = building.run_rollout(&["rollback"]);
    drop(stream);
    building.wait_for_state("finished");
    assert_eq!(count_log_lines(test_box, "restarting for"), 0);
    assert_eq!(result["target"], "each box's own model");
}

#[test]
fn switch_keeps_the_promise_of_keep_alive_and_the_owner_token() {
    let building = Building::start(1, |_, _| {});
    let test_box = &building.boxes[0];
    let load_token = || {
        Endpoint::load(&test_box.config.data_directory)
            .unwrap()
            .owner_token
    };
    let expected_token = load_token();
    let mut stream = TcpStream::connect(test_box.url.trim_start_matches("http://")).unwrap();
    let mut send_request = || {
        write!(stream, "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n").unwrap();
        let mut response = [0; 4096];
        let size_bytes = std::io::Read::read(&mut stream, &mut response).unwrap();
        String::from_utf8_lossy(&response[..size_bytes]).into_owned()
    };
    send_request();
    building.run_rollout(&["config", "http.queue_capacity=9", "--accept-members"]);
    wait_until("a response announces the connection's end", || {
        let response = send_request();
        assert!(response.starts_with("HTTP/1.1 200"), "{response:?}");
        response.contains("connection: close").then_some(())
    });
    wait_for_report(test_box, "/rollouts/0/phase", "done");
    assert_eq!(load_token(), expected_token);
}

#[test]
fn unreadable_or_lost_selections_evict_nothing_of_a_rolled_out_budget() {
    let mut building = Building::start(1, |_, config| {
        config.cache.budget_bytes = 1_000_000;
        config.mark_settings_as_presets();
    });
    let assignment = format!("{BUDGET_KEY}=500000000");
    building.run_rollout(&["config", &assignment, "--accept-members"]);
    let test_box = &mut building.boxes[0];
    wait_for_report(test_box, "/cache_budget_bytes", 500_000_000);
    test_box.check_answer(&create_text("rule", 1000), "question", false);
    test_box.wait_until_saved(768);
    for is_lost in [false, true] {
        test_box.stop_process(Signal::TERM);
        let block_paths = test_box.list_block_files();
        if is_lost {
            let path = (test_box.config.data_directory).join("rollout-state/selections");
            std::fs::remove_file(path).unwrap();
            start_with_log(test_box);
        } else {
            let flag_path = start_with_read_errors(test_box, &["selections"], 0);
            test_box.check_answer(&create_text("garden", 300), "question", false);
            std::fs::remove_file(flag_path).unwrap();
        }
        wait_for_report(test_box, "/cache_budget_bytes", 500_000_000);
        assert!(block_paths.iter().all(|path| path.exists()));
    }
}

fn start_building_with_own_files(box_count: usize, directory: &Path) -> Building {
    Building::start(box_count, |index, config| {
        let path = directory.join(format!("own{index}.gguf"));
        TinyModel::new(0).write_file(&path);
        (config.model.path, config.lab.stand_in) = (Some(path), None);
    })
}

#[test]
fn box_that_could_not_start_again_keeps_answering() {
    let directory = tempfile::tempdir().unwrap();
    let building = start_building_with_own_files(1, directory.path());
    std::fs::remove_file(directory.path().join("own0.gguf")).unwrap();
    building.run_rollout(&["config", "http.queue_capacity=9", "--accept-members"]);
    wait_for_report(&building.boxes[0], "/rollouts/0/phase", "disk_error");
    assert_eq!(count_log_lines(&building.boxes[0], "restarting for"), 0);
}

#[test]
fn box_without_any_model_refuses_prompts_and_repairs_a_paused_one() {
    let directory = tempfile::tempdir().unwrap();
    let mut building = start_building_with_own_files(1, directory.path());
    let path = building.write_model("tiny.gguf", TinyModel::new(1));
    building.run_rollout(&["model", &path, "--accept-members"]);
    wait_for_report(&building.boxes[0], "/model_name", "tiny");
    building.run_rollout(&["pause"]);
    let test_box = &mut building.boxes[0];
    test_box.stop_process(Signal::TERM);
    std::fs::remove_file(directory.path().join("own0.gguf")).unwrap();
    for name in [FILE_DIRECTORY, "rollout-models"] {
        std::fs::remove_dir_all(test_box.config.data_directory.join(name)).unwrap();
    }
    start_with_log(test_box);
    let body = json!({"messages": [{"role": "user", "content": "Hello"}], "max_tokens": 1});
    assert_eq!(test_box.post_json(CHAT_PATH, &body).status, 503);
    test_box.run_json_command(&["rollout", "add", &path]);
    wait_for_report(test_box, "/model_name", "tiny");
    assert_eq!(test_box.post_json(CHAT_PATH, &body).status, 200);
}

#[test]
fn context_that_the_model_limits_or_a_rollback_shortens_is_reported() {
    let directory = tempfile::tempdir().unwrap();
    let building = Building::start(1, |_, config| {
        let path = directory.path().join("tiny.gguf");
        TinyModel::new(1).write_file(&path);
        (config.model.path, config.lab.stand_in) = (Some(path), None);
        config.model.context_tokens = Some(256);
        config.mark_settings_as_presets();
    });
    let test_box = &building.boxes[0];
    let wait_for_note = |text: &str| {
        wait_until(text, || {
            let status = wait_for_report(test_box, "/rollouts/0/phase", "done_with_short_context");
            (status["rollouts"]["notes"].to_string().contains(text)).then_some(())
        })
    };
    building.run_rollout(&["config", "model.context_tokens=122880", "--accept-members"]);
    wait_for_note("The model limits the context");
    let path = test_box.write_file("recipes.txt", &create_text("rule", 60));
    test_box.run_json_command(&["template", "name", &path, "--yes"]);
    building.run_rollout(&["rollback"]);
    wait_for_note("recipes:");
}

#[test]
fn model_named_like_a_template_is_refused_and_one_without_a_source_is_a_problem() {
    let building = Building::start(1, |_, _| {});
    let (test_box, key_option) = (&building.boxes[0], &building.key_option);
    test_box.publish_text("rules", &[key_option, "--accept-members"]);
    let assert_failure = |name: &str, expected_message| {
        let path = building.write_model(name, TinyModel::new(1));
        let arguments = [
            "rollout",
            "model",
            &path,
            "--skip-check",
            "--yes",
            key_option,
        ];
        test_box.assert_failure(&arguments, expected_message);
    };
    assert_failure("house.gguf", "would hide a model of that name");
    let download_directory = test_box.config.data_directory.join(FILE_DIRECTORY);
    std::fs::write(&download_directory, "").unwrap();
    assert_failure("tiny.gguf", "the box lacks");
    std::fs::remove_file(download_directory).unwrap();
    wait_for_report(test_box, "/rollouts/0/phase", "no_source");
    let output = test_box.run_command(&["status", "--building", key_option]);
    let text = String::from_utf8(output.stdout).unwrap();
    assert!(
        !output.status.success() && text.contains("stalled"),
        "{text}"
    );
}

#[test]
fn model_is_checked_with_every_template_and_not_only_the_longest() {
    let building = Building::start(1, |_, config| config.model.context_tokens = Some(1024));
    let (test_box, key_option) = (&building.boxes[0], &building.key_option);
    // The stand-in has a token for each word, and the new model one for each byte.
    test_box.publish_text(&"a ".repeat(100), &[key_option, "--accept-members"]);
    let path = test_box.write_file("translated.txt", &"extraordinarily ".repeat(70));
    test_box.run_json_command(&["template", "publish", &path, "--yes", key_option]);
    let path = building.write_model("tiny.gguf", TinyModel::new(1));
    building.run_rollout(&["model", &path, "--skip-check"]);
    let progress = wait_until("the rollout has ended", || {
        let status = try_request(&format!("{}/status", test_box.url), None)?;
        let phase = &status["report"]["rollouts"][0]["phase"];
        (phase.is_object() || phase == "done").then(|| phase.clone())
    });
    assert_eq!(progress["failed"], "unusable_template");
}
