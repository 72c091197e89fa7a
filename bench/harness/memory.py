"""Runs a box as if on a small machine, and fills its request buffers."""

import json
import re
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BURST_REQUEST_COUNT = 64
# Just below the limits of a small and of a large machine.
JSON_VALUE_COUNTS = [11_900, 49_900]


def create_memory_size_wrapper(memory_mb: int) -> list[str]:
    """The command prefix under which a box reads `memory_mb` as its cgroup's limit. Nothing enforces it."""
    script = (
        "mount -t tmpfs none /sys/fs/cgroup && mkdir /sys/fs/cgroup/memory && "
        'echo "$0" | tee /sys/fs/cgroup/memory.max >/sys/fs/cgroup/memory/memory.limit_in_bytes && exec "$@"'
    )
    return ["unshare", "--mount", "--propagation=private", "sh", "-c", script, str(memory_mb * 1_000_000)]


def read_child_heap_mb(pid: int) -> float:
    """The anonymous memory of the schema processes, which share their other pages with `pid`."""
    children = [child for path in Path(f"/proc/{pid}/task").glob("*/children") for child in path.read_text().split()]
    statuses = "".join(Path(f"/proc/{child}/status").read_text() for child in children)
    return sum(map(int, re.findall(r"RssAnon:\s+(\d+)", statuses))) * 1024 / 1e6


def send_request_bursts(url: str) -> set[int]:
    """Send simultaneous chats that exceed the context, in the shapes that take most memory; return the statuses."""

    def post_chat(body: bytes) -> int:
        try:
            with urllib.request.urlopen(f"{url}/v1/chat/completions", body, timeout=300) as response:
                return int(response.status)
        except urllib.error.HTTPError as error:
            return error.code

    long_messages = [{"role": "user", "content": "word " * 140_000}]
    chats: list[dict[str, object]] = [{"messages": [{"role": "user", "content": "word " * 200_000}]}]
    for value_count in JSON_VALUE_COUNTS:
        chats.append({"messages": [{"role": "user", "content": "word " * 5}] * (value_count // 3)})
        chats.append({"messages": long_messages, "unknown_field": [{"a": 1}] * (value_count // 2)})
    bodies = [json.dumps(chat).encode() for chat in chats]
    with ThreadPoolExecutor(BURST_REQUEST_COUNT) as executor:
        return {status for body in bodies for status in executor.map(post_chat, [body] * BURST_REQUEST_COUNT)}
