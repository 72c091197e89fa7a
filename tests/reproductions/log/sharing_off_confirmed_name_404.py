"""A current box must not give a confirmed template or name a 404.

Of 24 boxes, eight have sharing off. There is no fault. After each confirmation, those eight get a request for the new
model. In the control, all boxes have sharing on.
"""

import time

from mesh_harness import Mesh, run_parallel, run_script

NODE_COUNT, TARGET_COUNT, TRIAL_COUNT = 24, 8, 6


def run_scenario(options):
    with Mesh(NODE_COUNT, lambda index: {"mesh.sharing": options.control or index < NODE_COUNT - TARGET_COUNT}) as mesh:
        quorum = str(mesh.require_success(mesh.run_command("quorum", "show", "--url", mesh.nodes[0].url)))
        targets = [node for node in mesh.nodes[-TARGET_COUNT:] if node.id not in quorum]
        if not targets:
            raise ValueError("all target boxes are quorum members")
        time.sleep(30)
        statuses = []
        for index in range(TRIAL_COUNT):
            name, text = f"house{index}", f"Rules of trial {index}."
            if index % 2:
                name = mesh.name_template(mesh.nodes[index], name, text)
            else:
                mesh.publish_template(mesh.nodes[0], name, text)
            exchanges = run_parallel(lambda node: node.send_chat(name), targets)
            print(name, [(item["status"], round(item["end"] - item["start"], 1)) for item in exchanges], flush=True)
            statuses += [item["status"] for item in exchanges]
            time.sleep(5)
        return 404 in statuses, f"{statuses.count(404)} of {len(statuses)} requests for a confirmed model got a 404"


run_script(run_scenario)
