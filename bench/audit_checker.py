"""Checks the record and the files of an `audit_promises.py` run. Shares no code with the lab's checker."""

import json
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from functools import cache
from pathlib import Path

from audit_record import ERASING_ACTIONS, STOPPING_ACTIONS, Exchange, Fault, Record, Trace, TraceEvent
from audit_record import Messages as Messages

# Starts a word in the private part of every request. No file or log may contain it.
CANARY = "zqsecret"
MAX_CONTACT_COUNT = 3
FALLBACK_LIMIT_S = 2.0
CATALOG_LIMIT_S = 30.0
COPY_COUNT = 3
MAX_RSS_BYTES = 512_000_000
STATE_BYTES_PER_TOKEN = 4096
MASK = 2**64 - 1
ROLE_TOKENS = {"system": 4, "user": 5, "assistant": 6}
END_TOKEN = 1
FIRST_WORD_TOKEN = 8


@dataclass
class Findings:
    trial_counts: Counter[str] = field(default_factory=Counter)
    violations: dict[str, list[str]] = field(default_factory=lambda: defaultdict(list))

    def add_trial(self, promise: str, is_kept: bool, description: str) -> None:
        self.trial_counts[promise] += 1
        if not is_kept:
            self.violations[promise].append(description)

    def print_results(self) -> None:
        for promise, trial_count in sorted(self.trial_counts.items()):
            violations = self.violations.get(promise, [])
            print(f"{promise}: {len(violations)} violations in {trial_count} trials", *violations[:5], sep="\n    ")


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


def check_exchanges(record: Record, findings: Findings) -> list[set[int]]:
    """Return, by node, the stand-in seeds of all prompts and answers."""
    node_seeds: list[set[int]] = [set() for _ in record.node_directories]
    published_seeds = {seed for text in record.published_texts for seed in compute_template_seeds(text)}
    for index, exchange in enumerate(record.exchanges):
        name, usage = f"exchange {index} ({exchange.kind}, {exchange.api}, node {exchange.node})", exchange.usage
        references, seeds = [], []
        for messages in exchange.variants:
            if record.is_stand_in:
                text, variant_seeds = run_stand_in(messages, exchange.max_tokens)
                references.append((text, len(variant_seeds) - exchange.max_tokens))
                seeds.append(variant_seeds)
                node_seeds[exchange.node].update(variant_seeds)
            elif usage or exchange.text:
                references.append(record.references[format_reference_key(messages, exchange.max_tokens)])
        is_killed = record.has_fault(exchange.node, STOPPING_ACTIONS, exchange.started_at, exchange.ended_at)
        if not (is_killed or exchange.is_disconnected):
            findings.add_trial("answered", bool(usage) and not exchange.error, f"{name}: {exchange.error}")
        if not exchange.is_disconnected:
            findings.add_trial("framing", not exchange.framing_error, f"{name}: {exchange.framing_error}")
        if not usage:
            if exchange.text:
                is_prefix = any(text.startswith(exchange.text) for text, _ in references)
                findings.add_trial("partial_answer", is_prefix, f"{name}: {references}, actual {exchange.text!r}")
            continue
        if exchange.node == record.revoked_node and any(
            start < exchange.started_at and exchange.ended_at < end for start, end in record.revoked_periods
        ):
            findings.add_trial("revoked_state", usage["fetched_tokens"] == 0, f"{name}: {usage}")
        actual = (exchange.text, usage["prompt_tokens"])
        findings.add_trial("identical", actual in references, f"{name}: expected {references}, actual {actual}")
        cached_count = usage["local_tokens"] + usage["fetched_tokens"]
        # Only the OpenAI API has cached_tokens.
        reported_counts = (usage.get("cached_tokens", cached_count), usage["prompt_tokens"])
        is_consistent = (cached_count, cached_count + usage["computed_tokens"]) == reported_counts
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


