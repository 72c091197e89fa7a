"""Measure a household's waits on its own box, with the real model and the official clients.

The requests are shaped like Home Assistant's (through `ollama`) and Open WebUI's (through `openai`).
"""

import argparse
import json
import os
import signal
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import ollama
import openai

from bench.harness.lab_mesh import BINARY_DIRECTORY, Node, parse_metrics, read_peak_rss_mb, read_url, run_mesh
from bench.harness.real_model import create_system_text

PREFILL_TOKENS_PER_S = 43
# The token that ends SmolLM2's answers. Suppressing it makes an answer as long as max_tokens.
END_TOKEN = "2"
TOOLS: Any = [
    {
        "type": "function",
        "function": {
            "name": f"Hass{action}",
            "description": f"Performs the action {action} on a device or on all devices of an area",
            "parameters": {"type": "object", "properties": {key: {"type": "string"} for key in ("name", "area")}},
        },
    }
    for action in [
        "TurnOn",
        "TurnOff",
        "LightSet",
        "SetPosition",
        "SetVolume",
        "MediaPause",
        "MediaNext",
        "StartTimer",
        "GetState",
    ]
]
DEVICES = "".join(f"- names: Lamp {index}\n  domain: light\n  areas: Room {index % 9}\n" for index in range(45))


@dataclass
class Reply:
    text: str
    ttft_s: float


def read_reply(chunks: Iterator[str], start_time: float) -> Reply:
    text, ttft_s = "", None
    for chunk in chunks:
        text += chunk
        if text and ttft_s is None:
            ttft_s = time.monotonic() - start_time
    return Reply(text, ttft_s or time.monotonic() - start_time)


def send_command(node: Node, lamp_number: int, room: str = "Kitchen") -> Reply:
    system_text = f"You are a voice assistant. Devices:\n{DEVICES}You are in area {room}. Commands target this area."
    messages = [{"role": "system", "content": system_text}, {"role": "user", "content": f"Turn on lamp {lamp_number}"}]
    client, start_time = ollama.Client(node.url), time.monotonic()
    stream = client.chat("house", messages, tools=TOOLS, stream=True, options={"num_predict": 16, "temperature": 0})
    return read_reply((part.message.content or str(part.message.tool_calls or "") for part in stream), start_time)


def send_chat(node: Node, messages: Any, max_tokens: int | None, model: str = "house", **options: Any) -> Reply:
    client, start_time = openai.OpenAI(base_url=f"{node.url}/v1", api_key="unused"), time.monotonic()
    options |= {"max_tokens": max_tokens, "temperature": 0.8, "seed": 1, "logit_bias": {END_TOKEN: -100}}
    stream: Any = client.chat.completions.create(model=model, messages=messages, stream=True, **options)
    return read_reply((choice.delta.content or "" for chunk in stream for choice in chunk.choices), start_time)


def create_message(role: str, content: str) -> dict[str, str]:
    return {"role": role, "content": content}


def print_row(case: str, reply: Reply) -> None:
    print(f"| {case} | {reply.ttft_s:.1f} |", flush=True)


def measure_commands(node: Node, output_directory: Path) -> None:
    house_text = create_system_text(1)
    node.publish_template(output_directory, "house", f"{house_text}\nQuiet hours start at 22:00. Be brief.")
    send_command(node, 1)
    print_row("A warm command", send_command(node, 2))
    print_row("A command from another room", send_command(node, 3, "Hall"))
    (output_directory / "house.txt").write_text(f"{house_text}\nQuiet hours start at 21:00. Be brief.")
    operator_key = json.loads((output_directory / "cluster.json").read_text())["operator_key"]
    options = ["--yes", "--operator-key", operator_key, "--data-directory", str(node.data_directory)]
    stage = ["publish", str(output_directory / "house.txt"), "--stage"]
    for arguments, delay_s in ((stage, 90), (["activate", "house"], 5)):
        subprocess.run([node.command[0], "template", *arguments, *options], check=True, capture_output=True)
        time.sleep(delay_s)
    print_row("The first command after a staged edit", send_command(node, 4))


