"""Print where a run's time went, for its prompts and for each phase of its boxes, as Markdown tables.

journal/where-the-time-goes.md defines the activities, the phases and their limits.
"""

import argparse
import json
import math
import statistics
from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path

from bench.workloads.records import Record, load_run
from bench.workloads.time_limits import Limit, compute_limits
from bench.workloads.ttft_model import find_outages

DEFAULT_ZONE_SIZE = 500
# A restarted box's verification and quorum read last about this long.
RESTART_WINDOW_S = 120
MIN_PRINTED_SHARE = 0.005
PROMPT_LABELS = {
    "private_prefill": "Computing: the user's own text",
    "generation": "Computing: the first token",
    "first_use": "Computing: a template's first use in the zone",
    "shared_prefill": "Computing: a template, with no holder worth a transfer",
    "flash_read": "Restoring: flash reads that no decoding overlaps",
    "import": "Restoring: decoding",
    "transfer": "Receiving, and computing meanwhile",
    "lookup": "Waiting for a lookup, and computing meanwhile",
    "signatures": "Waiting for a signed copy, and computing meanwhile",
    "holder_wait": "Waiting for a holder or its timeout, and computing meanwhile",
    "queue": "Waiting for the engine: another prompt",
    "idle_work": "Waiting for the engine: a step of idle work",
    "quorum_read": "Waiting for a quorum read or a newer text",
    "client": "Waiting for the previous turn or the box's start",
    "unattributed": "Unattributed",
}
BOX_LABELS = {
    "down": "down",
    "separated": "cut off",
    "background_compute": "computing",
    "prompts": "answering",
    "verification": "on disk",
    "installation": "waiting for the installer",
    "member_records": "waiting for member records",
    "published_text": "waiting for the text",
    "published_state": "waiting for the engine or the write",
    "quorum_read": "waiting for a quorum read",
    "no_demand": "no demand known",
    "write_budget": "waiting for the write budget",
    "compute_budget": "waiting for the compute budget",
    "airtime_budget": "waiting for the airtime budget",
    "copy_delay": "random delay or backoff",
    "flush": "waiting for a flush",
    "text_download": "downloading a text",
    "copy_job": "waiting for the engine",
}


@dataclass(frozen=True)
class Sample:
    ttft_s: float
    limit: Limit
    times_s: dict[str, float]
    circumstance: str

    def find_main_activity(self) -> str:
        return max(self.times_s, key=self.times_s.__getitem__)


def describe_circumstance(prompt: Record, other_user_count: int, outages: Sequence[Sequence[float]]) -> str:
    if any(0 <= prompt["at_s"] - end_s < RESTART_WINDOW_S for _, end_s in outages):
        return "fault: the box has just restarted or resumed"
    if not prompt["instructions"] or other_user_count > 2:
        return "no template, or a common one"
    return f"template with {other_user_count} earlier user(s) in the zone"


