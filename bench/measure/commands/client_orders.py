"""Measure how the order of a Home Assistant prompt's parts changes the accuracy of tool calls.

Each order is sent as a raw prompt, rendered with the model's chat template, so no grammar applies.
The order `box` sends the chat request itself to a published template. Calls are not executed.
"""

import argparse
import json
import re
import urllib.error
import urllib.request
from pathlib import Path
from typing import Any

import gguf
import jinja2

from bench.harness.lab_mesh import TIMEOUT_S, TOOL_MODEL_PATH
from bench.measure.voice_commands import COMMANDS

ORDERS = ["client", "profile", "one-turn", "house-after-tools", "text-after-tools", "box"]
END_OF_TURN = "<|end_of_text|>"
Call = tuple[str, dict[str, Any]]


def load_chat_template(model_path: Path) -> jinja2.Template:
    environment = jinja2.Environment(trim_blocks=True, lstrip_blocks=True)
    environment.filters["tojson"] = lambda value: json.dumps(value, ensure_ascii=False)
    return environment.from_string(gguf.GGUFReader(model_path).fields["tokenizer.chat_template"].contents())


def render_prompt(template: jinja2.Template, order: str, house: str, body: Any, names: list[str], text: str) -> str:
    """names are the profile's tools, in its order."""
    system_text = body["messages"][0]["content"]
    paragraph, _, rest = system_text.partition("\n\n")
    system_texts = {
        "client": [f"{house}\n{system_text}"],
        "profile": [f"{house}\n{paragraph}", rest],
        "one-turn": [f"{house}\n{paragraph}"],
        "house-after-tools": [paragraph, f"{house}\n{rest}"],
        "text-after-tools": [house, system_text],
    }[order]
    ranks = {name: index for index, name in enumerate(names if order != "client" else [])}
    tools = sorted(body["tools"], key=lambda tool: ranks.get(tool["function"]["name"], len(ranks)))
    messages = [{"role": "system", "content": content} for content in system_texts]
    messages.append({"role": "user", "content": text})
    prompt = template.render(messages=messages, tools=tools, add_generation_prompt=True)
    return prompt.replace(END_OF_TURN, f"\n\n{rest}{END_OF_TURN}", 1) if order == "one-turn" else prompt


def post_json(url: str, body: dict[str, Any]) -> Any:
    body |= {"stream": False, "options": {"temperature": 0, "num_predict": 80}}
    with urllib.request.urlopen(url, json.dumps(body).encode(), timeout=TIMEOUT_S) as response:
        return json.load(response)


def request_raw_call(url: str, prompt: str) -> Call:
    text = post_json(f"{url}/api/generate", {"prompt": prompt, "raw": True})["response"]
    try:
        call = json.JSONDecoder().raw_decode(re.sub(r"^\s*(<tool_call>)?\s*", "", text))[0]
        return call["name"], dict(call["arguments"])
    except (ValueError, KeyError, TypeError):
        return text, {}


def request_chat_call(url: str, body: Any, text: str) -> Call:
    messages = [body["messages"][0], {"role": "user", "content": text}]
    try:
        response = post_json(f"{url}/api/chat", {"model": body["model"], "messages": messages, "tools": body["tools"]})
    except urllib.error.HTTPError as error:
        return error.read().decode(), {}
    calls = [call["function"] for call in response["message"].get("tool_calls", [])]
    return (calls[0]["name"], calls[0]["arguments"]) if calls else (response["message"]["content"], {})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("request", type=Path, help="a request body of the home in bench/measure/voice_commands.py")
    parser.add_argument("--url", required=True, help="of a box that runs --model")
    parser.add_argument("--house-text", type=Path, required=True)
    parser.add_argument("--tool-order", type=Path, required=True, help="the profile's tool names, one per line")
    parser.add_argument("--model", type=Path, default=TOOL_MODEL_PATH)
    parser.add_argument("--orders", nargs="+", choices=ORDERS, default=ORDERS[:-1])
    parser.add_argument("--log", type=Path, required=True, help="receives each call as a line of JSON")
    args = parser.parse_args()
    body, template = json.loads(args.request.read_text()), load_chat_template(args.model)
    house, names = args.house_text.read_text(), args.tool_order.read_text().split()
    print(f"| Order | Correct of {len(COMMANDS)} | Ignoring floor and device_class |\n| --- | --- | --- |")
    for order in args.orders:
        results = []
        for command in COMMANDS:
            if order == "box":
                call = request_chat_call(args.url, body, command.text)
            else:
                call = request_raw_call(args.url, render_prompt(template, order, house, body, names, command.text))
            results.append([command.check_call(*call, is_lenient) for is_lenient in (False, True)])
            with args.log.open("a") as log:
                print(json.dumps([order, command.text, results[-1], call]), file=log)
        strict_count, lenient_count = map(sum, zip(*results, strict=True))
        print(f"| {order} | {strict_count} | {lenient_count} |", flush=True)
