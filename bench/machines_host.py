#!/usr/bin/env python3
"""Enrol and run this machine's boxes, send them their prompts of a workload, and record what happens.

After a power loss, run the same command again: it first verifies the blocks that were reported as saved.
"""

import json
import subprocess
import threading
import time
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from http.client import HTTPException
from pathlib import Path
from typing import Any

from audit.file_checks import get_block_key
from audit.stand_in import MASK, STATE_BYTES_PER_TOKEN
from harness.lab_mesh import read_url, run_process, send_chat
from machines_recorder import Recorder, create_parser
from machines_workload import WorkloadFile

HEARTBEAT_INTERVAL_S = 0.25
SAMPLE_INTERVAL_S = 30
# The start of an ID identifies a box in the records.
ID_LENGTH = 8
METRIC_NAMES = (
    "control_sent_packets_total",
    "fetched_bytes_total",
    "failed_fetches_total",
    "failed_saves_total",
    "audited_blocks_total",
    "failed_audits_total",
    "reachable_neighbors",
)


def has_intact_state(content: bytes, token_count: int) -> bool:
    """Derive the last word of each token's stand-in state from its first, which detects any lost page."""
    payload = content[8 + int.from_bytes(content[6:8], "little") :]
    if not content.startswith(b"KVMB") or len(payload) != token_count * STATE_BYTES_PER_TOKEN:
        return False
    for offset in range(0, len(payload), STATE_BYTES_PER_TOKEN):
        state = payload[offset : offset + STATE_BYTES_PER_TOKEN]
        counter = (int.from_bytes(state[:8], "little") + (len(state) // 8 - 1) * 0x9E3779B97F4A7C15) & MASK
        product = counter * (counter ^ 0xE7037ED1A0B428DB)
        if (product >> 64 ^ product) & MASK != int.from_bytes(state[-8:], "little"):
            return False
    return True


def verify_saved_blocks(trace_path: Path, data_directory: Path) -> dict[str, Any]:
    """Compare the files of a stopped box with the blocks that its trace reports as saved and not removed."""
    token_counts = {}
    for line in trace_path.read_text().split("\n")[:-1]:
        if '"block_saved"' in line:
            block_id = json.loads(line)["id"]
            token_counts[block_id["key"]] = block_id["token_count"]
        elif '"block_removed"' in line:
            token_counts.pop(json.loads(line)["key"], None)
    paths = {get_block_key(path.name): path for path in data_directory.glob("blocks/*.block")}
    return {
        "saved_count": len(token_counts),
        "lost_keys": [
            key
            for key, token_count in token_counts.items()
            if key not in paths or not has_intact_state(paths[key].read_bytes(), token_count)
        ],
        # Evidence that the box stopped while it saved a block, records or its state.
        "temporary_file_count": len(list(data_directory.rglob("*.tmp"))),
    }


def start_thread(function: Callable[..., None], *arguments: Any) -> threading.Thread:
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


class Box:
    def __init__(self, recorder: Recorder, workload: WorkloadFile, index: int) -> None:
        self.recorder, self.workload, self.index, self.args = recorder, workload, index, recorder.args
        self.port = self.args.first_port + self.args.boxes.index(index)
        self.url = f"http://127.0.0.1:{self.port}"
        self.data_directory: Path = self.args.data_directory / f"box-{index}"
        self.trace_path: Path = self.args.trace_directory / f"box-{index}.trace"
        self.is_ready, self.is_finished = threading.Event(), threading.Event()

    def write_record(self, record_type: str, **fields: Any) -> None:
        self.recorder.write_record(record_type, box=self.index, **fields)

    def write_config(self) -> Path:
        path = self.trace_path.with_suffix(".toml")
        path.write_text(f"""
            data_directory = "{self.data_directory}"
            cache.budget_bytes = {self.workload.scenario["flash_mb"] * 10**6}
            http.listen_address = "{self.args.listen_ip}:{self.port}"
            http.api_key = "{self.args.api_key}"
            mesh.listen_address = "{self.args.listen_ip}:{self.port}"
            lab.trace_file = "{self.trace_path}"
            lab.stand_in = {{ {self.args.stand_in} }}
        """)
        return path

    def run_until_finished(self) -> None:
        config_path = self.write_config()
        # The trace decides, not the data directory: a lost identity must not be replaced silently.
        if self.trace_path.exists():
            self.write_record("blocks", **verify_saved_blocks(self.trace_path, self.data_directory))
        else:
            options = ["--label", f"box-{self.index}", "--keep-invitation", "--replace"]
            self.recorder.run_kvmesh("join", self.args.invitation, "--config", config_path, *options)
            self.trace_path.touch()
        with ExitStack() as exit_stack:
            log_path = self.args.output_directory / f"{self.recorder.name}-box-{self.index}.log"
            log = exit_stack.enter_context(log_path.open("w"))
            command = [str(self.args.binary), "serve", "--config", str(config_path)]
            process = exit_stack.enter_context(run_process(command, stderr=log))
            while process.poll() is None and not read_url(f"{self.url}/healthz"):
                time.sleep(0.05)
            self.is_ready.set()
            self.record_status_changes(process)
            if process.poll() is not None:
                self.write_record("exit", status=process.returncode)
                return
            self.record_sample(process.pid)
            templates = self.recorder.run_kvmesh("template", "list", "--url", self.url)
            versions = {template["name"]: template["version"] for template in templates}
            self.write_record("final", versions=versions, members=sorted(self.list_members()))
            # The other machines' boxes keep their peers until they have recorded their final state too.
            time.sleep(self.args.linger_s)
        self.write_record("blocks", **verify_saved_blocks(self.trace_path, self.data_directory))

    def read_text(self, path: str) -> str:
        with urllib.request.urlopen(self.url + path, timeout=self.args.timeout_s) as response:
            return str(response.read().decode())

    def list_members(self) -> set[str]:
        return {member["id"][:ID_LENGTH] for member in self.recorder.run_kvmesh("members", "--url", self.url)}

    def record_sample(self, pid: int) -> None:
        metrics = dict(line.split() for line in self.read_text("/metrics").splitlines() if line[0] != "#")
        peak_rss_kb = int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0])
        values = {name: int(metrics[f"kvmesh_{name}"]) for name in METRIC_NAMES}
        self.write_record("sample", peak_rss_kb=peak_rss_kb, clock_error_s=self.get_clock_error_s(), **values)

    def get_clock_error_s(self) -> int:
        return int(round(time.time() - self.args.origin_unix_s - self.recorder.get_time_s()))

    def record_status_changes(self, process: subprocess.Popen[bytes]) -> None:
        versions: dict[str, int] = {}
        member_count, flash_written_bytes, next_sample_s = 0, 0, self.recorder.get_time_s()
        while process.poll() is None and not self.is_finished.is_set():
            with suppress(OSError, HTTPException):
                status = json.loads(self.read_text("/status"))
                if not member_count:
                    self.write_record("ready", id=status["membership"]["id"][:ID_LENGTH])
                templates = status["node"]["published_templates"]
                if new := {
                    row["name"]: row["version"] for row in templates if versions.get(row["name"]) != row["version"]
                }:
                    self.write_record("templates", versions=new)
                    versions |= new
                if member_count != (member_count := status["membership"]["member_count"]):
                    self.write_record("members", count=member_count)
                if flash_written_bytes != (flash_written_bytes := status["node"]["flash_written_bytes"]):
                    self.write_record("save")
                if self.recorder.get_time_s() >= next_sample_s:
                    next_sample_s = self.recorder.get_time_s() + SAMPLE_INTERVAL_S
                    self.record_sample(process.pid)
            self.is_finished.wait(self.args.poll_interval_s)

    def send_prompt(self, prompt_index: int) -> None:
        prompt = self.workload.prompts[prompt_index]
        self.write_record("prompt", index=prompt_index)
        request = {"messages": self.workload.build_messages(prompt_index), "max_tokens": prompt["max_tokens"]}
        self.is_ready.wait()
        delay_s = self.recorder.get_time_s() - prompt["at_s"]
        try:
            answer = send_chat(self.url, request, self.workload.is_marked(prompt))
            fields = {"text": answer.text, "ttft_s": round(delay_s + answer.first_token_s, 3)}
            self.write_record("answer", index=prompt_index, **fields, **answer.usage_chunk["kvmesh"])
        except (OSError, HTTPException, RuntimeError, KeyError) as error:
            self.write_record("failure", index=prompt_index, error=repr(error))


