"""One box of `bench machines host`."""

import json
import subprocess
import threading
import time
import urllib.request
from contextlib import ExitStack, suppress
from http.client import HTTPException
from pathlib import Path
from typing import Any

from bench.harness.lab_mesh import parse_metrics, read_peak_rss_mb, read_url, run_process, send_chat
from bench.machines.block_files import verify_saved_blocks
from bench.machines.recorder import ID_LENGTH, Recorder
from bench.machines.workload_file import WorkloadFile

# The packets between a box's last sample and a power loss are not counted.
SAMPLE_INTERVAL_S = 10
METRIC_NAMES = (
    "control_sent_packets_total",
    "fetched_bytes_total",
    "failed_fetches_total",
    "failed_saves_total",
    "audited_blocks_total",
    "failed_audits_total",
    "reachable_neighbors",
)


class Box:
    """Enrols and runs one `kvmesh serve`, sends it prompts, and records its answers and status."""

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
        metrics = parse_metrics(self.read_text("/metrics"))
        values = {name: int(metrics[name]) for name in METRIC_NAMES}
        self.write_record("sample", peak_rss_mb=read_peak_rss_mb(pid), clock_error_s=self.get_clock_error_s(), **values)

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
                current_versions = {template["name"]: template["version"] for template in templates}
                if changed_versions := dict(current_versions.items() - versions.items()):
                    self.write_record("templates", versions=changed_versions)
                    versions = current_versions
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
