"""Run one round of `engine-speed` for each model, instruction set, thread count and length, on separate CPUs.

Needs scripts/build-llama-server.sh. Prints llama-server's time over kvmesh's, for the peer's better setting.
"""

import argparse
import itertools
import math
import os
import subprocess
import sys
import time
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

from bench.harness.lab_mesh import BINARY_DIRECTORY, DEFAULT_MODEL_PATH, MODEL_PATH
from bench.measure.commands.engine_speed import PEER_SETTINGS

# The directories of scripts/build-llama-server.sh, and the corresponding KVMESH_INSTRUCTION_SET.
INSTRUCTION_SETS = {"avx2": "avx2", "best": ""}


@dataclass(frozen=True, order=True)
class Row:
    model_path: Path
    instruction_set: str
    thread_count: int


@dataclass
class Job:
    row: Row
    # None selects the tool calls.
    token_count: int | None
    peer_setting: int

    def estimate_duration(self) -> float:
        return self.row.model_path.stat().st_size * (self.token_count or 1500) / math.sqrt(self.row.thread_count)


def start_job(job: Job, cpus: list[int], arguments: argparse.Namespace) -> subprocess.Popen[str]:
    row = job.row
    command: list[object] = ["taskset", "-c", ",".join(map(str, cpus)), sys.executable, "-m", "bench", "measure"]
    command += ["engine-speed", "--llama-server", arguments.peers / row.instruction_set / "bin/llama-server"]
    command += ["--binary", arguments.binary, "--model", row.model_path, "--threads", row.thread_count]
    command += ["--seeds", arguments.seed, "--peer-setting", job.peer_setting, "--tokens", job.token_count or "--tools"]
    environment = os.environ | {"KVMESH_INSTRUCTION_SET": INSTRUCTION_SETS[row.instruction_set]}
    return subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, text=True, env=environment)


def run_jobs(jobs: list[Job], arguments: argparse.Namespace) -> dict[Row, dict[str, list[float]]]:
    """Return each case's median ratio, for each of the peer's settings."""
    ratios: dict[Row, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    free_cpus = sorted(os.sched_getaffinity(0))
    running: dict[subprocess.Popen[str], tuple[Job, list[int]]] = {}
    jobs = sorted(jobs, key=Job.estimate_duration)
    while jobs or running:
        if jobs and (count := jobs[-1].row.thread_count) <= len(free_cpus):
            job, cpus, free_cpus = jobs.pop(), free_cpus[:count], free_cpus[count:]
            running[start_job(job, cpus, arguments)] = (job, cpus)
            continue
        time.sleep(0.2)
        for process in [process for process in running if process.poll() is not None]:
            job, cpus = running.pop(process)
            free_cpus = sorted(free_cpus + cpus)
            table = process.communicate()[0]
            print(job, table, sep="\n", flush=True)
            if process.returncode:
                ratios[job.row][f"FAILED at {job.token_count}"].append(0)
            for line in table.splitlines()[2:]:
                name, *_, ratio = line.strip("| ").split(" | ")
                ratios[job.row][name].append(float(ratio.split()[0]))
    return ratios


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("peers", type=Path, help="the directory that scripts/build-llama-server.sh has filled")
    parser.add_argument("--binary", type=Path, default=BINARY_DIRECTORY / "kvmesh")
    parser.add_argument("--models", type=Path, nargs="+", default=[MODEL_PATH, DEFAULT_MODEL_PATH])
    parser.add_argument("--other-models", type=Path, nargs="*", default=[], help="only the first length and threads")
    parser.add_argument("--threads", type=int, nargs="+", default=[1, 4])
    parser.add_argument("--tokens", type=int, nargs="+", default=[1200, 4000])
    parser.add_argument("--seed", type=int, default=int(time.time()) % 100_000)
    arguments = parser.parse_args()
    if max(arguments.threads) > len(os.sched_getaffinity(0)):
        parser.error(f"--threads {max(arguments.threads)} exceeds the number of available CPUs")
    cases = list(itertools.product(arguments.models, arguments.threads, arguments.tokens))
    # Only this model is trained for tools.
    cases += [(path, count, None) for path in {DEFAULT_MODEL_PATH} & {*arguments.models} for count in arguments.threads]
    cases += [(path, arguments.threads[0], arguments.tokens[0]) for path in arguments.other_models]
    jobs = [
        Job(Row(model_path, instruction_set, thread_count), token_count, peer_setting)
        for model_path, thread_count, token_count in cases
        for instruction_set in INSTRUCTION_SETS
        for peer_setting in range(len(PEER_SETTINGS))
    ]
    ratios = run_jobs(jobs, arguments)
    names = sorted({name for row_ratios in ratios.values() for name in row_ratios})
    print(f"Seed {arguments.seed}; model, instructions, threads | {' | '.join(names)}")
    for row, row_ratios in sorted(ratios.items()):
        cells = (f"{min(row_ratios[name]):.2f}" if row_ratios[name] else "-" for name in names)
        print(f"{row.model_path.stem}, {row.instruction_set}, {row.thread_count} | {' | '.join(cells)}")
