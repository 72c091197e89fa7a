"""An edit that a revoked quorum of two has confirmed must reach the members.

A building of two boxes grows by three. The two fail, and are revoked after a recovery. They return on cards from before
the growth, and a computer that was used before the recovery publishes through one. In the control, the building had three.
"""

import time

from mesh_harness import Mesh, run_parallel, run_script, wait_until

TEXTS = {"old": "The door code is 1111.", "new": "The door code is 2222."}


def run_scenario(options):
    with Mesh(3 if options.control else 2, is_closed=False) as mesh:
        revoked_boxes, key_name = list(mesh.nodes), mesh.copy_operator_key("second-computer")
        closure = ["invite", "--close", mesh.directory / "invitation", "--accept-members"]
        mesh.require_success(mesh.run_change(revoked_boxes[0], *closure))
        arguments = ["template", "publish", mesh.write_text(TEXTS["old"]), "--name", "house"]
        mesh.require_success(mesh.run_change(revoked_boxes[0], *arguments, "--accept-members", key_name=key_name))
        for node in revoked_boxes:
            node.stop_process()
            node.save_card()
            node.start_process()
        members = mesh.add_nodes(3)
        wait_until(lambda: all("house" in node.list_models() for node in mesh.nodes), "all boxes have the template")
        time.sleep(2)
        run_parallel(lambda node: node.stop_process(), revoked_boxes)
        mesh.require_success(mesh.run_change(members[0], "quorum", "recover"))
        for node in revoked_boxes:
            mesh.require_success(mesh.run_change(members[0], "revoke", node.id))
            node.restore_card()
        with mesh.relay.partition_nodes([node.index for node in revoked_boxes]):
            run_parallel(lambda node: node.start_process(), revoked_boxes)
            arguments[2] = mesh.write_text(TEXTS["new"])
            result = mesh.run_change(revoked_boxes[0], *arguments, key_name=key_name)
            print(f"exit status {result['status']}; stderr {result['stderr']!r}")
        if result["status"]:
            return False, f"the edit was not confirmed; exit status {result['status']}"
        time.sleep(90)
        results = [node.request_template("house", TEXTS) for node in members]
        return any(result[1] != "new" for result in results), f"after the confirmed edit, members answer {results}"


run_script(run_scenario)
