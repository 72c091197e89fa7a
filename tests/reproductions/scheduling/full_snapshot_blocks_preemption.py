"""A short prompt must interrupt a long prefill, also while one earlier answer is suspended.

An unstreamed request with 6,300 prompt tokens is generating. A streamed prompt of 6,000 tokens interrupts it.
After 600 of those, a short prompt arrives. `--control` gives the first request 3,000 prompt tokens.
`--small` presents a memory limit of 512 MB to the box, which needs root, and uses 400, 3,000 and 100 tokens.
"""

import json
import sys
import threading
import time

from engine_harness import DEFAULT_MODEL, Box, create_chat, run_script, wait_until

END_OF_TEXT_TOKEN = "100257"


def check_promise(is_control):
    is_small = "--small" in sys.argv
    task_tokens, control_tokens, prefill_tokens = (400, 100, 3000) if is_small else (6300, 3000, 6000)
    settings = {
        "model.path": DEFAULT_MODEL,
        "model.thread_count": 2,
        "model.context_tokens": 4096 if is_small else 12288,
    }
    with Box(settings, memory_bytes=512_000_000 if is_small else None) as box:
        text = "word " * (control_tokens if is_control else task_tokens)
        task = box.open_request(
            "/v1/chat/completions", create_chat(text, max_tokens=3000, logit_bias={END_OF_TEXT_TOKEN: -100})
        )
        wait_until(
            lambda: box.send_request("/status")[1]["node"]["prompt_count"] == 1, "the first prefill has ended", 400
        )
        # An unstreamed answer yields to a long prompt from its 64th token on.
        body = create_chat("text " * prefill_tokens, options={"num_predict": 1}, kvmesh_progress=True)
        response, progress = box.open_request("/api/chat", body).getresponse(), {"ready_tokens": 0}

        def read_progress():
            for line in response:
                progress.update(json.loads(line).get("kvmesh_progress") or {"ready_tokens": prefill_tokens})

        threading.Thread(target=read_progress, daemon=True).start()
        wait_until(lambda: progress["ready_tokens"] >= 600, "the second prefill has 600 tokens", 150, 0.01)
        start_position = progress["ready_tokens"]
        if start_position > prefill_tokens // 2:
            raise RuntimeError(f"the second prefill already has {start_position} tokens")
        result = box.request_answer(create_chat("Turn on the light.", max_tokens=1, stream=True))
        time.sleep(0.1)
        end_position = progress["ready_tokens"]
        task.close()
        if result["status"] != 200:
            raise RuntimeError(f"the short prompt failed: {result}")
    return end_position > 0.8 * prefill_tokens, (
        f"the short prompt arrived at token {start_position} of a prefill of {prefill_tokens}, "
        f"and was answered after {result['duration_s']:.1f} s, at token {end_position}"
    )


run_script(check_promise)
