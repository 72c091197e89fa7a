#!/usr/bin/env python3
"""Sends varied concurrent load to real processes during faults, and checks the promises that a client or a disk shows.

Exits with 1 if a promise was violated, and with 2 if the checker missed a planted violation.
"""

import argparse
import json
import os
import random
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import asdict
from pathlib import Path
from typing import Any

from audit_checker import CANARY, CATALOG_LIMIT_S, check_record, format_reference_key
from audit_client import send_request
from audit_faults import FaultInjector
from audit_operator import TEMPLATE_NAME, Operator, get_status
from audit_plants import list_undetected_violations
from audit_record import Exchange, Messages, Record
from harness.lab_mesh import Node, run_process, send_chat, wait_until

WORDS = "the door lamp water key rule room open night floor café 温度 heat, guest. 22:00 bicycle window".split()  # noqa: SIM905
KINDS = ["marked"] * 6 + ["marked_inside", "published", "published_part", "extended", "model", "private", "guess"]
# A real model's reference takes one process per distinct request, so most of its conversations repeat a recent
# marked one on another node, which can then fetch.
REPEAT_SHARE = 0.7
RECENT_CONVERSATION_COUNT = 8


def create_text(rng: random.Random, word_count: int) -> str:
    return " ".join(rng.choices(WORDS, k=word_count))


