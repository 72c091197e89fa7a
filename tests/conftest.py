"""Servers for the client tests. Build them first: cargo build --bins --examples."""

import json
import os
import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TypeVar

import pytest
from playwright.sync_api import Page, expect, sync_playwright

from bench.harness.lab_mesh import MODEL_PATH, run_process

REPOSITORY = Path(__file__).parent.parent
BINARY_DIRECTORY = Path(os.environ.get("KVMESH_BINARY_DIRECTORY", REPOSITORY / "target/debug"))
API_KEY = "key-of-the-client-tests"
TIMEOUT_S = 120

T = TypeVar("T")

expect.set_options(timeout=TIMEOUT_S * 1000)


def wait_until(poll_condition: Callable[[], T | None]) -> T:
    """Return the first truthy result of poll_condition."""
    deadline = time.monotonic() + TIMEOUT_S
    while not (result := poll_condition()):
        assert time.monotonic() < deadline, f"the condition did not hold within {TIMEOUT_S} s"
        time.sleep(0.05)
    return result


@contextmanager
def run_box(data_directory: Path, settings: str) -> Iterator[str]:
    """Run `kvmesh serve` with an API key and the TOML text settings, and yield its URL."""
    config_path = data_directory.with_suffix(".toml")
    config_path.write_text(
        f'data_directory = "{data_directory}"\n'
        f'http = {{ listen_address = "127.0.0.1:0", api_key = "{API_KEY}" }}\n{settings}'
    )
    command = [str(BINARY_DIRECTORY / "kvmesh"), "serve", "--json", "--config", str(config_path)]
    with run_process(command, stdout=subprocess.PIPE) as process:
        assert process.stdout
        yield json.loads(process.stdout.readline())["url"]


@pytest.fixture(scope="session")
def echo_url(tmp_path_factory: pytest.TempPathFactory) -> Iterator[str]:
    """A server whose model "echo" repeats the last message byte by byte, and fails at a NUL."""
    command = [str(BINARY_DIRECTORY / "examples/echo_server"), str(tmp_path_factory.mktemp("echo"))]
    with run_process(command, stdout=subprocess.PIPE) as process:
        assert process.stdout
        yield process.stdout.readline().decode().strip()


@pytest.fixture(scope="session")
def model_url(tmp_path_factory: pytest.TempPathFactory) -> Iterator[str]:
    """A box with a real model under the name "assistant"."""
    assert MODEL_PATH.exists(), "run scripts/get-model.sh first"
    settings = f'model = {{ path = "{MODEL_PATH}", name = "assistant", thread_count = 1 }}'
    with run_box(tmp_path_factory.mktemp("model") / "data", settings) as url:
        yield url


@pytest.fixture
def page() -> Iterator[Page]:
    """A page that fails the test on a script error or on a request to another host."""
    executable_path = os.environ.get("CHROMIUM") or shutil.which("chromium")
    assert executable_path, "install chromium, or set CHROMIUM to its path"
    failures: list[str] = []
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=executable_path).new_page()
        page.on("pageerror", lambda error: failures.append(error.message))
        page.on("request", lambda request: None if "//127.0.0.1:" in request.url else failures.append(request.url))
        yield page
    assert failures == []
