"""Injects a violation of each promise into a finished audit, to show that its check can fail."""

import copy
import dataclasses
import json

from bench.audit.checker import check_record
from bench.audit.client import parse_response
from bench.audit.file_checks import MAX_RSS_BYTES, list_block_files, read_block_file
from bench.audit.findings import Findings
from bench.audit.packet_checks import CALLS_FILE_NAME, MAX_PAYLOAD_BYTES
from bench.audit.record import CANARY, PACKET_LIFETIME_S, Change, Fault, Record, Trace
from bench.audit.relay import write_packet
from bench.audit.trace_checks import MAX_CONTACT_COUNT

# After all events of the run.
INJECTED_AT = 1e10
INJECTED_KEY = "ab" * 32


def inject_into_exchanges(record: Record) -> None:
    answered = next(exchange for exchange in record.exchanges if exchange.usage and exchange.is_streamed)
    answered.node, answered.started_at, answered.ended_at = 0, INJECTED_AT, INJECTED_AT
    truncated = dataclasses.replace(answered, response_body=answered.response_body.splitlines(keepends=True)[0])
    parse_response(truncated)
    truncated.text += "injected"
    record.exchanges.append(truncated)
    answered.kind, answered.text = "private", answered.text + "x"
    answered.usage["fetched_tokens"] = answered.usage["prompt_tokens"]
    answered.usage |= {"is_template_current": True, "template_version": 0}
    record.revoked_node, record.revoked_at = 0, INJECTED_AT - PACKET_LIFETIME_S - 0.1
    variants = answered.variants[:1] * 2
    record.exchanges.append(
        dataclasses.replace(answered, node=1, kind="model", secret="injected", variants=variants, marked_bytes=[0, 0])
    )
    record.template_periods.append((INJECTED_AT / 2, 2 * INJECTED_AT, record.published_texts[0]))
    record.memory_secrets.append((0, ["injected"]))


def inject_into_packets(record: Record) -> None:
    paths = [path for directory in record.node_directories for path in list_block_files(directory)]
    with record.capture_path.open("ab") as capture:
        write_packet(capture, record.node_ips[0], "127.255.255.255", CANARY.encode().ljust(MAX_PAYLOAD_BYTES + 1))
        for path in paths:
            write_packet(capture, record.node_ips[0], record.node_ips[1], read_block_file(path)[-MAX_PAYLOAD_BYTES:])
    for path in (directory / CALLS_FILE_NAME for directory in record.node_directories):
        if path.exists():
            with path.open("a") as calls:
                calls.write("1 setsockopt(9, SOL_SOCKET, SO_BROADCAST, [1], 4) = 0\n")


def inject_into_files(record: Record) -> None:
    directories = record.node_directories
    for path in (path for directory in directories for path in list_block_files(directory)):
        path.rename(path.with_name(path.name.replace("-private-", "-shared-")))
    (directories[0] / "data/injected").write_text(CANARY)
    (directories[0] / "data/injected").chmod(0o640)
    events: Trace = [
        {"event": "block_saved", "id": {"scope": "private", "key": INJECTED_KEY}},
        {"event": "block_saved", "id": {"scope": "shared", "key": "cd" * 32}},
        {"event": "lookup_received", "requester": "injected", "lookup_id": 0, "keys": [INJECTED_KEY]},
        {"event": "fetch_abandoned", "lookup_id": 0},
        {"event": "summary_updated", "neighbor": record.node_ids[0], "summary": "ff" * 4096},
        *({"event": "summary_updated", "neighbor": node_id, "summary": "00"} for node_id in record.node_ids[1:]),
    ]
    for directory in directories:
        with (directory / "trace.jsonl").open("a") as trace:
            trace.writelines(json.dumps({"unix_time_s": INJECTED_AT, **event}) + "\n" for event in events)
    with (directories[1] / "trace.jsonl").open("a") as trace:
        trace.write(json.dumps({"unix_time_s": INJECTED_AT, "event": "neighbors_changed", "neighbors": []}) + "\n")


def inject_violations(original: Record) -> Record:
    """Break every promise, in a copy of the record and in the nodes' files."""
    record = copy.deepcopy(original)
    record.ended_at = 2 * INJECTED_AT
    record.faults.append(Fault(0, "kill", record.ended_at, record.ended_at))
    record.exited_nodes.append(0)
    record.cache_sizes_bytes.append(record.cache_budget_bytes + 1)
    record.peak_rss_bytes.append(MAX_RSS_BYTES)
    record.changes.append(Change(0, [], INJECTED_AT, INJECTED_AT, None, copy_nodes=[0, 1]))
    record.observations += [dataclasses.replace(observation, actual=None) for observation in original.observations]
    inject_into_exchanges(record)
    inject_into_packets(record)
    inject_into_files(record)
    return record


def list_undetected_violations(record: Record, findings: Findings) -> list[str]:
    """Return the promises whose check misses an injected violation. Modifies the nodes' files."""
    assert len(record.node_ids) > MAX_CONTACT_COUNT
    injected = check_record(inject_violations(record))
    promises = findings.trial_counts | injected.trial_counts
    return [name for name in promises if len(injected.violations[name]) <= len(findings.violations.get(name, []))]
