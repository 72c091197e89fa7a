"""Scenarios for state that a node holds without a prompt that marked it."""

import random
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from bench.audit.catalog_checks import CATALOG_LIMIT_S
from bench.audit.load import create_text
from bench.audit.scenario import POLICY_WITHOUT_COPIES, Scenario, create_messages
from bench.audit.state_scenarios import SAVE_DELAY_S
from bench.audit.trace_checks import read_trace

# Longer than a prompt's computation and the delta that would follow it.
OBSERVATION_S = 8.0
IDLE_PERIOD_S = 120.0


def count_observed_events(scenario: Scenario, index: int) -> int:
    """Count the lookups and summaries of the node at index that the others have received."""
    node_id = scenario.record.node_ids[index]
    events = (event for node in scenario.nodes for event in read_trace(node.directory))
    return sum(node_id in (event.get("requester"), event.get("neighbor")) for event in events)


def create_unique_text(scenario: Scenario, word_count: int) -> str:
    """Its first word is unique, so it has only the role's token in common with other texts."""
    return f"{scenario.rng.getrandbits(32):x} {create_text(scenario.rng, word_count - 1)}"


def count_reused_tokens(usage: dict[str, int]) -> int:
    return usage["local_tokens"] + usage["fetched_tokens"]


def run_pasted_text_scenario(scenario: Scenario) -> None:
    """Node 0 gets unmarked prompts with texts that others hold, and of which it holds all, the front or nothing.

    No other node may observe them, and they may use no shared state. The injected violations are marked prompts.
    Nor may a marked prompt use the state of the same private text.
    """
    with scenario.stop_nodes(scenario.indices):
        scenario.write_policy(scenario.indices, POLICY_WITHOUT_COPIES)
    cases = {
        case: [create_unique_text(scenario, 800) for _ in range(3)] for case in ("all", "front", "nothing", "injected")
    }
    with scenario.stop_nodes([0]):
        for index, texts in enumerate(cases.values(), 1):
            for text in texts:
                scenario.send_prompt(index, create_messages(text), is_marked=True)
        time.sleep(CATALOG_LIMIT_S)
    for text in [*cases["all"], *(text.rsplit(" ", 400)[0] for text in cases["front"])]:
        scenario.send_prompt(0, create_messages(text), is_marked=True)
    time.sleep(2 * CATALOG_LIMIT_S)
    counts_by_length = scenario.mesh.relay.packet_counts_by_length
    earlier_counts = list(counts_by_length)
    time.sleep(IDLE_PERIOD_S)
    # The queries and responses that compare records.
    periodic_lengths = [length for length, count in enumerate(earlier_counts) if counts_by_length[length] >= count + 3]
    print(f"lengths of periodic packets: {periodic_lengths}")

    def count_other_packets() -> int:
        return int(sum(counts_by_length) - sum(counts_by_length[length] for length in periodic_lengths))

    for case, texts in cases.items():
        is_injected, packet_counts = case == "injected", []
        for text in texts:
            event_count, packet_count = count_observed_events(scenario, 0), count_other_packets()
            usage = scenario.send_prompt(0, create_messages(text), is_marked=is_injected).usage
            time.sleep(OBSERVATION_S)
            is_unobserved = count_observed_events(scenario, 0) == event_count and usage["fetched_tokens"] == 0
            scenario.add_trial("pasted_text_unobserved", is_injected, is_unobserved, f"{case}: {usage}")
            scenario.add_trial("pasted_state_unused", is_injected, count_reused_tokens(usage) <= 1, f"{case}: {usage}")
            packet_counts.append(count_other_packets() - packet_count)
            print(f"{case}: {usage['local_tokens']} local tokens, {packet_counts[-1]} packets")
        # An idle node also sends a packet now and then, but not after every prompt.
        scenario.add_trial("pasted_text_packets", is_injected, min(packet_counts) == 0, f"{case}: {packet_counts}")
    for first_mark, second_mark in [(False, True), (True, False), (True, True)] * 2:
        # The second prompt follows at once, so the engine still has the first one's state.
        messages = create_messages(create_unique_text(scenario, 600))
        scenario.send_prompt(0, messages, first_mark)
        usage = scenario.send_prompt(0, messages, second_mark).usage
        is_computed = count_reused_tokens(usage) <= 1
        scenario.add_trial("engine_state_unused", first_mark == second_mark, is_computed, f"{first_mark=}: {usage}")


