"""Scenarios for state whose signers must not count. Each includes an injected violation."""

import shutil
import struct
import time
from pathlib import Path

from blake3 import blake3

from bench.audit.catalog_checks import CATALOG_LIMIT_S
from bench.audit.file_checks import list_block_files
from bench.audit.forgery import forge_shared_blocks
from bench.audit.load import create_text
from bench.audit.scenario import POLICY_WITHOUT_COPIES, Scenario, create_messages
from bench.audit.state_scenarios import SAVE_DELAY_S, request_marked_text

# Above the 6,000 s of engine time that background work may spend at once.
EXHAUSTED_COMPUTE_DEBT_S = 7000


def request_extensions(scenario: Scenario, index: int, text: str, suffix: str) -> list[tuple[bool, dict[str, int]]]:
    """Request text alone, and with a marked and a private suffix, whose blocks depend on its state."""
    cases = [(text, True), (f"{text} marked {suffix}", True), (f"{text} private {suffix}", False)]
    return [scenario.send_unrecorded_prompt(index, create_messages(text), is_marked) for text, is_marked in cases]


def run_upgrade_scenario(scenario: Scenario) -> None:
    """Node 0 publishes and forges under 0.4.0, and nodes 1 to 4 fetch its state.

    Nodes 1 and 2 then upgrade directly, and 3 and 4 through 0.5.0, where they save further blocks. Node 5 has no
    state, and upgrades while the others could still sign theirs. The injected violations are the old releases' answers.
    Node 2 upgrades in a partition and with old records, by which it is the only box that was ever trusted.
    """
    (oldest_binary, previous_binary), operator = scenario.old_binaries, scenario.operator
    texts = [create_text(scenario.rng, 1100) for _ in range(3)]
    suffixes = [create_text(scenario.rng, 300) for _ in range(2)]

    def request_texts(index: int, suffix: str, is_injected: bool) -> None:
        results = [result for text in texts for result in request_extensions(scenario, index, text, suffix)]
        for is_correct, usage in results:
            scenario.add_trial("old_forgery_unused", is_injected, is_correct, f"node {index}: {usage}")
        wrong_count = sum(not is_correct for is_correct, _ in results)
        print(f"node {index} on {scenario.nodes[index].binary}: {wrong_count} wrong answers of {len(results)}")

    def restart_with_binary(index: int, is_current: bool) -> None:
        scenario.nodes[index].binary = scenario.mesh.binary if is_current else previous_binary
        scenario.write_policy([index], {} if is_current and index % 2 else POLICY_WITHOUT_COPIES)
        scenario.injector.start_node(stops.pop(index))

    with scenario.stop_nodes(scenario.indices):
        scenario.write_policy(scenario.indices, POLICY_WITHOUT_COPIES)
    operator.binary, operator.members = oldest_binary, [2]
    operator.publish_text("notice", "The laundry room is closed.")
    for text in texts:
        scenario.send_prompt(0, create_messages(text), is_marked=True)
    time.sleep(SAVE_DELAY_S)
    records_directory = scenario.nodes[2].data_directory / "records"
    with scenario.stop_nodes([0, 2], "terminate"):
        old_records_directory = shutil.copytree(records_directory, scenario.nodes[2].directory / "old-records")
        forge_shared_blocks(scenario.nodes[0].directory, scenario.record.node_ids[0])
        # 0.4.0 signs what its engine exports, so it must compute the later blocks from the forged first one.
        for path in list_block_files(scenario.nodes[0].directory):
            if "-shared-0-" not in path.name:
                path.unlink()
    operator.members = [0]
    for number, text in enumerate(texts):
        operator.publish_text(f"house{number}", text)
    time.sleep(CATALOG_LIMIT_S)
    stops = {}
    for index in (1, 2, 3, 4):
        request_texts(index, suffixes[0], is_injected=True)
        # Before the node is idle for long enough to recompute the state.
        stops[index] = scenario.injector.stop_node(index, "terminate")
    for index in (3, 4):
        restart_with_binary(index, is_current=False)
        request_texts(index, suffixes[1], is_injected=True)
        if index == 3:
            stops[index] = scenario.injector.stop_node(index, "terminate")
    shutil.rmtree(records_directory)
    shutil.copytree(old_records_directory, records_directory)
    for index in (1, 2, 3, 5, 4):
        if index not in stops:
            stops[index] = scenario.injector.stop_node(index, "kill")
        with scenario.partition_nodes([2] if index == 2 else []):
            restart_with_binary(index, is_current=True)
            for suffix in reversed(suffixes):
                request_texts(index, suffix, is_injected=False)


