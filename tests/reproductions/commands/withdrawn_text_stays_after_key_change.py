"""PV8: a withdrawal deletes a named text from the other boxes.

Five boxes run without any fault, and one names a text. Its resident withdraws it.
Trigger: the key is replaced in between, and the name has returned. Control: it is not.
"""

import shutil
import time

from operator_harness import Computer, poll_until, run_scenario, wait_for_members, wait_until


def list_copies(boxes):
    paths = [path for box in boxes for path in box.data_directory.rglob("*")]
    copies = []
    for path in paths:
        try:
            if b"soup for tonight" in path.read_bytes():
                copies.append("/".join(path.parts[-4:]))
        except OSError:
            pass
    return copies


def check_withdrawn_text(building, is_control):
    boxes = building.start_mesh(5)
    office, author = boxes[0], boxes[4]
    name = author.name_text("soup", "Suggest a soup for tonight.")["name"]
    wait_until(lambda: all(name in box.list_models() for box in boxes), "every box lists the name")
    time.sleep(2)
    if not is_control:
        computer = Computer(building, "new-laptop")
        computer.run_command(None, "init", "--backup", building.directory / "backup-2.key", is_quiet=True)
        invitation_path = building.create_invitation("invitation-2", [office], computer)
        for box in boxes:
            shutil.copy(invitation_path, box.data_directory / "invitation")
            box.restart_process()
        wait_for_members(boxes, len(boxes))
        computer.run_command(office, "invite", "--close", invitation_path, "--yes")
        wait_until(lambda: all(name in box.list_models() for box in boxes), "the name has returned")
    author.run_command("template", "withdraw", name)
    wait_until(lambda: all(name not in box.list_models() for box in boxes), "the name has ended")
    poll_until(lambda: not list_copies(boxes[:4]), 90, 1)
    copies = list_copies(boxes[:4])
    return f"90 s after its withdrawal, the text is in {copies}" if copies else None


run_scenario(check_withdrawn_text)
