"""Reference TTFTs of a workload's prompts. Models no network.

Local LRU keeps a node's own prompts within flash_mb. Floor computes only the tokens that no earlier
prompt or publication had. Ideal cache is unbounded with free transfers, but queues requests per node
and waits until some node has computed the state.
"""

import json
import math
import random
from collections import OrderedDict, defaultdict
from collections.abc import Sequence
from itertools import pairwise
from pathlib import Path

from bench.workloads.records import Record

# (source text, start offset, end offset), in tokens.
Span = tuple[str, int, int]
# (prefix id, token count). The id identifies the model version and all tokens up to the span's end.
Segment = tuple[int, int]

PREFILL_S_PER_TOKEN = 6 / 256
DECODE_S_PER_TOKEN = 0.1
BYTES_PER_TOKEN = 4096
EVICTION_UNIT_TOKENS = 256
CASES = {"none": "No cache", "local": "Local LRU", "floor": "Floor", "ideal": "Ideal cache"}


def load_prefill_s_per_token(run_directory: Path) -> float:
    """Return the prefill time of a token with the run's engine profile, or with the stand-in's calibration."""
    profile = json.loads((run_directory / "report.json").read_text()).get("engine_profile")
    return 1 / float(profile["prefill_tokens_per_s"]) if profile else PREFILL_S_PER_TOKEN


def resolve_texts(records: Sequence[Record]) -> dict[str, list[Span]]:
    """Split each text at every offset where an edited version diverges from it."""
    texts: dict[str, list[Span]] = {}
    for record in records:
        if record["type"] == "text":
            shared = record.get("base_tokens", 0)
            inherited = texts[record["base"]] if "base" in record else []
            spans = [(source, low, min(high, shared)) for source, low, high in inherited if low < shared]
            if record["tokens"] > shared:
                spans.append((record["id"], shared, record["tokens"]))
            texts[record["id"]] = spans
    boundaries: dict[str, set[int]] = defaultdict(set)
    for spans in texts.values():
        for source, low, high in spans:
            boundaries[source].update((low, high, *range(low, high, EVICTION_UNIT_TOKENS)))
    resolved: dict[str, list[Span]] = {}
    for text_id, spans in texts.items():
        resolved[text_id] = []
        for source, low, high in spans:
            offsets = sorted(offset for offset in boundaries[source] if low <= offset <= high)
            resolved[text_id] += [(source, *pair) for pair in pairwise(offsets)]
    return resolved


def find_outages(records: Sequence[Record]) -> dict[int, list[list[float]]]:
    """Return the [start_s, end_s] intervals in which each node is killed or paused."""
    outages: dict[int, list[list[float]]] = defaultdict(list)
    # The action that ends the current outage of a node. The replay ignores the other one.
    ending_actions: dict[int, str] = {}
    for record in records:
        for node in record.get("nodes", ()) if record["type"] == "fault" else ():
            action = record["action"]
            if action in ("kill", "power_off", "pause") and node not in ending_actions:
                outages[node].append([record["at_s"], math.inf])
                ending_actions[node] = "resume"
            if action in ("kill", "power_off"):
                ending_actions[node] = "start"
            elif action == ending_actions.get(node):
                outages[node][-1][1] = record["at_s"]
                del ending_actions[node]
    return outages


def estimate_ttft(
    records: Sequence[Record], case: str, prefill_s_per_token: float = PREFILL_S_PER_TOKEN
) -> dict[int, float]:
    """Return TTFT in seconds by record index, for measured prompts that are not node_down."""
    capacity_tokens = records[0]["flash_mb"] * 10**6 // BYTES_PER_TOKEN
    texts = resolve_texts(records)
    outages = find_outages(records)
    rng = random.Random(0)
    prefix_ids: dict[tuple[int, Span], int] = {}
    model_versions: dict[int, int] = defaultdict(int)
    local_caches: dict[int, OrderedDict[int, int]] = defaultdict(OrderedDict)
    computed_at_s: dict[int, float] = {}
    busy_until_s: dict[int, float] = defaultdict(lambda: -math.inf)
    conversations: dict[str, list[Span]] = defaultdict(list)
    results: dict[int, float] = {}

    def chain_spans(node: int, spans: Sequence[Span]) -> list[Segment]:
        prefix_id = -1 - model_versions[node]
        segments = []
        for span in spans:
            prefix_id = prefix_ids.setdefault((prefix_id, span), len(prefix_ids))
            segments.append((prefix_id, span[2] - span[1]))
        return segments

    def compute_prefill_end(node: int, segments: Sequence[Segment], time_s: float) -> float:
        is_local_hit = case == "local"
        for prefix_id, token_count in segments:
            end_s = time_s + token_count * prefill_s_per_token
            is_local_hit = is_local_hit and prefix_id in local_caches[node]
            if is_local_hit or (case == "floor" and prefix_id in computed_at_s):
                end_s = time_s
            elif case == "ideal":
                end_s = min(end_s, max(time_s, computed_at_s.get(prefix_id, math.inf)))
            time_s = end_s
            computed_at_s[prefix_id] = min(time_s, computed_at_s.get(prefix_id, math.inf))
        return time_s

    for index, record in enumerate(records):
        if record["type"] == "fault":
            for node in record.get("nodes", ()):
                cache = local_caches[node]
                if record["action"] in ("kill", "power_off"):
                    busy_until_s[node] = record["at_s"]
                elif record["action"] in ("wipe", "change_model", "change_tokenizer"):
                    cache.clear()
                    model_versions[node] |= record["action"] != "wipe"
                elif record["action"] == "corrupt":
                    for prefix_id in rng.sample(list(cache), len(cache) // 2):
                        del cache[prefix_id]
        if record["type"] not in ("prompt", "publish"):
            continue
        node, at_s = record["node"], record["at_s"]
        spans = [span for text_id in record["instructions"] for span in texts[text_id]]
        # History has no compute delay: its state exists before time 0.
        start_s = at_s if at_s >= 0 else at_s - 10**6
        if record["type"] == "publish":
            compute_prefill_end(node, chain_spans(node, spans), start_s)
            continue
        if any(low <= at_s < high for low, high in outages[node]):
            continue
        private_tokens = record.get("private_tokens", 0)
        for low in range(0, private_tokens, EVICTION_UNIT_TOKENS):
            spans.append((f"private:{node}", low, min(low + EVICTION_UNIT_TOKENS, private_tokens)))
        turns = conversations[record["conversation"]] if "conversation" in record else []
        turns.append((f"user:{index}", 0, record["user_tokens"]))
        turns.append((f"answer:{index}", 0, record["max_tokens"]))
        segments = chain_spans(node, spans + turns)
        if case != "floor":
            start_s = max(start_s, busy_until_s[node])
        prefill_end_s = compute_prefill_end(node, segments[:-1], start_s)
        finish_s = prefill_end_s + record["max_tokens"] * DECODE_S_PER_TOKEN
        busy_until_s[node] = computed_at_s[segments[-1][0]] = finish_s
        if any(at_s <= low < finish_s for low, _ in outages[node]):
            continue
        if case == "local":
            # Reverse order makes a suffix older than its prefix, so the suffix is evicted first.
            cache = local_caches[node]
            for prefix_id, token_count in reversed(segments):
                cache[prefix_id] = token_count
                cache.move_to_end(prefix_id)
            excess_tokens = sum(cache.values()) - capacity_tokens
            while excess_tokens > 0:
                excess_tokens -= cache.popitem(last=False)[1]
        if at_s >= 0:
            results[index] = prefill_end_s + DECODE_S_PER_TOKEN - at_s
    return results
