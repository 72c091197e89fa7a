"""A box must not report a template as current if it lacks an edit that was confirmed before its start."""

from site_harness import InvalidRun, poll_until, run_scenario, wait_for_text

OLD_TEXT, NEW_TEXT = "The pool is open.", "The pool is closed."


def check_link(site, is_control):
    office, *_ = site.start_mesh(3)
    site.laptop.publish_text(office, "pool", OLD_TEXT)
    east_boxes = site.start_zone(office, "east", 4, closes_invitation=False)
    wait_for_text(east_boxes, "pool", OLD_TEXT)
    site.set_partitions(east_boxes)
    # An edit is confirmed without a zone only while that is removed.
    site.laptop.run_command(office, "zone", "remove", "east", "--yes")
    site.laptop.publish_text(office, "pool", NEW_TEXT, "--json")
    site.laptop.run_command(office, "zone", "create", "east")
    expected_answer = office.get_answer("pool")
    # The first computer has the edit in its replica, and supplies it.
    computer = site.laptop if is_control else site.restore_computer("second")
    computer.run_command(east_boxes[0], "invite", "--close", site.directory / "east", "--yes", check=False)
    flat = east_boxes[-1]
    flat.restart_process()
    poll_until(lambda: flat.get_answer("pool")[3], 20)
    actual_answer = flat.get_answer("pool")
    print(f"main: {expected_answer}\neast: {actual_answer}")
    if expected_answer[0] != 200:
        raise InvalidRun("the office box does not answer")
    if actual_answer[3] and actual_answer[1] != expected_answer[1]:
        return f"{flat.name} answers with version {actual_answer[2]} as current after version 2 was confirmed"
    return None


if __name__ == "__main__":
    run_scenario(check_link)