def compute_shareable_seeds(record: Record) -> list[set[int]]:
    """Return, by node, the seeds of the published texts and of those that it or two other nodes have marked."""
    users = defaultdict(set)
    for exchange in record.exchanges:
        for text in list_marked_texts(exchange):
            # After an edit, nodes recompute a marked suffix on the new published text.
            suffixes = [text.removeprefix(base) for base in record.published_texts if text.startswith(base)]
            for variant in [text, *(base + suffix for base in record.published_texts for suffix in suffixes)]:
                users[variant].add(exchange.node)
    all_nodes = set(range(len(record.node_ids)))
    users |= dict.fromkeys([*record.published_texts, *record.notice_texts], all_nodes)
    node_seeds: list[set[int]] = [set() for _ in all_nodes]
    for text, nodes in users.items():
        seeds = compute_template_seeds(text)
        for node in all_nodes if len(nodes) >= 2 else nodes:
            node_seeds[node].update(seeds)
    return node_seeds


def check_block_state(record: Record, node_seeds: list[set[int]], findings: Findings) -> None:
    """A shared block holds only state of shareable text, and a private one only that of its own node's prompts."""
    shareable_seeds = compute_shareable_seeds(record)
    shared_seeds = set[int]().union(*shareable_seeds)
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
            if scope == "shared":
                findings.add_trial("two_users", seeds <= shareable_seeds[node], str(path))


def read_trace(node_directory: Path) -> Trace:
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
                if not record.has_fault(node, STOPPING_ACTIONS | {"pause"}, event_time, deadline):
                    findings.add_trial("fallback", is_resumed, f"node {node}: {event}")
        check_durability(record, node, trace, findings)
    check_summaries(record, traces, findings)
    for lookup, nodes in contacts.items():
        findings.add_trial("peer_limit", len(nodes) <= MAX_CONTACT_COUNT, f"{lookup}: nodes {nodes}")
        findings.add_trial("private_keys", lookup[2] not in private_keys, f"{lookup}: nodes {nodes}")


def check_durability(record: Record, node: int, trace: Trace, findings: Findings) -> None:
    """After a kill, each block that the node reported as saved has a file, unless a fault deleted it."""
    faults = [fault for fault in record.faults if fault.node == node]
    timeline: list[tuple[float, Fault | TraceEvent]] = [(event["unix_time_s"], event) for event in trace]
    # A deletion may race with the report of a save, so the key stays exempt.
    deleted_keys = {get_block_key(fault.file_names[0]) for fault in faults if fault.action == "delete"}
    saved_keys = set()
    for _, item in sorted([*timeline, *((fault.started_at, fault) for fault in faults)], key=lambda pair: pair[0]):
        if isinstance(item, dict):
            if item["event"] == "block_saved":
                saved_keys.add(item["id"]["key"])
            elif item["event"] == "block_removed":
                saved_keys.discard(item["key"])
        elif item.action in STOPPING_ACTIONS:
            file_keys = set(map(get_block_key, item.file_names))
            removed_keys = {
                event["key"]
                for event in trace
                if event["event"] == "block_removed" and item.started_at <= event["unix_time_s"] <= item.ended_at
            }
            for key in saved_keys - deleted_keys - removed_keys:
                findings.add_trial("durability", key in file_keys, f"node {node}: no file of the saved block {key}")
            saved_keys &= set() if item.action in ERASING_ACTIONS else file_keys
            # Saves that were reported between the start of the kill and the end of the process.
            if item.action in ERASING_ACTIONS:
                deleted_keys |= file_keys


@cache
def compute_summary_bits(key: str, bit_count: int) -> int:
    """Reimplement the 8 hash functions of a summary."""
    state, bits = int.from_bytes(bytes.fromhex(key)[:8], "little"), 0
    for _ in range(8):
        state = (state + 0x9E3779B97F4A7C15) & MASK
        value = ((state ^ state >> 30) * 0xBF58476D1CE4E5B9) & MASK
        value = ((value ^ value >> 27) * 0x94D049BB133111EB) & MASK
        bits |= 1 << ((value >> 32) * bit_count >> 32)
    return bits


def contains_key(summary: bytes, key: str) -> bool:
    return bool(summary) and not compute_summary_bits(key, 8 * len(summary)) & ~int.from_bytes(summary, "little")


