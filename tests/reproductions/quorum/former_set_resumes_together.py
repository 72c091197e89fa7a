"""After `quorum recover`, no box may insert a replaced text as current while the new quorum is reachable.

The five quorum members and a sixth box are paused. The operator recovers the quorum on three other boxes, whose links
have a delay of 50 ms, and confirms an edit. The six then resume together, with all links working, and only the sixth
gets requests. In the control, the six restart instead of resuming.
"""

import signal
import time

from delay_harness import Mesh, run_parallel, run_script, wait_until

TEXTS = {"old": "The door code is 1111.", "new": "The door code is 2222."}


def run_scenario(options):
    with Mesh(5) as mesh:
        former_members = list(mesh.nodes)
        mesh.publish_template(former_members[0], "house", TEXTS["old"])
        non_member, *other_boxes = mesh.add_nodes(4)
        wait_until(lambda: all("house" in node.list_models() for node in mesh.nodes), "all boxes have the template")
        time.sleep(2)
        # The members ask their witnesses once after this start.
        run_parallel(lambda node: node.stop_process(), [*former_members, non_member])
        run_parallel(lambda node: node.start_process(), [*former_members, non_member])
        non_member.request_template("house", TEXTS)
        time.sleep(20)
        for node in reversed(mesh.nodes):
            wait_until(lambda node=node: node.request_template("house", TEXTS)[2], f"node {node.index} is current")
        absent_boxes = [*former_members, non_member]
        for node in absent_boxes:
            node.process.send_signal(signal.SIGSTOP)
        # A suspended box receives nothing, whereas the socket of a stopped process keeps its packets.
        with mesh.relay.partition_nodes([node.index for node in absent_boxes]):
            mesh.require_success(mesh.run_change(other_boxes[0], "quorum", "recover"))
            mesh.publish_template(other_boxes[0], "house", TEXTS["new"])
            print("sets:", mesh.list_quorum_sets(other_boxes[0]))
            time.sleep(options.outage_s)
        for node in other_boxes:
            mesh.relay.node_delays_s[node.index] = options.delay_s
        start_time, results = time.monotonic(), []
        if options.control:
            run_parallel(lambda node: node.stop_process(), absent_boxes)
            run_parallel(lambda node: node.start_process(), absent_boxes)
        for node in absent_boxes:
            node.process.send_signal(signal.SIGCONT)
        while not results or results[-1][1] != "new":
            if time.monotonic() > start_time + 120:
                raise TimeoutError(f"node {non_member.index} lacks the new text after 120 s")
            results.append((*non_member.request_template("house", TEXTS), round(time.monotonic() - start_time, 1)))
            time.sleep(0.1)
        stale_times = [result[-1] for result in results if result[1:3] == ("old", True)]
        count, last_time = len(stale_times), max(stale_times, default=None)
        return count > 0, f"{count} answers had the replaced text as current, the last {last_time} s after the pause"


run_script(run_scenario, outage_s=20, delay_s=0.05)
