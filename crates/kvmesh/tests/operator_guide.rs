//! Follows the operator's guide command by command, on real processes.
//!
//! Only the machines are substituted: a directory and loopback ports for each, signals for
//! `systemctl`, and a version of the stand-in engine for a model file.

use std::collections::BTreeMap;
use std::fs;
use std::io::Write;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use kvmesh::config::{Config, StandInSettings};
use kvmesh::data_directory::Endpoint;
use rustix::process::{Pid, Signal, kill_process};
use rustix::pty::{self, OpenptFlags};
use tempfile::TempDir;

const GUIDE: &str = include_str!("../../../docs/operator-guide.md");
const PROGRAM: &str = env!("CARGO_BIN_EXE_kvmesh");
const TIMEOUT: Duration = Duration::from_secs(90);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// They are repeated until a change has spread.
const READ_ONLY_COMMANDS: [&str; 5] = [
    "members",
    "template list",
    "template show",
    "status",
    "doctor",
];

struct Machine {
    home_directory: PathBuf,
    config: Config,
    /// The `export` commands so far.
    shell_prefix: String,
    server: Option<Child>,
}

impl Machine {
    fn new(home_directory: PathBuf) -> Self {
        let mut config = Config {
            data_directory: home_directory.join("data"),
            ..Config::default()
        };
        config.http.listen_address = (Ipv4Addr::LOCALHOST, 0).into();
        config.mesh.listen_address = find_free_udp_address();
        config.lab.stand_in = Some(StandInSettings {
            prefill_tokens_per_s: Some(0.0),
            decode_time_s: Some(0.0),
            ..StandInSettings::default()
        });
        fs::create_dir_all(&config.data_directory).unwrap();
        fs::write(
            home_directory.join("kvmesh.toml"),
            config.to_toml().unwrap(),
        )
        .unwrap();
        Self {
            home_directory,
            config,
            shell_prefix: String::new(),
            server: None,
        }
    }

    fn create_shell(&self, script: &str) -> Command {
        let program_directory = Path::new(PROGRAM).parent().unwrap();
        let mut command = Command::new("/bin/sh");
        command
            .args(["-c", &format!("{}{script}", self.shell_prefix)])
            .env_clear()
            .env(
                "PATH",
                format!("{}:/usr/bin:/bin", program_directory.display()),
            )
            .env("HOME", &self.home_directory)
            .env("KVMESH_CONFIG", self.home_directory.join("kvmesh.toml"))
            .current_dir(&self.home_directory)
            .stdin(Stdio::null());
        command
    }

    fn start_server(&mut self) {
        assert!(self.server.is_none(), "the box is already running");
        if Config::load(&self.home_directory.join("kvmesh.toml"))
            .unwrap()
            .model
            .path
            .is_some()
        {
            let output = self
                .create_shell("kvmesh config set lab.stand_in.model_version=1")
                .output();
            assert!(output.unwrap().status.success());
        }
        let server = self
            .create_shell("exec kvmesh serve --log-level warn")
            .spawn()
            .unwrap();
        let pid = self.server.insert(server).id();
        let deadline = Instant::now() + TIMEOUT;
        while !Endpoint::load(&self.config.data_directory).is_ok_and(|endpoint| endpoint.pid == pid)
        {
            assert!(Instant::now() < deadline, "no server within {TIMEOUT:?}");
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    fn stop_server(&mut self, signal: Signal) {
        if let Some(mut server) = self.server.take() {
            kill_process(Pid::from_child(&server), signal).unwrap();
            server.wait().unwrap();
        }
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        self.stop_server(Signal::KILL);
    }
}

fn find_free_udp_address() -> SocketAddr {
    UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))
        .unwrap()
        .local_addr()
        .unwrap()
}

struct Building {
    machines: BTreeMap<&'static str, Machine>,
    directory: TempDir,
}

impl Building {
    fn new() -> Self {
        let directory = TempDir::new().unwrap();
        let machines = ["laptop", "new-laptop", "box1", "box2", "box3", "box4"]
            .map(|name| (name, Machine::new(directory.path().join(name))))
            .into();
        Self {
            machines,
            directory,
        }
    }

