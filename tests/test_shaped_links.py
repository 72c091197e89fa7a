"""Fetches between real processes, over a link that the kernel limits with a token bucket."""

import json
import shutil
import statistics
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest
from conftest import BINARY_DIRECTORY, wait_until

from bench.harness.lab_mesh import run_process

PREFILL_TOKENS_PER_S = 43.0
STATE_BYTES_PER_TOKEN = 4096
TEMPLATE_TOKENS = 600
CATALOG_DELAY_S = 30
# Both exist only inside the test's namespaces.
HOLDER_HOST = "192.0.2.1"
REQUESTER_HOST = "192.0.2.2"
# Prints the DSCP of each received UDP packet, up to the first one of a block transfer.
PRINT_DSCPS = """
import socket
receiver = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_UDP)
while packet := receiver.recv(29):
    print(packet[1] >> 2)
    if packet[28] == 0x10:
        break
"""


@dataclass
class Namespace:
    pid: int

    def wrap_command(self, *command: str) -> list[str]:
        return ["nsenter", "--net", f"--target={self.pid}", *command]

    def run_command(self, command: str) -> None:
        subprocess.run(self.wrap_command(*command.split()), check=True)


@contextmanager
def create_namespace() -> Iterator[Namespace]:
    """The namespace has no name, so it ends with its last process."""
    command = ["unshare", "--net", "sh", "-c", "echo; exec cat"]
    pipe = subprocess.PIPE
    with run_process(command, stdin=pipe, stdout=pipe, stderr=pipe) as process:
        assert process.stdout
        assert process.stderr
        if not process.stdout.readline():
            pytest.skip(f"network namespaces need root: {process.stderr.read().decode().strip()}")
        yield Namespace(process.pid)


@contextmanager
def create_link(rate_mbps: int) -> Iterator[tuple[Namespace, Namespace]]:
    """Yield the namespaces of HOLDER_HOST and REQUESTER_HOST."""
    for program in ("unshare", "nsenter", "ip", "tc"):
        if not shutil.which(program):
            pytest.skip(f"{program} is not in PATH; the test needs util-linux, iproute2 and root")
    with create_namespace() as first, create_namespace() as second:
        first.run_command(f"ip link add mesh0 type veth peer name mesh0 netns {second.pid}")
        for namespace, host in ((first, HOLDER_HOST), (second, REQUESTER_HOST)):
            namespace.run_command(f"ip address add {host}/24 dev mesh0")
            namespace.run_command("ip link set lo up")
            namespace.run_command("ip link set mesh0 up")
            namespace.run_command(f"tc qdisc add dev mesh0 root tbf rate {rate_mbps}mbit burst 16kb latency 200ms")
        yield first, second


class Box:
    def __init__(self, namespace: Namespace, directory: Path, address: str, prefill_rate: float):
        self.label, self.address, self.directory = directory.name, address, directory
        config_path = directory.with_suffix(".toml")
        config_path.write_text(
            f'data_directory = "{directory}"\n'
            'http.listen_address = "127.0.0.1:0"\n'
            f'mesh.listen_address = "{address}"\n'
            f"lab.stand_in = {{ prefill_tokens_per_s = {prefill_rate}, decode_time_s = 0.0 }}\n"
        )
        self.command = namespace.wrap_command(
            "env",
            f"HOME={directory.parent}",
            f"KVMESH_OPERATOR_KEY={directory.parent / 'operator.key'}",
            f"KVMESH_CONFIG={config_path}",
            str(BINARY_DIRECTORY / "kvmesh"),
        )

    def run_command(self, *arguments: str) -> Any:
        return json.loads(subprocess.check_output([*self.command, *arguments, "--json"]))

    def ask_question(self, text: str) -> Any:
        return self.run_command("ask", "--max-tokens=1", "--system", text, "Which?")

    def list_link_rates(self) -> list[float]:
        return [neighbor["bytes_per_s"] for neighbor in self.run_command("status")["neighbors"]]


