#!/usr/bin/env python3
"""Check the records of `machines_host.py` and `machines_operator.py`, and print the results as JSON.

The exit status is 1 if a promise was violated.
"""

import argparse
import json
import sys
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any

from audit.findings import Findings
from audit.record import CANARY
from audit.stand_in import run_stand_in
from machines_workload import WorkloadFile
from workload.records import Record
from workload.scoring import compute_percentiles
from workload.ttft_model import estimate_ttft

# A longer gap between a host's heartbeats is a pause.
MIN_PAUSE_S = 3
# A host and its boxes do not stop at the same instant.
STOP_TOLERANCE_S = 1
# A power loss this soon after a save or a confirmation counts as one during it.
RECENT_S = 2
FORBIDDEN_LOG_TEXTS = (CANARY, "panicked", "unreadable block")


class HostRun:
    """The records of one start of `machines_host.py`."""

    def __init__(self, name: str, records: list[Record]) -> None:
        self.name, self.records = name, records
        self.boxes: list[int] = records[0]["boxes"]
        self.start_s: float = records[0]["at_s"]
        ends = self.select("end")
        self.is_interrupted = not ends
        self.end_s: float = (ends or records)[-1]["at_s"]
        times = [record["at_s"] for record in self.select("heartbeat")]
        self.pauses = [(low, high) for low, high in pairwise(times) if high - low > MIN_PAUSE_S]

    def select(self, record_type: str, box: int | None = None) -> list[Record]:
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

    def select(self, record_type: str) -> list[Record]:
        return [record for host in self.hosts for record in host.select(record_type)]

    def list_changes(self, record_type: str, kind: str) -> list[Record]:
        return [record for record in self.operator_records if (record["type"], record["kind"]) == (record_type, kind)]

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


def check_prompts(run: Run, answer_timeout_s: float, findings: Findings) -> None:
    for host in run.hosts:
        results = {record["index"]: record for record in host.select("answer") + host.select("failure")}
        for index, prompt in run.workload.prompts.items():
            if prompt["node"] not in host.boxes or not host.start_s <= prompt["at_s"] <= host.end_s:
                continue
            result = results.get(index, {"type": "missing", "at_s": host.end_s})
            name, is_answered = f"{host.name}: prompt {index}: {result}", result["type"] == "answer"
            is_in_time = host.get_running_time_s(prompt["at_s"], result["at_s"]) <= answer_timeout_s
            is_cut_off = host.is_interrupted and result["at_s"] >= host.end_s - STOP_TOLERANCE_S
            if is_answered or not (is_cut_off and is_in_time):
                findings.add_trial("answered", is_answered and is_in_time, name)
            if is_answered:
                expected_text, _ = run_stand_in(run.workload.build_messages(index), prompt["max_tokens"])
                findings.add_trial("identical", result["text"] == expected_text, f"{name}, expected {expected_text}")


def check_boxes(run: Run, findings: Findings) -> None:
    for record in run.select("blocks"):
        findings.trial_counts["saved_blocks"] += record["saved_count"] - len(record["lost_keys"])
        for key in record["lost_keys"]:
            findings.add_trial("saved_blocks", False, f"box {record['box']} at {record['at_s']} s: lost {key}")
    for host in run.hosts:
        exits = [record for record in host.select("exit") if record["at_s"] < host.end_s - STOP_TOLERANCE_S]
        findings.add_trial("no_crash", not exits, f"{host.name}: {exits}")
        failed_audits = [record for record in host.select("sample") if record["failed_audits_total"]]
        findings.add_trial("served_state", not failed_audits, f"{host.name}: {failed_audits[-1:]}")
    for name, text in run.logs.items():
        matches = [pattern for pattern in FORBIDDEN_LOG_TEXTS if pattern in text]
        findings.add_trial("clean_log", not matches, f"{name} contains {matches}")


