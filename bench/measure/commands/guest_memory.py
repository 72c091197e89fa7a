"""Fill the buffers of a default box in a Debian virtual machine with 512 MiB, and print its memory after each stage.

Needs root, debootstrap and qemu-system-x86. The CPUs are emulated, so this takes about half an hour.
"""

import argparse
import json
import shutil
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack
from pathlib import Path

from bench.harness.guest import GUEST_IP, HOST_IP, Guest, create_network, install_debian, run_guest
from bench.harness.lab_mesh import BINARY_DIRECTORY, DEFAULT_MODEL_PATH, Answer, read_url, run_process, send_chat
from bench.harness.memory import send_request_bursts
from bench.harness.real_model import create_request
from bench.harness.real_words import WordSource

API_KEY = "the-key-of-this-benchmark"
GUEST_URL = f"http://{GUEST_IP}:11435"
HOLDER_PORTS = [11441, 11442, 11443]
PROMPT_TIMEOUT_S = 4 * 3600
FULL_CONTEXT_TOKENS = 3896
# New blocks reach the neighbors' catalogs within this time.
CATALOG_DELAY_S = 30
PREEMPTION_DELAY_S = 30


def write_config(directory: Path, data_directory: Path, address: str, model_path: Path, extra: str) -> Path:
    directory.mkdir()
    path = directory / "kvmesh.toml"
    path.write_text(
        f'data_directory = "{data_directory}"\nmodel.path = "{model_path}"\nhttp.api_key = "{API_KEY}"\n'
        f'http.listen_address = "{address}"\nmesh.listen_address = "{address}"\n{extra}\n'
    )
    return path


def measure_stages(guest: Guest, publish_texts: Callable[[], None], executor: ThreadPoolExecutor) -> None:
    source, start_time = WordSource(DEFAULT_MODEL_PATH), time.monotonic()

    def create_text(name: str, token_count: int) -> str:
        return f"{name} " + " ".join(source.select_words(name, token_count))

    def send_text(url: str, name: str, token_count: int, is_marked: bool = False) -> Answer:
        request = create_request(create_text(name, token_count), "Summarize this.")
        return send_chat(url, request | {"max_tokens": 4}, is_marked, PROMPT_TIMEOUT_S)

    def print_stage(name: str, **details: object) -> None:
        time_s = round(time.monotonic() - start_time)
        print(json.dumps({"stage": name, "time_s": time_s, **guest.summarize_memory(), **details}), flush=True)

    print_stage("start")
    names = [f"template{index}" for index in range(3)]
    holder_urls = [f"http://{HOST_IP}:{port}" for port in HOLDER_PORTS]
    futures = [
        executor.submit(send_text, url, name, FULL_CONTEXT_TOKENS, True) for url in holder_urls for name in names
    ]
    json_request = create_request("Reply in JSON.", "Hello.") | {"response_format": {"type": "json_object"}}
    send_chat(GUEST_URL, json_request, timeout_s=PROMPT_TIMEOUT_S)
    print_stage("a grammar")

    wait(futures)
    time.sleep(CATALOG_DELAY_S)
    # Their blocks also fill the memory tier.
    answers = executor.map(lambda name: send_text(GUEST_URL, name, FULL_CONTEXT_TOKENS, True), names)
    print_stage("concurrent fetches", fetched_tokens=[each.usage_chunk["kvmesh"]["fetched_tokens"] for each in answers])

    publish_texts()
    print_stage("published texts")
    request = create_request(create_text(names[0], FULL_CONTEXT_TOKENS), create_text("question", 60))
    future = executor.submit(send_chat, GUEST_URL, request | {"max_tokens": 4}, True, PROMPT_TIMEOUT_S)
    # An interruption discards a batch, which takes a minute here, so a periodic one would prevent all progress.
    time.sleep(PREEMPTION_DELAY_S)
    send_text(GUEST_URL, "command", 2)
    print_stage("a preemption", was_preempted=not future.done())
    print_stage("bursts during a prompt", statuses=sorted(send_request_bursts(GUEST_URL)))
    print_stage("a full context", prompt_tokens=future.result().usage_chunk["usage"]["prompt_tokens"])
    print_stage("bursts with a full context", statuses=sorted(send_request_bursts(GUEST_URL)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--root-directory", type=Path, required=True, help="the guest's files; installed if absent")
    parser.add_argument("--memory-mib", type=int, default=512)
    parser.add_argument("--cpu-count", type=int, default=4)
    parser.add_argument("--template-count", type=int, default=200, help="published texts of 1,000 tokens each")
    parser.add_argument("--binary-directory", type=Path, default=BINARY_DIRECTORY)
    arguments = parser.parse_args()
    install_debian(arguments.root_directory)
    create_network()
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    opener.addheaders = [("Authorization", f"Bearer {API_KEY}")]
    urllib.request.install_opener(opener)
    binary = arguments.binary_directory.resolve() / "kvmesh"
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        environment = {"KVMESH_OPERATOR_KEY": "operator.key", "KVMESH_DATA_DIRECTORY": f"{HOLDER_PORTS[0]}/data"}

        def run_command(*words: str | Path) -> None:
            result = subprocess.run([binary, *words], cwd=directory, env=environment, capture_output=True, text=True)
            if result.returncode:
                raise RuntimeError(f"kvmesh {words[0]} failed: {result.stderr}")

        def enrol_box(name: str) -> None:
            run_command("join", "invitation", "--keep-invitation", "--label", name, "--data-directory", f"{name}/data")

        def publish_texts() -> None:
            source = WordSource(DEFAULT_MODEL_PATH)
            for index in range(arguments.template_count):
                (directory / f"text{index}.txt").write_text(" ".join(source.select_words(f"text{index}", 1000)))
                run_command("template", "publish", f"text{index}.txt", "--yes")

        run_command("init")
        run_command("invite", "invitation", "--join-address", f"{HOST_IP}:{HOLDER_PORTS[0]}")
        for port in HOLDER_PORTS:
            box = directory / str(port)
            path = write_config(box, box / "data", f"{HOST_IP}:{port}", DEFAULT_MODEL_PATH, "model.thread_count = 1")
            enrol_box(box.name)
            stack.enter_context(run_process([str(binary), "serve", "--config", str(path), "--log-level=error"]))
        box = directory / "guest"
        # No block is admitted to flash, so that all of them fill the memory tier.
        write_config(box, Path("/box/data"), f"{GUEST_IP}:11435", Path("/box/model.gguf"), "cache.budget_bytes = 1000")
        enrol_box(box.name)
        shutil.copy(binary, box)
        shutil.copy(DEFAULT_MODEL_PATH, box / "model.gguf")
        guest = stack.enter_context(run_guest(arguments.root_directory, box, arguments.memory_mib, arguments.cpu_count))
        while guest.process.poll() is None and not read_url(f"{GUEST_URL}/healthz"):
            time.sleep(1)
        # A request to a box that has ended fails without the cause.
        stack.callback(guest.summarize_memory)
        run_command("invite", "--close", "invitation", "--yes")
        measure_stages(guest, publish_texts, stack.enter_context(ThreadPoolExecutor(16)))
