"""The official openai client."""

import enum
import json
from typing import Any

import openai
import pydantic
import pytest
from conftest import API_KEY
from openai.types.chat import ChatCompletion
from request_shapes import (
    SCHEMA,
    TOOL_CALL_ARGUMENTS,
    TOOL_CALL_OUTPUT,
    TOOLS,
    UNICODE_TEXT,
    assert_matches_schema,
    create_messages,
)


def create_client(url: str, api_key: str = API_KEY) -> openai.OpenAI:
    return openai.OpenAI(base_url=f"{url}/v1", api_key=api_key, max_retries=0)


def test_home_assistant_setup_lists_models_and_probes_with_tools(model_url: str) -> None:
    client = create_client(model_url)
    assert [model.id for model in client.models.list()] == ["assistant"]
    assert client.models.retrieve("assistant").id == "assistant"
    completion = client.chat.completions.create(
        model="assistant", messages=[{"role": "user", "content": "Hello"}], tools=TOOLS, max_tokens=3
    )
    assert completion.usage and 1 <= completion.usage.completion_tokens <= 3


def test_seeded_stream_repeats_the_answer_from_cached_state(model_url: str) -> None:
    def stream_answer() -> tuple[str, int | None]:
        *chunks, last_chunk = create_client(model_url).chat.completions.create(
            model="assistant",
            messages=create_messages("Which lamps are there?"),
            tools=TOOLS,
            temperature=0.7,
            top_p=1.0,
            max_tokens=12,
            seed=3,
            user="01JCONVERSATION",
            stream=True,
            stream_options={"include_usage": True},
        )
        assert last_chunk.usage and last_chunk.usage.prompt_tokens_details
        text = "".join(chunk.choices[0].delta.content or "" for chunk in chunks)
        return text, last_chunk.usage.prompt_tokens_details.cached_tokens

    first_text, _ = stream_answer()
    second_text, cached_tokens = stream_answer()
    assert first_text and second_text == first_text
    assert cached_tokens and cached_tokens >= 256


def test_json_schema_constrains_a_real_model(model_url: str) -> None:
    completion = create_client(model_url).chat.completions.create(
        model="assistant",
        messages=[{"role": "developer", "content": [{"type": "text", "text": "Describe the kitchen at night."}]}],
        response_format={"type": "json_schema", "json_schema": {"name": "room", "schema": SCHEMA}},
        max_completion_tokens=100,
    )
    assert_matches_schema(json.loads(completion.choices[0].message.content or ""))


def test_named_tool_choice_constrains_a_real_model(model_url: str) -> None:
    completion = create_client(model_url).chat.completions.create(
        model="assistant",
        messages=create_messages("Turn on Lamp 1"),
        tools=[{"type": "function", "function": {"name": name, "parameters": {"type": "object"}}} for name in "AB"],
        tool_choice={"type": "function", "function": {"name": "B"}},
    )
    [call] = completion.choices[0].message.tool_calls or []
    assert call.type == "function" and call.function.name == "B"


class Room(enum.StrEnum):
    HALL = "hall"
    BATH = "bath"


class Heat(pydantic.BaseModel):
    room: Room


class Ventilate(pydantic.BaseModel):
    rooms: list[Room] = pydantic.Field(min_length=1, max_length=2)


@pytest.mark.parametrize("models", [[Heat], [Ventilate, Heat]])
def test_required_tools_may_have_definitions(echo_url: str, models: list[type[pydantic.BaseModel]]) -> None:
    completion = create_client(echo_url).chat.completions.parse(
        model="echo",
        messages=[{"role": "user", "content": '<tool_call>{"name": "Heat", "arguments": {"room": "Hall"}}'}],
        tools=[openai.pydantic_function_tool(model) for model in models],
        tool_choice="required",
    )
    [call] = completion.choices[0].message.tool_calls or []
    assert call.function.parsed_arguments == Heat(room=Room.HALL)


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_text_completion_ends_at_a_stop_sequence(model_url: str) -> None:
    completion = create_client(model_url).completions.create(
        model="assistant", prompt="1, 2, 3, 4,", stop=[" 7"], max_tokens=30
    )
    assert (completion.choices[0].text, completion.choices[0].finish_reason) == (" 5, 6,", "stop")


