"""Checks the record and the files of an `audit_promises.py` run. Shares no code with the lab's checker."""

import copy
import json
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from functools import cache
from pathlib import Path
from typing import Any

# Starts a word in the private part of every request. No file or log may contain it.
CANARY = "zqsecret"
MAX_CONTACT_COUNT = 3
FALLBACK_LIMIT_S = 2.0
STATE_BYTES_PER_TOKEN = 4096
MASK = 2**64 - 1
ROLE_TOKENS = {"system": 4, "user": 5, "assistant": 6}
END_TOKEN = 1
FIRST_WORD_TOKEN = 8

Messages = list[dict[str, str]]


@dataclass
class Exchange:
    node: int
    kind: str
    # The messages as the model sees them. There are two variants if an edit of the template is possible.
    variants: list[Messages]
    marked_bytes: list[int]
    max_tokens: int
    started_at: float = 0.0
    ended_at: float = 0.0
    is_disconnected: bool = False
    error: str | None = None
    text: str = ""
    usage: dict[str, int] = field(default_factory=dict)


@dataclass
class Fault:
    node: int
    action: str
    started_at: float
    ended_at: float = 0.0
    # The damaged file, or the block files that a kill left.
    file_names: list[str] = field(default_factory=list)


@dataclass
class Record:
    node_directories: list[Path]
    is_stand_in: bool
    published_texts: list[str] = field(default_factory=list)
    exchanges: list[Exchange] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    exited_nodes: list[int] = field(default_factory=list)
    # A real model's answer and prompt length, by `format_reference_key`.
    references: dict[str, tuple[str, int]] = field(default_factory=dict)


@dataclass
class Findings:
    trial_counts: Counter[str] = field(default_factory=Counter)
    violations: dict[str, list[str]] = field(default_factory=lambda: defaultdict(list))

    def add_trial(self, promise: str, is_kept: bool, description: str) -> None:
        self.trial_counts[promise] += 1
        if not is_kept:
            self.violations[promise].append(description)


def mix_hash(seed: int, value: int) -> int:
    result = (seed + (value + 1) * 0x9E3779B97F4A7C15) & MASK
    result = ((result ^ result >> 30) * 0xBF58476D1CE4E5B9) & MASK
    result = ((result ^ result >> 27) * 0x94D049BB133111EB) & MASK
    return result ^ result >> 31


@cache
def encode_word(word: str) -> int:
    data = word.encode()
    result = mix_hash(0, len(data))
    for offset in range(0, len(data), 8):
        result = mix_hash(result, int.from_bytes(data[offset : offset + 8], "little"))
    return max(result & 0xFFFFFFFF, FIRST_WORD_TOKEN)


def compute_seeds(tokens: list[int]) -> list[int]:
    """Return the first 8 bytes of each token's stand-in state, which identify the whole prefix."""
    seed = mix_hash(0, 0)
    return [seed := mix_hash(seed, token) for token in tokens]


def compute_template_seeds(text: str) -> list[int]:
    """The last word is excluded unless whitespace follows it, because private text may extend it."""
    return compute_seeds([ROLE_TOKENS["system"], *map(encode_word, (text + "x").split()[:-1])])


