"""21 MB of published texts must fit what a busy box with 512 MB has left for a mesh's records."""

import json
import os
import subprocess
import sys
from pathlib import Path

# As in tests/test_small_machine.py.
RESERVED_MB = 15
REPOSITORY = Path(__file__).parents[3]

command = [sys.executable, "-m", "bench", "measure", "mesh-memory", "--template-count=500", "--template-words=7000"]
command += ["--revision-count=1", f"--binary-directory={os.environ['KVMESH_BINARY_DIRECTORY']}"]
result = subprocess.run(command, cwd=REPOSITORY, stdout=subprocess.PIPE, text=True)
print(result.stdout)
if result.returncode:
    sys.exit(2)
before, after = (json.loads(line)["median_mb"] for line in result.stdout.splitlines())
sys.exit(int(after - before > RESERVED_MB))
