"""O1, operator-guide.md#problems: "In a mesh of two or three, revoke a box that is gone for good."

Two of three boxes are gone, and the operator revokes each by its label. With --control, only one is gone.
"""

from operator_harness import run_scenario


def check_revocation(building, is_control):
    office, *flats = building.start_mesh(3)
    stopped_boxes = flats[:1] if is_control else flats
    for box in stopped_boxes:
        box.stop_process()
    for box in stopped_boxes:
        building.laptop.run_command(office, "revoke", box.name, "--yes", check=False)
    if labels := [box.name for box in stopped_boxes if box.id in office.get_members()]:
        return f"{labels} cannot be revoked by label, so no change finds a quorum"
    building.laptop.publish_text(office, "house", "Be brief.")


run_scenario(check_revocation)
