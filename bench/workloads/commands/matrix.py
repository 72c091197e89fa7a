"""Simulate workloads x policies x seeds in parallel, and print pooled Markdown tables.

A policy may carry overrides of its switches: `default,attests=false,replicates=false`.
"""

import argparse
import itertools
import json
import os
import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from bench.harness.lab_mesh import BINARY_DIRECTORY
from bench.workloads.generator import Workload
from bench.workloads.hard_cases import HARD_CASE_BUILDERS
from bench.workloads.limits import LIMIT_BUILDERS
from bench.workloads.reference import BUILDERS, write_workloads
from bench.workloads.scoring import score_runs
from bench.workloads.targets import TARGET_BUILDERS
from bench.workloads.variants import VARIANT_BUILDERS

# kvmesh-lab's exit code for a run that could not be made or is invalid.
ERROR_EXIT_CODE = 2
HEADINGS = [
    "Policy",
    "Prompts",
    "TTFT p50 / p95 / p99 (s)",
    "Excess TTFT p50 / p95 / p99 (s)",
]
TOTAL_HEADINGS = [
    "Packets/s",
    "KB/s",
    "Control packets/s",
    "Control KB/s",
    "Airtime (s/s)",
    "Busiest domain: measured / worst five minutes (%)",
    "Violations",
]


@dataclass(frozen=True)
class Run:
    workload: str
    policy: str
    seed: int
    root_directory: Path

    @property
    def output_directory(self) -> Path:
        return self.root_directory / self.workload / self.policy / str(self.seed)

    @property
    def workload_path(self) -> Path:
        return self.root_directory / "workloads" / str(self.seed) / f"{self.workload}.jsonl"


def find_builder(workload: str) -> Callable[[int, str], Workload]:
    """Return the builder of a name such as `peak-building`, or exit with the known names."""
    builders_by_name = {
        builder.__name__.removeprefix("build_").replace("_", "-"): builder
        for builder in [*BUILDERS, *VARIANT_BUILDERS, *TARGET_BUILDERS, *HARD_CASE_BUILDERS]
    }
    builders = {
        f"{name}-{topology}": builder
        for name, builder in (builders_by_name | LIMIT_BUILDERS).items()
        for topology in ("building", "flat", "estate")
    }
    if workload not in builders:
        print(f"error: unknown workload {workload!r}; expected one of {', '.join(builders)}", file=sys.stderr)
        sys.exit(ERROR_EXIT_CODE)
    return builders[workload]


def simulate_run(run: Run, lab_path: Path, lab_options: list[str]) -> int:
    """Return the lab's exit code. A run that a signal ended counts as an error."""
    policy_name, *overrides = run.policy.split(",")
    command = [str(lab_path), "simulate", str(run.workload_path), "--policy", policy_name]
    command += ["--output-directory", str(run.output_directory)]
    command += [f"--set={override}" for override in overrides] + lab_options
    start_s = time.monotonic()
    result = subprocess.run(command, check=False, capture_output=True, text=True)
    message = f"{run.output_directory}: exit code {result.returncode}"
    message += f" after {time.monotonic() - start_s:.0f} s"
    if result.returncode not in (0, 1):
        print(f"{message}\n{result.stderr[-500:]}", file=sys.stderr)
        return ERROR_EXIT_CODE
    print(message, file=sys.stderr)
    return result.returncode


def format_percentiles(percentiles: dict[str, float | None]) -> str:
    return " / ".join("failed" if value is None else f"{value:.2f}" for value in percentiles.values())


def format_totals(reports: list[dict[str, Any]]) -> list[str]:
    """Return the mean traffic, the largest shares of control airtime and the summed violations of reports."""
    scales = {
        "packets_per_s": 1,
        "bytes_per_s": 1000,
        "control_packets_per_s": 1,
        "control_bytes_per_s": 1000,
        "airtime_s_per_s": 1,
    }
    cells = [
        f"{statistics.mean(report['mesh'][name] for report in reports) / scale:.1f}" for name, scale in scales.items()
    ]
    shares = [
        max(report["mesh"][name] for report in reports)
        for name in ("busiest_domain_control_share", "max_five_minute_control_share")
    ]
    cells.append(" / ".join(f"{100 * share:.1f}" for share in shares))
    counts = {kind: sum(report["violations"][kind] for report in reports) for kind in reports[0]["violations"]}
    return [*cells, ", ".join(f"{count} {kind}" for kind, count in counts.items() if count) or "0"]


