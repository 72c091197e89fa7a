"""A box that has lost the first zone more than 15 minutes ago must not call a replaced text current.

The zone north is disconnected and removed, and an edit is confirmed without it. Once all its boxes flag their
answers, one of them restarts, and another is paused for 10 s. The control omits the restart and the pause.
The script takes about 16 minutes.
"""

import signal
import time

from site_harness import run_scenario, wait_for_text, wait_until

OLD_TEXT, NEW_TEXT = "The door code is 1111.", "The door code is 2222."
EXPIRY_TIMEOUT_S = 16 * 60


def check_restart(site, is_control):
    office = site.start_mesh(3)[0]
    site.laptop.publish_text(office, "house", OLD_TEXT)
    north_boxes = site.start_zone(office, "north", 3)
    wait_for_text(north_boxes, "house", OLD_TEXT)
    wait_until(lambda: all(box.get_answer("house")[3] for box in north_boxes), "the zone north is current")
    site.set_partitions(north_boxes)
    site.laptop.run_command(office, "zone", "remove", "north", "--yes")
    site.laptop.publish_text(office, "house", NEW_TEXT)
    wait_until(
        lambda: not any(box.get_answer("house")[3] for box in north_boxes),
        "the zone north flags its answers",
        EXPIRY_TIMEOUT_S,
        10,
    )
    if not is_control:
        north_boxes[1].restart_process()
        north_boxes[2].process.send_signal(signal.SIGSTOP)
        time.sleep(10)
        north_boxes[2].process.send_signal(signal.SIGCONT)
    time.sleep(40)
    answers = {box.name: box.get_answer("house") for box in north_boxes}
    print(answers)
    names = [name for name, (_, _, version, is_current) in answers.items() if version == 1 and is_current]
    return f"{names} call the replaced text current" if names else None


run_scenario(check_restart)