def check_final_states(run: Run, findings: Findings) -> None:
    finals = {record["box"]: record for record in run.select("final")}
    ids = {record["box"]: record["id"] for record in run.select("ready")}
    remaining_boxes = run.list_remaining_boxes() | set(range(run.workload.scenario["nodes"]))
    publications, revocations = (run.list_changes("confirmed", kind) for kind in ("publication", "revocation"))
    for box in sorted(remaining_boxes):
        if not (final := finals.get(box)):
            findings.add_trial("membership", False, f"box {box} has no final state")
            continue
        members = set(final["members"])
        missing_boxes = [other for other in remaining_boxes if ids.get(other) not in members]
        findings.add_trial("membership", not missing_boxes, f"box {box} lacks the boxes {missing_boxes}")
        for change in publications:
            version = final["versions"].get(change["name"], 0)
            findings.add_trial("publications", version >= change["version"], f"box {box}: {version} after {change}")
        for change in revocations:
            findings.add_trial("revocations", change["id"] not in members, f"box {box} lists {change}")


def check_run(run: Run, answer_timeout_s: float) -> Findings:
    findings = Findings()
    check_prompts(run, answer_timeout_s, findings)
    check_boxes(run, findings)
    check_final_states(run, findings)
    return findings


def summarize_values(values: list[float]) -> dict[str, Any]:
    return {"count": len(values), **compute_percentiles(values), "max": round(max(values), 2)} if values else {}


def summarize_prompts(run: Run, from_s: float, to_s: float) -> dict[str, Any]:
    """Omits the prompts during which their own machine was paused."""
    prompts, ideal_ttfts = run.workload.prompts, estimate_ttft(run.workload.records, "ideal")
    answers = [
        answer
        for host in run.hosts
        for answer in host.select("answer")
        if from_s <= (due_s := prompts[answer["index"]]["at_s"]) < to_s and not host.is_paused(due_s, answer["at_s"])
    ]
    return {
        "ttft_s": summarize_values([answer["ttft_s"] for answer in answers]),
        "excess_ttft_s": summarize_values([max(0, row["ttft_s"] - ideal_ttfts[row["index"]]) for row in answers]),
        "answers_with_fetch": sum(answer["fetched_tokens"] > 0 for answer in answers),
        "tokens": {key: sum(answer[f"{key}_tokens"] for answer in answers) for key in ("local", "fetched", "computed")},
    }


def measure_propagation(run: Run, kind: str, from_s: float, to_s: float) -> list[float]:
    """Return each change's time from the command's start to the last box that ran without a pause meanwhile.

    A revocation shows as a drop of the member count, so revocations must be further apart than they take.
    """
    changes = [change for change in run.list_changes("confirmed", kind) if from_s <= change["started_at_s"] < to_s]
    delays: list[list[float]] = [[] for _ in changes]
    remaining_boxes = run.list_remaining_boxes()
    for host in run.hosts:
        for box in remaining_boxes.intersection(host.boxes):
            updates = host.select("templates", box)
            drops = [new for old, new in pairwise(host.select("members", box)) if new["count"] < old["count"]]
            for change, change_delays in zip(changes, delays, strict=True):
                start_s = change["started_at_s"]
                if kind == "revocation":
                    arrivals = (row["at_s"] for row in drops if row["at_s"] >= start_s)
                else:
                    arrivals = (
                        row["at_s"] for row in updates if row["versions"].get(change["name"], 0) >= change["version"]
                    )
                # A box that stopped first contributes a lower bound.
                arrival_s = next(arrivals, host.end_s)
                if host.start_s <= start_s <= host.end_s and not host.is_paused(start_s, arrival_s):
                    change_delays.append(arrival_s - start_s)
    return [max(values) for values in delays if values]


def measure_formation(run: Run) -> dict[str, Any]:
    """Return the times from the start of the first box until each box lists as many members as there are boxes."""
    box_count, start_s = len({box for host in run.hosts for box in host.boxes}), run.hosts[0].start_s
    times = {row["box"]: row["at_s"] - start_s for row in reversed(run.select("members")) if row["count"] >= box_count}
    return summarize_values(list(times.values()))


