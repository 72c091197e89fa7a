"""Time a box's first prompt with a 1,200-token template that other boxes hold, for several builds in turn.

The boxes are processes with the real model, slowed to 43 tokens/s, on emulated 8 Mbps links.
"""

import argparse
import json
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.harness.lab_mesh import MODEL_PATH, run_mesh, send_chat
from bench.harness.real_model import create_request
from bench.harness.real_words import WordSource

TEMPLATE_TOKENS = 1200
# New blocks reach the neighbors' catalogs within this time.
CATALOG_DELAY_S = 30


def measure_build(build: str, text: str) -> dict[str, object]:
    binary_directory, *options = build.split(",")
    request = create_request(text, "What is this text about?") | {"max_tokens": 8}
    options = ["--nodes=4", "--link-mbps=8", *(options or ["--prefill-tokens-per-s=43"])]
    with (
        tempfile.TemporaryDirectory() as directory,
        run_mesh(Path(binary_directory), Path(directory), *options) as nodes,
    ):
        *holders, new_box = nodes
        with ThreadPoolExecutor() as executor:
            cold_answers = list(executor.map(lambda node: send_chat(node.url, request, is_marked=True), holders))
        time.sleep(CATALOG_DELAY_S)
        answer = send_chat(new_box.url, request, is_marked=True)
    return {
        "build": build,
        "cold_ttft_s": round(cold_answers[0].first_token_s, 2),
        "ttft_s": round(answer.first_token_s, 2),
        "is_identical": answer.text == cold_answers[0].text,
        **answer.usage_chunk["kvmesh"],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("builds", nargs="+", metavar="BINARY_DIRECTORY[,--engine-profile=FILE]")
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()
    source = WordSource(MODEL_PATH)
    for round_index in range(arguments.rounds):
        text = " ".join(source.select_words(f"template-{round_index}", TEMPLATE_TOKENS))
        for build in arguments.builds:
            print(json.dumps(measure_build(build, text)), flush=True)
