"""Finished output is checked against the client's schema. The echo model follows no grammar."""

import json
from decimal import Decimal
from typing import Any

import httpx
import pytest
from conftest import TIMEOUT_S

OPENAI_PATH = "/v1/chat/completions"
OLLAMA_PATH = "/api/chat"
SCHEMA: Any = {
    "type": "object",
    "properties": {"celsius": {"type": "integer", "maximum": 28}, "id": {"type": "number"}, "note": {"type": "string"}},
}
TOOLS = [{"type": "function", "function": {"name": "heat", "parameters": SCHEMA}}]

pytestmark = pytest.mark.parametrize("path", [OPENAI_PATH, OLLAMA_PATH])


def send_output(url: str, output: str, schema: Any = None, **fields: Any) -> httpx.Response:
    body = {"messages": [{"role": "user", "content": output}], "stream": False, **fields}
    body.setdefault("options", {"stop": fields.get("stop")})
    if schema:
        body |= {"format": schema, "response_format": {"type": "json_schema", "json_schema": {"schema": schema}}}
    return httpx.post(url, json=body, timeout=TIMEOUT_S, trust_env=False)


def parse_response(response: httpx.Response) -> tuple[str, list[Any], str]:
    """Return the text, each call's arguments and the finish reason."""
    body = response.raise_for_status().json(parse_float=Decimal)
    choice = body.get("choices", [body])[0]
    arguments = [call["function"]["arguments"] for call in choice["message"].get("tool_calls", [])]
    arguments = [json.loads(value, parse_float=Decimal) if isinstance(value, str) else value for value in arguments]
    return choice["message"]["content"] or "", arguments, choice.get("finish_reason") or choice["done_reason"]


def format_call(arguments_json: str, is_tagged: bool = True) -> str:
    call = f'{{"name": "heat", "arguments": {arguments_json}}}'
    return f"<tool_call>{call}</tool_call>" if is_tagged else call


@pytest.mark.parametrize(
    "output",
    [
        format_call('{"celsius": 70}', is_tagged=False),
        '[{"name": "heat"}, {"name": "heat", "parameters": "{\\"celsius\\": 70}"}]',
        '{"name": "heat", "description": "Heats a room.", "parameters": {}}',
    ],
)
def test_bare_json_that_violates_the_schema_is_text(echo_url: str, path: str, output: str) -> None:
    assert parse_response(send_output(echo_url + path, output, tools=TOOLS)) == (output, [], "stop")


@pytest.mark.parametrize(
    ("output", "fields"),
    [
        (format_call('{"celsius": 70}'), {"tools": TOOLS}),
        (format_call('{"celsius": 70, "celsius": 20}'), {"tools": TOOLS}),
        ('{"a": {"b": 1, "b": 2}}', {"schema": {"type": "object"}}),
        ("No.", {"tools": TOOLS, "tool_choice": "required"}),
        ('{"a": 1, "a": 2}', {"schema": {"minProperties": 2}}),
        ('{"a": "b"}', {"schema": {"allOf": [{}], "unevaluatedProperties": {"type": "integer"}}}),
        ('"2023-02-29"', {"schema": {"type": "string", "format": "date"}}),
    ],
)
def test_invalid_output_is_an_error(echo_url: str, path: str, output: str, fields: dict[str, Any]) -> None:
    response = send_output(echo_url + path, output, **fields)
    assert (response.status_code, "does not fit" in response.text) == (400, True)
    stream_text = send_output(echo_url + path, output, stream=True, **fields).text
    assert "does not fit" in stream_text.strip().splitlines()[-1]
    assert "tool_calls" not in stream_text


