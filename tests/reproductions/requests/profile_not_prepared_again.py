"""After a short period in which the card refuses writes, an idle box never prepares a client profile."""

import time

from client_harness import InvalidRun, create_tool, run_scenario, wait_until

IDLE_TIMEOUT_S = 90
TOOLS = [
    create_tool(
        f"home__Action{index}",
        f"Performs action {index}. " + "It changes one device of the flat. " * 12,
        {"label": {"type": "string"}},
    )
    for index in range(12)
]


def create_request(device):
    system_text = f"You control a flat by voice.\n\nDevices:\n- {device}\n\nAlways use a tool."
    return {
        "model": "house",
        "tools": TOOLS,
        "max_tokens": 1,
        "messages": [{"role": "system", "content": system_text}, {"role": "user", "content": "Lights on."}],
    }


def get_prepared_counts(box):
    profiles = box.get_json("client", "list")
    return (profiles[0]["saved_token_count"], profiles[0]["token_count"]) if profiles else (0, 0)


def is_prepared(box):
    saved_count, total_count = get_prepared_counts(box)
    return saved_count == total_count > 0


def check_preparation(building, is_control):
    office_box, flat_box, _ = building.start_mesh([{}, {}, {}])
    building.publish_template("house", "Quiet hours begin at ten.")
    time.sleep(5)
    block_directory, moved_directory = flat_box.data_directory / "blocks", flat_box.directory / "blocks"
    if not is_control:
        # A file in place of the directory fails each write, also for root.
        block_directory.rename(moved_directory)
        block_directory.touch()
    building.publish_profile("voice", [create_request("Hall lamp"), create_request("Loft fan")])
    wait_until(lambda: is_prepared(office_box), "the office box has prepared the profile")
    time.sleep(5)
    if not is_control:
        block_directory.unlink()
        moved_directory.rename(block_directory)
    try:
        wait_until(lambda: is_prepared(flat_box), "the profile is prepared", IDLE_TIMEOUT_S, 1)
        return None
    except InvalidRun:
        saved_count, total_count = get_prepared_counts(flat_box)
    computed_counts = [
        box.send_chat(create_request("Porch lamp"))[1]["kvmesh"]["computed_tokens"] for box in (flat_box, office_box)
    ]
    return (
        f"{IDLE_TIMEOUT_S} idle seconds after the fault, {saved_count} of {total_count} tokens are prepared; "
        f"the first command computes {computed_counts[0]} tokens, and {computed_counts[1]} on the other box"
    )


run_scenario(check_preparation)
