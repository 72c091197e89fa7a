"""Scenarios for published and named templates. Each ends with an injected violation."""

import json
import signal
import threading
from functools import partial

from bench.audit.load import create_text
from bench.audit.mesh import run_kvmesh
from bench.audit.record import TEMPLATE_NAME
from bench.audit.scenario import Scenario, create_messages
from bench.audit.stand_in import run_stand_in
from bench.harness.lab_mesh import read_url

PAUSE_DURATIONS_S = (2.0, 4.0, 7.0, 12.0, 20.0)
# The exit status of a change that is saved but not confirmed.
UNCONFIRMED_STATUS = 3


def list_stored_texts(scenario: Scenario, name: str) -> tuple[set[frozenset[str]], set[str]]:
    """Return the distinct sets of revisions that the nodes show, and the distinct texts in effect."""
    templates = [scenario.operator.get_template(index, name) for index in scenario.indices]
    revisions = {
        frozenset(entry.get("text", "") for entry in (template, *template.get("history", []))) for template in templates
    }
    return revisions, {template.get("text", "") for template in templates}


def edit_in_majorities(scenario: Scenario, name: str, fault: str, uses_two_computers: bool) -> None:
    """Each edit misses another pair of nodes, and only one copy of the last remains.

    With the fault "wipe", that copy is erased too, which is the injected violation.
    """
    operator, indices = scenario.operator, scenario.rng.sample(scenario.indices, len(scenario.indices))
    operator.members = scenario.indices
    texts = [f"Revision {number} of {name}." for number in range(5)]
    operator.publish_text(name, texts[0])
    for number, text in enumerate(texts[1:]):
        absent_indices = indices[number % 2 :: 3]
        operator.members = scenario.list_other_nodes(absent_indices)
        if uses_two_computers:
            operator.switch_computer()
        with scenario.partition_nodes(absent_indices):
            with scenario.stop_nodes(absent_indices if fault == "kill" else []):
                operator.publish_text(name, text)
            if text == texts[-1]:
                with scenario.stop_nodes(operator.members[fault != "wipe" :], "wipe"):
                    pass
    expected = {frozenset(texts)}, {texts[-1]}
    scenario.wait_for_value("revisions_merge", fault == "wipe", partial(list_stored_texts, scenario, name), expected)


