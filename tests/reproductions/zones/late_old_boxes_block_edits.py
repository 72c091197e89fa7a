"""A new zone whose gateways are upgraded, and whose other boxes run 0.8.0, must confirm its closure."""

import shutil

from release_harness import use_old_release
from site_harness import run_scenario, wait_for_members, wait_for_text


def check_closure(site, is_control):
    office, *_ = site.start_mesh(3)
    site.laptop.publish_text(office, "pool", "first")
    east_boxes = site.create_zone(office, "east", 5)
    gateways, flats = east_boxes[:2], east_boxes[2:]
    for box in gateways:
        box.start_process()
    wait_for_members(gateways, 2)
    wait_for_text(gateways, "pool", "first")
    if not is_control:
        site.laptop.publish_text(office, "pool", "second")
    with use_old_release():
        for box in flats:
            shutil.rmtree(box.data_directory)
            box.join_mesh(site.directory / "east")
            box.start_process()
    wait_for_members(east_boxes, 5)
    result = site.laptop.run_command(office, "invite", "--close", site.directory / "east", "--yes", check=False)
    return result.returncode and f"the closure exited with {result.returncode} although all boxes were running"


if __name__ == "__main__":
    run_scenario(check_closure)
