"""A box with a full cache must keep caching new prompts while a rollout is paused.

One box has an open connection when its turn in the building's first rollout comes. The operator pauses the rollout,
and the box restarts later. `--control` omits the restart.
"""

import socket
import time

from rollout_harness import InvalidRun, print_event, run_scenario, wait_until

BUDGET_BYTES, PROMPT_COUNT = 30_000_000, 10


def send_note(box, number):
    """Return the count of cached tokens."""
    text = " ".join(f"note{number}-{index}" for index in range(600))
    return box.send_chat(None, text, max_tokens=1)[1]["usage"]["prompt_tokens_details"]["cached_tokens"]


def check_cache_admission(building, is_control):
    building.default_settings = {
        "lab.stand_in.prefill_tokens_per_s": 0,
        "lab.stand_in.decode_time_s": 0,
        "lab.stand_in.is_compact": True,
        "cache.budget_bytes": BUDGET_BYTES,
    }
    boxes = building.start_mesh(3)
    box = boxes[2]
    for number in range(30):
        send_note(box, number)
        time.sleep(0.1)
    with socket.create_connection((box.ip, box.http_port)):
        building.roll_out_model("next")
        wait_until(lambda: "waiting for a gap" in box.log_path.read_text(), f"the turn of {box.name}", 25)
        building.run_command("rollout", "pause", "--yes")
        time.sleep(2)
    if "restarting for" in box.log_path.read_text():
        raise InvalidRun(f"{box.name} has switched")
    if not is_control:
        box.stop_process()
        box.start_process()
    time.sleep(20)
    saved_names = box.list_block_names()
    for number in range(100, 100 + PROMPT_COUNT):
        send_note(box, number)
        time.sleep(0.5)
    time.sleep(5)
    new_names = box.list_block_names() - saved_names
    cached_token_count = send_note(box, 100 + PROMPT_COUNT - 2)
    print_event(
        f"{len(saved_names)} blocks were saved, {len(new_names)} are new, and a repeated prompt has {cached_token_count} cached tokens"
    )
    if len(new_names) < PROMPT_COUNT:
        return f"after a pause and a restart, {box.name} saved {len(new_names)} blocks of {PROMPT_COUNT} new prompts"


run_scenario(check_cache_admission)
