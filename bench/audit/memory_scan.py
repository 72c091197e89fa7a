"""Finds the secrets that were ever in a node's heap, and so in any packet that it has decrypted."""

import os
import re
import subprocess
from contextlib import suppress
from pathlib import Path

from bench.audit.record import SECRET_PATTERN

LIBRARY_NAME = "log_freed_secrets.so"


def build_library(output_directory: Path) -> None:
    source_path = Path(__file__).with_name(LIBRARY_NAME).with_suffix(".c")
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", output_directory / LIBRARY_NAME, source_path], check=True)


class MemoryScanner:
    def __init__(self, node_directory: Path) -> None:
        # Outside node_directory, in which no file may contain a secret.
        self.log_path = node_directory.with_suffix(".secrets")
        library_path = node_directory.with_name(LIBRARY_NAME)
        self.environment = os.environ | {"LD_PRELOAD": str(library_path), "AUDIT_SECRETS_FILE": str(self.log_path)}

    def find_secrets(self, pid: int) -> list[str]:
        """Search the writable memory of the process, and the buffers that were freed since the last call."""
        secrets, process_directory = set(), Path(f"/proc/{pid}")
        regions = re.findall(r"^(\w+)-(\w+) rw", (process_directory / "maps").read_text(), re.MULTILINE)
        with (process_directory / "mem").open("rb", buffering=0) as memory:
            for start, end in ((int(start, 16), int(end, 16)) for start, end in regions):
                # The node may unmap a region at any time.
                with suppress(OSError):
                    memory.seek(start)
                    secrets.update(SECRET_PATTERN.findall(memory.read(end - start)))
        secrets.update(SECRET_PATTERN.findall(self.log_path.read_bytes()))
        self.log_path.write_bytes(b"")
        return sorted(secret.decode() for secret in secrets)
