"""Alternates kvmesh programs on one large cache, and times its verification and prompts that read it.

Uses the stand-in engine without delays. Verification counts as finished when the process has read the cache's size.
"""

import argparse
import os
import re
import shutil
import statistics
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from bench.audit.record import Messages
from bench.audit.stand_in import run_stand_in
from bench.harness.lab_mesh import run_process, send_chat, wait_for_endpoint

SAMPLE_COUNT = 40
VERIFICATION_TIMEOUT_S = 600


@contextmanager
def run_box(program: Path, data_directory: Path) -> Iterator[tuple[str, int]]:
    """Yield the URL and the process ID."""
    config_path = data_directory.with_suffix(".toml")
    config_path.write_text(
        f'data_directory = "{data_directory}"\ncache.budget_bytes = 100_000_000_000\n'
        "lab.stand_in = { prefill_tokens_per_s = 0, decode_time_s = 0 }\n"
    )
    (data_directory / "endpoint.json").unlink(missing_ok=True)
    command = [str(program), "serve", "--config", str(config_path), "--http-address", "127.0.0.1:0"]
    with run_process([*command, "--log-level", "error"]) as process:
        yield wait_for_endpoint(process, data_directory)["url"], process.pid


def time_prompt(url: str, index: int, is_cached: bool) -> float:
    """Return the TTFT in ms of prompt index, which has 8 blocks."""
    messages: Messages = [{"role": "system", "content": f"word{index} " * 2000}, {"role": "user", "content": "why"}]
    answer = send_chat(url, {"messages": messages, "max_tokens": 2})
    cached_tokens = answer.usage_chunk["usage"]["prompt_tokens_details"]["cached_tokens"]
    if answer.text != run_stand_in(messages, 2)[0] or is_cached != (cached_tokens >= 7 * 256):
        raise RuntimeError(f"prompt {index}: wrong answer or cached_tokens={cached_tokens}, is_cached={is_cached}")
    return 1e3 * answer.first_token_s


def drop_page_cache(paths: list[Path]) -> None:
    for path in paths:
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def wait_for_reads(pid: int, size_bytes: int) -> None:
    deadline = time.monotonic() + VERIFICATION_TIMEOUT_S
    while int(re.findall(r"rchar: (\d+)", Path(f"/proc/{pid}/io").read_text())[0]) < size_bytes:
        if time.monotonic() > deadline:
            raise TimeoutError(f"process {pid} did not read {size_bytes} bytes within {VERIFICATION_TIMEOUT_S} s")
        time.sleep(0.005)


def measure_program(program: Path, source_directory: Path, prompt_count: int) -> str:
    data_directory = source_directory.with_name("copy")
    # Block files are never modified, so hard links suffice.
    shutil.copytree(source_directory, data_directory, copy_function=os.link)
    paths = list((data_directory / "blocks").iterdir())
    size_bytes = sum(path.stat().st_size for path in paths)
    drop_page_cache(paths)
    start_time = time.monotonic()
    with run_box(program, data_directory) as (url, pid):
        wait_for_reads(pid, size_bytes)
        verification_s = time.monotonic() - start_time
        samples = {"idle": [time_prompt(url, index, True) for index in range(SAMPLE_COUNT)], "saving": []}
        for index in range(SAMPLE_COUNT):
            time_prompt(url, prompt_count + index, False)
            samples["saving"].append(time_prompt(url, SAMPLE_COUNT + index, True))
    saved_count = len(list((data_directory / "blocks").iterdir())) - len(paths)
    drop_page_cache(paths)
    with run_box(program, data_directory) as (url, _):
        samples["verifying"] = [time_prompt(url, index, True) for index in range(SAMPLE_COUNT)]
    shutil.rmtree(data_directory)
    latencies = [f"{name} {statistics.median(values):.1f}/{max(values):.1f}" for name, values in samples.items()]
    return (
        f"verified {len(paths)} blocks ({size_bytes / 1e9:.1f} GB) in {verification_s:.2f} s; "
        f"median/max TTFT in ms: {', '.join(latencies)}; saved {saved_count} blocks"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", type=Path, nargs="+", help="the first one fills the cache")
    parser.add_argument("--output-directory", type=Path, required=True, help="must not exist")
    parser.add_argument("--prompt-count", type=int, default=400, help=f"at least {2 * SAMPLE_COUNT}")
    parser.add_argument("--repeat-count", type=int, default=3)
    options = parser.parse_args()
    options.output_directory.mkdir(parents=True)
    source_directory = options.output_directory.absolute() / "source"
    with run_box(options.programs[0], source_directory) as (url, _):
        for index in range(options.prompt_count):
            time_prompt(url, index, False)
            # Leaves time for the saves.
            time.sleep(0.1)
    for program in options.programs * options.repeat_count:
        print(f"{program.name}: {measure_program(program, source_directory, options.prompt_count)}", flush=True)
