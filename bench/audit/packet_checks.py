"""Checks the packets that the relay captured, and the socket calls of the nodes that ran under strace."""

import re

from bench.audit.file_checks import list_block_files, read_block_file
from bench.audit.findings import Findings
from bench.audit.record import CANARY, Record
from bench.audit.relay import read_packets

CALLS_FILE_NAME = "socket-calls.txt"
MAX_PAYLOAD_BYTES = 1472
# From private, marked and published texts. Each is too long to occur in ciphertext by chance.
CLEARTEXT_WORDS = (CANARY.encode(), b"bicycle ", b"Notice number")
SAMPLE_BYTES = 16
SAMPLED_FILE_COUNT = 40


def check_packets(record: Record, findings: Findings) -> None:
    capture = record.capture_path.read_bytes()
    for source_ip, destination_ip, payload in read_packets(capture):
        name = f"{len(payload)} bytes from {source_ip} to {destination_ip}"
        findings.add_trial("unicast", destination_ip in record.node_ips, name)
        findings.add_trial("packet_size", len(payload) <= MAX_PAYLOAD_BYTES, name)
        findings.add_trial("encrypted_text", not any(word in payload for word in CLEARTEXT_WORDS), name)
    # The end of a block is what a peer fetches first.
    paths = [path for directory in record.node_directories for path in list_block_files(directory)]
    for path in paths[:: max(1, len(paths) // SAMPLED_FILE_COUNT)]:
        sample = read_block_file(path)[-SAMPLE_BYTES:]
        if len(sample) == SAMPLE_BYTES and len(set(sample)) > SAMPLE_BYTES // 2:
            findings.add_trial("encrypted_state", sample not in capture, str(path))


def check_socket_calls(record: Record, findings: Findings) -> None:
    """A node addresses only members, and never enables broadcast or multicast. The relay could miss such packets."""
    for directory in record.node_directories:
        path = directory / CALLS_FILE_NAME
        for line in path.read_text().splitlines() if path.exists() else []:
            addresses = re.findall(r'inet_(?:addr|pton)\([^"]*"([^"]*)"', line)
            is_forbidden = re.search("BROADCAST|MULTICAST|MEMBERSHIP|GROUP", line)
            findings.add_trial("socket_calls", set(addresses) <= set(record.node_ips) and not is_forbidden, line)
