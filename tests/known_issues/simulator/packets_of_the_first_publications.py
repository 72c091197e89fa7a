"""P7: 600 boxes without faults send at most 250 control packets/s in any five minutes. Takes about 10 minutes."""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

lab_path = Path(os.environ["KVMESH_BINARY_DIRECTORY"]).resolve() / "kvmesh-lab"
with tempfile.TemporaryDirectory() as directory:
    profile_option = "--engine-profile=bench/profiles/smollm2-135m.json"
    workload_path = f"{directory}/default-cache-building.jsonl"
    for command in (
        [sys.executable, "-m", "bench", "workloads", "generate", "--seed=103", directory],
        [lab_path, "simulate", workload_path, f"--output-directory={directory}/run", profile_option],
    ):
        if subprocess.run(command, cwd=Path(__file__).parents[3], check=False).returncode:
            sys.exit(2)
    packets_per_s = json.loads(Path(directory, "run/report.json").read_text())["mesh"]["max_control_packets_per_s"]
print(f"the busiest five minutes have {packets_per_s:.0f} control packets/s")
sys.exit(packets_per_s > 250)
