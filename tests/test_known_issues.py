"""One test for each of the README's known issues. Each is expected to fail until its bug is fixed.

A case exits with 0 if the promise holds, with 1 if the bug shows, and otherwise if the run is invalid.
Cases that need root, minutes or hundreds of nodes run only with KVMESH_ALL_KNOWN_ISSUES=1.
"""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest
from conftest import BINARY_DIRECTORY, REPOSITORY
from harness.lab_mesh import MODEL_PATH

CASE_DIRECTORY = Path(__file__).parent / "known_issues"
QUICK_CASES: dict[str, str] = {}
SLOW_CASES = {
    "P7": "one_way_traffic.py",
}
CASES = QUICK_CASES | SLOW_CASES


class BrokenPromiseError(Exception):
    pass


def create_command(case_path: Path) -> list[str | Path]:
    if case_path.suffix == ".jsonl":
        return [BINARY_DIRECTORY / "kvmesh-lab", "fuzz", "--case", case_path]
    return [sys.executable, case_path]


# Not strict, because box IDs and timing are random.
@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
@pytest.mark.parametrize("bug_id", CASES)
def test_known_issue(bug_id: str) -> None:
    if bug_id in SLOW_CASES and not os.environ.get("KVMESH_ALL_KNOWN_ISSUES"):
        pytest.skip("requires KVMESH_ALL_KNOWN_ISSUES=1")
    environment = os.environ | {"KVMESH_BINARY_DIRECTORY": str(BINARY_DIRECTORY), "KVMESH_MODEL": str(MODEL_PATH)}
    command = create_command(CASE_DIRECTORY / CASES[bug_id])
    result = subprocess.run(command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if result.returncode == 1:
        raise BrokenPromiseError(result.stdout)
    assert result.returncode == 0, result.stdout


def test_readme_lists_exactly_the_known_issues() -> None:
    section = (REPOSITORY / "README.md").read_text().split("## Known issues")[1].split("\n## ")[0]
    assert sorted(re.findall(r"^\| ([A-Z]\d+) ", section, re.MULTILINE)) == sorted(CASES)
    assert all((CASE_DIRECTORY / name).is_file() for name in CASES.values())