def edit_in_halves(scenario: Scenario, name: str, fault: str, uses_two_computers: bool) -> None:
    """No half has a quorum, so each edit is saved but not confirmed. The latest must take effect after the merge."""
    operator, half = scenario.operator, scenario.rng.sample(scenario.indices, len(scenario.indices) // 2)
    operator.members = scenario.indices
    texts = [f"Revision {number} of {name}." for number in range(5)]
    change = operator.publish_text(name, texts[0])
    scenario.add_trial("half_does_not_confirm", True, change.exit_status == UNCONFIRMED_STATUS, str(change))
    with scenario.partition_nodes(half):
        for text in texts[1:]:
            operator.members, half = half, scenario.list_other_nodes(half)
            if uses_two_computers:
                operator.switch_computer()
            with scenario.stop_nodes(half if fault == "kill" else []):
                path = operator.write_text(name, text)
                change = operator.run_command("template", "publish", path, "--without-quorum")
            scenario.add_trial("half_does_not_confirm", False, change.exit_status == UNCONFIRMED_STATUS, str(change))
        with scenario.stop_nodes(operator.members[:2], "wipe"):
            pass
    expected = {frozenset(texts)}, {texts[-1]}
    scenario.wait_for_value("revisions_merge", False, partial(list_stored_texts, scenario, name), expected)


def run_merge_scenario(scenario: Scenario) -> None:
    """Parts of the mesh save edits in turn, and one copy of the last remains. All nodes must get every edit."""
    cases = [("kill", False), ("kill", True), ("partition", False), ("partition", True)]
    for number, (fault, uses_two_computers) in enumerate(cases):
        edit_in_majorities(scenario, f"confirmed{number}", fault, uses_two_computers)
        edit_in_halves(scenario, f"unconfirmed{number}", fault, uses_two_computers)
    edit_in_majorities(scenario, "lost", "wipe", uses_two_computers=False)


def request_current_text(scenario: Scenario, index: int, fault: str, is_injected: bool = False) -> None:
    template = (TEMPLATE_NAME, scenario.operator.texts[TEMPLATE_NAME])
    exchange = scenario.send_prompt(index, create_messages("Be brief."), template=template)
    if is_injected:
        scenario.record.exchanges.remove(exchange)
    is_current = exchange.text == run_stand_in(exchange.variants[0], exchange.max_tokens)[0]
    description = f"node {index} after {fault} at {exchange.started_at}: {exchange.error or exchange.usage}"
    scenario.add_trial("first_answer", is_injected, is_current, description, exchange.ended_at - exchange.started_at)


def run_catch_up_scenario(scenario: Scenario) -> None:
    """A node misses an edit. Its first answer afterwards must have the new text."""
    operator, rng = scenario.operator, scenario.rng

    def edit_without_nodes(indices: list[int]) -> None:
        operator.members = scenario.list_other_nodes(indices)
        operator.publish_text(TEMPLATE_NAME, create_text(rng, 40))

    edit_without_nodes([])
    operator.observe_state("changes_converge")
    # The first stop of a node makes the backup that "restore" uses.
    scenario.injector.kill_mesh([])
    for action in ["kill", "restore", "wipe"] * 3:
        index = rng.choice(scenario.indices)
        with scenario.stop_nodes([index], action):
            edit_without_nodes([index])
        request_current_text(scenario, index, action)
        # As many nodes as a write quorum can spare.
        absent_indices = rng.sample(scenario.indices, (len(scenario.indices) - 1) // 2)
        with scenario.stop_nodes(absent_indices, action):
            edit_without_nodes(absent_indices)
            with scenario.stop_nodes(operator.members):
                pass
        for index in reversed(absent_indices):
            request_current_text(scenario, index, f"{action} of all nodes without the edit")
    for index, pause_s in enumerate(PAUSE_DURATIONS_S):
        process = scenario.nodes[index].process
        process.send_signal(signal.SIGSTOP)
        try:
            edit_without_nodes([index])
        finally:
            threading.Timer(pause_s, process.send_signal, [signal.SIGCONT]).start()
        # The request is in the socket when the process resumes.
        request_current_text(scenario, index, f"a pause until {pause_s} s after the edit")
    with scenario.partition_nodes([0]):
        edit_without_nodes([0])
        request_current_text(scenario, 0, "partition", is_injected=True)


def count_listing_nodes(scenario: Scenario, name: str) -> int:
    bodies = (json.loads(read_url(f"{node.url}/v1/models") or "{}") for node in scenario.nodes)
    return sum(any(model["id"] == name for model in body.get("data", [])) for body in bodies)


def run_naming_scenario(scenario: Scenario) -> None:
    """A confirmed name and its confirmed withdrawal survive their author's disk. Equal titles keep their own texts."""
    node_count = len(scenario.nodes)
    scenario.operator.repeat_until_confirmed("quorum", "update")
    for index, action in enumerate(["wipe", "restore", "wipe", "restore", "kill"]):
        node, text = scenario.nodes[index], create_text(scenario.rng, 600)
        path = scenario.mesh.key_path.with_name("recipes.txt")
        path.write_text(text)
        name = run_kvmesh(node.binary, "template", "name", path, "--yes", "--config", node.config_path)["name"]
        count_nodes = partial(count_listing_nodes, scenario, name)
        # The backup that this stop makes has the name.
        scenario.restart_node(index, "wipe")
        scenario.wait_for_value("name_survives", False, count_nodes, node_count)
        for other_index in scenario.indices:
            scenario.send_prompt(other_index, create_messages(create_text(scenario.rng, 40)), template=(name, text))
        is_injected = action == "kill"
        if is_injected:
            scenario.wait_for_value("withdrawal_survives", True, count_nodes, 0, timeout_s=1)
        with scenario.stop_nodes([node_count - 1]):
            run_kvmesh(node.binary, "template", "withdraw", name, "--config", node.config_path)
            scenario.restart_node(index, action)
        scenario.wait_for_value("withdrawal_survives", False, count_nodes, 0)
        if is_injected:
            scenario.wait_for_value("name_survives", True, count_nodes, node_count, timeout_s=1)
