"""A revocation in a mesh with boxes of 0.8.0 must not warn of boxes of 0.7.0."""

from release_harness import use_old_release
from site_harness import run_scenario, wait_for_text


def check_warning(site, is_control):
    office, old_box, _, leaving_box = boxes = site.start_mesh(4)
    if not is_control:
        with use_old_release():
            old_box.restart_process()
    site.laptop.publish_text(office, "pool", "first")
    wait_for_text(boxes, "pool", "first")
    result = site.laptop.run_command(office, "revoke", leaving_box.id, "--yes")
    return "0.7.0" in result.stderr and "the command warns of 0.7.0, which no box has run"


if __name__ == "__main__":
    run_scenario(check_warning)
