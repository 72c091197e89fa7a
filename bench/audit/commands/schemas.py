"""Sends generated JSON schemas to a box with the real model, while a second client sends plain prompts.

Exits with 1 if the box fails, exceeds its memory, delays a plain prompt, or refuses an ordinary schema.
"""

import argparse
import json
import random
import re
import subprocess
import sys
import tempfile
import threading
import time
import urllib.error
import urllib.request
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

from bench.harness.lab_mesh import BINARY_DIRECTORY, MODEL_PATH, TIMEOUT_S, run_process

MAX_MEMORY_MB = 512
MAX_PLAIN_PROMPT_S = 5
MAX_SCHEMA_BYTES = 128 << 10
MAX_SCHEMA_VALUE_COUNT = 4096
# A random value may violate a bound or a pattern, which only validation enforces.
ACCEPTED_OUTCOMES = ("200", "400 does not fit")
# The grammar must enforce the named rules in an ordinary schema, so they are causes of their own.
ERROR_CAUSE_PATTERN = 'does not fit|rule "(?:required|enum)"|no token|memory or stack|CPU time'
ORDINARY_LEAVES: list[Any] = [
    {"type": "string", "description": None},
    {"type": ["boolean", "null"]},
    {"type": "string", "minLength": 1, "maxLength": 2000},
    {"type": "integer", "minimum": -(2**53) + 1, "maximum": 2**53 - 1},
    {"type": "number", "exclusiveMinimum": 0, "multipleOf": 0.01},
    {"type": "object", "additionalProperties": {"type": "integer"}},
    {"enum": [f"light.room_{index}" for index in range(60)]},
    *({"type": "string", "format": name} for name in ["date-time", "date", "time", "email", "uuid", "uri", "duration"]),
    *(
        {"type": "string", "pattern": pattern}
        for pattern in [r"^\d{5}$", r"^[\w.-]+@[\w.-]+$", r"^\p{L}{1,30}$", "^.{1,500}$"]
    ),
]
EXTREME_NUMBERS = [0, 1, 1000, 2**31, 2**62, 2**63 - 1, -(2**63), 1e19, 1e308, -1e308, 5e-324, 0.1]
PATTERN_PARTS = ["a", "(a|b)*a(a|b){24}", r"\p{L}{1,900}", "(?i)[[[\\S]]]", "(a*)*", ".*x", "(.{50}){50}", "(?=a)"]


def create_ordinary_schema(rng: random.Random, depth: int) -> Any:
    if depth == 0:
        return rng.choice(ORDINARY_LEAVES)
    children = {
        f"field_{index}": create_ordinary_schema(rng, rng.randrange(depth)) for index in range(rng.randint(1, 5))
    }
    child = children["field_0"]
    model = {"type": "object", "properties": children, "required": list(children)[::2]}
    return rng.choice([model, model, {"type": "array", "items": child}, {"anyOf": [child, {"type": "null"}]}])


def create_extreme_schema(rng: random.Random, depth: int) -> Any:
    count, number = rng.choice([2, 3, 10, 60, 400, 1000]), rng.choice(EXTREME_NUMBERS)
    if depth == 0:
        return rng.choice(
            [
                rng.choice(ORDINARY_LEAVES),
                {"$ref": rng.choice(["#", "#/$defs/a"])},
                {"const": "a" * 50 * count},
                {"enum": [number, *range(count)]},
                {rng.choice(["minimum", "maximum", "multipleOf", "minLength", "maxLength"]): number},
                {"pattern": "".join(rng.choices(PATTERN_PARTS, k=2)) * rng.choice([1, 2, count])},
            ]
        )
    child = create_extreme_schema(rng, depth - 1)
    properties = {f"key_{index}": child for index in range(count)}
    return rng.choice(
        [
            {"properties": properties, rng.choice(["minProperties", "maxProperties", "title"]): 1},
            {"patternProperties": {f"^{name}_[a-z]+$": child for name in properties}},
            {"type": ["array"] * count, "items": child},
            {
                "anyOf": [
                    {"items": child, rng.choice(["minItems", "maxItems"]): 2**62 + index} for index in range(count)
                ]
            },
            {rng.choice(["allOf", "anyOf", "oneOf", "prefixItems"]): [child] * count},
            {"allOf": [child, create_extreme_schema(rng, depth - 1)]},
            {"$id": "inner", "$ref": "#/$defs/a", "$defs": {"a": child}},
            {rng.choice(["not", "contains", "unevaluatedProperties", "additionalProperties"]): child},
        ]
    )


