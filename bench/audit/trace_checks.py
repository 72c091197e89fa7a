"""Checks lookups, fallbacks and saves against the events that the nodes traced."""

import json
from collections import defaultdict
from pathlib import Path

from bench.audit.file_checks import get_block_key
from bench.audit.findings import Findings
from bench.audit.record import ERASING_ACTIONS, NEVER, STOPPING_ACTIONS, Fault, Record, Trace, TraceEvent

MAX_CONTACT_COUNT = 3
FALLBACK_LIMIT_S = 2.0
# The saves that an eviction makes room for follow within this time.
SAVE_GROUP_DURATION_S = 10.0
# Upper bounds, of the stand-in's state, of the default model's, and of the rest of a block file.
STAND_IN_BYTES_PER_TOKEN = 4096
REAL_MODEL_BYTES_PER_TOKEN = 23_040
FILE_OVERHEAD_BYTES = 2048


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
        check_fetches_from_stopped_holder(record, node, traces, findings)
    for lookup, nodes in contacts.items():
        findings.add_trial("peer_limit", len(nodes) <= MAX_CONTACT_COUNT, f"{lookup}: nodes {nodes}")
        findings.add_trial("private_keys", lookup[2] not in private_keys, f"{lookup}: nodes {nodes}")


def check_fetches_from_stopped_holder(record: Record, holder: int, traces: list[Trace], findings: Findings) -> None:
    """A requester computes soon after its holder stops, whether or not it reports the fetch as abandoned."""
    outage_actions = STOPPING_ACTIONS | {"pause"}
    stop_times = [
        fault.started_at for fault in record.faults if fault.node == holder and fault.action in outage_actions
    ]
    for request in traces[holder]:
        if request["event"] != "lookup_received" or request["requester"] not in record.node_ids:
            continue
        requester = record.node_ids.index(request["requester"])
        ready_at = min((time for time in stop_times if time >= request["unix_time_s"]), default=NEVER)
        for event in traces[requester] if ready_at < NEVER else []:
            event_time, is_own = event["unix_time_s"], event.get("lookup_id") == request["lookup_id"]
            if not is_own and event["event"] in ("prompt_finished", "prompt_suspended"):
                ready_at = max(ready_at, event_time)
            elif is_own and event["event"] in ("compute_started", "prompt_finished"):
                if not record.has_fault(requester, outage_actions, ready_at, event_time):
                    is_resumed = event_time <= ready_at + FALLBACK_LIMIT_S
                    findings.add_trial("fallback", is_resumed, f"node {requester}: {event}")
                break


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


def check_removals(record: Record, node: int, trace: Trace, findings: Findings) -> None:
    """The node removes a saved block only after injected damage, a loss of trust, or if its cache is full."""
    bytes_per_token = STAND_IN_BYTES_PER_TOKEN if record.is_stand_in else REAL_MODEL_BYTES_PER_TOKEN
    trust_lost_at = min(
        [fault.started_at for fault in record.faults if fault.action == "forge"]
        + [change.started_at for change in record.changes if "revoke" in change.arguments],
        default=NEVER,
    )
    faults = [fault for fault in record.faults if fault.node == node]
    damaged_keys = {get_block_key(fault.file_names[0]) for fault in faults if fault.action in ("corrupt", "delete")}
    saves = [
        (event["unix_time_s"], event["id"]["key"], event["id"].get("token_count", 0) * bytes_per_token)
        for event in trace
        if event["event"] in ("block_saved", "block_staged")
    ]
    removal_times: dict[str, float] = {}
    for event in trace:
        if event["event"] == "staged_block_removed":
            removal_times[event["key"]] = event["unix_time_s"]
        if event["event"] != "block_removed":
            continue
        key, removed_at = event["key"], event["unix_time_s"]
        started_at, ended_at = removed_at - SAVE_GROUP_DURATION_S, removed_at + SAVE_GROUP_DURATION_S
        sizes_bytes = {
            saved_key: size_bytes + FILE_OVERHEAD_BYTES
            for saved_at, saved_key, size_bytes in saves
            if saved_at <= ended_at and not saved_at < removal_times.get(saved_key, NEVER) < started_at
        }
        removal_times[key] = removed_at
        is_justified = (
            key in damaged_keys
            or removed_at >= trust_lost_at
            or sum(sizes_bytes.values()) > record.cache_budget_bytes
            # A stop can separate an eviction from its saves, and an old disk has files that the trace lacks.
            or record.has_fault(node, STOPPING_ACTIONS | {"pause"}, removed_at, ended_at)
            or record.has_fault(node, {"restore"}, 0.0, removed_at)
        )
        findings.add_trial("durability", is_justified, f"node {node}: removed the saved block {key} without a cause")
