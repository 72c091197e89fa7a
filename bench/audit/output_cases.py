"""Generates requests for calls and JSON answers, many of whose values violate their schema on purpose."""

import random
from dataclasses import dataclass
from typing import Any

MODES = ["auto", "auto", "strict", "required", "format", "format"]
ROOMS = {"type": "string", "enum": ["kitchen", "living room", "Küche", "bedroom"]}
DATE = {"type": "string", "format": "date"}
# Each key has its schemas, and phrases with the values that mean the same.
FIELDS: dict[str, tuple[list[Any], dict[str, list[Any]]]] = {
    "celsius": (
        [{"type": "number", "minimum": 16, "maximum": 30}, {"type": "integer"}, {"type": "number", "multipleOf": 0.5}],
        {"21": [21], "18": [18], "21.5": [21.5], "5": [5], "35": [35], "-4": [-4], "19.25": [19.25]},
    ),
    "euros": (
        [{"type": "integer", "minimum": 1, "maximum": 1000}, {"type": "number"}],
        {"40": [40], "250": [250], "1500": [1500], "1,500": [1500], "9.99": [9.99]},
    ),
    "gain": (
        [{"type": "number", "minimum": 0, "maximum": 1}, {"oneOf": [{"const": 0.5}, {"minimum": 0, "maximum": 0.1}]}],
        {"1.5e-3": [0.0015], "0.5": [0.5], "0.05": [0.05], "0.75": [0.75]},
    ),
    "speed": ([{"type": "integer", "enum": [1, 2, 3]}], {"1": [1], "2": [2], "3": [3], "12": [12]}),
    "minutes": (
        [{"type": "integer"}, {"anyOf": [{"type": "integer", "maximum": 60}, {"type": "null"}]}],
        {"10": [10], "45": [45], "90": [90]},
    ),
    "phone": (
        [{"type": "string", "pattern": "^[0-9]+$"}, {"type": "string"}],
        {"0171 555 0123": ["0171 555 0123", "01715550123"], "5550123": ["5550123"]},
    ),
    "code": (
        [{"type": "string", "minLength": 4, "maxLength": 6}, {"type": "string", "pattern": "^[A-Z]{2}[0-9]+$"}],
        {text: [text] for text in ["AB123", "XY9876", "K7", "AB12345678"]},
    ),
    "note": (
        [{"type": "string", "maxLength": 20}, {"type": "string"}],
        {f"'{text}'": [text] for text in ["Back at six", 'Say "hi" to Zoë', "Do not open the door before noon"]},
    ),
    "time": ([{"type": "string", "format": "time"}], {"07:30": ["07:30", "07:30:00"], "18:05:00": ["18:05:00"]}),
    "start": (
        [{"type": "string", "format": "date-time"}],
        {text: [text] for text in ["2027-05-03T20:30:00", "2027-05-03T20:30:00+02:00"]},
    ),
    "due": (
        [DATE, DATE | {"nullable": True}, {"anyOf": [DATE, {"type": "null"}]}],
        {"2027-03-01": ["2027-03-01"], "2027-02-29": ["2027-02-29"], "null": [None]},
    ),
    "room": ([ROOMS, {"type": "string"}], {text: [text] for text in ["kitchen", "living room", "Küche", "garage"]}),
    "locked": ([{"type": "boolean"}], {"true": [True], "false": [False]}),
    "groceries": (
        [{"type": "array", "items": {"type": "string"}} | bounds for bounds in [{}, {"maxItems": 2}, {"minItems": 2}]],
        {"milk": [["milk"]], "milk and eggs": [["milk", "eggs"]], "tea, rice and salt": [["tea", "rice", "salt"]]},
    ),
    "data": (
        [{"type": "object", "properties": {}}, {"type": "object", "additionalProperties": {"type": "integer"}}],
        {"an object with brightness 120 and hue 30": [{"brightness": 120, "hue": 30}]},
    ),
}


@dataclass
class OutputCase:
    seed: int
    mode: str
    is_ollama: bool
    is_streamed: bool
    messages: list[dict[str, str]]
    schema: dict[str, Any]
    # The tool that the prompt asks for, which may differ from the offered one.
    expected_name: str
    offered_name: str
    expected_values: dict[str, list[Any]]

    def list_tools(self) -> list[Any]:
        function: Any = {"name": self.offered_name, "description": "Applies the values", "parameters": self.schema}
        if self.mode == "strict":
            function["strict"] = True
        return [] if self.mode == "format" else [{"type": "function", "function": function}]


def create_case(seed: int) -> OutputCase:
    rng = random.Random(seed)
    mode = MODES[seed % len(MODES)]
    keys = rng.sample(list(FIELDS), rng.randint(1, 3))
    phrases = {key: rng.choice(list(FIELDS[key][1])) for key in keys}
    # The schema has another order than the prompt, and may have an unused key or lack a used one.
    schema_keys = list(dict.fromkeys(keys + rng.sample(list(FIELDS), rng.randint(0, 1))))
    if len(keys) > 1 and rng.random() < 0.1:
        schema_keys.remove(keys[-1])
    rng.shuffle(schema_keys)
    schema: dict[str, Any] = {
        "type": "object",
        "properties": {key: rng.choice(FIELDS[key][0]) for key in schema_keys},
        "required": [key for key in schema_keys if key in keys and rng.random() < 0.5],
    }
    if rng.random() < 0.3:
        schema["additionalProperties"] = False
    values = "; ".join(f"{key} is {phrase}" for key, phrase in phrases.items())
    expected_name = "turn_off" if mode != "format" and rng.random() < 0.1 else "turn_on"
    if mode == "format":
        system_text = "Reply with one JSON object, without Markdown."
        question = f"Return JSON with the keys {', '.join(keys)}: {values}."
    else:
        system_text = "Use turn_on to switch a device on, and turn_off to switch it off."
        question = f"Call {expected_name}: {values}."
    return OutputCase(
        seed=seed,
        mode=mode,
        is_ollama=rng.random() < 0.5,
        is_streamed=rng.random() < 0.5,
        messages=[{"role": "system", "content": system_text}, {"role": "user", "content": question}],
        schema=schema,
        expected_name=expected_name,
        offered_name="turn_on",
        expected_values={key: FIELDS[key][1][phrase] for key, phrase in phrases.items()},
    )
