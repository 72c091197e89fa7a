"""A box restarts while its neighbors have no power, and gets confirmed changes late.

The mesh has 24 boxes with 6 neighbors each. With --control, the neighbors' hosts still answer ARP.
"""

import signal
import time

from mesh_harness import log_message, run_command, run_scenario, wait_until

CHANGE_DEADLINE_S = 60
CHANGE_COUNT = 3
POLL_DURATION_S = 75


def check_changes(mesh, is_control):
    boxes = mesh.create_boxes(24)
    for box in boxes:
        box.settings["mesh.neighbor_count"] = 6

    def has_joined(box):
        metrics = box.get_metrics()
        return metrics.get("members") == len(boxes) and metrics["reachable_neighbors"] >= 3

    mesh.wait_for_members = lambda _: wait_until(lambda: all(map(has_joined, boxes)), 120, "all boxes have joined", 1)
    mesh.form_mesh()
    mesh.publish_template("house", "A text.\n")
    time.sleep(10)
    box = boxes[-1]
    neighbor_labels = {peer["label"] for peer in box.get_status()["neighbors"]}
    box.stop_process(signal.SIGTERM)
    live_boxes = [other for other in boxes[:-1] if other.label not in neighbor_labels]
    mesh.publish_template("notice0", "A text.\n", live_boxes[0])
    for other in boxes:
        if other.label in neighbor_labels:
            other.stop_process()
            if not is_control:
                run_command("ip", "link", "set", f"v{other.index}", "nomaster")
    log_message(f"{len(neighbor_labels)} neighbors are off, and {len(live_boxes)} boxes run")
    time.sleep(15)
    # A host boots with an empty ARP table.
    box.run_ip("neigh", "flush", "dev", "eth0")
    box.start_process()
    delays_s = []
    while len(delays_s) < CHANGE_COUNT and max(delays_s, default=0) <= CHANGE_DEADLINE_S:
        name = f"notice{len(delays_s)}"
        if delays_s:
            time.sleep(20)
            mesh.publish_until_confirmed(name, "A text.\n", live_boxes[len(delays_s)])
        start_time = time.monotonic()
        while name not in box.list_models() and time.monotonic() - start_time < POLL_DURATION_S:
            time.sleep(0.5)
        delays_s.append(round(time.monotonic() - start_time, 1))
        log_message(f"{name}: {delays_s[-1]} s")
    return max(delays_s) > CHANGE_DEADLINE_S, f"the box lacked each confirmed template for at least {delays_s} s"


run_scenario(check_changes, separate_hosts=True)
