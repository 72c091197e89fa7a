"""The prompts and CPU pinning of the comparisons with llama.cpp."""

import os
import random
from pathlib import Path
from typing import Any

COLD_QUESTION = "Write a long story about the residents of this building."


def create_system_text(seed: int) -> str:
    """Return about 1,200 tokens."""
    rng = random.Random(seed)
    rooms = ["laundry", "workshop", "kitchen", "garden", "garage", "library", "office", "gym"]
    days = ["Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday", "Sunday"]
    rules = (f"The {rng.choice(rooms)} closes at {rng.randint(1, 9)} on {rng.choice(days)}." for _ in range(133))
    return " ".join(rules)


def create_request(system_text: str, question: str) -> dict[str, Any]:
    messages = [{"role": "system", "content": system_text}, {"role": "user", "content": question}]
    return {"messages": messages, "max_tokens": 48, "temperature": 0}


def pin_process(pid: int, core: int) -> None:
    for thread in Path(f"/proc/{pid}/task").iterdir():
        os.sched_setaffinity(int(thread.name), {core})