def draw_word_count(rng: random.Random, max_count: int) -> int:
    """Prefer lengths next to the boundaries of slices (16 tokens) and blocks (256 tokens)."""
    step = rng.choice([16, 256])
    return max(1, step * rng.randint(1, max(1, max_count // step)) + rng.randint(-7, 2))


class Audit:
    def __init__(self, options: argparse.Namespace, cluster: dict[str, Any], exit_stack: ExitStack) -> None:
        self.options = options
        self.nodes = [
            Node(node["url"], node["pid"], node["command"], Path(node["data_directory"]), exit_stack)
            for node in cluster["nodes"]
        ]
        node_ids = [(get_status(node.url) or {})["membership"]["id"] for node in self.nodes]
        self.record = Record([node.data_directory.parent for node in self.nodes], node_ids, not options.model)
        self.injector = FaultInjector(self.nodes, self.record)
        self.operator = Operator(
            options.binary_directory / "kvmesh",
            Path(cluster["operator_key"]),
            self.injector,
            random.Random(f"{options.seed} operator"),
        )
        self.max_word_count = 256 if options.model else 1280
        rng = random.Random(options.seed)
        self.marked_texts = [create_text(rng, draw_word_count(rng, self.max_word_count)) for _ in range(30)]
        original_text = create_text(rng, self.max_word_count // 2 + 45)
        edited_text = original_text.rsplit(" ", 200)[0] + " " + create_text(rng, 210)
        self.record.published_texts = [original_text, edited_text]
        self.deadline = 0.0
        # The seed of each, and the nodes that were asked.
        self.recent_conversations: list[tuple[float, set[int]]] = []

    def create_system_message(self, rng: random.Random, kind: str, secret: str) -> tuple[str, int]:
        """Return the client's system text and its number of marked bytes."""
        # A few texts are far more popular than the others.
        text = self.marked_texts[int(len(self.marked_texts) * rng.random() ** 3)]
        if self.options.model:
            text = create_text(rng, rng.randint(100, self.max_word_count))
        published_text = rng.choice(self.record.published_texts)
        # Without a separator, the secret extends the last shared word.
        suffix = rng.choice(["", secret, f" {secret}", f"\n{secret} {create_text(rng, draw_word_count(rng, 32))}"])
        match kind:
            case "marked" | "model":
                return text + suffix, len(text.encode()) if kind == "marked" or rng.random() < 0.5 else 0
            case "marked_inside":
                return text + suffix, len(text[: rng.randint(1, len(text))].encode())
            case "published":
                return published_text + suffix, 0
            case "published_part":
                return published_text[: rng.randint(1, len(published_text))] + secret, 0
            case "extended":
                return f"{published_text} {text}{suffix}", len(f"{published_text} {text}".encode())
            case "guess":
                return text + suffix, 0
            case _:
                return f"{secret} {text}", 0

    def run_conversation(self, rng: random.Random, node: int, client_rng: random.Random) -> Exchange:
        """rng chooses the messages, and client_rng how they are sent. Return the last exchange."""
        kind, secret = rng.choice(KINDS), f"{CANARY}{rng.randrange(3)}"
        system_text, marked_bytes = self.create_system_message(rng, kind, secret)
        messages: Messages = [{"role": "system", "content": system_text}]
        prefixes = [f"{text}\n" for text in self.record.published_texts] if kind == "model" else [""]
        for _ in range(rng.choice([1, 1, 1, 1, 2] if self.options.model else [1, 1, 1, 2, 3])):
            messages = [*messages, {"role": "user", "content": f"{secret} {create_text(rng, rng.randint(0, 33))}"}]
            exchange = Exchange(
                node,
                kind,
                api=client_rng.choice(["openai", "ollama"]),
                is_streamed=client_rng.random() < 0.6,
                variants=[[{"role": "system", "content": prefix + system_text}, *messages[1:]] for prefix in prefixes],
                marked_bytes=[marked_bytes and len(prefix.encode()) + marked_bytes for prefix in prefixes],
                max_tokens=8 if self.options.model else rng.randint(1, 8),
            )
            model = TEMPLATE_NAME if kind == "model" else ""
            disconnect_delay_s = client_rng.random() if client_rng.random() < 0.1 else None
            self.record.exchanges.append(exchange)
            send_request(self.nodes[node].url, model, messages, marked_bytes, disconnect_delay_s, exchange)
            if not exchange.usage:
                break
            messages = [*messages, {"role": "assistant", "content": exchange.text}]
        return exchange

    def run_client(self, client_index: int) -> None:
        rng = random.Random(f"{self.options.seed} client {client_index}")
        while time.time() < self.deadline:
            seed, used_nodes = rng.random(), set[int]()
            if self.options.model and self.recent_conversations and rng.random() < REPEAT_SHARE:
                seed, used_nodes = rng.choice(self.recent_conversations[-RECENT_CONVERSATION_COUNT:])
            all_nodes = set(range(len(self.nodes)))
            node = rng.choice(sorted(all_nodes - used_nodes or all_nodes))
            is_new = not used_nodes
            used_nodes.add(node)
            exchange = self.run_conversation(random.Random(seed), node, rng)
            if is_new and exchange.usage and exchange.marked_bytes[0]:
                self.recent_conversations.append((seed, used_nodes))
            # Leaves idle time for audits and replication.
            time.sleep(rng.expovariate(0.2 if self.options.model else 1.0))

    def run_load(self) -> None:
        options, node_count = self.options, len(self.nodes)
        self.operator.publish_text(TEMPLATE_NAME, self.record.published_texts[0])
        self.operator.observe_state("changes_converge")
        started_at = time.time()
        self.deadline = started_at + options.duration_s
        with ThreadPoolExecutor(node_count + 2) as pool:
            tasks = [pool.submit(self.run_client, index) for index in range(node_count)]
            for index in range(2):
                rng = random.Random(f"{options.seed} faults {index}")
                tasks.append(pool.submit(self.injector.run_faults, rng, 6.0 if options.model else 0.5, self.deadline))
            self.operator.run_changes(started_at, self.deadline)
            for task in tasks:
                task.result()
        self.operator.observe_state("changes_converge")
        time.sleep(options.settle_s)
        self.record.ended_at = time.time()
        for index in range(node_count):
            self.injector.stop_node(index, "kill").ended_at = time.time()

    def compute_real_reference(self, key: str) -> tuple[str, int]:
        """Answer in a new process with an empty data directory."""
        messages, max_tokens = json.loads(key)
        with tempfile.TemporaryDirectory(dir=self.options.output_directory) as directory:
            config_path, endpoint_path = Path(directory, "kvmesh.toml"), Path(directory, "data/endpoint.json")
            config_path.write_text("model.thread_count = 1\ncache.budget_bytes = 1000000\n")
            command = [str(self.options.binary_directory / "kvmesh"), "serve", "--config", str(config_path)]
            command += ["--data-directory", f"{directory}/data", "--model", str(self.options.model)]
            with run_process([*command, "--http-address", "127.0.0.1:0", "--log-level", "error"]):
                wait_until(endpoint_path.exists, "the reference process is ready")
                url = json.loads(endpoint_path.read_text())["url"]
                answer = send_chat(url, {"messages": messages, "max_tokens": max_tokens})
        usage = answer.usage_chunk["usage"]
        if usage["prompt_tokens_details"]["cached_tokens"]:
            raise RuntimeError(f"the reference used a cache: {usage}")
        return answer.text, usage["prompt_tokens"]

    def compute_real_references(self) -> None:
        keys = list(
            {
                format_reference_key(messages, exchange.max_tokens)
                for exchange in self.record.exchanges
                if exchange.usage or exchange.text
                for messages in exchange.variants
            }
        )
        with ThreadPoolExecutor(len(self.nodes)) as pool:
            self.record.references = dict(zip(keys, pool.map(self.compute_real_reference, keys), strict=True))


def record_run(options: argparse.Namespace) -> Record:
    command = [str(options.binary_directory / "kvmesh-lab"), "up", "--nodes", str(options.nodes)]
    command += ["--output-directory", str(options.output_directory), "--link-mbps", "100" if options.model else "50"]
    command += ["--flash-mb", "150" if options.model else "40"]
    command += ["--prefill-tokens-per-s", "43" if options.model else "250"]
    command += ["--model", str(options.model)] if options.model else []
    cluster_path = options.output_directory / "cluster.json"
    # The most verbose level of the nodes' own messages, so that the search for private text covers all of them.
    os.environ["KVMESH_LOG"] = "debug"
    with ExitStack() as exit_stack:
        lab = exit_stack.enter_context(run_process(command))
        wait_until(lambda: cluster_path.exists() or lab.poll() is not None, "the mesh is ready")
        audit = Audit(options, json.loads(cluster_path.read_text()), exit_stack)
        audit.run_load()
    if options.model:
        audit.compute_real_references()
    return audit.record


def print_totals(record: Record) -> None:
    answers = [exchange for exchange in record.exchanges if exchange.usage]
    disconnect_count = sum(exchange.is_disconnected for exchange in record.exchanges)
    print(f"{len(record.exchanges)} requests, {disconnect_count} disconnects,", end=" ")
    print(f"{sum(answer.usage['fetched_tokens'] > 0 for answer in answers)} answers with fetched state")
    print("answers:", dict(Counter(answer.api + " stream" * answer.is_streamed for answer in answers)))
    print("faults:", dict(Counter(fault.action for fault in record.faults)))
    commands = (
        change.arguments[change.arguments[0] == "template"] + " failed" * bool(change.error)
        for change in record.changes
    )
    print("operator commands:", dict(Counter(commands)))
    print(f"longest wait for a change: {max(observation.delay_s for observation in record.observations):.1f} s")
    print(f"peak RSS: {max(record.peak_rss_bytes) / 1e6:.0f} MB")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output-directory", type=Path, required=True, help="must not exist; receives record.json")
    parser.add_argument("--binary-directory", type=Path, default=Path("target/release"))
    parser.add_argument("--model", type=Path, help="a GGUF file (default: the stand-in engine)")
    parser.add_argument("--nodes", type=int, choices=range(5, 25), metavar="5..24", default=12)
    parser.add_argument("--duration-s", type=float, default=120)
    parser.add_argument("--settle-s", type=float, default=CATALOG_LIMIT_S + 2, help="time without faults at the end")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    options.output_directory.mkdir(parents=True)
    record = record_run(options)
    (options.output_directory / "record.json").write_text(json.dumps(asdict(record), default=str))
    findings = check_record(record)
    print_totals(record)
    findings.print_results()
    if findings.violations:
        return 1
    # Only after a pass, because this modifies the nodes' files.
    undetected = list_undetected_violations(record, findings)
    print("planted violations that were not detected:", undetected)
    return 2 if undetected else 0


if __name__ == "__main__":
    sys.exit(main())
