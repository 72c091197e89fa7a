"""Request content in the shapes that Home Assistant and Open WebUI send."""

from typing import Any

SYSTEM_PROMPT = "You are a voice assistant. These devices exist:\n" + "".join(
    f"- names: Lamp {index}\n  domain: light\n  areas: Room {index}\n" for index in range(15)
)
TOOLS: Any = [
    {
        "type": "function",
        "function": {
            "name": "HassTurnOn",
            "description": "Turns on a device",
            "parameters": {
                "type": "object",
                "properties": {"name": {"type": "string", "enum": ["Lamp 1", "Lamp 2"]}},
                "required": ["name"],
            },
        },
    }
]
TOOL_CALL_OUTPUT = '<tool_call>\n{"name": "HassTurnOn", "arguments": {"name": "Lamp 1"}}\n</tool_call>'
TOOL_CALL_ARGUMENTS = {"name": "Lamp 1"}
SCHEMA: Any = {
    "type": "object",
    "properties": {"is_dark": {"type": "boolean"}, "room": {"type": "string", "enum": ["kitchen", "hall"]}},
    "required": ["is_dark", "room"],
    "additionalProperties": False,
}
UNICODE_TEXT = "Grüße 語 🙂 a\u2028b\u0085c\u2029d\ne"


def create_messages(question: str) -> Any:
    return [{"role": "system", "content": SYSTEM_PROMPT}, {"role": "user", "content": question}]


def assert_matches_schema(answer: dict[str, Any]) -> None:
    assert answer.keys() == {"is_dark", "room"}
    assert isinstance(answer["is_dark"], bool)
    assert answer["room"] in ("kitchen", "hall")
