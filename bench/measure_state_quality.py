#!/usr/bin/env python3
"""Print a Markdown table of a state format's size and quality against f16, in the box's engine.

First run: cargo build --release --example compare_state_formats

KL and top-1 agreement cover the tokens of the expected answers. A fact is recalled if greedy
decoding gives exactly its tokens. Choose settings with --tuning-set, and report the held-out set.
"""

import argparse
import json
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict
from pathlib import Path
from statistics import mean
from typing import Any

from harness.lab_mesh import BINARY_DIRECTORY, MODEL_PATH
from harness.quality_cases import Case, create_cases

HEADINGS = ["Texts", "Prefix tokens", "Bytes per token", "KL", "Top-1 (%)", "Facts", "Recall, f16 (%)", "Recall (%)"]


def format_cells(results: list[dict[str, Any]], tests_recall: bool) -> list[str]:
    token_counts = [result["prefix_tokens"] for result in results]
    divergences, agreements, recalls = (
        [value for result in results for value in result[key]] for key in ("divergences", "agreements", "recalls")
    )
    recall_cells = [str(len(recalls)), *(f"{100 * mean(column):.1f}" for column in zip(*recalls, strict=True))]
    return [
        f"{min(token_counts):,} to {max(token_counts):,}",
        f"{sum(result['state_bytes'] for result in results) / sum(token_counts):,.0f}",
        f"{mean(divergences):.4f}",
        f"{100 * mean(agreements):.1f}",
        *(recall_cells if tests_recall else ["", "", ""]),
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", type=Path, default=MODEL_PATH)
    parser.add_argument("--state-format", default="coded")
    parser.add_argument("--tuning-set", action="store_true")
    parser.add_argument("--recall-cases", type=int, default=10, help="fact texts per prefix length")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--binary", type=Path, default=BINARY_DIRECTORY / "examples/compare_state_formats")
    arguments = parser.parse_args()

    def run_case(case: Case) -> dict[str, Any]:
        request = {"model_path": str(arguments.model), "state_format": arguments.state_format, **asdict(case)}
        return dict(json.loads(subprocess.check_output([arguments.binary], input=json.dumps(request).encode())))

    cases = create_cases(not arguments.tuning_set, arguments.recall_cases)
    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = list(zip(cases, executor.map(run_case, cases), strict=True))
    rows = [HEADINGS, ["---"] * len(HEADINGS)]
    for category, tests_recall in {case.category: case.tests_recall for case in cases}.items():
        selection = [result for case, result in results if case.category == category]
        rows.append([category, *format_cells(selection, tests_recall)])
    print("\n".join("| " + " | ".join(row) + " |" for row in rows))


if __name__ == "__main__":
    main()
