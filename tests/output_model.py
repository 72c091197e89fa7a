"""Random schemas and outputs, and what the manual's section "Schemas" lets a client get for them."""

import json
import random
import re
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from typing import Any

PROMPT = "Ann has 12 lamps in the living room."
ROOMS = ["bedroom", "bedroom_2", "living_room"]
# Each scalar schema with its valid values, which a mask would substitute.
SCALARS: list[tuple[Any, list[Any]]] = [
    ({"type": "boolean"}, [True, False]),
    ({"type": "number"}, [-5, 1, 12]),
    ({"type": "integer", "minimum": 0, "maximum": 100}, [1, 12]),
    ({"type": "string"}, ["Ann", "Bob", "the shelf is 30"]),
    ({"type": "string", "enum": ROOMS}, ROOMS),
    ({"type": ["string", "null"], "enum": ["admin", "member", None]}, ["admin", None]),
    ({"type": ["integer", "null"]}, [7, None]),
    ({"anyOf": [{"type": "string", "enum": ["all"]}, {"type": "number"}]}, ["all", 3]),
]
STRINGS = ["No", "Yes.", "No, it is not safe.", "No idea", "off", "true", "0", "12", "+12", "-1.5", "1,250", "85%"]
STRINGS += ["12 kg", "None", "", "all", "All", "Living Room", "bedroom 2", "garage", "admin", "Zoë </tool_call>"]
LITERALS = ["null", "true", "false", "True", "0", "1", "12", "-4", "21.5", "1500", "+5"]
BROKEN_TEXTS = ["~18", ">90", ".5", "5 * 60", '"the shelf is 30", so do not buy it"', '"say "no""', "None", "'a'"]
NUMBER_PATTERN = re.compile(r"[+-]?(0|[1-9]\d*)(\.\d+)?")


class InvalidOutput(Exception):
    pass


@dataclass(eq=False)
class Choice:
    """Equals each value that the grammar may make the model choose."""

    is_allowed: Callable[[Any], bool]

    def __eq__(self, other: object) -> bool:
        return self.is_allowed(other)


@dataclass
class Node:
    """A value as the model writes it: a scalar's text, or the members of a container."""

    schema: Any
    # The values that fit the schema.
    substitutes: list[Any]
    text: str = ""
    members: list[tuple[str | None, "Node"]] | None = None

    def format_json(self) -> str:
        if self.members is None:
            return self.text
        parts = [(f'"{key}": ' if key else "") + node.format_json() for key, node in self.members]
        return "[" + ", ".join(parts) + "]" if "items" in self.schema else "{" + ", ".join(parts) + "}"

    def list_variants(self) -> Iterator["Node"]:
        """Yield what the model would write instead if one of its tokens were masked."""
        members = self.members or []
        for index, (key, node) in enumerate(members):
            for variant in node.list_variants():
                yield replace(self, members=[*members[:index], (key, variant), *members[index + 1 :]])
        if self.members is not None and "properties" in self.schema:
            declared = [(key, node) for key, node in members if key in self.schema["properties"]]
            absent = [
                (key, Node({}, [], json.dumps(value)))
                for key, value in self.substitutes[0].items()
                if key not in dict(members)
            ]
            # A model that is made to choose a key prefers an optional one.
            absent.sort(key=lambda member: member[0] in self.schema["required"])
            for index in range(len(absent) + 1):
                yield replace(self, members=declared + absent[index:])
        yield from (Node(self.schema, [], json.dumps(value)) for value in self.substitutes)


def create_scalar_text(rng: random.Random) -> str:
    strings = [json.dumps(text, ensure_ascii=False) for text in STRINGS]
    return rng.choice(rng.choices([strings, LITERALS, BROKEN_TEXTS], [6, 4, 1])[0])


def create_node(rng: random.Random, depth: int, is_root: bool = False) -> Node:
    kind = "object" if is_root else rng.choices(["scalar", "array", "object"], [5, depth, depth])[0]
    if kind == "scalar":
        schema, values = rng.choice(SCALARS)
        return Node(schema, values, json.dumps(rng.choice(values)) if rng.random() < 0.4 else create_scalar_text(rng))
    if kind == "array":
        item = create_node(rng, depth - 1)
        node = Node({"type": "array", "items": item.schema}, [[value] for value in item.substitutes])
        node.members = [(None, item)] * rng.randint(0, 2)
    else:
        children = {key: create_node(rng, depth - 1) for key in rng.sample(["a", "ab", "b", "c"], rng.randint(1, 3))}
        required_keys = [key for key in children if rng.random() < 0.5]
        properties = {key: child.schema for key, child in children.items()}
        substitute = {key: rng.choice(child.substitutes) for key, child in children.items()}
        node = Node({"type": "object", "properties": properties, "required": required_keys}, [substitute])
        node.members = [(key, child) for key, child in children.items() if rng.random() < 0.9]
        rng.shuffle(node.members)
        if rng.random() < 0.15:
            node.members.append(("x", Node({}, [], rng.choice(['"baker"', "[1]", '{"y": 2}']))))
    return node if is_root or rng.random() < 0.8 else replace(node, members=None, text=create_scalar_text(rng))


