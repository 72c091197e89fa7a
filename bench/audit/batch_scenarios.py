"""Scenarios for records that travel in batches, which needs a mesh of 200 nodes. Each has an injected violation."""

import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from bench.audit.load import create_text
from bench.audit.operator import SPREAD_LIMIT_S
from bench.audit.record import TEMPLATE_NAME
from bench.audit.scenario import Scenario, create_messages
from bench.audit.stand_in import run_stand_in

# Still 200 after a revocation.
BATCHING_NODE_COUNT = 204
PUBLICATION_COUNT = 30
BULK_SPREAD_LIMIT_S = 600.0


def create_incompressible_text(scenario: Scenario, word_count: int) -> str:
    return " ".join(f"{scenario.rng.getrandbits(32):x}" for _ in range(word_count))


def request_template(scenario: Scenario, promise: str, index: int, name: str, is_injected: bool = False) -> None:
    """Require the answer for the last confirmed text of the template name."""
    exchange = scenario.send_prompt(index, create_messages("Be brief."), template=(name, scenario.operator.texts[name]))
    is_current = exchange.text == run_stand_in(exchange.variants[0], exchange.max_tokens)[0]
    if not is_current:
        # The trial below reports it.
        scenario.record.exchanges.remove(exchange)
    description = f"node {index}, {name} at {exchange.started_at}: {exchange.error or exchange.usage}"
    scenario.add_trial(promise, is_injected, is_current, description)


def is_outdated(scenario: Scenario, versions: dict[str, int], index: int) -> bool:
    templates = (scenario.nodes[index].get_status() or {})["node"]["published_templates"]
    return not versions.items() <= {(template["name"], template["version"]) for template in templates}


def list_outdated_nodes(scenario: Scenario, versions: dict[str, int]) -> list[int]:
    return [index for index in scenario.operator.members if is_outdated(scenario, versions, index)]


def build_broadcast_tree(scenario: Scenario) -> None:
    """The first advertisements start the tree's construction. Until then, edits are flooded."""
    for text in (create_text(scenario.rng, 600) for _ in range(4)):
        for index in scenario.rng.sample(scenario.indices, 3):
            scenario.send_prompt(index, create_messages(text), is_marked=True)
    time.sleep(SPREAD_LIMIT_S)


