"""Compare the CPU time of a cold prompt on a box with a bare llama.cpp prefill at llama-server's defaults.

Both run at once on one core, so that the machine's other load slows them equally. The box's time
includes HTTP, tokenizing, the first token, and saving the blocks. Needs scripts/get-model.sh and
`cargo build --release`.
"""

import argparse
import json
import os
import statistics
import subprocess
import tempfile
from pathlib import Path

from bench.harness.lab_mesh import BINARY_DIRECTORY, MODEL_PATH, Node, run_mesh, run_process, send_chat
from bench.harness.real_model import COLD_QUESTION, create_request, create_system_text, pin_process

PROMPT_TOKENS = 1222


def build_baseline(output_path: Path) -> None:
    """Link default_prefill.cpp with the llama.cpp that the release build compiled."""
    metadata = json.loads(subprocess.check_output(["cargo", "metadata", "--format-version", "1"]))
    manifest_path = next(crate["manifest_path"] for crate in metadata["packages"] if crate["name"] == "llama-cpp-sys-2")
    source_directory = Path(manifest_path).parent / "llama.cpp"
    library_directory = next(BINARY_DIRECTORY.glob("build/llama-cpp-sys-2-*/out/lib*/libllama.a")).parent
    options = [f"-I{source_directory}/include", f"-I{source_directory}/ggml/include", f"-L{library_directory}"]
    libraries = ["-lllama", "-lggml", "-lggml-cpu", "-lggml-base"]
    source_path = Path(__file__).with_name("default_prefill.cpp")
    subprocess.run(["g++", "-O2", "-o", str(output_path), str(source_path), *options, *libraries], check=True)


def read_cpu_time_s(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def measure_ratio(node: Node, baseline_path: Path, core: int, seed: int) -> float:
    request = {**create_request(create_system_text(seed), COLD_QUESTION), "max_tokens": 1}
    command = ["taskset", "-c", str(core), str(baseline_path), str(MODEL_PATH), str(PROMPT_TOKENS)]
    with run_process(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as baseline:
        assert baseline.stdout and baseline.stdout.readline() == b"ready\n"
        start_time_s = read_cpu_time_s(node.pid)
        sources = send_chat(node.url, request).usage_chunk["kvmesh"]
        baseline_time_s = float(baseline.stdout.readline())
        box_time_s = read_cpu_time_s(node.pid) - start_time_s
    assert abs(sources["computed_tokens"] - PROMPT_TOKENS) < 10, sources
    print(f"round {seed}: kvmesh {box_time_s:.2f} s, llama.cpp {baseline_time_s:.2f} s", flush=True)
    return box_time_s / baseline_time_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--core", type=int, default=0, help="the CPU that both processes are pinned to")
    parser.add_argument("--rounds", type=int, default=10)
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        run_mesh(BINARY_DIRECTORY, Path(directory) / "mesh", "--nodes", "1") as [node],
    ):
        baseline_path = Path(directory) / "default_prefill"
        build_baseline(baseline_path)
        pin_process(node.pid, arguments.core)
        ratios = [measure_ratio(node, baseline_path, arguments.core, seed) for seed in range(arguments.rounds)]
    print(f"kvmesh / llama.cpp: {statistics.median(ratios):.3f} ({min(ratios):.3f} to {max(ratios):.3f})")
