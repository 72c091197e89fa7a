"""After a signer's revocation, a box whose first command fetched the template has an unusable client profile, and reports it as prepared."""

import time

from client_harness import InvalidRun, create_tool, run_scenario, wait_until

IDLE_TIME_S = 60
MAX_COMPUTED_TOKENS = 100
SETTINGS = {"lab.stand_in.prefill_tokens_per_s": 100}
TEMPLATE_TEXT = "".join(f"Rule {index}: keep the hall clear, and close the door.\n" for index in range(80))
TOOLS = [
    create_tool(
        f"home__Action{index}",
        f"Performs action {index}. " + "It changes one device of the flat. " * 12,
        {"label": {"type": "string"}},
    )
    for index in range(6)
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
    office_box, *_, flat_box = building.start_mesh([SETTINGS] * 7)
    flat_box.stop_process()
    building.publish_template("house", TEMPLATE_TEXT)
    building.publish_profile("voice", [create_request("Hall lamp"), create_request("Loft fan")])
    time.sleep(45)
    flat_box.start_process()
    time.sleep(1)
    status, body = flat_box.send_chat(create_request("Porch lamp"))
    print(body.get("kvmesh"))
    if status != 200 or not body["kvmesh"]["fetched_tokens"]:
        raise InvalidRun(f"the box fetched nothing: {body}")
    wait_until(lambda: is_prepared(flat_box), "the profile is prepared", 180, 1)
    if not is_control:
        print(building.run_operator_command("revoke", office_box.name, "--yes", "--url", building.boxes[1].url).stdout)
    time.sleep(IDLE_TIME_S)
    saved_count, total_count = get_prepared_counts(flat_box)
    status, body = flat_box.send_chat(create_request("Porch lamp"))
    details = body.get("kvmesh", {})
    if (status, details.get("client_profile")) != (200, "voice"):
        raise InvalidRun(f"status {status}: {body}")
    print(details)
    if details["computed_tokens"] > MAX_COMPUTED_TOKENS:
        return (
            f"{IDLE_TIME_S} idle seconds after the revocation, `client list` reports {saved_count} of {total_count} tokens "
            f"as prepared, but the next command computes {details['computed_tokens']} of {body['usage']['prompt_tokens']}"
        )
    return None


run_scenario(check_preparation)
