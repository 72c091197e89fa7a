"""Replay a peak on processes with the real model, and compare it with the engine profile's simulation.

The lab checks every promise in both runs. The processes' history runs in real time, so it is short.
"""

import argparse
import json
import subprocess
import sys
from pathlib import Path
from typing import Any

from bench.harness.lab_mesh import BINARY_DIRECTORY, MODEL_PATH
from bench.workloads.generator import PEAK_PROMPTS_PER_HOUR, Workload
from bench.workloads.records import Record, format_records, load_records
from bench.workloads.scoring import compute_percentiles

LINK_MBPS = 5
HISTORY_S = 240
SOURCES = ["local_tokens", "fetched_tokens", "computed_tokens"]


def create_records(node_count: int, duration_s: int, seed: int) -> list[Record]:
    """Each box gets three times the reference peak's prompts, so that a short run has enough of them."""
    workload = Workload("real-peak", seed, "flat", node_count=node_count, duration_s=duration_s, history_per_node=0)
    workload.scenario |= {"link_mbps": [LINK_MBPS, LINK_MBPS], "loss": 0}
    workload.events[0]["at_s"] = -HISTORY_S
    for _ in range(node_count):
        workload.add_typical_prompt(workload.rng.uniform(60 - HISTORY_S, -1))
    workload.add_traffic(3 * PEAK_PROMPTS_PER_HOUR * node_count // 600)
    return list(workload.iter_records())


def summarize_prompts(rows: list[Record]) -> dict[str, Any]:
    totals = {source: sum(row[source] for row in rows) for source in SOURCES}
    return {"prompt_count": len(rows), "ttft_s": compute_percentiles([row["ttft_s"] for row in rows]), **totals}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--engine-profile", type=Path, required=True)
    parser.add_argument("--nodes", type=int, default=100, help="each needs about 350 MB of memory")
    parser.add_argument("--duration-s", type=int, default=300)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--binary-directory", type=Path, default=BINARY_DIRECTORY)
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    workload_path = arguments.output_directory / "input.jsonl"
    workload_path.write_text(format_records(create_records(arguments.nodes, arguments.duration_s, arguments.seed)))
    exit_code = 0
    for name, subcommand in {"simulation": ["simulate"], "processes": ["run", f"--model={MODEL_PATH}"]}.items():
        directory = arguments.output_directory / name
        options = [f"--engine-profile={arguments.engine_profile}", f"--output-directory={directory}"]
        command = [arguments.binary_directory / "kvmesh-lab", *subcommand, workload_path, *options]
        exit_code = max(exit_code, abs(subprocess.run(command, check=False, stdout=sys.stderr).returncode))
        if (directory / "prompts.jsonl").exists():
            print(json.dumps({name: summarize_prompts(load_records(directory / "prompts.jsonl"))}), flush=True)
    return exit_code