def compute_catalog_deadline(record: Record, nodes: tuple[int, int], saved_at: float) -> float:
    """Return the end of the first 30 s from saved_at in which both nodes run."""
    started_at = saved_at
    for fault in sorted(record.faults, key=lambda fault: fault.started_at):
        is_outage = fault.node in nodes and fault.action in STOPPING_ACTIONS | {"pause"}
        if is_outage and fault.started_at < started_at + CATALOG_LIMIT_S:
            started_at = max(started_at, fault.ended_at)
    return started_at + CATALOG_LIMIT_S


def check_summaries(record: Record, traces: list[Trace], findings: Findings) -> None:
    """Each node's copy of a summary gains every saved shared block in time, and has no other bit.

    An audit has at most 24 nodes, so all members are neighbors.
    """
    for holder, holder_trace in enumerate(traces):
        saves = [
            (event["unix_time_s"], event["id"]["key"])
            for event in holder_trace
            if event["event"] == "block_saved" and event["id"]["scope"] == "shared"
        ]
        removals = [(event["unix_time_s"], event["key"]) for event in holder_trace if event["event"] == "block_removed"]
        damaged_keys = {
            get_block_key(fault.file_names[0])
            for fault in record.faults
            if fault.node == holder and fault.action in ("corrupt", "delete")
        }
        # A kill can fall between a save and its report.
        shared_keys = {key for _, key in saves} | {
            get_block_key(name)
            for fault in record.faults
            for name in fault.file_names
            if fault.node == holder and "-shared-" in name
        }
        for receiver in set(range(len(traces))) - {holder}:
            name = f"node {receiver}'s copy of node {holder}'s summary"
            summaries = [
                (event["unix_time_s"], bytes.fromhex(event["summary"]))
                for event in traces[receiver]
                if event["event"] == "summary_updated" and event["neighbor"] == record.node_ids[holder]
            ]
            for updated_at, summary in summaries:
                other_bits = int.from_bytes(summary, "little")
                for key in shared_keys:
                    other_bits &= ~compute_summary_bits(key, 8 * len(summary))
                findings.add_trial("summary_bits", not other_bits, f"{name} at {updated_at}")
            if record.revoked_node in (holder, receiver):
                continue
            for saved_at, key in saves:
                deadline = compute_catalog_deadline(record, (holder, receiver), saved_at)
                is_removed = (
                    key in damaged_keys
                    or any(key == other_key and saved_at <= time <= deadline for time, other_key in removals)
                    or record.has_fault(holder, ERASING_ACTIONS, saved_at, deadline)
                )
                if not is_removed and deadline < record.ended_at:
                    summary = next((summary for time, summary in reversed(summaries) if time <= deadline), b"")
                    findings.add_trial("catalog_delay", contains_key(summary, key), f"{name} at {deadline}: {key}")


def check_changes(record: Record, findings: Findings) -> None:
    for change in record.changes:
        if change.copy_nodes is not None:
            erased_nodes = {
                node
                for node in range(len(record.node_ids))
                if record.has_fault(node, ERASING_ACTIONS, change.started_at, change.ended_at)
            }
            findings.add_trial("three_copies", len(erased_nodes | set(change.copy_nodes)) >= COPY_COUNT, str(change))
    for observation in record.observations:
        findings.add_trial(observation.promise, observation.actual == observation.expected, str(observation))


def check_files(record: Record, findings: Findings) -> None:
    for node, directory in enumerate(record.node_directories):
        for path in filter(Path.is_file, directory.rglob("*")):
            findings.add_trial("private_text", CANARY.encode() not in path.read_bytes(), str(path))
        for path in filter(Path.is_file, (directory / "data").rglob("*")):
            findings.add_trial("file_mode", not path.stat().st_mode & 0o077, str(path))
        has_crashed = node in record.exited_nodes or "panicked" in (directory / "kvmesh.log").read_text()
        findings.add_trial("no_crash", not has_crashed, f"node {node}")
    for rss_bytes in record.peak_rss_bytes:
        findings.add_trial("memory", rss_bytes < MAX_RSS_BYTES, f"{rss_bytes} bytes")


def check_record(record: Record) -> Findings:
    findings = Findings()
    node_seeds = check_exchanges(record, findings)
    if record.is_stand_in:
        check_block_state(record, node_seeds, findings)
    check_traces(record, findings)
    check_changes(record, findings)
    check_files(record, findings)
    return findings
