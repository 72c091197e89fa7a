"""A box that has received a rolled-out model must run it at the latest after a restart, although its own file is gone.

The building has had a config rollout. One box's own model file is deleted while it answers from memory. The operator
rolls out a model, and the box restarts after its turn. `--control` keeps the file.
"""

import shutil

from rollout_harness import InvalidRun, poll_until, run_scenario, wait_until


def check_box_recovers(building, is_control):
    model_path = shutil.copy(building.default_settings["model.path"], building.directory / "flat2.gguf")
    boxes = [building.create_box(), building.create_box(), building.create_box({"model.path": str(model_path)})]
    box = building.enrol_boxes(boxes)[2]
    building.run_command("rollout", "config", "cache.budget_bytes=2000000000", "--yes")
    building.wait_for_rollout("config")
    if not is_control:
        model_path.unlink()
    building.roll_out_model("next")
    wait_until(
        lambda: box.get_model_name() == "next" or "cannot begin" in box.log_path.read_text(), f"the turn of {box.name}"
    )
    box.stop_process()
    try:
        box.start_process()
    except InvalidRun:
        return f"{box.name} has the rolled-out model, but exits with {box.process.returncode} at each start"
    if not poll_until(lambda: box.get_model_name() == "next" and box.send_chat("next")[0] == 200, 90, 1):
        return f"{box.name} does not answer with the rolled-out model"


run_scenario(check_box_recovers)
