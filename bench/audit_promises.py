#!/usr/bin/env python3
"""Sends varied concurrent load to real processes during faults, and checks the promises that a client or a disk shows.

Exits with 1 if a promise was violated, and with 2 if the checker missed a planted violation.
"""

import argparse
import http.client
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from dataclasses import asdict
from pathlib import Path
from typing import Any

from audit_checker import (
    CANARY,
    Exchange,
    Fault,
    Messages,
    Record,
    check_record,
    format_reference_key,
    list_block_files,
    list_undetected_violations,
)
from lab_mesh import TIMEOUT_S, Node, read_url, run_process, send_chat, wait_until

WORDS = "the door lamp water key rule room open night floor café 温度 heat, guest. 22:00 bicycle window".split()  # noqa: SIM905
KINDS = ["marked"] * 6 + ["marked_inside", "published", "published_part", "extended", "model", "private", "guess"]
FAULT_WEIGHTS = {"kill": 3, "wipe": 1, "pause": 3, "corrupt": 6, "delete": 3}
TEMPLATE_NAME = "house"
# A real model's reference takes one process per distinct request.
REAL_REQUEST_COUNT = 14


def create_text(rng: random.Random, word_count: int) -> str:
    return " ".join(rng.choices(WORDS, k=word_count))


def draw_word_count(rng: random.Random, max_count: int) -> int:
    """Prefer lengths next to the boundaries of slices (16 tokens) and blocks (256 tokens)."""
    step = rng.choice([16, 256])
    return max(1, step * rng.randint(1, max(1, max_count // step)) + rng.randint(-7, 2))


class Audit:
    def __init__(self, options: argparse.Namespace, cluster: dict[str, Any], exit_stack: ExitStack) -> None:
        self.options = options
        self.operator_key = cluster["operator_key"]
        self.nodes = [
            Node(node["url"], node["pid"], node["command"], Path(node["data_directory"]), exit_stack)
            for node in cluster["nodes"]
        ]
        self.record = Record([node.data_directory.parent for node in self.nodes], is_stand_in=not options.model)
        self.max_word_count = 256 if options.model else 1280
        rng = random.Random(options.seed)
        self.marked_texts = [
            create_text(rng, draw_word_count(rng, self.max_word_count)) for _ in range(4 if options.model else 30)
        ]
        original_text = create_text(rng, self.max_word_count // 2 + 45)
        edited_text = original_text.rsplit(" ", 200)[0] + " " + create_text(rng, 210)
        self.record.published_texts = [original_text] if options.model else [original_text, edited_text]
        self.deadline = 0.0

    def publish_template(self, text: str) -> None:
        path = self.options.output_directory / f"{TEMPLATE_NAME}.txt"
        path.write_text(text)
        command = [self.options.binary_directory / "kvmesh", "template", "publish", path, "--yes"]
        command += ["--url", self.nodes[0].url, "--operator-key", self.operator_key]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL, timeout=TIMEOUT_S)

    def create_system_message(self, rng: random.Random, kind: str, secret: str) -> tuple[str, int]:
        """Return the client's system text and its number of marked bytes."""
        # A few texts are far more popular than the others.
        text = self.marked_texts[int(len(self.marked_texts) * rng.random() ** 3)]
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

    def run_conversation(self, rng: random.Random, node: int, disconnect_rng: random.Random) -> None:
        kind, secret = rng.choice(KINDS), f"{CANARY}{rng.randrange(3)}"
        system_text, marked_bytes = self.create_system_message(rng, kind, secret)
        messages: Messages = [{"role": "system", "content": system_text}]
        prefixes = [f"{text}\n" for text in self.record.published_texts] if kind == "model" else [""]
        for _ in range(rng.choice([1, 1, 1, 2, 3])):
            messages = [*messages, {"role": "user", "content": f"{secret} {create_text(rng, rng.randint(0, 33))}"}]
            exchange = Exchange(
                node,
                kind,
                variants=[[{"role": "system", "content": prefix + system_text}, *messages[1:]] for prefix in prefixes],
                marked_bytes=[marked_bytes and len(prefix.encode()) + marked_bytes for prefix in prefixes],
                max_tokens=8 if self.options.model else rng.randint(1, 4),
            )
            request = {"messages": messages, "max_tokens": exchange.max_tokens}
            request["model"] = TEMPLATE_NAME if kind == "model" else ""
            disconnect_delay_s = disconnect_rng.random() if disconnect_rng.random() < 0.1 else None
            self.record.exchanges.append(exchange)
            send_request(self.nodes[node].url, request, marked_bytes, disconnect_delay_s, exchange)
            if not exchange.usage:
                time.sleep(0.2)
                return
            messages = [*messages, {"role": "assistant", "content": exchange.text}]

    def run_client(self, client_index: int) -> None:
        rng = random.Random(f"{self.options.seed} client {client_index}")
        while time.time() < self.deadline:
            node = rng.randrange(len(self.nodes))
            if self.options.model:
                request_rng = random.Random(f"{self.options.seed} {rng.randrange(REAL_REQUEST_COUNT)}")
                self.run_conversation(request_rng, node, rng)
            else:
                self.run_conversation(rng, node, rng)
            # Leaves idle time for audits and replication.
            time.sleep(rng.expovariate(1.0))

    def is_running(self, node: Node) -> bool:
        return node.process.poll() is None if node.process else Path(f"/proc/{node.pid}").exists()

    def kill_node(self, index: int, fault: Fault) -> None:
        node = self.nodes[index]
        if self.is_running(node):
            os.kill(node.pid, signal.SIGKILL)
            wait_until(lambda: not self.is_running(node), f"node {index} has exited")
        else:
            print(f"node {index} had exited with the status {node.process and node.process.returncode}")
            self.record.exited_nodes.append(index)
        fault.file_names = [path.name for path in list_block_files(node.data_directory.parent)]

    def start_node(self, index: int) -> None:
        node = self.nodes[index]
        with (node.data_directory.parent / "kvmesh.log").open("a") as log:
            node.process = node.exit_stack.enter_context(run_process(node.command, stderr=log))
        node.pid = node.process.pid
        wait_until(lambda: read_url(f"{node.url}/healthz") or not self.is_running(node), f"node {index} is ready")

    def inject_fault(self, rng: random.Random, index: int) -> None:
        node, action = self.nodes[index], rng.choices(list(FAULT_WEIGHTS), list(FAULT_WEIGHTS.values()))[0]
        fault = Fault(index, action, time.time())
        if action in ("kill", "wipe"):
            self.kill_node(index, fault)
            for name in ("blocks", "state") if action == "wipe" else ():
                shutil.rmtree(node.data_directory / name, ignore_errors=True)
            time.sleep(rng.uniform(0, 3))
            self.start_node(index)
        elif action == "pause":
            os.kill(node.pid, signal.SIGSTOP)
            time.sleep(rng.uniform(0.5, 4))
            os.kill(node.pid, signal.SIGCONT)
        elif paths := list_block_files(node.data_directory.parent):
            path = rng.choice(paths)
            fault.file_names = [path.name]
            # The node may evict the block at any time.
            with suppress(FileNotFoundError):
                path.unlink() if action == "delete" else corrupt_file(rng, path)
        else:
            return
        fault.ended_at = time.time()
        self.record.faults.append(fault)

    def run_faults(self, indexes: range) -> None:
        rng = random.Random(f"{self.options.seed} faults {indexes}")
        while time.time() < self.deadline:
            time.sleep(rng.expovariate(0.3 if self.options.model else 2.0))
            self.inject_fault(rng, rng.choice(indexes))

    def run_load(self) -> None:
        self.publish_template(self.record.published_texts[0])
        wait_until(
            lambda: all(f'"{TEMPLATE_NAME}"' in (read_url(f"{node.url}/v1/models") or "") for node in self.nodes),
            "all nodes have the template",
        )
        node_count, duration_s = len(self.nodes), self.options.duration_s
        self.deadline = time.time() + duration_s
        with ThreadPoolExecutor(node_count + 2) as pool:
            tasks = [pool.submit(self.run_client, index) for index in range(node_count)]
            # Node 0 has no faults before the edit, which goes through it.
            tasks.append(pool.submit(self.run_faults, range(1, node_count, 2)))
            for text in self.record.published_texts[1:]:
                time.sleep(duration_s / 3)
                self.publish_template(text)
            tasks.append(pool.submit(self.run_faults, range(0, node_count, 2)))
            for task in tasks:
                task.result()
        for index in range(node_count):
            fault = Fault(index, "kill", time.time())
            self.kill_node(index, fault)
            fault.ended_at = time.time()
            self.record.faults.append(fault)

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
        answered = [exchange for exchange in self.record.exchanges if exchange.usage]
        keys = list({format_reference_key(exchange.variants[0], exchange.max_tokens) for exchange in answered})
        with ThreadPoolExecutor(8) as pool:
            self.record.references = dict(zip(keys, pool.map(self.compute_real_reference, keys), strict=True))


def corrupt_file(rng: random.Random, path: Path) -> None:
    """Truncate the file, or flip one bit of its header or payload."""
    with path.open("r+b") as file:
        content = file.read()
        if not content:
            return
        offset = rng.randrange(min(len(content), rng.choice([200, len(content), len(content)])))
        if rng.random() < 0.25:
            file.truncate(offset)
        else:
            file.seek(offset)
            file.write(bytes([content[offset] ^ 1 << rng.randrange(8)]))


def send_request(
    url: str, request: dict[str, Any], marked_bytes: int, disconnect_delay_s: float | None, exchange: Exchange
) -> None:
    """Store the result in exchange. Its usage stays empty unless the answer is complete."""
    exchange.started_at = time.time()
    body = json.dumps({**request, "stream": True, "stream_options": {"include_usage": True}})
    headers = {"Kvmesh-Shared-Prefix-Bytes": str(marked_bytes)} if marked_bytes else {}
    try:
        with closing(http.client.HTTPConnection(url.removeprefix("http://"), timeout=TIMEOUT_S)) as connection:
            connection.request("POST", "/v1/chat/completions", body, headers)
            if disconnect_delay_s is not None:
                exchange.is_disconnected = True
                time.sleep(disconnect_delay_s)
                return
            response = connection.getresponse()
            if response.status != http.HTTPStatus.OK:
                raise ValueError(f"status {response.status}: {response.read()!r}")
            for line in response:
                if line.startswith(b"data: {"):
                    apply_chunk(json.loads(line.removeprefix(b"data: ")), exchange)
    except (OSError, ValueError, http.client.HTTPException) as error:
        exchange.error = repr(error)
    finally:
        exchange.ended_at = time.time()


def apply_chunk(chunk: dict[str, Any], exchange: Exchange) -> None:
    if "error" in chunk:
        raise ValueError(chunk["error"])
    exchange.text += "".join(choice["delta"].get("content") or "" for choice in chunk["choices"])
    if usage := chunk.get("usage"):
        exchange.usage = {"prompt_tokens": usage["prompt_tokens"], **usage["prompt_tokens_details"], **chunk["kvmesh"]}


def record_run(options: argparse.Namespace) -> Record:
    command = [str(options.binary_directory / "kvmesh-lab"), "up", "--nodes", str(options.nodes)]
    command += ["--output-directory", str(options.output_directory), "--link-mbps", "100" if options.model else "50"]
    command += ["--flash-mb", "60" if options.model else "40"]
    command += ["--model", str(options.model)] if options.model else ["--prefill-tokens-per-s", "250"]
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


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output-directory", type=Path, required=True, help="must not exist; receives record.json")
    parser.add_argument("--binary-directory", type=Path, default=Path("target/release"))
    parser.add_argument("--model", type=Path, help="a GGUF file (default: the stand-in engine)")
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--duration-s", type=float, default=120)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    options.output_directory.mkdir(parents=True)
    record = record_run(options)
    (options.output_directory / "record.json").write_text(json.dumps(asdict(record), default=str))
    findings = check_record(record)
    usages = [exchange.usage for exchange in record.exchanges if exchange.usage]
    disconnect_count = sum(exchange.is_disconnected for exchange in record.exchanges)
    print(f"{len(record.exchanges)} requests, {disconnect_count} disconnects,", end=" ")
    print(f"{sum(usage['fetched_tokens'] > 0 for usage in usages)} answers with fetched state")
    print("faults:", dict(Counter(fault.action for fault in record.faults)))
    for promise, trial_count in sorted(findings.trial_counts.items()):
        violations = findings.violations.get(promise, [])
        print(f"{promise}: {len(violations)} violations in {trial_count} trials", *violations[:5], sep="\n    ")
    if findings.violations:
        return 1
    # Only after a pass, because this modifies the nodes' files.
    undetected = list_undetected_violations(record, findings)
    print("planted violations that were not detected:", undetected)
    return 2 if undetected else 0


if __name__ == "__main__":
    sys.exit(main())
