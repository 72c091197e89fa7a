"""The largest permitted library of published texts must fit what the memory budget reserves for it."""

import json
import os
import subprocess
import sys
from pathlib import Path

# MESH_BYTES of memory_budget.rs.
RESERVED_MB = 10
REPOSITORY = Path(__file__).parents[3]

command = [sys.executable, "-m", "bench", "measure", "mesh-memory", "--template-count=148", "--template-words=7000"]
command += ["--revision-count=1", f"--binary-directory={os.environ['KVMESH_BINARY_DIRECTORY']}"]
result = subprocess.run(command, cwd=REPOSITORY, stdout=subprocess.PIPE, text=True)
print(result.stdout)
if result.returncode:
    sys.exit(2)
before, after = (json.loads(line)["median_mb"] for line in result.stdout.splitlines())
sys.exit(int(after - before > RESERVED_MB))