def test_errors_raise_the_matching_exception(model_url: str) -> None:
    with pytest.raises(openai.AuthenticationError):
        create_client(model_url, "wrong").models.list()
    create_completion = create_client(model_url).chat.completions.create
    with pytest.raises(openai.NotFoundError):
        create_completion(model="missing", messages=create_messages("Hello"))
    with pytest.raises(openai.BadRequestError) as error:
        create_completion(model="assistant", messages=create_messages("word " * 20_000))
    assert error.value.code == "context_length_exceeded"


def test_streamed_tool_calls_and_their_results(echo_url: str) -> None:
    client = create_client(echo_url)
    messages = create_messages(TOOL_CALL_OUTPUT * 2)
    with client.chat.completions.stream(model="echo", messages=messages, tools=TOOLS) as stream:
        choice = stream.get_final_completion().choices[0]
    calls = choice.message.tool_calls or []
    assert choice.finish_reason == "tool_calls"
    assert [json.loads(call.function.arguments) for call in calls] == [TOOL_CALL_ARGUMENTS] * 2
    assert calls[0].id != calls[1].id

    messages += [choice.message.model_dump(), {"role": "tool", "tool_call_id": calls[0].id, "content": "Done"}]
    completion = client.chat.completions.create(model="echo", messages=messages, tools=TOOLS)
    assert (completion.choices[0].message.content, completion.choices[0].finish_reason) == ("Done", "stop")


def test_tool_syntax_is_text_when_tools_are_disabled(echo_url: str) -> None:
    completion = create_client(echo_url).chat.completions.create(
        model="echo", messages=create_messages(TOOL_CALL_OUTPUT), tools=TOOLS, tool_choice="none"
    )
    assert completion.choices[0].message.content == TOOL_CALL_OUTPUT


def test_stream_delivers_unicode_and_then_raises_on_a_failure(echo_url: str) -> None:
    messages = create_messages(UNICODE_TEXT + "\0")
    text = ""
    with pytest.raises(openai.APIError, match="requested failure"):
        for chunk in create_client(echo_url).chat.completions.create(model="echo", messages=messages, stream=True):
            text += chunk.choices[0].delta.content or ""
    assert text == UNICODE_TEXT


def test_final_assistant_message_is_continued(model_url: str) -> None:
    completion = create_client(model_url).chat.completions.create(
        model="assistant",
        messages=[{"role": "user", "content": "Count to ten."}, {"role": "assistant", "content": "1, 2, 3, 4,"}],
        max_tokens=6,
    )
    assert completion.choices[0].message.content == " 5, 6,"


def test_final_assistant_message_counts_toward_the_schema(model_url: str) -> None:
    def complete_answer(prefix: str) -> str:
        completion = create_client(model_url).chat.completions.create(
            model="assistant",
            messages=[{"role": "user", "content": "Describe the hall."}, {"role": "assistant", "content": prefix}],
            response_format={"type": "json_schema", "json_schema": {"name": "room", "schema": SCHEMA}},
        )
        return prefix + (completion.choices[0].message.content or "")

    assert_matches_schema(json.loads(complete_answer('{"is_dark": true, "ro')))
    with pytest.raises(openai.BadRequestError, match="final assistant message"):
        complete_answer("The hall")


CITY: Any = {"properties": {"city": {"type": "string", "maxLength": 12}}, "required": ["city"]}
COUNTRY: Any = {"properties": {"country": {"enum": ["France"]}}, "required": ["country"]}


@pytest.mark.parametrize(
    ("schema", "expected_keys"),
    [
        ({"type": "object", **CITY}, {"city"}),
        (CITY, {"city"}),
        ({"$ref": "#/$defs/City", "$defs": {"City": CITY}}, {"city"}),
        ({"allOf": [{"$ref": "#/$defs/City"}, COUNTRY], "$defs": {"City": CITY}}, {"city", "country"}),
        ({**CITY, "anyOf": [COUNTRY]}, {"city", "country"}),
    ],
)
def test_object_has_only_its_declared_properties(model_url: str, schema: Any, expected_keys: set[str]) -> None:
    completion = create_client(model_url).chat.completions.create(
        model="assistant",
        messages=[{"role": "user", "content": "Give the city, country, population and area of Paris as JSON."}],
        response_format={"type": "json_schema", "json_schema": {"name": "city", "schema": schema}},
        max_tokens=60,
    )
    assert json.loads(completion.choices[0].message.content or "").keys() == expected_keys


