"""A format must not turn "20%" into 20 if the description asks for a fraction and only mentions `%`.

With --control, the description has no `%`.
"""

import json

from model_harness import GRANITE_PATH, Box, run_check


def check_discount(_, is_control):
    description = "As a decimal, e.g. 0.15" + ("" if is_control else " for 15%")
    schema = {
        "type": "object",
        "properties": {"discount": {"type": "number", "description": description}},
        "required": ["discount"],
    }
    with Box(GRANITE_PATH) as box:
        status, response = box.send_chat(
            'Copy this JSON: {"discount": "20%"}', format=schema, options={"temperature": 0}
        )
    if status == 400 and "20%" in response["error"]:
        return None
    discount = json.loads(response["message"]["content"])["discount"]
    return None if discount == 0.2 else f'"20%" arrived as {discount} for the description {description!r}'


run_check(check_discount)
