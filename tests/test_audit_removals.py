"""The audit's check of block removals."""

from pathlib import Path

import pytest

from bench.audit.findings import Findings
from bench.audit.record import Record, Trace
from bench.audit.trace_checks import check_removals


@pytest.mark.parametrize(("budget_bytes", "expected_violation_count"), [(40_000_000, 1), (2_000_000, 0)])
def test_removal_of_an_intact_block_needs_a_full_cache(budget_bytes: int, expected_violation_count: int) -> None:
    trace: Trace = [
        {"unix_time_s": 1.0, "event": "block_saved", "id": {"key": "a", "token_count": 256}},
        {"unix_time_s": 50.0, "event": "block_removed", "key": "a"},
        {"unix_time_s": 50.1, "event": "block_saved", "id": {"key": "b", "token_count": 256}},
    ]
    findings = Findings()
    check_removals(Record([], [], [], Path(), True, budget_bytes), 0, trace, findings)
    assert len(findings.violations["durability"]) == expected_violation_count
