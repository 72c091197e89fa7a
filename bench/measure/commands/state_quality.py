"""Print Markdown tables of coded state's size and quality against uncoded state.

First run: cargo build --release --example compare_state_formats

KL and top-1 agreement cover the tokens of the expected answers. A fact is recalled if greedy
decoding gives exactly its tokens. The change of recall is paired, and has a 95 % confidence interval.
In parentheses is the control, which only scales the state by 1.001.
Choose settings with --text-set tuning, and report the other sets.
"""

import argparse
import json
import math
import os
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict
from pathlib import Path
from statistics import mean
from typing import Any

from bench.harness.lab_mesh import BINARY_DIRECTORY, MODEL_PATH
from bench.measure.quality_cases import TEXT_SETS, Case, create_cases

HEADINGS = ["Texts", "Prefix tokens", "Bytes per token", "KL", "Highest KL", "Top-1", "Facts", "Recall (%)"]
HEADINGS += ["Change (points)"]

Result = dict[str, Any]


def format_recall_change(results: list[Result], variant_index: int) -> str:
    """The facts of one prefix are correlated, so the standard error is clustered by case."""
    fact_counts = [len(result["recalls"]) for result in results]
    changes = [sum(recall[variant_index] - recall[0] for recall in result["recalls"]) for result in results]
    mean_change = sum(changes) / sum(fact_counts)
    residuals = [change - mean_change * count for change, count in zip(changes, fact_counts, strict=True)]
    standard_error = math.hypot(*residuals) * math.sqrt(len(results) / max(1, len(results) - 1)) / sum(fact_counts)
    return f"{100 * mean_change:+.1f} ± {196 * standard_error:.1f}"


def format_recall_cells(results: list[Result]) -> list[str]:
    recalls = [recall[0] for result in results for recall in result["recalls"]]
    change = f"{format_recall_change(results, 1)} ({format_recall_change(results, 2)})"
    return [f"{len(recalls):,}", f"{100 * mean(recalls):.1f}", change]


def format_means(results: list[Result], key: str, specification: str) -> str:
    """Return the mean per position with coded state, and then the control's."""
    position_count = sum(result["coded"]["position_count"] for result in results)
    coded, control = (sum(result[name][key] for result in results) / position_count for name in ("coded", "control"))
    return f"{coded:{specification}} ({control:{specification}})"


def format_cells(results: list[Result], tests_recall: bool) -> list[str]:
    worst = max(results, key=lambda result: result["coded"]["divergence"] / result["coded"]["position_count"])
    return [
        f"up to {max(result['prefix_tokens'] for result in results):,}",
        f"{mean(result['bytes_per_token'] for result in results):,.0f}",
        format_means(results, "divergence", ".4f"),
        "" if tests_recall else format_means([worst], "divergence", ".4f"),
        format_means(results, "agreement_count", ".1%"),
        *(format_recall_cells(results) if tests_recall else ["", "", ""]),
    ]


def convert_chat_markers(text: str, model_header: bytes) -> str:
    """The cases have ChatML's markers, and granite has its own."""
    if b"<|start_of_role|>" not in model_header:
        return text
    text = re.sub(r"<\|im_start\|>(\w+)\\n", r"<|start_of_role|>\1<|end_of_role|>", text)
    return text.replace("<|im_end|>", "<|end_of_text|>")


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
    parser.add_argument("--text-set", choices=TEXT_SETS, default="held-out")
    parser.add_argument("--recall-cases", type=int, default=10, help="of facts and of tools, per prefix length")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--binary", type=Path, default=BINARY_DIRECTORY / "examples/compare_state_formats")
    arguments = parser.parse_args()
    with arguments.model.open("rb") as file:
        model_header = file.read(1 << 24)

    def run_case(case: Case) -> Result:
        request = convert_chat_markers(json.dumps({"model_path": str(arguments.model), **asdict(case)}), model_header)
        return dict(json.loads(subprocess.check_output([arguments.binary], input=request.encode())))

    cases = create_cases(arguments.text_set, arguments.recall_cases)
    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = list(zip(cases, executor.map(run_case, cases), strict=True))
    print(format_table(results, "name"), format_table(results, "category"), sep="\n\n")