def measure_control_rate(run: Run, from_s: float, to_s: float) -> int:
    """Return the packets per second of all boxes together, from the samples within the period."""
    packet_count, box_seconds = 0, 0.0
    for host in run.hosts:
        for box in host.boxes:
            if samples := [row for row in host.select("sample", box) if from_s <= row["at_s"] < to_s]:
                packet_count += samples[-1]["control_sent_packets_total"] - samples[0]["control_sent_packets_total"]
                box_seconds += samples[-1]["at_s"] - samples[0]["at_s"]
    return round(packet_count / max(1, box_seconds) * len(run.list_remaining_boxes()))


def summarize_faults(run: Run) -> dict[str, Any]:
    stopped_hosts = [host for host in run.hosts if host.is_interrupted]

    def count_stops_after(select_records: Callable[[HostRun], list[Record]]) -> int:
        return sum(
            any(0 <= host.end_s - row["at_s"] <= RECENT_S for row in select_records(host)) for host in stopped_hosts
        )

    ready_records = run.select("ready")
    return {
        "machine_stops": len(stopped_hosts),
        "stops_just_after_save": count_stops_after(lambda host: host.select("save")),
        "stops_just_after_publication": count_stops_after(lambda _: run.list_changes("confirmed", "publication")),
        "stops_just_after_revocation": count_stops_after(lambda _: run.list_changes("confirmed", "revocation")),
        "stops_that_left_temporary_files": sum(
            any(row["temporary_file_count"] for row in host.select("blocks") if row["at_s"] < host.end_s)
            for host in run.hosts
        ),
        "pauses": sum(len(host.pauses) for host in run.hosts),
        "replaced_boxes": len({row["id"] for row in ready_records}) - len({row["box"] for row in ready_records}),
        "boxes_with_wrong_clock": len({row["box"] for row in run.select("sample") if abs(row["clock_error_s"]) > 60}),
    }


def summarize_run(run: Run, boundaries_s: list[float]) -> dict[str, Any]:
    peak_rss_mb = {
        record["box"]: record["peak_rss_kb"] / 1000
        for record in sorted(run.select("sample"), key=lambda row: row["peak_rss_kb"])
    }
    summary: dict[str, Any] = {
        "faults": summarize_faults(run),
        "changes": Counter(f"{record['kind']} {record['type']}" for record in run.operator_records),
        "formation_s": measure_formation(run),
        "peak_rss_mb": summarize_values(list(peak_rss_mb.values())),
    }
    duration_s = run.workload.scenario["duration_s"]
    for from_s, to_s in dict.fromkeys([(0, duration_s), *pairwise([0, *boundaries_s, duration_s])]):
        summary[f"{from_s:g} to {to_s:g} s"] = {
            **summarize_prompts(run, from_s, to_s),
            "control_packets_per_s": measure_control_rate(run, from_s, to_s),
            "publication_s": summarize_values(measure_propagation(run, "publication", from_s, to_s)),
            "revocation_s": summarize_values(measure_propagation(run, "revocation", from_s, to_s)),
        }
    return summary


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", type=Path, nargs="+", help="copies of the machines' output directories")
    parser.add_argument("--workload", type=Path, required=True)
    parser.add_argument("--answer-timeout-s", type=float, default=300, help="not counting the box's pauses")
    parser.add_argument("--split-at-s", type=float, nargs="*", default=[], help="also report the periods between")
    args = parser.parse_args()
    run = load_run(args.workload, args.directories)
    findings = check_run(run, args.answer_timeout_s)
    for promise, descriptions in findings.violations.items():
        print(*(f"{promise}: {description}" for description in descriptions[:5]), sep="\n", file=sys.stderr)
    promises = {
        promise: {"trials": count, "violations": len(findings.violations.get(promise, []))}
        for promise, count in findings.trial_counts.items()
    }
    print(json.dumps({"promises": promises, **summarize_run(run, args.split_at_s)}, indent=2))
    sys.exit(bool(findings.violations))


if __name__ == "__main__":
    main()
