"""A format must not convert "Mohm" to the constant "mohm". With --control, the unit is "MWh"."""

import json

from model_harness import GRANITE_PATH, Box, run_check


def check_unit(_, is_control):
    unit = "Wh" if is_control else "ohm"
    schema = {"type": "object", "properties": {"unit": {"enum": [f"m{unit}", f"k{unit}"]}}, "required": ["unit"]}
    with Box(GRANITE_PATH) as box:
        prompt = f'Copy this JSON: {{"unit": "M{unit}"}}'
        status, response = box.send_chat(prompt, format=schema, options={"temperature": 0})
    if status == 400 and f"M{unit}" in response["error"]:
        return None
    return f'"M{unit}" arrived as {json.loads(response["message"]["content"])["unit"]!r}'


run_check(check_unit)
