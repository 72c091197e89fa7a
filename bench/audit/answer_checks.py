"""Checks what the clients received."""

import json
from itertools import accumulate, permutations
from pathlib import Path

from bench.audit.findings import Findings
from bench.audit.record import (
    ERASING_ACTIONS,
    PARTITION_ACTIONS,
    RECORD_SPREAD_LIMIT_S,
    STOPPING_ACTIONS,
    TEMPLATE_NAME,
    Exchange,
    LinkFault,
    Messages,
    Record,
)
from bench.audit.stand_in import compute_template_seeds, run_stand_in

# A node that has reached no member for this long inserts the text that it has.
ISOLATION_TIMEOUT_S = 60.0
# Of the 503 that a node which is not current gives an unknown name.
UNCHECKED_NAME_ERROR = "could not check for newer templates"


def format_reference_key(messages: Messages, max_tokens: int) -> str:
    return json.dumps([messages, max_tokens])


def list_marked_texts(exchange: Exchange) -> list[str]:
    pairs = zip(exchange.variants, exchange.marked_bytes, strict=True)
    return [messages[0]["content"].encode()[:byte_count].decode() for messages, byte_count in pairs if byte_count]


def must_wait_for_heal(record: Record, exchange: Exchange, partition: LinkFault) -> bool:
    """Whether the node started alone on its side of partition, and answered before its isolation timeout."""
    return partition.nodes == [exchange.node] and any(
        partition.started_at < fault.restarted_at <= exchange.started_at
        and min(exchange.ended_at, partition.ended_at) < fault.restarted_at + ISOLATION_TIMEOUT_S
        for fault in record.faults
        if fault.node == exchange.node
    )


def may_lack_edit(record: Record, exchange: Exchange, edited_at: float) -> bool:
    """Whether the edit is still spreading, or only partitions have followed since, or since the node's old disk."""
    erasures = [fault for fault in record.faults if fault.node == exchange.node and fault.action in ERASING_ACTIONS]
    partitions = [
        fault
        for fault in record.link_faults
        if fault.action in PARTITION_ACTIONS and fault.started_at <= exchange.ended_at
    ]
    settled_before = exchange.started_at - RECORD_SPREAD_LIMIT_S
    for missing_at in [edited_at, *(fault.ended_at for fault in erasures if fault.started_at <= exchange.ended_at)]:
        for partition in partitions:
            if partition.started_at - RECORD_SPREAD_LIMIT_S <= missing_at <= partition.ended_at:
                missing_at = partition.ended_at
                if settled_before <= missing_at and not must_wait_for_heal(record, exchange, partition):
                    return True
    return settled_before <= edited_at


def get_settled_template_text(record: Record, exchange: Exchange) -> str | None:
    """Return the text that the node must insert, if it has had time to receive it. An old disk is no excuse."""
    if exchange.kind != "model" or exchange.node == record.revoked_node:
        return None
    periods = (period for period in record.template_periods if exchange.ended_at < period[1])
    return next((text for start, _, text in periods if not may_lack_edit(record, exchange, start)), None)


def get_min_current_version(record: Record, exchange: Exchange) -> int:
    """Return the version of the last edit, but for stagings, that was confirmed before the node's last start."""
    start_times = (fault.restarted_at for fault in record.faults if fault.node == exchange.node)
    started_at = max((time for time in start_times if time < exchange.started_at), default=0.0)
    versions = (
        change.version or 0
        for change in record.changes
        if change.ended_at < started_at and "--stage" not in change.arguments
        if TEMPLATE_NAME in (Path(argument).stem for argument in change.arguments)
    )
    return max(versions, default=0)


def is_template_unavailable(record: Record, exchange: Exchange) -> bool:
    """Whether the node refused the template's name after losing its records, with no member to get them from."""
    if exchange.kind != "model" or UNCHECKED_NAME_ERROR not in (exchange.error or ""):
        return False
    started_at = exchange.started_at - RECORD_SPREAD_LIMIT_S
    periods = [
        (fault.started_at - RECORD_SPREAD_LIMIT_S, exchange.ended_at)
        for fault in record.link_faults
        if fault.action in PARTITION_ACTIONS and started_at < fault.ended_at and fault.started_at < exchange.ended_at
        if not record.has_reachable_member(exchange.node, fault, started_at, exchange.ended_at)
    ]
    if exchange.node == record.revoked_node:
        periods += [(change.started_at, exchange.ended_at) for change in record.changes if "revoke" in change.arguments]
    return any(record.has_fault(exchange.node, {"wipe"}, start, end) for start, end in periods if start < end)


def compute_idle_seeds(record: Record, messages: Messages, answers: list[str]) -> set[int]:
    """Return the seeds that a node may compute while idle: the next turn's start, and the prompt on an edited text."""
    system_text = messages[0]["content"]
    chats = [
        [*messages, {"role": "assistant", "content": answer}, {"role": "user", "content": ""}] for answer in answers
    ]
    chats += [
        [{"role": "system", "content": new_base + system_text.removeprefix(base)}, {"role": "user", "content": ""}]
        for base, new_base in permutations(record.published_texts, 2)
        if system_text.startswith(base)
    ]
    return {seed for chat in chats for seed in run_stand_in(chat, 0)[1]}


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
                # A disconnect can end the answer after any word.
                answers = list(accumulate(f"{word} " for word in text.split())) if exchange.is_disconnected else [text]
                node_seeds[exchange.node].update(variant_seeds, compute_idle_seeds(record, messages, answers))
            elif usage or exchange.text:
                references.append(record.references[format_reference_key(messages, exchange.max_tokens)])
        is_killed = record.has_fault(exchange.node, STOPPING_ACTIONS, exchange.started_at, exchange.ended_at)
        if not (is_killed or exchange.is_disconnected or is_template_unavailable(record, exchange)):
            findings.add_trial("answered", bool(usage) and not exchange.error, f"{name}: {exchange.error}")
        if not exchange.is_disconnected:
            findings.add_trial("framing", not exchange.framing_error, f"{name}: {exchange.framing_error}")
        if exchange.node == record.dishonest_node:
            findings.forged_answer_count += bool(usage) and (exchange.text, usage["prompt_tokens"]) not in references
            continue
        if not usage:
            if exchange.text:
                is_prefix = any(text.startswith(exchange.text) for text, _ in references)
                findings.add_trial("partial_answer", is_prefix, f"{name}: {references}, actual {exchange.text!r}")
            continue
        if exchange.node == record.revoked_node and record.revoked_at < exchange.started_at:
            findings.add_trial("revoked_state", usage["fetched_tokens"] == 0, f"{name}: {usage}")
        actual = (exchange.text, usage["prompt_tokens"])
        findings.add_trial("identical", actual in references, f"{name}: expected {references}, actual {actual}")
        if current_text := get_settled_template_text(record, exchange):
            expected = references[record.published_texts.index(current_text)]
            findings.add_trial("current_text", actual == expected, f"{name}: expected {expected}, actual {actual}")
        if exchange.kind == "model" and usage.get("is_template_current") and exchange.node != record.revoked_node:
            version = get_min_current_version(record, exchange)
            findings.add_trial("current_version", usage["template_version"] >= version, f"{name}: {version}, {usage}")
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
