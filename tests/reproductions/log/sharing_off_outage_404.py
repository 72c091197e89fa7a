"""A box that cannot check for newer templates must give an unknown name a 503, not a 404.

One box of five has sharing off, and is cut off for a few seconds. The operator confirms a new template meanwhile, and
a client requests it from that box. In the control, the box has sharing on. See sharing_off_confirmed_name_404.md.
"""

from mesh_harness import Mesh, run_script, wait_until


def run_scenario(options):
    with Mesh(5, lambda index: {"mesh.sharing": options.control or index != 4}) as mesh:
        box = mesh.nodes[4]
        mesh.publish_template(mesh.nodes[0], "house", "Quiet hours start at 22:00.")
        wait_until(lambda: box.send_chat("house")["status"] == 200, "the box has the first template")
        with mesh.relay.partition_nodes([box.index]):
            mesh.publish_template(mesh.nodes[0], "laundry", "The laundry room closes at 20:00.")
            status = box.send_chat("laundry")["status"]
        return status == 404, f"the request for the confirmed template got the status {status}"


run_script(run_scenario)
