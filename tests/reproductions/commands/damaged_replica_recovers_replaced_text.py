"""LG12, LG22: `quorum recover` restores the last text, or says that it cannot.

Of nine boxes, three are off while the second text of "house" is confirmed. The others are then
destroyed, and the computer of that edit runs `quorum recover`.
Trigger: one bit of the computer's copy of the second text is flipped.
"""

import time

from operator_harness import run_scenario, wait_for_text

FIRST_TEXT, SECOND_TEXT = "The fire exit is in the east wing.", "The fire exit is in the west wing."


def check_damaged_replica(building, is_control):
    boxes, laptop = building.start_mesh(9), building.laptop
    laptop.publish_text(boxes[0], "house", FIRST_TEXT, is_quiet=True)
    wait_for_text(boxes, "house", FIRST_TEXT)
    survivors, destroyed_boxes = boxes[6:], boxes[:6]
    time.sleep(3)
    for box in survivors:
        box.stop_process()
    laptop.publish_text(boxes[0], "house", SECOND_TEXT)
    for box in destroyed_boxes:
        box.stop_process()
    for box in survivors:
        box.start_process()
    if not is_control:
        paths = (laptop.directory / ".config/kvmesh/operator.key.replica").glob("*.blob")
        [path] = [path for path in paths if SECOND_TEXT.encode() in path.read_bytes()]
        path.write_bytes(path.read_bytes().replace(b"west", b"vest"))
    result = laptop.run_command(survivors[0], "quorum", "recover", "--yes", check=False)
    if result.returncode or "house" in result.stderr or ".blob" in result.stderr:
        return None if not is_control else f"the recovery has failed: {result.stderr}"
    time.sleep(5)
    survivors[1].run_command("template", "show", "house")
    status, response = survivors[1].send_chat("house")
    details = {key: response.get("kvmesh", {}).get(key) for key in ("template_version", "is_template_current")}
    print(status, details)
    if status == 200 and details == {"template_version": 1, "is_template_current": True}:
        return "the recovery exited with 0 and without a warning, and the boxes insert the replaced text as current"
    return None


run_scenario(check_damaged_replica)
