"""A current box in a mesh without a fault must give an unknown name a 404.

Of 20 boxes, four have sharing off. Each of those gets three requests in a row for a model that does not exist.
In the control, all boxes have sharing on.
"""

import time

from mesh_harness import Mesh, run_parallel, run_script

NODE_COUNT, TARGET_COUNT, REQUEST_COUNT = 20, 4, 3


def run_scenario(options):
    with Mesh(NODE_COUNT, lambda index: {"mesh.sharing": options.control or index < NODE_COUNT - TARGET_COUNT}) as mesh:
        mesh.publish_template(mesh.nodes[0], "house", "Rules.")
        time.sleep(30)
        targets = mesh.nodes[-TARGET_COUNT:]
        if not all(node.send_chat("house")["final_event"]["kvmesh"]["is_template_current"] for node in targets):
            raise ValueError("a target box is not current")
        results = run_parallel(
            lambda node: [node.send_chat("unknown")["status"] for _ in range(REQUEST_COUNT)], targets
        )
        statuses = [status for result in results for status in result]
        if not set(statuses) <= {404, 503}:
            raise ValueError(f"unexpected statuses: {statuses}")
        return 503 in statuses, f"{statuses.count(503)} of {len(statuses)} requests for an unknown name got a 503"


run_script(run_scenario)
