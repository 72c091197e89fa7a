"""Checks each response of a site against the changes that were confirmed before it."""

import copy
import json
from collections.abc import Callable

from bench.audit.answer_checks import UNCHECKED_NAME_ERROR
from bench.audit.checker import check_changes
from bench.audit.file_checks import check_files
from bench.audit.findings import Findings
from bench.audit.operator import SPREAD_LIMIT_S
from bench.audit.packet_checks import check_packets, check_socket_calls
from bench.audit.record import GATEWAY_COUNT, NEVER, PARTITION_ACTIONS, STOPPING_ACTIONS, Exchange, Record, Trace
from bench.audit.relay import read_packets
from bench.audit.site_load import Revision, SiteHistory
from bench.audit.stand_in import TOOL_TOKEN, encode_messages, encode_text, generate_answer
from bench.audit.trace_checks import check_removals, check_traces, read_trace

# Of a 404, and of the error event in a stream that has begun.
UNKNOWN_NAME_ERROR = "not found; this box has"
MISSING_TEXT_ERROR = "could not download within a minute"
RECONNECT_LIMIT_S = 30.0
# A node cannot tell a shorter pause from a busy CPU.
MIN_NOTICED_PAUSE_S = 2.0
# A request's quorum read may take this long, and a node that starts needs about as long to vote.
QUORUM_READ_LIMIT_S = 10.0
# Each node has one client, whose longest prompt takes about 5 s.
MAX_QUEUE_DURATION_S = 10.0
BLOCK_TOKEN_COUNT = 256
NAME_BLOCK_COUNT = 2
OUTAGE_ACTIONS = STOPPING_ACTIONS | {"pause"}


def find_revision(revisions: list[Revision], version: int) -> Revision | None:
    return next((revision for revision in revisions if version <= revision.version), None)


def compute_reference(history: SiteHistory, exchange: Exchange, text: str, profile: Revision | None) -> tuple[str, int]:
    """Return the answer and the prompt's length, with the orders of docs/clients.md and docs/real-model.md."""
    system_text, turns, tools = exchange.variants[0][0]["content"], exchange.variants[0][1:], exchange.tools
    if profile:
        tools = sorted(tools, key=lambda tool: tool["function"]["name"] != profile.value)
        turns = [{"role": "system", "content": system_text.removeprefix(history.public_paragraph)}, *turns]
        system_text = history.public_paragraph
    tokens = encode_messages([{"role": "system", "content": f"{text}\n{system_text}"}])
    tool_texts = (json.dumps(tool, ensure_ascii=False, separators=(",", ":")) for tool in tools)
    offset = len(tokens) if profile else 1 + len(text.split())
    tokens[offset:offset] = [token for tool_text in tool_texts for token in encode_text(TOOL_TOKEN, tool_text)]
    answer, seeds = generate_answer(tokens + encode_messages(turns), exchange.max_tokens)
    return answer, len(seeds) - exchange.max_tokens


def get_known_until(record: Record, exchange: Exchange) -> float:
    """Return the time before which a confirmed change must be in effect for exchange."""
    known_until = 0.0
    partitions = [fault for fault in record.link_faults if fault.action in PARTITION_ACTIONS]
    partitions = [fault for fault in partitions if fault.started_at < exchange.ended_at]
    if exchange.usage["is_template_current"]:
        for fault in record.faults:
            is_long_pause = fault.action == "pause" and fault.ended_at - fault.started_at >= MIN_NOTICED_PAUSE_S
            resumed_at = fault.ended_at if is_long_pause else fault.restarted_at
            # A request that began before a pause may already have its text.
            if (
                fault.node == exchange.node
                and fault.started_at < exchange.started_at
                and resumed_at < exchange.ended_at
            ):
                known_until = max(known_until, min(resumed_at, exchange.started_at))
    settled_at = exchange.started_at - RECONNECT_LIMIT_S
    if all(fault.ended_at < settled_at for fault in partitions):
        known_until = max(known_until, exchange.started_at - SPREAD_LIMIT_S)
    return known_until


def may_lack_quorum(record: Record, exchange: Exchange) -> bool:
    """Whether a link fault, or outages of a third of the zone, overlap the exchange or the time to reconnect."""
    if any(
        fault.started_at < exchange.ended_at and exchange.started_at < fault.ended_at + RECONNECT_LIMIT_S
        for fault in record.link_faults
    ):
        return True
    nodes, started_at = record.list_zone_nodes(exchange.node), exchange.started_at - QUORUM_READ_LIMIT_S
    return 3 * sum(record.has_fault(node, OUTAGE_ACTIONS, started_at, exchange.ended_at) for node in nodes) >= len(
        nodes
    )


