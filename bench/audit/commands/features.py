"""Runs one fixed fault scenario on real processes, for promises that random faults rarely exercise.

Exits with 1 if a promise was violated, and with 2 if a check missed its injected violation.
"""

import argparse
import json
from contextlib import ExitStack
from dataclasses import asdict
from pathlib import Path

from bench.audit import (
    batch_scenarios,
    profile_scenarios,
    reuse_scenarios,
    signer_scenarios,
    state_scenarios,
    template_scenarios,
)
from bench.audit.answer_checks import check_exchanges
from bench.audit.catalog_checks import check_summaries
from bench.audit.checker import check_changes
from bench.audit.mesh import Mesh
from bench.audit.reference import compute_real_references
from bench.audit.scenario import Scenario
from bench.audit.trace_checks import check_traces, read_trace
from bench.harness.lab_mesh import BINARY_DIRECTORY

SCENARIOS = {
    "merge": template_scenarios.run_merge_scenario,
    "catch-up": template_scenarios.run_catch_up_scenario,
    "naming": template_scenarios.run_naming_scenario,
    "verifiers": state_scenarios.run_verifier_scenario,
    "forgery": state_scenarios.run_forgery_scenario,
    "unshare": state_scenarios.run_unshare_scenario,
    "encryption": state_scenarios.run_encryption_scenario,
    "preemption": state_scenarios.run_preemption_scenario,
    "upgrade": signer_scenarios.run_upgrade_scenario,
    "open-invitation": signer_scenarios.run_open_invitation_scenario,
    "collusion": signer_scenarios.run_collusion_scenario,
    "pasted": reuse_scenarios.run_pasted_text_scenario,
    "profiles": profile_scenarios.run_profile_scenario,
    "copies": reuse_scenarios.run_copy_scenario,
    "staged-copies": reuse_scenarios.run_staged_copy_scenario,
    "differences": batch_scenarios.run_difference_scenario,
    "bulk-publication": batch_scenarios.run_bulk_publication_scenario,
}
# The others have 6 nodes. A copy stays in memory longer in a larger mesh.
NODE_COUNTS = {"copies": 14, "staged-copies": 64}
NODE_COUNTS |= dict.fromkeys(["differences", "bulk-publication"], batch_scenarios.BATCHING_NODE_COUNT)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--output-directory", type=Path, required=True, help="must not exist; receives record.json")
    parser.add_argument("--binary-directory", type=Path, default=BINARY_DIRECTORY)
    parser.add_argument(
        "--model", type=Path, help="a GGUF file, only for preemption and copies (default: the stand-in engine)"
    )
    parser.add_argument("--old-binary", type=Path, nargs=2, default=[], help="0.4.0 and 0.5.0, only for upgrade")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    if options.model and options.scenario not in ("preemption", "copies"):
        parser.error(f"--model is not supported by the scenario {options.scenario}")
    if bool(options.old_binary) != (options.scenario == "upgrade"):
        parser.error("--old-binary is required by the scenario upgrade, and supported by no other")
    options.nodes = NODE_COUNTS.get(options.scenario, 6)
    options.output_directory.mkdir(parents=True)
    with ExitStack() as exit_stack:
        open_count = options.nodes - 1 if options.scenario == "open-invitation" else 0
        scenario = Scenario(Mesh(options, exit_stack, options.old_binary[:1], open_count), options.seed)
        scenario.old_binaries = options.old_binary
        SCENARIOS[options.scenario](scenario)
    record, findings, injected_findings = scenario.record, scenario.findings, scenario.injected_findings
    if options.model:
        compute_real_references(options, record)
    (options.output_directory / "record.json").write_text(json.dumps(asdict(record), default=str))
    injected_promises = set(findings.trial_counts)
    check_exchanges(record, findings)
    check_changes(record, findings)
    if options.scenario == "copies":
        traces = [read_trace(directory) for directory in record.node_directories]
        check_traces(record, traces, findings)
        check_summaries(record, traces, findings)
    fetch_count = sum(exchange.usage.get("fetched_tokens", 0) > 0 for exchange in record.exchanges)
    print(f"{len(record.exchanges)} requests, {fetch_count} answers with fetched state")
    findings.print_results()
    if findings.violations:
        return 1
    if answered_exchanges := [exchange for exchange in record.exchanges if exchange.usage]:
        answered_exchanges[-1].text += "injected"
        injected_promises.add("identical")
        check_exchanges(record, injected_findings)
    undetected = sorted(injected_promises - set(injected_findings.violations))
    print("injected violations that were not detected:", undetected)
    return 2 if undetected else 0
