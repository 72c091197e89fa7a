//! `up` and `demo`.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::Value;

use crate::{assert_exit_code, create_lab_command, read_json};

/// Kills the process even if an assertion fails.
struct ProcessGuard(Child);

impl Drop for ProcessGuard {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(180);
    while !condition() {
        assert!(
            Instant::now() < deadline,
            "timed out waiting until {description}"
        );
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// Returns the lab's process and the entries of `cluster.json`.
fn start_mesh(output_directory: &Path) -> (ProcessGuard, Vec<Value>) {
    let mut command = create_lab_command("up");
    command.args(["--nodes", "3", "--no-compute-delay", "--output-directory"]);
    let mut lab = ProcessGuard(command.arg(output_directory).spawn().unwrap());
    let cluster_path = output_directory.join("cluster.json");
    wait_until("cluster.json exists", || {
        assert_eq!(lab.0.try_wait().unwrap(), None);
        cluster_path.exists()
    });
    let nodes = read_json(&cluster_path)["nodes"]
        .as_array()
        .unwrap()
        .clone();
    assert_eq!(nodes.len(), 3);
    (lab, nodes)
}

fn is_healthy(node: &Value) -> bool {
    let address = node["url"].as_str().unwrap().trim_start_matches("http://");
    let mut response = String::new();
    let result = TcpStream::connect(address).and_then(|mut stream| {
        write!(
            stream,
            "GET /healthz HTTP/1.1\r\nHost: {address}\r\nConnection: close\r\n\r\n"
        )?;
        stream.read_to_string(&mut response)
    });
    result.is_ok() && response.starts_with("HTTP/1.1 200")
}

/// A zombie has an empty command line, and counts as ended.
fn is_running(node: &Value) -> bool {
    std::fs::read(format!("/proc/{}/cmdline", node["pid"])).is_ok_and(|content| !content.is_empty())
}

#[test]
fn up_serves_until_sigterm_and_its_command_restarts_a_node() {
    let directory = tempfile::tempdir().unwrap();
    let (mut lab, nodes) = start_mesh(directory.path());
    assert!(nodes.iter().all(is_healthy));

    let pid = Pid::from_raw(nodes[1]["pid"].as_i64().unwrap() as i32);
    kill(pid, Signal::SIGKILL).unwrap();
    wait_until("node 1 is reaped", || {
        !Path::new(&format!("/proc/{}", nodes[1]["pid"])).exists()
    });
    let arguments: Vec<String> = serde_json::from_value(nodes[1]["command"].clone()).unwrap();
    let _restarted = ProcessGuard(
        Command::new(&arguments[0])
            .args(&arguments[1..])
            .spawn()
            .unwrap(),
    );
    wait_until("node 1 is healthy at its URL", || is_healthy(&nodes[1]));

    kill(Pid::from_raw(lab.0.id().cast_signed()), Signal::SIGTERM).unwrap();
    assert!(lab.0.wait().unwrap().success());
    assert!(!nodes.iter().any(is_running));
}

#[test]
fn nodes_end_when_the_lab_is_killed() {
    let directory = tempfile::tempdir().unwrap();
    let (mut lab, nodes) = start_mesh(directory.path());
    assert!(nodes.iter().all(is_running));
    lab.0.kill().unwrap();
    wait_until("all nodes have ended", || !nodes.iter().any(is_running));
}

#[test]
fn demo_shows_one_answer_computed_fetched_and_cached() {
    let mut command = create_lab_command("demo");
    let output = command
        .args(["--prefill-tokens-per-s", "100"])
        .output()
        .unwrap();
    assert_exit_code(&output, 0);
    let text = String::from_utf8(output.stdout).unwrap();
    let list_counts = |source: &str| -> Vec<usize> {
        let lines = text
            .lines()
            .filter(|line| line.contains("Time to first token"));
        let prefixes = lines.map(|line| line.split_once(source).unwrap().0);
        prefixes
            .map(|prefix| prefix.split_whitespace().last().unwrap().parse().unwrap())
            .collect()
    };
    assert!(
        matches!(list_counts("computed")[..], [(900..), _, 0..100, 0..100]),
        "{text}"
    );
    assert!(
        matches!(list_counts("fetched")[..], [0, (1..), 0, 0]),
        "{text}"
    );
    assert!(text.contains("The four answers are identical."), "{text}");
}
