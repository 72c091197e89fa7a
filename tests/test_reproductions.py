"""Runs the scripts of tests/reproductions, which show bugs on real processes.

A script exits with 0 if the promise holds, with 1 if the bug shows, and with 2 if the run is invalid.
Most need root or minutes, so only the quick ones run without KVMESH_ALL_KNOWN_ISSUES=1.
"""

import os
import subprocess
import sys
import tomllib

import pytest
from conftest import BINARY_DIRECTORY, REPOSITORY

from bench.harness.lab_mesh import MODEL_PATH

CASE_DIRECTORY = REPOSITORY / "tests/reproductions"
MANIFEST = tomllib.loads((CASE_DIRECTORY / "cases.toml").read_text())


class BrokenPromiseError(Exception):
    pass


def run_case(name: str) -> None:
    if name not in MANIFEST["quick"] and not os.environ.get("KVMESH_ALL_KNOWN_ISSUES"):
        pytest.skip("requires KVMESH_ALL_KNOWN_ISSUES=1")
    environment = os.environ | {
        "KVMESH_BINARY_DIRECTORY": str(BINARY_DIRECTORY.absolute()),
        "KVMESH_MODEL": str(MODEL_PATH),
        "KVMESH_MODEL_DIRECTORY": str(MODEL_PATH.parent),
        "KVMESH_SOURCE_DIRECTORY": str(REPOSITORY),
    }
    command = [sys.executable, "-B", str(CASE_DIRECTORY / f"{name}.py")]
    result = subprocess.run(command, env=environment, stdin=subprocess.DEVNULL, capture_output=True, text=True)
    if result.returncode == 1:
        raise BrokenPromiseError(result.stdout + result.stderr)
    assert result.returncode == 0, result.stdout + result.stderr


def list_parameters(section: str) -> list[object]:
    return [pytest.param(name, id=f"{bug_id}-{name}") for name, bug_id in MANIFEST[section].items()]


@pytest.mark.xfail(raises=BrokenPromiseError, strict=True)
@pytest.mark.parametrize("name", list_parameters("open"))
def test_open_bug(name: str) -> None:
    run_case(name)


@pytest.mark.parametrize("name", list_parameters("fixed"))
def test_fixed_bug(name: str) -> None:
    run_case(name)


def test_manifest_lists_every_script() -> None:
    paths = (path for path in CASE_DIRECTORY.glob("*/*.py") if not path.stem.endswith("_harness"))
    assert sorted(f"{path.parent.name}/{path.stem}" for path in paths) == sorted(
        [*MANIFEST["open"], *MANIFEST["fixed"]]
    )
    assert set(MANIFEST["quick"]) <= {*MANIFEST["open"], *MANIFEST["fixed"]}
