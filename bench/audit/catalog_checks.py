"""Checks each node's copies of its neighbors' summaries."""

from bisect import bisect_right
from functools import cache
from itertools import accumulate, pairwise
from operator import or_

from bench.audit.file_checks import get_block_key
from bench.audit.findings import Findings
from bench.audit.record import (
    ERASING_ACTIONS,
    NEVER,
    PACKET_LIFETIME_S,
    PARTITION_ACTIONS,
    STOPPING_ACTIONS,
    Record,
    Trace,
)
from bench.audit.stand_in import mix_hash

CATALOG_LIMIT_S = 30.0
CATCH_UP_TIMEOUT_S = 10.0
# A pair that is unlinked after a block has waited this long has evaded its deadline, unless another node took the slot.
MAX_WAIT_BEFORE_UNLINK_S = 15.0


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
    # A restarted node exchanges no summary until it has reached a third member.
    members = set(range(len(record.node_ids))) - {record.revoked_node}
    outages += [
        (fault.ended_at, partition.ended_at)
        for partition in record.link_faults
        if partition.action in PARTITION_ACTIONS and members != nodes
        if nodes in (members.intersection(partition.nodes), members.difference(partition.nodes))
        for fault in record.faults
        if fault.node in nodes and fault.action in STOPPING_ACTIONS
        if partition.started_at < fault.ended_at < partition.ended_at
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


def list_released_periods(record: Record, traces: list[Trace], holder: int, receiver: int) -> list[tuple[float, float]]:
    """Return the periods in which holder owed receiver no summary, because they were not neighbors.

    A holder that drops receiver must tell it. One that lost its state in a restart cannot.
    """
    periods = list_unlinked_periods(traces[receiver], record.node_ids[holder])
    releases = periods + [
        (fault.started_at, fault.ended_at + PACKET_LIFETIME_S)
        for fault in record.faults
        if fault.node == holder and fault.action in STOPPING_ACTIONS
    ]
    for unlinked_at, linked_at in list_unlinked_periods(traces[holder], record.node_ids[receiver]):
        released_at = min((max(start, unlinked_at) for start, end in releases if end > unlinked_at), default=NEVER)
        if released_at < linked_at:
            periods.append((released_at, linked_at))
    return sorted(periods)


def list_replacement_times(trace: Trace, neighbor_id: str) -> list[float]:
    """Return the times at which the node of trace gave the slot of neighbor_id to another node."""
    events = [event for event in trace if event["event"] == "neighbors_changed"]
    return [
        new["unix_time_s"]
        for old, new in pairwise(events)
        if neighbor_id in set(old["neighbors"]) - set(new["neighbors"])
        and set(new["neighbors"]) - set(old["neighbors"])
    ]


def has_evaded_deadline(
    outages: list[tuple[float, float]],
    released_periods: list[tuple[float, float]],
    replacement_times: list[float],
    saved_at: float,
    resolved_at: float,
) -> bool:
    """Whether unlinks ended or divided too long a wait for a block, which arrived or was removed at resolved_at."""
    wait_s, resumed_at = 0.0, saved_at
    for started_at, ended_at in sorted(outages + released_periods):
        if ended_at <= saved_at or started_at >= resolved_at:
            continue
        if (started_at, ended_at) in outages:
            wait_s = 0.0
        elif started_at > resumed_at:
            wait_s += started_at - resumed_at
            is_replaced = any(started_at - CATALOG_LIMIT_S <= time <= started_at for time in replacement_times)
            if wait_s > (CATALOG_LIMIT_S if is_replaced else MAX_WAIT_BEFORE_UNLINK_S):
                return True
        resumed_at = max(resumed_at, ended_at)
    return wait_s > 0 and wait_s + resolved_at - resumed_at > CATALOG_LIMIT_S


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


def find_first_arrival_time(summaries: list[tuple[float, bytes]], key: str, saved_at: float) -> float:
    """Return the first time from saved_at at which the copy contained key."""
    start_index = max(0, bisect_right(summaries, saved_at, key=lambda update: update[0]) - 1)
    return next((max(time, saved_at) for time, summary in summaries[start_index:] if contains_key(summary, key)), NEVER)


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
        erasure_times = [
            fault.started_at for fault in record.faults if fault.node == holder and fault.action in ERASING_ACTIONS
        ]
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
            released_periods, replacement_times = [], []
            if not record.is_fully_linked():
                released_periods = list_released_periods(record, traces, holder, receiver)
                replacement_times = list_replacement_times(holder_trace, record.node_ids[receiver])
                replacement_times += list_replacement_times(traces[receiver], record.node_ids[holder])
            for saved_at, key in additions:
                deadline = compute_catalog_deadline(sorted(outages + released_periods), saved_at)
                if key not in damaged_keys and any(saved_at < start < deadline for start, _ in released_periods):
                    resolved_at = min(
                        record.ended_at,
                        find_first_arrival_time(summaries, key, saved_at),
                        *(time for time, other_key in removals if other_key == key and time >= saved_at),
                        *(time for time in erasure_times if time >= saved_at),
                    )
                    if has_evaded_deadline(outages, released_periods, replacement_times, saved_at, resolved_at):
                        findings.add_trial("catalog_delay", False, f"{name} was unlinked while it lacked {key}")
                is_removed = (
                    key in damaged_keys
                    or any(key == other_key and saved_at <= time <= deadline for time, other_key in removals)
                    or record.has_fault(holder, ERASING_ACTIONS, saved_at, deadline)
                )
                if not is_removed and deadline < record.ended_at:
                    arrived_at = find_arrival_time(summaries, key, deadline)
                    delay_s = 0 if arrived_at is None else arrived_at - (deadline - CATALOG_LIMIT_S)
                    findings.add_trial("catalog_delay", arrived_at is not None, f"{name} at {deadline}: {key}", delay_s)
