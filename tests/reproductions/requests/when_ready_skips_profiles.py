"""`template publish --when-ready` activates an edit before slower boxes have prepared the client profile."""

from client_harness import create_tool, run_scenario, wait_until

RATE_KEY = "lab.stand_in.prefill_tokens_per_s"
OFFICE_RATE, FLAT_RATE = 800, 200
HOUSE_TEXT = "".join(f"Rule {index}: keep the stairwell of floor {index} clear.\n" for index in range(12))
TOOLS = [
    create_tool(
        f"kind{index // 2}__Action{index}",
        f"Performs action {index}. " + "It changes one device of the flat. " * 12,
        {"label": {"type": "string"}},
    )
    for index in range(12)
]
MIN_PREPARED_SHARE = 0.9


def create_request(device, tools=TOOLS):
    system_text = f"You control a flat by voice.\n\nDevices:\n- {device}\n\nAlways use a tool."
    return {
        "model": "house",
        "tools": tools,
        "max_tokens": 1,
        "messages": [{"role": "system", "content": system_text}, {"role": "user", "content": "Lights on."}],
    }


def is_prepared(box):
    return any(0 < profile["token_count"] == profile["saved_token_count"] for profile in box.get_json("client", "list"))


def check_activation(building, is_control):
    office_rate = FLAT_RATE if is_control else OFFICE_RATE
    boxes = building.start_mesh(
        [{RATE_KEY: rate, "model.context_tokens": 2048} for rate in [office_rate] + [FLAT_RATE] * 3]
    )
    building.publish_template("house", HOUSE_TEXT)
    building.publish_profile(
        "voice", [create_request("Hall lamp"), create_request("Loft fan"), create_request("Desk lamp", TOOLS[:2])]
    )
    wait_until(lambda: all(map(is_prepared, boxes)), "all boxes have prepared the profile", 180, 1)
    print(building.publish_template("house", "The lift is closed.\n" + HOUSE_TEXT, "--when-ready").stderr)
    profile = boxes[1].get_json("client", "list")[0]
    print(boxes[1].run_command("client", "list").stdout)
    if profile["saved_token_count"] < MIN_PREPARED_SHARE * profile["token_count"]:
        return (
            f"after --when-ready, an idle box has prepared {profile['saved_token_count']} of "
            f"{profile['token_count']} tokens"
        )
    return None


run_scenario(check_activation)
