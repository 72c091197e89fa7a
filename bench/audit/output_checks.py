"""Compares the call or JSON that a box returns with what its model writes without a grammar."""

import json
import re
import subprocess
import tempfile
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, replace
from datetime import date, datetime, time
from itertools import zip_longest
from pathlib import Path
from typing import Any

import jinja2
import jsonschema

from bench.audit.output_cases import OutputCase
from bench.harness.lab_mesh import TIMEOUT_S, TOOL_MODEL_PATH, run_process

MAX_TOKENS = 120
VIOLATIONS = ("substituted", "refused although valid", "returned although invalid")


@dataclass
class OutputResult:
    # Each is a call's JSON or the answer's, or None.
    reference: Any
    actual: Any
    reference_text: str
    error: str
    # One of VIOLATIONS, "equal", "conversion", "choice" or "refused".
    verdict: str
    # "right", "wrong" or "failed", by the values in the prompt.
    outcome: str


@contextmanager
def run_tool_model(binary_directory: Path, model_path: Path = TOOL_MODEL_PATH) -> Iterator[str]:
    """Yield the URL of a box that uses one core."""
    assert model_path.exists(), "run scripts/get-model.sh granite-4.0-350m first"
    with tempfile.TemporaryDirectory() as directory:
        config_path = Path(directory, "kvmesh.toml")
        config_path.write_text(
            f'data_directory = "{directory}/data"\nhttp.listen_address = "127.0.0.1:0"\n'
            f'model = {{ path = "{model_path}", context_tokens = 1024, thread_count = 1 }}'
        )
        command = [str(binary_directory / "kvmesh"), "serve", "--json", "--config", str(config_path)]
        with run_process([*command, "--log-level", "error"], stdout=subprocess.PIPE) as process:
            assert process.stdout
            yield json.loads(process.stdout.readline())["url"]


def post_json(url: str, body: Any) -> list[Any]:
    """Return the response's objects, of which a stream has several."""
    request = urllib.request.Request(url, json.dumps(body).encode(), {"Content-Type": "application/json"})
    try:
        text = urllib.request.urlopen(request, timeout=TIMEOUT_S).read().decode()
    except urllib.error.HTTPError as error:
        if error.code != 400:
            raise
        text = error.read().decode()
    lines = (line.removeprefix("data: ") for line in text.split("\n"))
    return [json.loads(line) for line in lines if line.startswith("{")]


def request_reference(url: str, case: OutputCase) -> tuple[str, int]:
    """Return the answer to the rendered prompt, to which no grammar applies, and the prompt's token count."""
    environment = jinja2.Environment()
    environment.filters["tojson"] = lambda value: json.dumps(value, ensure_ascii=False)
    template = environment.from_string(post_json(f"{url}/api/show", {"model": ""})[0]["template"])
    # A box does not render `strict`.
    mode = case.mode.replace("strict", "auto")
    prompt = template.render(
        messages=case.messages, tools=replace(case, mode=mode).list_tools(), add_generation_prompt=True
    )
    body = {"prompt": prompt, "max_tokens": MAX_TOKENS, "temperature": 0}
    [response] = post_json(f"{url}/v1/completions", body)
    return response["choices"][0]["text"], response["usage"]["prompt_tokens"]


def request_output(url: str, case: OutputCase, prompt_tokens: int) -> tuple[Any, str]:
    """Return the first call or the JSON answer, or else None and the reason."""
    body: Any = {"messages": case.messages, "stream": case.is_streamed}
    limits = {"temperature": 0, "num_predict" if case.is_ollama else "max_tokens": MAX_TOKENS}
    body |= {"options": limits} if case.is_ollama else limits
    if case.mode != "format":
        choice = "required" if case.mode == "required" else "auto"
        body |= {"tools": case.list_tools(), "tool_choice": choice, "parallel_tool_calls": False}
    elif case.is_ollama:
        body["format"] = case.schema
    else:
        body["response_format"] = {"type": "json_schema", "json_schema": {"schema": case.schema}}
    objects = post_json(url + ("/api/chat" if case.is_ollama else "/v1/chat/completions"), body)
    if "error" in objects[-1]:
        return None, json.dumps(objects[-1]["error"])
    actual_tokens = objects[-1].get("prompt_eval_count") or (objects[-1].get("usage") or {}).get("prompt_tokens")
    assert actual_tokens in (None, prompt_tokens), f"the prompts have {actual_tokens} and {prompt_tokens} tokens"
    choices = [(item.get("choices") or [item])[0] for item in objects]
    messages = [choice.get("message") or choice.get("delta") or {} for choice in choices]
    text = "".join(message.get("content") or "" for message in messages)
    for function in (call["function"] for message in messages for call in message.get("tool_calls") or []):
        arguments = function["arguments"] if case.is_ollama else json.loads(function["arguments"])
        return {"name": function["name"], "arguments": arguments}, ""
    return parse_json(text) if case.mode == "format" else None, text


def parse_json(text: str) -> Any:
    try:
        return json.loads(text)
    except ValueError:
        return None


def parse_reference(case: OutputCase, text: str) -> Any:
    text = re.sub(r'(?<=": )\+(?=\d)', "", text)
    if case.mode == "format":
        return parse_json(text)
    # A surplus brace is no part of the call.
    match = re.search(r"<tool_call>\s*({.*)", text, re.DOTALL)
    try:
        call = json.JSONDecoder().raw_decode(match[1] if match else text.strip())[0]
        arguments = call["arguments"]
        return {"name": call["name"], "arguments": parse_json(arguments) if isinstance(arguments, str) else arguments}
    except (ValueError, KeyError, TypeError):
        return None


