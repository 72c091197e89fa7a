"""OP12, LG24: a confirmed name returns after a key replacement, although one box has outdated entries.

A closure omits a box, which returns with another invitation, and then names a text. The key is replaced.
Trigger: one other box is off from the expulsion until the replacement. Control: from before the expulsion.
"""

import shutil
import time

from operator_harness import Computer, InvalidRun, poll_until, run_scenario, wait_for_members, wait_until


def check_readmitted_name(building, is_control):
    boxes, laptop = building.start_mesh(6), building.laptop
    office, witness = boxes[0], boxes[5]
    reference_name = boxes[3].name_text("bread", "The text of a box that is never expelled.")["name"]
    invitation_path = building.create_invitation("invitation-1B", [office])
    neighbor, author = building.create_box("flat6"), building.create_box("flat7")
    boxes = [*boxes, neighbor, author]
    for box in (neighbor, author):
        box.join_mesh(invitation_path)
        box.start_process()
    wait_for_members(boxes, len(boxes))
    if is_control:
        witness.stop_process()
    (laptop.directory / "keep.txt").write_text("flat6\n")
    laptop.run_command(office, "invite", "--close", invitation_path, "--keep", "keep.txt", "--yes")
    time.sleep(8)
    witness.stop_process()

    invitation_path = building.create_invitation("invitation-1C", [office])
    author.stop_process()
    author.run_command("relabel", "flat7", "--invitation", invitation_path)
    author.start_process()
    wait_for_members([office], len(boxes))
    laptop.run_command(office, "invite", "--close", invitation_path, "--yes")
    time.sleep(5)
    name = author.name_text("soup", "The text of a box that was admitted again.").get("name")
    if not name:
        raise InvalidRun("the mesh did not confirm the name")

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
    poll_until(lambda: all(name in box.list_models() for box in boxes), 45)
    statuses = {box.name: box.send_chat(name)[0] for box in boxes}
    return f"the name has not returned: {statuses}" if 404 in statuses.values() else None


run_scenario(check_readmitted_name)
