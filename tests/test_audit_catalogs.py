"""Dropping a neighbor must not hide a late catalog from the audit."""

from pathlib import Path

import pytest

from bench.audit.catalog_checks import check_summaries, compute_summary_bits, list_outages
from bench.audit.findings import Findings
from bench.audit.record import Fault, LinkFault, Record, Trace

KEY = "ab" * 32
Changes = list[tuple[float, str]]


def create_trace(changes: Changes) -> Trace:
    return [{"event": "neighbors_changed", "unix_time_s": time, "neighbors": list(ids)} for time, ids in changes]


@pytest.mark.parametrize(
    ("holder_changes", "receiver_changes", "arrived_at", "is_late"),
    [
        ([], [], 39, False),
        ([(5, "")], [], 299, True),
        ([(5, "")], [(20, "")], 299, False),
        ([(35, "")], [(35, "")], 299, True),
        ([(35, "c")], [(35, "")], 299, False),
        ([(20, ""), (25, "b")], [(20, ""), (25, "a")], 44, False),
        ([(20, ""), (25, "b")], [(20, ""), (25, "a")], 46, True),
    ],
)
def test_unlink_does_not_cancel_a_deadline(
    holder_changes: Changes, receiver_changes: Changes, arrived_at: float, is_late: bool
) -> None:
    record = Record([], list("abc"), [], Path(), True, 0, neighbor_count=1, ended_at=300)
    traces = [
        create_trace(changes) for changes in ([(1, "b"), *holder_changes], [(1, "a"), *receiver_changes], [(1.0, "")])
    ]
    traces[0].append({"event": "block_saved", "unix_time_s": 10, "id": {"scope": "shared", "key": KEY}})
    summary = compute_summary_bits(KEY, 512).to_bytes(64, "little").hex()
    traces[1].append({"event": "summary_updated", "unix_time_s": arrived_at, "neighbor": "a", "summary": summary})
    findings = Findings()
    check_summaries(record, traces, findings)
    assert bool(findings.violations.get("catalog_delay")) == is_late


@pytest.mark.parametrize(("side", "is_excused"), [([0, 1], True), ([2, 3], True), ([0, 1, 2], False)])
def test_restart_in_a_partition_excuses_only_a_pair_without_a_third_member(side: list[int], is_excused: bool) -> None:
    record = Record([], list("abcd"), [], Path(), True, 0, faults=[Fault(0, "kill", 101, 104)])
    record.link_faults.append(LinkFault(side, "partition", 100, 140))
    assert ((104, 140) in list_outages(record, {0, 1})) == is_excused


def test_summary_to_a_revoked_node_is_reported_although_its_sender_reaches_no_member() -> None:
    wipe = Fault(0, "wipe", 101, 104, restarted_at=103.9)
    record = Record([], list("abc"), [], Path(), True, 0, faults=[wipe], revoked_node=2, revoked_at=50)
    record.link_faults.append(LinkFault([0, 2], "partition", 100, 140))
    findings = Findings()
    update = {"event": "summary_updated", "unix_time_s": 120, "neighbor": "a", "summary": "00"}
    check_summaries(record, [[], [], [update]], findings)
    assert findings.violations.get("revoked_summaries")
