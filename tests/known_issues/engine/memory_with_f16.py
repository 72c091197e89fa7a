"""With f16 state and full buffers, a box with a context of 4,096 tokens must stay under 512 MB."""

import re
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from engine_harness import BINARY, run_script

sys.path.append(str(Path(__file__).parents[3] / "bench"))
from harness.lab_mesh import read_peak_rss_mb, run_mesh
from measure_memory import configure_node, measure_stages


def check_promise(is_control):
    state_format = "coded" if is_control else "f16"
    with (
        tempfile.TemporaryDirectory() as directory,
        run_mesh(Path(BINARY).parent, Path(directory), "--nodes=4", "--link-mbps=1000") as nodes,
        ThreadPoolExecutor() as executor,
    ):
        for node in nodes:
            path = Path(node.command[-1])
            text = re.sub(r"(?m)^state_format = .*", "", path.read_text())
            assert "[model]" in text
            path.write_text(text.replace("[model]", f'[model]\nstate_format = "{state_format}"'))
            configure_node(node, context_tokens=4096, thread_count=2)
        configure_node(nodes[-1], budget_bytes=1000)
        measure_stages(nodes[:-1], nodes[-1], 4096, executor)
        peak_mb = read_peak_rss_mb(nodes[-1].pid)
    return peak_mb >= 512, f"the peak RSS is {peak_mb:.0f} MB"


run_script(check_promise)
