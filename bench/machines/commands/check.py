"""Check the records of `bench machines host` and `bench machines operator`, and print the results as JSON.

The exit status is 1 if a promise was violated.
"""

import argparse
import json
import sys
from pathlib import Path

from bench.machines.checks import check_run
from bench.machines.figures import summarize_run
from bench.machines.records import load_run


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", type=Path, nargs="+", help="copies of the machines' output directories")
    parser.add_argument("--workload", type=Path, required=True)
    parser.add_argument("--answer-timeout-s", type=float, default=300, help="not counting the box's pauses")
    parser.add_argument("--split-at-s", type=float, nargs="*", default=[], help="also report the periods between")
    args = parser.parse_args()
    run = load_run(args.workload, args.directories)
    findings = check_run(run, args.answer_timeout_s)
    for promise, descriptions in findings.violations.items():
        print(*(f"{promise}: {description}" for description in descriptions[:5]), sep="\n", file=sys.stderr)
    promises = {
        promise: {"trials": count, "violations": len(findings.violations.get(promise, []))}
        for promise, count in findings.trial_counts.items()
    }
    print(json.dumps({"promises": promises, **summarize_run(run, args.split_at_s)}, indent=2))
    sys.exit(bool(findings.violations))
