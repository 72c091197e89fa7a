"""Runs single boxes of a site on 0.8.0, which is `kvmesh-0.8.0` in $KVMESH_OLD_BINARY_DIRECTORY."""

import contextlib
import os
from pathlib import Path

import site_harness


@contextlib.contextmanager
def use_old_release():
    binary = site_harness.BINARY
    site_harness.BINARY = str(Path(os.environ["KVMESH_OLD_BINARY_DIRECTORY"]).absolute() / "kvmesh-0.8.0")
    try:
        yield
    finally:
        site_harness.BINARY = binary
