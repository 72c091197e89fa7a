"""LG4, LG2: a confirmed publication of the current text outranks an earlier, unconfirmed edit.

Six boxes have "house". One computer publishes a mistaken text through a box that is cut off, which exits
with 3. To override that, a computer with a restored key publishes a text through the office box.
Trigger: that is the text in effect. Control: it has one more word.
"""

from operator_harness import InvalidRun, poll_until, run_scenario, wait_for_text

CORRECT_TEXT, MISTAKEN_TEXT = "The fire exit is in the west wing.", "The fire exit is in the east wing."


def check_repeated_text(building, is_control):
    boxes, laptop = building.start_mesh(6), building.laptop
    office, isolated_box = boxes[0], boxes[5]
    laptop.publish_text(office, "house", CORRECT_TEXT, is_quiet=True)
    wait_for_text(boxes, "house", CORRECT_TEXT)
    building.set_partition([isolated_box])
    result = laptop.publish_text(isolated_box, "house", MISTAKEN_TEXT, "--without-quorum", check=False, is_quiet=True)
    if result.returncode != 3:
        raise InvalidRun(f"expected the exit status 3, got {result.returncode}: {result.stderr}")
    expected_text = CORRECT_TEXT + " Thanks." * is_control
    building.restore_computer("new-laptop").publish_text(office, "house", expected_text)
    building.set_partition([])
    poll_until(lambda: all(box.get_text("house") == MISTAKEN_TEXT for box in boxes), 60)
    office.run_command("template", "show", "house")
    [template] = office.get_json("template", "list")
    details = office.send_chat("house")[1]["kvmesh"]
    if office.get_text("house") != expected_text:
        return (
            f"the earlier, unconfirmed text is in effect, with has_conflict {template['has_conflict']} "
            f"and is_template_current {details['is_template_current']}"
        )
    return None


run_scenario(check_repeated_text)