@pytest.mark.parametrize(
    ("call", "expected_text"),
    [
        ('{"name": "cool", "arguments": {}}', 'at "/name": "cool" is not one of the offered tools ["heat"]'),
        ('{"name": "heat", "celsius": 20}', 'the key "celsius" instead of "arguments"'),
        ('{"name": "heat", "arguments": [20]}', 'at "/arguments": [20] is not an object'),
        ('{"name": "heat", "arguments": {"celsius": 70}}', 'at "/celsius", by the rule "maximum": 70 is greater'),
    ],
)
@pytest.mark.parametrize("is_streamed", [False, True])
def test_invalid_call_is_explained(echo_url: str, path: str, call: str, expected_text: str, is_streamed: bool) -> None:
    response = send_output(echo_url + path, f"<tool_call>{call}</tool_call>", tools=TOOLS, stream=is_streamed)
    assert json.dumps(expected_text)[1:-1] in response.text and "tool_calls" not in response.text


@pytest.mark.parametrize("is_tagged", [True, False])
def test_undeclared_argument_passes_unless_it_is_forbidden(echo_url: str, path: str, is_tagged: bool) -> None:
    output = format_call('{"area": "hall"}', is_tagged)
    assert parse_response(send_output(echo_url + path, output, tools=TOOLS))[1] == [{"area": "hall"}]
    tools = [{"function": {"name": "heat", "parameters": SCHEMA | {"additionalProperties": False}}}]
    assert "tool_calls" not in send_output(echo_url + path, output, tools=tools).text


@pytest.mark.parametrize("is_tagged", [True, False])
@pytest.mark.parametrize("number", ["9400111899223197428490", "-0.12345678901234567891", "1e400"])
def test_call_keeps_all_digits(echo_url: str, path: str, number: str, is_tagged: bool) -> None:
    response = send_output(echo_url + path, format_call(f'{{"id":\n{number}}}', is_tagged), tools=TOOLS)
    assert parse_response(response)[1] == [{"id": Decimal(number)}]


def test_stop_sequence_never_completes_a_fragment(echo_url: str, path: str) -> None:
    def send_with_stop(output: str, **fields: Any) -> tuple[str, list[Any], str]:
        return parse_response(send_output(echo_url + path, output, stop=["User:"], **fields))

    data = '{"note": "User: admin"}'
    assert send_with_stop(data, schema=SCHEMA) == (data, [], "stop")
    assert send_with_stop(format_call(data), tools=TOOLS, tool_choice="required")[1] == [json.loads(data)]
    assert send_with_stop(format_call(data), tools=TOOLS)[1:] == ([], "length")
    assert send_with_stop("Yes. User: no", tools=TOOLS) == ("Yes. ", [], "stop")


def test_tool_choice_and_parallel_tool_calls_are_obeyed(echo_url: str, path: str) -> None:
    output = format_call("{}") * 2
    assert parse_response(send_output(echo_url + path, output, tools=TOOLS, tool_choice="none"))[:2] == (output, [])
    assert parse_response(send_output(echo_url + path, output, tools=TOOLS, parallel_tool_calls=False))[1] == [{}]


def test_runaway_repetition_ends_early_unless_the_client_set_a_limit(echo_url: str, path: str) -> None:
    runaway = "".join(f"{index}. Warm {'toys' if index % 2 else 'books'}\n" for index in range(400))
    text, _, finish_reason = parse_response(send_output(echo_url + path, runaway))
    assert (runaway.startswith(text), finish_reason) == (True, "length")
    limit_fields: Any = {"max_tokens": 7000, "options": {"num_predict": 7000}}
    assert parse_response(send_output(echo_url + path, runaway, **limit_fields)) == (runaway, [], "stop")
    for output in [runaway[:2000], ",".join(map(str, range(1300))), "".join(map(hex, range(1200)))]:
        assert parse_response(send_output(echo_url + path, output)) == (output, [], "stop")


def test_runaway_number_in_json_ends_at_once(echo_url: str, path: str) -> None:
    text, _, finish_reason = parse_response(send_output(echo_url + path, '{"id": 1' + "0" * 5000, schema=SCHEMA))
    assert (len(text) < 500, finish_reason) == (True, "length")


def test_repetition_that_the_schema_requires_is_complete(echo_url: str, path: str) -> None:
    output = json.dumps([False] * 800)
    assert parse_response(send_output(echo_url + path, output, schema={"minItems": 800})) == (output, [], "stop")
    assert parse_response(send_output(echo_url + path, output, schema={"minItems": 1}))[2] == "length"
