"""P990: an import through eight of 600 boxes sends at most 250 control packets/s in any five minutes.

Takes about seven minutes with a release build.
"""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

REPOSITORY = Path(__file__).parents[3]
sys.path.insert(0, str(REPOSITORY))

from bench.workloads.hard_cases import build_library_import  # noqa: E402
from bench.workloads.records import format_records  # noqa: E402

TEMPLATE_COUNT = 50
DURATION_S = 1900

workload = build_library_import(14, "building")
workload.scenario["duration_s"] = DURATION_S
omitted_names = {f"library-{index}" for index in range(TEMPLATE_COUNT, 400)}
workload.events = [
    event for event in workload.events if event["at_s"] < DURATION_S and event.get("name") not in omitted_names
]
with tempfile.TemporaryDirectory() as directory:
    workload_path, output_directory = Path(directory, "import.jsonl"), Path(directory, "output")
    workload_path.write_text(format_records(workload.iter_records()))
    command = [Path(os.environ["KVMESH_BINARY_DIRECTORY"]) / "kvmesh-lab", "simulate", workload_path]
    command += ["--engine-profile", REPOSITORY / "bench/profiles/smollm2-135m.json"]
    if subprocess.run([*command, "--output-directory", output_directory], check=False).returncode:
        sys.exit(2)
    packets_per_s = json.loads((output_directory / "report.json").read_text())["mesh"]["max_control_packets_per_s"]
print(f"the busiest five minutes have {packets_per_s:.0f} control packets/s")
sys.exit(packets_per_s > 250)