@contextmanager
def run_mesh(boxes: list[Box]) -> Iterator[None]:
    invitation_path = str(boxes[0].directory.parent / "invitation")
    boxes[0].run_command("init")
    boxes[0].run_command("invite", invitation_path, "--join-address", boxes[0].address)
    with ExitStack() as stack:
        for box in boxes:
            box.run_command("join", invitation_path, "--label", box.label, "--keep-invitation")
            stack.enter_context(run_process([*box.command, "serve", "--log-level=error"]))
        wait_until(lambda: all((box.directory / "endpoint.json").exists() for box in boxes))
        wait_until(lambda: all(len(box.list_link_rates()) == len(boxes) - 1 for box in boxes))
        boxes[0].run_command("invite", "--close", invitation_path, "--yes")
        yield


def create_text(noun: str, token_count: int) -> str:
    return " ".join(f"{noun} {index} is open." for index in range(token_count // 4))


@pytest.mark.parametrize("rate_mbps", [2, 8])
def test_fetch_uses_and_measures_a_token_bucket(tmp_path: Path, rate_mbps: int) -> None:
    link_bytes_per_s = rate_mbps * 1e6 / 8
    max_tokens_per_s = PREFILL_TOKENS_PER_S + link_bytes_per_s / STATE_BYTES_PER_TOKEN
    texts = [create_text(noun, TEMPLATE_TOKENS) for noun in ("Hall", "Shed", "Gate")]
    with ExitStack() as stack:
        near, far = stack.enter_context(create_link(rate_mbps))
        holder = Box(near, tmp_path / "holder", f"{HOLDER_HOST}:11436", 0.0)
        verifier = Box(near, tmp_path / "verifier", f"{HOLDER_HOST}:11437", 0.0)
        requester = Box(far, tmp_path / "requester", f"{REQUESTER_HOST}:11436", PREFILL_TOKENS_PER_S)
        capture = stack.enter_context(
            run_process(far.wrap_command(sys.executable, "-c", PRINT_DSCPS), stdout=subprocess.PIPE)
        )
        stack.enter_context(run_mesh([holder, verifier, requester]))

        # A long prompt keeps the requester from computing the texts in the background.
        with run_process([*requester.command, "ask", create_text("Door", 3600)]):
            for index, text in enumerate(texts):
                text_path = tmp_path / f"text{index}"
                text_path.write_text(text)
                for box in (holder, verifier, requester):
                    box.run_command("template", "share", str(text_path), "--yes")
            expected_answers = [holder.ask_question(text)["answer"] for text in texts]
            assert [verifier.ask_question(text)["answer"] for text in texts] == expected_answers
            time.sleep(CATALOG_DELAY_S)

        ttft_ratios = []
        for text, expected_answer in zip(texts, expected_answers, strict=True):
            result = requester.ask_question(text)
            assert result["answer"] == expected_answer
            sources = result["kvmesh"]
            assert sources["fetched_tokens"] > 0, result
            template_tokens = TEMPLATE_TOKENS - sources["local_tokens"]
            question_tokens = sources["fetched_tokens"] + sources["computed_tokens"] - template_tokens
            # The question is private, and can be computed only after the template.
            limit_s = template_tokens / max_tokens_per_s + question_tokens / PREFILL_TOKENS_PER_S
            print(f"{rate_mbps} Mbps: limit_s is {limit_s:.2f} for {result}")
            ttft_ratios.append(result["prefill_time_s"] / limit_s)
        link_rates = requester.list_link_rates()
        # This TTFT depends on the machine's load. kvmesh-node's link_limit.rs bounds it in virtual time.
        print(f"link_rates are {link_rates}, and TTFT is {statistics.mean(ttft_ratios):.2f} times its limit")
        assert link_rates == pytest.approx([link_bytes_per_s] * 2, rel=0.25)
        *control_dscps, block_dscp = map(int, capture.communicate()[0].split())
        assert (set(control_dscps), block_dscp) == ({34}, 0)
