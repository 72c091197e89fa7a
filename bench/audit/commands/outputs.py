"""Checks that a returned call or JSON value is what the model writes without a grammar, converted or chosen
as the manual allows.

Needs `scripts/get-model.sh granite-4.0-350m`. Prints each violation, and how many requests were right, wrong or failed.
Exits with 1 after a violation.
"""

import argparse
import json
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict
from pathlib import Path

from bench.audit.output_cases import OutputCase, create_case
from bench.audit.output_checks import VIOLATIONS, OutputResult, check_case, run_tool_model
from bench.harness.lab_mesh import BINARY_DIRECTORY


def check_cases(binary_directory: Path, cases: list[OutputCase]) -> list[tuple[OutputCase, OutputResult]]:
    with run_tool_model(binary_directory) as url:
        return [(case, check_case(url, case)) for case in cases]


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary-directory", type=Path, default=BINARY_DIRECTORY)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--count", type=int, default=360)
    parser.add_argument("--jobs", type=int, default=2, help="the number of boxes, each of which uses one core")
    parser.add_argument("--output", type=Path, help="a JSON Lines file for all cases and results")
    options = parser.parse_args()
    cases = [create_case(options.first_seed + index) for index in range(options.count)]
    batch_size = -(-len(cases) // options.jobs)
    batches = [cases[start : start + batch_size] for start in range(0, len(cases), batch_size)]
    with ThreadPoolExecutor(options.jobs) as executor:
        batch_results = executor.map(lambda batch: check_cases(options.binary_directory, batch), batches)
        results = [pair for pairs in batch_results for pair in pairs]
    if options.output:
        options.output.write_text("".join(json.dumps(asdict(case) | asdict(result)) + "\n" for case, result in results))
    violations = [(case, result) for case, result in results if result.verdict in VIOLATIONS]
    for case, result in violations:
        print(f"seed {case.seed}, {case.mode}: {result.verdict}: {result.reference} -> {result.actual or result.error}")
    for mode in sorted({case.mode for case in cases}):
        mode_results = [result for case, result in results if case.mode == mode]
        print(mode, dict(Counter(result.outcome for result in mode_results)), end=" ")
        print(dict(Counter(result.verdict for result in mode_results)))
    return bool(violations)
