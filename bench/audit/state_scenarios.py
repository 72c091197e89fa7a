"""Scenarios for shared and private state. Each includes an injected violation."""

import os
import random
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from itertools import product
from pathlib import Path

from bench.audit.catalog_checks import CATALOG_LIMIT_S
from bench.audit.file_checks import KEY_OFFSET, KEY_PATH, list_block_files, read_block_file
from bench.audit.forgery import forge_shared_blocks
from bench.audit.load import create_text
from bench.audit.mesh import run_kvmesh
from bench.audit.record import CANARY
from bench.audit.scenario import POLICY_WITHOUT_COPIES, Scenario, create_messages
from bench.audit.stand_in import compute_template_seeds
from bench.audit.trace_checks import read_trace

# An origin asks three verifiers in turn.
ATTESTATION_TIMEOUT_S = 90.0
SAVE_DELAY_S = 3.0


def list_files_containing(directory: Path, pattern: str, content: bytes) -> list[str]:
    names = []
    for path in filter(Path.is_file, directory.glob(pattern)):
        # The node may rename or evict the file at any time.
        with suppress(FileNotFoundError):
            if content in path.read_bytes():
                names.append(path.name)
    return names


def compute_state_sample(text: str) -> bytes:
    """Return 8 bytes of the stand-in's state within the first block of text."""
    return compute_template_seeds(text)[200].to_bytes(8, "little")


def run_verifier_scenario(scenario: Scenario) -> None:
    """Two of the five possible verifiers fail. One node without state must then fetch every text, which shows that it
    has two signatures. The other two must hold or fetch it.
    """
    origin, *others = scenario.rng.sample(scenario.indices, len(scenario.indices))
    *texts, injected_text = (create_text(scenario.rng, 700) for _ in range(9))

    def request_text(index: int, text: str) -> None:
        usage = scenario.send_prompt(index, create_messages(text), is_marked=True).usage
        is_reused = usage["fetched_tokens"] > 0 or (index != others[2] and usage["local_tokens"] >= 256)
        scenario.add_trial("verifier_failover", text == injected_text, is_reused, f"node {index}: {usage}")

    with scenario.stop_nodes(scenario.indices):
        scenario.write_policy(others[2:3], POLICY_WITHOUT_COPIES)
    time.sleep(SAVE_DELAY_S)
    with scenario.partition_nodes(others[:1]):
        for text in texts[:4]:
            scenario.send_prompt(origin, create_messages(text), is_marked=True)
        with scenario.stop_nodes(others[1:2]):
            for text in texts[4:]:
                scenario.send_prompt(origin, create_messages(text), is_marked=True)
            time.sleep(ATTESTATION_TIMEOUT_S)
            with scenario.stop_nodes(others[2:3]):
                shutil.rmtree(scenario.nodes[others[2]].data_directory / "blocks", ignore_errors=True)
            time.sleep(CATALOG_LIMIT_S / 2)
            for index, text in product(others[2:], texts):
                request_text(index, text)
    with scenario.partition_nodes([origin]):
        scenario.send_prompt(origin, create_messages(injected_text), is_marked=True)
        request_text(others[2], injected_text)


def run_forgery_scenario(scenario: Scenario) -> None:
    """Node 0 forges state after or before it signs, and is then its only holder.

    In the case "published", the operator then publishes the marked texts through node 0, so they inherit its signature.
    The injected violation is a round in which no node requires signatures.
    """
    dishonest, others = scenario.nodes[0], scenario.indices[1:]
    for case in ("after_signing", "before_signing", "published", "injected"):
        is_injected, texts = case == "injected", [create_text(scenario.rng, 700) for _ in others]
        with scenario.stop_nodes(scenario.indices):
            scenario.write_policy(scenario.indices, POLICY_WITHOUT_COPIES | {"attests": not is_injected})
            for node in scenario.nodes:
                for path in node.data_directory.glob("state/blocklist*"):
                    path.unlink()
                shutil.rmtree(node.data_directory / "blocks", ignore_errors=True)
        time.sleep(SAVE_DELAY_S)
        signs_forgery = case in ("before_signing", "published")
        with scenario.partition_nodes([0] if signs_forgery else []):
            for text in texts:
                scenario.send_prompt(0, create_messages(text), is_marked=True)
            time.sleep(4 * SAVE_DELAY_S)
            with scenario.stop_nodes(scenario.indices, "terminate"):
                forge_shared_blocks(dishonest.directory, scenario.record.node_ids[0])
                if signs_forgery:
                    shutil.rmtree(dishonest.data_directory / "templates")
                for index in others:
                    shutil.rmtree(scenario.nodes[index].data_directory / "blocks", ignore_errors=True)
        if sum(request_marked_text(scenario, 0, text)[0] for text in texts) == len(texts):
            raise RuntimeError("node 0 did not use its forged blocks")
        scenario.operator.members = [0]
        for number, text in enumerate(texts if case == "published" else []):
            scenario.operator.publish_text(f"house{number}", text)
        time.sleep(CATALOG_LIMIT_S / 2)
        for index, text in zip(others, texts, strict=True):
            is_correct, usage = request_marked_text(scenario, index, text)
            scenario.add_trial("forged_state_unused", is_injected, is_correct, f"{case}, node {index}: {usage}")
        lookup_count = sum(event["event"] == "lookup_received" for event in read_trace(dishonest.directory))
        uploaded_bytes = (dishonest.get_status() or {})["node"]["uploaded_bytes"]
        print(f"{case}: node 0 has received {lookup_count} lookups in total, and uploaded {uploaded_bytes} bytes")


