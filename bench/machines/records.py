"""Reads the record files of a run."""

import json
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

from bench.machines.workload_file import WorkloadFile
from bench.workloads.records import Record

# A longer gap between a host's heartbeats is a pause.
MIN_PAUSE_S = 3


class HostRun:
    """The records of one start of `bench machines host`."""

    def __init__(self, name: str, records: list[Record]) -> None:
        self.name, self.records = name, records
        self.boxes: list[int] = records[0]["boxes"]
        self.zone: str | None = records[0].get("zone")
        self.start_s: float = records[0]["at_s"]
        ends = self.select_records("end")
        self.is_interrupted = not ends
        self.end_s: float = (ends or records)[-1]["at_s"]
        times = [record["at_s"] for record in self.select_records("heartbeat")]
        self.pauses = [(low, high) for low, high in pairwise(times) if high - low > MIN_PAUSE_S]

    def select_records(self, record_type: str, box: int | None = None) -> list[Record]:
        return [row for row in self.records if row["type"] == record_type and box in (None, row.get("box"))]

    def get_running_time_s(self, from_s: float, to_s: float) -> float:
        return to_s - from_s - sum(max(0, min(to_s, high) - max(from_s, low)) for low, high in self.pauses)

    def is_paused(self, from_s: float, to_s: float) -> bool:
        return self.get_running_time_s(from_s, to_s) < to_s - from_s


@dataclass
class Run:
    workload: WorkloadFile
    hosts: list[HostRun]
    operator_records: list[Record]
    logs: dict[str, str]

    def select_records(self, record_type: str) -> list[Record]:
        return [record for host in self.hosts for record in host.select_records(record_type)]

    def list_changes(self, record_type: str, kind: str) -> list[Record]:
        return [record for record in self.operator_records if (record["type"], record["kind"]) == (record_type, kind)]

    def list_zone_boxes(self, box: int) -> set[int]:
        """Return the boxes in the zone of `box`."""
        zones = {host.zone for host in self.hosts if box in host.boxes}
        return {other for host in self.hosts if host.zone in zones for other in host.boxes}

    def list_remaining_boxes(self) -> set[int]:
        """Return the boxes that the operator never tried to revoke."""
        labels = {record["name"] for record in self.list_changes("attempt", "revocation")}
        return {box for host in self.hosts for box in host.boxes if f"box-{box}" not in labels}


def load_run(workload_path: Path, directories: list[Path]) -> Run:
    """Of several copies of a file, the longest is the latest."""
    paths = [path for directory in directories for path in directory.rglob("*") if path.suffix in (".jsonl", ".log")]
    texts = {path.name: path.read_text() for path in sorted(paths, key=lambda path: path.stat().st_size)}
    run = Run(
        WorkloadFile(workload_path), [], [], {name: text for name, text in texts.items() if name.endswith(".log")}
    )
    for name in texts.keys() - run.logs.keys():
        records = [json.loads(line) for line in texts[name].split("\n")[:-1]]
        if name.startswith("operator-"):
            run.operator_records += records
        elif name.startswith("host-") and records:
            run.hosts.append(HostRun(name, records))
    run.hosts.sort(key=lambda host: host.start_s)
    run.operator_records.sort(key=lambda record: record["at_s"])
    return run
