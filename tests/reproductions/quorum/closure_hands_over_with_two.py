"""A read of the quorum must see every confirmed edit, even if one member has an old card.

The quorum set has the boxes A, B and C, and three more have joined. While C and two new boxes are off, the operator
closes the invitation, and confirms an edit. B then gets its card from before the closure, and starts
with the three absent boxes, while A and the third new box are off. In the control, B keeps its card.
With --with-revocation 1, the revocation of C replaces the closure.
"""

import time

from mesh_harness import Mesh, run_parallel, run_script, wait_until

TEXTS = {"old": "The door code is 1111.", "new": "The door code is 2222."}


def run_scenario(options):
    with Mesh(3) as mesh:
        box_a, box_b, box_c = mesh.nodes
        mesh.publish_template(box_a, "house", TEXTS["old"])
        absent_boxes = [box_c, *mesh.add_nodes(3)[1:]]
        wait_until(lambda: all("house" in node.list_models() for node in mesh.nodes), "all boxes have the template")
        time.sleep(2)
        box_b.stop_process()
        box_b.save_card()
        box_b.start_process()
        run_parallel(lambda node: node.stop_process(), absent_boxes)
        closure = ["invite", "--close", mesh.directory / "second-invitation"]
        change = mesh.run_change(box_a, *(["revoke", box_c.id] if options.with_revocation else closure))
        if change["status"] in (1, 3):
            return False, f"the change was not confirmed; exit status {change['status']}"
        mesh.require_success(change)
        mesh.publish_template(box_a, "house", TEXTS["new"])
        print("sets:", mesh.list_quorum_sets(box_a))
        run_parallel(lambda node: node.stop_process(), [node for node in mesh.nodes if node not in absent_boxes])
        if not options.control:
            box_b.restore_card()
        run_parallel(lambda node: node.start_process(), [box_b, *absent_boxes])
        results = run_parallel(lambda node: node.request_template("house", TEXTS), [box_b, box_c])
        return any(result[1:3] == ("old", True) for result in results), f"B and C answer {results}"


run_script(run_scenario, with_revocation=0)
