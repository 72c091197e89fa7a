"""A current box must have every withdrawal that was confirmed before its start.

Six boxes have no quorum set, and all have a named text. Three are off while its author withdraws it, with three copies.
Those three then stop, the others start, and the operator's first command names the set. In the control, one box with
the withdrawal stays on.
"""

import time

from mesh_harness import Mesh, run_parallel, run_script, wait_until

TEXTS = {"withdrawn": "The door code is 1111."}


def run_scenario(options):
    with Mesh(6, is_closed=False) as mesh:
        absent_boxes, holders = mesh.nodes[:3], mesh.nodes[3:]
        naming = mesh.run_change(holders[0], "template", "name", mesh.write_text(TEXTS["withdrawn"]), "--name", "notes")
        if naming["status"] != 3:
            mesh.require_success(naming)
        [name] = [model for model in holders[0].list_models() if model.startswith("notes:")]
        wait_until(lambda: all(name in node.list_models() for node in mesh.nodes), "all boxes have the name")
        time.sleep(2)
        run_parallel(lambda node: node.stop_process(), absent_boxes)
        withdrawal = mesh.run_command("template", "withdraw", name, "--url", holders[0].url)
        if withdrawal["status"] == 3:
            return False, "the withdrawal was not confirmed"
        mesh.require_success(withdrawal)
        run_parallel(lambda node: node.stop_process(), holders[:2] if options.control else holders)
        run_parallel(lambda node: node.start_process(), absent_boxes)
        update = mesh.run_change(absent_boxes[0], "quorum", "update")
        print(f"quorum update: exit status {update['status']}; {update['stderr']}")
        print("sets:", mesh.list_quorum_sets(absent_boxes[0]))
        results = run_parallel(lambda node: node.request_template(name, TEXTS), absent_boxes)
        return any(result[1:3] == ("withdrawn", True) for result in results), f"answers {results}"


run_script(run_scenario)
