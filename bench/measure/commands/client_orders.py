"""Measure how the order of a Home Assistant prompt's parts changes the accuracy of tool calls.

Home Assistant creates the request of each synthetic home. Boxes answer it greedily, and the calls are not executed.
The order `profile` selects the template, so the box arranges it. The others paste the template's text.
"""

import argparse
import itertools
import json
import operator
import os
import random
import statistics
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from queue import SimpleQueue
from typing import Any

from bench.harness.applications import INTEGRATIONS, run_home_assistant
from bench.harness.chat_proxy import request_answer, run_proxy
from bench.harness.lab_mesh import BINARY_DIRECTORY, DEFAULT_MODEL_PATH, Node, run_mesh
from bench.measure.homes import Home, create_home, fetch_profile, record_requests, send_demonstration_commands
from bench.measure.voice_commands import list_commands

ORDERS = ["client", "profile", "only-tools-moved", "only-text-moved", "house-after-tools", "text-after-tools"]
RESAMPLE_COUNT = 10_000


def arrange_request(order: str, house_text: str, body: Any, public_tools: list[Any]) -> dict[str, Any]:
    system_text = body["messages"][0]["content"]
    paragraph, _, rest = system_text.partition("\n\n")
    system_texts = {
        "client": [f"{house_text}\n{system_text}"],
        "profile": [system_text],
        "only-tools-moved": [f"{house_text}\n{system_text}"],
        "only-text-moved": [f"{house_text}\n{paragraph}", rest],
        "house-after-tools": [paragraph, f"{house_text}\n{rest}"],
        "text-after-tools": [house_text, system_text],
    }[order]
    tools = body["tools"]
    if order not in ("client", "profile", "only-text-moved"):
        tools = [tool for tool in public_tools if tool in tools] + [tool for tool in tools if tool not in public_tools]
    messages = [{"role": "system", "content": text} for text in system_texts]
    return {"model": "house" if order == "profile" else None, "messages": messages, "tools": tools}


def count_correct_calls(node: Node, home: Home, request: Any, command_count: int, log_path: Path) -> int:
    rng, correct_count = random.Random(str(home)), 0
    for command in rng.sample(list_commands(home, rng), command_count):
        messages = [*request["messages"], {"role": "user", "content": command.text}]
        fields = {"messages": messages, "temperature": 0, "max_tokens": 80, "parallel_tool_calls": False}
        answer = request_answer(f"{node.url}/api/chat", request | fields)
        is_correct = any(command.check_call(home, call["name"], call["arguments"]) for call in answer.calls)
        correct_count += is_correct
        with log_path.open("a") as log:
            print(json.dumps([command.text, is_correct, answer.calls, answer.text, answer.error]), file=log)
    return correct_count


def compute_interval(differences: list[float]) -> tuple[float, float]:
    """Return the 95 % bootstrap interval of the mean. The commands of one home are not independent."""
    rng = random.Random(0)
    means = (statistics.fmean(rng.choices(differences, k=len(differences))) for _ in range(RESAMPLE_COUNT))
    quantiles = statistics.quantiles(means, n=40)
    return quantiles[0], quantiles[-1]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--home-assistant", required=True, metavar="EXECUTABLE")
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--binary-directory", type=Path, default=BINARY_DIRECTORY)
    parser.add_argument("--model", type=Path, default=DEFAULT_MODEL_PATH)
    parser.add_argument("--house-text", type=Path, required=True)
    parser.add_argument("--orders", nargs="+", choices=ORDERS, default=ORDERS[:2], help="the first is the baseline")
    parser.add_argument("--seed", default="1")
    parser.add_argument("--home-count", type=int, default=24)
    parser.add_argument("--command-count", type=int, default=16, help="per home, at most 20")
    args = parser.parse_args()
    directory, house_text = args.output_directory.resolve(), args.house_text.read_text()
    homes = [create_home(f"{args.seed} {index}") for index in range(args.home_count)]
    options = [f"--nodes={len(os.sched_getaffinity(0))}", "--flash-mb=150"]
    with run_mesh(args.binary_directory, directory, *options, policy="local-only", model_path=args.model) as nodes:
        office, bodies, public_tools = nodes[0], {}, {}
        office.publish_template(directory, "house", house_text)
        with run_home_assistant(args.home_assistant, directory / "hass") as application, run_proxy(office.url) as proxy:
            for integration in INTEGRATIONS:
                agent_id = application.add_agent(proxy.url, integration)
                with record_requests(office, proxy, directory / integration):
                    send_demonstration_commands(application, agent_id)
                office.run_operator_command(directory, "client", "publish", integration, str(directory / integration))
                public_tools[integration] = fetch_profile(office, integration)["tools"]
                proxy.cancels_chats = True
                for home in homes:
                    application.set_devices(home.devices)
                    application.send_command(agent_id, "Hello.", home.satellite_area)
                proxy.cancels_chats = False
                bodies[integration] = [exchange.body for exchange in proxy.exchanges[-len(homes) :]]
        (directory / "requests.json").write_text(json.dumps([bodies, public_tools]))
        idle_nodes = SimpleQueue[Node]()
        for node, core in zip(nodes, os.sched_getaffinity(0), strict=True):
            node.command = ["taskset", "--cpu-list", str(core), *node.command]
            node.restart()
            idle_nodes.put(node)

        def measure_accuracy(integration: str, order: str, index: int) -> float:
            request = arrange_request(order, house_text, bodies[integration][index], public_tools[integration])
            node, log_path = idle_nodes.get(), directory / f"{integration}-{order}-{index}.jsonl"
            correct_count = count_correct_calls(node, homes[index], request, args.command_count, log_path)
            idle_nodes.put(node)
            return float(100 * correct_count / args.command_count)

        print("| Integration | Order | Correct (%) | Difference, with its 95 % interval |\n| --- | --- | --- | --- |")
        baselines: dict[str, list[float]] = {}
        with ThreadPoolExecutor(len(nodes)) as executor:
            for order, integration in itertools.product(args.orders, INTEGRATIONS):
                shares = list(executor.map(partial(measure_accuracy, integration, order), range(len(homes))))
                differences = list(map(operator.sub, shares, baselines.setdefault(integration, shares)))
                low, high = compute_interval(differences)
                difference = f"{statistics.fmean(differences):+.1f} ({low:+.1f} to {high:+.1f})"
                print(f"| {integration} | {order} | {statistics.fmean(shares):.1f} | {difference} |", flush=True)
