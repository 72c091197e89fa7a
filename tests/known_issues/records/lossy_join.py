"""T11: a new box must join over a path that loses 90 % of its packets.

Six boxes run. A seventh starts behind --loss percent of random loss in each direction. It must list the members
and answer a published template within --observe seconds. With --control, the loss is 30 %.
"""

import time

from mesh_harness import get_option, log_message, run_scenario


def check_lossy_join(mesh, is_control):
    mesh.form_mesh(6)
    mesh.publish_template("house", "Quiet hours start at 22:00.")
    members, invitation_path = list(mesh.boxes), mesh.directory / "second-invitation"
    mesh.create_invitation([box.ip for box in members[:2]], invitation_path)
    (joiner,) = mesh.create_boxes(1)
    directions = {"in": [(members, [joiner])], "out": [([joiner], members)]}
    directions["both"] = directions["in"] + directions["out"]
    mesh.drop_packets(
        *directions[get_option("--direction", "both")], loss_percent=30 if is_control else get_option("--loss", 90)
    )
    mesh.start_boxes([joiner], invitation_path)
    start_time, previous_state = time.monotonic(), None
    expected_state = {"office_member_count": 7, "joiner_member_count": 7, "prompt_status": 200}
    while previous_state != expected_state and time.monotonic() < start_time + get_option("--observe", 300):
        state = {
            "prompt_status": joiner.send_prompt("house")[0],
            "office_member_count": members[0].get_member_count(),
            "joiner_member_count": joiner.get_member_count(),
        }
        if state != previous_state:
            log_message(f"{time.monotonic() - start_time:.0f} s after the start: {state}")
        previous_state = state
        time.sleep(2)
    return previous_state != expected_state, f"after {time.monotonic() - start_time:.0f} s: {previous_state}"


run_scenario(check_lossy_join)
