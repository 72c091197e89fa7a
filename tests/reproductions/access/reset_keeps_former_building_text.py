"""After a move to another building, `kvmesh reset` leaves the former resident's text on the card and in the model list."""

from privacy_harness import Building, InvalidRun, create_text, run_scenario, wait_until

SECRET = "Flat 12B: the spare key is under the blue pot. "


def check_reset(building, is_control):
    _, _, box = building.start_mesh([{}] * 3)
    text = SECRET + create_text("notes", 300)
    (box.directory / "notes.txt").write_text(text)
    box.run_command("template", "share" if is_control else "name", "notes.txt", "--yes")
    (box.directory / "notes.txt").unlink()
    box.stop_process()
    other_building = Building()
    try:
        office, *_ = other_building.start_mesh([{}] * 3)
        invitation_path = other_building.directory / "second-invitation"
        other_building.run_operator_command("invite", invitation_path, f"--join-address={office.mesh_address}")
        box.run_command("join", invitation_path, "--replace", "--label", "moved")
        box.start_process()
        wait_until(lambda: len(office.get_json("members")) == 4, "the box has joined the other building")
        box.stop_process()
        print(box.run_command("reset", "--yes", "--json").stdout.strip())
        box.start_process()
        if any(":" in model["id"] for model in office.send_request("/v1/models")[1]["data"]):
            raise InvalidRun("the other building lists the name, so the text is not private there")
        paths = [
            str(path.relative_to(box.data_directory))[:28]
            for path in box.data_directory.rglob("*")
            if path.is_file() and SECRET.encode() in path.read_bytes()
        ]
        names = [model["id"] for model in box.send_request("/v1/models")[1]["data"]]
        readable_names = [
            name for name in names if SECRET in box.send_request("/api/show", {"model": name})[1]["system"]
        ]
        print("files with the text:", paths)
        if readable_names:
            return f"after the reset, any client reads the text of the former building as {readable_names}; it is in {paths}"
    finally:
        other_building.release_resources()


run_scenario(check_reset)
