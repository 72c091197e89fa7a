"""`"continue_final_message": false` and `"add_generation_prompt": true` are ignored after a final assistant message."""

from client_harness import DEFAULT_MODEL, InvalidRun, run_scenario

MESSAGES = [
    {"role": "user", "content": "Count from 1 to 6 in words."},
    {"role": "assistant", "content": "One, two, three,"},
]


def check_fields(building, is_control):
    box = building.create_box({"model.path": DEFAULT_MODEL, "model.thread_count": 2}).start_process()

    def get_answer(messages, fields):
        status, body = box.send_chat({"messages": messages, "temperature": 0, "max_tokens": 30, **fields})
        if status != 200:
            return status, body["error"]["message"]
        return status, body["choices"][0]["message"]["content"], body["usage"]["prompt_tokens"]

    continuation = get_answer(MESSAGES, {"continue_final_message": True, "add_generation_prompt": False})
    # An empty final message starts a new turn after the complete one.
    new_turn = get_answer([*MESSAGES, {"role": "assistant", "content": ""}], {})
    if continuation[0] != 200 or new_turn[0] != 200 or continuation == new_turn:
        raise InvalidRun(f"continuation {continuation}, new turn {new_turn}")
    violations = []
    for name, value in [("continue_final_message", False), ("add_generation_prompt", True)]:
        value, expected = (not value, continuation) if is_control else (value, new_turn)
        actual = get_answer(MESSAGES, {name: value})
        if actual != expected and not (actual[0] == 400 and name in actual[1]):
            violations.append(f"{name}={value} gives {actual}, expected {expected} or a 400")
    return "; ".join(violations) or None


run_scenario(check_fields)
