"""A confirmed name must outlast the revocation of its author.

The office box reaches one box, over a lossy link, and loses its power as soon as that box has the revocation. A second
computer repeats `revoke`. A round in which the list of kept names has left the office box too is repeated with another
author. In the control, the office box dies five seconds later.
"""

import time

from mesh_harness import Mesh, run_script, wait_until

TEXT = "You suggest vegetarian recipes."


def count_members(node):
    return node.get_json("/status")["membership"]["member_count"]


def lacks_list(node, name):
    """Without the list of kept names, a box serves name as not current, or not at all."""
    status, _, is_current, _ = node.request_template(name, {})
    return status != 200 or not is_current


def run_scenario(options):
    with Mesh(18) as mesh:
        office_box, neighbor, readers, authors = mesh.nodes[0], mesh.nodes[1], mesh.nodes[1:6], mesh.nodes[6:]
        names = {node: mesh.name_template(node, f"recipes{node.index}", TEXT) for node in authors}
        wait_until(lambda: all({*names.values()} <= {*node.list_models()} for node in readers), "the names have spread")
        key_name, distant_indices = mesh.copy_operator_key("second-computer"), range(2, len(mesh.nodes))
        for round_index, author in enumerate(authors):
            member_count = count_members(neighbor)
            mesh.relay.change_blocks([office_box.index], distant_indices, 1)
            mesh.relay.node_losses[office_box.index] = options.loss
            command = mesh.start_change(office_box, "revoke", author.id)
            wait_until(lambda: count_members(neighbor) < member_count, "the neighbor has the revocation", 90, 0.002)
            mesh.relay.node_losses[office_box.index] = 0
            time.sleep(5 if options.control else 0)
            with mesh.relay.partition_nodes([office_box.index]):
                time.sleep(3)
                if options.control or all(lacks_list(node, names[author]) for node in readers):
                    office_box.stop_process()
                    break
            mesh.relay.change_blocks([office_box.index], distant_indices, -1)
            command.communicate()
        else:
            return False, f"the list arrived with the revocation in all {len(authors)} rounds"
        print(f"round {round_index + 1}: the first command ends with {command.communicate()[1][-250:]!r}")
        result = mesh.run_change(neighbor, "revoke", author.id, key_name=key_name)
        print(f"the repetition exits with {result['status']}: {result['output']}; stderr: {result['stderr']!r}")
        mesh.require_success(result)
        mesh.require_success(
            mesh.run_change(neighbor, "template", "publish", mesh.write_text("Hello."), key_name=key_name)
        )
        time.sleep(65)
        statuses = [node.send_chat(names[author])["status"] for node in readers]
        is_lost = any(lacks_list(node, names[author]) for node in readers)
        return (
            is_lost,
            f"65 s after the confirmed repetition, the author's name gets {statuses}; without a list: {is_lost}",
        )


run_script(run_scenario, loss=0.3)
