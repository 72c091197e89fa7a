"""Drives the processes of `kvmesh-lab up`."""

import json
import os
import re
import signal
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[2]
BINARY_DIRECTORY = REPOSITORY / "target/release"
MODEL_PATH = REPOSITORY / "models/SmolLM2-135M-Instruct-Q8_0.gguf"
DEFAULT_MODEL_PATH = REPOSITORY / "models/granite-4.0-350m-Q5_0.gguf"
# Unlike the small model, it is trained for tools.
TOOL_MODEL_PATH = REPOSITORY / "models/granite-4.0-350m-Q8_0.gguf"
TIMEOUT_S = 300


@dataclass
class Answer:
    text: str
    first_token_s: float
    total_s: float
    # The stream's last chunk, with "usage" and, from kvmesh, "kvmesh".
    usage_chunk: dict[str, Any]


def wait_until(check_condition: Callable[[], object], description: str, timeout_s: float = TIMEOUT_S) -> None:
    deadline = time.monotonic() + timeout_s
    while not check_condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout of {timeout_s} s while waiting until {description}")
        time.sleep(0.05)


def read_url(url: str) -> str | None:
    with suppress(OSError), urllib.request.urlopen(url, timeout=TIMEOUT_S) as response:
        return str(response.read().decode())
    return None


def parse_metrics(text: str) -> dict[str, float]:
    """Return the values of a /metrics response by name, without the prefix "kvmesh_"."""
    return {name: float(value) for name, value in re.findall(r"^kvmesh_(\S+) (\S+)", text, re.MULTILINE)}


def read_peak_rss_bytes(pid: int) -> int:
    return 1024 * int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0])


def read_peak_rss_mb(pid: int) -> float:
    return read_peak_rss_bytes(pid) / 1e6


def wait_for_endpoint(process: subprocess.Popen[bytes], data_directory: Path) -> dict[str, Any]:
    """Return the endpoint.json that process writes, or raise FileNotFoundError if it exits first."""
    path = data_directory / "endpoint.json"
    wait_until(lambda: path.exists() or process.poll() is not None, f"{path} exists")
    return dict(json.loads(path.read_text()))


def send_chat(url: str, request: dict[str, Any], is_marked: bool = False, timeout_s: float = TIMEOUT_S) -> Answer:
    """Stream a chat completion. is_marked declares the whole first message shareable."""
    headers = {"Content-Type": "application/json"}
    if is_marked:
        headers["Kvmesh-Shared-Prefix-Bytes"] = str(len(request["messages"][0]["content"].encode()))
    body = json.dumps({**request, "stream": True, "stream_options": {"include_usage": True}}).encode()
    http_request = urllib.request.Request(f"{url}/v1/chat/completions", body, headers)
    text, first_token_s, start_time = "", None, time.monotonic()
    with urllib.request.urlopen(http_request, timeout=timeout_s) as response:
        for line in response:
            if not line.startswith(b"data: {"):
                continue
            chunk = json.loads(line.removeprefix(b"data: "))
            if "error" in chunk:
                raise RuntimeError(f"{url}: {chunk['error']}")
            text += "".join(choice["delta"].get("content") or "" for choice in chunk["choices"])
            if text and first_token_s is None:
                first_token_s = time.monotonic() - start_time
    total_s = time.monotonic() - start_time
    return Answer(text, first_token_s or total_s, total_s, chunk)


@contextmanager
def run_process(command: list[str], **options: Any) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen(command, **options) as process:
        try:
            yield process
        finally:
            process.terminate()


@dataclass
class Node:
    url: str
    pid: int
    command: list[str]
    data_directory: Path
    exit_stack: ExitStack
    # None while the lab is the parent.
    process: subprocess.Popen[bytes] | None = None

    def __post_init__(self) -> None:
        # `command` can get a wrapper.
        self.executable = self.command[0]

    def publish_template(self, output_directory: Path, name: str, text: str) -> None:
        """output_directory is that of run_mesh."""
        text_path = output_directory / f"{name}.txt"
        text_path.write_text(text)
        self.run_operator_command(output_directory, "template", "publish", str(text_path), "--name", name)

    def run_operator_command(self, output_directory: Path, *arguments: str) -> Any:
        """Return the result of a command that changes the mesh. output_directory is that of run_mesh."""
        operator_key = json.loads((output_directory / "cluster.json").read_text())["operator_key"]
        command = [self.executable, *arguments, "--yes", "--json"]
        command += ["--operator-key", operator_key, "--data-directory", str(self.data_directory)]
        with (output_directory / "commands.log").open("a") as log:
            return json.loads(subprocess.check_output(command, stderr=log))

    def restart(self) -> None:
        self.stop()
        self.start()

    def stop(self) -> None:
        os.kill(self.pid, signal.SIGTERM)
        if self.process:
            self.process.wait()
        wait_until(lambda: not Path(f"/proc/{self.pid}").exists(), "the node has exited")

    def start(self) -> None:
        process = self.exit_stack.enter_context(run_process(self.command, stderr=subprocess.DEVNULL))
        self.process, self.pid = process, process.pid
        wait_until(lambda: process.poll() is not None or read_url(f"{self.url}/healthz"), "the node is ready")


@contextmanager
def run_mesh(
    binary_directory: Path,
    output_directory: Path,
    *options: str,
    policy: str = "no-replication",
    model_path: Path | None = MODEL_PATH,
    timeout_s: float = TIMEOUT_S,
) -> Iterator[list[Node]]:
    """Run nodes with model_path, or else the stand-in. By default, only a verifier computes a copy."""
    command = [str(binary_directory / "kvmesh-lab"), "up", "--output-directory", str(output_directory)]
    command += ["--model", str(model_path)] if model_path else []
    command += ["--policy", policy, *options]
    cluster_path = output_directory / "cluster.json"
    with ExitStack() as exit_stack:
        lab = exit_stack.enter_context(run_process(command))
        wait_until(lambda: cluster_path.exists() or lab.poll() is not None, "the mesh is ready", timeout_s)
        yield [
            Node(node["url"], node["pid"], node["command"], Path(node["data_directory"]), exit_stack)
            for node in json.loads(cluster_path.read_text())["nodes"]
        ]
