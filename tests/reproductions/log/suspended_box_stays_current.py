"""After a pause, a box must read the quorum before it answers as current.

One box of five is suspended like a computer in sleep mode: its process stops, it receives no packet, and its
CLOCK_MONOTONIC stands still, while CLOCK_REALTIME and CLOCK_BOOTTIME advance. The operator confirms an edit meanwhile.
The control is the same pause with a CLOCK_MONOTONIC that advances.
"""

import signal
import time

from mesh_harness import compute_answer, run_script, wait_until
from power_harness import Mesh

OLD_TEXT, NEW_TEXT = "The door code is 1111.", "The door code is 2222."


def run_scenario(options):
    with Mesh(5) as mesh:
        box = mesh.nodes[4]
        mesh.publish_template(mesh.nodes[0], "house", OLD_TEXT)
        wait_until(lambda: box.send_chat("house")["version"] == 1, "the box has version 1")
        with mesh.relay.partition_nodes([box.index]):
            box.process.send_signal(signal.SIGSTOP)
            stop_time = time.monotonic()
            mesh.publish_template(mesh.nodes[0], "house", NEW_TEXT)
            time.sleep(options.pause_s)
            if not options.control:
                box.clock.add_monotonic_offset(stop_time - time.monotonic() + 0.05)
        box.process.send_signal(signal.SIGCONT)
        resume_time, stale_times_s = time.monotonic(), []
        while time.monotonic() < resume_time + 90:
            exchange = box.send_chat("house")
            if exchange["text"] == compute_answer(NEW_TEXT, exchange["messages"], 3)[0]:
                break
            is_old = exchange["text"] == compute_answer(OLD_TEXT, exchange["messages"], 3)[0]
            if is_old and exchange["final_event"]["kvmesh"]["is_template_current"]:
                stale_times_s.append(time.monotonic() - resume_time)
            time.sleep(0.2)
        if not stale_times_s:
            return False, "no answer had the replaced text as current"
        return (
            True,
            f"{len(stale_times_s)} answers had the replaced text as current, until {stale_times_s[-1]:.1f} s after the resumption",
        )


run_script(run_scenario, pause_s=70.0)
