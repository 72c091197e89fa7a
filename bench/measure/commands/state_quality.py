"""Print Markdown tables of a state format's size and quality against f16, in the box's engine.

First run: cargo build --release --example compare_state_formats

KL and top-1 agreement cover the tokens of the expected answers. A fact is recalled if greedy
decoding gives exactly its tokens. The change of recall is paired, and has a 95 % confidence interval.
Choose settings with --text-set tuning, and report the other sets.
"""

import argparse
import json
import math
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict
from pathlib import Path
from statistics import mean
from typing import Any

from bench.harness.lab_mesh import BINARY_DIRECTORY, MODEL_PATH
from bench.measure.quality_cases import TEXT_SETS, Case, create_cases

HEADINGS = ["Texts", "Prefix tokens", "Bytes per token", "KL", "Highest KL", "Top-1 (%)", "Facts", "Recall, f16 (%)"]
HEADINGS += ["Change (points)"]

Result = dict[str, Any]


def format_recall_cells(results: list[Result]) -> list[str]:
    """The facts of one prefix are correlated, so the standard error is clustered by case."""
    fact_counts = [len(result["recalls"]) for result in results]
    changes = [sum(actual - expected for expected, actual in result["recalls"]) for result in results]
    mean_change = sum(changes) / sum(fact_counts)
    residuals = [change - mean_change * count for change, count in zip(changes, fact_counts, strict=True)]
    standard_error = math.hypot(*residuals) * math.sqrt(len(results) / max(1, len(results) - 1)) / sum(fact_counts)
    return [
        f"{sum(fact_counts):,}",
        f"{100 * mean(expected for result in results for expected, _ in result['recalls']):.1f}",
        f"{100 * mean_change:+.1f} ± {196 * standard_error:.1f}",
    ]


def format_cells(results: list[Result], tests_recall: bool) -> list[str]:
    token_counts = [result["prefix_tokens"] for result in results]
    divergences, agreements = (
        [value for result in results for value in result[key]] for key in ("divergences", "agreements")
    )
    return [
        f"up to {max(token_counts):,}",
        f"{sum(result['state_bytes'] for result in results) / sum(token_counts):,.0f}",
        f"{mean(divergences):.4f}",
        "" if tests_recall else f"{max(mean(result['divergences']) for result in results):.4f}",
        f"{100 * mean(agreements):.1f}",
        *(format_recall_cells(results) if tests_recall else ["", "", ""]),
    ]


def format_table(results: list[tuple[Case, Result]], grouping: str) -> str:
    """`grouping` is the field of a case that names its row."""
    rows = [HEADINGS, ["---"] * len(HEADINGS)]
    for group, tests_recall in {getattr(case, grouping): case.tests_recall for case, _ in results}.items():
        selection = [result for case, result in results if getattr(case, grouping) == group]
        rows.append([group, *format_cells(selection, tests_recall)])
    return "\n".join("| " + " | ".join(row) + " |" for row in rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", type=Path, default=MODEL_PATH)
    parser.add_argument("--state-format", default="coded")
    parser.add_argument("--text-set", choices=TEXT_SETS, default="held-out")
    parser.add_argument("--recall-cases", type=int, default=10, help="of facts and of tools, per prefix length")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--binary", type=Path, default=BINARY_DIRECTORY / "examples/compare_state_formats")
    arguments = parser.parse_args()

    def run_case(case: Case) -> Result:
        request = {"model_path": str(arguments.model), "state_format": arguments.state_format, **asdict(case)}
        return dict(json.loads(subprocess.check_output([arguments.binary], input=json.dumps(request).encode())))

    cases = create_cases(arguments.text_set, arguments.recall_cases)
    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = list(zip(cases, executor.map(run_case, cases), strict=True))
    print(format_table(results, "name"), format_table(results, "category"), sep="\n\n")
