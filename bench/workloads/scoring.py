"""TTFT and excess TTFT percentiles over the prompts of several lab runs.

Excess TTFT is a prompt's measured TTFT minus its TTFT with the ideal cache of ttft_model.py,
which computes at the prefill rate of the run's engine profile.
Only the workload decides which prompts are excluded as node_down, so that a slower system cannot
exclude more. A prompt with a wrong answer, no answer or no record is a failure and counts as
infinitely slow; a percentile that falls on a failure is null.
"""

import math
from collections import defaultdict
from pathlib import Path
from typing import Any

from bench.workloads.records import load_run
from bench.workloads.ttft_model import estimate_ttft, load_prefill_s_per_token


def compute_percentiles(values: list[float], digit_count: int = 2) -> dict[str, float | None]:
    """Return the nearest-rank p50, p95 and p99 of values, with None for an infinite one."""
    ordered = sorted(values)
    percentiles: dict[str, float | None] = {}
    for percent in (50, 95, 99):
        value = ordered[math.ceil(percent * len(ordered) / 100) - 1]
        percentiles[f"p{percent}"] = round(value, digit_count) if math.isfinite(value) else None
    return percentiles


def collect_samples(run_directories: list[Path]) -> dict[str, list[tuple[float, float]]]:
    """Return each prompt's TTFT and excess TTFT by tag."""
    samples: dict[str, list[tuple[float, float]]] = defaultdict(list)
    for directory in run_directories:
        records, results = load_run(directory)
        prefill_s_per_token = load_prefill_s_per_token(directory)
        ideal_ttfts = estimate_ttft(records, "ideal", prefill_s_per_token)
        # The slowest case has the longest exposure to faults, so it excludes the most prompts.
        for index in estimate_ttft(records, "none", prefill_s_per_token):
            result = results.get(index, {})
            is_correct = result.get("status") == "answered" and result["is_identical"]
            ttft_s = result["ttft_s"] if is_correct else math.inf
            for tag in {"all", records[index].get("tag", "all")}:
                samples[tag].append((ttft_s, max(0, ttft_s - ideal_ttfts[index])))
    return samples


def score_runs(run_directories: list[Path]) -> dict[str, dict[str, Any]]:
    """Return percentiles by tag."""
    return {
        tag: {
            "prompt_count": len(pairs),
            "failure_count": sum(math.isinf(ttft_s) for ttft_s, _ in pairs),
            "ttft_s": compute_percentiles([ttft_s for ttft_s, _ in pairs]),
            "excess_ttft_s": compute_percentiles([excess_s for _, excess_s in pairs]),
        }
        for tag, pairs in sorted(collect_samples(run_directories).items())
    }
