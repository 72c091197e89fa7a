"""Compare one box with llama-server through HTTP: cold prompts, warm questions, decoding and tool calls.

Needs scripts/get-model.sh and `cargo build --release`. Run it under `taskset`. Each round has new
texts, and alternates between the servers case by case. llama-server runs with and without flash
attention, and each case is compared with the faster median. Prints medians and ranges in ms.
"""

import argparse
import json
import os
import random
import socket
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, nullcontext
from functools import partial
from pathlib import Path
from typing import Any

from bench.harness.lab_mesh import (
    BINARY_DIRECTORY,
    MODEL_PATH,
    TIMEOUT_S,
    Answer,
    read_url,
    run_process,
    send_chat,
    wait_for_endpoint,
    wait_until,
)
from bench.harness.real_model import create_request, create_system_text

CONTEXT_TOKENS = 8192
# Lets a server finish its work after an answer, such as saving blocks.
IDLE_TIME_S = 0.7
PEER_SETTINGS = [["--flash-attn", "on"], ["--flash-attn", "off", "--ubatch-size", "128"]]
TOPICS = ["winter", "summer", "parties", "repairs", "visitors", "children", "music", "cooking", "pets"]
ROOMS = ["Kitchen", "Bedroom", "Hall", "Study", "Bathroom", "Balcony"]
DEVICES = ["Ceiling Light", "Reading Lamp", "Fan", "Heater", "Blinds", "Speaker"]
STRING, INTEGER = {"type": "string"}, {"type": "integer"}
# Each tool's parameters, and a command that needs it.
TOOLS: dict[str, tuple[dict[str, Any], str]] = {
    "turn_on": ({"device": STRING}, "Turn on the {room} {device}."),
    "turn_off": ({"device": STRING}, "Switch off the {room} {device}."),
    "set_brightness": ({"device": STRING, "percent": INTEGER}, "Dim the {room} Reading Lamp to {number} percent."),
    "set_temperature": ({"room": STRING, "degrees": INTEGER}, "Set the {room} to {number} degrees."),
    "set_fan_speed": (
        {"device": STRING, "speed": {"type": "string", "enum": ["low", "medium", "high"]}},
        "Set the {room} Fan to high.",
    ),
    "start_timer": ({"minutes": INTEGER, "label": STRING}, "Start a timer of {number} minutes for the pasta."),
    "add_to_shopping_list": ({"items": {"type": "array", "items": STRING}}, "Add rice and olive oil to my list."),
    "play_music": ({"query": STRING, "room": STRING}, "Play some jazz in the {room}."),
    "get_weather": ({"city": STRING}, "What is the weather in Lisbon?"),
    "start_vacuum": ({"room": STRING}, "Vacuum the {room}."),
}

# By case: each sample's times in ms, for each llama-server and then the box.
Samples = dict[str, list[list[float]]]
# Sends a request in OpenAI's format to one server.
Client = Callable[[dict[str, Any]], Answer]


@contextmanager
def run_box(arguments: argparse.Namespace) -> Iterator[str]:
    with tempfile.TemporaryDirectory() as directory:
        config_path, data_directory = Path(directory, "kvmesh.toml"), Path(directory, "data")
        config_path.write_text(f"[model]\nthread_count = {arguments.threads}\ncontext_tokens = {CONTEXT_TOKENS}\n")
        command = [arguments.binary, "serve", "--config", config_path, "--data-directory", data_directory]
        command += ["--model", arguments.model, "--http-address", "127.0.0.1:0", "--mesh-address", "127.0.0.1:0"]
        with run_process([*map(str, command), "--log-level", "error"]) as process:
            url = wait_for_endpoint(process, data_directory)["url"]
            wait_until(lambda: read_url(f"{url}/healthz"), "the box is ready")
            yield url


