"""OP12, LG24: after a key replacement, `former-names/` restores a name "without its box" (section 13 of the guide).

Five boxes run, and one names a text. That box fails permanently, and the key is replaced.
Trigger: the box was not revoked, as when the key is lost. Control: it was revoked.
"""

import shutil
import time

from operator_harness import Computer, run_scenario, wait_for_members, wait_until


def check_name_of_dead_box(building, is_control):
    *boxes, author = building.start_mesh(5)
    office = boxes[0]
    name = author.name_text("soup", "Suggest a soup for tonight.")["name"]
    wait_until(lambda: all(name in box.list_models() for box in boxes), "every box lists the name")
    author.stop_process()
    if is_control:
        building.laptop.run_command(office, "revoke", author.name, "--yes")
    time.sleep(5)
    computer = Computer(building, "new-laptop")
    computer.run_command(None, "init", "--backup", building.directory / "backup-2.key", is_quiet=True)
    invitation_path = building.create_invitation("invitation-2", [office], computer)
    for box in boxes:
        shutil.copy(invitation_path, box.data_directory / "invitation")
        box.restart_process()
    wait_for_members(boxes, len(boxes))
    computer.run_command(office, "invite", "--close", invitation_path, "--yes")
    paths = [path for box in boxes for path in box.data_directory.glob("former-names/*")]
    if not paths:
        return f"no box has the text in former-names/, and the name gets {office.send_chat(name)[0]}"
    print([line for line in (office.directory / "log").read_text().splitlines() if "former-names" in line])
    restored_name = office.get_json("template", "name", paths[0], "--name", "soup", "--yes").get("name")
    return None if restored_name == name else f"the file restores {restored_name} instead of {name}"


run_scenario(check_name_of_dead_box)
