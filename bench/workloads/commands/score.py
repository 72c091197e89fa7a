"""Pool the prompts of several lab runs and print TTFT and excess TTFT percentiles as JSON.

bench/workloads/scoring.py defines excess TTFT and failures.
"""

import argparse
import json
from pathlib import Path

from bench.workloads.scoring import score_runs


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_directories", type=Path, nargs="+", metavar="RUN_DIRECTORY")
    print(json.dumps(score_runs(parser.parse_args().run_directories), indent=2))
