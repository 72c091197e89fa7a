"""Run Home Assistant or Open WebUI against a box with the real model, and print the waits.

EXECUTABLE is `hass` or `open-webui` from the application's PyPI package. Both can contact other hosts, so run this
in a network namespace: unshare --net sh -c 'ip link set lo up && python3 -m bench measure applications ...'
"""

import argparse
import os
import shutil
import socket
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import httpx
from playwright.sync_api import sync_playwright

from bench.harness.lab_mesh import (
    BINARY_DIRECTORY,
    TIMEOUT_S,
    Node,
    parse_metrics,
    read_peak_rss_mb,
    read_url,
    run_mesh,
    run_process,
    wait_until,
)
from bench.harness.real_model import create_system_text

PREFILL_TOKENS_PER_S = 43
PORT = 8123
URL = f"http://127.0.0.1:{PORT}"
HOUSE_TEXT = create_system_text(1)
HOME_ASSISTANT_CONFIGURATION = "config:\nconversation:\ndemo:\n"
OPEN_WEBUI_ENVIRONMENT = {
    "WEBUI_AUTH": "false",
    "WEBUI_SECRET_KEY": "key-of-the-measurement",
    "DEFAULT_MODELS": "house",
    # SmolLM2-135M often repeats itself until the context is full.
    "DEFAULT_MODEL_PARAMS": '{"max_tokens": 200}',
    "OFFLINE_MODE": "true",
    "ENABLE_OPENAI_API": "false",
    # The default engine downloads a model.
    "RAG_EMBEDDING_ENGINE": "ollama",
}


def read_metrics(node: Node) -> dict[str, float]:
    return parse_metrics(httpx.get(f"{node.url}/metrics").text)


@contextmanager
def run_application(command: list[str], directory: Path, path: str, **environment: str) -> Iterator[None]:
    """Start command, and wait until it serves path."""
    with (directory / "application.log").open("w") as log:
        options = {"stdout": log, "stderr": log, "cwd": directory, "env": os.environ | environment}
        with run_process(command, **options) as process:
            wait_until(lambda: process.poll() is not None or read_url(URL + path), f"{command[0]} is ready")
            yield


def post_json(client: httpx.Client, path: str, **fields: Any) -> Any:
    return client.post(path, json=fields).raise_for_status().json()


def complete_flow(client: httpx.Client, path: str, handler: Any, *steps: dict[str, Any]) -> Any:
    """Submit the forms of one of Home Assistant's set-up dialogs."""
    flow = post_json(client, path, handler=handler)
    for fields in steps:
        flow = post_json(client, f"{path}/{flow['flow_id']}", **fields)
    assert flow["type"] == "create_entry", flow
    return flow


def sign_in(client: httpx.Client) -> None:
    user = {"name": "Resident", "username": "resident", "password": "password-of-the-measurement"}
    code = post_json(client, "/api/onboarding/users", client_id=f"{URL}/", language="en", **user)["auth_code"]
    grant = {"grant_type": "authorization_code", "code": code, "client_id": f"{URL}/"}
    client.headers["Authorization"] = f"Bearer {client.post('/auth/token', data=grant).json()['access_token']}"
    wait_until(lambda: client.get("/api/config").json()["state"] == "RUNNING", "Home Assistant has started")


def add_agent(client: httpx.Client, node: Node, integration: str) -> str:
    """Add a conversation agent with device control, and return its entity ID."""

    def list_agents() -> set[str]:
        entity_ids = (state["entity_id"] for state in client.get("/api/states").json())
        return {entity_id for entity_id in entity_ids if entity_id.startswith("conversation.")}

    old_agents, path = list_agents(), "/api/config/config_entries"
    if integration == "ollama":
        entry_id = complete_flow(client, f"{path}/flow", integration, {"url": node.url})["result"]["entry_id"]
        fields = {"name": "Box", "model": "house", "llm_hass_api": ["assist"]}
        complete_flow(client, f"{path}/subentries/flow", [entry_id, "conversation"], fields)
    else:
        complete_flow(client, f"{path}/flow", integration, {"base_url": f"{node.url}/v1"}, {"chat_model": "house"})
    wait_until(lambda: list_agents() - old_agents, "the agent exists")
    return (list_agents() - old_agents).pop()


