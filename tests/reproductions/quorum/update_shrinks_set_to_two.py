"""With three of four boxes running, a started box must become current after a dead member's replacement.

The set has A, B and C, and D has joined with an invitation that is still open. While C is off, the operator runs
`quorum update`. B stops, and C returns. In the control, the operator closes the invitation instead.
"""

import time

from mesh_harness import Mesh, run_script

TEXTS = {"house": "The door code is 1111."}


def run_scenario(options):
    with Mesh(3) as mesh:
        box_a, box_b, box_c = mesh.nodes
        mesh.publish_template(box_a, "house", TEXTS["house"])
        mesh.add_nodes(1)
        box_c.stop_process()
        closure = ["invite", "--close", mesh.directory / "second-invitation"]
        mesh.require_success(mesh.run_change(box_a, *(closure if options.control else ["quorum", "update"])))
        sets = mesh.list_quorum_sets(box_a)
        time.sleep(5)
        box_b.stop_process()
        box_c.start_process()
        result = box_c.request_template("house", TEXTS)
        return not result[2], f"sets {sets}; (status, text, is_template_current, seconds) of C: {result}"


run_script(run_scenario)