def run_difference_scenario(scenario: Scenario) -> None:
    """Small edits of a long text reach nodes that have the previous version, an older one, or none.

    Every node must answer with exactly the last text. The injected violation is a node in a partition.
    """
    operator, rng = scenario.operator, scenario.rng
    words = create_incompressible_text(scenario, 900).split()

    def edit_text(absent_nodes: list[int]) -> dict[str, int]:
        words[rng.randrange(len(words))] = create_incompressible_text(scenario, 1)
        operator.members = scenario.list_other_nodes(absent_nodes)
        version = operator.publish_text(TEMPLATE_NAME, " ".join(words)).version
        operator.members = scenario.indices
        return {TEMPLATE_NAME: version or 0}

    def check_all_nodes(versions: dict[str, int], is_injected: bool = False) -> None:
        scenario.wait_for_value("edit_delay", is_injected, partial(list_outdated_nodes, scenario, versions), [])
        request_text = partial(request_template, scenario, "edited_text", name=TEMPLATE_NAME, is_injected=is_injected)
        with ThreadPoolExecutor(len(scenario.indices)) as pool:
            list(pool.map(request_text, scenario.indices))

    edit_text([])
    build_broadcast_tree(scenario)
    for _ in range(2):
        started_bytes = scenario.mesh.relay.capture_path.stat().st_size
        versions = edit_text([])
        scenario.wait_for_value("edit_delay", False, partial(list_outdated_nodes, scenario, versions), [])
        sent_bytes = (scenario.mesh.relay.capture_path.stat().st_size - started_bytes) // len(scenario.nodes)
        print(f"an edit of {len(' '.join(words))} bytes spread while each node sent {sent_bytes} bytes")
    check_all_nodes(versions)
    absent_nodes = rng.sample(scenario.indices, len(scenario.indices) // 5)
    # The first stop of a node makes the backup that "restore" uses.
    for action in ("kill", "restore", "wipe"):
        with scenario.stop_nodes(absent_nodes, action):
            edit_text(absent_nodes)
        check_all_nodes(edit_text([]))
    half = rng.sample(scenario.indices, len(scenario.indices) // 2)
    with scenario.partition_nodes(half):
        edit_text(half)
        edit_text(scenario.list_other_nodes(half))
    check_all_nodes(edit_text([]))
    with scenario.partition_nodes([0]):
        check_all_nodes(edit_text([0]), is_injected=True)


def run_bulk_publication_scenario(scenario: Scenario) -> None:
    """Templates are published in bursts, and requested by name as soon as the last is confirmed.

    Meanwhile one is edited, a node is revoked, the batcher is killed, and the publishing node loses its records.
    The injected violation is a node in a partition.
    """
    operator, rng, record = scenario.operator, scenario.rng, scenario.record
    batcher, *_ = ordered_nodes = sorted(scenario.indices[:-1], key=record.node_ids.__getitem__)
    publisher, *restarted_nodes = ordered_nodes[-7:]
    base_text, versions = create_incompressible_text(scenario, 300), dict[str, int]()
    build_broadcast_tree(scenario)

    def publish_text(name: str) -> None:
        members, operator.members = operator.members, [publisher]
        text = f"{base_text} {create_incompressible_text(scenario, 500)}"
        versions[name] = operator.publish_text(name, text).version or 0
        operator.members = members

    def queue_templates() -> list[str]:
        """Return the last names of a burst of publications."""
        for _ in range(PUBLICATION_COUNT):
            publish_text(f"rules{len(versions)}")
        return list(versions)[-PUBLICATION_COUNT // 2 :]

    def request_templates(promise: str, indices: list[int], candidate_names: list[str]) -> None:
        names = rng.choices(candidate_names, k=len(indices))
        queued_count = sum(
            is_outdated(scenario, {name: versions[name]}, index) for index, name in zip(indices, names, strict=True)
        )
        print(f"{promise}: {queued_count} of {len(indices)} nodes lacked their template")
        with ThreadPoolExecutor(len(indices)) as pool:
            list(pool.map(partial(request_template, scenario, promise), indices, names))

    names = queue_templates()
    request_templates("queued_template", rng.sample(ordered_nodes, 60), names)
    publish_text(names[-1])
    list_nodes_without_edit = partial(list_outdated_nodes, scenario, {names[-1]: versions[names[-1]]})
    scenario.wait_for_value("edit_delay", False, list_nodes_without_edit, [])
    operator.revoke_last_member()
    names = queue_templates()
    for index, action in zip(restarted_nodes, ["kill", "wipe"] * 3, strict=True):
        scenario.restart_node(index, action)
    request_templates("queued_template_after_start", restarted_nodes, names)
    names = queue_templates()
    list_nodes = partial(list_outdated_nodes, scenario, versions)
    with scenario.stop_nodes([batcher]):
        operator.members.remove(batcher)
        request_templates("queued_template_without_batcher", rng.sample(operator.members, 20), names)
        scenario.restart_node(publisher, "wipe")
        scenario.wait_for_value("publications_survive", False, list_nodes, [], BULK_SPREAD_LIMIT_S)
    request_templates("spread_template", rng.sample(operator.members, 100), list(versions))
    with scenario.partition_nodes(restarted_nodes[:1]):
        publish_text("injected")
        for promise in list(scenario.findings.trial_counts):
            if "template" in promise:
                request_template(scenario, promise, restarted_nodes[0], "injected", is_injected=True)
            else:
                scenario.wait_for_value(promise, True, list_nodes, [], timeout_s=1)