@contextmanager
def run_llama_server(arguments: argparse.Namespace, settings: list[str]) -> Iterator[str]:
    with socket.create_server(("127.0.0.1", 0)) as reservation:
        port = reservation.getsockname()[1]
    command = [arguments.llama_server, "-m", arguments.model, "-t", arguments.threads, "-c", CONTEXT_TOKENS]
    command += ["--port", port, "--parallel", 1, "--cache-ram", 0, *settings]
    url = f"http://127.0.0.1:{port}"
    with run_process(list(map(str, command)), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as server:
        wait_until(lambda: server.poll() is not None or read_url(f"{url}/health"), "llama-server is ready")
        yield url


def send_ollama_chat(url: str, request: dict[str, Any]) -> Answer:
    model = json.loads(read_url(f"{url}/api/tags") or "")["models"][0]["name"]
    options = {"num_predict": request["max_tokens"], "temperature": request["temperature"]}
    body = {"model": model, "messages": request["messages"], "tools": request.get("tools", []), "options": options}
    text, first_token_s, start_time = "", None, time.monotonic()
    with urllib.request.urlopen(f"{url}/api/chat", json.dumps(body).encode(), TIMEOUT_S) as response:
        for chunk in map(json.loads, response):
            text += chunk["message"]["content"]
            if text and first_token_s is None:
                first_token_s = time.monotonic() - start_time
    total_s = time.monotonic() - start_time
    return Answer(text, first_token_s or total_s, total_s, {"usage": {"completion_tokens": chunk["eval_count"]}})


def list_text_cases(seed: int, token_count: int) -> Iterator[tuple[str, dict[str, Any]]]:
    rules = " ".join(create_system_text(100 * seed + token_count + index) for index in range(4)).split(". ")
    # A rule has 9 tokens. The length varies, so that the text ends anywhere in a slice.
    system_text = ". ".join(rules[: token_count // 9 + seed % 7]) + "."
    for index, topic in enumerate(random.Random(seed).sample(TOPICS, 5)):
        question = f"{topic.title()} matter here. Write a long story about that for the residents."
        yield f"{'Question' if index else 'Prefill'} at {token_count}", create_request(system_text, question)


def list_tool_cases(seed: int) -> Iterator[tuple[str, dict[str, Any]]]:
    rng = random.Random(seed)
    devices = "\n".join(f"- {room} {device}" for room in rng.sample(ROOMS, len(ROOMS)) for device in DEVICES)
    tools = []
    for name, (properties, _) in TOOLS.items():
        parameters = {"type": "object", "properties": properties, "required": list(properties)[:1]}
        function = {"name": name, "description": name.replace("_", " ").capitalize(), "parameters": parameters}
        tools.append({"type": "function", "function": function})
    for index, (_, command) in enumerate(rng.sample(list(TOOLS.values()), len(TOOLS))):
        text = command.format(room=rng.choice(ROOMS), device=rng.choice(DEVICES), number=rng.randint(15, 25))
        request = create_request(f"You control a home with these devices:\n{devices}", text)
        yield "Tool call" if index else "", {**request, "tools": tools, "max_tokens": 80}


def format_samples(values: list[float]) -> str:
    return f"{statistics.median(values):.2f} ({min(values):.2f} to {max(values):.2f})"


def measure_case(name: str, request: dict[str, Any], clients: list[Client], samples: Samples) -> None:
    answers = []
    for send_request in clients:
        answers.append(send_request(request))
        time.sleep(IDLE_TIME_S)
    counts = [answer.usage_chunk["usage"]["completion_tokens"] for answer in answers]
    print(json.dumps([name, counts, [round(answer.total_s, 3) for answer in answers]]), file=sys.stderr)
    if name.startswith(("Prefill", "Question")):
        samples[name].append([1000 * answer.first_token_s for answer in answers])
        if min(counts) > 8:
            decode_times_s = [answer.total_s - answer.first_token_s for answer in answers]
            token_times_ms = [1000 * time_s / (count - 1) for time_s, count in zip(decode_times_s, counts, strict=True)]
            samples[f"Decode at {name.split()[-1]}"].append(token_times_ms)
    # Calls of different lengths are not comparable.
    elif name and max(counts) - min(counts) <= 1:
        samples[name].append([1000 * answer.total_s for answer in answers])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--llama-server", default="llama-server", help="the executable")
    parser.add_argument("--binary", type=Path, default=BINARY_DIRECTORY / "kvmesh")
    parser.add_argument("--model", type=Path, default=MODEL_PATH)
    parser.add_argument("--threads", type=int, default=min(4, len(os.sched_getaffinity(0))))
    parser.add_argument("--tokens", type=int, nargs="*", default=[1200, 4000], help="the system messages' lengths")
    parser.add_argument("--tools", action="store_true", help="also time complete tool calls")
    parser.add_argument("--ollama", action="store_true", help="ask the box through the Ollama API")
    parser.add_argument("--one-box", action="store_true", help="keep the box, which then preloads earlier texts")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3], help="one round each")
    parser.add_argument("--peer-setting", type=int, choices=range(len(PEER_SETTINGS)), help="run only this peer")
    arguments = parser.parse_args()
    peer_settings = PEER_SETTINGS if arguments.peer_setting is None else [PEER_SETTINGS[arguments.peer_setting]]
    samples: Samples = defaultdict(list)
    with ExitStack() as exit_stack:
        peer_urls = [exit_stack.enter_context(run_llama_server(arguments, settings)) for settings in peer_settings]
        kept_url = exit_stack.enter_context(run_box(arguments)) if arguments.one_box else None
        for seed in arguments.seeds:
            series = [list_text_cases(seed, token_count) for token_count in arguments.tokens]
            for cases in series + ([list_tool_cases(seed)] if arguments.tools else []):
                # Like the peers, a new box has only this text.
                with nullcontext(kept_url) if kept_url else run_box(arguments) as box_url:
                    clients: list[Client] = [partial(send_chat, url) for url in peer_urls]
                    clients.append(partial(send_ollama_chat if arguments.ollama else send_chat, box_url))
                    time.sleep(IDLE_TIME_S)
                    for name, request in cases:
                        measure_case(name, request, clients, samples)
    print("| Case | Samples | llama-server (ms) | kvmesh (ms) | Ratio |\n| --- | --- | --- | --- | --- |")
    for name, rows in sorted(samples.items()):
        *peer_columns, box_ms = map(list, zip(*rows, strict=True))
        peer_ms = min(peer_columns, key=statistics.median)
        ratios = [peer / box for peer, box in zip(peer_ms, box_ms, strict=True)]
        print(f"| {name} | {len(ratios)} | {' | '.join(map(format_samples, (peer_ms, box_ms, ratios)))} |")
