"""Checks each node's copies of its neighbors' summaries."""

from functools import cache

from audit.file_checks import get_block_key
from audit.findings import Findings
from audit.record import ERASING_ACTIONS, PACKET_LIFETIME_S, PARTITION_ACTIONS, STOPPING_ACTIONS, Record, Trace
from audit.stand_in import mix_hash

CATALOG_LIMIT_S = 30.0
CATCH_UP_TIMEOUT_S = 10.0


@cache
def compute_summary_bits(key: str, bit_count: int) -> int:
    """Reimplement the 8 hash functions of a summary."""
    seed, bits = int.from_bytes(bytes.fromhex(key)[:8], "little"), 0
    for index in range(8):
        bits |= 1 << ((mix_hash(seed, index) >> 32) * bit_count >> 32)
    return bits


def contains_key(summary: bytes, key: str) -> bool:
    return bool(summary) and not compute_summary_bits(key, 8 * len(summary)) & ~int.from_bytes(summary, "little")


def list_outages(record: Record, nodes: set[int]) -> list[tuple[float, float]]:
    """Return the periods in which either of the two nodes did not run, or a partition separated them."""
    outages = [
        (fault.started_at, fault.ended_at)
        for fault in record.faults
        if fault.node in nodes and fault.action in STOPPING_ACTIONS | {"pause"}
    ]
    outages += [
        (fault.started_at, fault.ended_at)
        for fault in record.link_faults
        if fault.action in PARTITION_ACTIONS and len(nodes.intersection(fault.nodes)) == 1
    ]
    return sorted(outages)


def compute_catalog_deadline(outages: list[tuple[float, float]], saved_at: float) -> float:
    """Return the end of the first 30 s from saved_at without an outage."""
    started_at = saved_at
    for outage_started_at, outage_ended_at in outages:
        if outage_started_at < started_at + CATALOG_LIMIT_S:
            started_at = max(started_at, outage_ended_at)
    return started_at + CATALOG_LIMIT_S


def find_arrival_time(summaries: list[tuple[float, bytes]], key: str, deadline: float) -> float | None:
    """Return since when the copy has contained key without interruption, or None if it lacks key at deadline."""
    arrived_at = None
    for updated_at, summary in reversed(summaries):
        if updated_at <= deadline:
            if not contains_key(summary, key):
                break
            arrived_at = updated_at
    return arrived_at


def has_no_witness(record: Record, node: int, sent_at: float) -> bool:
    """Whether node started on an old or empty disk, and a partition has since kept it from all members for 10 s.

    It then sends its summary to every neighbor, although it may lack a revocation.
    """
    return any(
        fault.restarted_at + CATCH_UP_TIMEOUT_S < sent_at
        and link_fault.started_at < fault.ended_at < sent_at < link_fault.ended_at + PACKET_LIFETIME_S
        and not record.has_reachable_member(node, link_fault, fault.restarted_at, sent_at)
        for fault in record.faults
        if fault.node == node and fault.action in ERASING_ACTIONS
        for link_fault in record.link_faults
        if link_fault.action in PARTITION_ACTIONS
    )


def was_queued_before_revocation(record: Record, node: int, read_at: float) -> bool:
    """Whether read_at ends the wait for a witness in a process of node that started before revoked_at.

    A revoked node finds no witness, so it reads the summaries that it has received only 10 s after its start.
    """
    return any(
        fault.restarted_at < read_at - CATCH_UP_TIMEOUT_S < fault.ended_at + PACKET_LIFETIME_S
        for fault in record.faults
        if fault.node == node and fault.action in STOPPING_ACTIONS and fault.ended_at < record.revoked_at
    )


def compute_socket_drain_time(record: Record, node: int) -> float:
    """Return the time by which node has read all packets that were sent before revoked_at."""
    drained_at = record.revoked_at + PACKET_LIFETIME_S
    for fault in record.faults:
        if fault.node == node and fault.action == "pause" and fault.started_at < drained_at:
            drained_at = max(drained_at, fault.ended_at + PACKET_LIFETIME_S)
    return drained_at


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
            if receiver == record.revoked_node:
                late_times = [
                    updated_at
                    for updated_at, _ in summaries
                    if updated_at > compute_socket_drain_time(record, receiver)
                    and not has_no_witness(record, holder, updated_at)
                    and not was_queued_before_revocation(record, receiver, updated_at)
                ]
                findings.add_trial("revoked_summaries", not late_times, f"{name} at {late_times}")
            # Catalogs are in memory, so a restart discards the copy.
            summaries += [
                (fault.started_at, b"")
                for fault in record.faults
                if fault.node == receiver and fault.action in STOPPING_ACTIONS
            ]
            summaries.sort()
            if record.revoked_node in (holder, receiver):
                continue
            outages = list_outages(record, {holder, receiver})
            for saved_at, key in saves:
                deadline = compute_catalog_deadline(outages, saved_at)
                is_removed = (
                    key in damaged_keys
                    or any(key == other_key and saved_at <= time <= deadline for time, other_key in removals)
                    or record.has_fault(holder, ERASING_ACTIONS, saved_at, deadline)
                )
                if not is_removed and deadline < record.ended_at:
                    arrived_at = find_arrival_time(summaries, key, deadline)
                    delay_s = 0 if arrived_at is None else arrived_at - (deadline - CATALOG_LIMIT_S)
                    findings.add_trial("catalog_delay", arrived_at is not None, f"{name} at {deadline}: {key}", delay_s)
