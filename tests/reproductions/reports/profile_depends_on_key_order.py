"""Recordings that a JSON formatter saved with sorted keys must give a profile that matches the client, or a message about key order."""

import json
import re

from operator_harness import poll_until, run_scenario


def create_request(device_names):
    properties = {"name": {"type": "string", "description": "The device's name"}, "area": {"type": "string"}}
    tools = [
        {
            "type": "function",
            "function": {
                "name": name,
                "description": f"Runs the action {name} on one device of the home.",
                "parameters": {"type": "object", "properties": properties},
            },
        }
        for name in ("switch_on", "switch_off", "read_state")
    ]
    return {
        "model": "house",
        "max_tokens": 4,
        "tools": tools,
        "messages": [
            {"role": "system", "content": "\n".join(device_names)},
            {"role": "user", "content": "Switch it on."},
        ],
    }


def check_profile(building, is_control):
    boxes, laptop = building.start_mesh(3), building.laptop
    laptop.publish_text(boxes[0], "house", "You assist the residents of a building. Be brief.")
    (laptop.directory / "homes").mkdir()
    for index, device_names in enumerate([["Desk lamp", "Kettle"], ["Porch light", "Fan", "Radio"]]):
        text = json.dumps(create_request(device_names), indent=2, sort_keys=not is_control)
        (laptop.directory / "homes" / f"{index}.json").write_text(text)
    result = laptop.run_command(boxes[0], "client", "publish", "voice", "homes", "--yes", check=is_control)
    if re.search(r"order of .{0,20}keys|key order|sorted keys", result.stdout + result.stderr):
        return None

    def get_profile_name():
        response = boxes[1].send_request("/v1/chat/completions", create_request(["Heater", "Hall light"]))[1]
        return response.get("kvmesh", {}).get("client_profile")

    if poll_until(lambda: get_profile_name() == "voice", 30, 1):
        return None
    return f"`client publish` exits with {result.returncode}, but the client's request gets client_profile={get_profile_name()!r}"


run_scenario(check_profile)
