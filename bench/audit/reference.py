"""Computes a real model's answers without a cache."""

import argparse
import json
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from bench.audit.answer_checks import format_reference_key
from bench.audit.record import Record
from bench.harness.lab_mesh import run_process, send_chat, wait_for_endpoint

MAX_PROCESS_COUNT = 6


def compute_real_reference(options: argparse.Namespace, key: str) -> tuple[str, int]:
    """Answer in a new process with an empty data directory."""
    messages, max_tokens = json.loads(key)
    with tempfile.TemporaryDirectory(dir=options.output_directory) as directory:
        config_path = Path(directory, "kvmesh.toml")
        config_path.write_text("model.thread_count = 1\ncache.budget_bytes = 1000000\n")
        command = [str(options.binary_directory / "kvmesh"), "serve", "--config", str(config_path)]
        command += ["--data-directory", f"{directory}/data", "--model", str(options.model)]
        with run_process([*command, "--http-address", "127.0.0.1:0", "--log-level", "error"]) as process:
            url = wait_for_endpoint(process, Path(directory, "data"))["url"]
            answer = send_chat(url, {"messages": messages, "max_tokens": max_tokens})
    usage = answer.usage_chunk["usage"]
    if usage["prompt_tokens_details"]["cached_tokens"]:
        raise RuntimeError(f"the reference used a cache: {usage}")
    return answer.text, usage["prompt_tokens"]


def compute_real_references(options: argparse.Namespace, record: Record) -> None:
    keys = list(
        {
            format_reference_key(messages, exchange.max_tokens)
            for exchange in record.exchanges
            if exchange.usage or exchange.text
            for messages in exchange.variants
        }
    )
    with ThreadPoolExecutor(MAX_PROCESS_COUNT) as pool:
        record.references = dict(zip(keys, pool.map(partial(compute_real_reference, options), keys), strict=True))
