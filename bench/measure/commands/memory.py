"""Print a real-model box's peak RSS after each of the stages that fill its buffers, cumulatively."""

import argparse
import json
import math
import re
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from bench.harness.lab_mesh import (
    BINARY_DIRECTORY,
    DEFAULT_MODEL_PATH,
    Answer,
    Node,
    read_peak_rss_mb,
    run_mesh,
    send_chat,
)
from bench.harness.memory import create_memory_size_wrapper, read_child_heap_mb, send_request_bursts
from bench.harness.real_model import create_request
from bench.harness.real_words import WordSource

# Leaves room for the chat format, a question and its answer.
FREE_TOKENS = 200
# No block is admitted to flash, so the conversations fill the node's memory tier.
CACHE_BUDGET_BYTES = 1000
CONVERSATION_COUNT = 56
CONVERSATION_TOKENS = 210
# New blocks reach the neighbors' catalogs within this time.
CATALOG_DELAY_S = 30
COMMANDS_PER_PREFILL = 8
PROMPT_TIMEOUT_S = 1800
FETCH_COUNT = 3


def configure_node(node: Node, state_format: str, **settings: int) -> None:
    path = Path(node.command[-1])
    path.write_text(path.read_text().replace("[model]", f'[model]\nstate_format = "{state_format}"'))
    for key, value in settings.items():
        path.write_text(re.sub(rf"(?m)^{key} = \d+", f"{key} = {value}", path.read_text()))
    node.restart()


def measure_stages(holders: list[Node], node: Node, context_tokens: int, executor: ThreadPoolExecutor) -> None:
    source = WordSource(DEFAULT_MODEL_PATH)
    template_names = [f"template{index}" for index in range(FETCH_COUNT)]

    def send_text(target: Node, name: str, token_count: int = context_tokens - FREE_TOKENS) -> Answer:
        text = f"{name} " + " ".join(source.select_words(name, token_count))
        request = create_request(text, "Write a long story about this text.")
        return send_chat(target.url, request, is_marked=name in template_names, timeout_s=PROMPT_TIMEOUT_S)

    def print_stage(name: str, **details: object) -> None:
        sizes = {"peak_rss_mb": round(read_peak_rss_mb(node.pid)), "child_mb": round(read_child_heap_mb(node.pid))}
        # The program's own pages can be evicted, so the rest counts against a small box's memory.
        status = Path(f"/proc/{node.pid}/status").read_text()
        sizes["file_mb"] = round(1.024e-3 * int(re.findall(r"RssFile:\s*(\d+)", status)[0]))
        print(json.dumps({"stage": name, **sizes, **details}), flush=True)

    print_stage("start")
    template_futures = [executor.submit(send_text, holder, name) for holder in holders for name in template_names]
    prefill_s = send_text(node, "private").first_token_s
    print_stage("a prompt that fills the context", prefill_s=round(prefill_s))

    send_chat(node.url, create_request("Reply in JSON.", "Hello.") | {"response_format": {"type": "json_object"}})
    # If the box were idle, it might compute the template as its verifier, and fetch nothing.
    conversation_count, fetch_time = 0, math.inf
    while conversation_count < CONVERSATION_COUNT or time.monotonic() < fetch_time:
        send_text(node, str(conversation_count), CONVERSATION_TOKENS)
        conversation_count += 1
        if all(future.done() for future in template_futures):
            fetch_time = min(fetch_time, time.monotonic() + CATALOG_DELAY_S)
    print_stage("a grammar and many conversations")
    answers = executor.map(lambda name: send_text(node, name), template_names)
    fetched_tokens = [answer.usage_chunk["kvmesh"]["fetched_tokens"] for answer in answers]
    print_stage("concurrent fetches that fill the context", fetched_tokens=fetched_tokens)

    future = executor.submit(send_text, node, "preempted")
    command_count = 0
    while not wait([future], timeout=prefill_s / COMMANDS_PER_PREFILL).done:
        send_text(node, "command", 10)
        command_count += 1
    prefill_s = round(future.result().first_token_s)
    print_stage("a prompt that fills the context, preempted", prefill_s=prefill_s, command_count=command_count)

    print_stage("bursts of large requests", statuses=sorted(send_request_bursts(node.url)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--context-tokens", type=int, default=4096)
    parser.add_argument("--thread-count", type=int, default=4, help="of the measured box; the three others use half")
    parser.add_argument("--state-format", default="coded", choices=["coded", "f16"])
    parser.add_argument("--memory-mb", type=int, help="the memory that the box is told it has; needs root")
    parser.add_argument("--binary-directory", type=Path, default=BINARY_DIRECTORY)
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        run_mesh(
            arguments.binary_directory,
            Path(directory),
            "--nodes=4",
            "--link-mbps=1000",
            f"--context-tokens={arguments.context_tokens}",
            model_path=DEFAULT_MODEL_PATH,
        ) as [*holders, node],
        ThreadPoolExecutor() as executor,
    ):
        context_tokens, thread_count = arguments.context_tokens, arguments.thread_count
        settings = {"state_format": arguments.state_format}
        for holder in holders:
            configure_node(holder, **settings, thread_count=max(1, thread_count // 2))
        if arguments.memory_mb:
            node.command = [*create_memory_size_wrapper(arguments.memory_mb), *node.command]
        configure_node(node, **settings, thread_count=thread_count, budget_bytes=CACHE_BUDGET_BYTES)
        measure_stages(holders, node, context_tokens, executor)
