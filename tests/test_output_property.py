"""A client gets what the model wrote, a conversion of it, a permitted choice, or an error.

A scripted model answers under the real grammar. It prefers one output, valid or not, and would write a valid
substitute if a token were masked. KVMESH_OUTPUT_SEEDS sets the number of seeds.
"""

import json
import os
import random
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any

import httpx
import jsonschema
import pytest
from conftest import TIMEOUT_S
from output_model import PROMPT, InvalidOutput, Node, convert_node, create_node, has_choice, is_equal

SEED_COUNT = int(os.environ.get("KVMESH_OUTPUT_SEEDS", 300))
# The scripted model's error if a mask leaves it no script.
MASK_MESSAGE = "no script can continue"
OPENING_TAGS = ["<tool_call>", "<tool_call>\n", "<tool_call><tool_call>\n", "<tool_call>\n<tool_call>\n"]


@dataclass
class Result:
    text: str = ""
    calls: list[Any] = field(default_factory=list)
    error: str = ""


@pytest.fixture
def client(echo_url: str) -> Iterator[httpx.Client]:
    with httpx.Client(base_url=echo_url, timeout=TIMEOUT_S, trust_env=False) as client:
        yield client


def send_scripts(client: httpx.Client, rng: random.Random, scripts: list[str], **fields: Any) -> Result:
    """Use a random API, streamed or not, and random tokens."""
    script = {"prompt": PROMPT, "scripts": list(dict.fromkeys(scripts))[:24], "token_bytes": rng.randint(1, 7)}
    body = {"messages": [{"role": "user", "content": json.dumps(script)}], "stream": rng.random() < 0.5, **fields}
    response, result = client.post(rng.choice(["/api/chat", "/v1/chat/completions"]), json=body), Result()
    for line in response.text.replace("data: ", "").split("\n"):
        part = json.loads(line) if line.startswith("{") else {}
        choice = (part.get("choices") or [part])[0]
        message = choice.get("message") or choice.get("delta") or {}
        result.error = str(part.get("error", result.error))
        result.text += "" if result.error else message.get("content") or ""
        for function in (call["function"] for call in message.get("tool_calls", [])):
            arguments = function["arguments"]
            result.calls.append([function["name"], json.loads(arguments) if isinstance(arguments, str) else arguments])
    assert not result.error or "does not fit" in result.error or MASK_MESSAGE in result.error, result.error
    return result


def get_expected_value(node: Node, is_format: bool) -> Any:
    """Return None if only an error is right."""
    try:
        value = convert_node(node, is_format)
    except InvalidOutput:
        return None
    return value if has_choice(value) or jsonschema.Draft202012Validator(node.schema).is_valid(value) else None


def check_format(client: httpx.Client, rng: random.Random) -> str:
    node = create_node(rng, 2, is_root=True)
    expected, output = get_expected_value(node, is_format=True), node.format_json()
    scripts = [output, *(variant.format_json() for variant in node.list_variants())]
    result = send_scripts(client, rng, scripts, format=node.schema)
    description = f"{output} with {json.dumps(node.schema)}: {result}"
    if result.error:
        assert expected is None or has_choice(expected), description
        return "error"
    actual = json.loads(result.text)
    jsonschema.validate(actual, node.schema)
    assert is_equal(expected, actual), description
    return "choice" if has_choice(expected) else "same" if result.text == output else "conversion"


def format_call(rng: random.Random, name: str, arguments: str, has_misplaced_key: bool) -> str:
    if rng.random() < 0.2 and not any(text in arguments for text in ("+5", "True")):
        arguments = json.dumps(arguments)
    members = [f'"name": "{name}"', f'"arguments": {arguments}', *['"id": 5'] * has_misplaced_key]
    rng.shuffle(members)
    return "{" + ", ".join(members) + "}"


def check_calls(client: httpx.Client, rng: random.Random) -> str:
    nodes = {name: create_node(rng, 1, is_root=True) for name in ("lock", "unlock")}
    mode = rng.choice(["auto", "strict", "required", "named", "json"])
    output = text = rng.choice(["", "", "Yes. ", "A <tool_call> tag follows. "]) if mode in ("auto", "strict") else ""
    substitutes, expected_calls, tag = [], [], rng.choice(OPENING_TAGS)
    for _ in range(rng.randint(1, 2)):
        name = "lock" if mode == "named" else rng.choices(["lock", "unlock", "open"], [5, 5, 1])[0]
        node, has_misplaced_key, seed = nodes.get(name, nodes["lock"]), rng.random() < 0.05, rng.random()
        for variant in [*node.list_variants(), node]:
            call = format_call(random.Random(seed), name, variant.format_json(), has_misplaced_key)
            substitutes.append(output + tag + call.replace('"open"', '"lock"'))
        output += tag + call + rng.choice(["", "", "}"])
        substitutes.append(output + "</tool_call>")
        expected = get_expected_value(node, is_format=False)
        expected_calls.append(None if expected is None or has_misplaced_key or name == "open" else [name, expected])
        tag = rng.choice(["\n", "<tool_call>", *(f"\n</tool_call>\n{tag}" for tag in OPENING_TAGS)])
    output += rng.choice(["", "</tool_call>", "\n</tool_call>"])
    functions = [{"name": name, "parameters": node.schema, "strict": mode == "strict"} for name, node in nodes.items()]
    choice = {"required": "required", "named": {"function": {"name": "lock"}}}.get(mode, "auto")
    fields: Any = {"tools": [{"function": function} for function in functions], "tool_choice": choice}
    fields |= {"parallel_tool_calls": True, "format": "json" if mode == "json" else None}
    result = send_scripts(client, rng, [output, *substitutes], **fields)
    description = f"{mode}: {output!r} with {json.dumps(functions)}: {result}"
    assert MASK_MESSAGE not in result.error and bool(result.error) == (None in expected_calls), description
    # A stream delivers the calls before an invalid one.
    assert is_equal(expected_calls[: len(result.calls) if result.error else None], result.calls), description
    assert result.error or result.text == text, description
    return "error" if result.error else "calls"


@pytest.mark.parametrize(
    ("check_seed", "outcomes"),
    [(check_format, ["same", "conversion", "choice", "error"]), (check_calls, ["calls", "error"])],
)
def test_client_gets_only_what_the_model_wrote(client: httpx.Client, check_seed: Any, outcomes: list[str]) -> None:
    counts = Counter[str]()
    for seed in range(SEED_COUNT):
        try:
            counts[check_seed(client, random.Random(seed))] += 1
        except AssertionError as error:
            error.add_note(f"seed {seed}")
            raise
    assert min(counts[outcome] for outcome in outcomes) >= SEED_COUNT // 40, counts


@pytest.mark.parametrize("answer_format", [None, "json", {"type": "object"}])
@pytest.mark.parametrize("output", ["Hello!", "<tool_call>Hello!", "<tool_call>", "Use a <tool_call> tag."])
def test_answer_without_a_call_never_becomes_one(client: httpx.Client, answer_format: Any, output: str) -> None:
    call = '{"name": "unlock", "arguments": {}}'
    scripts = [output, call, f"<tool_call>{call}", f"Use a <tool_call>{call}"]
    for seed in range(8):
        tools = [{"function": {"name": "unlock"}}]
        result = send_scripts(client, random.Random(seed), scripts, tools=tools, format=answer_format)
        assert not result.calls and not result.text.startswith("<tool_call>"), result
