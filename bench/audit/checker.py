"""Runs all checks on a finished audit. Shares no code with the lab's checker."""

from bench.audit.answer_checks import check_exchanges
from bench.audit.catalog_checks import check_summaries
from bench.audit.file_checks import check_block_state, check_files
from bench.audit.findings import Findings
from bench.audit.packet_checks import check_packets, check_socket_calls
from bench.audit.record import ERASING_ACTIONS, Record
from bench.audit.trace_checks import check_removals, check_traces, read_trace

COPY_COUNT = 3


def check_changes(record: Record, findings: Findings) -> None:
    for change in record.changes:
        if change.copy_nodes is not None:
            erased_nodes = {
                node
                for node in range(len(record.node_ids))
                if record.has_fault(node, ERASING_ACTIONS, change.started_at, change.ended_at)
            }
            findings.add_trial("three_copies", len(erased_nodes | set(change.copy_nodes)) >= COPY_COUNT, str(change))
    for observation in record.observations:
        is_expected = observation.actual == observation.expected
        findings.add_trial(observation.promise, is_expected, str(observation), observation.delay_s)


def check_record(record: Record) -> Findings:
    findings = Findings()
    node_seeds = check_exchanges(record, findings)
    if record.is_stand_in:
        check_block_state(record, node_seeds, findings)
    traces = [read_trace(directory) for directory in record.node_directories]
    check_traces(record, traces, findings)
    for node, trace in enumerate(traces):
        check_removals(record, node, trace, findings)
    check_summaries(record, traces, findings)
    check_packets(record, findings)
    check_socket_calls(record, findings)
    check_changes(record, findings)
    check_files(record, findings)
    return findings
