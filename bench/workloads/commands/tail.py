"""Print the causes of the slowest 1 % of prompts, by excess TTFT, as a Markdown table."""

import argparse
import statistics
from collections import defaultdict
from pathlib import Path

from bench.workloads.records import Record, load_run
from bench.workloads.ttft_model import estimate_ttft, load_prefill_s_per_token

# Of the system message, the user message and the answer.
MAX_MARKER_TOKENS = 9


def describe_cause(prompt: Record, result: Record, earlier_user_count: int, prefill_s_per_token: float) -> str:
    compute_s = result["computed_tokens"] * prefill_s_per_token
    if result["ttft_s"] > compute_s + 3 and result["fetched_tokens"] == 0:
        return "queued, or waited for a current template"
    if prompt.get("private_tokens"):
        return "private text"
    if result["fetched_tokens"] == 0 and result["computed_tokens"] <= prompt["user_tokens"] + MAX_MARKER_TOKENS:
        return "restored from the box's own cache"
    users = {0: "no other box", 1: "one other box"}.get(earlier_user_count, "several other boxes")
    return f"template used by {users}, " + ("fetched" if result["fetched_tokens"] else "computed")


def list_causes(directory: Path) -> list[tuple[float, str]]:
    """Return the excess TTFT and the cause for each answered prompt of a run."""
    records, results = load_run(directory)
    prefill_s_per_token = load_prefill_s_per_token(directory)
    ideal_ttfts = estimate_ttft(records, "ideal", prefill_s_per_token)
    users: dict[tuple[str, ...], set[int]] = defaultdict(set)
    causes = []
    for index, record in enumerate(records):
        if record["type"] != "prompt":
            continue
        template_users = users[tuple(record["instructions"])]
        result = results.get(index, {})
        if index in ideal_ttfts and result.get("status") == "answered":
            cause = describe_cause(record, result, len(template_users - {record["node"]}), prefill_s_per_token)
            causes.append((result["ttft_s"] - ideal_ttfts[index], cause))
        template_users.add(record["node"])
    return causes


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_directories", type=Path, nargs="+", metavar="RUN_DIRECTORY")
    directories = parser.parse_args().run_directories
    causes = sorted((row for path in directories for row in list_causes(path)), reverse=True)
    tail: dict[str, list[float]] = defaultdict(list)
    for excess_s, cause in causes[: len(causes) // 100 + 1]:
        tail[cause].append(excess_s)
    print("| Cause | In the slowest 1 % | Median excess (s) | Among all prompts |")
    print("| --- | --- | --- | --- |")
    for cause, values in sorted(tail.items(), key=lambda item: -len(item[1])):
        total_count = sum(other == cause for _, other in causes)
        print(f"| {cause} | {len(values)} | {statistics.median(values):.1f} | {total_count} |")