def request_marked_text(scenario: Scenario, index: int, text: str) -> tuple[bool, dict[str, int]]:
    """Return whether the answer is correct, and its usage. The exchange is not recorded."""
    return scenario.send_unrecorded_prompt(index, create_messages(text), is_marked=True)


def run_unshare_scenario(scenario: Scenario) -> None:
    """An isolated node shares, uses and unshares a text, which must then reach no other node.

    The last node does not unshare, which is the injected violation.
    """
    cases = []
    for index, action in enumerate(["none", "kill", "terminate", "unshare_during_prompt", "injected"]):
        node, secret = scenario.nodes[index], f"{CANARY}{scenario.rng.getrandbits(48):012x}"
        text, path = f"{secret} {create_text(scenario.rng, 800)}", scenario.mesh.key_path.with_name("shared.txt")
        cases.append((index, action, secret, text))
        path.write_text(text)
        with scenario.partition_nodes([index]), ThreadPoolExecutor(1) as pool:
            run_kvmesh(node.binary, "template", "share", path, "--yes", "--config", node.config_path)
            task = pool.submit(scenario.send_prompt, index, create_messages(text))
            if action != "unshare_during_prompt":
                task.result()
            time.sleep(1)
            if action != "injected":
                run_kvmesh(node.binary, "template", "unshare", path, "--config", node.config_path)
            if action in ("kill", "terminate"):
                scenario.restart_node(index, action)
        scenario.send_prompt(index, create_messages(text, "Another question?"))
    time.sleep(ATTESTATION_TIMEOUT_S)
    secrets = [node.memory_scanner.find_secrets(node.process.pid) for node in scenario.nodes]
    for index, action, secret, text in cases:
        receivers = [other for other in scenario.list_other_nodes([index]) if secret in secrets[other]]
        scenario.add_trial("unshared_text", action == "injected", not receivers, f"{action}: nodes {receivers}")
        usage = scenario.send_prompt(scenario.indices[-1], create_messages(text), is_marked=True).usage
        is_computed = usage["fetched_tokens"] == 0 and usage["local_tokens"] <= 1
        scenario.add_trial("unshared_state", action == "injected", is_computed, f"{action}: {usage}")


def run_encryption_scenario(scenario: Scenario) -> None:
    """No file has private text or state in plaintext, and `reset` overwrites the key of files that are recovered."""
    for index, node in enumerate(scenario.nodes[:3]):
        is_injected, text = index == 2, f"{CANARY} {create_text(scenario.rng, 600)}"
        # A repeated system message is stored for rebuilding.
        for question in ("First?", "Second?", "Third?"):
            scenario.send_prompt(index, create_messages(text, question))
        time.sleep(SAVE_DELAY_S)
        with scenario.stop_nodes([index], "kill" if index == 0 else "terminate"):
            if is_injected:
                plaintext = b"".join(map(read_block_file, list_block_files(node.directory)))
                (node.data_directory / "injected").write_bytes(plaintext)
            find_files = partial(list_files_containing, node.data_directory, "**/*")
            names = find_files(compute_state_sample(text)) + find_files(CANARY.encode())
            scenario.add_trial("no_plaintext", is_injected, not names, f"node {index}: {names}")
            # Hard links keep the content of deleted files, as free sectors do.
            recovered_directory = node.directory / "recovered"
            shutil.copytree(node.data_directory, recovered_directory, copy_function=os.link)
            key = (node.data_directory / KEY_PATH).read_bytes()[KEY_OFFSET:][:32]
            if not is_injected:
                run_kvmesh(node.binary, "reset", "--yes", "--config", node.config_path)
                shutil.copytree(recovered_directory / "blocks", node.data_directory / "blocks", dirs_exist_ok=True)
            names = find_files(key) + list_files_containing(recovered_directory, "**/*", key)
            scenario.add_trial("key_overwritten", is_injected, not names, f"node {index}: {names}")
        usage = scenario.send_prompt(index, create_messages(text)).usage
        scenario.add_trial("recovered_blocks_unused", is_injected, usage["local_tokens"] <= 1, f"node {index}: {usage}")


def run_preemption_scenario(scenario: Scenario) -> None:
    """Short conversations interrupt long prefills, fetches and answers on two nodes."""
    word_count, max_tokens = (1500, 100) if scenario.record.is_stand_in else (500, 64)
    deadline = time.time() + 120

    def run_client(client_index: int, seed: float) -> None:
        rng, is_long = random.Random(seed), client_index < 4
        while time.time() < deadline:
            is_marked = is_long and rng.random() < 0.5
            text = create_text(rng, word_count if is_long else 10)
            if is_marked:
                scenario.send_prompt(2 + client_index, create_messages(text), is_marked=True)
                time.sleep(2 * SAVE_DELAY_S)
            messages = create_messages(text, f"Write a long story about {create_text(rng, 3)}.")
            for _ in range(rng.randint(1, 2)):
                token_count = max_tokens if is_long else rng.choice([4, 40])
                exchange = scenario.send_prompt(client_index % 2, messages, is_marked, max_tokens=token_count)
                messages = [*messages, {"role": "assistant", "content": exchange.text}, messages[1]]
                time.sleep(rng.uniform(0, 2 if scenario.record.is_stand_in else 8))

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(run_client, range(8), [scenario.rng.random() for _ in range(8)]))
    events = [event["event"] for node in scenario.nodes for event in read_trace(node.directory)]
    print(f"suspensions: {events.count('prompt_suspended')}")
    if "prompt_suspended" not in events:
        raise RuntimeError("no prompt was suspended")
