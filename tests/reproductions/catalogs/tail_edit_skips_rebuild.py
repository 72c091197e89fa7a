"""After an edit of a template's last word, no box rebuilds a marked extension whose two rendezvous boxes are off.

With --control, the edit changes the first word.
"""

import os
import random
import time

import blake3
from catalog_harness import BLOCK_TOKENS, log_message, require, require_within, run_scenario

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
IDLE_TIME_S = 90
# The question, the chat template's markers and one slice.
MAX_COMPUTED_TOKENS = 64


def create_words(seed, word_count):
    return " ".join(random.Random(seed).choices(WORDS, k=word_count))


def find_anchor_key(box):
    """Return the key of the marked text's first own block, which is its second full one."""
    ids = (event["id"] for event in box.read_trace().events if event["event"] == "block_saved")
    return next((id["key"] for id in ids if (id["index"], id["token_count"]) == (1, BLOCK_TOKENS)), None)


def check_rebuild(mesh, is_control):
    settings = {"model.path": os.environ["KVMESH_MODEL"], "model.thread_count": 1, "model.context_tokens": 1024}
    boxes = mesh.form_mesh(8, settings)
    house, suffix = create_words(1, 280), f"\n{create_words(2, 400)}\n"
    mesh.publish_template("house", f"Now {house} today.")
    require(boxes[1].send_prompt(f"Now {house} today.{suffix}")["status"] == 200, "the first prompt failed")
    require_within(lambda: find_anchor_key(boxes[1]), 10, "the marked text is saved")
    key = find_anchor_key(boxes[1])
    require_within(lambda: all(key in box.read_trace().servable_times for box in boxes), 120, "all boxes have a copy")
    seed = blake3.blake3(bytes.fromhex(key)[:8]).digest()
    for box in sorted(boxes, key=lambda box: blake3.blake3(bytes.fromhex(box.id), key=seed).digest())[:2]:
        box.stop_process()
    office, *_, user = mesh.list_running_boxes()
    edited_text = f"Later {house} today." if is_control else f"Now {house} later."
    mesh.publish_template("house", edited_text, box=office)
    time.sleep(IDLE_TIME_S)
    events = office.read_trace().events
    last_keys = [event["last_key"][:8] for event in events if event["event"] == "published_text_loaded"]
    log_message(f"the last block of each version of the template: {last_keys}")
    result = user.send_prompt(edited_text + suffix)
    require(result["status"] == 200, f"the last prompt failed: {result}")
    return result["computed_tokens"] > MAX_COMPUTED_TOKENS, (
        f"after {IDLE_TIME_S} idle seconds, a prompt with the extension computed {result['computed_tokens']} tokens"
    )


run_scenario(check_rebuild)
