"""Dropping a neighbor must not hide a late catalog from the audit."""

from pathlib import Path

import pytest
from audit.catalog_checks import check_summaries, compute_summary_bits
from audit.findings import Findings
from audit.record import Record, Trace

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
