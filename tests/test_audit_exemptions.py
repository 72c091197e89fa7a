"""Each exemption of the audit must apply only in the situation that justifies it."""

from pathlib import Path

import pytest

from bench.audit.answer_checks import get_settled_template_text, is_template_unavailable
from bench.audit.catalog_checks import (
    SavedKeys,
    compute_socket_drain_time,
    compute_summary_bits,
    list_unlinked_periods,
    was_queued_before_revocation,
)
from bench.audit.findings import Findings
from bench.audit.record import NEVER, Exchange, Fault, LinkFault, Record, Trace
from bench.audit.trace_checks import check_fetches_from_stopped_holder

REVOKED_NODE = 4


def create_record(*faults: Fault) -> Record:
    return Record([], list("abcde"), [], Path(), True, 0, faults=list(faults), revoked_node=REVOKED_NODE, revoked_at=50)


@pytest.mark.parametrize(
    ("partitioned_nodes", "is_exempt"), [([0], True), ([0, REVOKED_NODE], True), ([0, 1], False), ([2], False)]
)
def test_wiped_node_is_exempt_only_without_a_reachable_member(partitioned_nodes: list[int], is_exempt: bool) -> None:
    record = create_record(Fault(0, "wipe", 101, 104, restarted_at=103.9))
    record.link_faults.append(LinkFault(partitioned_nodes, "partition", 100, 140))
    exchange = Exchange(0, "model", "", "openai", False, [], [], 1, started_at=120, ended_at=121, error="status 404")
    assert not is_template_unavailable(record, exchange)
    exchange.error = 'status 503: this box has no model "house", but could not check for newer templates'
    assert is_template_unavailable(record, exchange) == is_exempt


def test_wait_for_a_synced_peer_counts_from_the_restart() -> None:
    record = create_record(Fault(REVOKED_NODE, "kill", 42, 45, restarted_at=44.9))
    results = [was_queued_before_revocation(record, REVOKED_NODE, read_at) for read_at in (54, 55, 57)]
    assert results == [False, True, False]


def test_only_a_pause_with_unread_packets_delays_the_check_of_a_revoked_node() -> None:
    pauses = [Fault(REVOKED_NODE, "pause", start, end) for start, end in [(40, 42), (49, 53), (53.5, 55), (57, 60)]]
    assert compute_socket_drain_time(create_record(), REVOKED_NODE) == 51
    assert compute_socket_drain_time(create_record(*pauses), REVOKED_NODE) == 56


def test_catalog_deadline_is_suspended_only_while_a_node_does_not_list_the_other() -> None:
    changes = [(1, "b"), (2, "ab"), (3, "a"), (4, "b"), (5, ""), (6, "a"), (7, "")]
    trace = [{"event": "neighbors_changed", "unix_time_s": time, "neighbors": list(ids)} for time, ids in changes]
    assert list_unlinked_periods(trace, "a") == [(0, 2), (4, 6), (7, NEVER)]


def test_summary_may_have_the_bits_of_a_block_only_from_its_first_save() -> None:
    key = "ab" * 32
    saved_keys = SavedKeys([(20, key), (10, key)])
    assert [saved_keys.compute_allowed_bits(4096, time) for time in (9.9, 10)] == [0, compute_summary_bits(key, 4096)]


@pytest.mark.parametrize(
    ("partitioned_nodes", "partitioned_at", "action", "requested_at", "is_exempt"),
    [
        ([0], 90, None, 135, True),
        ([0], 90, None, 160, False),
        ([0], 90, "kill", 135, False),
        ([0, 1], 90, "kill", 135, True),
        ([0], 120, None, 135, False),
        ([2], 120, None, 135, False),
        ([0], 120, "restore", 135, False),
        ([0, 1], 120, "restore", 135, True),
    ],
)
def test_partition_excuses_a_replaced_text_only_if_it_can_hide_the_edit(
    partitioned_nodes: list[int], partitioned_at: float, action: str | None, requested_at: float, is_exempt: bool
) -> None:
    record = create_record(*([Fault(0, action, 128, 130, restarted_at=129.9)] if action else []))
    record.template_periods = [(0, 99, "old"), (100, NEVER, "new")]
    record.link_faults.append(LinkFault(partitioned_nodes, "partition", partitioned_at, 140))
    exchange = Exchange(0, "model", "", "openai", False, [], [], 1, started_at=requested_at, ended_at=requested_at + 2)
    assert get_settled_template_text(record, exchange) == (None if is_exempt else "new")


@pytest.mark.parametrize(("computed_at", "expected_count"), [(12.9, 0), (13.1, 1)])
def test_slow_fallback_needs_no_report_of_the_requester(computed_at: float, expected_count: int) -> None:
    traces: list[Trace] = [
        [{"event": "lookup_received", "unix_time_s": 10, "requester": "b", "lookup_id": 7}],
        [{"event": "compute_started", "unix_time_s": computed_at, "lookup_id": 7}],
    ]
    findings = Findings()
    check_fetches_from_stopped_holder(create_record(Fault(0, "kill", 11, 20)), 0, traces, findings)
    assert len(findings.violations) == expected_count
