"""Plot the TTFT distribution of each policy in one workload's directory of `bench workloads matrix`."""

import argparse
from pathlib import Path

from matplotlib import rc_context
from matplotlib.figure import Figure

from bench.workloads.scoring import collect_samples

LABELS = {"default": "kvmesh", "textbook": "Textbook Summary Cache", "local-only": "Local cache only"}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload_directory", type=Path, help="such as runs/default-cache-building")
    parser.add_argument("output_file", type=Path, help="such as ttft.svg")
    arguments = parser.parse_args()
    reports = sorted(arguments.workload_directory.glob("*/*/prompts.jsonl"))
    if not reports:
        parser.error(f"{arguments.workload_directory} has no POLICY/SEED/prompts.jsonl")
    figure = Figure(figsize=(7, 3.5), layout="constrained")
    axes = figure.subplots()
    for policy in sorted({path.parent.parent.name for path in reports}):
        samples = collect_samples([path.parent for path in reports if path.parent.parent.name == policy])
        ttfts_s = sorted(ttft_s for ttft_s, _ in samples["all"])
        percentages = [100 * (1 - index / len(ttfts_s)) for index in range(len(ttfts_s))]
        axes.semilogy(ttfts_s, percentages, label=LABELS.get(policy, policy))
    axes.set(xlim=(0, 70), ylim=(0.1, 100), xlabel="Time to first token (s)", ylabel="Prompts that wait longer (%)")
    axes.yaxis.set_major_formatter("{x:g}")
    axes.grid(alpha=0.3)
    axes.legend()
    with rc_context({"svg.fonttype": "none"}):
        figure.savefig(arguments.output_file, metadata={"Date": None})