def create_output_schema(case: OutputCase) -> Any:
    """Return the schema of the JSON answer or of the whole call, in standard JSON Schema."""
    properties = {
        key: {"anyOf": [field, {"type": "null"}]} if field.get("nullable") else field
        for key, field in case.schema["properties"].items()
    }
    schema = case.schema | {"properties": properties}
    call_properties = {"name": {"enum": [case.offered_name]}, "arguments": schema}
    return schema if case.mode == "format" else {"type": "object", "properties": call_properties}


def is_valid(schema: Any, value: Any) -> bool:
    checker = jsonschema.FormatChecker([])

    def add_format(name: str, shape: str, parse: Callable[[str], Any]) -> None:
        checker.checks(name, ValueError)(
            lambda text: not isinstance(text, str) or bool(re.fullmatch(shape, text) and parse(text) is not None)
        )

    add_format("date", r"\d{4}-\d\d-\d\d", date.fromisoformat)
    add_format("time", r"\d\d:\d\d.*", time.fromisoformat)
    add_format("date-time", r"\d{4}-\d\d-\d\dT\d\d:\d\d.*", datetime.fromisoformat)
    return jsonschema.Draft202012Validator(schema, format_checker=checker).is_valid(value)


def is_conversion(reference: Any, actual: Any, is_format: bool) -> bool:
    """Whether the manual's table lets the scalar `reference` arrive as `actual`."""
    text = (reference if isinstance(reference, str) else json.dumps(reference)).lower()
    match actual:
        case bool():
            suffix = "([,.!].*)?" if is_format else "[,.!]?"
            return bool(re.fullmatch(f"true|1|yes{suffix}" if actual else f"false|0|no{suffix}", text))
        case int() | float():
            return (
                isinstance(reference, str)
                and parse_json(re.sub(r"^[+$€]| ?(%|€|°c|°f|euros?|celsius)$", "", text)) == actual
            )
        case str():
            return reference is not None and text.replace(" ", "_") == actual.lower().replace(" ", "_")
    return actual is None and text in ("", "n/a", "none", "null")


def compare_values(schema: Any, reference: Any, actual: Any, is_format: bool) -> str:
    """Return the verdict on two JSON values. After a choice, the model's later values may differ."""
    verdict, members = "equal", list[tuple[Any, Any, Any]]()
    if isinstance(reference, dict) and isinstance(actual, dict):
        properties, required_keys = schema.get("properties", {}), set(schema.get("required", []))
        for key, value in reference.items():
            if key in actual:
                members.append((properties.get(key, {}), value, actual[key]))
            elif value is None and key in properties or is_format and properties and key not in properties:
                verdict = "conversion"
                if key not in properties and required_keys - set(list(reference)[: list(reference).index(key)]):
                    members.append((None, None, None))
            else:
                members.append(({}, value, ...))
        new_keys = actual.keys() - reference.keys()
        members += [(None, None, None)] if is_format and new_keys & required_keys else [({}, ..., 0)] * len(new_keys)
    elif isinstance(reference, list) and isinstance(actual, list):
        members = [(schema.get("items", {}), *pair) for pair in zip_longest(reference, actual, fillvalue=...)]
    elif reference is ... or actual is ...:
        return "substituted"
    elif reference != actual or isinstance(reference, bool) != isinstance(actual, bool):
        if is_conversion(reference, actual, is_format):
            return "conversion"
        is_opening = all(isinstance(value, str | list | dict) for value in (reference, actual))
        is_constant = isinstance(actual, str) and "enum" in schema and reference not in [None, False, *schema["enum"]]
        is_choice = is_constant or is_opening and type(reference) is not type(actual)
        return "choice" if is_format and is_choice else "substituted"
    for member_schema, expected_value, value in members:
        # A member without a schema stands for the choice of a required key.
        member_verdict = (
            "choice" if member_schema is None else compare_values(member_schema, expected_value, value, is_format)
        )
        if member_verdict in ("choice", "substituted"):
            return member_verdict
        verdict = verdict if member_verdict == "equal" else member_verdict
    return verdict


def judge_output(case: OutputCase, reference: Any, actual: Any) -> str:
    schema, is_format = create_output_schema(case), case.mode == "format"
    if actual is None:
        is_due = is_valid(schema, reference) and (not is_format or set(reference) <= set(schema["properties"]))
        return "refused although valid" if is_due else "refused"
    if not is_valid(schema, actual):
        return "returned although invalid"
    if reference is None:
        return "choice" if case.mode in ("format", "required") else "substituted"
    return compare_values(schema, reference, actual, is_format)


def judge_outcome(case: OutputCase, actual: Any) -> str:
    if actual is None:
        return "failed"
    name, values = (case.expected_name, actual) if case.mode == "format" else actual.values()
    declared_keys = case.expected_values.keys() & case.schema["properties"].keys()
    is_right = name == case.expected_name and all(values.get(key) in case.expected_values[key] for key in declared_keys)
    return "right" if is_right else "wrong"


def check_case(url: str, case: OutputCase) -> OutputResult:
    reference_text, prompt_tokens = request_reference(url, case)
    reference = parse_reference(case, reference_text)
    actual, error = request_output(url, case, prompt_tokens)
    verdict = judge_output(case, reference, actual)
    return OutputResult(reference, actual, reference_text, error, verdict, judge_outcome(case, actual))
