"""A box with sharing off that reaches a read quorum must give an unknown name a 404.

Five boxes are the quorum set, and a sixth has sharing off. The member with the lowest ID loses its links to the other
members, but not that to the sixth box, which reaches all five. The control keeps all links.
"""

import time

from mesh_harness import Mesh, run_script, wait_until

MEMBER_COUNT, REQUEST_COUNT = 5, 4


def run_scenario(options):
    with Mesh(MEMBER_COUNT, lambda index: {"mesh.sharing": index < MEMBER_COUNT}) as mesh:
        members = list(mesh.nodes)
        mesh.publish_template(members[0], "house", "Rules.")
        [target] = mesh.add_nodes(1)
        wait_until(lambda: target.send_chat("unknown")["status"] == 404, "the sixth box gives a 404")
        first_member = min(members, key=lambda node: node.id)
        other_indices = [node.index for node in members if node is not first_member]
        if not options.control:
            mesh.relay.change_blocks([first_member.index], other_indices, 1)
            mesh.relay.change_blocks(other_indices, [first_member.index], 1)
        time.sleep(40)
        statuses = [target.send_chat("unknown")["status"] for _ in range(REQUEST_COUNT)]
        return 503 in statuses, f"requests for an unknown name got {statuses}"


run_script(run_scenario)
