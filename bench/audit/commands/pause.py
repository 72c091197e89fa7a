"""Pauses real processes for 20 s under load, and checks that each discards its stale packets and catches up in time.

Exits with 1 if a promise was violated.
"""

import argparse
import random
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from bench.audit.catalog_checks import CATALOG_LIMIT_S
from bench.audit.checker import check_record
from bench.audit.faults import FaultInjector
from bench.audit.load import Load
from bench.audit.mesh import Mesh
from bench.audit.operator import Operator
from bench.audit.record import Fault
from bench.audit.relay import read_packets
from bench.harness.lab_mesh import BINARY_DIRECTORY

PAUSE_S = 20.0
IDENTIFY_REQUEST, IDENTIFY_RESPONSE = b"\x16", b"\x17"
NONCE_BYTES, PADDING_BYTES = 8, 32
# Node 0 is never paused, so the responses to its address reach the relay's capture.
SOURCE_NODE = 0


def send_identify_request(mesh: Mesh, index: int) -> bytes:
    """Send a cleartext request directly to the socket of node index. Return its nonce, which a response repeats."""
    nonce = random.randbytes(NONCE_BYTES)
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
        sender.bind((mesh.record.node_ips[SOURCE_NODE], 0))
        address = (mesh.record.node_ips[index], mesh.relay.node_port)
        sender.sendto(IDENTIFY_REQUEST + nonce + bytes(PADDING_BYTES), address)
    return nonce


def pause_node(mesh: Mesh, operator: Operator, index: int) -> tuple[bytes, bytes]:
    """Edit the template during the pause. Return the nonces of a request within the pause, and of one after it."""
    process, fault = mesh.nodes[index].process, Fault(index, "pause", time.time())
    process.send_signal(signal.SIGSTOP)
    try:
        time.sleep(0.5)
        stale_nonce = send_identify_request(mesh, index)
        operator.members.remove(index)
        operator.edit_template(uses_two_computers=False)
        operator.members.append(index)
        time.sleep(max(fault.started_at + PAUSE_S - time.time(), 0))
    finally:
        process.send_signal(signal.SIGCONT)
    fault.ended_at = time.time()
    mesh.record.faults.append(fault)
    operator.observe_state("changes_after_pause")
    time.sleep(1)
    return stale_nonce, send_identify_request(mesh, index)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output-directory", type=Path, required=True, help="must not exist")
    parser.add_argument("--binary-directory", type=Path, default=BINARY_DIRECTORY)
    parser.add_argument("--pause-count", type=int, default=4)
    parser.add_argument("--seed", type=int, default=1)
    parser.set_defaults(nodes=12, model=None, old_binary=None)
    options = parser.parse_args()
    options.output_directory.mkdir(parents=True)
    with ExitStack() as exit_stack:
        mesh = Mesh(options, exit_stack)
        load, injector = Load(mesh, options.seed), FaultInjector(mesh)
        operator = Operator(mesh, injector, random.Random(options.seed))
        operator.publish_first_text()
        deadline = time.time() + (PAUSE_S + 3) * options.pause_count
        with ThreadPoolExecutor(options.nodes) as pool:
            tasks = [pool.submit(load.run_client, index, deadline) for index in range(options.nodes)]
            indices = [1 + count % (options.nodes - 1) for count in range(options.pause_count)]
            nonces = [pause_node(mesh, operator, index) for index in indices]
            for task in tasks:
                task.result()
        time.sleep(CATALOG_LIMIT_S + 2)
        mesh.record.ended_at = time.time()
        for index in range(options.nodes):
            injector.stop_node(index, "kill").ended_at = time.time()
    findings = check_record(mesh.record)
    payloads = (payload for _, _, payload in read_packets(mesh.record.capture_path.read_bytes()))
    answered_nonces = {payload[1 : 1 + NONCE_BYTES] for payload in payloads if payload[:1] == IDENTIFY_RESPONSE}
    for index, (stale_nonce, fresh_nonce) in zip(indices, nonces, strict=True):
        findings.add_trial("stale_packet_discarded", stale_nonce not in answered_nonces, f"node {index} responded")
        findings.add_trial("fresh_packet_answered", fresh_nonce in answered_nonces, f"node {index} did not respond")
    findings.print_results()
    return 1 if findings.violations else 0
