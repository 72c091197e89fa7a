"""Runs one box under strace, makes its file system calls fail, and checks its answers and the order of each save.

Exits with 1 if a promise was violated, and with 2 if the checker missed an injected violation.
"""

import argparse
import os
import re
import signal
from pathlib import Path

from bench.audit.findings import Findings
from bench.audit.record import Messages
from bench.audit.stand_in import run_stand_in
from bench.harness.lab_mesh import BINARY_DIRECTORY, run_process, send_chat, wait_for_endpoint

# The directory operations have other names on aarch64.
RENAME_CALLS = "?rename,renameat,renameat2"
TRACED_CALLS = f"write,fsync,{RENAME_CALLS}"
# strace counts the calls of each thread. The first calls succeed, so that the box can write its endpoint file.
INJECTIONS = {
    "none": [],
    "fsync_eio": ["-e", "inject=fsync:error=EIO:when=2+5"],
    "fsync_enospc": ["-e", "inject=fsync:error=ENOSPC:when=3+7"],
    "rename_eio": ["-e", f"inject={RENAME_CALLS}:error=EIO:when=2+3"],
}
CALL_PATTERN = re.compile(r"(?P<name>\w+)\((?P<arguments>.*)\) += (?P<result>-?\d+)")


def read_calls(path: Path) -> list[str]:
    """Return the calls in order of completion. strace splits those of threads that overlap."""
    calls, unfinished_calls = [], {}
    for line in path.read_text().splitlines():
        thread, call = line.split(maxsplit=1)
        if call.endswith("<unfinished ...>"):
            unfinished_calls[thread] = call.removesuffix(" <unfinished ...>")
        else:
            calls.append(re.sub(r"^<\.\.\. \w+ resumed>", lambda _: unfinished_calls.pop(thread), call))  # noqa: B023
    return calls


def check_save_order(calls: list[str], findings: Findings) -> None:
    """A block is reported as saved only after a successful write, fsync, rename and fsync of the directory."""
    # By block key. The first call that fails ends a save.
    stages: dict[str, str] = {}
    for match in filter(None, map(CALL_PATTERN.match, calls)):
        name, arguments, has_failed = match["name"], match["arguments"], match["result"] == "-1"
        key = next(iter(re.findall(r"[0-9a-f]{64}", arguments)), "")
        if "block_saved" in arguments:
            findings.add_trial("save_order", stages.get(key) == "durable", f"block {key} is {stages.get(key)}")
        elif name == "fsync" and arguments.endswith("/blocks>"):
            renamed_keys = [other_key for other_key, stage in stages.items() if stage == "renamed"]
            stages |= dict.fromkeys(renamed_keys, "failed" if has_failed else "durable")
        elif re.match(r'[^"]*\.block\.tmp>', arguments) and name == "write":
            stages[key] = "failed" if has_failed else "written"
        elif ".block.tmp" in arguments and name != "write":
            expected_stage, next_stage = ("written", "synced") if name == "fsync" else ("synced", "renamed")
            stages[key] = next_stage if stages.get(key) == expected_stage and not has_failed else "failed"


def run_box(options: argparse.Namespace, directory: Path, injection: list[str], findings: Findings) -> list[str]:
    """Send each prompt to a box on the data in directory, and return its system calls."""
    config_path, calls_path = directory / "kvmesh.toml", directory / "calls.txt"
    (directory / "data/endpoint.json").unlink(missing_ok=True)
    settings = (
        f'trace_file = "{directory}/trace.jsonl", stand_in = {{ prefill_tokens_per_s = 2000, decode_time_s = 0 }}'
    )
    config_path.write_text(f'data_directory = "{directory}/data"\nlab = {{ {settings} }}\n')
    command = ["strace", "-f", "-y", "-s", "400", "-o", str(calls_path), "-e", f"trace={TRACED_CALLS}", *injection]
    command += [str(options.binary_directory / "kvmesh"), "serve", "--config", str(config_path)]
    with run_process([*command, "--http-address", "127.0.0.1:0", "--log-level", "error"]) as process:
        endpoint = wait_for_endpoint(process, directory / "data")
        try:
            for index in range(options.prompt_count):
                messages: Messages = [
                    {"role": "system", "content": f"word{index} " * 600},
                    {"role": "user", "content": "question"},
                ]
                answer = send_chat(endpoint["url"], {"messages": messages, "max_tokens": 4})
                findings.add_trial("identical", answer.text == run_stand_in(messages, 4)[0], f"{directory}: {index}")
        finally:
            os.kill(endpoint["pid"], signal.SIGKILL)
            process.wait()
    return read_calls(calls_path)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output-directory", type=Path, required=True, help="must not exist")
    parser.add_argument("--binary-directory", type=Path, default=BINARY_DIRECTORY)
    parser.add_argument("--prompt-count", type=int, default=40)
    options = parser.parse_args()
    findings, all_calls = Findings(), []
    for name, injection in INJECTIONS.items():
        directory = options.output_directory.absolute() / name
        directory.mkdir(parents=True)
        calls = run_box(options, directory, injection, findings)
        failure_count = sum("(INJECTED)" in call for call in calls)
        print(f"{name}: {failure_count} failed calls")
        if injection and not failure_count:
            raise RuntimeError(f"{injection} made no call fail")
        # The restart reads what the failed saves left.
        all_calls += calls + run_box(options, directory, [], findings)
    check_save_order(all_calls, findings)
    findings.print_results()
    if findings.violations:
        return 1
    for skipped_call in (r"fsync\(.*\.tmp>", r"rename", r"fsync\(.*/blocks>"):
        injected = Findings()
        check_save_order([call for call in all_calls if not re.match(skipped_call, call)], injected)
        if not injected.violations:
            print(f"the removal of the calls {skipped_call} was not detected")
            return 2
    return 0
