"""The limit that counts links and engine, against hand-calculated cases."""

import pytest

from bench.workloads.link_limit import compute_acquisitions, schedule_by_priority
from bench.workloads.records import Record


def build_prompt(at_s: float, node: int, *instructions: str) -> Record:
    return {"type": "prompt", "at_s": at_s, "node": node, "instructions": list(instructions)}


def compute_durations(events: list[Record], flash_mb: float = 10) -> list[float]:
    """The engine computes 100 tokens/s, and the link carries 400. A zone has ten boxes."""
    records: list[Record] = [
        {"type": "scenario", "flash_mb": flash_mb, "nodes": 20, "link_mbps": [2, 4], "loss": 0.2},
        {"type": "text", "id": "house", "tokens": 1000},
        {"type": "text", "id": "house-v2", "tokens": 1000, "base": "house", "base_tokens": 400},
        {"type": "text", "id": "recipes", "tokens": 500},
        {"type": "publish", "at_s": -900, "node": 0, "name": "house", "instructions": ["house"]},
        build_prompt(-800, 0, "house"),
        build_prompt(-700, 0, "house", "recipes"),
        *events,
    ]
    return [acquisition.duration_s for acquisition in compute_acquisitions(records, 0.01, 1000, 10).values()]


def test_a_job_with_a_lower_index_preempts() -> None:
    assert schedule_by_priority([(2, 3), (0, 4), (20, 1)]) == [5, 7, 21]


def test_only_the_first_use_in_each_zone_computes_a_marked_text() -> None:
    prompts = [build_prompt(at_s, node, "house", "recipes") for at_s, node in [(0, 1), (0, 11), (2, 12), (60, 13)]]
    assert compute_durations(prompts) == pytest.approx([0, 5, 3, 0])


def test_a_text_that_does_not_fit_is_computed_and_received_at_once() -> None:
    degradation = {"type": "fault", "at_s": 1, "action": "degrade", "nodes": [2], "mbps": 1.6, "loss": 0.5}
    events = [build_prompt(0, 1, "house", "recipes"), degradation, build_prompt(2, 2, "house", "recipes")]
    assert compute_durations(events, flash_mb=1) == pytest.approx([1, 2.5])


def test_a_wiped_box_refills_the_most_popular_text_first() -> None:
    events: list[Record] = [
        {"type": "fault", "at_s": 0, "action": "wipe", "nodes": [0, 1]},
        {"type": "fault", "at_s": 10, "action": "start", "nodes": [0, 1]},
        build_prompt(15, 0, "house", "recipes"),
        build_prompt(20, 1, "house"),
    ]
    assert compute_durations(events) == pytest.approx([2, 0])


def test_an_edit_is_computed_from_its_first_change() -> None:
    edit = {"type": "publish", "at_s": 0, "node": 0, "name": "house", "instructions": ["house-v2"]}
    events = [edit, build_prompt(1, 11, "house-v2"), build_prompt(12, 1, "house-v2", "recipes")]
    assert compute_durations(events) == pytest.approx([5, 0])