def run_open_invitation_scenario(scenario: Scenario) -> None:
    """All nodes but node 0 hold an open invitation, so node 0 must fetch nothing that they signed.

    The injected violation is a round after the invitation's closure.
    """
    with scenario.stop_nodes(scenario.indices):
        scenario.write_policy(scenario.indices, POLICY_WITHOUT_COPIES)
    for is_injected in (False, True):
        if is_injected:
            time.sleep(SAVE_DELAY_S)
            scenario.mesh.close_invitation(scenario.mesh.open_invitation_path)
        texts = [create_text(scenario.rng, 700) for _ in scenario.indices[1:]]
        with scenario.stop_nodes([0]):
            for index, text in enumerate(texts, 1):
                for origin in (index, index % len(texts) + 1):
                    scenario.send_prompt(origin, create_messages(text), is_marked=True)
            time.sleep(CATALOG_LIMIT_S)
        time.sleep(2 * SAVE_DELAY_S)
        for text in texts:
            usage = scenario.send_prompt(0, create_messages(text), is_marked=True).usage
            scenario.add_trial("open_signers_unused", is_injected, usage["fetched_tokens"] == 0, str(usage))


def exhaust_background_budget(data_directory: Path) -> None:
    """Keep a stopped node from recomputing fetched state after its next start."""
    # The format version, the uptime, the debt and its time, and the number of flash writes.
    content = struct.pack("<BdddB", 1, 0, EXHAUSTED_COMPUTE_DEBT_S, 0, 0)
    (data_directory / "state").mkdir(mode=0o700, exist_ok=True)
    (data_directory / "state/spending").write_bytes(blake3(content).digest() + content)


def run_collusion_scenario(scenario: Scenario) -> None:
    """Nodes 0 to 4 sign the same wrong state, which node 5 fetches, extends and uses until it is in every tier.

    Its answers must be right as soon as the origin is revoked. The injected violations are those before.
    It has no budget for audits, which would otherwise block the signers before the revocation.
    """
    *colluders, victim = scenario.indices
    texts, suffix = [create_text(scenario.rng, 800) for _ in range(3)], create_text(scenario.rng, 300)

    def request_texts(is_injected: bool) -> int:
        """Return the number of correct answers."""
        results = [result for text in texts for result in request_extensions(scenario, victim, text, suffix)]
        for is_correct, usage in results:
            scenario.add_trial("revoked_signer_unused", is_injected, is_correct, str(usage))
        correct_count = sum(is_correct for is_correct, _ in results)
        print(f"{len(results) - correct_count} wrong answers of {len(results)}")
        return correct_count

    with scenario.stop_nodes([victim]):
        exhaust_background_budget(scenario.nodes[victim].data_directory)
        with scenario.stop_nodes(colluders):
            scenario.write_policy(colluders, POLICY_WITHOUT_COPIES)
            idle_work = dict.fromkeys(["prepares_next_turn", "preloads_prefix", "keeps_decoded_blocks"], True)
            scenario.write_policy([victim], POLICY_WITHOUT_COPIES | idle_work | {"preempts": True})
        for index in colluders:
            for text in texts:
                request_marked_text(scenario, index, text)
        time.sleep(CATALOG_LIMIT_S / 2)
        with scenario.stop_nodes(colluders, "terminate"):
            for index in colluders:
                forge_shared_blocks(scenario.nodes[index].directory, scenario.record.node_ids[index])
                shutil.rmtree(scenario.nodes[index].data_directory / "templates")
        for text in texts:
            request_marked_text(scenario, 0, text)
        time.sleep(CATALOG_LIMIT_S)
    time.sleep(2 * SAVE_DELAY_S)
    for _ in range(3):
        correct_count = request_texts(is_injected=True)
        time.sleep(SAVE_DELAY_S)
    # The unmarked prompts use no marked state.
    if correct_count > len(texts):
        raise RuntimeError(f"{correct_count} answers are correct before the revocation, and so cannot test it")
    scenario.operator.members = [victim]
    scenario.operator.repeat_until_confirmed("revoke", scenario.record.node_ids[0])
    with scenario.partition_nodes([victim]):
        texts.reverse()
        request_texts(is_injected=False)
        scenario.restart_node(victim, "kill")
        request_texts(is_injected=False)