def run_copy_scenario(scenario: Scenario) -> None:
    """New texts are used on one node after another, while their copies are computed, staged and saved in groups.

    Nodes are killed throughout. Each node also alternates between its texts, marked and pasted, so that it restores
    them from every tier. The checks are those of `bench audit promises`, which has their injected violations.
    """
    word_count, gap_s = (800, 4.0) if scenario.record.is_stand_in else (300, 7.0)
    deadline = time.time() + 200

    def run_client(seed: float) -> None:
        rng = random.Random(seed)
        while time.time() < deadline:
            texts, indices = [create_text(rng, word_count) for _ in range(2)], rng.sample(scenario.indices, 7)
            for index in indices:
                for text, is_marked in [(texts[0], True), (texts[1], True), (texts[0], rng.random() < 0.5)]:
                    if time.time() < deadline:
                        scenario.send_prompt(index, create_messages(text), is_marked, max_tokens=12)
                        time.sleep(rng.uniform(0, gap_s))

    with ThreadPoolExecutor(4) as pool:
        tasks = [pool.submit(run_client, scenario.rng.random()) for _ in range(4)]
        while time.time() < deadline:
            time.sleep(2 * SAVE_DELAY_S)
            scenario.restart_node(scenario.rng.choice(scenario.indices), "kill")
        for task in tasks:
            task.result()
    scenario.record.ended_at = time.time()
    for index in scenario.indices:
        scenario.injector.stop_node(index, "kill")


def list_unsaved_lookups(scenario: Scenario, index: int, started_at: float) -> list[bool]:
    """For each lookup that the node has received since started_at, return whether it had saved none of its keys."""
    saved_keys, results = set[str](), []
    for event in read_trace(scenario.nodes[index].directory):
        if event["event"] == "block_saved":
            saved_keys.add(event["id"]["key"])
        elif event["event"] == "lookup_received" and event["unix_time_s"] >= started_at:
            results.append(saved_keys.isdisjoint(event["keys"]))
    return results


def run_staged_copy_scenario(scenario: Scenario) -> None:
    """Each user of a new text then loses its blocks, so the next one must fetch a copy that may still be in memory.

    Fails unless some node uploads blocks that it has not saved.
    """
    deadline, staged_upload_count = time.time() + 200, 0

    def list_uploaded_bytes() -> list[int]:
        return [(node.get_status() or {})["node"]["uploaded_bytes"] for node in scenario.nodes]

    while time.time() < deadline:
        text = create_text(scenario.rng, 600)
        for number, index in enumerate(scenario.rng.sample(scenario.indices, 10)):
            previous_bytes = list_uploaded_bytes()
            exchange = scenario.send_prompt(index, create_messages(text), is_marked=True)
            for holder, (before, after) in enumerate(zip(previous_bytes, list_uploaded_bytes(), strict=True)):
                if after > before and exchange.usage["fetched_tokens"]:
                    lookups = list_unsaved_lookups(scenario, holder, exchange.started_at)
                    staged_upload_count += bool(lookups) and all(lookups)
            # The origin must first collect its verifier's signature.
            time.sleep(0 if number else 2 * SAVE_DELAY_S)
            with scenario.stop_nodes([index]):
                shutil.rmtree(scenario.nodes[index].data_directory / "blocks", ignore_errors=True)
    print(f"uploads of unsaved copies: {staged_upload_count}")
    if not staged_upload_count:
        raise RuntimeError("no node uploaded an unsaved copy")
