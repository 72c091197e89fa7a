"""A short run of the client-side audit, which also requires its checker to detect injected violations."""

import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from conftest import BINARY_DIRECTORY, REPOSITORY


def test_promises_hold_on_processes_with_faults(tmp_path: Path) -> None:
    command = [sys.executable, "-m", "bench", "audit", "promises", "--nodes", "5", "--duration-s", "20"]
    command += ["--settle-s", "0"]
    command += ["--binary-directory", str(BINARY_DIRECTORY), "--output-directory", str(tmp_path / "audit")]
    result = subprocess.run(command, cwd=REPOSITORY, capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stdout + result.stderr
    assert "identical: 0 violations" in result.stdout


@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
def test_saves_are_ordered_and_survive_failed_system_calls(tmp_path: Path) -> None:
    command = [sys.executable, "-m", "bench", "audit", "disk", "--prompt-count", "6"]
    command += ["--binary-directory", str(BINARY_DIRECTORY), "--output-directory", str(tmp_path / "audit")]
    result = subprocess.run(command, cwd=REPOSITORY, capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stdout + result.stderr
    assert "save_order: 0 violations" in result.stdout
