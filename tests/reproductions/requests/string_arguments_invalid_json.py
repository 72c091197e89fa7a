"""A call whose arguments are a string with a long zero-padded number passes validation as invalid JSON, and panics Ollama's route."""

import json

import requests
from client_harness import DEFAULT_MODEL, InvalidRun, create_tool, run_scenario

TOOLS = [create_tool("track_parcel", "Tracks a parcel", {"id": {"type": "integer"}}, ["id"])]


def check_call(building, is_control):
    box = building.create_box({"model.path": DEFAULT_MODEL, "model.thread_count": 2}).start_process()
    number = ("9" if is_control else "0") + "123456789012345678901"
    answer_prefix = '<tool_call>{"name": "track_parcel", "arguments": "{\\"id\\": ' + number + "}"
    request = {
        "tools": TOOLS,
        "temperature": 0,
        "max_tokens": 20,
        "stream": False,
        "messages": [
            {"role": "user", "content": f"Track parcel {number}"},
            {"role": "assistant", "content": answer_prefix},
        ],
    }
    violations = []
    status, body = box.send_chat(request)
    print(status, body.get("choices", body))
    if status == 200:
        calls = body["choices"][0]["message"].get("tool_calls")
        if not calls:
            raise InvalidRun("the model did not finish the call")
        arguments = calls[0]["function"]["arguments"]
        try:
            json.loads(arguments)
        except ValueError:
            violations.append(
                f"/v1/chat/completions returns the arguments {arguments}, which are not JSON, with status 200"
            )
    try:
        status, body = box.send_request("/api/chat", request)
        print(status, body.get("message", body))
    except requests.ConnectionError:
        lines = [line for line in (box.directory / "log").read_text().splitlines() if "panicked" in line]
        violations.append(f"/api/chat closes the connection without a response: {lines}")
    return "; ".join(violations) or None


run_scenario(check_call)