def check_revision(
    promise: str, revisions: list[Revision], actual: Revision | None, known_until: float, name: str, findings: Findings
) -> None:
    confirmed = [revision for revision in revisions if revision.confirmed_at < known_until]
    if confirmed:
        # A staging has the value of the revision before it.
        is_kept = actual is not None and (
            actual.version >= confirmed[-1].version or actual.value == confirmed[-1].value
        )
        findings.add_trial(promise, is_kept, f"{name}: expected version {confirmed[-1].version} or later")


def check_template_answer(
    record: Record, history: SiteHistory, exchange: Exchange, name: str, findings: Findings
) -> None:
    usage = exchange.usage
    edit = find_revision(history.edits, usage["template_version"])
    profile_version = usage.get("client_profile_version")
    profile = None if profile_version is None else find_revision(history.profiles, profile_version)
    expected = (
        edit and edit.started_at < exchange.ended_at and compute_reference(history, exchange, edit.value, profile)
    )
    actual = (exchange.text, usage["prompt_tokens"])
    promise = "profile_identical" if exchange.tools else "identical"
    findings.add_trial(promise, actual == expected, f"{name}: expected {expected}, actual {actual}")
    revocation_started_at, revoked_at = history.revocations.get(exchange.node, (NEVER, NEVER))
    if revoked_at < exchange.started_at:
        is_kept = all(revision.started_at < revoked_at for revision in (edit, profile) if revision)
        findings.add_trial("revoked_records", is_kept, name)
        findings.add_trial("revoked_state", usage["fetched_tokens"] == 0, name)
    if exchange.ended_at < revocation_started_at:
        known_until = get_known_until(record, exchange)
        check_revision("current_text", history.edits, edit, known_until, name, findings)
        if exchange.tools:
            check_revision("current_profile", history.profiles, profile, known_until, name, findings)


def check_name_response(
    record: Record, history: SiteHistory, exchange: Exchange, name: str, findings: Findings
) -> None:
    named_text = next(text for text in history.named_texts if text.name == exchange.model)
    is_unknown = UNKNOWN_NAME_ERROR in (exchange.error or "")
    if exchange.usage:
        expected = compute_reference(history, exchange, named_text.text, None)
        actual = (exchange.text, exchange.usage["prompt_tokens"])
        findings.add_trial("identical", actual == expected, f"{name}: expected {expected}, actual {actual}")
    if named_text.author not in record.list_zone_nodes(exchange.node):
        findings.add_trial("name_stays_in_zone", not exchange.usage, name)
    elif history.revocations.get(exchange.node, (NEVER,))[0] < exchange.ended_at:
        if history.revocations[exchange.node][1] + SPREAD_LIMIT_S < named_text.confirmed_at:
            findings.add_trial("revoked_records", not exchange.usage, name)
    elif exchange.ended_at < named_text.withdrawal_started_at:
        findings.add_trial("name_survives", not is_unknown, name)
    elif named_text.withdrawal_confirmed_at < exchange.started_at:
        is_kept = not exchange.usage or get_known_until(record, exchange) <= named_text.withdrawal_confirmed_at
        findings.add_trial("withdrawal_survives", is_kept, f"{name}: withdrawn at {named_text.withdrawal_confirmed_at}")


def check_responses(record: Record, history: SiteHistory, findings: Findings) -> None:
    for index, exchange in enumerate(record.exchanges):
        error = exchange.error or ""
        name = (
            f"exchange {index} ({exchange.kind}, node {exchange.node}, {exchange.started_at}): {error}{exchange.usage}"
        )
        if not exchange.usage and record.has_fault(
            exchange.node, STOPPING_ACTIONS, exchange.started_at, exchange.ended_at
        ):
            continue
        findings.add_trial("framing", not exchange.framing_error, f"{name}: {exchange.framing_error}")
        is_revoked = history.revocations.get(exchange.node, (NEVER,))[0] < exchange.ended_at
        # A wiped node can send a revoked one an edit's entry, but never its text.
        if UNCHECKED_NAME_ERROR in error or (is_revoked and MISSING_TEXT_ERROR in error):
            findings.add_trial("refusal_has_cause", is_revoked or may_lack_quorum(record, exchange), name)
            continue
        is_answered = bool(exchange.usage) or (exchange.kind == "name" and UNKNOWN_NAME_ERROR in error)
        findings.add_trial("answered", is_answered, name, exchange.ended_at - exchange.started_at)
        if exchange.kind == "name":
            check_name_response(record, history, exchange, name, findings)
        elif exchange.usage:
            check_template_answer(record, history, exchange, name, findings)


