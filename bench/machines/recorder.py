"""The options, clock and record files that `bench machines host` and `bench machines operator` have in common."""

import argparse
import json
import os
import subprocess
import time
import uuid
from pathlib import Path
from typing import Any

# The start of an ID identifies a box in the records.
ID_LENGTH = 8


def create_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--binary", type=Path, required=True, help="the kvmesh program")
    parser.add_argument("--workload", type=Path, required=True, help="a file from `bench machines workload`")
    parser.add_argument("--origin-unix-s", type=float, required=True, help="time 0 of the workload")
    parser.add_argument("--api-key", required=True, help="the http.api_key of every box")
    parser.add_argument("--output-directory", type=Path, required=True, help="must survive a power loss")
    parser.add_argument("--timeout-s", type=float, default=60, help="for one kvmesh command or status request")
    return parser


class Recorder:
    """Appends JSON lines to a new file. Each start of a program has its own."""

    def __init__(self, args: argparse.Namespace, prefix: str) -> None:
        self.args = args
        args.output_directory.mkdir(parents=True, exist_ok=True)
        self.name = f"{prefix}-{uuid.uuid4().hex[:12]}"
        self.descriptor = os.open(args.output_directory / f"{self.name}.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        # The wall clock is read once per boot, so a test may set it to any time after the first start.
        boot_id = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
        offset_path = args.output_directory / f"clock-offset-{boot_id}"
        if not offset_path.exists():
            offset_path.write_text(str(time.time() - time.monotonic()))
        self.monotonic_origin_s: float = args.origin_unix_s - float(offset_path.read_text())

    def get_time_s(self) -> float:
        return round(time.monotonic() - self.monotonic_origin_s, 3)

    def sleep_until(self, at_s: float) -> None:
        time.sleep(max(0, at_s - self.get_time_s()))

    def write_record(self, record_type: str, **fields: Any) -> None:
        record = {"type": record_type, "at_s": self.get_time_s(), **fields}
        os.write(self.descriptor, json.dumps(record, separators=(",", ":")).encode() + b"\n")

    def run_kvmesh(self, *arguments: str | Path) -> Any:
        """Return the command's JSON output. Raise OSError if it fails."""
        command = [self.args.binary, *arguments, "--json"]
        environment = {**os.environ, "KVMESH_API_KEY": self.args.api_key}
        try:
            result = subprocess.run(command, capture_output=True, env=environment, timeout=self.args.timeout_s)
        except subprocess.TimeoutExpired as error:
            raise TimeoutError(f"kvmesh {arguments[0]}: timeout of {self.args.timeout_s} s") from error
        if result.returncode:
            raise OSError(result.stderr.decode().strip().rpartition("\n")[2] or f"exit status {result.returncode}")
        return json.loads(result.stdout)