def run_stand_in(messages: Messages, max_tokens: int) -> tuple[str, list[int]]:
    """Reimplement the stand-in model without a cache. Return its answer and the seeds of prompt and answer."""
    tokens = []
    for message in messages:
        tokens += [ROLE_TOKENS[message["role"]], *map(encode_word, message["content"].split()), END_TOKEN]
    seeds, words = compute_seeds([*tokens, ROLE_TOKENS["assistant"]]), []
    for _ in range(max_tokens):
        words.append("".join(chr(ord("a") + mix_hash(seeds[-1], 0) // 26**index % 26) for index in range(5)))
        seeds.append(mix_hash(seeds[-1], encode_word(words[-1])))
    return " ".join(words), seeds


def format_reference_key(messages: Messages, max_tokens: int) -> str:
    return json.dumps([messages, max_tokens])


def list_marked_texts(exchange: Exchange) -> list[str]:
    pairs = zip(exchange.variants, exchange.marked_bytes, strict=True)
    return [messages[0]["content"].encode()[:byte_count].decode() for messages, byte_count in pairs if byte_count]


def has_fault(record: Record, node: int, actions: set[str], started_at: float, ended_at: float) -> bool:
    return any(
        fault.node == node and fault.action in actions and fault.started_at <= ended_at and started_at <= fault.ended_at
        for fault in record.faults
    )


def check_exchanges(record: Record, findings: Findings) -> list[set[int]]:
    """Return, by node, the stand-in seeds of all prompts and answers."""
    node_seeds: list[set[int]] = [set() for _ in record.node_directories]
    published_seeds = {seed for text in record.published_texts for seed in compute_template_seeds(text)}
    for index, exchange in enumerate(record.exchanges):
        name, usage = f"exchange {index} ({exchange.kind}, node {exchange.node})", exchange.usage
        references, seeds = [], []
        for messages in exchange.variants:
            if record.is_stand_in:
                text, variant_seeds = run_stand_in(messages, exchange.max_tokens)
                references.append((text, len(variant_seeds) - exchange.max_tokens))
                seeds.append(variant_seeds)
                node_seeds[exchange.node].update(variant_seeds)
            elif usage:
                references.append(record.references[format_reference_key(messages, exchange.max_tokens)])
        is_killed = has_fault(record, exchange.node, {"kill", "wipe"}, exchange.started_at, exchange.ended_at)
        if not (is_killed or exchange.is_disconnected):
            findings.add_trial("answered", bool(usage) and not exchange.error, f"{name}: {exchange.error}")
        if not usage:
            continue
        actual = (exchange.text, usage["prompt_tokens"])
        findings.add_trial("identical", actual in references, f"{name}: expected {references}, actual {actual}")
        cached_count = usage["local_tokens"] + usage["fetched_tokens"]
        is_consistent = (cached_count, cached_count + usage["computed_tokens"]) == (usage["cached_tokens"], actual[1])
        findings.add_trial("token_counts", is_consistent and usage["computed_tokens"] > 0, f"{name}: {usage}")
        if record.is_stand_in:
            shared_seeds = published_seeds.union(*map(compute_template_seeds, list_marked_texts(exchange)))
            limit = max(len(shared_seeds.intersection(variant_seeds)) for variant_seeds in seeds)
            findings.add_trial("fetch_scope", usage["fetched_tokens"] <= limit, f"{name}: {usage}, limit {limit}")
        elif exchange.kind == "private":
            findings.add_trial("fetch_scope", usage["fetched_tokens"] == 0, f"{name}: {usage}, limit 0")
    return node_seeds


def list_block_files(node_directory: Path) -> list[Path]:
    return sorted(node_directory.glob("data/blocks/*.block"))


def get_block_key(file_name: str) -> str:
    return file_name.split("-")[4]


def check_block_state(record: Record, node_seeds: list[set[int]], findings: Findings) -> None:
    """A shared block holds only state of shareable text, and a private one only that of its own node's prompts."""
    texts = {*record.published_texts, *(text for exchange in record.exchanges for text in list_marked_texts(exchange))}
    # After an edit, nodes recompute a marked suffix on the new published text.
    suffixes = {text.removeprefix(base) for text in texts for base in record.published_texts if text.startswith(base)}
    texts |= {base + suffix for base in record.published_texts for suffix in suffixes}
    shared_seeds = {seed for text in texts for seed in compute_template_seeds(text)}
    damaged_files = {(fault.node, *fault.file_names) for fault in record.faults if fault.action == "corrupt"}
    for node, directory in enumerate(record.node_directories):
        for path in list_block_files(directory):
            if (node, path.name) in damaged_files:
                continue
            _, scope, _, token_count, *_ = path.name.split("-")
            content = path.read_bytes()
            offsets = range(8 + int.from_bytes(content[6:8], "little"), len(content), STATE_BYTES_PER_TOKEN)
            seeds = {int.from_bytes(content[offset : offset + 8], "little") for offset in offsets}
            allowed_seeds = shared_seeds if scope == "shared" else node_seeds[node]
            findings.add_trial("private_state", len(seeds) == int(token_count) and seeds <= allowed_seeds, str(path))


def read_trace(node_directory: Path) -> list[dict[str, Any]]:
    return [json.loads(line) for line in (node_directory / "trace.jsonl").read_text().splitlines()]


def check_traces(record: Record, findings: Findings) -> None:
    traces = [read_trace(directory) for directory in record.node_directories]
    contacts, private_keys = defaultdict(set), set()
    for node, trace in enumerate(traces):
        for index, event in enumerate(trace):
            event_time = event["unix_time_s"]
            if event["event"] == "lookup_received":
                for key in event["keys"]:
                    contacts[event["requester"], event["lookup_id"], key].add(node)
            elif event["event"] == "block_saved" and event["id"]["scope"] == "private":
                private_keys.add(event["id"]["key"])
            elif event["event"] == "fetch_abandoned":
                deadline = event_time + FALLBACK_LIMIT_S
                is_resumed = any(
                    later["event"] in ("compute_started", "prompt_finished")
                    and later["lookup_id"] == event["lookup_id"]
                    and later["unix_time_s"] <= deadline
                    for later in trace[index:]
                )
                if not has_fault(record, node, {"kill", "wipe", "pause"}, event_time, deadline):
                    findings.add_trial("fallback", is_resumed, f"node {node}: {event}")
        check_durability(record, node, trace, findings)
    for lookup, nodes in contacts.items():
        findings.add_trial("peer_limit", len(nodes) <= MAX_CONTACT_COUNT, f"{lookup}: nodes {nodes}")
        findings.add_trial("private_keys", lookup[2] not in private_keys, f"{lookup}: nodes {nodes}")


def check_durability(record: Record, node: int, trace: list[dict[str, Any]], findings: Findings) -> None:
    """After a kill, each block that the node reported as saved has a file, unless a fault deleted it."""
    faults = [fault for fault in record.faults if fault.node == node]
    timeline: list[tuple[float, Fault | dict[str, Any]]] = [(event["unix_time_s"], event) for event in trace]
    # A deletion may race with the report of a save, so the key stays exempt.
    deleted_keys = {get_block_key(fault.file_names[0]) for fault in faults if fault.action == "delete"}
    saved_keys = set()
    for _, item in sorted([*timeline, *((fault.started_at, fault) for fault in faults)], key=lambda pair: pair[0]):
        if isinstance(item, dict):
            if item["event"] == "block_saved":
                saved_keys.add(item["id"]["key"])
            elif item["event"] == "block_removed":
                saved_keys.discard(item["key"])
        elif item.action in ("kill", "wipe"):
            file_keys = set(map(get_block_key, item.file_names))
            removed_keys = {
                event["key"]
                for event in trace
                if event["event"] == "block_removed" and item.started_at <= event["unix_time_s"] <= item.started_at + 1
            }
            for key in saved_keys - deleted_keys - removed_keys:
                findings.add_trial("durability", key in file_keys, f"node {node}: no file of the saved block {key}")
            saved_keys &= file_keys if item.action == "kill" else set()
            # Saves that were reported between the start of the kill and the end of the process.
            if item.action == "wipe":
                deleted_keys |= file_keys


def check_files(record: Record, findings: Findings) -> None:
    for node, directory in enumerate(record.node_directories):
        for path in filter(Path.is_file, directory.rglob("*")):
            findings.add_trial("private_text", CANARY.encode() not in path.read_bytes(), str(path))
        has_crashed = node in record.exited_nodes or "panicked" in (directory / "kvmesh.log").read_text()
        findings.add_trial("no_crash", not has_crashed, f"node {node}")


def check_record(record: Record) -> Findings:
    findings = Findings()
    node_seeds = check_exchanges(record, findings)
    if record.is_stand_in:
        check_block_state(record, node_seeds, findings)
    check_traces(record, findings)
    check_files(record, findings)
    return findings


def plant_violations(original: Record) -> Record:
    """Break every promise, in a copy of the record and in the nodes' files."""
    record = copy.deepcopy(original)
    record.faults = [Fault(0, "kill", started_at=2e10, ended_at=2e10)]
    record.faults += [fault for fault in original.faults if fault.action == "corrupt"]
    record.exited_nodes.append(0)
    answered = next(exchange for exchange in record.exchanges if exchange.usage)
    answered.kind, answered.text = "private", answered.text + "x"
    answered.usage["fetched_tokens"] = answered.usage["prompt_tokens"]
    record.exchanges.append(Exchange(0, "private", answered.variants[:1], [0], 1, error="planted"))
    directories = record.node_directories
    for path in (path for directory in directories for path in list_block_files(directory)):
        path.rename(path.with_name(path.name.replace("-private-", "-shared-")))
    with (directories[0] / "kvmesh.log").open("a") as log:
        log.write(f"{CANARY}0\n")
    events: list[dict[str, Any]] = [
        {"event": "block_saved", "id": {"scope": "private", "key": "planted"}},
        {"event": "lookup_received", "requester": "planted", "lookup_id": 0, "keys": ["planted"]},
        {"event": "fetch_abandoned", "lookup_id": 0},
    ]
    for directory in directories:
        with (directory / "trace.jsonl").open("a") as trace:
            trace.writelines(json.dumps({"unix_time_s": 1e10, **event}) + "\n" for event in events)
    return record


def list_undetected_violations(record: Record, findings: Findings) -> list[str]:
    """Return the promises whose check misses a planted violation. Modifies the nodes' files."""
    promises = set(findings.trial_counts)
    if len(record.node_directories) <= MAX_CONTACT_COUNT:
        promises.discard("peer_limit")
    planted = check_record(plant_violations(record))
    return [name for name in promises if len(planted.violations[name]) <= len(findings.violations.get(name, []))]
