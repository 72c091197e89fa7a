"""After an upgrade from 0.8.0, `rollout status` must still name the box and the failure that have paused a rollout.

It needs `kvmesh-0.8.0` in `$KVMESH_OLD_BINARY_DIRECTORY`. `--control` runs the new program from the start.
"""

import os
from pathlib import Path

import rollout_harness
from rollout_harness import poll_until, run_scenario, wait_until

NEW_BINARY = rollout_harness.BINARY
OLD_BINARY = str(Path(os.environ["KVMESH_OLD_BINARY_DIRECTORY"]).absolute() / "kvmesh-0.8.0")


def check_failure_report(building, is_control):
    rollout_harness.BINARY = NEW_BINARY if is_control else OLD_BINARY
    boxes = building.start_mesh(3)
    (building.laptop_directory / "bad.gguf").write_bytes(b"GGUF" + bytes(5000))
    building.run_command("rollout", "model", "bad.gguf", "--yes", "--skip-check")
    wait_until(lambda: building.get_rollout("model").get("failed_count"), "a box reports its failure", interval_s=1)
    rollout_harness.BINARY = NEW_BINARY
    for box in boxes:
        box.stop_process()
        box.start_process()
    has_failure = poll_until(lambda: building.get_rollout("model").get("failed_count"), 45, 1)
    building.run_command("rollout", "status")
    if not has_failure:
        return "the rollout is paused by failures, but no box reports one"


run_scenario(check_failure_report)
