"""H44: while 600 boxes boot under 802.11s, a quorum read must still take about one round trip."""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

# Far above a round trip. A running box treats a quorum that is silent for this long as unreachable.
MAX_READ_TIME_S = 2.0

lab_path = Path(os.environ["KVMESH_BINARY_DIRECTORY"]) / "kvmesh-lab"
workload_path = Path(__file__).with_suffix(".workload.jsonl")
with tempfile.TemporaryDirectory() as directory:
    command = [lab_path, "simulate", workload_path, "--routing=hwmp", f"--output-directory={directory}/run"]
    if subprocess.run(command, check=False).returncode:
        sys.exit(2)
    prompts = map(json.loads, Path(directory, "run/prompts.jsonl").read_text().splitlines())
    read_time_s = max(prompt.get("times_s", {}).get("quorum_read", 0) for prompt in prompts)
print(f"the longest wait for a quorum read is {read_time_s:.1f} s")
sys.exit(read_time_s > MAX_READ_TIME_S)
