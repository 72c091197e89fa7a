"""A text whose first three verifiers were busy stays advertised after `template unshare`. No fault.

A box that starts after the withdrawal downloads and computes the text. With --control, the verifiers are idle.
"""

import signal
import threading
import time

import blake3
from catalog_harness import create_text, log_message, require, require_within, run_scenario, wait_until

BUSY_TIME_S = 50
SETTINGS = {"lab.stand_in.decode_time_s": 0.1}


def rank_verifiers(boxes, first_key):
    seed = blake3.blake3(bytes.fromhex(first_key)[:8]).digest()
    return sorted(boxes, key=lambda box: blake3.blake3(bytes.fromhex(box.id), key=seed).digest())


def check_withdrawal(mesh, is_control):
    boxes = mesh.form_mesh(8, SETTINGS)
    # The harness derives all keys from the parent of a first block.
    require(boxes[0].send_prompt(create_text("first", 20))["status"] == 200, "the first prompt failed")
    text = create_text("marked", 600)
    require_within(lambda: mesh.derive_keys(text), 10, "a block is saved")
    keys = mesh.derive_keys(text)
    *verifiers, absent_box, user = rank_verifiers(boxes, keys[0])
    absent_box.stop_process(signal.SIGTERM)
    path = mesh.write_text("shared", text)
    user.run_local_command("template", "share", path, "--yes")
    options = {"question": "private", "max_tokens": 10 * BUSY_TIME_S, "timeout_s": 300}
    threads = [threading.Thread(target=box.send_prompt, kwargs=options) for box in verifiers[: 0 if is_control else 3]]
    for thread in threads:
        thread.start()
    time.sleep(1)
    messages = [{"role": "system", "content": text}, {"role": "user", "content": "When?"}]
    status, _ = user.send_request("/v1/chat/completions", {"messages": messages, "max_tokens": 3})
    require(status == 200, "the prompt failed")
    duration_s = require_within(lambda: keys[0] in user.read_trace().servable_times, 120, "the text is signed")
    log_message(f"the text was signed after {duration_s} s")
    for thread in threads:
        thread.join()
    time.sleep(15)
    user.run_local_command("template", "unshare", path)
    require_within(lambda: keys[0] not in user.read_trace().saved_keys, 30, "the user has deleted the blocks")
    time.sleep(45)
    absent_box.start_process()

    def has_copy():
        trace = absent_box.read_trace()
        return keys[0] in trace.saved_keys | trace.staged_keys

    duration_s = wait_until(has_copy, 120)
    if duration_s is None:
        return False, "a box that started 45 s after the withdrawal has no copy after 120 s"
    return True, f"a box that started 45 s after the withdrawal had a copy of the text {duration_s} s later"


run_scenario(check_withdrawal)
