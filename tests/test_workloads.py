"""The scorer, and the workloads of the targets."""

import json
from pathlib import Path

import pytest

from bench.workloads.records import Record, format_records
from bench.workloads.scoring import score_runs
from bench.workloads.targets import build_day_of_edits, build_large_site, build_power_cut


@pytest.mark.parametrize(
    ("profile", "expected_s"), [(None, 0.0), ({"prefill_tokens_per_s": 128}, 4.0), ({"prefill_tokens_per_s": 256}, 5.0)]
)
def test_ideal_cache_computes_at_the_rate_of_the_profile(
    tmp_path: Path, profile: Record | None, expected_s: float
) -> None:
    prompt = {"type": "prompt", "at_s": 0, "node": 0, "instructions": [], "user_tokens": 256, "max_tokens": 1}
    result = {"line": 2, "status": "answered", "is_identical": True, "ttft_s": 6.1}
    (tmp_path / "workload.jsonl").write_text(format_records([{"type": "scenario", "flash_mb": 48}, prompt]))
    (tmp_path / "prompts.jsonl").write_text(format_records([result]))
    (tmp_path / "report.json").write_text(json.dumps({"engine_profile": profile}))
    assert score_runs([tmp_path])["all"]["excess_ttft_s"]["p99"] == expected_s


def test_large_site_has_the_history_and_peak_of_600_boxes_on_each_box() -> None:
    prompts = [event for event in build_large_site(1, "estate").events if event["type"] == "prompt"]
    assert min(prompt["at_s"] for prompt in prompts) == pytest.approx(-3.2 * 3600, abs=10)
    first_turns = [prompt for prompt in prompts if prompt["at_s"] >= 0 and prompt["tag"] != "follow-up"]
    assert len(first_turns) == pytest.approx(37_500 / 6, rel=0.05)


def test_power_cut_leaves_boxes_off_and_staggers_the_others() -> None:
    cut, *starts = (record for record in build_power_cut(1, "building").iter_records() if record["type"] == "fault")
    assert len(set(cut["nodes"]).difference(*(start["nodes"] for start in starts))) == 30
    assert starts[-1]["at_s"] - starts[0]["at_s"] == pytest.approx(30, abs=1)


def test_prompts_of_a_day_begin_with_the_current_house_instructions() -> None:
    current_text, used_texts = "", set()
    for record in build_day_of_edits(1, "building").iter_records():
        if record["type"] == "publish" and record["name"] == "house":
            current_text = record["instructions"][0]
        elif record["type"] == "prompt" and record["instructions"] and "conversation" not in record:
            used_texts.update(record["instructions"])
            assert record["instructions"][0] == current_text or record["instructions"][0].startswith("template-")
    assert {"house-v5", "template-200", "template-223"} <= used_texts
