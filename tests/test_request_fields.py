"""Every request field changes a real model's result, is refused by name, or leaves the result unchanged."""

import inspect
import json
import re
import urllib.error
import urllib.request
from typing import Any

import ollama
import pytest
from conftest import API_KEY
from openai.types import completion_create_params as text_parameters
from openai.types.chat import completion_create_params as chat_parameters
from request_shapes import SCHEMA, TOOLS

Fields = dict[str, Any]

CHAT, TEXT, OLLAMA_CHAT, GENERATE = "/v1/chat/completions", "/v1/completions", "/api/chat", "/api/generate"
SHOW, PULL = "/api/show", "/api/pull"
# Stands for the "options" of OLLAMA_CHAT.
OPTIONS = "options"
PROMPT = "Continue: red, red, red, red, red, red,"
MESSAGES = [{"role": "user", "content": "Name colors."}, {"role": "assistant", "content": "red, red, red, red,"}]
SAMPLING = {"temperature": 0, "seed": 1}
BASE_REQUESTS: dict[str, Fields] = {
    CHAT: {"messages": MESSAGES, "max_tokens": 12, **SAMPLING},
    TEXT: {"prompt": PROMPT, "max_tokens": 12, **SAMPLING},
    OLLAMA_CHAT: {"messages": MESSAGES, "stream": False, "options": {"num_predict": 12, **SAMPLING}},
    GENERATE: {"prompt": PROMPT, "stream": False, "options": {"num_predict": 12, **SAMPLING}},
    SHOW: {},
    PULL: {},
}
VARYING_KEYS = {"id", "created", "created_at", "kvmesh", "kvmesh_wait", "prompt_tokens_details"}

# Each row has the routes, and fields with a value each.
EFFECTIVE: list[tuple[list[str], Fields]] = [
    ([CHAT, TEXT, OPTIONS], {"temperature": 5, "seed": 2, "top_k": 1, "top_p": 0.01, "min_p": 0.9, "typical_p": 0.1}),
    ([CHAT, TEXT, OPTIONS], {"repeat_penalty": 9, "repeat_last_n": 0, "frequency_penalty": 2, "presence_penalty": 2}),
    ([CHAT, TEXT, OPTIONS], {"logit_bias": {"1000": 100}, "stop": [","]}),
    ([CHAT, TEXT, OPTIONS], {"max_tokens": 0}),
    ([CHAT, TEXT], {"max_completion_tokens": 1, "n_predict": 1, "stream_options": {"include_usage": True}}),
    ([CHAT, TEXT], {"response_format": {"type": "json_object", "schema": SCHEMA}}),
    ([OPTIONS], {"num_predict": 0}),
    ([CHAT, TEXT, OLLAMA_CHAT, GENERATE], {"stream": True}),
    ([CHAT, OLLAMA_CHAT], {"messages": MESSAGES[:1], "tools": TOOLS}),
    ([CHAT], {"tool_choice": "none"}),
    ([TEXT, GENERATE], {"prompt": "Hello"}),
    ([GENERATE], {"system": "Be brief.", "raw": True, "format": "json", "options": {"num_predict": 1}}),
]
# What the request needs besides, for the field to have an effect.
PRECONDITIONS: dict[str, Fields] = {
    **{name: {"temperature": 5} for name in ["seed", "top_k", "top_p", "min_p", "typical_p"]},
    "repeat_last_n": {"repeat_penalty": 9},
    "presence_penalty": {"frequency_penalty": 1},
    "n_predict": {"max_tokens": None, "n_predict": 2},
    "stream_options": {"stream": True},
    # A format's value that the prompt lacks can get a 400.
    "response_format": {"response_format": {"type": "json_object"}, "messages": MESSAGES[:1], "prompt": "In the hall:"},
    "tool_choice": {"tools": TOOLS},
    "add_generation_prompt": {"messages": MESSAGES[:1]},
    "continue_final_message": {"messages": MESSAGES[:1]},
}
# The client tests check the effect of these.
TESTED_ELSEWHERE = {"model", "context", "parallel_tool_calls"}

