"""Moves real processes to another real model and back under load, with a kill and a power loss in each phase.

Every answer must be that of the model whose fingerprint it states. Needs root for the disk images.
Exits with 1 if a promise was violated.
"""

import argparse
import http.client
import json
import random
import socket
import threading
import time
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

from bench.audit.findings import Findings
from bench.audit.load import create_text
from bench.audit.memory_scan import build_library
from bench.audit.mesh import Node, reserve_port, run_kvmesh
from bench.harness.lab_mesh import BINARY_DIRECTORY, DEFAULT_MODEL_PATH, MODEL_PATH, run_process, wait_for_endpoint

ROLLOUT_TIMEOUT_S = 1800
QUESTION_COUNT = 6
IMAGE_RESERVE_BYTES = 400_000_000
# The log line with which each phase of a switch begins. Node 0 is the operator's, and gets no fault.
PHASE_MARKERS = {
    "download or wait": "",
    "drain": "restarting for the model rollout",
    "check": "trying the model rollout",
    "load": "loading and checking the model",
    "first requests": "serving ",
}


@dataclass
class Result:
    node_index: int
    question_index: int
    started_at: float
    ended_at: float
    # None if the request failed.
    response: dict[str, Any] | None


def send_question(url: str, model: str, messages: list[dict[str, str]], **fields: object) -> dict[str, Any] | None:
    body = json.dumps({"model": model, "messages": messages, "max_tokens": 8, **fields}).encode()
    try:
        with urllib.request.urlopen(f"{url}/v1/chat/completions", body, timeout=ROLLOUT_TIMEOUT_S) as response:
            return dict(json.load(response))
    except (OSError, http.client.HTTPException):
        return None


def get_answer(response: dict[str, Any]) -> tuple[str, str]:
    return response["kvmesh"]["model_fingerprint"], response["choices"][0]["message"]["content"]


def wait_for_condition(check_condition: Callable[[], object], description: str) -> None:
    deadline = time.time() + ROLLOUT_TIMEOUT_S
    while not check_condition():
        if time.time() > deadline:
            raise TimeoutError(f"timeout while waiting for {description}")
        time.sleep(0.02)


