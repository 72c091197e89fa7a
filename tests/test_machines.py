"""Runs the scripts for separate machines on loopback, and requires their checker to detect injected violations."""

import copy
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import pytest
from conftest import API_KEY, BINARY_DIRECTORY, REPOSITORY, TIMEOUT_S, wait_until

from bench.machines.block_files import verify_saved_blocks
from bench.machines.checks import check_run
from bench.machines.figures import measure_control_rate, summarize_run
from bench.machines.records import HostRun, Run, load_run

HOST_COUNT = 5
REVOKED_BOX = 4


def list_ports() -> list[int]:
    """Returns ports that the kernel never assigns, so that they stay free while a box is stopped."""
    first_ephemeral_port = int(Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()[0])
    # The process ID separates concurrent runs of this test.
    first_port = first_ephemeral_port - HOST_COUNT * (1 + os.getpid() % 1000)
    return list(range(first_port, first_port + HOST_COUNT))


@contextmanager
def run_script(name: str, *arguments: object) -> Iterator[subprocess.Popen[bytes]]:
    command = [sys.executable, "-m", "bench", "machines", name, *map(str, arguments)]
    with subprocess.Popen(command, cwd=REPOSITORY, start_new_session=True) as process:
        try:
            yield process
        finally:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)


@pytest.fixture(scope="module")
def run_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """Five hosts of one box each. One is killed after a save and restarted, and one is revoked."""
    directory, binary = tmp_path_factory.mktemp("machines"), BINARY_DIRECTORY / "kvmesh"
    ports = list_ports()
    key_option = ["--operator-key", str(directory / "operator.key")]
    subprocess.run([binary, "init", *key_option], check=True)
    join_option = ["--join-address", f"127.0.0.1:{ports[0]}"]
    subprocess.run([binary, "invite", directory / "invitation", *join_option, *key_option], check=True)
    options = ["--boxes", REVOKED_BOX, "--templates", 4, "--duration-s", 8, "--prompts-per-hour", 10_000]
    with run_script("workload", directory / "workload", *options) as generator:
        assert generator.wait() == 0
    common = ["--binary", binary, "--workload", directory / "workload", "--api-key", API_KEY]
    common += ["--origin-unix-s", time.time() + 4]
    with ExitStack() as exit_stack:

        def start_host(index: int) -> subprocess.Popen[bytes]:
            options = ["--boxes", index, "--first-port", ports[index], "--listen-ip", "127.0.0.1"]
            options += ["--invitation", directory / "invitation", "--output-directory", directory / f"output/{index}"]
            options += ["--data-directory", directory, "--trace-directory", directory, "--settle-s", 12]
            options += ["--linger-s", 0, "--stand-in", "prefill_tokens_per_s = 0.0, decode_time_s = 0.0"]
            return exit_stack.enter_context(run_script("host", *common, *options))

        processes = [start_host(index) for index in range(HOST_COUNT)]
        options = ["--urls", f"http://127.0.0.1:{ports[0]}", "--revoke", REVOKED_BOX, *key_option]
        options += ["--invitation", directory / "invitation", "--output-directory", directory / "output/operator"]
        processes.append(exit_stack.enter_context(run_script("operator", *common, *options)))
        wait_until(lambda: any('"answer"' in path.read_text() for path in directory.glob("output/1/*.jsonl")))
        os.killpg(processes[1].pid, signal.SIGKILL)
        processes[1].wait()
        processes[1] = start_host(1)
        assert [process.wait(TIMEOUT_S) for process in processes] == [0] * len(processes)
    return directory


@pytest.fixture(scope="module")
def run(run_directory: Path) -> Run:
    return load_run(run_directory / "workload", [run_directory / "output"])


def inject_lost_revocation(run: Run) -> None:
    for final in run.select_records("final"):
        final["members"].append(run.list_changes("confirmed", "revocation")[0]["id"])


def get_final_state(run: Run) -> dict[str, object]:
    return next(final for final in run.select_records("final") if final["box"] == 0)


INJECTED_VIOLATIONS: list[tuple[str, Callable[[Run], object]]] = [
    ("answered", lambda run: run.select_records("answer")[-1].update(type="failure")),
    ("answered", lambda run: run.select_records("answer")[-1].update(type="deleted")),
    ("answered", lambda run: run.select_records("answer")[-1].update(at_s=1000)),
    ("identical", lambda run: run.select_records("answer")[0].update(text="injected")),
    ("saved_blocks", lambda run: run.select_records("blocks")[0].update(lost_keys=["injected"])),
    ("no_crash", lambda run: run.hosts[0].records.append({"type": "exit", "at_s": run.hosts[0].start_s - 1})),
    ("served_state", lambda run: run.select_records("sample")[0].update(failed_audits_total=1)),
    ("clean_log", lambda run: run.logs.update(injected="removing an unreadable block")),
    ("membership", lambda run: get_final_state(run).update(members=[])),
    ("membership", lambda run: get_final_state(run).update(type="deleted")),
    ("publications", lambda run: run.list_changes("confirmed", "publication")[0].update(version=1000)),
    ("revocations", inject_lost_revocation),
]


def test_run_keeps_every_promise(run: Run) -> None:
    findings = check_run(run, TIMEOUT_S)
    assert not findings.violations
    assert set(+findings.trial_counts) == {promise for promise, _ in INJECTED_VIOLATIONS}
    assert summarize_run(run, [])["faults"]["machine_stops"] == 1


@pytest.mark.parametrize(("promise", "inject_violation"), INJECTED_VIOLATIONS)
def test_checker_detects_injected_violation(run: Run, promise: str, inject_violation: Callable[[Run], object]) -> None:
    modified_run = copy.deepcopy(run)
    inject_violation(modified_run)
    assert list(check_run(modified_run, TIMEOUT_S).violations) == [promise]


def test_control_rate_counts_restarts_and_omits_downtime(run: Run) -> None:
    def create_host(start_s: float, *samples: tuple[float, int]) -> HostRun:
        records = [
            {"type": "sample", "box": 0, "at_s": at_s, "control_sent_packets_total": count} for at_s, count in samples
        ]
        return HostRun("host", [{"type": "start", "at_s": start_s, "boxes": [0]}, *records])

    hosts = [create_host(-20, (-10, 5000), (10, 5200)), create_host(30, (31, 700), (51, 1100))]
    assert measure_control_rate(Run(run.workload, hosts, [], {}), 0, 41) == round((100 + 700 + 200) / 41)


def test_host_detects_missing_short_and_zeroed_blocks(run_directory: Path) -> None:
    missing, short, zeroed, *_ = sorted(run_directory.glob("box-0/blocks/*-256-*.block"))
    missing.unlink()
    short.write_bytes(short.read_bytes()[:-1])
    content = zeroed.read_bytes()
    zeroed.write_bytes(content[:8192] + bytes(4096) + content[12288:])
    assert len(verify_saved_blocks(run_directory / "box-0.trace", run_directory / "box-0")["lost_keys"]) == 3