def check_history(record: Record, history: SiteHistory) -> Findings:
    findings = Findings()
    check_responses(record, history, findings)
    for revisions in (history.edits, history.profiles):
        for earlier, later in zip(revisions, revisions[1:], strict=False):
            findings.add_trial("command_sees_changes", earlier.version < later.version, f"{earlier}, {later}")
    cable_cuts = [fault for fault in record.link_faults if fault.nodes == list(record.list_zone_nodes(0))]
    for fault in (fault for fault in cable_cuts if fault.action in PARTITION_ACTIONS):
        for revision in (*history.edits, *history.profiles):
            if fault.started_at < revision.started_at < fault.ended_at:
                findings.add_trial("every_zone_confirms", fault.ended_at < revision.confirmed_at, str(revision.version))
    return findings


def excuse_withdrawn_blocks(history: SiteHistory, node: int, trace: Trace) -> Trace:
    """Return trace with the removals of a withdrawn name's blocks on its author as removals that need no cause.

    A name has one full block and a partial one, which tells them from the longer published text's.
    """
    ids = [event["id"] for event in trace if event["event"] == "block_saved" and event["id"]["scope"] == "shared"]
    name_keys = {block["key"] for block in ids if block["index"] < NAME_BLOCK_COUNT}
    for block in ids:
        if block["index"] == 1 and block["token_count"] == BLOCK_TOKEN_COUNT:
            name_keys -= {block["key"], block["parent"]}
    events = [dict(event) for event in trace]
    for text in (text for text in history.named_texts if text.author == node):
        removals = [
            event
            for event in events
            if event["event"] == "block_removed" and event["key"] in name_keys
            if text.withdrawal_started_at < event["unix_time_s"] < text.withdrawal_confirmed_at + MAX_QUEUE_DURATION_S
        ]
        for event in removals[:NAME_BLOCK_COUNT]:
            event["event"] = "staged_block_removed"
    return events


def check_site(record: Record, history: SiteHistory) -> Findings:
    findings = check_history(record, history)
    traces = [read_trace(directory) for directory in record.node_directories]
    check_traces(record, traces, findings)
    for node, trace in enumerate(traces):
        check_removals(record, node, excuse_withdrawn_blocks(history, node, trace), findings)
    for check in (check_packets, check_socket_calls, check_changes, check_files):
        check(record, findings)
    for pair in {(source, destination) for source, destination, _ in read_packets(record.capture_path.read_bytes())}:
        nodes = [record.node_ips.index(ip) for ip in pair if ip in record.node_ips]
        are_gateways = all(node in record.list_zone_nodes(node)[:GATEWAY_COUNT] for node in nodes)
        findings.add_trial(
            "only_gateways_cross", are_gateways or nodes[-1] in record.list_zone_nodes(nodes[0]), str(pair)
        )
    return findings


def list_undetected_violations(record: Record, history: SiteHistory) -> list[str]:
    """Falsify a copy of the history for each check of responses, and return the checks that still pass."""

    def falsify_values(revisions: list[Revision]) -> None:
        for revision in revisions:
            revision.value += "x"

    def confirm_at_start(revisions: list[Revision]) -> None:
        revisions.append(Revision("injected", 0, 1))

    def withdraw_names(history: SiteHistory) -> None:
        for named_text in history.named_texts:
            named_text.withdrawal_started_at = named_text.withdrawal_confirmed_at = 1

    def keep_names(history: SiteHistory) -> None:
        for named_text in history.named_texts:
            named_text.withdrawal_started_at = NEVER

    def move_names(history: SiteHistory) -> None:
        for named_text in history.named_texts:
            named_text.author += len(record.node_ids)

    injections: dict[str, Callable[[SiteHistory], None]] = {
        "identical": lambda history: falsify_values(history.edits),
        "profile_identical": lambda history: falsify_values(history.profiles),
        "current_text": lambda history: confirm_at_start(history.edits),
        "current_profile": lambda history: confirm_at_start(history.profiles),
        "revoked_records": lambda history: history.revocations.update({0: (0, 0)}),
        "name_survives": keep_names,
        "withdrawal_survives": withdraw_names,
        "name_stays_in_zone": move_names,
    }
    undetected = []
    for promise, inject_violation in injections.items():
        inject_violation(falsified_history := copy.deepcopy(history))
        if promise not in check_history(record, falsified_history).violations:
            undetected.append(promise)
    return undetected
