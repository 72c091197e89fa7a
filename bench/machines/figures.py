"""Derives the figures of a run from its records: faults, TTFT, propagation times and control traffic."""

from collections import Counter
from collections.abc import Callable
from itertools import pairwise
from typing import Any

from bench.machines.records import HostRun, Run
from bench.workloads.records import Record
from bench.workloads.scoring import compute_percentiles
from bench.workloads.ttft_model import estimate_ttft

# A power loss this soon after a save or a confirmation counts as one during it.
RECENT_S = 2


def summarize_values(values: list[float]) -> dict[str, Any]:
    return {"count": len(values), **compute_percentiles(values), "max": round(max(values), 2)} if values else {}


def summarize_prompts(run: Run, from_s: float, to_s: float) -> dict[str, Any]:
    """Omits the prompts during which their own machine was paused."""
    prompts, ideal_ttfts = run.workload.prompts, estimate_ttft(run.workload.records, "ideal")
    answers = [
        answer
        for host in run.hosts
        for answer in host.select_records("answer")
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
            updates = host.select_records("templates", box)
            drops = [new for old, new in pairwise(host.select_records("members", box)) if new["count"] < old["count"]]
            for change, change_delays in zip(changes, delays, strict=True):
                start_s = change["started_at_s"]
                if kind == "revocation":
                    if box not in run.list_zone_boxes(int(change["name"].removeprefix("box-"))):
                        continue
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
    """Return the times from the start of the first box until each box lists as many members as its zone has boxes."""
    start_s = run.hosts[0].start_s
    box_counts = {box: len(run.list_zone_boxes(box)) for host in run.hosts for box in host.boxes}
    times = {
        row["box"]: row["at_s"] - start_s
        for row in reversed(run.select_records("members"))
        if row["count"] >= box_counts[row["box"]]
    }
    return summarize_values(list(times.values()))


def measure_control_rate(run: Run, from_s: float, to_s: float) -> int:
    """Return the packets per second of all boxes together. Counters are interpolated between samples."""
    packet_count = 0.0
    for host in run.hosts:
        for box in host.boxes:
            samples = [(row["at_s"], row["control_sent_packets_total"]) for row in host.select_records("sample", box)]
            for (start_s, start_count), (end_s, end_count) in pairwise([(host.start_s, 0), *samples]):
                if (overlap_s := min(to_s, end_s) - max(from_s, start_s)) > 0:
                    packet_count += (end_count - start_count) * overlap_s / (end_s - start_s)
    return round(packet_count / (to_s - from_s))


def summarize_faults(run: Run) -> dict[str, Any]:
    stopped_hosts = [host for host in run.hosts if host.is_interrupted]

    def count_stops_after(select_records: Callable[[HostRun], list[Record]]) -> int:
        return sum(
            any(0 <= host.end_s - row["at_s"] <= RECENT_S for row in select_records(host)) for host in stopped_hosts
        )

    ready_records = run.select_records("ready")
    return {
        "machine_stops": len(stopped_hosts),
        "stops_just_after_save": count_stops_after(lambda host: host.select_records("save")),
        "stops_just_after_publication": count_stops_after(lambda _: run.list_changes("confirmed", "publication")),
        "stops_just_after_revocation": count_stops_after(lambda _: run.list_changes("confirmed", "revocation")),
        "stops_that_left_temporary_files": sum(
            any(row["temporary_file_count"] for row in host.select_records("blocks") if row["at_s"] < host.end_s)
            for host in run.hosts
        ),
        "pauses": sum(len(host.pauses) for host in run.hosts),
        "replaced_boxes": len({row["id"] for row in ready_records}) - len({row["box"] for row in ready_records}),
        "boxes_with_wrong_clock": len(
            {row["box"] for row in run.select_records("sample") if abs(row["clock_error_s"]) > 60}
        ),
    }


def summarize_run(run: Run, boundaries_s: list[float]) -> dict[str, Any]:
    peak_rss_mb = {
        record["box"]: record["peak_rss_mb"]
        for record in sorted(run.select_records("sample"), key=lambda row: row["peak_rss_mb"])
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
