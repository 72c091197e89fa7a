"""Drives Home Assistant and Open WebUI from their PyPI packages."""

import os
import shutil
import socket
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

import httpx
from playwright.sync_api import Page, sync_playwright

from bench.harness.lab_mesh import read_url, run_process, wait_until

INTEGRATIONS = ["ollama", "llama_cpp"]
ANSWER_TIMEOUT_S = 900
HOME_ASSISTANT_URL = "http://127.0.0.1:8123"
CLIENT_ID = f"{HOME_ASSISTANT_URL}/"
HOME_ASSISTANT_CONFIGURATION = "config:\nconversation:\nassist_satellite:\ndemo:\ntodo:\nsynthetic_home:\n"
PAGE_LOAD_TIME_S = 10
OPEN_WEBUI_PORT = 8080
OPEN_WEBUI_ENVIRONMENT = {
    "WEBUI_AUTH": "false",
    "WEBUI_SECRET_KEY": "key-of-the-measurement",
    "DEFAULT_MODELS": "house",
    "OFFLINE_MODE": "true",
    "ENABLE_OPENAI_API": "false",
    # The default engine downloads a model.
    "RAG_EMBEDDING_ENGINE": "ollama",
}


@dataclass(frozen=True)
class Device:
    name: str
    domain: str
    # Empty for a device without an area.
    area: str


@contextmanager
def run_application(command: list[str], directory: Path, url: str, **environment: str) -> Iterator[None]:
    """Start command, and wait until it serves url. Both applications can contact other hosts."""
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        raise SystemExit("run this in a network namespace: unshare --net sh -c 'ip link set lo up && COMMAND'")
    with (directory / "application.log").open("w") as log:
        options = {"stdout": log, "stderr": log, "cwd": directory, "env": os.environ | environment}
        with run_process(command, **options) as process:
            wait_until(lambda: process.poll() is not None or read_url(url), f"{command[0]} is ready")
            yield


@dataclass
class HomeAssistant:
    client: httpx.Client
    refresh_token: str = ""

    def request_token(self, **grant: str) -> None:
        tokens = self.client.post("/auth/token", data={**grant, "client_id": CLIENT_ID}).raise_for_status().json()
        self.client.headers["Authorization"] = f"Bearer {tokens['access_token']}"
        self.refresh_token = tokens.get("refresh_token", self.refresh_token)

    def post_json(self, path: str, /, **fields: Any) -> Any:
        return self.client.post(path, json=fields).raise_for_status().json()

    def sign_in(self) -> None:
        user = {"name": "Resident", "username": "resident", "password": "password-of-the-measurement"}
        code = self.post_json("/api/onboarding/users", client_id=CLIENT_ID, language="en", **user)["auth_code"]
        self.request_token(grant_type="authorization_code", code=code)
        wait_until(lambda: self.client.get("/api/config").json()["state"] == "RUNNING", "Home Assistant has started")

    def complete_flow(self, path: str, handler: Any, *steps: dict[str, Any]) -> Any:
        """Submit the forms of one set-up dialog."""
        path = f"/api/config/config_entries/{path}"
        flow = self.post_json(path, handler=handler)
        for fields in steps:
            flow = self.post_json(f"{path}/{flow['flow_id']}", **fields)
        assert flow["type"] == "create_entry", flow
        return flow

    def list_agents(self) -> set[str]:
        entity_ids = (state["entity_id"] for state in self.client.get("/api/states").json())
        return {entity_id for entity_id in entity_ids if entity_id.startswith("conversation.")}

    def add_agent(self, box_url: str, integration: str) -> str:
        """Add a conversation agent with device control and the model `house`, and return its entity ID."""
        old_agents = self.list_agents()
        if integration == "ollama":
            entry_id = self.complete_flow("flow", integration, {"url": box_url})["result"]["entry_id"]
            fields = {"name": "Box", "model": "house", "llm_hass_api": ["assist"]}
            self.complete_flow("subentries/flow", [entry_id, "conversation"], fields)
        else:
            self.complete_flow("flow", integration, {"base_url": f"{box_url}/v1"}, {"chat_model": "house"})
        wait_until(lambda: self.list_agents() - old_agents, "the agent exists")
        return (self.list_agents() - old_agents).pop()

    def set_devices(self, devices: Sequence[Device]) -> None:
        # An access token expires after 30 minutes, and this call precedes each command.
        self.request_token(grant_type="refresh_token", refresh_token=self.refresh_token)
        self.post_json("/api/services/synthetic_home/set_devices", devices=list(map(asdict, devices)))

    def send_command(self, agent_id: str, text: str, satellite_area: str | None) -> None:
        """Start a conversation, in the app if satellite_area is None, and wait for its answer."""
        fields = {"agent_id": agent_id, "text": text}
        if satellite_area:
            path = "/api/services/synthetic_home/create_satellite?return_response"
            fields |= self.post_json(path, area=satellite_area)["service_response"]
        self.post_json("/api/conversation/process", **fields)


@contextmanager
def run_home_assistant(executable: str, directory: Path, hash_seed: int = 1) -> Iterator[HomeAssistant]:
    """Start a new installation in directory. The order of some values in its tools depends on hash_seed."""
    shutil.copytree(Path(__file__).with_name("synthetic_home"), directory / "custom_components/synthetic_home")
    (directory / "configuration.yaml").write_text(HOME_ASSISTANT_CONFIGURATION)
    command = [executable, "--config", str(directory), "--skip-pip"]
    application = run_application(
        command, directory, f"{HOME_ASSISTANT_URL}/api/onboarding", PYTHONHASHSEED=str(hash_seed)
    )
    with application, httpx.Client(base_url=HOME_ASSISTANT_URL, timeout=ANSWER_TIMEOUT_S) as client:
        home_assistant = HomeAssistant(client)
        home_assistant.sign_in()
        yield home_assistant


@dataclass
class OpenWebUi:
    page: Page

    def send_message(self, text: str) -> None:
        self.page.locator("#chat-input").fill(text)
        self.page.keyboard.press("Enter")


@contextmanager
def run_open_webui(executable: str, directory: Path, box_url: str) -> Iterator[OpenWebUi]:
    """Start a new installation in directory, and open a chat in Chromium."""
    directory.mkdir()
    command = [executable, "serve", "--host", "127.0.0.1", "--port", str(OPEN_WEBUI_PORT)]
    environment = {"DATA_DIR": str(directory), "OLLAMA_BASE_URL": box_url, **OPEN_WEBUI_ENVIRONMENT}
    url = f"http://127.0.0.1:{OPEN_WEBUI_PORT}"
    with run_application(command, directory, f"{url}/health", **environment), sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=shutil.which("chromium")).new_page()
        page.set_default_timeout(1000 * ANSWER_TIMEOUT_S)
        page.goto(url)
        page.get_by_role("button", name="Okay, Let's Go!").click()
        # The page ignores a message that it gets before its models and settings.
        page.wait_for_timeout(1000 * PAGE_LOAD_TIME_S)
        yield OpenWebUi(page)
        page.screenshot(path=directory / "chat.png")
