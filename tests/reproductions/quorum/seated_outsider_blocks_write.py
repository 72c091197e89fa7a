"""Once there is a roster, a box of an open invitation must not block a write.

The set has A, B and C, and D has joined with an open invitation. While C is off, the operator runs `quorum update`.
C returns and D stops. A resident names a text, and the operator publishes one. The control omits `quorum update`.
"""

import time

from mesh_harness import Mesh, run_script


def run_scenario(options):
    with Mesh(3) as mesh:
        box_a, _, box_c = mesh.nodes
        [box_d] = mesh.add_nodes(1)
        box_c.stop_process()
        if not options.control:
            mesh.require_success(mesh.run_change(box_a, "quorum", "update"))
        sets = mesh.list_quorum_sets(box_a)
        box_c.start_process()
        time.sleep(10)
        box_d.stop_process()
        results = [
            mesh.run_change(box_a, "template", command, mesh.write_text("The door code is 1111."), "--name", command)
            for command in ("name", "publish")
        ]
        print([result["stderr"] for result in results])
        statuses = [result["status"] for result in results]
        return any(statuses), f"sets {sets}; with the whole roster running, name and publish exit with {statuses}"


run_script(run_scenario)
