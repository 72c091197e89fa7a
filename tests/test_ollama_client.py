"""The official ollama client."""

import json
import urllib.request
from pathlib import Path

import httpx
import ollama
import pytest
from conftest import API_KEY, TIMEOUT_S, run_box
from request_shapes import (
    SCHEMA,
    TOOL_CALL_ARGUMENTS,
    TOOL_CALL_OUTPUT,
    TOOLS,
    UNICODE_TEXT,
    assert_matches_schema,
    create_messages,
)


def create_client(url: str) -> ollama.Client:
    return ollama.Client(host=url, headers={"Authorization": f"Bearer {API_KEY}"})


def test_model_discovery_of_home_assistant_and_open_webui(model_url: str) -> None:
    client = create_client(model_url)
    assert [model.model for model in client.list().models] == ["assistant"]
    assert [model.name for model in client.ps().models] == ["assistant"]
    assert (client.show("assistant:latest").modelinfo or {})["kvmesh.context_length"] >= 4096
    assert client.pull("assistant").status == "success"
    assert client.generate("assistant", keep_alive=0).done_reason == "load"
    with pytest.raises(ollama.ResponseError, match="this box has: assistant") as error:
        client.pull("qwen3:latest")
    assert error.value.status_code == 404


def test_version_is_dotted_integers(echo_url: str) -> None:
    with urllib.request.urlopen(f"{echo_url}/api/version") as response:
        assert [part.isdigit() for part in json.load(response)["version"].split(".")] == [True] * 3


def test_home_assistant_chat_streams_the_non_streamed_answer(model_url: str) -> None:
    client = create_client(model_url)
    messages = create_messages("Which lamps are there?")
    options = {"num_ctx": 8192.0, "num_predict": 12.0}
    lines = list(
        client.chat("assistant", messages, tools=[], stream=True, keep_alive=-1.0, think=False, options=options)
    )
    assert {line.message.role for line in lines} == {"assistant"}
    assert [line.done for line in lines] == [False] * (len(lines) - 1) + [True]
    response = client.chat("assistant", messages, keep_alive="300s", think="low", options=options)
    assert response.message.content and response.message.content == "".join(
        line.message.content or "" for line in lines
    )
    assert response.prompt_eval_count and response.prompt_eval_count == lines[-1].prompt_eval_count


def test_format_constrains_a_real_model(model_url: str) -> None:
    response = create_client(model_url).generate(
        "assistant", "Describe the kitchen at night.", format=SCHEMA, options={"num_predict": 100}
    )
    assert_matches_schema(json.loads(response.response or ""))


@pytest.mark.parametrize("output", [TOOL_CALL_OUTPUT, '{"name": "HassTurnOn", "parameters": {"name": "Lamp 1"}}'])
def test_streamed_tool_call_and_its_result(echo_url: str, output: str) -> None:
    client = create_client(echo_url)
    messages = create_messages(output)
    call_line, last_line = client.chat("echo", messages, tools=TOOLS, stream=True)
    [call] = call_line.message.tool_calls or []
    assert (call.function.name, call.function.arguments) == ("HassTurnOn", TOOL_CALL_ARGUMENTS)
    assert last_line.done_reason == "stop"

    messages += [call_line.message, {"role": "tool", "tool_name": "HassTurnOn", "content": '{"success": true}'}]
    assert client.chat("echo", messages, tools=TOOLS).message.content == '{"success": true}'


def test_stream_delivers_unicode_and_then_raises_on_a_failure(echo_url: str) -> None:
    text = ""
    with pytest.raises(ollama.ResponseError, match="requested failure"):
        for line in create_client(echo_url).chat("echo", create_messages(UNICODE_TEXT + "\0"), stream=True):
            text += line.message.content or ""
    assert text == UNICODE_TEXT


def test_keep_alive_lines_are_accepted(tmp_path: Path) -> None:
    with run_box(tmp_path / "data", "lab.stand_in.prefill_tokens_per_s = 1.0") as url:
        first_line = next(create_client(url).chat("stand-in", create_messages("Hello"), stream=True))
    assert (first_line.message.content, first_line.done) == ("", False)


def test_model_metadata_describes_the_file(model_url: str) -> None:
    client = create_client(model_url)
    model = client.show("assistant")
    assert model.details and (model.details.parameter_size, model.details.quantization_level) == ("134.52M", "Q8_0")
    assert client.list().models[0].details == model.details
    assert model.modelfile and model.parameters and "<|im_start|>" in (model.template or "")


def test_generate_continues_from_its_context(model_url: str) -> None:
    client = create_client(model_url)
    *_, first = client.generate("assistant", "My dog is called Biscuit.", stream=True, options={"num_predict": 12})
    second = client.generate("assistant", "What is my dog called?", context=first.context, options={"num_predict": 24})
    assert "Biscuit" in (second.response or "")
    assert second.load_duration and second.prompt_eval_duration and second.eval_duration


def test_answer_does_not_depend_on_the_order_of_properties(model_url: str) -> None:
    answers = []
    for names in [["is_dark", "room"], ["is_dark", "room"], ["room", "is_dark"]]:
        schema = SCHEMA | {"properties": {name: SCHEMA["properties"][name] for name in names}}
        response = create_client(model_url).generate("assistant", "Describe the hall.", format=schema)
        answers.append(list(json.loads(response.response or "").items()))
    assert len(answers[0]) == 2 and answers == [answers[0]] * 3


@pytest.mark.parametrize("is_streamed", [False, True])
def test_calls_of_an_ollama_answer_have_distinct_indices(echo_url: str, is_streamed: bool) -> None:
    """The official client drops the field that Open WebUI reads."""
    messages = [{"role": "user", "content": '<tool_call>{"name": "lock", "arguments": {}}</tool_call>' * 3}]
    body = {"messages": messages, "tools": [{"type": "function", "function": {"name": "lock"}}], "stream": is_streamed}
    response = httpx.post(f"{echo_url}/api/chat", json=body, timeout=TIMEOUT_S, trust_env=False)
    calls = [call for line in response.iter_lines() for call in json.loads(line)["message"].get("tool_calls", [])]
    assert [call["function"].get("index") for call in calls] == [0, 1, 2]


def test_late_error_is_visible_to_a_client_that_reads_only_the_content(echo_url: str) -> None:
    body = {"messages": [{"role": "user", "content": "70"}], "format": {"type": "integer", "maximum": 28}}
    response = httpx.post(f"{echo_url}/api/chat", json=body, timeout=TIMEOUT_S, trust_env=False)
    *_, last_event = map(json.loads, response.iter_lines())
    assert last_event["message"]["content"] == f"\n\n[Error: {last_event['error']}]"
    assert not last_event["done"]
