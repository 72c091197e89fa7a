"""A read of the quorum must see every confirmed edit, even if one member has an old card.

The quorum set has the boxes A, B and C, and three more have joined since. A, B and one new box confirm an edit while
the other three are off. B then gets its card from before the edit, and starts with those three, while A and the new box
are off. In the control, B keeps its card.
"""

import time

from mesh_harness import Mesh, run_parallel, run_script, wait_until

TEXTS = {"old": "The door code is 1111.", "new": "The door code is 2222."}


def run_scenario(options):
    with Mesh(options.set_size) as mesh:
        box_a, box_b, box_c = mesh.nodes[:3]
        mesh.publish_template(box_a, "house", TEXTS["old"])
        absent_boxes = [box_c, *mesh.add_nodes(3)[1:]]
        wait_until(lambda: all("house" in node.list_models() for node in mesh.nodes), "all boxes have the template")
        time.sleep(2)
        box_b.stop_process()
        box_b.save_card()
        box_b.start_process()
        run_parallel(lambda node: node.stop_process(), absent_boxes)
        print("sets before the edit:", mesh.list_quorum_sets(box_a))
        edit = mesh.run_change(box_a, "template", "publish", mesh.write_text(TEXTS["new"]), "--name", "house")
        if edit["status"] in (1, 3):
            return False, f"the edit was not confirmed; exit status {edit['status']}"
        mesh.require_success(edit)
        for node in mesh.nodes:
            if node not in absent_boxes:
                node.stop_process()
        if not options.control:
            box_b.restore_card()
        run_parallel(lambda node: node.start_process(), [box_b, *absent_boxes])
        results = run_parallel(lambda node: node.request_template("house", TEXTS), [box_b, box_c])
        print("(status, text, is_template_current, seconds) of B and C:", results)
        key_name = mesh.copy_operator_key("second-computer")
        path = mesh.write_text("The door code is 3333.")
        preview = mesh.run_change(box_c, "template", "publish", path, "--name", "house", "--dry-run", key_name=key_name)
        print("a second computer's --dry-run of a third text:", preview["status"], str(preview["output"])[:150])
        is_read_outdated = preview["status"] == 0 and preview["output"]["version"] < 3
        has_violation = is_read_outdated or any(result[1:3] == ("old", True) for result in results)
        return has_violation, f"answers {results}; the command's read missed the edit: {is_read_outdated}"


run_script(run_scenario, set_size=3)
