//! Runs shell commands as the guide shows them.
//!
//! Only the machines are substituted: a directory and loopback ports for each, signals for
//! `systemctl`, and the stand-in engine for a box's own model.

use std::collections::BTreeMap;
use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use kvmesh::config::Config;
use kvmesh::data_directory::Endpoint;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::common::{TIMEOUT, create_config, open_terminal, wait_for_server};

const PROGRAM: &str = env!("CARGO_BIN_EXE_kvmesh");
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// They are repeated until a change has spread.
const READ_ONLY_COMMANDS: [&str; 5] = [
    "members",
    "template list",
    "template show",
    "status",
    "doctor",
];

pub struct Machine {
    pub home_directory: PathBuf,
    pub config: Config,
    /// The `export` commands so far.
    shell_prefix: String,
    server: Option<Child>,
}

impl Machine {
    pub fn new(home_directory: PathBuf) -> Self {
        let mut config = create_config(home_directory.join("data"));
        config.mark_settings_as_presets();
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
        let server = self
            .create_shell("exec kvmesh serve --log-level warn")
            .spawn()
            .unwrap();
        wait_for_server(self.server.insert(server), &self.config.data_directory);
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

pub struct Building {
    pub machines: BTreeMap<&'static str, Machine>,
    pub directory: TempDir,
}

impl Building {
    pub fn new() -> Self {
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
            let url = url.unwrap_or_default();
            text = text
                .replace(&format!("http://192.0.2.{index}:11435"), &url)
                .replace(
                    &format!("https://192.0.2.{index}:11435"),
                    &url.replace("http:", "https:"),
                )
                .replace(
                    &format!("192.0.2.{index}"),
                    &config.mesh.listen_address.to_string(),
                );
        }
        assert!(!text.contains("192.0.2."), "unmapped address in {text:?}");
        text
    }

    pub fn run_script(&mut self, machine_name: &str, script: &str) -> Result<String, String> {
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

    pub fn follow_step(&mut self, machine_name: &str, script: &str, expected_lines: &[&str]) {
        let (mut terminal, input) = open_terminal();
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
            let (Ok(output) | Err(output)) = &result;
            let expects_problem = (expected_lines.iter()).any(|line| line.starts_with("Problem"));
            if result.is_err() == expects_problem
                && (expected_lines.iter()).all(|pattern| has_matching_line(output, pattern))
            {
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
    pub fn assert_failure(&mut self, machine_name: &str, script: &str, expected_message: &str) {
        let output = self.run_script(machine_name, script).unwrap_err();
        assert!(output.contains(expected_message), "{script}: {output}");
    }

    /// Returns `box_count` running boxes, labeled by their names. The laptop uses the first.
    pub fn start_boxes(box_count: usize) -> Self {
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

    pub fn enrol_box(&mut self, name: &str) {
        self.follow_step(
            name,
            &format!("kvmesh join /media/invitation --label {name} --keep-invitation"),
            &[],
        );
        self.follow_step(name, "systemctl start kvmesh", &[]);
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
