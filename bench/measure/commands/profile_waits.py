"""Replay Home Assistant's and Open WebUI's requests on a mesh with client profiles, and print the waits.

The files are request bodies for /api/chat, such as those of `kvmesh client record` with a user message added.
A wait lasts until the complete tool call, or else the first text. Each answer is compared with that of a
request that may reuse no private state.
"""

import argparse
import copy
import json
import subprocess
import time
import urllib.request
from pathlib import Path
from typing import Any

from bench.harness.lab_mesh import (
    BINARY_DIRECTORY,
    TOOL_MODEL_PATH,
    Node,
    read_peak_rss_mb,
    read_url,
    run_mesh,
)

PREPARATION_TIMEOUT_S = 3600
REQUEST_TIMEOUT_S = 900
CHAT_QUESTIONS = [
    f"What do the house rules say about {topic}?"
    for topic in ["bicycles", "pets", "the laundry", "guests", "parcels", "barbecues", "rubbish", "fire", "repairs"]
]


def send_request(node: Node, body: dict[str, Any], **fields: Any) -> tuple[float, dict[str, Any], dict[str, Any]]:
    """Return the wait, the assistant's message and the response's kvmesh object."""
    body = {**body, "stream": True, "options": {"temperature": 0, "num_predict": 100}, **fields}
    start_time, wait_s = time.monotonic(), None
    message: dict[str, Any] = {"role": "assistant", "content": "", "tool_calls": []}
    with urllib.request.urlopen(f"{node.url}/api/chat", json.dumps(body).encode(), REQUEST_TIMEOUT_S) as response:
        for part in map(json.loads, response):
            message["content"] += part["message"]["content"]
            message["tool_calls"] += [{"function": call["function"]} for call in part["message"].get("tool_calls", [])]
            if wait_s is None and (message["content"] or message["tool_calls"]):
                wait_s = time.monotonic() - start_time
    return wait_s or time.monotonic() - start_time, message, part.get("kvmesh", {})


def get_node_status(node: Node) -> Any:
    return json.loads(read_url(f"{node.url}/status") or "")["node"]


def wait_until_prepared(node: Node, min_token_count: int = 1) -> int:
    """Return the number of prepared tokens."""
    start_time = time.monotonic()
    while time.monotonic() < start_time + PREPARATION_TIMEOUT_S:
        profiles = get_node_status(node)["client_profiles"]
        saved_count, count = (sum(item[key] for item in profiles) for key in ("saved_token_count", "token_count"))
        if saved_count == count >= min_token_count and all(profile["token_count"] for profile in profiles):
            print(f"| Preparation | {time.monotonic() - start_time:.0f} | {count} |", flush=True)
            return int(count)
        time.sleep(1)
    raise TimeoutError(f"the profiles were not prepared within {PREPARATION_TIMEOUT_S} s")


def add_device(body: dict[str, Any]) -> dict[str, Any]:
    body = copy.deepcopy(body)
    text, separator = body["messages"][0]["content"], "\n- names: "
    body["messages"][0]["content"] = text.replace(separator, f"{separator}Aquarium\n  domain: light{separator}", 1)
    return body


def measure_chat(node: Node, body: dict[str, Any]) -> None:
    messages, waits_s = list(body["messages"]), []
    for question in [*CHAT_QUESTIONS, "Thank you."]:
        wait_s, message, sources = send_request(node, body, messages=messages)
        waits_s.append(wait_s)
        messages += [message, *({"role": "tool", "content": "{}"} for _ in message["tool_calls"])]
        messages.append({"role": "user", "content": question})
    token_count = sources["local_tokens"] + sources["computed_tokens"]
    print(f"| The slowest of ten chat messages, which end at {token_count} tokens | {max(waits_s):.1f} | |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--binary-directory", type=Path, default=BINARY_DIRECTORY)
    parser.add_argument("--model", type=Path, default=TOOL_MODEL_PATH)
    parser.add_argument("--house-text", type=Path, required=True)
    parser.add_argument("--voice-recordings", nargs="+", required=True, help="of the demonstration homes")
    parser.add_argument("--chat-recordings", nargs="+", required=True, help="the first is also replayed")
    parser.add_argument("--home", type=Path, required=True, help="a household whose tools a recording has")
    parser.add_argument("--other-room", type=Path, required=True, help="the same household")
    parser.add_argument("--unrecorded-homes", type=Path, nargs="*", default=[], help="with other sets of tools")
    parser.add_argument("--no-comparison", action="store_true", help="saves two minutes per request")
    parser.add_argument("lab_options", nargs="*", default=["--nodes=3", "--prefill-tokens-per-s=43"], help="after --")
    args = parser.parse_args()
    directory, house_text = args.output_directory, args.house_text.read_text()
    home, other_room, chat = (
        json.loads(Path(path).read_text()) for path in (args.home, args.other_room, args.chat_recordings[0])
    )
    mesh = run_mesh(args.binary_directory, directory, *args.lab_options, policy="default", model_path=args.model)
    with mesh as nodes:
        origin, node = nodes[0], nodes[-1]
        operator_key = json.loads((directory / "cluster.json").read_text())["operator_key"]
        answers: list[tuple[dict[str, Any], dict[str, Any]]] = []

        def run_command(*arguments: str) -> None:
            options = ["--yes", "--operator-key", operator_key, "--data-directory", str(origin.data_directory)]
            with (directory / "commands.log").open("a") as log:
                subprocess.run([origin.command[0], *arguments, *options], check=True, stdout=log, stderr=log)

        def measure_case(case: str, body: dict[str, Any], delay_s: float = 10) -> None:
            time.sleep(delay_s)
            wait_s, message, sources = send_request(node, body)
            answers.append((body, message))
            print(f"| {case} | {wait_s:.1f} | {sources.get('computed_tokens')} |", flush=True)

        origin.publish_template(directory, "house", house_text)
        run_command("client", "publish", "voice", *args.voice_recordings)
        run_command("client", "publish", "chat", *args.chat_recordings)
        print("| Case | Wait (s) | Computed tokens |\n| --- | --- | --- |")
        time.sleep(5)
        prepared_count = wait_until_prepared(node)
        measure_case("A household's first command", home)
        measure_case("Another room", other_room)
        measure_case("One more device", add_device(home))
        for path in args.unrecorded_homes:
            measure_case(f"The first command of {path.stem}", json.loads(path.read_text()))
        measure_case("The first command again", home)
        measure_case("Open WebUI's first answer, right after that", chat, delay_s=0)
        measure_chat(node, chat)
        private_mb = get_node_status(node)["private_bytes"] / 1e6
        print(f"| Peak RSS {read_peak_rss_mb(node.pid):.0f} MB, private blocks {private_mb:.0f} MB | | |")
        for body, message in [] if args.no_comparison else answers:
            assert send_request(node, body, cache_prompt=False)[1] == message, "an answer differs without the cache"

        (directory / "house.txt").write_text(f"{house_text}\nThe lift is out of order on Friday.")
        run_command("template", "publish", str(directory / "house.txt"), "--stage")
        wait_until_prepared(node, prepared_count + 1)
        run_command("template", "activate", "house")
        measure_case("After a staged edit", home)
