"""Checks the promises against the records of a run."""

from bench.audit.findings import Findings
from bench.audit.record import CANARY
from bench.audit.stand_in import run_stand_in
from bench.machines.records import Run

# A host and its boxes do not stop at the same instant.
STOP_TOLERANCE_S = 1
FORBIDDEN_LOG_TEXTS = (CANARY, "panicked", "unreadable block")


def check_prompts(run: Run, answer_timeout_s: float, findings: Findings) -> None:
    for host in run.hosts:
        results = {record["index"]: record for record in host.select_records("answer") + host.select_records("failure")}
        for index, prompt in run.workload.prompts.items():
            if prompt["node"] not in host.boxes or not host.start_s <= prompt["at_s"] <= host.end_s:
                continue
            result = results.get(index, {"type": "missing", "at_s": host.end_s})
            name, is_answered = f"{host.name}: prompt {index}: {result}", result["type"] == "answer"
            is_in_time = host.get_running_time_s(prompt["at_s"], result["at_s"]) <= answer_timeout_s
            is_cut_off = host.is_interrupted and result["at_s"] >= host.end_s - STOP_TOLERANCE_S
            if is_answered or not (is_cut_off and is_in_time):
                findings.add_trial("answered", is_answered and is_in_time, name)
            if is_answered:
                expected_text, _ = run_stand_in(run.workload.build_messages(index), prompt["max_tokens"])
                findings.add_trial("identical", result["text"] == expected_text, f"{name}, expected {expected_text}")


def check_boxes(run: Run, findings: Findings) -> None:
    for record in run.select_records("blocks"):
        findings.trial_counts["saved_blocks"] += record["saved_count"] - len(record["lost_keys"])
        for key in record["lost_keys"]:
            findings.add_trial("saved_blocks", False, f"box {record['box']} at {record['at_s']} s: lost {key}")
    for host in run.hosts:
        exits = [record for record in host.select_records("exit") if record["at_s"] < host.end_s - STOP_TOLERANCE_S]
        findings.add_trial("no_crash", not exits, f"{host.name}: {exits}")
        failed_audits = [record for record in host.select_records("sample") if record["failed_audits_total"]]
        findings.add_trial("served_state", not failed_audits, f"{host.name}: {failed_audits[-1:]}")
    for name, text in run.logs.items():
        matches = [pattern for pattern in FORBIDDEN_LOG_TEXTS if pattern in text]
        findings.add_trial("clean_log", not matches, f"{name} contains {matches}")


def check_final_states(run: Run, findings: Findings) -> None:
    finals = {record["box"]: record for record in run.select_records("final")}
    ids = {record["box"]: record["id"] for record in run.select_records("ready")}
    remaining_boxes = run.list_remaining_boxes() | set(range(run.workload.scenario["nodes"]))
    publications, revocations = (run.list_changes("confirmed", kind) for kind in ("publication", "revocation"))
    for box in sorted(remaining_boxes):
        if not (final := finals.get(box)):
            findings.add_trial("membership", False, f"box {box} has no final state")
            continue
        members = set(final["members"])
        other_zone_boxes = {other for host in run.hosts for other in host.boxes} - run.list_zone_boxes(box)
        missing_boxes = [other for other in remaining_boxes - other_zone_boxes if ids.get(other) not in members]
        findings.add_trial("membership", not missing_boxes, f"box {box} lacks the boxes {missing_boxes}")
        for change in publications:
            version = final["versions"].get(change["name"], 0)
            findings.add_trial("publications", version >= change["version"], f"box {box}: {version} after {change}")
        for change in revocations:
            findings.add_trial("revocations", change["id"] not in members, f"box {box} lists {change}")


def check_run(run: Run, answer_timeout_s: float) -> Findings:
    findings = Findings()
    check_prompts(run, answer_timeout_s, findings)
    check_boxes(run, findings)
    check_final_states(run, findings)
    return findings