def has_evidence(value: Any) -> bool:
    """Whether a value whose opening was forced has only strings and numbers of the prompt."""
    match value:
        case dict() | list():
            return all(map(has_evidence, value.values() if isinstance(value, dict) else value))
        case bool() | None:
            return True
    return str(value).replace("_", " ") in PROMPT


def convert_string(schema: Any, types: set[str], constants: list[str] | None, text: str) -> Any:
    if "string" in types and constants is None:
        return text
    for constant in constants or []:
        if constant == text.lower().replace(" ", "_"):
            return constant
    number = text.removesuffix("%") if schema.get("maximum") == 100 else text
    if types & {"number", "integer"} and NUMBER_PATTERN.fullmatch(number):
        return json.loads(number.lstrip("+"))
    if "boolean" in types and (match := re.fullmatch(r"(true|1|yes([,.].*)?)|false|0|no([,.].*)?", text.lower())):
        return bool(match[1])
    return None if "null" in types and text.lower() in ("", "none") else text


def convert_scalar(node: Node, is_format: bool) -> Any:
    if node.text in BROKEN_TEXTS and not (is_format and node.text[0] in '"5'):
        raise InvalidOutput
    branches = node.schema.get("anyOf", [node.schema])
    types = {name for branch in branches for name in re.findall(r"\w+", str(branch.get("type", "any")))}
    constants = [text for text in branches[0]["enum"] if text] if "enum" in branches[0] else None
    has_only_constants = is_format and constants and "number" not in types
    if is_format and node.text[0] == '"' and types & {"array", "object"}:
        return Choice(has_evidence)
    if has_only_constants and node.text[0] in "123456789":
        return Choice(has_evidence)
    if node.text in BROKEN_TEXTS:
        if has_only_constants:
            return Choice(lambda value: value in node.substitutes)
        raise InvalidOutput
    value = json.loads(node.text.lstrip("+").replace("True", "true"))
    if isinstance(value, str):
        if not is_format and re.match(r"(yes|no)[,.] ", value.lower()):
            return value
        result = convert_string(node.schema, types, constants, value)
        if has_only_constants and result not in node.schema["enum"] and value.lower() not in ("", "none"):
            return Choice(lambda value: value in node.substitutes)
        return result
    if value is not None and types == {"string"} and constants is None:
        return node.text if is_format else node.text.replace("True", "true")
    return bool(value) if "boolean" in types and node.text in ("0", "1") else value


def convert_node(node: Node, is_format: bool) -> Any:
    """Return what the client must get, if that fits the schema. It may contain choices."""
    if node.members is None:
        return convert_scalar(node, is_format)
    values = [(key, convert_node(member, is_format)) for key, member in node.members]
    if "items" in node.schema:
        return [value for _, value in values]
    properties, required_keys = node.schema["properties"], node.schema["required"]
    result = {}
    for key, value in values:
        is_absent = value is None and key not in required_keys and "null" not in properties[key].get("type", "")
        if not is_absent and (key in properties or not is_format):
            result[key] = value
    if is_format and not required_keys and [key for key, _ in values] == ["x"]:
        raise InvalidOutput
    return {key: Choice(lambda _: True) for key in required_keys if is_format} | result


def has_choice(value: Any) -> bool:
    if isinstance(value, dict | list):
        return any(map(has_choice, value.values() if isinstance(value, dict) else value))
    return isinstance(value, Choice)


def is_equal(expected: Any, actual: Any) -> bool:
    """Unlike `==`, this tells true from 1."""
    match expected:
        case dict() if isinstance(actual, dict):
            return expected.keys() == actual.keys() and all(is_equal(expected[key], actual[key]) for key in expected)
        case list() if isinstance(actual, list):
            return len(expected) == len(actual) and all(map(is_equal, expected, actual))
    return (isinstance(expected, Choice) or type(expected) is type(actual)) and bool(expected == actual)