def load_samples(directory: Path, report: Record) -> list[Sample]:
    """Return the answered prompts, fastest first."""
    records, results = load_run(directory)
    zone_size = records[0].get("zone_nodes", DEFAULT_ZONE_SIZE) if report["zone_count"] > 1 else records[0]["nodes"]
    limits, outages = compute_limits(records, report["engine_profile"], zone_size), find_outages(records)
    users: dict[tuple[int, tuple[str, ...]], set[int]] = defaultdict(set)
    samples = []
    for index, prompt in enumerate(records):
        if prompt["type"] != "prompt":
            continue
        node, result = prompt["node"], results.get(index, {})
        zone_users = users[node // zone_size, tuple(prompt["instructions"])]
        if index in limits and result.get("status") == "answered":
            times_s = {name: time_s for name, time_s in result["times_s"].items() if name in PROMPT_LABELS}
            if not zone_users:
                # No lookup could have found a holder.
                times_s["first_use"] = sum(times_s.pop(name, 0) for name in ("shared_prefill", "lookup", "signatures"))
            times_s["unattributed"] = max(0, result["ttft_s"] - sum(times_s.values()))
            circumstance = describe_circumstance(prompt, len(zone_users - {node}), outages[node])
            samples.append(Sample(result["ttft_s"], limits[index], times_s, circumstance))
        zone_users.add(node)
    return sorted(samples, key=lambda sample: sample.ttft_s)


def format_table(header: Sequence[str], rows: Iterable[Sequence[str]]) -> str:
    return "\n".join(f"| {' | '.join(row)} |" for row in [header, ["---"] * len(header), *rows])


def select_slowest(samples: Sequence[Sample]) -> Sequence[Sample]:
    return samples[-math.ceil(len(samples) / 100) :]


def format_prompt_times(samples: Sequence[Sample]) -> str:
    count = len(samples)
    groups = [samples[count * 45 // 100 : count * 55 // 100 + 1], samples[: math.ceil(count * 0.9)]]
    groups.append(select_slowest(samples))
    ttfts_s = [statistics.fmean(sample.ttft_s for sample in group) for group in groups]
    ideal_limits_s = [statistics.fmean(sample.limit.ideal_s for sample in group) for group in groups]
    limits_s = [statistics.fmean(sample.limit.hardware_s for sample in group) for group in groups]
    link_limits_s = [statistics.fmean(sample.limit.link_s for sample in group) for group in groups]
    rows = [
        ["**TTFT**", *(f"**{time_s:.3f}**" for time_s in ttfts_s)],
        ["Ideal cache", *(f"{time_s:.3f}" for time_s in ideal_limits_s)],
        ["Limit: no queue, and the least restoring", *(f"{time_s:.3f}" for time_s in limits_s)],
        ["TTFT / limit", *(f"{time_s / limit_s:.1f}" for time_s, limit_s in zip(ttfts_s, limits_s, strict=True))],
        ["Limit with links and engine", *(f"{time_s:.3f}" for time_s in link_limits_s)],
        [
            "TTFT / that limit",
            *(f"{time_s / limit_s:.1f}" for time_s, limit_s in zip(ttfts_s, link_limits_s, strict=True)),
        ],
    ]
    for name, label in PROMPT_LABELS.items():
        times_s = [statistics.fmean(sample.times_s.get(name, 0) for sample in group) for group in groups]
        rows.append([label, *(f"{time_s:.3f}" if time_s >= 0.0005 else "0" for time_s in times_s)])
    return format_table(["Mean seconds", "Typical (p45 to p55)", "Fastest 90 %", "Slowest 1 %"], rows)


def format_percentiles(samples: Sequence[Sample]) -> str:
    series = {
        "TTFT": [sample.ttft_s for sample in samples],
        "Ideal cache": sorted(sample.limit.ideal_s for sample in samples),
        "Limit: no queue, and the least restoring": sorted(sample.limit.hardware_s for sample in samples),
        "Limit with links and engine": sorted(sample.limit.link_s for sample in samples),
    }
    indexes = [math.ceil(percent * len(samples) / 100) - 1 for percent in (50, 90, 99, 100)]
    rows = [[name, *(f"{values[index]:.2f}" for index in indexes)] for name, values in series.items()]
    return format_table([f"{len(samples):,} answered prompts, seconds", "p50", "p90", "p99", "Last"], rows)


def format_tail_causes(samples: Sequence[Sample]) -> str:
    groups: dict[tuple[str, str], list[Sample]] = defaultdict(list)
    for sample in select_slowest(samples):
        groups[PROMPT_LABELS[sample.find_main_activity()], sample.circumstance].append(sample)
    rows = [
        [
            *key,
            str(len(group)),
            f"{statistics.fmean(sample.ttft_s for sample in group):.2f}",
            f"{statistics.fmean(sample.limit.hardware_s for sample in group):.2f}",
            f"{statistics.fmean(sample.limit.link_s for sample in group):.2f}",
        ]
        for key, group in sorted(groups.items(), key=lambda item: -len(item[1]))
    ]
    header = ["Slowest 1 %: longest activity", "Circumstance", "Prompts", "Mean TTFT", "Limit", "With links and engine"]
    return format_table(header, rows)


def format_duration(duration_s: float | None) -> str:
    return "none" if duration_s is None else f"{duration_s:,.{2 if duration_s < 1 else 1 if duration_s < 100 else 0}f}"


def format_shares(shares: dict[str, float]) -> str:
    ranked = sorted(shares.items(), key=lambda item: -item[1])
    parts = [
        f"{BOX_LABELS.get(name, name)} {100 * share:.0f} %" for name, share in ranked if share >= MIN_PRINTED_SHARE
    ]
    return "; ".join(parts)


def explain_last_tasks(phase: Record) -> str:
    """Name the activities on which the last boxes spent more time than the others."""
    first, last = phase["first_tasks"], phase["last_tasks"]
    extra_times_s = {name: time_s - first["times_s"].get(name, 0) for name, time_s in last["times_s"].items()}
    min_time_s = 0.05 * sum(time_s for time_s in extra_times_s.values() if time_s > 0)
    parts = [
        f"{BOX_LABELS.get(name, name)} +{format_duration(time_s)} s"
        for name, time_s in sorted(extra_times_s.items(), key=lambda item: -item[1])
        if time_s > min_time_s
    ]
    if first["limit_s"] > 0 and last["limit_s"] > 1.1 * first["limit_s"]:
        parts.append(f"{last['limit_s'] / first['limit_s']:.1f} times the work")
    return "; ".join(parts)


def format_phase_times(phases: Sequence[Record]) -> str:
    rows = [
        [
            phase["name"],
            f"{phase['task_count']:,}",
            *(format_duration(phase[name]) for name in ("p50_s", "p90_s", "last_s")),
            f"{phase['unfinished_count']:,}",
            format_duration(phase["limit_s"]),
            phase["limit_method"],
        ]
        for phase in phases
    ]
    return format_table(["Phase, seconds", "Boxes", "50 %", "90 %", "Last", "Unfinished", "Limit", "Counted as"], rows)


def format_phase_activities(phases: Sequence[Record]) -> str:
    rows = [
        [
            phase["name"],
            format_shares(phase["time_shares"]),
            f"{100 * phase['airtime_share']:.1f} %",
            explain_last_tasks(phase),
        ]
        for phase in phases
    ]
    return format_table(["Phase", "Box time up to the 90 %", "Channel busy", "The last 10 %, against the others"], rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_directory", type=Path, metavar="RUN_DIRECTORY")
    directory = parser.parse_args().run_directory
    report = json.loads((directory / "report.json").read_text())
    if "phases" not in report:
        parser.error(f"{directory / 'report.json'} has no phases, so it is from an earlier version of the lab")
    scenario, clock = report["scenario"], "simulated" if report["is_simulated"] else "real"
    sections = [f"`{scenario['name']}`, seed {scenario['seed']}, {scenario['nodes']:,} boxes, {clock} time."]
    if samples := load_samples(directory, report):
        sections += [format_percentiles(samples), format_prompt_times(samples), format_tail_causes(samples)]
    sections += [format_phase_times(report["phases"]), format_phase_activities(report["phases"])]
    print("\n\n".join(sections))
