"""A gateway of 0.8.0 must not keep a command from being confirmed through the zone's other gateway."""

from release_harness import use_old_release
from site_harness import run_scenario, wait_for_text

EDIT_COUNT = 8


def check_edits(site, is_control):
    main_boxes = site.start_mesh(4)
    east_boxes = site.start_zone(main_boxes[0], "east", 4)
    site.laptop.publish_text(main_boxes[2], "pool", "first")
    failure_count = 0
    for gateway in (*east_boxes[:2], *main_boxes[:2]):
        if not is_control:
            with use_old_release():
                gateway.restart_process()
        for index in range(EDIT_COUNT):
            text = f"{gateway.name} {index}"
            result = site.laptop.publish_text(main_boxes[2], "pool", text, check=False)
            failure_count += result.returncode != 0
        wait_for_text(main_boxes + east_boxes, "pool", text)
        gateway.restart_process()
    return failure_count and f"{failure_count} of {4 * EDIT_COUNT} edits failed although all boxes were running"


if __name__ == "__main__":
    run_scenario(check_edits)
