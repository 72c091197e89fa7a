"""Print, as JSON, the share of remotely held template blocks that prompts requested from a holder.

A block is eligible if the prompt's box lacked it and another box had it on flash when the prompt
arrived, and the prompt's eligible blocks take at least MIN_COMPUTE_S to compute. It is found if a
box that held it received a request for it before the first token, among the first MAX_CONTACTS
boxes asked. It is distant if no neighbor held it. Link rates are ignored.

Needs a run with --write-trace, of a workload without faults, so that every box is live.
"""

import argparse
import json
import math
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from bench.workloads.records import Record, load_run
from bench.workloads.ttft_model import load_prefill_s_per_token

BLOCK_TOKENS = 256
MAX_CONTACTS = 3
MIN_COMPUTE_S = 5.0
# The chat format puts at most this many tokens before the system message.
MAX_HEADER_TOKENS = 8
# A box saves a prompt's blocks within this time after the first token.
SAVE_DELAY_S = 10.0


@dataclass(frozen=True)
class Block:
    key: str
    parent: str
    start: int
    end: int


class Trace:
    """The events of trace.jsonl, indexed by block and by node."""

    def __init__(self, path: Path) -> None:
        self.blocks: dict[str, Block] = {}
        # By key and node: the [saved_s, removed_s] intervals.
        self.holdings: dict[str, dict[int, list[list[float]]]] = defaultdict(dict)
        self.saves: dict[int, list[tuple[float, Block]]] = defaultdict(list)
        self.neighbor_changes: dict[int, list[Record]] = defaultdict(list)
        self.lookups: dict[int, list[Record]] = defaultdict(list)
        self.node_ids: dict[int, str] = {}
        lookup_nodes: dict[int, int] = {}
        received_lookups: list[Record] = []
        with path.open(encoding="utf-8") as file:
            for event in (json.loads(line) for line in file if '"summary_updated"' not in line):
                if event["event"] == "block_saved" and event["id"]["scope"] == "shared":
                    self.add_block(event)
                elif event["event"] == "block_removed":
                    for interval in self.holdings[event["key"]].get(event["node"], []):
                        interval[1] = min(interval[1], event["time_s"])
                elif event["event"] == "neighbors_changed":
                    self.neighbor_changes[event["node"]].append(event)
                elif event["event"] == "lookup_received":
                    received_lookups.append(event)
                elif event["event"] == "prompt_finished":
                    lookup_nodes[event["lookup_id"]] = event["node"]
        for event in received_lookups:
            if (requester := lookup_nodes.get(event["lookup_id"])) is not None:
                self.node_ids[requester] = event["requester"]
                self.lookups[requester].append(event)

    def add_block(self, event: Record) -> None:
        block_id = event["id"]
        start = block_id["index"] * BLOCK_TOKENS
        block = Block(block_id["key"], block_id["parent"], start, start + block_id["token_count"])
        self.blocks[block.key] = block
        self.holdings[block.key].setdefault(event["node"], []).append([event["time_s"], math.inf])
        self.saves[event["node"]].append((event["time_s"], block))

    def list_holders(self, key: str, time_s: float) -> set[int]:
        return {
            node
            for node, intervals in self.holdings[key].items()
            if any(saved_s <= time_s < removed_s for saved_s, removed_s in intervals)
        }

    def has_neighbor_among(self, node: int, others: set[int], time_s: float) -> bool:
        changes = [event for event in self.neighbor_changes[node] if event["time_s"] <= time_s]
        return bool(changes) and any(self.node_ids.get(other) in changes[-1]["neighbors"] for other in others)

    def is_found(self, key: str, prompt: Record) -> bool:
        requests = [
            event
            for event in self.lookups[prompt["node"]]
            if 0 <= event["time_s"] - prompt["at_s"] <= prompt["ttft_s"] and key in event["keys"]
        ]
        contacts = list(dict.fromkeys(event["node"] for event in requests))[:MAX_CONTACTS]
        return any(
            event["node"] in contacts and event["node"] in self.list_holders(key, event["time_s"]) for event in requests
        )


def identify_blocks(trace: Trace, prompts: list[Record], token_count: int) -> list[Block]:
    """Return the blocks of the template that `prompts` use, or none if no box saved its last block.

    The trace has no text. The last block is the one of the right length that these prompts saved most often.
    """
    candidates = Counter(
        block
        for prompt in prompts
        for time_s, block in trace.saves[prompt["node"]]
        if 0 <= time_s - prompt["at_s"] <= prompt["ttft_s"] + SAVE_DELAY_S
        and 0 <= block.end - token_count <= MAX_HEADER_TOKENS
    )
    blocks = [block for block, _ in candidates.most_common(1)]
    while blocks and blocks[-1].parent in trace.blocks:
        blocks.append(trace.blocks[blocks[-1].parent])
    return blocks


def measure_recall(directory: Path) -> dict[str, Any]:
    records, prompts_by_index = load_run(directory)
    prefill_s_per_token = load_prefill_s_per_token(directory)
    if any(record["type"] == "fault" for record in records):
        raise SystemExit(f"{directory}: workloads with faults are not supported")
    text_tokens = {record["id"]: record["tokens"] for record in records if record["type"] == "text"}
    trace = Trace(directory / "trace.jsonl")
    prompts_by_template: dict[tuple[str, ...], list[Record]] = defaultdict(list)
    for index, prompt in prompts_by_index.items():
        if prompt["status"] == "answered" and prompt["at_s"] >= 0:
            prompts_by_template[tuple(records[index]["instructions"])].append(prompt)

    results: dict[str, list[bool]] = defaultdict(list)
    unidentified_count = 0
    for template, prompts in prompts_by_template.items():
        token_count = sum(text_tokens[text_id] for text_id in template)
        blocks = identify_blocks(trace, prompts, token_count)
        for prompt in prompts:
            node, at_s, local_tokens = prompt["node"], prompt["at_s"], prompt["local_tokens"]
            if (token_count - local_tokens) * prefill_s_per_token < MIN_COMPUTE_S:
                continue
            unidentified_count += not blocks
            holders = {block: trace.list_holders(block.key, at_s) for block in blocks if block.end > local_tokens}
            eligible = [block for block, nodes in holders.items() if nodes and node not in nodes]
            eligible_tokens = sum(block.end - max(block.start, local_tokens) for block in eligible)
            if eligible_tokens * prefill_s_per_token < MIN_COMPUTE_S:
                continue
            found_flags = [trace.is_found(block.key, prompt) for block in eligible]
            results["blocks"] += found_flags
            results["prompts_with_any_block"].append(any(found_flags))
            for block, is_found in zip(eligible, found_flags, strict=True):
                is_near = trace.has_neighbor_among(node, holders[block], at_s)
                results["neighbor_blocks" if is_near else "distant_blocks"].append(is_found)
    return {
        "unidentified_prompt_count": unidentified_count,
        "identified_node_count": len(trace.node_ids),
        **{
            name: {"eligible_count": len(flags), "recall": round(sum(flags) / len(flags), 3)}
            for name, flags in sorted(results.items())
        },
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("run_directory", type=Path, help="holds workload.jsonl, prompts.jsonl and trace.jsonl")
    print(json.dumps(measure_recall(parser.parse_args().run_directory), indent=2))