def format_row(cells: list[str]) -> str:
    return "| " + " | ".join(cells) + " |"


def summarize_runs(runs: list[Run], tags: list[str]) -> dict[str, str]:
    """Return one table row by tag, for the seeds of one workload and policy."""
    label = f"`{runs[0].policy}`"
    paths = [run.output_directory / "report.json" for run in runs]
    reports = [json.loads(path.read_text()) for path in paths if path.exists()]
    if len(reports) < len(runs) or any(report["invalid_reason"] for report in reports):
        return {"all": format_row([label, "a run is missing or invalid"])}
    scores = score_runs([run.output_directory for run in runs])
    rows = {"all": [label, "0", "n/a", "n/a"]}
    for tag, score in scores.items():
        if tag == "all" or tag in tags:
            percentiles = [format_percentiles(score[name]) for name in ("ttft_s", "excess_ttft_s")]
            rows[tag] = [label, str(score["prompt_count"]), *percentiles]
    rows["all"] += format_totals(reports)
    return {tag: format_row(cells) for tag, cells in rows.items()}


def print_tables(workload: str, summaries: list[dict[str, str]], tags: list[str]) -> None:
    for tag in ["all", *tags]:
        rows = [summary[tag] for summary in summaries if tag in summary]
        if rows:
            headings = HEADINGS + TOTAL_HEADINGS if tag == "all" else HEADINGS
            print(f"\n### `{workload}`" + ("" if tag == "all" else f", `{tag}`") + "\n")
            print(format_row(headings), format_row(["---"] * len(headings)), *rows, sep="\n")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--workloads", nargs="+", required=True, help="such as peak-building")
    parser.add_argument("--policies", nargs="+", default=["default"])
    parser.add_argument("--seeds", nargs="+", type=int, default=[1])
    parser.add_argument("--tags", nargs="+", default=[], help="also print a table for these tags")
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="parallel simulations")
    parser.add_argument("--lab", type=Path, default=BINARY_DIRECTORY / "kvmesh-lab")
    parser.add_argument("--engine-profile", type=Path, help="a file of bench/profiles/")
    parser.add_argument("--lab-option", action="append", default=[], help="such as routing=hwmp; may be repeated")
    parser.add_argument("--resume", action="store_true", help="skip the runs that already have a report.json")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    root_directory = arguments.output_directory
    groups = {
        (workload, policy): [Run(workload, policy, seed, root_directory) for seed in arguments.seeds]
        for workload, policy in itertools.product(arguments.workloads, arguments.policies)
    }
    pending_runs = [
        run
        for runs in groups.values()
        for run in runs
        if not (arguments.resume and (run.output_directory / "report.json").exists())
    ]
    for run in pending_runs:
        if not run.workload_path.exists():
            topology = run.workload.rpartition("-")[2]
            write_workloads(run.workload_path.parent, run.seed, [find_builder(run.workload)], [topology])
    lab_options = [f"--{option}" for option in arguments.lab_option]
    lab_options += [f"--engine-profile={arguments.engine_profile}"] if arguments.engine_profile else []
    with ThreadPoolExecutor(arguments.jobs) as threads:
        exit_codes = list(threads.map(lambda run: simulate_run(run, arguments.lab, lab_options), pending_runs))
    with ProcessPoolExecutor(arguments.jobs) as processes:
        rows = processes.map(summarize_runs, groups.values(), itertools.repeat(arguments.tags))
        summaries = dict(zip(groups, rows, strict=True))
    print("Pooled over seeds " + ", ".join(map(str, arguments.seeds)) + ".")
    for workload in arguments.workloads:
        workload_summaries = [summaries[workload, policy] for policy in arguments.policies]
        print_tables(workload, workload_summaries, arguments.tags)
    return max(exit_codes, default=0)
