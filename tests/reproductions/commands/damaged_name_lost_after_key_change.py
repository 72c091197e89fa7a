"""OP12, LG2: a confirmed name survives a key replacement while other boxes have intact copies.

Five boxes run, and two have named a text. The key is replaced by section 13 of the guide.
Trigger: before that, one bit of the text is flipped on its running author's card.
"""

import shutil
import time

from operator_harness import Computer, poll_until, run_scenario, wait_for_members, wait_until


def check_damaged_name(building, is_control):
    boxes = building.start_mesh(5)
    office, author = boxes[0], boxes[4]
    reference_name = boxes[3].name_text("bread", "The text of an intact card.")["name"]
    name = author.name_text("soup", "Suggest a soup for tonight.")["name"]
    wait_until(lambda: all(box.send_chat(name)[0] == 200 for box in boxes), "every box answers the name")
    time.sleep(2)
    if not is_control:
        [path] = [
            path for path in (author.data_directory / "records").glob("blob-*") if b"tonight" in path.read_bytes()
        ]
        path.write_bytes(path.read_bytes().replace(b"tonight", b"tonighu"))

    computer = Computer(building, "new-laptop")
    computer.run_command(None, "init", "--backup", building.directory / "backup-2.key", is_quiet=True)
    invitation_path = building.create_invitation("invitation-2", [office], computer)
    for box in boxes:
        shutil.copy(invitation_path, box.data_directory / "invitation")
        box.restart_process()
    wait_for_members(boxes, len(boxes))
    computer.run_command(office, "invite", "--close", invitation_path, "--yes")
    wait_until(lambda: all(reference_name in box.list_models() for box in boxes), "the other name has returned")
    poll_until(lambda: all(name in box.list_models() for box in boxes), 30)
    statuses = {box.name: box.send_chat(name)[0] for box in boxes}
    for box in boxes:
        box.stop_process()
    paths = [path for box in boxes for path in box.data_directory.rglob("*") if path.is_file()]
    copy_count = sum(b"soup for tonight" in path.read_bytes() for path in paths)
    return f"the name is lost: {statuses}; files with its text: {copy_count}" if 404 in statuses.values() else None


run_scenario(check_damaged_name)
