"""P97: record files stay within twice the size of their current records. Takes about 15 minutes."""

import os
import subprocess
import sys
from pathlib import Path

lab_path = Path(os.environ["KVMESH_BINARY_DIRECTORY"]) / "kvmesh-lab"
sys.exit(subprocess.run([lab_path, "soak", "--nodes=40", "--days=25"], check=False).returncode)
