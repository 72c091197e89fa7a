"""A prompt tells a neighbor that lacks its template, and is no rendezvous box, which template it uses and when.

The mesh has 24 boxes with 5 neighbors each. A template has two rendezvous boxes, so at most two boxes without its
blocks may get its lookups. With --control, the prompts come only from boxes that have the blocks already.
"""

import time
from collections import defaultdict

from catalog_harness import create_text, log_message, map_parallel, require, require_within, run_scenario

RENDEZVOUS_BOX_COUNT = 2
MAX_CONTACT_COUNT = 3


def check_receivers(mesh, is_control):
    boxes = mesh.form_mesh(24, {"mesh.neighbor_count": 5, "lab.stand_in.prefill_tokens_per_s": 100})
    time.sleep(15)
    texts = [create_text(f"text{index}word", 700) for index in range(3)]
    for box, text in zip(boxes, texts):
        require(box.send_prompt(text)["status"] == 200, "the first prompt failed")
    is_signed = lambda box, text: box.read_trace().servable_times.keys() >= set(mesh.derive_keys(text))
    require_within(lambda: all(map(is_signed, boxes, texts)), 60, "the texts are signed")
    time.sleep(5)
    non_holder_counts, contacts = [], defaultdict(set)
    for origin, text in zip(boxes, texts):
        keys = set(mesh.derive_keys(text))
        users = [origin] if is_control else boxes[3::2]
        results = map_parallel(lambda box: box.send_prompt(text), users, 12)
        require(all(result["status"] == 200 for result in results), "a prompt failed")
        non_holders = set()
        for box in boxes:
            has_block = False
            for event in box.read_trace().events:
                if event["event"] in ("block_saved", "block_staged"):
                    has_block |= event["id"]["key"] in keys
                elif event["event"] == "lookup_received" and keys.intersection(event["keys"]):
                    contacts[event["requester"], event["lookup_id"]].add(box)
                    # A user may have blocks in memory, and the origin asks verifiers.
                    if not has_block and box not in users and event["requester"] != origin.id:
                        non_holders.add(box.label)
        log_message(f"these boxes got lookups without having a block: {sorted(non_holders)}")
        non_holder_counts.append(len(non_holders))
    contact_count = max(map(len, contacts.values()), default=0)
    is_violated = max(non_holder_counts) > RENDEZVOUS_BOX_COUNT or contact_count > MAX_CONTACT_COUNT
    summary = f"non-holders by text: {non_holder_counts}; {len(contacts)} lookups had up to {contact_count} contacts"
    return is_violated, summary


run_scenario(check_receivers)
