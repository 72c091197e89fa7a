"""After `quorum recover`, no box may insert a replaced text as current while the new quorum is reachable.

The five quorum members and a sixth box are off. The operator recovers the quorum on three other boxes, and confirms an
edit. The six then start together, with all links working, and only the sixth gets requests. In the control, the five
get the requests instead.
"""

import time

from mesh_harness import Mesh, run_parallel, run_script, wait_until

TEXTS = {"old": "The door code is 1111.", "new": "The door code is 2222."}


def run_scenario(options):
    with Mesh(5) as mesh:
        former_members = list(mesh.nodes)
        mesh.publish_template(former_members[0], "house", TEXTS["old"])
        non_member, *other_boxes = mesh.add_nodes(4)
        wait_until(lambda: all("house" in node.list_models() for node in mesh.nodes), "all boxes have the template")
        time.sleep(2)
        absent_boxes = [*former_members, non_member]
        run_parallel(lambda node: node.stop_process(), absent_boxes)
        mesh.require_success(mesh.run_change(other_boxes[0], "quorum", "recover"))
        mesh.publish_template(other_boxes[0], "house", TEXTS["new"])
        print("sets:", mesh.list_quorum_sets(other_boxes[0]))
        time.sleep(options.outage_s)
        start_time = time.monotonic()

        def collect_stale_times(node):
            node.start_process()
            if (node is non_member) == options.control:
                return []
            results = []
            while not results or results[-1][1] != "new":
                if time.monotonic() > start_time + 120:
                    raise TimeoutError(f"node {node.index} lacks the new text after 120 s")
                results.append((*node.request_template("house", TEXTS), round(time.monotonic() - start_time, 1)))
                time.sleep(0.1)
            return [result[-1] for result in results if result[1:3] == ("old", True)]

        stale_times = sum(run_parallel(collect_stale_times, absent_boxes), [])
        count, last_time = len(stale_times), max(stale_times, default=None)
        return count > 0, f"{count} answers had the replaced text as current, the last {last_time} s after the start"


run_script(run_scenario, outage_s=5)
