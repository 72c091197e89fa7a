"""`template rollback` must undo an edit, also in a library that 0.8.0 has filled beyond 6 MiB.

Needs `kvmesh-0.8.0` in `$KVMESH_OLD_BINARY_DIRECTORY`. `--control` publishes 10 texts instead of 110.
"""

import os
import random

import rollout_harness
from rollout_harness import run_scenario

NEW_BINARY = rollout_harness.BINARY
rollout_harness.BINARY = os.path.join(os.environ["KVMESH_OLD_BINARY_DIRECTORY"], "kvmesh-0.8.0")
STAND_IN_SETTINGS = {"model.path": None, "model.thread_count": None, "lab.stand_in.prefill_tokens_per_s": 0.0}


def check_rollbacks(building, is_control):
    (box,) = building.enrol_boxes([building.create_box(STAND_IN_SETTINGS)])
    generator = random.Random(0)
    for index in range(10 if is_control else 110):
        building.publish_text(f"t{index}", " ".join(generator.randbytes(30).hex() for _ in range(1000)), is_quiet=True)
    box.stop_process()
    rollout_harness.BINARY = NEW_BINARY
    box.start_process()
    building.publish_text("t0", "The wrong file.")
    building.run_command("template", "remove", "t1", "--yes")
    names = [
        name
        for name in ("t0", "t1")
        if building.run_command("template", "rollback", name, "--yes", check=False).returncode
    ]
    return f"the rollbacks of {names} were refused" if names else None


run_scenario(check_rollbacks)
