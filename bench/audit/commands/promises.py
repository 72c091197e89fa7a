"""Sends varied concurrent load to real processes during faults, and checks the promises that a client or a disk shows.

Exits with 1 if a promise was violated, and with 2 if the checker missed an injected violation.
"""

import argparse
import json
import random
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import asdict
from pathlib import Path

from bench.audit.catalog_checks import CATALOG_LIMIT_S
from bench.audit.checker import check_record
from bench.audit.faults import FaultInjector
from bench.audit.injected_violations import list_undetected_violations
from bench.audit.load import Load
from bench.audit.mesh import Mesh
from bench.audit.operator import Operator
from bench.audit.record import DEFAULT_NEIGHBOR_COUNT, Record
from bench.audit.reference import compute_real_references
from bench.harness.lab_mesh import BINARY_DIRECTORY


def run_load_with_faults(options: argparse.Namespace, mesh: Mesh) -> None:
    def create_rng(purpose: str) -> random.Random:
        return random.Random(f"{options.seed} {purpose}")

    load, injector = Load(mesh, options.seed), FaultInjector(mesh)
    operator = Operator(mesh, injector, create_rng("operator"))
    operator.publish_first_text()
    victims = create_rng("victims").sample(range(options.nodes), options.nodes)
    started_at, client_count = time.time(), options.clients or options.nodes
    deadline = started_at + options.duration_s
    with ThreadPoolExecutor(client_count + 4) as pool:
        tasks = [pool.submit(load.run_client, index, deadline) for index in range(client_count)]
        for rng in map(create_rng, ("faults 0", "faults 1")):
            tasks.append(pool.submit(injector.run_node_faults, rng, victims, 6.0 if options.model else 0.5, deadline))
        if options.dishonest:
            # The last node gets revoked.
            mesh.record.dishonest_node = index = next(index for index in victims[::-1] if index != options.nodes - 1)
            tasks.append(pool.submit(injector.run_forgeries, create_rng("forgeries"), index, deadline))
        link_fault_gap_s = min(15.0, options.duration_s / 5)
        tasks.append(pool.submit(injector.run_link_faults, create_rng("links"), link_fault_gap_s, deadline))
        operator.run_changes(started_at, deadline)
        for task in tasks:
            task.result()
    operator.observe_state("changes_converge")
    time.sleep(options.settle_s)
    mesh.record.ended_at = time.time()
    for index in range(options.nodes):
        injector.stop_node(index, "kill").ended_at = time.time()


def record_run(options: argparse.Namespace) -> Record:
    with ExitStack() as exit_stack:
        mesh = Mesh(options, exit_stack, [*options.old_binary, options.binary_directory / "kvmesh"])
        run_load_with_faults(options, mesh)
    if options.model:
        compute_real_references(options, mesh.record)
    return mesh.record


def print_totals(record: Record) -> None:
    answers = [exchange for exchange in record.exchanges if exchange.usage]
    disconnect_count = sum(exchange.is_disconnected for exchange in record.exchanges)
    print(f"{len(record.exchanges)} requests, {disconnect_count} disconnects,", end=" ")
    print(f"{sum(answer.usage['fetched_tokens'] > 0 for answer in answers)} answers with fetched state")
    print("answers:", dict(Counter(answer.api + " stream" * answer.is_streamed for answer in answers)))
    print("faults:", dict(Counter(fault.action for fault in record.faults)))
    print("link faults:", dict(Counter(fault.action for fault in record.link_faults)))
    commands = (
        change.arguments[change.arguments[0] == "template"] + " failed" * bool(change.error)
        for change in record.changes
    )
    print("operator commands:", dict(Counter(commands)))
    print(f"secrets found in the nodes' memory: {sum(len(secrets) for _, secrets in record.memory_secrets)}")
    print(f"peak RSS: {max(record.peak_rss_bytes) / 1e6:.0f} MB")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output-directory", type=Path, required=True, help="must not exist; receives record.json")
    parser.add_argument("--binary-directory", type=Path, default=BINARY_DIRECTORY)
    parser.add_argument(
        "--old-binary",
        type=Path,
        nargs="+",
        default=[],
        help="up to two earlier releases, oldest first, which some nodes run at first",
    )
    parser.add_argument("--model", type=Path, help="a GGUF file (default: the stand-in engine)")
    parser.add_argument("--dishonest", action="store_true", help="one member signs and serves wrong state")
    parser.add_argument("--power-loss", action="store_true", help="nodes also lose unsynced writes; needs root")
    parser.add_argument("--nodes", type=int, choices=range(5, 251), metavar="5..250", default=12)
    parser.add_argument("--neighbor-count", type=int, default=DEFAULT_NEIGHBOR_COUNT, help="of each node")
    parser.add_argument("--clients", type=int, help="concurrent conversations (default: one per node)")
    parser.add_argument("--duration-s", type=float, default=120)
    parser.add_argument("--settle-s", type=float, default=CATALOG_LIMIT_S + 2, help="time without faults at the end")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    options.output_directory.mkdir(parents=True)
    record = record_run(options)
    (options.output_directory / "record.json").write_text(json.dumps(asdict(record), default=str))
    findings = check_record(record)
    print_totals(record)
    findings.print_results()
    if findings.violations:
        return 1
    if options.dishonest:
        print(f"wrong answers of the dishonest node itself: {findings.forged_answer_count}")
        if not findings.forged_answer_count:
            return 2
    # Only after a pass, because this modifies the nodes' files.
    undetected = list_undetected_violations(record, findings)
    print("injected violations that were not detected:", undetected)
    return 2 if undetected else 0