    /// Replaces the guide's addresses with the test's.
    fn map_addresses(&self, text: &str) -> String {
        let mut text = text.replace("0.0.0.0:11435", "127.0.0.1:0");
        for index in 1..=4 {
            let config = &self.machines[&*format!("box{index}")].config;
            let url = Endpoint::load(&config.data_directory).map(|endpoint| endpoint.url);
            text = text
                .replace(
                    &format!("http://192.0.2.{index}:11435"),
                    &url.unwrap_or_default(),
                )
                .replace(
                    &format!("192.0.2.{index}"),
                    &config.mesh.listen_address.to_string(),
                );
        }
        assert!(!text.contains("192.0.2."), "unmapped address in {text:?}");
        text
    }

    fn run_script(&mut self, machine_name: &str, script: &str) -> Result<String, String> {
        self.run_script_with_input(machine_name, script, Stdio::null())
    }

    /// Returns the output of `script`, as an error if it failed.
    fn run_script_with_input(
        &mut self,
        machine_name: &str,
        script: &str,
        input: Stdio,
    ) -> Result<String, String> {
        let script = self.map_addresses(script);
        let machine = self.machines.get_mut(machine_name).unwrap();
        let script = script
            .replace("sudo ", "")
            .replace("/media/", &format!("{}/", self.directory.path().display()))
            .replace(
                "/var/lib/kvmesh",
                machine.config.data_directory.to_str().unwrap(),
            );
        match script.as_str() {
            "systemctl start kvmesh" => machine.start_server(),
            "systemctl stop kvmesh" => machine.stop_server(Signal::TERM),
            "systemctl restart kvmesh" => {
                machine.stop_server(Signal::TERM);
                machine.start_server();
            }
            _ if script.starts_with("export ") => machine.shell_prefix += &format!("{script}; "),
            _ => {
                let mut shell = machine.create_shell(&format!("{{ {script}; }} 2>&1"));
                let output = shell.stdin(input).output().unwrap();
                let text = String::from_utf8(output.stdout).unwrap();
                return if output.status.success() {
                    Ok(text)
                } else {
                    Err(text)
                };
            }
        }
        Ok(String::new())
    }

