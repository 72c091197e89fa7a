"""Long marked texts are never signed if their first three verifiers have a shorter context. No fault.

Two boxes have a context of 8,192 tokens, and five one of 4,096, as boxes with 512 MB have by default.
With --control, all have 8,192.
"""

import os
import random
import time

from catalog_harness import log_message, require, run_scenario, wait_until

TEXT_COUNT = 5
WORDS = [
    "the",
    "house",
    "door",
    "rent",
    "water",
    "light",
    "garden",
    "key",
    "floor",
    "bin",
    "quiet",
    "night",
    "guest",
    "lift",
    "bike",
    "roof",
]
# The brief's 30 s, and the three minutes of known issue P269.
TIMEOUT_S = 240


def check_catalogs(mesh, is_control):
    settings = {"model.path": os.environ["KVMESH_MODEL"], "model.thread_count": 2, "cache.budget_bytes": 250_000_000}
    user, _ = mesh.create_boxes(2, settings | {"model.context_tokens": 8192})
    mesh.create_boxes(5, settings | {"model.context_tokens": 8192 if is_control else 4096})
    mesh.join_boxes(mesh.boxes)
    fingerprints = {box.send_request("/status")[1]["report"]["fingerprint"] for box in mesh.boxes}
    log_message(f"distinct fingerprints: {len(fingerprints)}")
    key_sets = []
    for _ in range(TEXT_COUNT):
        earlier_keys = set(user.read_trace().saved_keys)
        result = user.send_prompt(" ".join(random.choices(WORDS, k=4150)) + "\n", timeout_s=200)
        require(result["status"] == 200 and result["computed_tokens"] > 4096, f"unexpected response: {result}")
        time.sleep(2)
        key_sets.append(user.read_trace().saved_keys - earlier_keys)
        require(len(key_sets[-1]) >= 16, f"only {len(key_sets[-1])} shared blocks were saved")

    def count_unlisted_texts():
        return sum(user.count_listing_neighbors(keys) == 0 for keys in key_sets)

    start_time = time.monotonic()
    wait_until(lambda: count_unlisted_texts() == 0, TIMEOUT_S, 1)
    require(all(keys <= user.read_trace().saved_keys for keys in key_sets), "a block was evicted")
    return count_unlisted_texts() > 0, (
        f"{time.monotonic() - start_time:.0f} s after the last answer, the saved blocks of {count_unlisted_texts()} of "
        f"{TEXT_COUNT} marked texts are in no neighbor's catalog"
    )


run_scenario(check_catalogs)
