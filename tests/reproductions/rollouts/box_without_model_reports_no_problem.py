"""A box that refuses every prompt for lack of a model must report a problem.

After a model rollout, one box's own model file is deleted, and every copy of the rolled-out one is damaged.
`--control` leaves the rolled-out model intact.
"""

import shutil
import time

from rollout_harness import InvalidRun, run_scenario


def check_problem_report(building, is_control):
    model_path = shutil.copy(building.default_settings["model.path"], building.directory / "flat2.gguf")
    boxes = [building.create_box(), building.create_box(), building.create_box({"model.path": str(model_path)})]
    box = building.enrol_boxes(boxes)[2]
    building.roll_out_model("next")
    building.wait_for_rollout("model")
    box.stop_process()
    model_path.unlink()
    for path in [] if is_control else building.directory.glob("*/data/rollout-models/*/next.gguf"):
        with path.open("r+b") as model_file:
            model_file.seek(50_000)
            model_file.write(bytes(16))
    box.start_process()
    time.sleep(10)
    if (box.send_chat("next")[0] == 200) != is_control:
        raise InvalidRun("the box has an unexpected model")
    if "no problems found" in box.run_command("doctor", check=False).stdout and not is_control:
        return f"{box.name} refuses every prompt, but `kvmesh doctor` finds no problem"


run_scenario(check_problem_report)
