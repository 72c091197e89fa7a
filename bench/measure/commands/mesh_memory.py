"""Print the anonymous memory that members and published templates add to a box. It runs the stand-in engine."""

import argparse
import json
import os
import random
import re
import tempfile
import time
from pathlib import Path

from bench.harness.lab_mesh import BINARY_DIRECTORY, run_mesh

# Records reach every box within this time.
SYNC_DELAY_S = 30
START_TIMEOUT_S = 1800


def read_anonymous_mb(pid: int) -> float:
    return round(1.024e-3 * int(re.findall(r"RssAnon:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0]), 1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--template-count", type=int, default=200)
    parser.add_argument("--template-words", type=int, default=1000, help="of 6 bytes each")
    parser.add_argument("--revision-count", type=int, default=9)
    parser.add_argument("--binary-directory", type=Path, default=BINARY_DIRECTORY)
    arguments = parser.parse_args()
    # The allocator settings of a box with a real model.
    os.environ.update(MALLOC_ARENA_MAX="1", MALLOC_MMAP_THRESHOLD_=str(128 << 10))
    # At this rate no box completes a block, so no state adds to the records.
    options = [f"--nodes={arguments.nodes}", "--link-mbps=1000", "--prefill-tokens-per-s=0.01"]
    with (
        tempfile.TemporaryDirectory() as directory,
        run_mesh(
            arguments.binary_directory, Path(directory), *options, model_path=None, timeout_s=START_TIMEOUT_S
        ) as nodes,
    ):

        def print_stage(name: str) -> None:
            time.sleep(SYNC_DELAY_S)
            sizes_mb = sorted(read_anonymous_mb(node.pid) for node in nodes)
            print(
                json.dumps({"stage": name, "median_mb": sizes_mb[len(nodes) // 2], "max_mb": sizes_mb[-1]}), flush=True
            )

        print_stage("members")
        for revision in range(arguments.revision_count):
            for name in (f"text{index}" for index in range(arguments.template_count)):
                numbers = random.Random(name).choices(range(10_000, 100_000), k=arguments.template_words)
                nodes[0].publish_template(Path(directory), name, f"{revision} {' '.join(map(str, numbers))}")
        print_stage("templates")
