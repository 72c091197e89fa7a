//! Follows the operator's guide command by command, on real processes.

use std::collections::BTreeMap;
use std::fs;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use kvmesh::config::{Config, StandInSettings};
use kvmesh::data_directory::Endpoint;
use tempfile::TempDir;

const GUIDE: &str = include_str!("../../../docs/operator-guide.md");
const PROGRAM: &str = env!("CARGO_BIN_EXE_kvmesh");
const TIMEOUT: Duration = Duration::from_secs(90);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// They are repeated until a change has spread.
const READ_ONLY_COMMANDS: [&str; 4] = ["members", "template list", "template show", "status"];

struct Machine {
    home_directory: PathBuf,
    config: Config,
    /// The `export` commands so far.
    shell_prefix: String,
    server: Option<Child>,
}

impl Machine {
    fn new(home_directory: PathBuf, api_key: String) -> Self {
        let mut config = Config {
            data_directory: home_directory.join("data"),
            ..Config::default()
        };
        config.http.listen_address = (Ipv4Addr::LOCALHOST, 0).into();
        config.http.api_key = Some(api_key);
        config.mesh.listen_address = find_free_udp_address();
        config.lab.stand_in = Some(StandInSettings {
            prefill_tokens_per_s: Some(0.0),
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

    fn stop_server(&mut self) {
        if let Some(mut server) = self.server.take() {
            let _ = server.kill();
            server.wait().unwrap();
        }
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        self.stop_server();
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
        let create_machine = |name| {
            (
                name,
                Machine::new(
                    directory.path().join(name),
                    format!("the-api-key-of-{name}"),
                ),
            )
        };
        let machines = ["laptop", "new-laptop", "box1", "box2", "box3"]
            .map(create_machine)
            .into();
        Self {
            machines,
            directory,
        }
    }

    /// Runs `script` with the guide's paths and addresses replaced by the test's. Returns its
    /// output, as an error if it failed.
    fn run_script(&mut self, machine_name: &str, script: &str) -> Result<String, String> {
        let first_box = &self.machines["box1"].config;
        let url = Endpoint::load(&first_box.data_directory)
            .map(|endpoint| endpoint.url)
            .unwrap_or_default();
        let mesh_address = first_box.mesh.listen_address.to_string();
        let machine = self.machines.get_mut(machine_name).unwrap();
        let script = script
            .replace("sudo ", "")
            .replace("http://192.0.2.1:11435", &url)
            .replace("192.0.2.1", &mesh_address)
            .replace("/media/", &format!("{}/", self.directory.path().display()))
            .replace(
                "/var/lib/kvmesh",
                machine.config.data_directory.to_str().unwrap(),
            );
        assert!(
            !script.contains("192.0.2."),
            "unmapped address in {script:?}"
        );
        match script.as_str() {
            "systemctl start kvmesh" => machine.start_server(),
            "systemctl stop kvmesh" => machine.stop_server(),
            _ if script.starts_with("export ") => machine.shell_prefix += &format!("{script}; "),
            _ => {
                let output = machine
                    .create_shell(&format!("{{ {script}; }} 2>&1"))
                    .output()
                    .unwrap();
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
        // Without a terminal, a command takes `--yes` and prints no question.
        let (questions, expected_lines): (Vec<&str>, Vec<&str>) = expected_lines
            .iter()
            .partition(|line| line.ends_with("[y/N] y"));
        let script = format!(
            "{script}{}",
            if questions.is_empty() { "" } else { " --yes" }
        );
        let is_read_only = READ_ONLY_COMMANDS
            .iter()
            .any(|command| script.contains(command));
        let deadline = Instant::now() + TIMEOUT;
        loop {
            let result = self.run_script(machine_name, &script);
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
    assert!(steps.len() > 30);
    for (machine_name, script, expected_lines) in steps {
        building.follow_step(machine_name, script, &expected_lines);
    }

    let data_directory = &building.machines["box3"].config.data_directory;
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
        3
    );

    for (script, expected_message) in [
        ("kvmesh template publish house.txt", "pass --yes"),
        (
            "kvmesh template publish house.txt --name 'a b' --yes",
            "ASCII letters",
        ),
        (
            ": > empty.txt; kvmesh template publish empty.txt --yes",
            "contains no text",
        ),
        ("kvmesh template activate house --yes", "no staged text"),
        (
            "kvmesh template rollback house --to 99 --yes",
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
        ("kvmesh revoke 9Z --yes", "no box has the label"),
        ("kvmesh revoke office --yes", "another box"),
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
            "kvmesh init && kvmesh invite first && kvmesh invite second",
        )
        .unwrap();
    for (script, expected_message) in [
        ("kvmesh init", "never overwritten"),
        ("kvmesh invite first", "cannot create first"),
        ("head -c 100 first > short; kvmesh join short", "is damaged"),
        (
            "kvmesh join .config/kvmesh/operator.key",
            "does not start with",
        ),
        ("kvmesh join first --label ''", "the label"),
        (
            "kvmesh join first && kvmesh join second",
            "already enrolled",
        ),
        ("kvmesh members", "kvmesh serve"),
    ] {
        building.assert_failure("box1", script, expected_message);
    }
}
