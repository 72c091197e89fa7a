"""The least TTFT of a run's prompts on its modelled hardware. See journal/where-the-time-goes.md."""

from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass

from bench.workloads.link_limit import compute_acquisitions
from bench.workloads.records import Record
from bench.workloads.ttft_model import BYTES_PER_TOKEN, DECODE_S_PER_TOKEN, PREFILL_S_PER_TOKEN, estimate_ttft


@dataclass(frozen=True)
class Limit:
    ideal_s: float
    # No queue, and the least time to compute the new tokens and to restore the others from flash.
    hardware_s: float
    # The same, but state reaches a box only through its engine and its link, and must fit its flash.
    link_s: float


def find_resident_texts(records: Sequence[Record]) -> set[str]:
    """Return the most common first text and its edits. An idle engine holds it, so it costs no restore."""
    names = {record["instructions"][-1]: record["name"] for record in records if record["type"] == "publish"}
    first_texts = [
        text_id for record in records if record["type"] == "prompt" for text_id in record["instructions"][:1]
    ]
    counts = Counter(names.get(text_id, text_id) for text_id in first_texts)
    common_names = [name for name, _ in counts.most_common(1)]
    return {text_id for text_id in first_texts if names.get(text_id, text_id) in common_names}


def compute_limits(records: Sequence[Record], profile: Record | None, zone_size: int) -> dict[int, Limit]:
    """Return the limits by record index."""
    profile = profile or {}
    prefill_s_per_token = 1 / profile["prefill_tokens_per_s"] if profile else PREFILL_S_PER_TOKEN
    read_rate = profile.get("flash_read_bytes_per_s")
    read_s_per_token = profile["state_bytes_per_token"] / read_rate if read_rate else 0
    # Reads overlap with decoding.
    restore_s_per_token = max(read_s_per_token, profile.get("import_s_per_token", 0))
    token_counts = {record["id"]: record["tokens"] for record in records if record["type"] == "text"}
    ideal_ttfts = estimate_ttft(records, "ideal", prefill_s_per_token)
    floor_ttfts = estimate_ttft(records, "floor", prefill_s_per_token)
    resident_texts = find_resident_texts(records)
    bytes_per_token = profile.get("state_bytes_per_token", BYTES_PER_TOKEN)
    acquisitions = compute_acquisitions(records, prefill_s_per_token, bytes_per_token, zone_size)
    limits: dict[int, Limit] = {}
    conversations: set[str] = set()
    for index, ideal_s in ideal_ttfts.items():
        prompt, floor_s = records[index], floor_ttfts.get(index, ideal_s)
        text_ids = prompt["instructions"]
        if text_ids and text_ids[0] in resident_texts:
            text_ids = text_ids[1:]
        token_count = sum(token_counts[text_id] for text_id in text_ids) + prompt.get("private_tokens", 0)
        # A text is computed at its first use. The engine holds a conversation's last turn.
        computed_count = (floor_s - DECODE_S_PER_TOKEN) / prefill_s_per_token - prompt["user_tokens"]
        restored_count = 0 if prompt.get("conversation") in conversations else max(0, token_count - computed_count)
        if "conversation" in prompt:
            conversations.add(prompt["conversation"])
        hardware_s = floor_s + restored_count * restore_s_per_token
        acquisition = acquisitions[index]
        link_s = DECODE_S_PER_TOKEN + prompt["user_tokens"] * prefill_s_per_token + acquisition.duration_s
        link_s += max(0, restored_count - acquisition.token_count) * restore_s_per_token
        limits[index] = Limit(ideal_s, hardware_s, max(hardware_s, link_s))
    return limits
