"""P7: 600 boxes without faults send at most 250 control packets/s in any five minutes. Takes about 35 minutes."""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

lab_path = Path(os.environ["KVMESH_BINARY_DIRECTORY"]).resolve() / "kvmesh-lab"
max_packets_per_s = 0.0
for workload, seed in (("default-cache", 103), ("house-update", 101), ("stampede", 101), ("edits-300", 1)):
    with tempfile.TemporaryDirectory() as directory:
        command = [sys.executable, "-m", "bench", "workloads", "matrix", f"--output-directory={directory}"]
        command += [f"--seeds={seed}", f"--workloads={workload}-building", "--policies=default", f"--lab={lab_path}"]
        command += ["--engine-profile=bench/profiles/smollm2-135m.json"]
        if subprocess.run(command, cwd=Path(__file__).parents[3], check=False).returncode:
            sys.exit(2)
        report = json.loads(Path(directory, f"{workload}-building/default/{seed}/report.json").read_text())
    packets_per_s = report["mesh"]["max_control_packets_per_s"]
    print(f"the busiest five minutes of {workload} have {packets_per_s:.0f} control packets/s")
    max_packets_per_s = max(max_packets_per_s, packets_per_s)
sys.exit(max_packets_per_s > 250)