def measure_home_assistant(executable: str, node: Node, directory: Path) -> None:
    (directory / "configuration.yaml").write_text(HOME_ASSISTANT_CONFIGURATION)
    command = [executable, "--config", str(directory), "--skip-pip"]
    application = run_application(command, directory, "/api/onboarding")
    with application, httpx.Client(base_url=URL, timeout=TIMEOUT_S) as client:
        sign_in(client)
        for integration in ("ollama", "llama_cpp"):
            agent_id = add_agent(client, node, integration)
            conversation: dict[str, str] = {}
            cases = ("First command", "Second command", "Next turn", "After an edit of the house text")
            for case, room in zip(cases, ("kitchen", "bed", "ceiling", "office"), strict=True):
                if case.startswith("After"):
                    node.publish_template(directory.parent, "house", f"{HOUSE_TEXT}\nRevised for {integration}.")
                time.sleep(180 if case.startswith("After") else 10)
                fields = {"agent_id": agent_id, "text": f"Turn on the {room} lights.", **conversation}
                # A command that calls a tool makes several requests, and all their waits count.
                previous_total_s = read_metrics(node)["ttft_seconds_sum"]
                result = post_json(client, "/api/conversation/process", **fields)
                if result["response"]["response_type"] == "error":
                    print(f"| `{integration}`: {case} | {result['response']['speech']['plain']['speech']} |")
                else:
                    print_row(f"`{integration}`: {case}", read_metrics(node)["ttft_seconds_sum"] - previous_total_s)
                conversation = {"conversation_id": result["conversation_id"]} if case.startswith("Second") else {}


def measure_open_webui(executable: str, node: Node, directory: Path) -> None:
    command = [executable, "serve", "--host", "127.0.0.1", "--port", str(PORT)]
    environment = {"DATA_DIR": str(directory), "OLLAMA_BASE_URL": node.url, **OPEN_WEBUI_ENVIRONMENT}
    with run_application(command, directory, "/health", **environment), sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=shutil.which("chromium")).new_page()
        page.set_default_timeout(1000 * TIMEOUT_S)
        page.goto(URL)
        page.get_by_role("button", name="Okay, Let's Go!").click()
        questions = ["Explain the house rules.", "And on Sunday?", "Who cleans the stairs?", "Hello!"]
        for turn, (question, delay_s) in enumerate(zip(questions, (0, 5, 25, 120), strict=True), start=1):
            time.sleep(delay_s)
            page.locator("#chat-input").fill(question)
            start_time = time.monotonic()
            page.keyboard.press("Enter")
            page.locator("#response-content-container").nth(turn - 1).get_by_role("paragraph").first.wait_for()
            print_row(f"Turn {turn}, {delay_s} s after the last answer", time.monotonic() - start_time)
            page.locator(".regenerate-response-button").nth(turn - 1).wait_for(state="attached")
            page.screenshot(path=directory / f"turn-{turn}.png")


def print_row(case: str, ttft_s: float) -> None:
    print(f"| {case} | {ttft_s:.1f} |", flush=True)


def main() -> None:
    applications = {"home-assistant": measure_home_assistant, "open-webui": measure_open_webui}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("application", choices=applications)
    parser.add_argument("executable", metavar="EXECUTABLE")
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--binary-directory", type=Path, default=BINARY_DIRECTORY)
    args = parser.parse_args()
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        parser.error("the network namespace has an interface other than lo")
    options = ["--nodes", "1", "--prefill-tokens-per-s", str(PREFILL_TOKENS_PER_S)]
    with run_mesh(args.binary_directory, args.output_directory, *options, policy="default") as (node,):
        node.publish_template(args.output_directory, "house", HOUSE_TEXT)
        directory = args.output_directory.resolve() / args.application
        directory.mkdir()
        wait_until(lambda: read_metrics(node)["background_compute_seconds_total"] > 20, "the house text is computed")
        print("| Case | TTFT (s) |\n| --- | --- |")
        applications[args.application](args.executable, node, directory)
        print(f"\nPeak RSS of the box: {read_peak_rss_mb(node.pid):.0f} MB")
