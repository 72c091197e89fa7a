"""A box with 512 MB stays within what Debian leaves of them."""

import json
import subprocess
from pathlib import Path

import pytest
from conftest import BINARY_DIRECTORY, TIMEOUT_S

from bench.harness.lab_mesh import (
    DEFAULT_MODEL_PATH,
    MODEL_PATH,
    TOOL_MODEL_PATH,
    read_peak_rss_mb,
    run_process,
    send_chat,
)
from bench.harness.memory import create_memory_size_wrapper, read_child_heap_mb, send_request_bursts

AVAILABLE_MB = 427
# For a mesh's records. python3 -m bench measure memory also fills the other buffers.
RESERVED_MB = 15
PROMPT_TIMEOUT_S = 1800


def create_command(directory: Path, model_path: Path, model_setting: str) -> list[str]:
    wrapper = create_memory_size_wrapper(AVAILABLE_MB)
    if subprocess.run([*wrapper, "true"]).returncode:
        pytest.skip("mount namespaces need root")
    config_path = directory / "kvmesh.toml"
    config_path.write_text(
        f'data_directory = "{directory}/data"\n'
        'http = { listen_address = "127.0.0.1:0" }\n'
        f'model = {{ path = "{model_path}", {model_setting} }}'
    )
    return [*wrapper, str(BINARY_DIRECTORY / "kvmesh"), "serve", "--json", "--config", str(config_path)]


def test_full_context_and_bursts_of_large_requests_fit_the_memory(tmp_path: Path) -> None:
    command = create_command(tmp_path, MODEL_PATH, "thread_count = 1")
    with run_process(command, stdout=subprocess.PIPE) as process:
        assert process.stdout
        url = json.loads(process.stdout.readline())["url"]
        messages = [{"role": "user", "content": "word " * 3900}]
        request = {"messages": messages, "max_tokens": 8, "response_format": {"type": "json_object"}}
        send_chat(url, request, timeout_s=PROMPT_TIMEOUT_S)
        assert send_request_bursts(url) <= {400, 429}
        assert read_peak_rss_mb(process.pid) + read_child_heap_mb(process.pid) < AVAILABLE_MB - RESERVED_MB


@pytest.mark.parametrize(
    ("model_path", "context_tokens", "expected_text"),
    [(TOOL_MODEL_PATH, 4096, "the weights take 378 MB and"), (DEFAULT_MODEL_PATH, 16384, "the context's state")],
)
def test_model_that_cannot_fit_fails_the_start(
    tmp_path: Path, model_path: Path, context_tokens: int, expected_text: str
) -> None:
    result = subprocess.run(
        create_command(tmp_path, model_path, f"context_tokens = {context_tokens}"),
        capture_output=True,
        text=True,
        timeout=TIMEOUT_S,
    )
    assert result.returncode == 1
    assert "does not fit the memory" in result.stderr and expected_text in result.stderr
