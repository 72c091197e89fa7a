"""Scenarios for client profiles, whose use would reveal a flat's devices."""

import json
import subprocess
import time
import urllib.request
from typing import Any

from bench.audit.file_checks import get_block_key, list_block_files
from bench.audit.load import create_text
from bench.audit.scenario import Scenario
from bench.audit.trace_checks import read_trace
from bench.harness.lab_mesh import TIMEOUT_S, wait_until

TOOL_WORD_COUNT = 250
DEVICE_WORD_COUNT = 60
# Longer than a command and the summary that a saved shared block would cause.
OBSERVATION_S = 15.0
# By node, the tools of its flat. The demonstration homes have no script, and "todo" lists a name of each home.
FLAT_TOOLS = {1: ["cover", "fan", "light", "todo"], 2: ["light", "script"]}


def run_profile_scenario(scenario: Scenario) -> None:
    """Two flats with different devices and tools send commands. No other node may notice the difference.

    The injected violations mark the same requests as shareable, and so bypass the profile.
    """
    house_text, instructions = create_text(scenario.rng, 400), create_text(scenario.rng, 300)
    descriptions = {name: create_text(scenario.rng, TOOL_WORD_COUNT) for name in FLAT_TOOLS[1] + FLAT_TOOLS[2]}

    def create_tool(name: str) -> dict[str, Any]:
        properties = {"list": {"enum": [create_text(scenario.rng, 2)]}} if name == "todo" else {}
        parameters = {"type": "object", "properties": properties}
        return {"function": {"name": f"{name}__set", "parameters": parameters, "description": descriptions[name]}}

    def create_request(tool_names: list[str]) -> dict[str, Any]:
        system_text = f"{instructions}\n\n{create_text(scenario.rng, DEVICE_WORD_COUNT)}"
        messages = [{"role": "system", "content": system_text}, {"role": "user", "content": "Turn it on."}]
        return {"model": "house", "messages": messages, "tools": list(map(create_tool, tool_names)), "max_tokens": 4}

    def send_command(index: int, body: dict[str, Any], is_marked: bool = False) -> Any:
        headers = {"Kvmesh-Shared-Prefix-Bytes": str(len(body["messages"][0]["content"]) if is_marked else 0)}
        url = f"{scenario.nodes[index].url}/v1/chat/completions"
        request = urllib.request.Request(url, json.dumps(body).encode(), headers)
        with urllib.request.urlopen(request, timeout=TIMEOUT_S) as response:
            return json.load(response)

    def is_prepared(index: int) -> bool:
        profiles = (scenario.nodes[index].get_status() or {})["node"]["client_profiles"]
        return any(profile["saved_token_count"] == profile["token_count"] > 0 for profile in profiles)

    def observe_node(index: int) -> tuple[set[str], int]:
        """Return the keys that it can advertise, and the lookups and summaries that others have received from it."""
        paths = list_block_files(scenario.nodes[index].directory)
        node_id = scenario.record.node_ids[index]
        events = (event for node in scenario.nodes for event in read_trace(node.directory))
        # The use of the house text is reported in a lookup without keys.
        observed = (event for event in events if event.get("keys", True))
        event_count = sum(node_id in (event.get("requester"), event.get("neighbor")) for event in observed)
        return {get_block_key(path.name) for path in paths if "-shared-" in path.name}, event_count

    scenario.operator.publish_text("house", house_text)
    paths = [scenario.mesh.key_path.with_name(f"home-{number}.json") for number in range(3)]
    for path, tool_names in zip(paths, [FLAT_TOOLS[1], FLAT_TOOLS[1], ["light"]], strict=True):
        path.write_text(json.dumps(create_request(tool_names)))
    options = ["--yes", "--url", scenario.nodes[0].url, "--operator-key", str(scenario.mesh.key_path)]
    command = [str(scenario.mesh.binary), "client", "publish", "voice", *map(str, paths), *options]
    subprocess.run(command, check=True, capture_output=True)
    wait_until(lambda: all(map(is_prepared, scenario.indices)), "all nodes have prepared the profile")
    scenario.restart_node(2, "kill")
    time.sleep(4 * OBSERVATION_S)

    for is_injected in (False, True):
        earlier_observations = {index: observe_node(index) for index in FLAT_TOOLS}
        for index, tool_names in FLAT_TOOLS.items():
            body = create_request(tool_names)
            response = send_command(index, body, is_injected)
            max_token_count = DEVICE_WORD_COUNT + 20 + TOOL_WORD_COUNT * ("script" in tool_names)
            is_fast = response["kvmesh"]["computed_tokens"] <= max_token_count
            scenario.add_trial("profile_prepared", is_injected, is_fast, f"node {index}: {response['kvmesh']}")
            is_identical = send_command(3, body | {"cache_prompt": False})["choices"] == response["choices"]
            scenario.add_trial("profile_identical", is_injected, is_identical, f"node {index}: {response}")
        time.sleep(OBSERVATION_S)
        observations = {index: observe_node(index) for index in FLAT_TOOLS}
        for index, observation in observations.items():
            is_unchanged = observation == earlier_observations[index]
            scenario.add_trial("profile_use_unobserved", is_injected, is_unchanged, f"node {index}: {observation}")
        key_sets = [keys for keys, _ in observations.values()]
        scenario.add_trial("profile_equal_summaries", is_injected, key_sets[0] == key_sets[1], f"{key_sets}")
