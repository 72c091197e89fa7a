"""A prompt whose shared text no box can supply must be at most 0.5 s slower than with a local cache alone.

An enrolled box, whose two neighbors are off, and a box without a mesh alternately get the same new marked texts.
`--control` does not mark the texts, so that no fetch starts. `--neighbors` leaves the neighbors on, on a CPU of their own.
"""

import os
import random
import statistics
import sys
import time

from engine_harness import DEFAULT_MODEL, Box, Building, create_chat, run_script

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
WORD_COUNT = 6000
MAX_DELAY_S = 0.5


def check_promise(is_control):
    cpus, has_neighbors = sorted(os.sched_getaffinity(0)), "--neighbors" in sys.argv
    settings = {
        "model.path": DEFAULT_MODEL,
        "model.thread_count": min(4, len(cpus) - has_neighbors),
        "model.context_tokens": 8192,
    }
    durations_s = {"enrolled": [], "alone": []}
    with Building([settings] * 3) as building, Box(settings) as alone:
        for box in [*building.boxes, alone]:
            is_neighbor = box in building.boxes[1:]
            if has_neighbors:
                for thread_id in os.listdir(f"/proc/{box.process.pid}/task"):
                    os.sched_setaffinity(int(thread_id), cpus[-1:] if is_neighbor else cpus[:-1])
            elif is_neighbor:
                box.stop_server()
        for index in range(5):
            text = " ".join(random.Random(index).choices(WORDS, k=WORD_COUNT))
            headers = {} if is_control else {"Kvmesh-Shared-Prefix-Bytes": str(len(text))}
            for name, box in ("enrolled", building.boxes[0]), ("alone", alone):
                time.sleep(2)
                result = box.request_answer(create_chat("Hello.", text, max_tokens=1), headers=headers)
                if result["status"] != 200:
                    raise RuntimeError(f"the request failed: {result}")
                durations_s[name].append(round(result["duration_s"], 1))
    # Other load only adds time, so both the fastest runs and the median pair must exceed the limit.
    median_delay_s = statistics.median(left - right for left, right in zip(*durations_s.values()))
    delay_s = min(median_delay_s, min(durations_s["enrolled"]) - min(durations_s["alone"]))
    return delay_s > MAX_DELAY_S, f"the enrolled box was {delay_s:.1f} s slower; seconds per prompt: {durations_s}"


run_script(check_promise)