class Audit:
    def __init__(self, options: argparse.Namespace, exit_stack: ExitStack) -> None:
        self.options, self.directory = options, options.output_directory.absolute()
        self.binary, self.findings = options.binary_directory / "kvmesh", Findings()
        rng = random.Random(options.seed)
        self.house_text = create_text(rng, 250)
        self.questions = [[{"role": "user", "content": create_text(rng, 8)}] for _ in range(QUESTION_COUNT)]
        self.results: list[Result] = []
        # The node's index, and the times of the fault and of its recovery.
        self.outages: list[tuple[int, float, float]] = []
        self.should_stop = threading.Event()
        self.key_option = f"--operator-key={self.directory / 'operator.key'}"
        self.nodes = self.start_nodes(exit_stack)

    def run_command(self, *arguments: object) -> Any:
        return run_kvmesh(self.binary, *arguments, self.key_option, f"--url={self.nodes[0].url}", "--yes")

    def start_nodes(self, exit_stack: ExitStack) -> list[Node]:
        mesh_port, http_port = (reserve_port(exit_stack, kind) for kind in (socket.SOCK_DGRAM, socket.SOCK_STREAM))
        run_kvmesh(self.binary, "init", self.key_option)
        invitation_path = self.directory / "invitation"
        run_kvmesh(self.binary, "invite", invitation_path, self.key_option, f"--join-address=127.78.1.1:{mesh_port}")
        build_library(self.directory)
        nodes = []
        for index in range(1 + len(PHASE_MARKERS)):
            ip = f"127.78.1.{index + 1}"
            node = Node(self.directory / f"node-{index}", f"http://{ip}:{http_port}", self.binary, False, exit_stack)
            settings = {
                "data_directory": str(node.data_directory),
                "http.listen_address": f"{ip}:{http_port}",
                "mesh.listen_address": f"{ip}:{mesh_port}",
                "model.path": str(self.options.old_model.absolute()),
                "model.thread_count": 1,
                "model.context_tokens": 4096,
                "lab.throttle_tokens_per_s": 43,
            }
            node.directory.mkdir()
            node.config_path.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items()))
            node.create_disk_image(self.options.new_model.stat().st_size + IMAGE_RESERVE_BYTES)
            arguments = ("--config", node.config_path, "--label", index, "--keep-invitation")
            run_kvmesh(self.binary, "join", invitation_path, *arguments)
            node.start_process()
            nodes.append(node)
        return nodes

    def publish_template(self) -> None:
        def has_all_members(node: Node) -> bool:
            return bool((node.get_status() or {})["membership"]["member_count"] == len(self.nodes))

        wait_for_condition(lambda: all(map(has_all_members, self.nodes)), "the member lists")
        self.run_command("invite", "--close", self.directory / "invitation")
        (self.directory / "house.txt").write_text(self.house_text)
        self.run_command("template", "publish", self.directory / "house.txt")

    def compute_references(self, model_path: Path) -> list[tuple[str, str]]:
        """Return the fingerprint and the answer of each question, from a box without a mesh or a cache."""
        data_directory = self.directory / f"reference-{model_path.stem}"
        command = [str(self.binary), "serve", "--data-directory", str(data_directory), "--model", str(model_path)]
        with run_process([*command, "--http-address", "127.0.0.1:0", "--log-level", "error"]) as process:
            url = wait_for_endpoint(process, data_directory)["url"]
            system_message = {"role": "system", "content": self.house_text}
            responses = [send_question(url, "", [system_message, *turn], cache_prompt=False) for turn in self.questions]
        return [get_answer(response or {}) for response in responses]

    def run_client(self, node_index: int) -> None:
        rng = random.Random(f"{self.options.seed} {node_index}")
        while not self.should_stop.wait(rng.expovariate(1 / self.options.mean_gap_s)):
            question_index, started_at = rng.randrange(QUESTION_COUNT), time.time()
            response = send_question(self.nodes[node_index].url, "house", self.questions[question_index])
            self.results.append(Result(node_index, question_index, started_at, time.time(), response))

    def inject_fault(self, index: int, phase: str, action: str, log_offset: int, former_name: str) -> None:
        node, log_path = self.nodes[index], self.nodes[index].directory / "kvmesh.log"

        def has_reached_phase() -> bool:
            if marker := PHASE_MARKERS[phase]:
                return marker.encode() in log_path.read_bytes()[log_offset:]
            reports = (node.get_status() or {}).get("report", {}).get("rollouts", [])
            return any(report["phase"] != "done" and report["downloaded_percent"] >= 20 for report in reports)

        wait_for_condition(has_reached_phase, f"the phase {phase!r} of node {index}")
        started_at = time.time()
        node.process.kill()
        node.process.wait()
        if node.disk_image and action == "power loss":
            node.disk_image.drop_unsynced_writes()
        node.start_process()
        self.outages.append((index, started_at, time.time()))
        name = get_model_name(node)
        # Only a box that has served the new model may, and must, start with it.
        is_kept = name is not None and (name != former_name) == (phase == "first requests")
        self.findings.add_trial("starts_with_what_it_had", is_kept, f"{action} in {phase!r}: node {index} has {name}")

    def move_mesh(self, arguments: list[object], model_path: Path, action: str) -> None:
        started_at, former_name = time.time(), get_model_name(self.nodes[0]) or ""
        offsets = [(node.directory / "kvmesh.log").stat().st_size for node in self.nodes]
        with ThreadPoolExecutor(len(self.nodes)) as pool:
            faults = [
                pool.submit(self.inject_fault, index, phase, action, offsets[index], former_name)
                for index, phase in enumerate(PHASE_MARKERS, 1)
            ]
            self.run_command("rollout", *arguments)
            for fault in faults:
                fault.result()
        for node in self.nodes:
            wait_for_condition(partial(has_model, node, model_path), f"{model_path.stem} on {node.url}")
        duration_s = time.time() - started_at
        print(f"{model_path.stem} is on every node after {duration_s:.0f} s, with a {action} in each phase", flush=True)

    def check_results(self, references: list[list[tuple[str, str]]]) -> None:
        for result in self.results:
            if result.response:
                is_identical = any(
                    get_answer(result.response) == answers[result.question_index] for answers in references
                )
                self.findings.add_trial("identical", is_identical, str(result))
            if not any(
                index == result.node_index and started_at <= result.ended_at and result.started_at <= ended_at
                for index, started_at, ended_at in self.outages
            ):
                delay_s = result.ended_at - result.started_at
                self.findings.add_trial("answered", bool(result.response), str(result), delay_s)
        fetched_count = sum(
            bool(result.response and result.response["kvmesh"]["fetched_tokens"]) for result in self.results
        )
        print(f"{fetched_count} answers used fetched state")
        fingerprints = {get_answer(result.response)[0] for result in self.results if result.response}
        self.findings.add_trial("both_models_answered", len(fingerprints) == len(references), str(fingerprints))


def get_model_name(node: Node) -> str | None:
    status = node.get_status()
    return status["report"]["model_name"] if status else None


def has_model(node: Node, model_path: Path) -> bool:
    return get_model_name(node) == model_path.stem


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output-directory", type=Path, required=True, help="must not exist")
    parser.add_argument("--binary-directory", type=Path, default=BINARY_DIRECTORY)
    parser.add_argument("--old-model", type=Path, default=MODEL_PATH)
    parser.add_argument("--new-model", type=Path, default=DEFAULT_MODEL_PATH)
    parser.add_argument("--mean-gap-s", type=float, default=10, help="between two requests to one node")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    options.output_directory.mkdir(parents=True)
    with ExitStack() as exit_stack:
        audit = Audit(options, exit_stack)
        references = [audit.compute_references(path) for path in (options.old_model, options.new_model)]
        audit.publish_template()
        with ThreadPoolExecutor(len(audit.nodes)) as pool:
            clients = [pool.submit(audit.run_client, index) for index in range(len(audit.nodes))]
            try:
                for forward_action, backward_action in [("power loss", "kill"), ("kill", "power loss")]:
                    arguments = ["model", options.new_model, "--airtime-percent=100"]
                    audit.move_mesh(arguments, options.new_model, forward_action)
                    audit.move_mesh(["rollback"], options.old_model, backward_action)
            finally:
                audit.should_stop.set()
            for client in clients:
                client.result()
    audit.check_results(references)
    audit.findings.print_results()
    return 1 if audit.findings.violations else 0
