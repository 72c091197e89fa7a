"""Compare kvmesh with llama-server on one core, with a 1,200-token system message.

Needs scripts/get-model.sh and `cargo build --release`. Each round starts new servers with a new
text, and alternates between them case by case. Prints the median and the range of each figure.
"""

import argparse
import json
import os
import socket
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from bench.harness.lab_mesh import (
    BINARY_DIRECTORY,
    MODEL_PATH,
    Answer,
    Node,
    read_peak_rss_mb,
    read_url,
    run_mesh,
    run_process,
    send_chat,
    wait_until,
)
from bench.harness.real_model import COLD_QUESTION, create_request, create_system_text, pin_process

CATALOG_DELAY_S = 30
STATE_FORMATS = ["coded", "f16"]
# A case's question is new to its server, so that only the system message can be cached.
QUESTIONS = {
    "cold": COLD_QUESTION,
    "warm": "Describe at length how the residents should use each room.",
    "after a restart": "Explain in a long letter why these closing times were chosen.",
    "new box": COLD_QUESTION,
}

# Values by figure and server.
Samples = dict[str, dict[str, list[float]]]


def read_last_compute_start(node: Node) -> float:
    """Return the Unix time at which the last prompt had restored its state and began to compute."""
    lines = (node.data_directory.parent / "trace.jsonl").read_text().splitlines()
    events = [json.loads(line) for line in lines if "compute_started" in line]
    return float(next(event for event in events if event["lookup_id"] == events[-1]["lookup_id"])["unix_time_s"])


@contextmanager
def run_llama_server(executable: str, core: int) -> Iterator[tuple[str, int]]:
    """Yield the URL and the process ID."""
    with socket.create_server(("127.0.0.1", 0)) as reservation:
        port = reservation.getsockname()[1]
    command = ["taskset", "-c", str(core), executable, "-m", str(MODEL_PATH), "-t", "1", "-c", "4096"]
    url = f"http://127.0.0.1:{port}"
    with run_process([*command, "--port", str(port)], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as server:
        wait_until(lambda: server.poll() is not None or read_url(f"{url}/health"), "llama-server is ready")
        yield url, server.pid


def set_state_format(node: Node, state_format: str) -> None:
    config_path = Path(node.command[-1])
    config_path.write_text(config_path.read_text().replace("[model]", f'[model]\nstate_format = "{state_format}"'))
    node.restart()


def run_round(arguments: argparse.Namespace, seed: int, nodes: list[Node], samples: Samples) -> None:
    system_text = create_system_text(seed)
    requests = {case: create_request(system_text, question) for case, question in QUESTIONS.items()}
    holders = dict(zip(STATE_FORMATS, nodes[:2], strict=True))
    requesters = dict(zip(STATE_FORMATS, nodes[2:], strict=True))
    for state_format, node in [*holders.items(), *requesters.items()]:
        set_state_format(node, state_format)
    cold_texts: dict[str, str] = {}

    def measure_case(case: str, server: str, url: str, pid: int) -> Answer:
        pin_process(pid, arguments.core)
        start_time = time.time()
        answer = send_chat(url, requests[case], is_marked=True)
        if case == "after a restart" and server != "llama-server":
            restore_s = read_last_compute_start(holders[server.split()[1]]) - start_time
            samples["Request to restored state (ms)"][server].append(1000 * restore_s)
        usage = answer.usage_chunk["usage"]
        print(f"round {seed}, {server}, {case}: {answer.first_token_s:.2f} s, {usage}", flush=True)
        samples[f"TTFT, {case} (s)"][server].append(answer.first_token_s)
        if usage["completion_tokens"] > 8:
            decode_rate = (usage["completion_tokens"] - 1) / (answer.total_s - answer.first_token_s)
            samples["Decode (tokens/s)"][server].append(decode_rate)
        if case == "cold":
            cold_texts[server] = answer.text
            samples["Prefill (tokens/s)"][server].append(usage["prompt_tokens"] / answer.first_token_s)
        else:
            text = answer.text if case == "new box" else send_chat(url, requests["cold"], is_marked=True).text
            samples["Equals the cold answer"][server].append(text == cold_texts[server])
        samples["Peak RSS (MB)"][server].append(read_peak_rss_mb(pid))
        return answer

    with run_llama_server(arguments.llama_server, arguments.core) as (url, pid):
        for case in ["cold", "warm"]:
            measure_case(case, "llama-server", url, pid)
            for state_format, node in holders.items():
                measure_case(case, f"kvmesh {state_format}", node.url, node.pid)
    catalog_deadline = time.monotonic() + CATALOG_DELAY_S

    with run_llama_server(arguments.llama_server, arguments.core) as (url, pid):
        measure_case("after a restart", "llama-server", url, pid)
    for state_format, node in holders.items():
        node.restart()
        measure_case("after a restart", f"kvmesh {state_format}", node.url, node.pid)
        # The holder is another box, so it must not share the requester's core.
        pin_process(node.pid, max(os.sched_getaffinity(0) - {arguments.core}))

    time.sleep(max(0, catalog_deadline - time.monotonic()))
    for state_format, node in requesters.items():
        answer = measure_case("new box", f"kvmesh {state_format}", node.url, node.pid)
        samples["Fetched tokens"][f"kvmesh {state_format}"].append(answer.usage_chunk["kvmesh"]["fetched_tokens"])


def format_samples(figure: str, values: list[float]) -> str:
    if not values:
        return ""
    if figure.startswith("Equals"):
        return f"{sum(values)} of {len(values)}"
    precision = 2 if figure.endswith("(s)") else 0
    return f"{statistics.median(values):.{precision}f} ({min(values):.{precision}f} to {max(values):.{precision}f})"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--llama-server", default="llama-server", help="the executable")
    parser.add_argument("--core", type=int, default=0, help="the CPU that the measured server is pinned to")
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--link-mbps", default="8")
    arguments = parser.parse_args()
    samples: Samples = defaultdict(lambda: defaultdict(list))
    for seed in range(arguments.rounds):
        with (
            tempfile.TemporaryDirectory() as directory,
            run_mesh(BINARY_DIRECTORY, Path(directory), "--nodes", "4", "--link-mbps", arguments.link_mbps) as nodes,
        ):
            run_round(arguments, seed, nodes, samples)
    servers = ["llama-server", *(f"kvmesh {state_format}" for state_format in STATE_FORMATS)]
    print(f"| | {' | '.join(servers)} |\n|{' --- |' * (len(servers) + 1)}")
    for figure in sorted(samples):
        print(f"| {figure} | {' | '.join(format_samples(figure, samples[figure][server]) for server in servers)} |")
