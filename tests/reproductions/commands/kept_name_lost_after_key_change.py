"""OP12, LG24: a name outlasts its box's revocation, and then a replacement of the operator's key.

Five boxes run without any fault, and two have named a text. The key is replaced by section 13 of the guide.
Trigger: one author was revoked and brought back by section 9 before that. Control: it was not.
"""

import shutil
import time

from operator_harness import Computer, poll_until, run_scenario, wait_for_members, wait_until


def check_kept_name(building, is_control):
    boxes, laptop = building.start_mesh(5), building.laptop
    office, author = boxes[0], boxes[4]
    reference_name = boxes[3].name_text("bread", "The text of a box that is never revoked.")["name"]
    name = author.name_text("soup", "The text of a box that returns.")["name"]
    if not is_control:
        laptop.run_command(office, "revoke", author.name, "--yes")
        invitation_path = building.create_invitation("invitation-1B", [office])
        author.stop_process()
        author.run_command("join", invitation_path, "--replace", "--keep-invitation")
        author.start_process()
        wait_for_members(boxes, len(boxes))
        laptop.run_command(office, "invite", "--close", invitation_path, "--yes")
    wait_until(lambda: all(box.send_chat(name)[0] == 200 for box in boxes), "every box answers the name")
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
    poll_until(lambda: all(name in box.list_models() for box in boxes), 45)
    statuses = {box.name: box.send_chat(name)[0] for box in boxes}
    return f"the name is lost, even on {author.name}: {statuses}" if 404 in statuses.values() else None


run_scenario(check_kept_name)
