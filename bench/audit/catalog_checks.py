"""Checks each node's copies of its neighbors' summaries."""

from bisect import bisect_right
from functools import cache
from itertools import accumulate
from operator import or_

from audit.file_checks import get_block_key
from audit.findings import Findings
from audit.record import ERASING_ACTIONS, NEVER, PACKET_LIFETIME_S, PARTITION_ACTIONS, STOPPING_ACTIONS, Record, Trace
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


def list_unlinked_periods(trace: Trace, neighbor_id: str) -> list[tuple[float, float]]:
    """Return the periods in which the node of trace did not list neighbor_id."""
    periods: list[tuple[float, float]] = []
    unlinked_at: float | None = 0.0
    for event in trace:
        if event["event"] != "neighbors_changed":
            continue
        if neighbor_id not in event["neighbors"]:
            unlinked_at = event["unix_time_s"] if unlinked_at is None else unlinked_at
        elif unlinked_at is not None:
            periods.append((unlinked_at, event["unix_time_s"]))
            unlinked_at = None
    return periods if unlinked_at is None else [*periods, (unlinked_at, NEVER)]


def check_neighbors(record: Record, traces: list[Trace], findings: Findings) -> None:
    """A large mesh has catalog deadlines only between neighbors, so each member must end with enough mutual ones."""
    neighbor_ids = {
        node_id: next(event["neighbors"] for event in reversed(trace) if event["event"] == "neighbors_changed")
        for node_id, trace in zip(record.node_ids, traces, strict=True)
    }
    for node, node_id in enumerate(record.node_ids):
        count = sum(node_id in neighbor_ids[other_id] for other_id in neighbor_ids[node_id])
        if node != record.revoked_node:
            findings.add_trial("mutual_neighbors", count >= record.get_min_neighbor_count(), f"node {node}: {count}")


class SavedKeys:
    """The shared blocks that one node has ever saved, in the order of their first saves."""

    def __init__(self, saves: list[tuple[float, str]]) -> None:
        self.saves = sorted({key: (time, key) for time, key in sorted(saves, reverse=True)}.values())
        # By the summary's size: the bits of each prefix of saves.
        self.prefix_bits: dict[int, list[int]] = {}

    def compute_allowed_bits(self, bit_count: int, time: float) -> int:
        if bit_count not in self.prefix_bits:
            key_bits = (compute_summary_bits(key, bit_count) for _, key in self.saves)
            self.prefix_bits[bit_count] = list(accumulate(key_bits, or_, initial=0))
        return self.prefix_bits[bit_count][bisect_right(self.saves, time, key=lambda save: save[0])]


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


def has_no_synced_peer(record: Record, node: int, sent_at: float) -> bool:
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
    """Whether read_at ends the wait for a synced peer in a process of node that started before revoked_at.

    A revoked node finds no synced peer, so it reads the summaries that it has received only 10 s after its start.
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


def list_late_signatures(trace: Trace) -> list[tuple[float, str]]:
    """Return the times and keys at which withheld blocks became servable."""
    withheld_keys, signatures = set(), []
    for event in trace:
        if event["event"] == "block_withheld":
            withheld_keys.add(event["key"])
        elif event["event"] == "block_servable" and event["key"] in withheld_keys:
            withheld_keys.remove(event["key"])
            signatures.append((event["unix_time_s"], event["key"]))
    return signatures


def check_summaries(record: Record, traces: list[Trace], findings: Findings) -> None:
    """Each neighbor's copy of a summary gains every shared block in time, and has no bit before its block is saved."""
    if not record.is_fully_linked():
        check_neighbors(record, traces, findings)
    for holder, holder_trace in enumerate(traces):
        saves = [
            (event["unix_time_s"], event["id"]["key"])
            for event in holder_trace
            if event["event"] == "block_saved" and event["id"]["scope"] == "shared"
        ]
        removals = [
            (event["unix_time_s"], event["key"])
            for event in holder_trace
            if event["event"] in ("block_removed", "block_withheld")
        ]
        additions = saves + list_late_signatures(holder_trace)
        damaged_keys = {
            get_block_key(fault.file_names[0])
            for fault in record.faults
            if fault.node == holder and fault.action in ("corrupt", "delete")
        }
        # A kill can fall between a save and its report.
        unreported_saves = [
            (fault.started_at, get_block_key(name))
            for fault in record.faults
            for name in fault.file_names
            if fault.node == holder and "-shared-" in name
        ]
        saved_keys = SavedKeys(saves + unreported_saves)
        for receiver in set(range(len(traces))) - {holder}:
            name = f"node {receiver}'s copy of node {holder}'s summary"
            summaries = [
                (event["unix_time_s"], bytes.fromhex(event["summary"]))
                for event in traces[receiver]
                if event["event"] == "summary_updated" and event["neighbor"] == record.node_ids[holder]
            ]
            for updated_at, summary in summaries:
                allowed_bits = saved_keys.compute_allowed_bits(8 * len(summary), updated_at)
                other_bits = int.from_bytes(summary, "little") & ~allowed_bits
                findings.add_trial("summary_bits", not other_bits, f"{name} at {updated_at}")
            if receiver == record.revoked_node:
                late_times = [
                    updated_at
                    for updated_at, _ in summaries
                    if updated_at > compute_socket_drain_time(record, receiver)
                    and not has_no_synced_peer(record, holder, updated_at)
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
            if not record.is_fully_linked():
                outages += list_unlinked_periods(holder_trace, record.node_ids[receiver])
                outages += list_unlinked_periods(traces[receiver], record.node_ids[holder])
                outages.sort()
            for saved_at, key in additions:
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
