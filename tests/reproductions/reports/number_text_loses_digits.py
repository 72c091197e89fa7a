"""A number that a call converts to a string must keep the model's digits: 3.10 is not "3.1".

An earlier call with a number makes the model write one. With --control, the version has no trailing zero.
"""

import re

from model_harness import GRANITE_PATH, Box, run_check

TOOL = {
    "type": "function",
    "function": {
        "name": "install_python",
        "description": "Install Python.",
        "parameters": {"type": "object", "properties": {"version": {"type": "string"}}, "required": ["version"]},
    },
}


def check_version(_, is_control):
    messages = []
    for version in [3.8, 3.9]:
        call = {"function": {"name": "install_python", "arguments": {"version": version}}}
        messages += [
            {"role": "user", "content": f"Install Python {version}"},
            {"role": "assistant", "tool_calls": [call]},
            {"role": "tool", "content": "Installed."},
            {"role": "assistant", "content": "Done."},
        ]
    messages.append({"role": "user", "content": f"Install Python {'3.11' if is_control else '3.10'}"})
    with Box(GRANITE_PATH) as box:

        def send_chat(max_tokens):
            return box.send_chat(messages, tools=[TOOL], options={"temperature": 0, "num_predict": max_tokens})

        status, response = send_chat(60)
        if status == 400:
            return None
        returned_text = response["message"]["tool_calls"][0]["function"]["arguments"]["version"]
        # A truncated call stays text. The longest such text has all digits.
        for max_tokens in range(response["eval_count"], 0, -1):
            if text := send_chat(max_tokens)[1]["message"]["content"]:
                break
    generated_text = re.search(r'"version": ([\d.]+)', text).group(1)
    if returned_text != generated_text:
        return f"the model wrote {generated_text}, and the call has {returned_text!r}"
    return None


run_check(check_version)
