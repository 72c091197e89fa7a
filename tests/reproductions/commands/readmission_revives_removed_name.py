"""LG24, LG2: a name that `--remove-names` has ended stays ended when its box is admitted again.

Ten boxes run. Another joins with a second invitation and names a text. The closure expels it with
`--remove-names`. It returns with `relabel`, and a third invitation's closure admits it.
Trigger: three boxes are off from before the first closure until after the second. Control: they keep running.
"""

import time

from operator_harness import InvalidRun, poll_until, run_scenario, wait_for_members, wait_until


def check_removed_name(building, is_control):
    boxes, laptop = building.start_mesh(10), building.laptop
    office, present_boxes = boxes[0], boxes[:7]
    absent_boxes = [] if is_control else boxes[7:]
    author, neighbor = building.create_box("author"), building.create_box("neighbor")
    invitation_path = building.create_invitation("invitation-2", boxes[:2])
    for box in (author, neighbor):
        box.join_mesh(invitation_path)
        box.start_process()
    wait_for_members([*boxes, author, neighbor], 12)
    name = author.name_text("rumor", "A text that the operator removes.")["name"]
    wait_until(lambda: all(name in box.list_models() for box in boxes), "every box lists the name")
    time.sleep(3)
    for box in absent_boxes:
        box.stop_process()

    (laptop.directory / "kept-boxes").write_text(f"{neighbor.id}\n")
    laptop.run_command(office, "invite", "--close", invitation_path, "--keep", "kept-boxes", "--remove-names", "--yes")
    wait_until(lambda: all(name not in box.list_models() for box in present_boxes), "the name has ended")
    invitation_path = building.create_invitation("invitation-3", boxes[:2])
    author.stop_process()
    author.run_command("relabel", "author", "--invitation", invitation_path)
    author.start_process()
    wait_for_members(present_boxes, 12)
    wait_until(lambda: name not in author.list_models(), "the author has the removal")
    laptop.run_command(office, "invite", "--close", invitation_path, "--yes")

    # A restart ends the retries of earlier pushes, which would deliver the lists in their order.
    for box in (*present_boxes, author, neighbor):
        box.restart_process()
    for box in absent_boxes:
        box.start_process()
    poll_until(lambda: all(name in box.list_models() for box in boxes), 70)
    statuses = [box.send_chat(name)[0] for box in boxes]
    if 200 in statuses:
        return f"the removed name gets {statuses}"
    if set(statuses) != {404}:
        raise InvalidRun(f"expected only the status 404, got {statuses}")
    return None


run_scenario(check_removed_name)
