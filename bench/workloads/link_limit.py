"""The least time in which a box with finite flash, engine and links gets a prompt's shared state.

The box knows each text's popularity in advance, but a marked text only from its first use in the zone. While idle,
it computes the most popular missing tokens that fit its flash. A prompt computes and receives the rest at the same
time, alone on the fastest link. See journal/hard-cases.md.
"""

import heapq
import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import cache

from bench.workloads.records import Record
from bench.workloads.ttft_model import Span, resolve_texts

# Identifies the state of its last span.
Prefix = tuple[Span, ...]


@dataclass(frozen=True)
class Acquisition:
    # The tokens that the box cannot have had before the prompt.
    token_count: float
    duration_s: float


def count_tokens(prefix: Prefix) -> int:
    _, start, end = prefix[-1]
    return end - start


def schedule_by_priority(jobs: Sequence[tuple[float, float]]) -> list[float]:
    """Return the end times of (release_s, duration_s) jobs on one engine. A lower index preempts a higher one."""
    releases = sorted((release_s, index) for index, (release_s, _) in enumerate(jobs))
    remaining_s = [duration_s for _, duration_s in jobs]
    ends_s = [math.inf] * len(jobs)
    ready: list[int] = []
    time_s = -math.inf
    for release_s, index in [*releases, (math.inf, -1)]:
        while ready and time_s + remaining_s[ready[0]] <= release_s:
            time_s += remaining_s[ready[0]]
            ends_s[heapq.heappop(ready)] = time_s
        if ready:
            remaining_s[ready[0]] -= release_s - time_s
        time_s = release_s
        heapq.heappush(ready, index)
    return ends_s


def select_stored_prefixes(
    use_counts: Counter[Prefix], current_prefixes: set[Prefix], capacity_tokens: float
) -> list[Prefix]:
    """Return the prefixes that fit, the most used first. One that an edit has outdated needs no space."""
    prefixes = []
    for prefix, _ in use_counts.most_common():
        capacity_tokens -= count_tokens(prefix) if prefix in current_prefixes else 0
        if capacity_tokens < 0:
            break
        prefixes.append(prefix)
    return prefixes


def find_replaced_texts(records: Sequence[Record]) -> set[str]:
    publications = [record for record in records if record["type"] == "publish"]
    latest_texts = {record["name"]: record["instructions"][0] for record in publications}
    return {record["instructions"][0] for record in publications} - set(latest_texts.values())


def iter_prefixes(record: Record, texts: Mapping[str, Sequence[Span]]) -> Iterator[Prefix]:
    spans = tuple(span for text_id in record["instructions"] for span in texts[text_id])
    return (spans[: index + 1] for index in range(len(spans)))


def compute_acquisitions(
    records: Sequence[Record], prefill_s_per_token: float, bytes_per_token: float, zone_size: int
) -> dict[int, Acquisition]:
    """Return what each measured prompt lacks, by record index."""
    scenario, texts, replaced_texts = records[0], resolve_texts(records), find_replaced_texts(records)
    use_counts: Counter[Prefix] = Counter()
    current_prefixes: set[Prefix] = set()
    # By zone and text. Every zone learns of a publication.
    first_uses_s: dict[tuple[int, str], float] = {}
    for record in records:
        if record["type"] in ("prompt", "publish") and record["instructions"]:
            is_prompt, prefixes = record["type"] == "prompt", list(iter_prefixes(record, texts))
            use_counts.update(prefixes if is_prompt else [])
            current_prefixes.update([] if record["instructions"][0] in replaced_texts else prefixes)
            zones = [record["node"] // zone_size] if is_prompt else range(math.ceil(scenario["nodes"] / zone_size))
            for zone in zones:
                for source, _, _ in prefixes[-1]:
                    first_uses_s.setdefault((zone, source), record["at_s"])
    stored_prefixes = select_stored_prefixes(use_counts, current_prefixes, scenario["flash_mb"] * 1e6 / bytes_per_token)

    @cache
    def find_release_s(zone: int, prefix: Prefix) -> float:
        return max(first_uses_s.get((zone, source), math.inf) for source, _, _ in prefix)

    @cache
    def plan_idle_work(zone: int, empty_at_s: float) -> dict[Prefix, float]:
        jobs = [
            (max(empty_at_s, find_release_s(zone, prefix)), count_tokens(prefix) * prefill_s_per_token)
            for prefix in stored_prefixes
        ]
        return dict(zip(stored_prefixes, schedule_by_priority(jobs), strict=True))

    empty_times_s: dict[int, float] = defaultdict(lambda: -math.inf)
    wiped_nodes: set[int] = set()
    used_prefixes: dict[int, set[Prefix]] = defaultdict(set)
    link_rates_mbps: dict[int, float] = defaultdict(lambda: max(scenario["link_mbps"]) * (1 - scenario["loss"]))
    acquisitions = {}
    for index, record in enumerate(records):
        for node in record.get("nodes", ()) if record["type"] == "fault" else ():
            if record["action"] == "wipe":
                wiped_nodes.add(node)
            elif record["action"] == "start" and node in wiped_nodes:
                wiped_nodes.remove(node)
                empty_times_s[node], used_prefixes[node] = record["at_s"], set()
            elif record["action"] == "degrade":
                link_rates_mbps[node] = record["mbps"] * (1 - record["loss"])
        if record["type"] != "prompt":
            continue
        node, at_s, prefixes = record["node"], record["at_s"], list(iter_prefixes(record, texts))
        if at_s >= 0:
            ends_s = plan_idle_work(node // zone_size, empty_times_s[node])
            # No box of the zone can have the prefix before `first_copy_s`.
            missing_count, first_copy_s = 0.0, -math.inf
            for prefix in prefixes:
                first_copy_s = max(first_copy_s, find_release_s(node // zone_size, prefix))
                first_copy_s += count_tokens(prefix) * prefill_s_per_token
                if prefix not in used_prefixes[node]:
                    delay_s = max(0, ends_s.get(prefix, math.inf) - at_s)
                    missing_count += min(count_tokens(prefix), delay_s / prefill_s_per_token)
            tokens_per_s = 1 / prefill_s_per_token + link_rates_mbps[node] * 1e6 / 8 / bytes_per_token
            acquisitions[index] = Acquisition(missing_count, max(first_copy_s - at_s, missing_count / tokens_per_s))
        used_prefixes[node].update(prefixes)
    return acquisitions
