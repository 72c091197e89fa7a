"""Verifies the block files of a stopped box without the product's code."""

import json
from pathlib import Path
from typing import Any

from bench.audit.file_checks import get_block_key, get_block_payload, read_block_file
from bench.audit.stand_in import MASK, STATE_BYTES_PER_TOKEN


def has_intact_state(content: bytes, token_count: int) -> bool:
    """Derive the last word of each token's stand-in state from its first, which detects any lost page."""
    payload = get_block_payload(content)
    if not content.startswith(b"KVMB") or len(payload) != token_count * STATE_BYTES_PER_TOKEN:
        return False
    for offset in range(0, len(payload), STATE_BYTES_PER_TOKEN):
        state = payload[offset : offset + STATE_BYTES_PER_TOKEN]
        counter = (int.from_bytes(state[:8], "little") + (len(state) // 8 - 1) * 0x9E3779B97F4A7C15) & MASK
        product = counter * (counter ^ 0xE7037ED1A0B428DB)
        if (product >> 64 ^ product) & MASK != int.from_bytes(state[-8:], "little"):
            return False
    return True


def verify_saved_blocks(trace_path: Path, data_directory: Path) -> dict[str, Any]:
    """Compare the files of a stopped box with the blocks that its trace reports as saved and not removed."""
    token_counts = {}
    for line in trace_path.read_text().split("\n")[:-1]:
        if '"block_saved"' in line:
            block_id = json.loads(line)["id"]
            token_counts[block_id["key"]] = block_id["token_count"]
        elif '"block_removed"' in line:
            token_counts.pop(json.loads(line)["key"], None)
    paths = {get_block_key(path.name): path for path in data_directory.glob("blocks/*.block")}
    return {
        "saved_count": len(token_counts),
        "lost_keys": [
            key
            for key, token_count in token_counts.items()
            if key not in paths or not has_intact_state(read_block_file(paths[key]), token_count)
        ],
        # Evidence that the box stopped while it saved a block, records or its state.
        "temporary_file_count": len(list(data_directory.rglob("*.tmp"))),
    }
