"""LG24, LG4: names that a confirmed `revoke --remove-names` has ended stay ended.

Six boxes run, and one has named a text. The office box is cut off. A computer with a restored key
runs `revoke ID --remove-names` through another box, which is confirmed. The office box reconnects.
Trigger: the first computer had run `revoke ID` through the isolated office box, with exit status 3.
"""

from operator_harness import InvalidRun, poll_until, run_scenario, wait_until


def check_name_removal(building, is_control):
    office, *flats, author = building.start_mesh(6)
    name = author.name_text("soup", "A text that the operator removes.")["name"]
    wait_until(lambda: all(name in box.list_models() for box in (office, *flats)), "every box lists the name")
    building.set_partition([office])
    if not is_control:
        result = building.laptop.run_command(office, "revoke", author.id, "--yes", check=False, is_quiet=True)
        if result.returncode != 3:
            raise InvalidRun(f"expected the exit status 3, got {result.returncode}")
    building.restore_computer("new-laptop").run_command(flats[0], "revoke", author.id, "--remove-names", "--yes")
    wait_until(lambda: all(box.send_chat(name)[0] == 404 for box in flats), "the name has ended")
    building.set_partition([])
    poll_until(lambda: all(name in box.list_models() for box in flats), 70)
    flats[0].run_command("template", "list")
    statuses = {box.name: box.send_chat(name)[0] for box in (office, *flats)}
    return f"the removed name is answered again: {statuses}" if 200 in statuses.values() else None


run_scenario(check_name_removal)
