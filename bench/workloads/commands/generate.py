"""Write the reference and target workloads (see docs/testing.md) to an output directory."""

import argparse
from pathlib import Path

from bench.workloads.reference import write_workloads
from bench.workloads.targets import write_target_workloads


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    print(*write_workloads(arguments.output_directory, arguments.seed), sep="\n")
    print(*write_target_workloads(arguments.output_directory, arguments.seed), sep="\n")
