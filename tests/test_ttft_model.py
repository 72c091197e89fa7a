"""Requires the reference model to exclude the same prompts as the replay, which ignores redundant faults."""

import math

import pytest

from bench.workloads.ttft_model import find_outages


@pytest.mark.parametrize(
    ("actions", "expected_outages"),
    [
        (["kill", "start", "pause", "resume", "power_off"], [[0, 1], [2, 3], [4, math.inf]]),
        (["start", "resume"], []),
        (["kill", "start", "start"], [[0, 1]]),
        (["kill", "power_off", "start"], [[0, 2]]),
        (["pause", "kill", "start"], [[0, 2]]),
        (["pause", "start", "resume"], [[0, 2]]),
        (["kill", "pause", "start"], [[0, 2]]),
        (["kill", "resume", "start"], [[0, 2]]),
    ],
)
def test_outages_follow_the_state_of_the_process(actions: list[str], expected_outages: list[list[float]]) -> None:
    records = [{"type": "fault", "at_s": at_s, "action": action, "nodes": [0]} for at_s, action in enumerate(actions)]
    assert find_outages(records)[0] == expected_outages
