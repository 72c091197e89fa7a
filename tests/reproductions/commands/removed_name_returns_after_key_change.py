"""LG24, OP12: a name that `revoke --remove-names` has ended does not return with a new operator key.

Five boxes run without any fault, and two have named a text. One author is revoked, and its name is
removed. The key is then replaced by section 13 of the guide, on every box.
Trigger: `revoke --remove-names` removes the name. Control: `template remove NAME`.
"""

import shutil
import time

from operator_harness import Computer, poll_until, run_scenario, wait_for_members, wait_until


def check_removed_name(building, is_control):
    boxes, laptop = building.start_mesh(5), building.laptop
    office, author = boxes[0], boxes[4]
    reference_name = boxes[3].name_text("bread", "The text of a box that is never revoked.")["name"]
    name = author.name_text("soup", "A text that the operator removes.")["name"]
    laptop.run_command(office, "revoke", author.name, "--yes", *["--remove-names"] * (not is_control))
    if is_control:
        laptop.run_command(office, "template", "remove", name, "--yes")
    wait_until(lambda: all(name not in box.list_models() for box in boxes[:4]), "the name has ended")
    time.sleep(2)

    computer = Computer(building, "new-laptop")
    computer.run_command(None, "init", "--backup", building.directory / "backup-2.key", is_quiet=True)
    invitation_path = building.create_invitation("invitation-2", [office], computer)
    for box in boxes:
        box.stop_process()
        shutil.copy(invitation_path, box.data_directory / "invitation")
        box.start_process()
    wait_for_members(boxes, len(boxes))
    computer.run_command(office, "invite", "--close", invitation_path, "--yes")
    wait_until(lambda: all(reference_name in box.list_models() for box in boxes), "the other name has returned")
    poll_until(lambda: all(name in box.list_models() for box in boxes), 30)
    statuses = {box.name: box.send_chat(name)[0] for box in boxes[:4]}
    return f"the removed name is answered again: {statuses}" if 200 in statuses.values() else None


run_scenario(check_removed_name)