    fn follow_step(&mut self, machine_name: &str, script: &str, expected_lines: &[&str]) {
        let terminal =
            pty::openpt(OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC).unwrap();
        pty::unlockpt(&terminal).unwrap();
        let flags =
            rustix::fs::OFlags::RDWR | rustix::fs::OFlags::NOCTTY | rustix::fs::OFlags::CLOEXEC;
        let input_path = pty::ptsname(&terminal, Vec::new()).unwrap();
        let input = rustix::fs::open(input_path, flags, rustix::fs::Mode::empty()).unwrap();
        let mut terminal = fs::File::from(terminal);
        // A question that the guide does not show is declined, which fails the step.
        let has_question = expected_lines.iter().any(|line| line.ends_with("[y/N] y"));
        writeln!(terminal, "{}", if has_question { "y" } else { "n" }).unwrap();
        let expected_lines: Vec<_> = (expected_lines.iter())
            .map(|line| self.map_addresses(&line.replace("[y/N] y", "[y/N]")))
            .collect();
        let is_read_only = READ_ONLY_COMMANDS
            .iter()
            .any(|command| script.contains(command));
        let deadline = Instant::now() + TIMEOUT;
        loop {
            let result =
                self.run_script_with_input(machine_name, script, input.try_clone().unwrap().into());
            if result.as_ref().is_ok_and(|output| {
                expected_lines
                    .iter()
                    .all(|pattern| has_matching_line(output, pattern))
            }) {
                return;
            }
            assert!(
                is_read_only && Instant::now() < deadline,
                "{machine_name}$ {script}\nexpected {expected_lines:?}, got {result:?}"
            );
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    #[track_caller]
    fn assert_failure(&mut self, machine_name: &str, script: &str, expected_message: &str) {
        let output = self.run_script(machine_name, script).unwrap_err();
        assert!(output.contains(expected_message), "{script}: {output}");
    }
}

/// `...` in `pattern` matches any text.
fn has_matching_line(output: &str, pattern: &str) -> bool {
    let match_line = |line| {
        pattern.split("...").try_fold(line, |rest: &str, part| {
            Some(rest.split_once(part.trim())?.1)
        })
    };
    output.lines().any(|line| match_line(line).is_some())
}

#[test]
fn guide_works_on_real_processes() {
    let mut building = Building::new();
    let mut steps: Vec<(&str, &str, Vec<&str>)> = Vec::new();
    for block in GUIDE.split("```console\n").skip(1) {
        for line in block.lines().take_while(|line| *line != "```") {
            match line.split_once("$ ") {
                Some((machine_name, script)) => steps.push((machine_name, script, Vec::new())),
                None => steps.last_mut().unwrap().2.push(line),
            }
        }
    }
    assert!(steps.len() > 70);
    for drive in ["usb", "backup"] {
        fs::create_dir(building.directory.path().join(drive)).unwrap();
    }
    fs::write(building.directory.path().join("usb/new-model.gguf"), "").unwrap();
    for (machine_name, script, expected_lines) in steps {
        let start_time = Instant::now();
        building.follow_step(machine_name, script, &expected_lines);
        println!(
            "{:5.1} s  {machine_name}$ {script}",
            start_time.elapsed().as_secs_f64()
        );
    }

    let data_directory = &building.machines["box2"].config.data_directory;
    assert!(!data_directory.join("invitation").exists());
    let key_path = building.machines["laptop"]
        .home_directory
        .join(".config/kvmesh/operator.key");
    for path in [key_path, data_directory.join("identity/credentials")] {
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }
    let members = building
        .run_script("laptop", "kvmesh members --json")
        .unwrap();
    assert_eq!(
        serde_json::from_str::<Vec<serde_json::Value>>(&members)
            .unwrap()
            .len(),
        2
    );

    for (script, expected_message) in [
        (
            "echo Edited > edit.txt; kvmesh template publish edit.txt --name house",
            "pass --yes",
        ),
        (
            "kvmesh template publish house.txt --name 'a b' --yes",
            "ASCII letters",
        ),
        (
            ": > empty.txt; kvmesh template publish empty.txt --yes",
            "contains no text",
        ),
        (
            "kvmesh template publish house.txt --name House --yes",
            "only in case",
        ),
        ("kvmesh template activate house --yes", "no staged text"),
        (
            "kvmesh template remove house --yes; kvmesh template rollback house --to 99 --yes",
            "stored versions",
        ),
        (
            "kvmesh template remove garden --yes",
            "no template is named",
        ),
        (
            r#"echo '{"house":7}' > .config/kvmesh/operator.key.versions; kvmesh template publish house.txt --stage --yes"#,
            "signed version 7",
        ),
        (
            "seq 9000 > long.txt; kvmesh template publish long.txt --yes",
            "model.context_tokens",
        ),
        (
            "kvmesh template publish house.txt --name stand-in --yes",
            "name of the model",
        ),
        ("kvmesh invite --close 0123abcd --yes", "invite --list"),
        (
            "kvmesh template publish .config/kvmesh/operator.key --yes",
            "must stay secret",
        ),
        ("kvmesh revoke 1a --yes", "did you mean"),
        ("kvmesh members --api-key wrong", "KVMESH_API_KEY"),
        ("kvmesh revoke 9Z --json", r#"{"error":"no box"#),
        ("kvmesh revoke 9Z --yes", "no box has the label"),
        ("kvmesh revoke new-office --yes", "another box"),
        (
            "kvmesh init --operator-key other.key; kvmesh revoke 1A --yes --operator-key other.key",
            "belongs to the operator",
        ),
    ] {
        building.assert_failure("laptop", script, expected_message);
    }
}

#[test]
fn offline_commands_refuse_bad_input() {
    let mut building = Building::new();
    building.assert_failure("box1", "kvmesh invite first", "kvmesh init");
    building
        .run_script(
            "box1",
            "kvmesh init && kvmesh init --backup copy && cmp copy .config/kvmesh/operator.key && kvmesh invite first && kvmesh invite second",
        )
        .unwrap();
    for (script, expected_message) in [
        ("kvmesh init", "never overwritten"),
        ("kvmesh init --backup first", "never overwritten"),
        ("kvmesh invite first", "first exists"),
        ("kvmesh doctor", "No box is running"),
        ("head -c 100 first > short; kvmesh join short", "is damaged"),
        (
            "kvmesh join .config/kvmesh/operator.key",
            "is the operator's key",
        ),
        ("kvmesh join kvmesh.toml", "does not start with"),
        ("kvmesh init --backup unmounted/copy", "is mounted"),
        ("kvmesh join first --label ''", "the label"),
        (
            "kvmesh join first && test ! -e first && kvmesh join second",
            "already enrolled",
        ),
        ("kvmesh members", "kvmesh serve"),
    ] {
        building.assert_failure("box1", script, expected_message);
    }
}

impl Building {
    /// Returns `box_count` running boxes, labeled by their names. The laptop uses the first.
    fn start_boxes(box_count: usize) -> Self {
        let mut building = Self::new();
        building.follow_step(
            "laptop",
            "kvmesh init --backup key && kvmesh invite /media/invitation --join-address 192.0.2.1",
            &[],
        );
        for index in 1..=box_count {
            building.enrol_box(&format!("box{index}"));
        }
        building.follow_step("laptop", "export KVMESH_URL=http://192.0.2.1:11435", &[]);
        building.follow_step(
            "laptop",
            "kvmesh members",
            &[&format!("Boxes: {box_count}")],
        );
        building
    }

    fn enrol_box(&mut self, name: &str) {
        self.follow_step(
            name,
            &format!("kvmesh join /media/invitation --label {name} --keep-invitation"),
            &[],
        );
        self.follow_step(name, "systemctl start kvmesh", &[]);
    }
}

#[test]
fn first_box_with_a_new_card_confirms_no_change() {
    let mut building = Building::start_boxes(3);
    for name in ["box1", "box2", "box3"] {
        building.follow_step(name, "systemctl stop kvmesh", &[]);
    }
    building.follow_step("box1", "rm -r /var/lib/kvmesh", &[]);
    building.enrol_box("box1");
    building.follow_step("new-laptop", "kvmesh init --restore ../laptop/key", &[]);
    for name in ["laptop", "new-laptop"] {
        building.follow_step(name, "export KVMESH_URL=http://192.0.2.1:11435", &[]);
        building.follow_step(name, "kvmesh members", &["Boxes: 1"]);
        for script in [
            "echo Rules > house.txt; kvmesh template publish house.txt --yes",
            "kvmesh invite --close /media/invitation --yes",
        ] {
            building.assert_failure(name, script, "--accept-members");
        }
    }
    building.follow_step(
        "laptop",
        "kvmesh template publish house.txt --yes --accept-members",
        &["copies of this change: only 1"],
    );
}

#[test]
fn closure_keeps_only_the_listed_boxes_and_doctor_tells_the_others() {
    let mut building = Building::start_boxes(3);
    let script = "printf 'box1\\r\\nbox2\\r\\n' > flats; kvmesh invite --close /media/invitation --keep flats";
    building.follow_step(
        "laptop",
        script,
        &["expelled: box3", "... permanently? [y/N] y"],
    );
    building.follow_step("laptop", "kvmesh members", &["Boxes: 2"]);
    building.enrol_box("box4");
    building.assert_failure("box4", "kvmesh doctor", "The other boxes refuse this one");
    building.follow_step("box2", "systemctl stop kvmesh", &[]);
    building.assert_failure(
        "box2",
        "kvmesh join /media/invitation --replace",
        "is closed, so nothing was changed",
    );
}