REFUSED: list[tuple[list[str], Fields]] = [
    ([CHAT, OLLAMA_CHAT, GENERATE], {"logprobs": True, "top_logprobs": 2}),
    ([CHAT], {"audio": {"voice": "alloy"}, "modalities": ["audio"], "moderation": {}, "web_search_options": {}}),
    ([CHAT], {"functions": [{"name": "a"}], "function_call": "auto", "verbosity": "low"}),
    ([CHAT], {"add_generation_prompt": False, "continue_final_message": True, "generation_prompt": "a"}),
    ([CHAT], {"chat_template_kwargs": {"date_string": "1 May"}, "parse_tool_calls": False}),
    ([CHAT], {"chat_template_kwargs": '{"enable_thinking": true}'}),
    ([CHAT, TEXT], {"n": 2, "n_cmpl": 2, "grammar": 'root ::= "a"', "json_schema": {}, "ignore_eos": True}),
    ([CHAT, TEXT], {"dry_multiplier": 1, "dynatemp_range": 1, "xtc_probability": 1, "samplers": ["top_k"]}),
    ([CHAT, TEXT], {"min_keep": 2, "n_indent": 2, "n_probs": 2, "t_max_predict_ms": 1, "lora": [{"id": 0}]}),
    ([CHAT, TEXT], {"response_fields": ["content"], "return_tokens": True}),
    ([CHAT, TEXT, OPTIONS], {"mirostat": 2, "logit_bias": {"49152": 1}}),
    ([TEXT], {"best_of": 2, "echo": True, "logprobs": 0, "suffix": "a", "logit_bias": {"1": 101}}),
    ([OLLAMA_CHAT, GENERATE], {"truncate": True, "shift": True, "_debug_render_only": True}),
    ([GENERATE], {"suffix": "a", "template": "a", "images": ["AAAA"], "width": 8, "height": 8, "steps": 8}),
    ([SHOW], {"system": "a", "template": "a", "options": {"seed": 1}}),
]

WITHOUT_EFFECT: list[tuple[list[str], Fields]] = [
    # Accounting, and hints for speed.
    ([CHAT], {"user": "a", "safety_identifier": "a", "metadata": {"a": "b"}, "store": True, "service_tier": "flex"}),
    ([CHAT], {"prompt_cache_key": "a", "prompt_cache_retention": "24h", "prompt_cache_options": {"ttl": "30m"}}),
    ([CHAT], {"prediction": {"type": "content", "content": "a"}, "cache_prompt": False, "id_slot": 1}),
    ([TEXT], {"user": "a"}),
    # Parameters of a sampler that is refused.
    ([OPTIONS], {"mirostat_tau": 1, "mirostat_eta": 1}),
    # Resources. A prompt is never truncated, and the model is never unloaded.
    ([OLLAMA_CHAT, GENERATE], {"keep_alive": 0, "runner": "ggml"}),
    ([OPTIONS], {"num_ctx": 8.0, "num_keep": 1, "num_batch": 1, "num_thread": 9, "num_gpu": 1, "main_gpu": 1}),
    ([OPTIONS], {"use_mmap": True, "draft_num_predict": 2}),
    # Ollama has removed these.
    ([OPTIONS], {"numa": True, "low_vram": True, "f16_kv": False, "logits_all": True, "vocab_only": True}),
    ([OPTIONS], {"use_mlock": True, "embedding_only": True, "tfs_z": 0.5, "penalize_newline": False}),
    # This model's template has no thinking mode.
    ([CHAT], {"reasoning_effort": "high", "chat_template_kwargs": {"enable_thinking": True}}),
    ([OLLAMA_CHAT, GENERATE], {"think": True}),
    # Values that request nothing.
    ([CHAT], {"n": 1.0, "logprobs": False, "top_logprobs": 0, "modalities": ["text"], "functions": [], "audio": None}),
    ([TEXT], {"best_of": 1, "echo": False, "suffix": "", "logit_bias": {}, "repeat_last_n": 2**40}),
    ([GENERATE], {"suffix": "", "template": "", "images": [], "context": [], "truncate": False}),
    ([SHOW], {"system": "", "template": "", "options": {}, "verbose": True}),
    ([PULL], {"insecure": True, "stream": True}),
]


