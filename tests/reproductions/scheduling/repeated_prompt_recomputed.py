"""A repeated prompt must recompute at most 15 of its tokens, besides the last one.

Another prompt runs between two equal raw prompts, and between two equal chats that are 95 s apart.
`--control` omits the other prompt.
"""

import random
import time

from engine_harness import DEFAULT_MODEL, Box, create_chat, run_script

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


def check_promise(is_control):
    generator, counts = random.Random(1), {}
    raw_text, chat_text = (" ".join(generator.choices(WORDS, k=word_count)) for word_count in (480, 450))
    fields = {"max_tokens": 24, "logit_bias": {"100257": -100}}
    for name, body, delay_s in (
        ("raw", {"prompt": raw_text, **fields}, 2),
        ("chat", create_chat(chat_text, **fields), 95),
    ):
        with Box({"model.path": DEFAULT_MODEL}) as box:
            first = box.request_answer(body)
            time.sleep(delay_s)
            if not is_control:
                box.request_answer(create_chat("Turn on the light.", max_tokens=4))
            second = box.request_answer(body)
            if first["status"] != 200 or first["text"] != second["text"]:
                raise RuntimeError(f"the answers differ or failed: {first} {second}")
            counts[name] = second["kvmesh"]["computed_tokens"]
            print(name, second["usage"], box.send_request("/status")[1]["node"]["private_block_count"], "saved blocks")
    return max(counts.values()) > 16, f"the repeated prompts computed {counts} tokens"


run_script(check_promise)
