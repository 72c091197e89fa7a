"""A response reports how the box changed its prompt, and `stop` matches control tokens."""

import json
import subprocess
import urllib.request
from typing import Any

import pytest
from conftest import API_KEY, BINARY_DIRECTORY

# The default model has no token for U+001D.
TEXT_WITH_CONTROL_CHARACTER = "10\x1d21"


def post_json(url: str, body: dict[str, Any]) -> list[Any]:
    request = urllib.request.Request(url, json.dumps(body).encode(), {"Authorization": f"Bearer {API_KEY}"})
    with urllib.request.urlopen(request) as response:
        lines = [line.removeprefix(b"data: ") for line in response]
    return [json.loads(line) for line in lines if line.startswith(b"{")]


@pytest.mark.parametrize("route", ["/v1/chat/completions", "/api/chat"])
@pytest.mark.parametrize("is_streamed", [False, True])
@pytest.mark.parametrize(
    ("text", "sentence_count", "expected_changes"),
    [
        ("Hi", 1, None),
        ("Hi", 5000, ["tools_shortened"]),
        (TEXT_WITH_CONTROL_CHARACTER, 1, ["control_characters_replaced"]),
    ],
)
def test_response_lists_the_changes(
    model_url: str, route: str, is_streamed: bool, text: str, sentence_count: int, expected_changes: list[str] | None
) -> None:
    tool = {"type": "function", "function": {"name": "end", "description": "More. " * sentence_count}}
    body = {"messages": [{"role": "user", "content": text}], "tools": [tool], "max_tokens": 1, "stream": is_streamed}
    last_object = post_json(model_url + route, body)[-1]
    assert last_object.get("kvmesh", {}).get("prompt_changes") == expected_changes


def test_ask_reports_the_changes(model_url: str) -> None:
    command = [str(BINARY_DIRECTORY / "kvmesh"), "ask", "--url", model_url, "--api-key", API_KEY, "--max-tokens", "1"]
    command.append(TEXT_WITH_CONTROL_CHARACTER)
    assert "instead of control characters" in subprocess.run(command, capture_output=True, text=True, check=True).stderr
    result = json.loads(subprocess.check_output([*command, "--json"]))
    assert result["kvmesh"]["prompt_changes"] == ["control_characters_replaced"]


def test_stop_sequence_matches_a_control_token(model_url: str) -> None:
    def complete_prompt(stop_sequences: list[str]) -> str:
        body = {"prompt": "<|im_start|>user\nHi<|im_end|>\n", "max_tokens": 4, "stop": stop_sequences}
        return str(post_json(f"{model_url}/v1/completions", body)[0]["choices"][0]["text"])

    full_text = complete_prompt([])
    assert full_text
    assert complete_prompt(["<|im_start|>"]) == ""
    assert complete_prompt([f"<|im_start|>{full_text[:2]}"]) == ""
    assert complete_prompt(["<|im_start|>nobody"]) == full_text
