"""A short prompt must interrupt a long answer, also after the revocation of a box that signed the answer's state.

A box without a cache fetches a template, and streams an answer. After 800 tokens, the template's origin is revoked.
Short prompts then arrive every second, until the answer continues. `--control` omits the revocation.
"""

import random
import signal
import threading
import time

from engine_harness import Building, create_chat, run_script, wait_until

WORDS = [
    "residents",
    "may",
    "use",
    "the",
    "laundry",
    "garden",
    "door",
    "after",
    "before",
    "quiet",
    "hours",
    "bicycle",
    "room",
    "key",
]
SENT_TOKENS = 800


def check_promise(is_control):
    settings = {"model.context_tokens": 4096}
    # A slow prefill makes the fetch worthwhile.
    with Building(
        [settings] * 4 + [{**settings, "cache.budget_bytes": 0, "lab.throttle_tokens_per_s": 100}]
    ) as building:
        box = building.boxes[-1]
        building.publish_template("house", " ".join(random.Random(1).choices(WORDS, k=1200)))

        def has_fetched():
            time.sleep(10)
            box.stop_server(signal.SIGTERM)
            box.start_server()
            time.sleep(2)
            sources = box.request_answer(create_chat("Hello.", model="house", max_tokens=1)).get("kvmesh", {})
            return sources.get("fetched_tokens", 0) > 0

        chunk_times, results = [], []
        body = create_chat(
            "Tell a long story.", model="house", max_tokens=3000, stream=True, logit_bias={"0": -100, "2": -100}
        )
        request_answer = lambda: results.append(
            box.request_answer(body, on_text=lambda _: chunk_times.append(time.monotonic()))
        )
        wait_until(has_fetched, "the last box fetches the template", 200)
        threading.Thread(target=request_answer, daemon=True).start()
        wait_until(lambda: len(chunk_times) >= SENT_TOKENS, f"the answer has {SENT_TOKENS} tokens", 200)
        generation_time_s = chunk_times[-1] - chunk_times[0]
        if not is_control:
            building.require_success("revoke", building.boxes[0].id, "--yes", "--url", building.boxes[1].url)
        chunk_count, waits_s = len(chunk_times), []
        while len(chunk_times) < chunk_count + 300 and not results:
            result = box.request_answer(create_chat("Turn on the light.", max_tokens=1, stream=True))
            if result["status"] != 200:
                raise RuntimeError(f"a short prompt failed: {result}")
            waits_s.append(round(result["duration_s"], 1))
            time.sleep(1)
    return (
        max(waits_s) > generation_time_s / 3,
        f"the short prompts waited {waits_s} s; {SENT_TOKENS} tokens had taken {generation_time_s:.1f} s",
    )


run_script(check_promise)
