"""The limits that `python3 -m bench workloads breakdown` prints."""

import pytest

from bench.workloads.records import Record
from bench.workloads.time_limits import compute_limits

PROFILE = {
    "prefill_tokens_per_s": 100,
    "state_bytes_per_token": 1000,
    "flash_read_bytes_per_s": 1e6,
    "import_s_per_token": 0.002,
}


def test_limit_restores_all_but_the_most_common_text_and_first_uses() -> None:
    records: list[Record] = [
        {"type": "scenario", "flash_mb": 48, "nodes": 3, "link_mbps": [2, 8], "loss": 0},
        {"type": "text", "id": "house", "tokens": 1000},
        {"type": "text", "id": "recipes", "tokens": 500},
        {"type": "publish", "at_s": -9, "node": 0, "name": "house", "instructions": ["house"]},
    ]
    for node, instructions in enumerate([["house"], ["house", "recipes"], ["house", "recipes"]]):
        prompt = {"at_s": 100 * node, "node": node, "instructions": instructions, "user_tokens": 10, "max_tokens": 1}
        records.append({"type": "prompt", **prompt})
    limits = compute_limits(records, PROFILE, zone_size=3).values()
    assert [limit.ideal_s for limit in limits] == pytest.approx([0.2, 5.2, 0.2])
    assert [limit.hardware_s for limit in limits] == pytest.approx([0.2, 5.2, 1.2])