def record_heartbeats(recorder: Recorder) -> None:
    """The last heartbeat dates a power loss, and a gap shows a pause."""
    while True:
        time.sleep(HEARTBEAT_INTERVAL_S)
        recorder.write_record("heartbeat")


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--boxes", type=int, nargs="+", required=True, metavar="INDEX")
    parser.add_argument("--invitation", type=Path, required=True)
    parser.add_argument("--data-directory", type=Path, required=True)
    parser.add_argument("--trace-directory", type=Path, required=True, help="must survive a power loss")
    parser.add_argument("--listen-ip", default="0.0.0.0")
    parser.add_argument("--first-port", type=int, default=11436, help="for UDP and HTTP; each further box adds 1")
    parser.add_argument("--poll-interval-s", type=float, default=0.5)
    parser.add_argument("--settle-s", type=float, default=60, help="from the workload's end to the final state")
    parser.add_argument("--linger-s", type=float, default=10, help="from the final state until the boxes stop")
    parser.add_argument("--stand-in", default="", metavar="TOML", help="keys of lab.stand_in [default: calibrated]")
    args = parser.parse_args()
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    opener.addheaders = [("Authorization", f"Bearer {args.api_key}")]
    urllib.request.install_opener(opener)
    args.trace_directory.mkdir(parents=True, exist_ok=True)
    recorder, workload = Recorder(args, "host"), WorkloadFile(args.workload)
    boxes = {index: Box(recorder, workload, index) for index in args.boxes}
    start_s = recorder.get_time_s()
    recorder.write_record("start", boxes=args.boxes)
    start_thread(record_heartbeats, recorder)
    with ThreadPoolExecutor(len(boxes)) as executor:
        futures = [executor.submit(box.run_until_finished) for box in boxes.values()]
        try:
            for index, prompt in workload.prompts.items():
                if prompt["node"] in boxes and prompt["at_s"] >= start_s:
                    recorder.sleep_until(prompt["at_s"])
                    start_thread(boxes[prompt["node"]].send_prompt, index)
            recorder.sleep_until(workload.scenario["duration_s"] + args.settle_s)
            recorder.write_record("end")
        finally:
            for box in boxes.values():
                box.is_finished.set()
        for future in futures:
            future.result()


if __name__ == "__main__":
    main()
