"""Print the reference TTFT percentiles of workload files (see bench/workloads/ttft_model.py) as a Markdown table."""

import argparse
from pathlib import Path

from bench.workloads.records import load_records
from bench.workloads.scoring import compute_percentiles
from bench.workloads.ttft_model import CASES, estimate_ttft


def format_percentiles(values: list[float]) -> str:
    if not values:
        return "n/a"
    return " / ".join(f"{value:.1f}" for value in compute_percentiles(values, digit_count=1).values())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload_files", type=Path, nargs="+", metavar="WORKLOAD_FILE")
    arguments = parser.parse_args()
    print("| Workload | Prompts | " + " | ".join(CASES.values()) + " |")
    print("| --- " * (len(CASES) + 2) + "|")
    for path in arguments.workload_files:
        records = load_records(path)
        prompt_count = sum(record["type"] == "prompt" and record["at_s"] >= 0 for record in records)
        cells = [format_percentiles(list(estimate_ttft(records, case).values())) for case in CASES]
        print(f"| `{records[0]['name']}` | {prompt_count} | " + " | ".join(cells) + " |")