def list_cases(table: list[tuple[list[str], Fields]]) -> list[Any]:
    return [
        pytest.param(route, name, value, id=f"{route} {name}")
        for routes, fields in table
        for route in routes
        for name, value in fields.items()
    ]


def remove_varying_keys(fields: Fields) -> Fields:
    return {key: value for key, value in fields.items() if key not in VARYING_KEYS and not key.endswith("_duration")}


def get_result(url: str, route: str, fields: Fields) -> list[Fields]:
    """Send the route's base request with fields, and return the response's JSON objects."""
    if route == OPTIONS:
        route, fields = OLLAMA_CHAT, {"options": BASE_REQUESTS[OLLAMA_CHAT]["options"] | fields}
    body = json.dumps(BASE_REQUESTS[route] | fields).encode()
    request = urllib.request.Request(url + route, body, {"Authorization": f"Bearer {API_KEY}"})
    with urllib.request.urlopen(request) as response:
        lines = [line.removeprefix(b"data: ") for line in response]
    return [json.loads(line, object_hook=remove_varying_keys) for line in lines if line.startswith(b"{")]


def get_refusal(url: str, route: str, fields: Fields) -> str:
    with pytest.raises(urllib.error.HTTPError, match="400") as response:
        get_result(url, route, fields)
    error = json.load(response.value)["error"]
    return str(error["message"] if route in (CHAT, TEXT) else error)


@pytest.mark.parametrize(("route", "name", "value"), list_cases(EFFECTIVE))
def test_field_changes_the_result(model_url: str, route: str, name: str, value: Any) -> None:
    foreign_key = "messages" if route == TEXT else "prompt"
    fields = {key: item for key, item in PRECONDITIONS.get(name, {}).items() if key != foreign_key}
    assert get_result(model_url, route, fields | {name: value}) != get_result(model_url, route, fields)


@pytest.mark.parametrize(("route", "name", "value"), list_cases(REFUSED))
def test_field_is_refused_by_name(model_url: str, route: str, name: str, value: Any) -> None:
    fields = PRECONDITIONS.get(name, {}) | {name: value}
    assert re.match(rf"(options\.)?{name}\b", get_refusal(model_url, route, fields))


@pytest.mark.parametrize(("route", "name", "value"), list_cases(WITHOUT_EFFECT))
def test_field_leaves_the_result_unchanged(model_url: str, route: str, name: str, value: Any) -> None:
    assert get_result(model_url, route, {name: value}) == get_result(model_url, route, {})


@pytest.mark.parametrize("name", ["audio", "function_call", "refusal", "images"])
def test_message_field_is_refused_by_name(model_url: str, name: str) -> None:
    assert get_refusal(model_url, CHAT, {"messages": [{"role": "assistant", name: ["a"]}]}).startswith(name)


def test_names_distinguish_several_users(model_url: str) -> None:
    named_messages = [{"role": "user", "name": name, "content": "Hello"} for name in ["a", "b"]]
    expected_messages = [{"role": "user", "content": f"{name}: Hello"} for name in ["a", "b"]]
    expected_result = get_result(model_url, CHAT, {"messages": expected_messages})
    assert get_result(model_url, CHAT, {"messages": named_messages}) == expected_result


@pytest.mark.parametrize(
    ("routes", "client_fields"),
    [
        ({CHAT}, chat_parameters.CompletionCreateParamsStreaming.__annotations__),
        ({TEXT}, text_parameters.CompletionCreateParamsStreaming.__annotations__),
        ({OLLAMA_CHAT, GENERATE}, inspect.signature(ollama.chat).parameters),
        ({GENERATE}, inspect.signature(ollama.generate).parameters),
        ({OPTIONS}, ollama.Options.model_fields),
        ({PULL}, inspect.signature(ollama.pull).parameters),
    ],
)
def test_tables_have_every_field_of_the_official_clients(routes: set[str], client_fields: Fields) -> None:
    rows = EFFECTIVE + REFUSED + WITHOUT_EFFECT
    tested_names = {name for row_routes, fields in rows if routes.intersection(row_routes) for name in fields}
    assert set(client_fields) - tested_names - TESTED_ELSEWHERE == set()
