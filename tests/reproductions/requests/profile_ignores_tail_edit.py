"""After an edit of a template's last words, no box prepares its client profile again, and `client list` reports it as prepared."""

import time

from client_harness import SMALL_MODEL, InvalidRun, create_tool, run_scenario, wait_until

IDLE_TIME_S = 45
# The request's own text has about 45 tokens, and the profile about 400.
MAX_COMPUTED_TOKENS = 120
SETTINGS = {"model.path": SMALL_MODEL, "model.thread_count": 1}
TEMPLATE_TEXT = (
    "You are the assistant of {street} Street 5. Bicycles belong in the cellar, and the laundry room "
    "is on the ground floor. Paper is collected on Monday, and glass on Friday. Quiet hours begin at {hour}."
)
TOOLS = [
    create_tool(
        f"home__Action{index}",
        f"Performs action {index}. " + "It changes one device of the flat. " * 5,
        {"label": {"type": "string"}},
    )
    for index in range(4)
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
    _, flat_box, _ = building.start_mesh([SETTINGS] * 3)
    building.publish_template("house", TEMPLATE_TEXT.format(street="Linden", hour="ten"))
    building.publish_profile("voice", [create_request("Hall lamp"), create_request("Loft fan")])
    wait_until(lambda: is_prepared(flat_box), "the profile is prepared", 180, 1)
    street, hour = ("Maple", "ten") if is_control else ("Linden", "nine")
    print(building.publish_template("house", TEMPLATE_TEXT.format(street=street, hour=hour)).stderr)
    time.sleep(IDLE_TIME_S)
    wait_until(lambda: is_prepared(flat_box), "`client list` reports the profile as prepared", 180, 1)
    saved_count, total_count = get_prepared_counts(flat_box)
    status, body = flat_box.send_chat(create_request("Porch lamp"))
    details = body.get("kvmesh", {})
    if (status, details.get("template_version"), details.get("client_profile")) != (200, 2, "voice"):
        raise InvalidRun(f"status {status}: {body}")
    print(details)
    if details["computed_tokens"] > MAX_COMPUTED_TOKENS:
        return (
            f"{IDLE_TIME_S} idle seconds after the edit, `client list` reports {saved_count} of {total_count} tokens "
            f"as prepared, but the first command computes {details['computed_tokens']} of {body['usage']['prompt_tokens']}"
        )
    return None


run_scenario(check_preparation)
