"""With full buffers and 70 MB of records, a box must fit what Debian leaves of 512 MB. Needs root."""

import os
import subprocess
import sys
from pathlib import Path

AVAILABLE_BYTES = 427_000_000
REPOSITORY = Path(__file__).parents[3]


def report_invalid_run(*exception):
    sys.__excepthook__(*exception)
    os._exit(2)


sys.excepthook = report_invalid_run
paths = dict(line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().splitlines())
if "memory" in paths:
    parent, limit_name, events_name = f"memory{paths['memory']}", "memory.limit_in_bytes", "memory.oom_control"
else:
    parent, limit_name, events_name = "", "memory.max", "memory.events"
cgroup = Path("/sys/fs/cgroup", parent, f"kvmesh-{os.getpid()}")
cgroup.mkdir()
try:
    (cgroup / limit_name).write_text(str(AVAILABLE_BYTES))
    options = ["--record-mb=70", f"--cgroup={cgroup}", f"--binary-directory={os.environ['KVMESH_BINARY_DIRECTORY']}"]
    exit_code = subprocess.run(
        [sys.executable, "-m", "bench", "measure", "memory", *options], cwd=REPOSITORY
    ).returncode
    was_killed = "oom_kill 0" not in (cgroup / events_name).read_text()
finally:
    cgroup.rmdir()
sys.exit(1 if was_killed else 2 if exit_code else 0)
