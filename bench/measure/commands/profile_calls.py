"""Count the right, wrong, unwanted and refused calls for many house texts, without and with a client profile.

Each house text gets a box of its own, which answers greedily. Commands expect a call. Greetings and questions about
the house or the world expect text, so a call is unwanted, and markup is wrong.
"""

import argparse
import json
import os
import random
import re
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from queue import SimpleQueue
from typing import Any

from bench.harness.applications import Device
from bench.harness.chat_proxy import Answer, request_answer
from bench.harness.lab_mesh import BINARY_DIRECTORY, DEFAULT_MODEL_PATH, Node, run_mesh
from bench.measure.homes import Home
from bench.measure.house_texts import create_house_texts
from bench.measure.output_requests import INTEGER, STRING, create_object
from bench.measure.voice_commands import Command, list_commands

COMMAND_COUNT = 10
GREETINGS = ["Hello", "Good morning!", "Thank you.", "Good night.", "How are you?", "Never mind."]
QUESTIONS = ["When is paper collected?", "May I keep a dog?", "What does a wash cost?", "What is the capital of Peru?"]
DEVICE_PATTERN = re.compile(r"- names: (.*)\n  domain: (.*)\n(?:  areas: (.*)\n)?")
COLUMNS = [("command", outcome) for outcome in ("right", "wrong", "text", "markup", "refused")]
COLUMNS += [("other", outcome) for outcome in ("text", "unwanted", "markup", "refused")]
FILTERS = {"name": STRING, "area": STRING}
TOOLS = {
    "speaker__broadcast": ("Speaks a message aloud in the flat.", {"message": STRING}),
    "home__GetLiveContext": ("Returns the present state of devices and rooms.", FILTERS),
    "device__TurnOn": ("Switches a device on.", FILTERS),
    "device__TurnOff": ("Switches a device off.", FILTERS),
    "light__LightSet": ("Changes a lamp's brightness or color.", FILTERS | {"color": STRING, "brightness": INTEGER}),
    "clock__GetDateTime": ("Returns the date and the time of day.", {}),
}
DEVICES = [Device("Kettle", "switch", "Kitchen"), Device("Floor Lamp", "light", "Study")]
DEVICES += [Device("Night Light", "light", "Bedroom"), Device("Porch Lamp", "light", "Porch")]


def create_small_request() -> dict[str, Any]:
    devices = "".join(f"- names: {item.name}\n  domain: {item.domain}\n  areas: {item.area}\n" for item in DEVICES)
    text = f"You control a flat by voice. Reply in short sentences.\n\nDevices:\n{devices}\nUse the tools for devices."
    functions = [
        {"name": name, "description": description, "parameters": create_object(properties)}
        for name, (description, properties) in TOOLS.items()
    ]
    tools = [{"type": "function", "function": function} for function in functions]
    return {"messages": [{"role": "system", "content": text}], "tools": tools}


def publish_profile(node: Node, directory: Path, name: str, request: Any) -> None:
    paths = [directory / f"{name}-{index}.json" for index in range(2)]
    for path, prefix in zip(paths, ("North", "South"), strict=True):
        path.write_text(json.dumps(request).replace("- names: ", f"- names: {prefix} "))
    node.run_operator_command(directory, "client", "publish", name, *map(str, paths), "--distinct-homes")


def judge_answer(home: Home, command: Command | None, answer: Answer) -> str:
    if answer.error:
        return "refused"
    if not answer.calls:
        return "markup" if "<tool_call>" in answer.text else "text"
    if command is None:
        return "unwanted"
    return "right" if all(command.check_call(home, **call) for call in answer.calls) else "wrong"


def send_inputs(node: Node, request: Any, house_text: str, order: str, seed: str) -> list[dict[str, Any]]:
    system_text, rng = request["messages"][0]["content"], random.Random(seed)
    home = Home([Device(*fields) for fields in DEVICE_PATTERN.findall(system_text)], None)
    commands = [
        command
        for command in list_commands(home, rng)
        if any(tool["function"]["name"].endswith(command.tool) for tool in request["tools"])
    ]
    inputs: list[tuple[str, Command | None]] = [(item.text, item) for item in rng.sample(commands, COMMAND_COUNT)]
    inputs += [(text, None) for text in rng.sample(GREETINGS, 3) + rng.sample(QUESTIONS, 3)]
    system = {"role": "system", "content": system_text if order == "profile" else f"{house_text}\n{system_text}"}
    body = {"model": "house" if order == "profile" else None, "tools": request["tools"], "temperature": 0}
    results = []
    for text, command in inputs:
        fields = {"messages": [system, {"role": "user", "content": text}], "max_tokens": 80, "stream": False}
        answer = request_answer(f"{node.url}/api/chat", body | fields)
        assert answer.error or ("client_profile" in answer.sources) == (order == "profile"), answer
        answer.calls = [{"name": call["name"], "arguments": call["arguments"]} for call in answer.calls]
        result = {"kind": "command" if command else "other", "outcome": judge_answer(home, command, answer)}
        results.append(result | {"input": text, "calls": answer.calls, "text": answer.text, "error": answer.error})
    return results


def print_counts(results: list[dict[str, Any]], key: str) -> None:
    counts = Counter((result[key], result["order"], result["kind"], result["outcome"]) for result in results)
    print(f"\n| {key} | order |", " | ".join(map(": ".join, COLUMNS)), "|\n" + "| --- " * (len(COLUMNS) + 2) + "|")
    for row in dict.fromkeys((result[key], result["order"]) for result in results):
        print("|", " | ".join([*row, *(str(counts[*row, *column]) for column in COLUMNS)]), "|")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--binary-directory", type=Path, default=BINARY_DIRECTORY)
    parser.add_argument("--model", type=Path, default=DEFAULT_MODEL_PATH)
    parser.add_argument("--seed", default="1", help="of the generated house texts and of the inputs")
    parser.add_argument("--house-texts", type=Path, nargs="+", default=[], help="further texts")
    parser.add_argument("--requests", type=Path, nargs="+", default=[], help="recorded by Home Assistant")
    args = parser.parse_args()
    house_texts = create_house_texts(args.seed) | {path.stem: path.read_text() for path in args.house_texts}
    requests = {"six-tools": create_small_request()}
    requests |= {f"recorded-{index}": json.loads(path.read_text()) for index, path in enumerate(args.requests)}
    idle_cores = SimpleQueue[int]()
    for core in os.sched_getaffinity(0):
        idle_cores.put(core)

    def measure_house(name: str) -> list[dict[str, Any]]:
        directory, results, core = args.output_directory.resolve() / name, [], idle_cores.get()
        # Applies to this thread, and to the processes that it starts.
        os.sched_setaffinity(0, [core])
        options = ["--nodes=1", "--flash-mb=150"]
        with run_mesh(args.binary_directory, directory, *options, policy="local-only", model_path=args.model) as [node]:
            node.publish_template(directory, "house", house_texts[name])
            for client, request in requests.items():
                publish_profile(node, directory, client, request)
                for order in ("profile", "client"):
                    answers = send_inputs(node, request, house_texts[name], order, f"{args.seed} {name}")
                    results += [{"house": name, "client": client, "order": order} | answer for answer in answers]
        idle_cores.put(core)
        return results

    with ThreadPoolExecutor(idle_cores.qsize()) as executor:
        results = [result for results in executor.map(measure_house, house_texts) for result in results]
    (args.output_directory / "answers.jsonl").write_text("".join(json.dumps(result) + "\n" for result in results))
    print_counts(results, "house")
    print_counts(results, "client")
