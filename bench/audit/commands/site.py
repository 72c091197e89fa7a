"""Changes templates, client profiles, names and members of several zones under load and faults, on real processes.

Exits with 1 if a promise was violated, and with 2 if the checker missed an injected violation.
"""

import argparse
import json
import random
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import asdict
from pathlib import Path

from bench.audit.commands.promises import print_totals
from bench.audit.mesh import Mesh
from bench.audit.site_checks import check_site, list_undetected_violations
from bench.audit.site_load import SiteLoad
from bench.harness.lab_mesh import BINARY_DIRECTORY


def run_load_with_faults(options: argparse.Namespace, load: SiteLoad) -> None:
    injector, indices = load.injector, range(len(load.nodes))
    load.edit_template()
    load.publish_profile()
    load.observe_text("changes_converge")
    rngs = [random.Random(f"{options.seed} faults {number}") for number in range(3)]
    started_at = time.time()
    deadline, link_fault_gap_s = started_at + options.duration_s, options.duration_s / 4
    with ThreadPoolExecutor(len(indices) + 5) as pool:
        tasks = [pool.submit(load.run_client, index, deadline) for index in indices]
        for rng in rngs[:2]:
            tasks.append(pool.submit(injector.run_node_faults, rng, rng.sample(indices, len(indices)), 1.0, deadline))
        tasks.append(pool.submit(injector.run_link_faults, rngs[2], link_fault_gap_s, deadline))
        tasks.append(pool.submit(load.run_cable_cuts, link_fault_gap_s, deadline))
        tasks.append(pool.submit(load.run_residents, deadline))
        load.run_operator(started_at, deadline)
        for task in tasks:
            task.result()
        # After a start, every confirmed name and withdrawal must be in effect at once.
        injector.kill_mesh([])
        list(pool.map(load.request_all_names, load.operator.members))
    load.observe_text("changes_converge")
    for index in indices:
        injector.stop_node(index, "kill").ended_at = time.time()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output-directory", type=Path, required=True, help="must not exist; receives record.json")
    parser.add_argument("--binary-directory", type=Path, default=BINARY_DIRECTORY)
    parser.add_argument("--power-loss", action="store_true", help="nodes also lose unsynced writes; needs root")
    parser.add_argument("--zones", type=int, choices=range(2, 6), metavar="2..5", default=2)
    parser.add_argument("--nodes", type=int, choices=range(6, 25), metavar="6..24", default=7, help="of each zone")
    parser.add_argument("--duration-s", type=float, default=240)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    options.model = None
    options.output_directory.mkdir(parents=True)
    with ExitStack() as exit_stack:
        load = SiteLoad(Mesh(options, exit_stack), options.seed)
        record, history = load.record, load.history
        try:
            run_load_with_faults(options, load)
        finally:
            content = json.dumps(asdict(record) | {"history": asdict(history)}, default=str)
            (options.output_directory / "record.json").write_text(content)
    findings = check_site(record, history)
    print_totals(record)
    findings.print_results()
    if findings.violations:
        return 1
    undetected = list_undetected_violations(record, history)
    print("injected violations that were not detected:", undetected)
    return 2 if undetected else 0
