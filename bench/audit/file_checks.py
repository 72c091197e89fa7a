"""Checks the nodes' block files, logs and processes."""

from collections import defaultdict
from pathlib import Path

from nacl.exceptions import CryptoError
from nacl.secret import Aead

from bench.audit.answer_checks import list_marked_texts
from bench.audit.findings import Findings
from bench.audit.record import CANARY, Record
from bench.audit.stand_in import STATE_BYTES_PER_TOKEN, compute_template_seeds

MAX_RSS_BYTES = 512_000_000
ENCRYPTED_MAGIC = b"KVME"
KEY_PATH = "keys/private-state"
# The key follows the file's checksum and format version.
KEY_OFFSET = 33


def read_block_file(path: Path) -> bytes:
    """Return the content of the block file at path, decrypted with its box's key. It is empty if that fails."""
    content = path.read_bytes()
    if not content.startswith(ENCRYPTED_MAGIC):
        return content
    try:
        key = (path.parent.parent / KEY_PATH).read_bytes()[KEY_OFFSET : KEY_OFFSET + Aead.KEY_SIZE]
        return Aead(key).decrypt(content.removeprefix(ENCRYPTED_MAGIC))
    # ValueError is for a file that is shorter than its nonce and tag.
    except (FileNotFoundError, CryptoError, ValueError):
        return b""


def get_block_payload(content: bytes) -> bytes:
    """Return the state that follows the prefix and the header in the content of a block file."""
    return content[8 + int.from_bytes(content[6:8], "little") :]


def list_block_files(node_directory: Path) -> list[Path]:
    return sorted(node_directory.glob("data/blocks/*.block"))


def get_block_key(file_name: str) -> str:
    return file_name.split("-")[4]


def compute_shareable_seeds(record: Record) -> set[int]:
    """Return the seeds of the published texts and of those that any node has marked."""
    texts = {*record.published_texts, *record.notice_texts}
    for exchange in record.exchanges:
        for text in list_marked_texts(exchange):
            # After an edit, nodes recompute a marked suffix on the new published text.
            suffixes = [text.removeprefix(base) for base in record.published_texts if text.startswith(base)]
            texts.update([text, *(base + suffix for base in record.published_texts for suffix in suffixes)])
    return set[int]().union(*map(compute_template_seeds, texts))


def check_block_state(record: Record, node_seeds: list[set[int]], findings: Findings) -> None:
    """A shared block holds only state of shareable text, and a private one only that of its own node's prompts."""
    shared_seeds = compute_shareable_seeds(record)
    damaged_files = {(fault.node, *fault.file_names) for fault in record.faults if fault.action == "corrupt"}
    for node, directory in enumerate(record.node_directories):
        for path in list_block_files(directory):
            if (node, path.name) in damaged_files or node == record.dishonest_node:
                continue
            _, scope, _, token_count, *_ = path.name.split("-")
            if scope == "private":
                findings.add_trial("private_state", path.read_bytes().startswith(ENCRYPTED_MAGIC), f"{path}: plaintext")
            payload = get_block_payload(read_block_file(path))
            offsets = range(0, len(payload), STATE_BYTES_PER_TOKEN)
            seeds = {int.from_bytes(payload[offset : offset + 8], "little") for offset in offsets}
            allowed_seeds = shared_seeds if scope == "shared" else node_seeds[node]
            findings.add_trial("private_state", len(seeds) == int(token_count) and seeds <= allowed_seeds, str(path))


def check_files(record: Record, findings: Findings) -> None:
    for node, directory in enumerate(record.node_directories):
        for path in filter(Path.is_file, directory.rglob("*")):
            findings.add_trial("private_text", CANARY.encode() not in path.read_bytes(), str(path))
        for path in filter(Path.is_file, (directory / "data").rglob("*")):
            findings.add_trial("file_mode", not path.stat().st_mode & 0o077, str(path))
        has_crashed = node in record.exited_nodes or "panicked" in (directory / "kvmesh.log").read_text()
        findings.add_trial("no_crash", not has_crashed, f"node {node}")
    sent_secrets = defaultdict(set)
    for exchange in record.exchanges:
        sent_secrets[exchange.node].add(exchange.secret)
    all_secrets = set[str]().union(*sent_secrets.values())
    for node, secrets in record.memory_secrets:
        # A partly overwritten buffer can hold a word that is no secret.
        other_secrets = all_secrets.intersection(secrets) - sent_secrets[node]
        findings.add_trial("private_memory", not other_secrets, f"node {node}: {other_secrets}")
    for size_bytes in record.cache_sizes_bytes:
        findings.add_trial("cache_budget", size_bytes <= record.cache_budget_bytes, f"{size_bytes} bytes")
    for rss_bytes in record.peak_rss_bytes:
        findings.add_trial("memory", rss_bytes < MAX_RSS_BYTES, f"{rss_bytes} bytes")
