"""An edit that only revoked boxes have must not be confirmed without a word of warning.

Like revoked_boxes_confirm_edit, but the second computer has made one change before the recovery. In the control, it
has only the key, and gets the notice.
"""

import time

from mesh_harness import Mesh, run_parallel, run_script, wait_until

TEXTS = {"old": "The door code is 1111.", "new": "The door code is 2222."}


def run_scenario(options):
    with Mesh(3) as mesh:
        revoked_boxes, key_name = list(mesh.nodes), mesh.copy_operator_key("second-computer")
        arguments = ["template", "publish", mesh.write_text(TEXTS["old"]), "--name", "house"]
        first_key_name = "operator.key" if options.control else key_name
        mesh.require_success(mesh.run_change(revoked_boxes[0], *arguments, key_name=first_key_name))
        members = mesh.add_nodes(3)
        wait_until(lambda: all("house" in node.list_models() for node in mesh.nodes), "all boxes have the template")
        time.sleep(2)
        run_parallel(lambda node: node.stop_process(), revoked_boxes)
        mesh.require_success(mesh.run_change(members[0], "quorum", "recover"))
        for node in revoked_boxes:
            mesh.require_success(mesh.run_change(members[0], "revoke", node.id))
        with mesh.relay.partition_nodes([node.index for node in revoked_boxes]):
            run_parallel(lambda node: node.start_process(), revoked_boxes)
            arguments[2] = mesh.write_text(TEXTS["new"])
            result = mesh.run_change(revoked_boxes[0], *arguments, key_name=key_name)
            print(f"exit status {result['status']}; stderr {result['stderr']!r}")
        if result["status"] or "quorum recover" in result["stderr"]:
            return False, f"the command has refused or warned; exit status {result['status']}"
        time.sleep(65)
        results = [node.request_template("house", TEXTS) for node in members]
        return any(result[1] != "new" for result in results), f"after the confirmed edit, members answer {results}"


run_script(run_scenario)