@pytest.mark.parametrize(
    "response_format",
    [
        {"type": "text"},
        {"type": "json_object"},
        {"type": "json_schema", "json_schema": {"name": "room", "schema": SCHEMA}},
    ],
)
def test_started_call_keeps_the_name_that_the_model_wrote(model_url: str, response_format: Any) -> None:
    def order_pizza(is_strict: bool) -> ChatCompletion:
        return create_client(model_url).chat.completions.create(
            model="assistant",
            messages=[
                {"role": "user", "content": "Order a pizza with order_pizza."},
                {"role": "assistant", "content": "<tool_call>"},
            ],
            tools=[tool | {"function": tool["function"] | {"strict": is_strict}} for tool in TOOLS],
            parallel_tool_calls=False,
            response_format=response_format,
            max_tokens=60,
        )

    for is_strict in (False, True):
        with pytest.raises(openai.BadRequestError, match="is not one of the offered tools"):
            order_pizza(is_strict)


def test_invalid_parameters_fail_only_a_strict_tool(model_url: str) -> None:
    def get_finish_reason(is_strict: bool) -> str:
        parameters: Any = {"properties": {"room": {"type": "str"}}}
        completion = create_client(model_url).chat.completions.create(
            model="assistant",
            messages=[{"role": "user", "content": "Hello"}, {"role": "assistant", "content": "Hello! How can I"}],
            tools=[
                {"type": "function", "function": {"name": 'a"\\\n語', "parameters": parameters, "strict": is_strict}}
            ],
            max_tokens=40,
        )
        return completion.choices[0].finish_reason

    assert get_finish_reason(is_strict=False) == "stop"
    with pytest.raises(openai.BadRequestError, match="parameters of the tool"):
        get_finish_reason(is_strict=True)


def test_call_of_a_tool_that_was_not_offered_is_not_returned(echo_url: str) -> None:
    messages = create_messages(TOOL_CALL_OUTPUT.replace("HassTurnOn", "function name"))
    completion = create_client(echo_url).chat.completions.create(model="echo", messages=messages, tools=TOOLS)
    assert (completion.choices[0].message.tool_calls, completion.choices[0].finish_reason) == (None, "stop")


def test_answer_ends_at_its_first_call_without_parallel_calls(echo_url: str) -> None:
    completion = create_client(echo_url).chat.completions.create(
        model="echo", messages=create_messages(TOOL_CALL_OUTPUT * 2), tools=TOOLS, parallel_tool_calls=False
    )
    assert len(completion.choices[0].message.tool_calls or []) == 1


def test_system_text_with_crlf_reuses_the_state_of_its_lf_form(model_url: str) -> None:
    text = "".join(f"Room {index} closes at ten.\n" for index in range(40))
    for system_text in [text, "\ufeff" + text.replace("\n", "\r\n")]:
        completion = create_client(model_url).chat.completions.create(
            model="assistant",
            messages=[{"role": "system", "content": system_text}, {"role": "user", "content": "Hello"}],
            max_tokens=0,
        )
    assert completion.usage and completion.usage.prompt_tokens_details
    assert (completion.usage.prompt_tokens_details.cached_tokens or 0) >= 256


@pytest.mark.parametrize(
    "field_schema",
    [
        {"type": "array", "items": {"type": "string"}, "uniqueItems": True},
        {"type": "string", "format": "entity_id"},
        {"type": "object", "propertyNames": {"enum": ["a"]}},
        {"type": "string", "pattern": r"^(?!^[-+.]*$)[+-]?0*\d*\.?\d*$"},
        {"type": "string", "pattern": r"^\w+\b$"},
        {"type": "string", "pattern": "^a$|^b$"},
        {"type": "integer", "minimum": -(2**63), "maximum": 2**63 - 1},
    ],
)
def test_schemas_of_pydantic_and_home_assistant_are_accepted(model_url: str, field_schema: Any) -> None:
    schema: Any = {"type": "object", "properties": {"value": field_schema}, "required": ["value"]}
    completion = create_client(model_url).chat.completions.create(
        model="assistant",
        messages=[{"role": "user", "content": "Give an example."}],
        response_format={"type": "json_schema", "json_schema": {"name": "example", "schema": schema}},
        max_tokens=2,
    )
    assert (completion.choices[0].message.content or "").startswith("{")
