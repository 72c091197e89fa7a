#!/usr/bin/env python3
"""Runs one fixed fault scenario on six real processes, for promises that random faults rarely exercise.

Exits with 1 if a promise was violated, and with 2 if a check missed its planted violation.
"""

import argparse
import json
import sys
from contextlib import ExitStack
from dataclasses import asdict
from pathlib import Path

from audit import state_scenarios, template_scenarios
from audit.answer_checks import check_exchanges
from audit.checker import check_changes
from audit.mesh import Mesh
from audit.reference import compute_real_references
from audit.scenario import Scenario
from harness.lab_mesh import BINARY_DIRECTORY

SCENARIOS = {
    "merge": template_scenarios.run_merge_scenario,
    "catch-up": template_scenarios.run_catch_up_scenario,
    "naming": template_scenarios.run_naming_scenario,
    "verifiers": state_scenarios.run_verifier_scenario,
    "forgery": state_scenarios.run_forgery_scenario,
    "unshare": state_scenarios.run_unshare_scenario,
    "encryption": state_scenarios.run_encryption_scenario,
    "preemption": state_scenarios.run_preemption_scenario,
}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--output-directory", type=Path, required=True, help="must not exist; receives record.json")
    parser.add_argument("--binary-directory", type=Path, default=BINARY_DIRECTORY)
    parser.add_argument("--model", type=Path, help="a GGUF file, only for preemption (default: the stand-in engine)")
    parser.add_argument("--seed", type=int, default=1)
    parser.set_defaults(nodes=6, old_binary=None)
    options = parser.parse_args()
    if options.model and options.scenario != "preemption":
        parser.error(f"--model is not supported by the scenario {options.scenario}")
    options.output_directory.mkdir(parents=True)
    with ExitStack() as exit_stack:
        scenario = Scenario(Mesh(options, exit_stack), options.seed)
        SCENARIOS[options.scenario](scenario)
    record, findings, planted_findings = scenario.record, scenario.findings, scenario.planted_findings
    if options.model:
        compute_real_references(options, record)
    (options.output_directory / "record.json").write_text(json.dumps(asdict(record), default=str))
    planted_promises = set(findings.trial_counts)
    check_exchanges(record, findings)
    check_changes(record, findings)
    fetch_count = sum(exchange.usage.get("fetched_tokens", 0) > 0 for exchange in record.exchanges)
    print(f"{len(record.exchanges)} requests, {fetch_count} answers with fetched state")
    findings.print_results()
    if findings.violations:
        return 1
    if record.exchanges:
        record.exchanges[-1].text += "planted"
        planted_promises.add("identical")
        check_exchanges(record, planted_findings)
    undetected = sorted(planted_promises - set(planted_findings.violations))
    print("planted violations that were not detected:", undetected)
    return 2 if undetected else 0


if __name__ == "__main__":
    sys.exit(main())
