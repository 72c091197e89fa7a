"""LG12: a quorum that `quorum recover` has replaced stays replaced.

Of five boxes, four are destroyed and one is unplugged. Three new boxes are enrolled, and the operator
runs `quorum recover`, with the `--accept-members` that the command requires. An edit is confirmed.
Trigger: the unplugged box starts again. Control: it stays off.
"""

import signal
import time

from operator_harness import run_scenario, wait_for_members, wait_for_text


def check_recovery(building, is_control):
    old_boxes, laptop = building.start_mesh(5), building.laptop
    laptop.publish_text(old_boxes[0], "house", "First text.", is_quiet=True)
    wait_for_text(old_boxes, "house", "First text.")
    for box in old_boxes:
        box.stop_process()
    boxes = [building.create_box(f"new{index}", old_boxes[index].ip) for index in range(3)]
    invitation_path = building.create_invitation("invitation-2", boxes[:2])
    for box in boxes:
        box.join_mesh(invitation_path)
        box.start_process()
    wait_for_members(boxes, 3)
    office = boxes[0]
    if laptop.run_command(office, "quorum", "recover", "--yes", check=False).returncode:
        laptop.run_command(office, "quorum", "recover", "--yes", "--accept-members")
    laptop.run_command(office, "invite", "--close", invitation_path, "--yes")
    laptop.publish_text(office, "house", "Second text.")
    if not is_control:
        old_boxes[4].start_process()
        wait_for_text([old_boxes[4]], "house", "Second text.")
    time.sleep(5)
    laptop.run_command(office, "quorum", "show")
    boxes[2].stop_process(signal.SIGKILL)
    boxes[2].start_process()
    start_time = time.monotonic()
    status, response = boxes[2].send_chat("house")
    print(
        f"restarted box: {status} after {time.monotonic() - start_time:.0f} s, {response.get('kvmesh', {}).get('is_template_current')=}"
    )
    result = laptop.publish_text(office, "house", "Third text.", check=False, is_quiet=True)
    return (
        f"all members of the recovered quorum run, but an edit fails: {result.stderr.splitlines()[-1]}"
        if result.returncode
        else None
    )


run_scenario(check_recovery)
