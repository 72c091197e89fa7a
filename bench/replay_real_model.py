#!/usr/bin/env python3
"""Replay a peak on processes with the real model, and compare it with the engine profile's simulation.

The mesh is that of `kvmesh-lab up`: direct, lossless links. The history runs in real time, so it is
short. Of the promises, only identical answers and unanswered prompts are checked.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

from harness.lab_mesh import BINARY_DIRECTORY, MODEL_PATH, Answer, Node, read_peak_rss_mb, run_mesh, send_chat
from harness.real_words import WordSource
from workload.generator import PEAK_PROMPTS_PER_HOUR, Workload
from workload.records import Record, format_records, load_records
from workload.scoring import compute_percentiles

LINK_MBPS = 5
HISTORY_S = 240
SOURCES = ["local_tokens", "fetched_tokens", "computed_tokens"]

Exchange = tuple[dict[str, Any], Answer]


def create_records(node_count: int, duration_s: int, seed: int) -> list[Record]:
    """Each box gets three times the reference peak's prompts, so that a short run has enough of them."""
    workload = Workload("real-peak", seed, "flat", node_count=node_count, duration_s=duration_s, history_per_node=0)
    workload.scenario |= {"link_mbps": [LINK_MBPS, LINK_MBPS], "loss": 0}
    workload.events[0]["at_s"] = -HISTORY_S
    for _ in range(node_count):
        workload.add_typical_prompt(workload.rng.uniform(60 - HISTORY_S, -1))
    workload.add_traffic(3 * PEAK_PROMPTS_PER_HOUR * node_count // 600)
    return list(workload.iter_records())


def replay_records(records: list[Record], nodes: list[Node], directory: Path) -> dict[int, Future[Exchange]]:
    """Return each prompt's request and answer, by record index."""
    source = WordSource(MODEL_PATH)
    texts = {row["id"]: source.select_words(row["id"], row["tokens"]) for row in records if row["type"] == "text"}

    def format_instructions(record: Record) -> str:
        return " ".join(word for text_id in record["instructions"] for word in texts[text_id])

    def send_prompt(index: int, previous_turn: Future[Exchange] | None) -> Exchange:
        record = records[index]
        messages = [{"role": "system", "content": format_instructions(record)}]
        if previous_turn:
            request, answer = previous_turn.result()
            messages = [*request["messages"], {"role": "assistant", "content": answer.text}]
        messages.append({"role": "user", "content": " ".join(source.select_words(str(index), record["user_tokens"]))})
        request = {"messages": messages, "max_tokens": record["max_tokens"]}
        is_marked = record["instructions"] not in ([], ["house"])
        return request, send_chat(nodes[record["node"]].url, request, is_marked)

    exchanges: dict[int, Future[Exchange]] = {}
    last_turns: dict[object, Future[Exchange]] = {}
    start_time = time.monotonic() + HISTORY_S
    with ThreadPoolExecutor(len(records)) as executor:
        for index, record in enumerate(records):
            if "at_s" in record:
                # The lab's replay also waits 60 s between the history and time 0.
                time.sleep(max(0, start_time + record["at_s"] + 60 * (record["at_s"] >= 0) - time.monotonic()))
            if record["type"] == "publish":
                nodes[record["node"]].publish_template(directory, record["name"], format_instructions(record))
            elif record["type"] == "prompt":
                key = record.get("conversation", index)
                exchanges[index] = last_turns[key] = executor.submit(send_prompt, index, last_turns.get(key))
    return exchanges


def summarize_prompts(rows: list[Record]) -> dict[str, Any]:
    totals = {source: sum(row[source] for row in rows) for source in SOURCES}
    return {"prompt_count": len(rows), "ttft_s": compute_percentiles([row["ttft_s"] for row in rows]), **totals}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--engine-profile", type=Path, required=True)
    parser.add_argument("--nodes", type=int, default=100, help="each needs about 350 MB of memory")
    parser.add_argument("--duration-s", type=int, default=300)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--reference-nodes", type=int, default=8, help="boxes that recompute the answers")
    parser.add_argument("--binary-directory", type=Path, default=BINARY_DIRECTORY)
    arguments = parser.parse_args()
    binaries, profile_option = arguments.binary_directory, f"--engine-profile={arguments.engine_profile}"
    records = create_records(arguments.nodes, arguments.duration_s, arguments.seed)
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        (directory / "input.jsonl").write_text(format_records(records))
        command = [binaries / "kvmesh-lab", "simulate", directory / "input.jsonl", profile_option]
        subprocess.run([*command, "--output-directory", directory], check=True, stdout=sys.stderr)
        print(json.dumps({"simulation": summarize_prompts(load_records(directory / "prompts.jsonl"))}), flush=True)

        options = [f"--nodes={arguments.nodes}", f"--link-mbps={LINK_MBPS}", f"--flash-mb={records[0]['flash_mb']}"]
        with run_mesh(binaries, directory, *options, profile_option, policy="default") as nodes:
            futures = replay_records(records, nodes, directory)
            peak_rss_mb = max(read_peak_rss_mb(node.pid) for node in nodes)
        unanswered_count = sum(future.exception() is not None for future in futures.values())
        measured_futures = [future for index, future in futures.items() if records[index]["at_s"] >= 0]
        exchanges = [future.result() for future in measured_futures if not future.exception()]
        rows = [{"ttft_s": answer.first_token_s, **answer.usage_chunk["kvmesh"]} for _, answer in exchanges]
        print(json.dumps({"processes": summarize_prompts(rows), "peak_rss_mb": peak_rss_mb}), flush=True)

        options = [f"--nodes={arguments.reference_nodes}"]
        with run_mesh(binaries, directory / "reference", *options, policy="local-only") as nodes:

            def count_wrong_answers(index: int) -> int:
                share = exchanges[index :: len(nodes)]
                return sum(send_chat(nodes[index].url, request).text != answer.text for request, answer in share)

            with ThreadPoolExecutor(len(nodes)) as executor:
                wrong_count = sum(executor.map(count_wrong_answers, range(len(nodes))))
    print(json.dumps({"wrong_answer": wrong_count, "unanswered": unanswered_count}))
    return int(wrong_count + unanswered_count > 0)


if __name__ == "__main__":
    sys.exit(main())