def create_schema(rng: random.Random, is_ordinary: bool) -> Any:
    """Return a schema within the documented limits on bytes and values."""
    create_part = create_ordinary_schema if is_ordinary else create_extreme_schema
    while True:
        value, definition = create_part(rng, rng.randint(0, 3)), create_part(rng, rng.randint(0, 1))
        schema = {"type": "object", "properties": {"value": value}, "required": ["value"], "$defs": {"a": definition}}
        text = ""
        for chunk in json.JSONEncoder(separators=(",", ":")).iterencode(schema):
            text += chunk
            if len(text) > MAX_SCHEMA_BYTES:
                break
        if len(text) <= MAX_SCHEMA_BYTES and sum(map(text.count, ",[{")) < MAX_SCHEMA_VALUE_COUNT:
            return schema


def send_prompt(url: str, schema: Any, seed: int) -> tuple[str, float]:
    """Return the outcome's category and the duration."""
    options = {"num_predict": 24 if schema else 1, "temperature": 1, "seed": seed}
    body = json.dumps({"prompt": "Give an example.", "format": schema, "stream": False, "options": options})
    start_time, outcome = time.monotonic(), "200"
    try:
        urllib.request.urlopen(f"{url}/api/generate", body.encode(), timeout=TIMEOUT_S).read()
    except urllib.error.HTTPError as error:
        causes = re.findall(ERROR_CAUSE_PATTERN, json.load(error)["error"])
        outcome = f"{error.code} {', '.join(causes) or 'unsupported'}"
    return outcome, time.monotonic() - start_time


def measure_memory_mb(pid: int) -> tuple[float, float]:
    """Return the process's RSS, and its children's anonymous memory. They share its executable's pages."""

    def read_field(process_id: int, name: str) -> float:
        return (
            sum(map(int, re.findall(rf"{name}:\s*(\d+)", Path(f"/proc/{process_id}/status").read_text()))) * 1024 / 1e6
        )

    child_mb = 0.0
    for child_id in subprocess.run(["pgrep", "--parent", str(pid)], capture_output=True, check=False).stdout.split():
        with suppress(OSError):
            child_mb += read_field(int(child_id), "RssAnon")
    return read_field(pid, "VmHWM"), child_mb


def audit_box(url: str, pid: int, seeds: range) -> bool:
    is_done = threading.Event()

    def collect_samples(measure: Callable[[], Any], interval_s: float) -> list[Any]:
        return [measure() for _ in iter(lambda: is_done.wait(interval_s), True)]

    def send_schema(seed: int) -> tuple[bool, str, float]:
        is_ordinary = seed % 4 == 0
        outcome, duration_s = send_prompt(url, create_schema(random.Random(seed), is_ordinary), seed)
        if outcome >= "500" or (is_ordinary and outcome not in ACCEPTED_OUTCOMES) or duration_s > MAX_PLAIN_PROMPT_S:
            print(f"seed {seed}: {outcome} after {duration_s:.1f} s", flush=True)
        return is_ordinary, outcome, duration_s

    with ThreadPoolExecutor() as executor:
        plain_future = executor.submit(collect_samples, lambda: send_prompt(url, None, 0), 0.5)
        memory_future = executor.submit(collect_samples, lambda: measure_memory_mb(pid), 0.05)
        try:
            results = [send_schema(seed) for seed in seeds]
        finally:
            is_done.set()
    for (is_ordinary, outcome), count in sorted(Counter(result[:2] for result in results).items()):
        print(f"{'ordinary' if is_ordinary else 'extreme'} schemas, {outcome}: {count}")
    plain_outcomes, plain_durations_s = zip(*plain_future.result(), strict=True)
    box_mb, child_mb = map(max, zip(*memory_future.result(), strict=True))
    schema_s = max(result[2] for result in results)
    print(f"slowest schema {schema_s:.1f} s, slowest plain prompt {max(plain_durations_s):.1f} s")
    print(f"peak memory: {box_mb:.0f} MB, and {child_mb:.0f} MB in child processes")
    return (
        set(plain_outcomes) == {"200"}
        and max(plain_durations_s) <= MAX_PLAIN_PROMPT_S
        and box_mb + child_mb <= MAX_MEMORY_MB
        and all(
            outcome in ACCEPTED_OUTCOMES or (outcome.startswith("400") and not is_ordinary)
            for is_ordinary, outcome, _ in results
        )
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary-directory", type=Path, default=BINARY_DIRECTORY)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--count", type=int, default=2000)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        config_path = Path(directory, "kvmesh.toml")
        config_path.write_text(
            f'data_directory = "{directory}/data"\nhttp.listen_address = "127.0.0.1:0"\n'
            f'model = {{ path = "{MODEL_PATH}", context_tokens = 4096, thread_count = 1 }}'
        )
        command = [str(options.binary_directory / "kvmesh"), "serve", "--json", "--config", str(config_path)]
        with run_process(command, stdout=subprocess.PIPE) as process:
            assert process.stdout
            seeds = range(options.first_seed, options.first_seed + options.count)
            has_passed = audit_box(json.loads(process.stdout.readline())["url"], process.pid, seeds)
    sys.exit(not has_passed)
