"""On a box with 512 MB, short prompts must keep interrupting a long answer of the default model.

A prompt of 1,400 tokens streams 2,000 tokens. Twelve short prompts then arrive, 0.3 s after each other's end.
The memory limit is presented in a mount namespace, which needs root. `--control` omits it.
"""

import threading
import time

from engine_harness import DEFAULT_MODEL, Box, create_chat, run_script, wait_until

MAX_WAIT_TOKENS = 512


def check_promise(is_control):
    with Box({"model.path": DEFAULT_MODEL}, memory_bytes=None if is_control else 512_000_000) as box:
        chunks, results = [], []
        body = create_chat(
            "word " * 1400, max_tokens=2600, stream=True, temperature=1.5, seed=1, logit_bias={"100257": -100}
        )
        request_answer = lambda: results.append(
            box.request_answer(body, on_text=lambda _: chunks.append(time.monotonic()))
        )
        started_at = time.monotonic()
        threading.Thread(target=request_answer, daemon=True).start()
        wait_until(lambda: len(chunks) >= 2000, "the answer has 2,000 tokens", 450)
        max_wait_s = (chunks[0] - started_at) / 1400 * MAX_WAIT_TOKENS
        waits_s = []
        for index in range(12):
            result = box.request_answer(create_chat(f"Turn on light {index}.", max_tokens=1, stream=True))
            if result["status"] != 200 or (results and index < 6):
                raise RuntimeError(f"a short prompt failed, or the answer has ended: {result}")
            waits_s.append(round(result["duration_s"], 1))
            time.sleep(0.3)
    return max(
        waits_s
    ) > max_wait_s, f"the short prompts waited {waits_s} s; {MAX_WAIT_TOKENS} tokens of prefill take {max_wait_s:.1f} s"


run_script(check_promise)
