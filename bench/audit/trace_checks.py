"""Checks lookups, fallbacks and saves against the events that the nodes traced."""

import json
from collections import defaultdict
from pathlib import Path

from audit.file_checks import get_block_key
from audit.findings import Findings
from audit.record import ERASING_ACTIONS, STOPPING_ACTIONS, Fault, Record, Trace, TraceEvent

MAX_CONTACT_COUNT = 3
FALLBACK_LIMIT_S = 2.0


def read_trace(node_directory: Path) -> Trace:
    return [json.loads(line) for line in (node_directory / "trace.jsonl").read_text().splitlines()]


def check_traces(record: Record, traces: list[Trace], findings: Findings) -> None:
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
