"""O13, O16: a named template must survive the replacement of the operator's key (guide section 13).

With --control, the boxes restart without the new invitation.
"""

from operator_harness import Computer, poll_until, run_scenario, wait_for_members, wait_until


def check_name(building, is_control):
    office, flat, _ = boxes = building.start_mesh(3)
    name = flat.name_text("recipes", "Suggest vegetarian recipes.")["name"]
    wait_until(lambda: all(name in box.list_models() for box in boxes), "every box lists the name")
    computer = Computer(building, "new-key")
    computer.run_command(None, "init")
    invitation_path = building.create_invitation("invitation-2", [office], computer)
    for box in boxes:
        if not is_control:
            (box.data_directory / "invitation").write_bytes(invitation_path.read_bytes())
        box.restart_process()
    wait_for_members(boxes, 3)
    if not poll_until(lambda: name in flat.list_models(), 20):
        flat.run_command("template", "show", name, check=False)
        return f"its author's box answers {name} with status {flat.send_chat(name)[0]}"


run_scenario(check_name)