def measure_interruptions(node: Node, executor: ThreadPoolExecutor) -> None:
    messages = [create_message("user", "Write a long story.")]
    expected_text = send_chat(node, messages, 500).text
    for case, max_tokens, delay_s in (("a 500-token", 500, 5), ("an unlimited", None, 40)):
        answer = executor.submit(send_chat, node, messages, max_tokens)
        time.sleep(delay_s)
        assert not answer.done(), f"the answer took less than {delay_s} s"
        print_row(f"A command during {case} answer", send_command(node, 5))
        assert answer.result().text.startswith(expected_text), "the interrupted answer differs"


def measure_turns(node: Node, executor: ThreadPoolExecutor) -> None:
    messages = [create_message("user", "Explain the rules.")]
    answer = send_chat(node, messages, 200).text
    instructions = "Use the language of the chat, prefer accuracy to creativity, and reply only in JSON. " * 12
    tasks = [
        executor.submit(send_chat, node, [create_message("user", f"Generate {kind}. {instructions}{answer}")], 30)
        for kind in ("a title", "tags", "follow-up questions")
    ]
    time.sleep(5)
    messages += [create_message("assistant", answer), create_message("user", "And on Sunday?")]
    reply = send_chat(node, messages, 200)
    print_row("A second turn, behind title, tag and follow-up requests", reply)
    for task in tasks:
        task.result()
    time.sleep(25)
    messages += [create_message("assistant", reply.text), create_message("user", "And on Monday?")]
    print_row("A later turn after 25 s idle", send_chat(node, messages, 20))


def read_background_compute_s(node: Node) -> float:
    return parse_metrics(read_url(f"{node.url}/metrics") or "")["background_compute_seconds_total"]


def measure_templates(neighbor: Node, others: list[Node]) -> None:
    text = " ".join(create_system_text(seed) for seed in (2, 3, 4))
    messages = [create_message("system", text), create_message("user", "When does the gym close?")]
    marking = {"Kvmesh-Shared-Prefix-Bytes": str(len(text))}
    send_chat(neighbor, messages, 1, "", extra_headers=marking)
    # The verifier computes the template.
    time.sleep(120)
    node = min(others, key=read_background_compute_s)
    assert read_background_compute_s(node) < 1, "both boxes computed the template"
    for turn in (1, 2, 3):
        reply = send_chat(node, messages, 40, "", extra_headers=marking)
        print_row(f"Turn {turn} on a neighbor's 3,600-token template", reply)
        messages += [create_message("assistant", reply.text), create_message("user", "And the garden?")]
        time.sleep(10)
    messages[1:] = [create_message("user", "Where are the bicycles?")]
    send_chat(node, messages[1:], 1, "")
    print_row("Pasting that template without a mark", send_chat(node, messages, 1, ""))


def measure_restart(node: Node, peers: list[Node]) -> None:
    for peer in peers:
        os.kill(peer.pid, signal.SIGTERM)
    node.restart()
    print_row("The first command after a restart without peers", send_command(node, 6))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=["household", "template"])
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--binary-directory", type=Path, default=BINARY_DIRECTORY)
    args = parser.parse_args()
    options = ["--nodes", "3", "--prefill-tokens-per-s", str(PREFILL_TOKENS_PER_S)]
    # Without copies, the template is fetched.
    policy = "no-replication" if args.scenario == "template" else "default"
    mesh = run_mesh(args.binary_directory, args.output_directory, *options, policy=policy)
    with mesh as (node, *peers), ThreadPoolExecutor() as executor:
        print("| Case | TTFT (s) |\n| --- | --- |")
        if args.scenario == "template":
            measure_templates(node, peers)
            return
        measure_commands(node, args.output_directory)
        measure_interruptions(node, executor)
        measure_turns(node, executor)
        peak_rss_mb = read_peak_rss_mb(node.pid)
        measure_restart(node, peers)
        print(f"\nPeak RSS before the restart: {peak_rss_mb:.0f} MB")
