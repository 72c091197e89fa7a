"""An invitation that `kvmesh join` reports as deleted must stay deleted.

The invitation is on a USB stick, which is unplugged right after the command. The control syncs the stick first.
"""

import shutil
import subprocess

import power_harness
from mesh_harness import run_script, wait_until
from power_harness import Mesh, Node


class ImageNode(Node):
    has_image = True


def run_scenario(options):
    with Mesh(3) as mesh:
        invitation = mesh.create_invitation("second-invitation")
        box, other_box = Node(mesh, 3, {}), Node(mesh, 4, {})
        stick = ImageNode(mesh, 5, {})
        mesh.nodes += [box, other_box, stick]
        path = shutil.copy(invitation, stick.mount_path)
        subprocess.run(["sync", "-f", stick.mount_path], check=True)
        mesh.require_success(box.run_local_command("join", path, "--label", "flat3"))
        if (stick.mount_path / invitation.name).exists():
            raise ValueError("join did not delete the invitation")
        if options.control:
            subprocess.run(["sync", "-f", stick.mount_path], check=True)
        stick.drop_unsynced_writes()
        if not (stick.mount_path / invitation.name).exists():
            return False, "the invitation stayed deleted"
        mesh.enrol_node(other_box, path)
        wait_until(
            lambda: mesh.nodes[0].get_json("/status")["membership"]["member_count"] == 4, "the other box is listed"
        )
        return True, "the deleted invitation is on the stick again, and has enrolled another box"


power_harness.enter_mount_namespace()
run_script(run_scenario)
