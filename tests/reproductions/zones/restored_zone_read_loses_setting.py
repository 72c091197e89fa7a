"""A command that reads the quorum must see a confirmed setting, also through a zone whose invitation is still open."""

import http.client

from site_harness import InvalidRun, poll_until, run_scenario, wait_for_text, wait_until

BUDGET_BYTES = 2_000_000_000


def check_setting(site, is_control):
    office, _, flat = site.start_mesh(3)
    laptop = site.laptop
    laptop.publish_text(office, "pool", "The pool is open.")
    east_boxes = site.start_zone(office, "east", 3, closes_invitation=False)
    wait_for_text(east_boxes, "pool", "The pool is open.")
    site.set_partitions(east_boxes)

    def roll_out_setting(computer, box, assignment):
        return computer.run_command(box, "rollout", "config", assignment, "--yes", "--wave-time", 0, check=False)

    def get_budget_bytes():
        try:
            return flat.send_request("/status")[1]["report"]["cache_budget_bytes"]
        except (OSError, http.client.HTTPException):
            return None

    # A rollout is confirmed without a zone only while that is removed.
    laptop.run_command(office, "zone", "remove", "east", "--yes")
    if roll_out_setting(laptop, office, f"cache.budget_bytes={BUDGET_BYTES}").returncode:
        raise InvalidRun("the first rollout was not confirmed")
    wait_until(lambda: get_budget_bytes() == BUDGET_BYTES, f"{flat.name} has the confirmed budget")
    wait_until(
        lambda: not laptop.run_command(office, "zone", "create", "east", check=False).returncode,
        "the zone is restored",
        150,
    )
    result = roll_out_setting(
        site.restore_computer("second"), office if is_control else east_boxes[0], "mesh.neighbor_count=20"
    )
    if result.returncode not in (0, 1, 3):
        raise InvalidRun(f"rollout config exited with {result.returncode}")
    site.set_partitions()
    is_lost = poll_until(lambda: get_budget_bytes() not in (None, BUDGET_BYTES), 90, 1)
    laptop.run_command(office, "rollout", "status", check=False)
    if is_lost:
        return f"{flat.name} has returned to cache.budget_bytes={get_budget_bytes()}, which no command has changed"
    return None


if __name__ == "__main__":
    run_scenario(check_setting)
